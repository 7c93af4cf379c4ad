//! Computes a batch in groups of rows, for a kernel that takes for a whole batch what may differ from row to row.

use std::collections::BTreeMap;

use arrow::{
    array::{Array, ArrayRef, UInt32Array},
    compute::{interleave, take},
};
use baton_expr::EvalError;
use datafusion_expr::ColumnarValue;

/// `compute` gets a key, the arguments of the rows that have it, and how many those are.
pub(super) fn in_groups<Key: Ord>(
    keys: Vec<Key>,
    arguments: &[ColumnarValue],
    compute: impl Fn(&Key, Vec<ColumnarValue>, usize) -> Result<ColumnarValue, EvalError>,
) -> Result<ColumnarValue, EvalError> {
    let (mut groups, mut places) = (BTreeMap::<Key, Vec<u32>>::new(), vec![(0, 0); keys.len()]);
    keys.into_iter().zip(0..).for_each(|(key, row)| groups.entry(key).or_default().push(row));
    let mut results = Vec::<ArrayRef>::new();
    for (key, rows) in groups {
        rows.iter().enumerate().for_each(|(place, &row)| places[row as usize] = (results.len(), place));
        let rows = UInt32Array::from(rows);
        let own = |argument: &ColumnarValue| match argument {
            ColumnarValue::Array(array) => take(array, &rows, None).map(ColumnarValue::Array),
            constant => Ok(constant.clone()),
        };
        let arguments = arguments.iter().map(own).collect::<Result<_, _>>()?;
        results.push(compute(&key, arguments, rows.len())?.into_array(rows.len())?);
    }
    Ok(ColumnarValue::Array(interleave(&Vec::from_iter(results.iter().map(|it| &**it as &dyn Array)), &places)?))
}
