//! The plain path: every function of every type, by Arrow's and DataFusion's kernels. It defines what the results
//! are, and it alone reports errors.

mod attempt;
mod cheap;
mod compare;
mod control;
mod corrections;
mod function;
mod groups;
mod growth;
mod list_nulls;
mod lists;
mod maps;
mod math;
mod overflow;
mod regexes;
mod sandboxed;
mod texts;
mod times;
mod zones;

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, RecordBatchOptions, UInt32Array},
    compute::{self},
    datatypes::{DataType, Decimal128Type, Decimal256Type, Field, Float64Type, Int32Type, Schema},
};
pub(crate) use attempt::{Attempt, by_halves, failed_rows, first_errors};
use baton_expr::EvalError;
use baton_sandbox::Supervisor;
use baton_types::{
    add_intervals, cast_to_text, correct_cast_to_zone, first_instants, floats_to_exact, is_date_to_instant,
    is_float_to_exact, is_text_to_interval, is_zoned_sum, keeping_infinities, may_overflow_a_float, texts_to_intervals,
    to_narrow_floats,
};
pub(crate) use cheap::is_short_search;
pub(crate) use control::{choose, logic, rows_equal_to};
use datafusion_common::config::ConfigOptions;
use datafusion_expr::{ColumnarValue, Operator, ScalarFunctionArgs, ScalarUDF};
use datafusion_physical_expr::{PhysicalExpr, expressions as physical};
pub(crate) use function::Function;
pub use sandboxed::{FUNCTION_TASK, use_sandboxes};
pub(crate) use texts::rounded_text;

use self::sandboxed::Errors;
use crate::{Batch, Column, column::conform};

/// A function where it stands in an expression.
pub(crate) struct Call<'a> {
    pub function: &'a Function,
    /// Which arguments read no column. Only those are given to DataFusion as scalars, which it may treat differently:
    /// a column that just happens to be stored as a constant must behave like any other.
    pub is_literal: &'a [bool],
    pub data_type: &'a DataType,
}

