//! Our own kernels, for the common functions of the common types.
//!
//! A kernel computes every slot, also one under a NULL or in a row that a guard will discard, and it never fails. If it
//! cannot vouch for every row it gives `None`, and the plain path decides.

mod arithmetic;
mod choose;
mod compare;
mod distinct;
mod divide;
mod floats;
pub(crate) mod linear;
mod operand;
pub(crate) mod score;

use std::ops::Not;

use arrow::{buffer::NullBuffer, datatypes::DataType};
pub(crate) use choose::{choose, logic};
use datafusion_expr::Operator;

use crate::{Column, eval::Function, plain::Call};

/// The function of at least one row, if a kernel can give it.
pub(crate) fn apply(call: &Call, arguments: &[Column], rows: usize) -> Option<Column> {
    distinct::apply(call, arguments, rows).or_else(|| by_rows(call, arguments))
}

fn by_rows(call: &Call, arguments: &[Column]) -> Option<Column> {
    use Operator::*;
    let (data_type, is_float) = (call.data_type, call.data_type == &DataType::Float64);
    match (call.function, arguments) {
        (Function::IsNull, [x]) => Some(compare::is_null(x)),
        (Function::Not, [x]) => Some(Column::from_bools(x.bools()?.not(), x.nulls().cloned())),
        (Function::InList(list), [x]) => compare::in_list(x, list),
        (Function::Binary(operator @ (Eq | NotEq | Lt | LtEq | Gt | GtEq)), [x, y]) => compare::order(*operator, x, y),
        (Function::Binary(IsDistinctFrom), [x, y]) => compare::distinct(true, x, y),
        (Function::Binary(IsNotDistinctFrom), [x, y]) => compare::distinct(false, x, y),
        (Function::Binary(LikeMatch), [x, pattern]) => compare::like(true, x, pattern),
        (Function::Binary(NotLikeMatch), [x, pattern]) => compare::like(false, x, pattern),
        (Function::Binary(operator), [x, y]) if is_float => floats::binary(*operator, x, y),
        (Function::Binary(operator @ (Divide | Modulo)), [x, y]) => divide::apply(*operator, x, y, data_type),
        (Function::Binary(operator), [x, y]) => arithmetic::binary(*operator, x, y, data_type),
        (Function::Negate, [x]) if is_float => floats::negate(x),
        (Function::Negate, [x]) => arithmetic::negate(x),
        (Function::Cast | Function::TryCast, [x]) if x.data_type() == data_type => Some(x.clone()),
        (Function::Cast | Function::TryCast, [x]) if is_float => floats::from_ints(x),
        (Function::Cast | Function::TryCast, [x]) => arithmetic::cast(x, data_type),
        (Function::Scalar(function), [x, y]) if function.name() == "nullif" => compare::null_if(x, y, data_type),
        (Function::Scalar(function), _) if is_float => floats::function(function.name(), arguments),
        (Function::Scalar(function), _) => arithmetic::function(function.name(), arguments, data_type),
        _ => None,
    }
}

/// The rows in which both are valid.
fn both_valid(left: &Column, right: &Column) -> Option<NullBuffer> {
    NullBuffer::union(left.nulls(), right.nulls())
}
