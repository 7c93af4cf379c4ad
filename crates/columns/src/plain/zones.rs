//! Makes Arrow's and DataFusion's kernels read the right time on the clock in years for which they list no rules.

use arrow::{
    array::ArrayRef,
    compute::cast,
    datatypes::{DataType, TimeUnit},
    error::ArrowError,
};
use baton_expr::EvalError;
use baton_types::{Zone, convert_leaves, partly_cast, times_on_the_clock, unlisted_offsets};
use datafusion_expr::ColumnarValue;

use super::groups::in_groups;

/// Computes something that has no zone itself, such as an hour or a date, of a timestamp that may have one. A row that
/// is too late for the zone's list is computed in a zone that always has that row's offset.
pub(super) fn by_the_clock(
    arguments: Vec<ColumnarValue>,
    rows: usize,
    compute: impl Fn(Vec<ColumnarValue>, usize) -> Result<ColumnarValue, EvalError>,
) -> Result<ColumnarValue, EvalError> {
    let zoned = arguments.iter().enumerate().find_map(|(place, it)| Some((place, zoned_unit(it)?)));
    // A timestamp that is looked for in a list is compared as an instant, and must keep the zone of the items.
    let Some((place, unit)) = zoned.filter(|_| !arguments.iter().any(|it| it.data_type().is_nested())) else {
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

/// The first step of a cast to a list, a struct or a map. Arrow would not go by the clock for the timestamps in those,
/// and would take any number for a time of day. So `cast` is given each leaf that has a zone, gets one, or becomes a time.
pub(super) fn cast_leaves(
    values: &ArrayRef,
    to: &DataType,
    is_try: bool,
    cast: impl Fn(ArrayRef, &DataType) -> Result<ArrayRef, EvalError>,
) -> Result<ArrayRef, EvalError> {
    let wanted = partly_cast(values.data_type(), to, is_try, |from, to| {
        let has_zone = |it| matches!(it, &DataType::Timestamp(_, Some(_)));
        let makes_a_time =
            (from.is_integer() || *from == DataType::Utf8) && matches!(to, DataType::Time32(_) | DataType::Time64(_));
        let may_name_a_zone = *from == DataType::Utf8 && matches!(to, DataType::Timestamp(..) | DataType::Date32);
        !from.is_null()
            && !from.is_nested()
            && !to.is_nested()
            && (has_zone(from) || has_zone(to) || makes_a_time || may_name_a_zone)
    });
    let cast_leaf = |leaf: &ArrayRef, to: &DataType| {
        let leaf = if let DataType::Timestamp(_, None) = to { times_on_the_clock(leaf)? } else { leaf.clone() };
        cast(leaf, to).map_err(|error| ArrowError::CastError(error.to_string()))
    };
    Ok(convert_leaves(values, &wanted, &cast_leaf)?)
}

fn zoned_unit(value: &ColumnarValue) -> Option<TimeUnit> {
    let data_type = value.data_type();
    if let DataType::Timestamp(unit, _) = data_type { Zone::with_rules(&data_type).map(|_| unit) } else { None }
}