impl Call<'_> {
    /// The function of at least one row.
    pub fn apply(&self, arguments: &[Column], rows: usize) -> Result<Column, EvalError> {
        let computed = if self.is_literal.contains(&false) { rows } else { 1 };
        self.check_arguments(arguments, computed)?;
        check_wanted()?;
        if self.is_cheap_in_parts(arguments, computed) {
            let all = Batch::new(arguments.into(), rows);
            let half = |offset, rows| self.apply(all.slice(offset, rows).columns(), rows);
            return Ok(Column::concat(&[half(0, rows / 2)?, half(rows / 2, rows - rows / 2)?]));
        }
        let is_cheap = self.is_cheap(arguments, computed);
        let column = match if is_cheap { None } else { self.apply_in_sandbox(arguments, computed, Errors::Raise) } {
            Some(results) => results?.column(0).clone(),
            None => self.apply_here(arguments, computed)?,
        };
        Ok(if computed < rows { column.repeat(0, rows) } else { column })
    }

    /// Each row's value and the message of its error, if the function needs a sandbox. The search for the failing rows
    /// takes up to two calls for each, so it is made in there.
    pub fn attempt_in_sandbox(&self, arguments: &Batch) -> Option<Result<Batch, EvalError>> {
        let (columns, rows) = (arguments.columns(), arguments.rows());
        if !self.is_literal.contains(&false) || self.is_cheap(columns, rows) {
            return None;
        }
        self.check_arguments(columns, rows)
            .map_or_else(|error| Some(Err(error)), |()| self.apply_in_sandbox(columns, rows, Errors::Report))
    }

    /// The function of the first `computed` rows, in this process.
    fn apply_here(&self, arguments: &[Column], computed: usize) -> Result<Column, EvalError> {
        let arguments = arguments.iter().zip(self.is_literal).map(|(column, &is_literal)| argument(column, is_literal));
        let arguments = arguments.collect::<Result<Vec<_>, _>>()?;
        let attempt = || {
            let array = conform(self.dispatch_in_zone(arguments, computed)?.into_array(computed)?, self.data_type)?;
            assert_eq!(array.len(), computed, "it gives the wrong number of rows");
            check_precision(&array)?;
            Ok(Column::from_arrow(&array))
        };
        baton_sandbox::catch_panic(attempt)
            .unwrap_or_else(|cause| Err(EvalError::Invalid(format!("a function cannot handle its input: {cause}"))))
    }

    fn dispatch_in_zone(&self, mut arguments: Vec<ColumnarValue>, rows: usize) -> Result<ColumnarValue, EvalError> {
        let is_cast = matches!(self.function, Function::Cast | Function::TryCast);
        let is_try = matches!(self.function, Function::TryCast);
        let makes_a_date = is_cast && matches!(self.data_type, DataType::Timestamp(..) | DataType::Date32);
        if makes_a_date && arguments[0].data_type() == DataType::Utf8 {
            if let Some(times) = self.read_epochs(&arguments[0].to_array(rows)?)? {
                return Ok(times.into());
            }
            let keeps_zone = matches!(self.data_type, DataType::Timestamp(_, Some(_)));
            arguments[0] = baton_types::iso_texts(&arguments[0].to_array(rows)?, keeps_zone).into();
        }
        if is_cast && arguments[0].data_type() == DataType::Utf8 {
            if self.data_type.is_numeric() {
                arguments[0] = baton_types::plain_numbers(&arguments[0].to_array(rows)?, self.data_type).into();
            } else if let DataType::Time32(_) | DataType::Time64(_) = self.data_type {
                arguments[0] = baton_types::clock_texts(&arguments[0].to_array(rows)?).into();
            }
        }
        if makes_a_date
            || matches!(self.function, Function::Scalar(function) if times::reads_a_time(function.name()) || function.name() == "to_date")
        {
            times::add_missing_days(&mut arguments, rows)?;
            times::fix_offsets(&mut arguments, rows)?;
        }
        match self.data_type {
            result if is_cast && is_date_to_instant(&arguments[0].data_type(), result) => {
                Ok(first_instants(&arguments[0].to_array(rows)?, result, is_try)?.into())
            }
            DataType::Timestamp(_, Some(_)) if is_cast => {
                let cast = |source: ArrayRef| {
                    let made = self.dispatch(vec![source.clone().into()], rows)?.into_array(rows)?;
                    Ok::<_, EvalError>(correct_cast_to_zone(&source, made)?)
                };
                Ok(keeping_infinities(arguments[0].to_array(rows)?, self.data_type, cast)?.into())
            }
            DataType::Timestamp(_, Some(_)) => self.dispatch(arguments, rows),
            result if is_cast && result.is_nested() => {
                let cast = |leaf: ArrayRef, data_type: &DataType| {
                    let rows = leaf.len();
                    Ok(Call { data_type, ..*self }.dispatch_in_zone(vec![leaf.into()], rows)?.into_array(rows)?)
                };
                let values = arguments[0].to_array(rows)?;
                let values = if is_try { values } else { maps::cast_keys(values, result, cast)? };
                self.dispatch(vec![zones::cast_leaves(&values, result, is_try, cast)?.into()], rows)
            }
            result if !result.is_nested() && (is_cast || matches!(self.function, Function::Scalar(_))) => {
                zones::by_the_clock(arguments, rows, |arguments, rows| self.dispatch(arguments, rows))
            }
            _ => self.dispatch(arguments, rows),
        }
    }

    fn dispatch(&self, arguments: Vec<ColumnarValue>, rows: usize) -> Result<ColumnarValue, EvalError> {
        let array = || arguments[0].to_array(rows);
        let is_try = matches!(self.function, Function::TryCast);
        let array: ArrayRef = match self.function {
            Function::Binary(operator) => return binary(*operator, arguments, rows),
            Function::Scalar(function) => return scalar_function(function, arguments, self.data_type, rows),
            Function::Cast | Function::TryCast
                if let (DataType::Date32 | DataType::Timestamp(..), DataType::Utf8) =
                    (arguments[0].data_type(), self.data_type) =>
            {
                cast_to_text(&array()?)?
            }
            Function::Cast | Function::TryCast
                if is_float_to_exact(&arguments[0].data_type(), self.data_type, is_try) =>
            {
                return self.dispatch(vec![floats_to_exact(&array()?, self.data_type, is_try)?.into()], rows);
            }
            Function::Cast | Function::TryCast
                if is_text_to_interval(&arguments[0].data_type(), self.data_type, is_try) =>
            {
                return self.dispatch(vec![texts_to_intervals(&array()?, self.data_type, is_try)?.into()], rows);
            }
            Function::Cast | Function::TryCast
                if may_overflow_a_float(&arguments[0].data_type(), self.data_type, is_try) =>
            {
                return self.dispatch(vec![to_narrow_floats(&array()?, self.data_type, is_try)?.into()], rows);
            }
            Function::Cast | Function::TryCast
                if arguments[0].data_type().is_integer()
                    && let DataType::Time32(unit) | DataType::Time64(unit) = self.data_type =>
            {
                conform(overflow::within_a_day(&array()?, *unit, is_try)?, self.data_type)?
            }
            Function::Cast | Function::TryCast
                if let (DataType::Utf8, DataType::Time32(_) | DataType::Time64(_)) =
                    (arguments[0].data_type(), self.data_type) =>
            {
                let options = compute::CastOptions { safe: is_try, ..Default::default() };
                compute::cast_with_options(&times::without_numbers(&array()?, is_try)?, self.data_type, &options)?
            }
            Function::Cast => return Ok(arguments[0].cast_to(self.data_type, None)?),
            Function::RoundText => self.round_texts(&array()?)?,
            Function::TryCast => compute::cast(&array()?, self.data_type)?,
            Function::Not => Arc::new(compute::not(conform(array()?, &DataType::Boolean)?.as_boolean())?),
            Function::Negate if self.data_type.is_null() => array()?,
            Function::Negate => compute::kernels::numeric::neg(&array()?)?,
            Function::IsNull => Arc::new(compute::is_null(&array()?)?),
            Function::RangeBucket(buckets) => {
                Arc::new(array()?.as_primitive::<Float64Type>().unary::<_, Int32Type>(|value| buckets.of(value)))
            }
            Function::InList(list) => compare::in_list(&array()?, list)?,
        };
        Ok(ColumnarValue::Array(array))
    }
}

