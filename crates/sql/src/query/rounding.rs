//! `floor`, `ceil` and `trunc` of integers. DataFusion's go by way of a `DOUBLE`, which changes a number of over 53 bits.

use std::sync::Arc;

use arrow::{
    array::{AsArray, Decimal128Array},
    compute::{binary, cast},
    datatypes::{DataType, Decimal128Type, FieldRef, Int64Type},
};
use datafusion_common::{
    Result,
    types::{NativeType, logical_int64},
};
use datafusion_expr::{
    Coercion, ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature,
    TypeSignatureClass, Volatility,
};

pub const ROUNDINGS: [&str; 3] = ["floor", "ceil", "trunc"];

pub fn is_rounding(function: &str) -> bool {
    function == "round" || ROUNDINGS.contains(&function)
}

/// Wraps one of DataFusion's functions, so that an integer keeps its type, as it does in `round`.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Rounding(Arc<ScalarUDF>, Signature);

impl Rounding {
    pub fn new(function: Arc<ScalarUDF>) -> Self {
        let integer = Coercion::new_exact(TypeSignatureClass::Integer);
        let mut forms = vec![TypeSignature::Coercible(vec![integer.clone()])];
        if function.name() == "trunc" {
            let (wanted, taken) = (TypeSignatureClass::Native(logical_int64()), vec![TypeSignatureClass::Integer]);
            let places = Coercion::new_implicit(wanted, taken, NativeType::Int64);
            forms.push(TypeSignature::Coercible(vec![integer, places]));
        }
        match &function.signature().type_signature {
            TypeSignature::OneOf(own) => forms.extend(own.iter().cloned()),
            own => forms.push(own.clone()),
        }
        Self(function, Signature::one_of(forms, Volatility::Immutable))
    }
}

impl ScalarUDFImpl for Rounding {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        if arguments[0].is_integer() { Ok(arguments[0].clone()) } else { self.0.return_type(arguments) }
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        match call.arg_fields.first().filter(|value| value.data_type().is_integer()) {
            Some(value) => Ok(Arc::new(value.as_ref().clone().with_name(self.name()).with_nullable(true))),
            None => self.0.return_field_from_args(call),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if !call.return_type().is_integer() {
            return self.0.invoke_with_args(call);
        }
        let [value, places] = &call.args[..] else { return Ok(call.args[0].clone()) };
        let values = cast(&value.to_array(call.number_rows)?, &DataType::Decimal128(38, 0))?;
        let places = cast(&places.to_array(call.number_rows)?, &DataType::Int64)?;
        let (values, places) = (values.as_primitive::<Decimal128Type>(), places.as_primitive::<Int64Type>());
        // No integer has more than 20 digits.
        let cut = |value: i128, places: i64| value - value % 10_i128.pow(-places.clamp(-20, 0) as u32);
        let results: Decimal128Array = binary(values, places, cut)?;
        Ok(cast(&results.with_precision_and_scale(38, 0)?, call.return_type())?.into())
    }
}
