//! Makes it an error of the row if a text has more digits than the time of day that it becomes. Arrow would drop them.

use arrow::{
    array::{ArrayRef, AsArray},
    compute::{CastOptions, cast_with_options, kernels::cast_utils::string_to_time_nanoseconds},
    datatypes::{DataType, TimeUnit},
    error::ArrowError,
};
use baton_plan::{Expr, ExprKind};
use baton_types::{convert_leaves, partly_cast};
use datafusion_common::Result;
use datafusion_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};

/// Whether the cast reads a text, at any depth, as a time that is coarser than nanoseconds.
pub fn may_drop_digits(from: &DataType, to: &DataType) -> bool {
    with_times(from, to) != *from
}

/// The same value, which fails where a cast to `to` would drop digits. A constant that fits stays a constant.
pub fn checked_for(value: Expr, to: &DataType) -> Expr {
    if !may_drop_digits(&value.data_type, to) {
        return value;
    }
    let signature = Signature::any(1, Volatility::Immutable);
    let function = AllDigits { times: with_times(&value.data_type, to), signature };
    if matches!(&value.kind, ExprKind::Literal(it) if it.to_array().is_ok_and(|it| function.check(&it).is_ok())) {
        return value;
    }
    Expr { data_type: value.data_type.clone(), kind: ExprKind::Function(ScalarUDF::from(function).into(), vec![value]) }
}

fn with_times(from: &DataType, to: &DataType) -> DataType {
    partly_cast(from, to, false, |from, to| *from == DataType::Utf8 && nanoseconds_per_tick(to) > 1)
}

fn nanoseconds_per_tick(time: &DataType) -> i64 {
    match time {
        DataType::Time32(TimeUnit::Second) => 1_000_000_000,
        DataType::Time32(TimeUnit::Millisecond) => 1_000_000,
        DataType::Time64(TimeUnit::Microsecond) => 1_000,
        _ => 1,
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct AllDigits {
    /// The argument's type, with a time in place of each text that becomes one.
    times: DataType,
    signature: Signature,
}

impl AllDigits {
    fn check(&self, values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        convert_leaves(values, &self.times, &|texts, time| {
            let tick = nanoseconds_per_tick(time);
            let is_finer = |text: &&str| string_to_time_nanoseconds(text.trim_ascii()).is_ok_and(|it| it % tick != 0);
            match texts.as_string::<i32>().iter().flatten().find(is_finer) {
                Some(text) => Err(ArrowError::CastError(format!(
                    "'{text}' has more digits than {time} holds; cast the time that it meets to TIME"
                ))),
                None => cast_with_options(texts, time, &CastOptions { safe: false, ..Default::default() }),
            }
        })
    }
}

impl ScalarUDFImpl for AllDigits {
    fn name(&self) -> &str {
        "all_digits"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = call.args[0].to_array(call.number_rows)?;
        self.check(&values)?;
        Ok(values.into())
    }
}