/// Fails once nobody waits for the result, or the worker has no room for it. One batch can take minutes, so this is also
/// where other runs get the thread.
pub fn check_wanted() -> Result<(), EvalError> {
    Supervisor::yield_if_due();
    if Supervisor::is_cancelled() {
        return Err(EvalError::Interrupted("its epoch is over".into()));
    }
    Ok(baton_sandbox::check_memory(0)?)
}

fn argument(column: &Column, is_literal: bool) -> Result<ColumnarValue, EvalError> {
    if is_literal {
        return Ok(ColumnarValue::Scalar(column.scalar(0)?));
    }
    let array = column.to_arrow()?;
    let is_tight = |lists: &ListArray| {
        let items = lists.offsets()[lists.len()] - lists.offsets()[0];
        items as usize == lists.values().len() && lists.null_count() == 0 && !lists.value_type().is_nested()
    };
    if !array.data_type().is_nested() || array.as_list_opt().is_some_and(is_tight) {
        return Ok(ColumnarValue::Array(array));
    }
    // A slice of a list keeps the items of other rows, and a cast would fail for them too.
    Ok(ColumnarValue::Array(compute::take(&array, &UInt32Array::from_iter_values(0..array.len() as u32), None)?))
}

fn binary(operator: Operator, mut arguments: Vec<ColumnarValue>, rows: usize) -> Result<ColumnarValue, EvalError> {
    use Operator::*;
    if matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom) {
        arguments = arguments.into_iter().map(compare::comparable_value).collect::<Result<_, _>>()?;
    }
    if matches!(operator, Lt | LtEq | Gt | GtEq) && arguments.iter().all(|it| it.data_type().is_nested()) {
        return Ok(ColumnarValue::Array(Arc::new(compare::in_order(&arguments[0], operator, &arguments[1], rows)?)));
    }
    if matches!(operator, BitwiseShiftLeft | BitwiseShiftRight) {
        let (values, counts) = (arguments[0].to_array(rows)?, arguments[1].to_array(rows)?);
        overflow::check_shift(&values, &counts, operator == BitwiseShiftLeft)?;
    }
    if operator == Plus && is_zoned_sum(&arguments[1].data_type(), &arguments[0].data_type()) {
        arguments.swap(0, 1);
    }
    if matches!(operator, Plus | Minus) && is_zoned_sum(&arguments[0].data_type(), &arguments[1].data_type()) {
        let (timestamps, intervals) = (arguments[0].to_array(rows)?, arguments[1].to_array(rows)?);
        return Ok(ColumnarValue::Array(add_intervals(&timestamps, &intervals, operator == Minus)?));
    }
    let (mut fields, mut arrays) = (Vec::new(), Vec::new());
    let mut operand = |value: &ColumnarValue| -> Arc<dyn PhysicalExpr> {
        match value {
            ColumnarValue::Scalar(value) => Arc::new(physical::Literal::new(value.clone())),
            ColumnarValue::Array(array) => {
                fields.push(Field::new("operand", array.data_type().clone(), true));
                arrays.push(array.clone());
                Arc::new(physical::Column::new("operand", arrays.len() - 1))
            }
        }
    };
    let expression = physical::BinaryExpr::new(operand(&arguments[0]), operator, operand(&arguments[1]));
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    let operands = RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), arrays, &options)?;
    Ok(expression.with_fail_on_overflow(true).evaluate(&operands)?)
}

