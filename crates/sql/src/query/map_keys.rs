//! Has `map_extract` compare keys as `=` does. DataFusion casts the key to the map's type, so 1.5 would find the entry of 1.

use std::sync::Arc;

use arrow::datatypes::{
    DataType::{self, Time32, Time64, Utf8},
    TimeUnit,
};
use datafusion_common::Result;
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
        in_common_type(arguments).map_or_else(|| self.0.coerce_types(arguments), Ok)
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.0.invoke_with_args(call)
    }
}

/// The types of a map and a key, if the key may have more to it than the map's own keys hold.
fn in_common_type(arguments: &[DataType]) -> Option<Vec<DataType>> {
    let [DataType::Map(entries, is_sorted), key] = arguments else { return None };
    let DataType::Struct(fields) = entries.data_type() else { return None };
    let own = fields[0].data_type();
    let common = match (own, key) {
        (Time32(_) | Time64(_), Time32(_) | Time64(_) | Utf8) => Time64(TimeUnit::Nanosecond),
        _ => comparison_coercion(own, key).filter(|_| may_lose(own, key))?,
    };
    let fields = [fields[0].as_ref().clone().with_data_type(common.clone()).into(), fields[1].clone()];
    let entries = entries.as_ref().clone().with_data_type(DataType::Struct(fields.into()));
    Some(vec![DataType::Map(entries.into(), *is_sorted), common])
}

fn may_lose(own: &DataType, key: &DataType) -> bool {
    let are_both = |test: fn(&DataType) -> bool| test(own) && test(key);
    (own.is_integer() || own.is_decimal()) && key.is_numeric()
        || [DataType::is_floating, DataType::is_temporal, DataType::is_nested].into_iter().any(are_both)
}
