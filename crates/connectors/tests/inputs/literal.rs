use arrow::array::{Array, TimestampNanosecondArray};
use baton_connectors::InputSpec;

use super::*;

#[test]
fn a_run_of_format_8_takes_fastparquets_missing_time_literally() {
    let (data, writer) = (Data::new(), WriterProperties::builder().set_created_by("fastparquet-python".into()));
    let closed = Arc::new(TimestampNanosecondArray::from(vec![0, i64::MIN]));
    data.write("t.parquet", encode(&[("closed", closed)], Some(writer.build())));
    let pinned = data.pin("t.parquet").unwrap();
    let nulls = |is_literal| {
        let (spec, splits) =
            (Arc::new(InputSpec { is_literal, ..InputSpec::default() }), split(&pinned.files, 1 << 20));
        let mut batches = read(data.root(), &splits[0], &spec, &pinned.mapping, &pinned.schema(), &[0], &[]).unwrap();
        batches.next().unwrap().unwrap().column(0).null_count()
    };
    assert_eq!([false, true].map(nulls), [1, 0]);
}