fn scalar_function(
    function: &ScalarUDF,
    mut args: Vec<ColumnarValue>,
    data_type: &DataType,
    rows: usize,
) -> Result<ColumnarValue, EvalError> {
    static OPTIONS: LazyLock<Arc<ConfigOptions>> = LazyLock::new(Arc::default);
    if let Some(result) = math::apply(function.name(), &args, data_type, rows)? {
        return Ok(ColumnarValue::Array(result));
    }
    if function.name() == "nullif" && (data_type.is_floating() || data_type.is_nested()) {
        return Ok(ColumnarValue::Array(compare::null_if(&args[0].to_array(rows)?, &args[1].to_array(rows)?)?));
    }
    list_nulls::in_arguments(function.name(), &mut args, data_type, rows)?;
    let given = args.clone();
    let result = corrections::apply(function.name(), args, data_type, rows, |args, rows| {
        growth::check_result(function.name(), &args, rows)?;
        overflow::check_arguments(function.name(), &args, rows)?;
        times::check_formats(function.name(), &args, rows)?;
        let field = |data_type: DataType| Arc::new(Field::new("value", data_type, true));
        let result = function.invoke_with_args(ScalarFunctionArgs {
            arg_fields: args.iter().map(|argument| field(argument.data_type())).collect(),
            args: args.clone(),
            number_rows: rows,
            return_field: field(data_type.clone()),
            config_options: OPTIONS.clone(),
        })?;
        overflow::check_result(function.name(), &args, result, rows)
    })?;
    list_nulls::in_result(function.name(), &given, result, rows)
}

/// Arrow notices only when a decimal outgrows its storage, and not when it outgrows its digits.
fn check_precision(array: &ArrayRef) -> Result<(), EvalError> {
    match *array.data_type() {
        DataType::Decimal128(digits, _) => array.as_primitive::<Decimal128Type>().validate_decimal_precision(digits)?,
        DataType::Decimal256(digits, _) => array.as_primitive::<Decimal256Type>().validate_decimal_precision(digits)?,
        _ => {}
    }
    Ok(())
}
