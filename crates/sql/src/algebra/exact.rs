//! Keys that tell `-0.0` from `0.0`.
//!
//! Grouping and joining treat the two zeros as one value, as SQL's `=` does. That is wrong for a key which stands for a
//! row's own value, since `1 / x` can tell them apart. Such a key is encoded as its bits, and decoded where it is used.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray},
    datatypes::{DataType, Float64Type, Int64Type},
    row::{RowConverter, SortField},
};
use baton_plan::{Expr, ExprKind, has_floats};
use datafusion_common::{Result, internal_err};
use datafusion_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

/// A key that is equal for two rows only if no expression can tell their values apart.
pub fn exact_key(value: Expr) -> Expr {
    match &value.data_type {
        DataType::Float64 => call(TO_BITS, value, DataType::Int64),
        other if has_floats(other) => call(TO_BITS, value, DataType::Binary),
        _ => value,
    }
}

/// The value, of type `data_type`, of which `key` is the [`exact_key`].
pub fn value_of_key(key: Expr, data_type: &DataType) -> Expr {
    if has_floats(data_type) { call(FROM_BITS, key, data_type.clone()) } else { key }
}

const TO_BITS: &str = "to_bits";
const FROM_BITS: &str = "from_bits";

fn call(name: &'static str, argument: Expr, data_type: DataType) -> Expr {
    let function = Bits(name, Signature::any(1, Volatility::Immutable));
    Expr { kind: ExprKind::Function(Arc::new(function.into()), vec![argument]), data_type }
}

/// Either direction. A `DOUBLE` is encoded as a `BIGINT`, and any other type in Arrow's row format.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Bits(&'static str, Signature);

impl ScalarUDFImpl for Bits {
    fn name(&self) -> &str {
        self.0
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("`{}` is given its type where it is called", self.0)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let input = call.args[0].to_array(call.number_rows)?;
        let converter = |data_type: &DataType| RowConverter::new(vec![SortField::new(data_type.clone())]);
        let output: ArrayRef = match (input.data_type(), call.return_type()) {
            (DataType::Float64, _) => {
                Arc::new(input.as_primitive::<Float64Type>().unary::<_, Int64Type>(|float| float.to_bits() as i64))
            }
            (_, DataType::Float64) => {
                Arc::new(input.as_primitive::<Int64Type>().unary::<_, Float64Type>(|bits| f64::from_bits(bits as u64)))
            }
            (DataType::Binary, value_type) => {
                // A row that an outer join has padded has no encoding, not even that of NULL.
                let converter = converter(value_type)?;
                let null = converter.convert_columns(&[arrow::array::new_null_array(value_type, 1)])?;
                let parser = converter.parser();
                let rows =
                    input.as_binary::<i32>().iter().map(|bytes| bytes.map_or(null.row(0), |it| parser.parse(it)));
                converter.convert_rows(rows)?.remove(0)
            }
            (value_type, _) => {
                Arc::new(converter(value_type)?.convert_columns(std::slice::from_ref(&input))?.try_into_binary()?)
            }
        };
        Ok(ColumnarValue::Array(output))
    }
}
