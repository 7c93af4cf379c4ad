//! A count of seconds since 1970 is an instant. DataFusion's functions give a time without a zone for it.

use std::sync::Arc;

use arrow::{
    array::make_array,
    datatypes::{DataType, FieldRef},
};
use datafusion_common::Result;
use datafusion_expr::{ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature};

/// Wraps `from_unixtime`, or `to_timestamp` or one of its kin, and takes the same arguments.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct FromEpoch(pub Arc<ScalarUDF>);

impl FromEpoch {
    pub fn is_for(function: &str) -> bool {
        function == "from_unixtime" || function.starts_with("to_timestamp")
    }

    fn own_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.0.return_field_from_args(ReturnFieldArgs { arg_fields: arguments, scalar_arguments: &[None] })
    }
}

fn is_of_number(arguments: &[FieldRef]) -> bool {
    matches!(arguments, [only] if only.data_type().is_numeric())
}

impl ScalarUDFImpl for FromEpoch {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let is_instant = is_of_number(call.arg_fields);
        let field = self.0.return_field_from_args(call)?;
        Ok(match field.data_type() {
            DataType::Timestamp(unit, None) if is_instant => {
                field.as_ref().clone().with_data_type(DataType::Timestamp(*unit, Some("UTC".into()))).into()
            }
            _ => field,
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if !is_of_number(&call.arg_fields) {
            return self.0.invoke_with_args(call);
        }
        let (instant, rows) = (call.return_type().clone(), call.number_rows);
        let call = ScalarFunctionArgs { return_field: self.own_field(&call.arg_fields)?, ..call };
        let in_utc = self.0.invoke_with_args(call)?.into_array(rows)?;
        Ok(make_array(in_utc.to_data().into_builder().data_type(instant).build()?).into())
    }
}
