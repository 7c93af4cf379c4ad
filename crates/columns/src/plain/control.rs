//! Puts together the sides of `AND` and `OR`, and the branches of `CASE`.

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_expr::EvalError;

use crate::{Column, Selection};

/// The rows in which a condition has this value, and is not NULL.
pub(crate) fn rows_equal_to(condition: &Column, value: bool) -> BooleanBuffer {
    match (value, condition.nulls()) {
        (true, _) => condition.true_rows(),
        (false, None) => !&condition.true_rows(),
        (false, Some(nulls)) => &condition.true_rows() ^ nulls.inner(),
    }
}

/// `OR` if `settling` is true, else `AND`: that value on either side decides the result, even against a NULL.
pub(crate) fn logic(settling: bool, left: &Column, right: &Column) -> Column {
    let settled = &rows_equal_to(left, settling) | &rows_equal_to(right, settling);
    let nulls = NullBuffer::union(left.nulls(), right.nulls()).map(|both| NullBuffer::new(both.inner() | &settled));
    Column::from_bools(if settling { settled } else { !&settled }, nulls)
}

/// Each row from the branch that has chosen it. Exactly one has.
pub(crate) fn choose(branches: &[(Column, BooleanBuffer)], data_type: &DataType) -> Result<Column, EvalError> {
    let mut positions = vec![0; branches[0].1.len()];
    let (mut pool, mut next) = (Vec::new(), 0);
    for (value, chosen) in branches {
        let is_constant = value.as_constant().is_some();
        let value = if is_constant { value.slice(0, 1) } else { value.take(&Selection::from_mask(chosen)) };
        for (rank, row) in chosen.set_indices().enumerate() {
            positions[row] = next + if is_constant { 0 } else { rank as u32 };
        }
        next += value.rows() as u32;
        pool.push(match value.data_type() == data_type {
            true => value,
            false => Column::from_arrow(&super::conform(value.to_arrow()?, data_type)?),
        });
    }
    Ok(Column::concat(&pool).take(&Selection::new(positions)))
}
