//! Our own kernels, for the common functions of the common types.
//!
//! A kernel computes every slot, also one under a NULL or in a row that a guard will discard, and it never fails. If it
//! cannot vouch for every row it gives `None`, and the plain path decides.

mod arithmetic;
mod choose;
mod combinations;
mod compare;
mod decimals;
mod distinct;
mod divide;
mod floats;
mod letters;
pub(crate) mod linear;
mod operand;
pub(crate) mod score;
mod split;
mod text;
mod times;

use std::ops::Not;

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
pub(crate) use choose::{choose, logic};
pub(crate) use combinations::Combinations;
use datafusion_expr::Operator;
pub use times::interval_steps;

use crate::{
    Column,
    column::int_scalar,
    plain::{Call, Function},
    simd,
};

/// The function of at least one row, if a kernel can give it. For a guess, it must also cost less than leaving out the
/// rows that do not matter, which searching a text does not.
pub(crate) fn apply(call: &Call, arguments: &[Column], rows: usize, is_guess: bool) -> Option<Column> {
    use Operator::*;
    let is_search = match call.function {
        Function::Binary(operator) => matches!(operator, LikeMatch | NotLikeMatch | ILikeMatch),
        Function::Scalar(function) => function.name() != "nullif" && arguments.first().is_some_and(is_text),
        _ => false,
    };
    distinct::apply(call, arguments, rows)
        .or_else(|| if is_guess && is_search { None } else { by_rows(call, arguments) })
}

/// An integer division or remainder that is NULL where it would divide by zero, and those rows.
pub(crate) fn divide_where_possible(call: &Call, arguments: &[Column]) -> Option<(Column, BooleanBuffer)> {
    let (Function::Binary(operator @ (Operator::Divide | Operator::Modulo)), [x, y]) = (call.function, arguments)
    else {
        return None;
    };
    let zero = Column::constant(int_scalar(call.data_type, 0)?, y.rows());
    let zeros = compare::order(Operator::Eq, y, &zero)?.true_rows();
    let nulls = NullBuffer::union(y.nulls(), Some(&NullBuffer::new(!&zeros)));
    let y = Column::new(y.data_type().clone(), y.values().clone(), nulls);
    Some((divide::apply(*operator, x, &y, call.data_type)?, zeros))
}

fn by_rows(call: &Call, arguments: &[Column]) -> Option<Column> {
    use Operator::*;
    let (data_type, is_float) = (call.data_type, call.data_type == &DataType::Float64);
    match (call.function, arguments) {
        (Function::IsNull, [x]) => Some(compare::is_null(x)),
        (Function::Not, [x]) => Some(Column::from_bools(simd::not(x.bools()?), x.nulls().cloned())),
        (Function::InList(list), [x]) => compare::in_list(x, list),
        (Function::Binary(operator @ (Eq | NotEq | Lt | LtEq | Gt | GtEq)), [x, y]) => compare::order(*operator, x, y),
        (Function::Binary(IsDistinctFrom), [x, y]) => compare::distinct(true, x, y),
        (Function::Binary(IsNotDistinctFrom), [x, y]) => compare::distinct(false, x, y),
        (Function::Binary(LikeMatch), [x, pattern]) => {
            letters::like(x, pattern, false).or_else(|| compare::like(true, x, pattern))
        }
        (Function::Binary(ILikeMatch), [x, pattern]) => letters::like(x, pattern, true),
        (Function::Binary(NotLikeMatch), [x, pattern]) => letters::like(x, pattern, false)
            .and_then(|like| Some(Column::from_bools(simd::not(like.bools()?), like.nulls().cloned())))
            .or_else(|| compare::like(false, x, pattern)),
        (Function::Binary(StringConcat), [x, y]) => text::concat(x, y).filter(|_| data_type == &DataType::Utf8),
        (Function::Binary(operator), [x, y]) if data_type.is_temporal() => times::moved(*operator, x, y, data_type),
        (Function::Binary(operator), [x, y]) if is_float => floats::binary(*operator, x, y),
        (Function::Binary(operator), [x, y]) if data_type.is_decimal() => decimals::binary(*operator, x, y, data_type),
        (Function::Binary(operator @ (Divide | Modulo)), [x, y]) => divide::apply(*operator, x, y, data_type),
        (Function::Binary(operator), [x, y]) => arithmetic::binary(*operator, x, y, data_type),
        (Function::Negate, [x]) if is_float => floats::negate(x),
        (Function::Negate, [x]) => arithmetic::negate(x),
        (Function::Cast | Function::TryCast, [x]) if x.data_type() == data_type => Some(x.clone()),
        (Function::Cast | Function::TryCast, [x]) if data_type == &DataType::Utf8 => text::from_ints(x),
        (Function::Cast | Function::TryCast, [x]) if is_float => {
            floats::from_ints(x).or_else(|| decimals::to_floats(x))
        }
        (Function::Cast | Function::TryCast, [x]) if data_type.is_decimal() => decimals::cast(x, data_type),
        (Function::Cast | Function::TryCast, [x]) => arithmetic::cast(x, data_type),
        (Function::Scalar(function), [list, rest @ ..]) if let Some(list) = list.with_own_hits() => {
            score::of_hits(function.name(), list.as_unread_hits()?, rest, list.rows())
        }
        (Function::Scalar(function), [x, y]) if function.name() == "nullif" => compare::null_if(x, y, data_type),
        (Function::Scalar(function), [first, others @ ..]) if matches!(function.name(), "least" | "greatest") => others
            .iter()
            .try_fold(first.clone(), |best, next| extreme(function.name() == "least", &best, next, data_type)),
        (Function::Scalar(function), [x, others @ ..]) if is_text(x) => {
            letters::function(function.name(), x, others, data_type)
        }
        (Function::RangeBucket(buckets), [x]) => floats::range_bucket(x, *buckets),
        (Function::Scalar(function), _) if is_float => floats::function(function.name(), arguments),
        (Function::Scalar(function), _) if data_type.is_decimal() => {
            decimals::function(function.name(), arguments, data_type)
        }
        (Function::Scalar(function), [x]) if function.name() == "abs" => arithmetic::abs(x, data_type),
        _ => None,
    }
}

fn is_text(column: &Column) -> bool {
    column.data_type() == &DataType::Utf8
}

/// `least` or `greatest`, which skip NULLs.
pub(crate) fn extreme(is_least: bool, left: &Column, right: &Column, data_type: &DataType) -> Option<Column> {
    let or_else = |x: &Column, y: &Column| match x.nulls() {
        None => Some(x.clone()),
        Some(valid) => choose(&[(x.clone(), valid.inner().clone()), (y.clone(), valid.inner().not())], data_type),
    };
    let (left, right) = (or_else(left, right)?, or_else(right, left)?);
    match data_type {
        DataType::Float64 => floats::extreme(is_least, &left, &right),
        DataType::Decimal128(..) => decimals::extreme(is_least, &left, &right, data_type),
        _ => arithmetic::extreme(is_least, &left, &right, data_type),
    }
}

/// The rows in which both are valid.
fn both_valid(left: &Column, right: &Column) -> Option<NullBuffer> {
    NullBuffer::union(left.nulls(), right.nulls())
}
