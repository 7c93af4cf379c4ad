//! Makes Arrow's and DataFusion's kernels read the right time on the clock in years for which they list no rules.

use arrow::{
    compute::cast,
    datatypes::{DataType, TimeUnit},
};
use baton_expr::EvalError;
use baton_types::{Zone, unlisted_offsets};
use datafusion_expr::ColumnarValue;

use super::groups::in_groups;

/// Computes something that has no zone itself, such as an hour or a date, of a timestamp that may have one. A row that
/// is too late for the zone's list is computed in a zone that always has that row's offset.
pub(super) fn by_the_clock(
    arguments: Vec<ColumnarValue>,
    rows: usize,
    compute: impl Fn(Vec<ColumnarValue>, usize) -> Result<ColumnarValue, EvalError>,
) -> Result<ColumnarValue, EvalError> {
    let Some((place, unit)) = arguments.iter().enumerate().find_map(|(place, it)| Some((place, zoned_unit(it)?)))
    else {
        return compute(arguments, rows);
    };
    let Some(offsets) = unlisted_offsets(&arguments[place].to_array(rows)?)? else { return compute(arguments, rows) };
    in_groups(offsets, &arguments, |offset, mut arguments, rows| {
        if let Some(offset) = offset {
            let (sign, minutes) = (if *offset < 0 { '-' } else { '+' }, offset.abs() / 60);
            let zone = format!("{sign}{:02}:{:02}", minutes / 60, minutes % 60);
            arguments[place] =
                cast(&arguments[place].to_array(rows)?, &DataType::Timestamp(unit, Some(zone.into())))?.into();
        }
        compute(arguments, rows)
    })
}

fn zoned_unit(value: &ColumnarValue) -> Option<TimeUnit> {
    let data_type = value.data_type();
    if let DataType::Timestamp(unit, _) = data_type { Zone::with_rules(&data_type).map(|_| unit) } else { None }
}
