//! A column has one time zone, by whose clock its instants are read. Coercion would pick that of any value that meets it.

use std::convert::Infallible;

use arrow::datatypes::{DataType, TimeUnit};
use baton_types::{is_utc, map_leaves, partly_cast};
use datafusion_common::{Result, tree_node::TreeNode};
use datafusion_expr::Expr;

use super::operand::{Operand, item_type};
use crate::{sql_error::refusal, types::with_leaves};

/// For values of which any may be the result. A constant takes the zone of the others, which must agree.
pub(super) fn share(values: &mut [&mut Operand]) -> Result<()> {
    // A constant is in UTC only for want of a zone, so it also yields to another constant.
    let is_weak = |it: &Operand| (is_constant(&it.expr), zone_of(&it.data_type).is_some_and(|zone| is_utc(&zone)));
    let zoned = values.iter().enumerate().filter(|(_, it)| !zones(&it.data_type).is_empty());
    let Some((first, _)) = zoned.min_by_key(|(_, it)| is_weak(it)) else { return Ok(()) };
    let model = values[first].data_type.clone();
    for value in values.iter_mut().filter(|it| differ(&it.data_type, &model)) {
        match zone_of(&model) {
            Some(zone) if is_constant(&value.expr) => move_to(value, &zone),
            _ => {
                let [one, other] = [&model, &value.data_type].map(|it| zones(it).join(" and "));
                return Err(refusal(
                    &format!("instants in {one} and in {other} cannot share a column, which has one zone"),
                    "write `AT TIME ZONE` and the zone that is meant after one of them, or cast both to TIMESTAMPTZ for UTC",
                ));
            }
        }
    }
    Ok(())
}

/// For values of which the first is the result, and the others are only compared with it.
pub(super) fn follow_first(values: &mut [&mut Operand]) {
    if let [first, others @ ..] = values
        && let Some(zone) = zone_of(&first.data_type)
    {
        others.iter_mut().for_each(|other| move_to(other, &zone));
    }
}

/// For the times that one call measures or steps between. One without a zone is read on the clock of the others.
pub(super) fn read_on_one_clock(times: &mut [&mut Operand]) -> Result<()> {
    share(times)?;
    let Some(zone) = times.iter().find_map(|it| zone_of(&it.data_type)) else { return Ok(()) };
    for time in times {
        match time.data_type {
            DataType::Timestamp(unit, None) => time.cast(DataType::Timestamp(unit, Some(zone.as_str().into()))),
            DataType::Utf8 | DataType::Date32 => {
                time.cast(DataType::Timestamp(TimeUnit::Microsecond, Some(zone.as_str().into())));
            }
            _ => {}
        }
    }
    Ok(())
}

pub fn differ(one: &DataType, other: &DataType) -> bool {
    let are_two = |one: &DataType, other: &DataType| {
        matches!((one, other), (DataType::Timestamp(_, Some(a)), DataType::Timestamp(_, Some(b)))
            if a != b && !(is_utc(a) && is_utc(b)))
    };
    partly_cast(item_type(one), item_type(other), false, are_two) != *item_type(one)
}

fn move_to(value: &mut Operand, zone: &str) {
    value.cast(in_zone(&value.data_type, zone));
}

pub fn in_zone(data_type: &DataType, zone: &str) -> DataType {
    with_leaves(data_type, |leaf| match leaf {
        DataType::Timestamp(unit, Some(_)) => DataType::Timestamp(*unit, Some(zone.into())),
        other => other.clone(),
    })
}

/// The zone of all its instants, if they have one.
pub fn zone_of(data_type: &DataType) -> Option<String> {
    <[_; 1]>::try_from(zones(data_type)).ok().map(|[only]| only)
}

pub fn zones(data_type: &DataType) -> Vec<String> {
    let mut zones = vec![];
    _ = map_leaves::<Infallible>(data_type, &mut |leaf| {
        if let DataType::Timestamp(_, Some(zone)) = leaf {
            zones.push(zone.to_string());
        }
        Ok(leaf.clone())
    });
    zones.dedup();
    zones
}

pub fn is_constant(value: &Expr) -> bool {
    let reads_rows =
        |it: &Expr| Ok(matches!(it, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_)));
    matches!(value.exists(reads_rows), Ok(false))
}
