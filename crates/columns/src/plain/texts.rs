//! Casts of texts that Arrow does not read: a fraction for an integer, and the words for a date or a time.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array},
    compute::{cast, filter, is_not_null, is_null, kernels::zip::zip, nullif},
    datatypes::DataType,
};
use baton_expr::{EvalError, Expr, ExprKind};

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

    /// A cast to dates or timestamps, if any of the texts is a word for one. An infinity is the end of the type, as in DuckDB's files.
    pub(super) fn read_named_times(&self, texts: &ArrayRef) -> Result<Option<ArrayRef>, EvalError> {
        let written = texts.as_string::<i32>();
        if !written.iter().flatten().any(|text| sign_of(text).is_some()) {
            return Ok(None);
        }
        let most = if *self.data_type == DataType::Date32 { i32::MAX.into() } else { i64::MAX };
        let named: ArrayRef = Arc::new(Int64Array::from_iter(written.iter().map(|text| Some(sign_of(text?)? * most))));
        let counts = cast(&named, &if most == i64::MAX { DataType::Int64 } else { DataType::Int32 })?;
        let times =
            arrow::array::make_array(counts.to_data().into_builder().data_type(self.data_type.clone()).build()?);
        let is_named = is_not_null(&named)?;
        Ok(Some(zip(&is_named, &times, &self.convert(self.function, &nullif(texts, &is_named)?, self.data_type)?)?))
    }
}

#[inline]
fn sign_of(text: &str) -> Option<i64> {
    let word = Some(text).filter(|it| !it.starts_with(|it: char| it.is_ascii_digit()))?.trim_ascii();
    let (sign, word) = word.strip_prefix('-').map_or((1, word), |word| (-1, word));
    let (_, size) =
        [("inf", 1), ("infinity", 1), ("epoch", 0)].into_iter().find(|it| it.0.eq_ignore_ascii_case(word))?;
    Some(sign * size)
}
