//! Casts of texts that Arrow does not read: a fraction for an integer, and `epoch` for a date or a time.

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray},
    compute::{cast, filter, is_not_null, is_null, kernels::zip::zip, nullif},
    datatypes::DataType,
};
use baton_expr::{EvalError, Expr, ExprKind};
use datafusion_common::ScalarValue;

use super::{Call, Function};

const WHOLE: DataType = DataType::Decimal128(38, 0);

/// The text, if the expression casts one to an integer by way of a decimal, so that it is rounded.
pub(crate) fn rounded_text(expression: &Expr) -> Option<&Expr> {
    let ExprKind::Cast(whole) = &expression.kind else { return None };
    let ExprKind::Cast(text) = &whole.kind else { return None };
    (expression.data_type.is_integer() && whole.data_type == WHOLE && text.data_type == DataType::Utf8).then_some(text)
}

impl Call<'_> {
    fn convert(&self, function: &Function, values: &ArrayRef, data_type: &DataType) -> Result<ArrayRef, EvalError> {
        let (call, rows) = (Call { function, data_type, ..*self }, values.len());
        Ok(call.dispatch_in_zone(vec![values.clone().into()], rows)?.into_array(rows)?)
    }

    /// Both casts of a [`rounded_text`]. Only what is not written as an integer goes by way of the decimal.
    pub(super) fn round_texts(&self, texts: &ArrayRef) -> Result<ArrayRef, EvalError> {
        let integers = cast(texts, self.data_type)?;
        if integers.null_count() == texts.null_count() {
            return Ok(integers);
        }
        let is_integer = is_not_null(&integers)?;
        let others = nullif(texts, &is_integer)?;
        let whole = self.convert(&Function::TryCast, &others, &WHOLE)?;
        if whole.null_count() > others.null_count() {
            // This fails, and names the type that was asked for.
            self.convert(&Function::Cast, &filter(&others, &is_null(&whole)?)?, self.data_type)?;
            self.convert(&Function::Cast, &others, &WHOLE)?;
        }
        Ok(zip(&is_integer, &integers, &self.convert(&Function::Cast, &whole, self.data_type)?)?)
    }

    /// A cast to dates or timestamps, if any of the texts is `epoch`. `infinity` is not read, as functions would take it for a finite time.
    pub(super) fn read_epochs(&self, texts: &ArrayRef) -> Result<Option<ArrayRef>, EvalError> {
        let is_epoch = |text: Option<&str>| text.is_some_and(|text| text.trim_ascii().eq_ignore_ascii_case("epoch"));
        let written = texts.as_string::<i32>();
        if !written.iter().any(is_epoch) {
            return Ok(None);
        }
        let are_epochs = BooleanArray::from(Vec::from_iter(written.iter().map(is_epoch)));
        let zeros = ScalarValue::new_zero(self.data_type)?.to_array_of_size(texts.len())?;
        let others = self.convert(self.function, &nullif(texts, &are_epochs)?, self.data_type)?;
        Ok(Some(zip(&are_epochs, &zeros, &others)?))
    }
}
