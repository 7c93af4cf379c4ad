//! Has `map_extract` compare keys as `=` does. DataFusion casts the key to the map's type, so 1.5 would find the entry of 1.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, TimeUnit};
use datafusion_common::{Result, plan_err};
use datafusion_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, binary::comparison_coercion,
};

/// Wraps DataFusion's function.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct MapExtract(pub Arc<ScalarUDF>);

impl ScalarUDFImpl for MapExtract {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        let [DataType::Map(entries, is_sorted), key] = arguments else { return self.0.coerce_types(arguments) };
        let DataType::Struct(fields) = entries.data_type() else { return self.0.coerce_types(arguments) };
        if let Some(name) = stray_field(fields[0].data_type(), key) {
            return plan_err!("the keys of this map have no field `{name}`");
        }
        let common = widened(fields[0].data_type(), key);
        let fields = [retyped(&fields[0], common.clone()), fields[1].clone()];
        Ok(vec![DataType::Map(retyped(entries, DataType::Struct(fields.into())), *is_sorted), common])
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.0.invoke_with_args(call)
    }
}

/// The type `own` of a map's keys, made wider in each part where `key` may have more to it.
fn widened(own: &DataType, key: &DataType) -> DataType {
    use DataType::*;
    let child = |own: &FieldRef, key: &FieldRef| {
        let field = own.as_ref().clone().with_nullable(own.is_nullable() || key.is_nullable());
        Arc::new(field.with_data_type(widened(own.data_type(), key.data_type())))
    };
    match (own, key) {
        (Time32(_) | Time64(_), Time32(_) | Time64(_) | Utf8) => Time64(TimeUnit::Nanosecond),
        (List(own), List(key)) => List(child(own, key)),
        (Struct(own), Struct(key)) => {
            let field = |it: &FieldRef| key.find(it.name()).map_or_else(|| it.clone(), |(_, key)| child(it, key));
            Struct(own.iter().map(field).collect())
        }
        (Map(..), Map(..)) => comparison_coercion(own, key).unwrap_or_else(|| own.clone()),
        _ => comparison_coercion(own, key).filter(|_| may_lose(own, key)).unwrap_or_else(|| own.clone()),
    }
}

fn retyped(field: &FieldRef, data_type: DataType) -> FieldRef {
    field.as_ref().clone().with_data_type(data_type).into()
}

/// A field of `key` that the map's keys lack. A cast to their type would drop it.
fn stray_field<'a>(own: &DataType, key: &'a DataType) -> Option<&'a String> {
    match (own, key) {
        (DataType::List(own), DataType::List(key)) => stray_field(own.data_type(), key.data_type()),
        (DataType::Struct(own), DataType::Struct(key)) => key.iter().find_map(|field| match own.find(field.name()) {
            Some((_, own)) => stray_field(own.data_type(), field.data_type()),
            None => Some(field.name()),
        }),
        _ => None,
    }
}

fn may_lose(own: &DataType, key: &DataType) -> bool {
    let are_both = |test: fn(&DataType) -> bool| test(own) && test(key);
    (own.is_integer() || own.is_decimal()) && key.is_numeric()
        || [DataType::is_floating, DataType::is_temporal].into_iter().any(are_both)
}
