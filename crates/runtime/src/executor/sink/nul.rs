//! PostgreSQL's texts cannot hold U+0000. So that is an error before a version is saved, and delivery neither changes it nor waits.

use arrow::{
    array::{Array, AsArray},
    datatypes::DataType,
};
use baton_columns::Batch;
use baton_plan::Sink;

use crate::message::Fault;

pub(super) fn refuse_nul(sink: &Sink, rows: &Batch) -> Result<(), Fault> {
    for (column, field) in rows.columns().iter().zip(sink.schema.fields()) {
        let may_have_texts = field.data_type().is_string() || field.data_type().is_nested();
        if sink.refuses_nul && may_have_texts && has_nul(&column.to_arrow()?) {
            return Err(Fault::of_nul(&sink.name, field.name()));
        }
    }
    Ok(())
}

fn has_nul(values: &dyn Array) -> bool {
    match values.data_type() {
        DataType::Utf8 => values.as_string::<i32>().iter().flatten().any(|text| text.contains('\0')),
        DataType::List(_) => values.as_list::<i32>().iter().flatten().any(|items| has_nul(&items)),
        DataType::Map(..) => values.as_map().iter().flatten().any(|entries| has_nul(&entries)),
        DataType::Struct(_) => values.as_struct().flatten().1.iter().any(|field| has_nul(field)),
        _ => false,
    }
}
