//! Comparisons, `AND`, `OR` and `CASE` over bounds. A condition is an interval too: from "surely" to "maybe".

use arrow::datatypes::DataType;
use datafusion_expr::Operator;

use super::{
    Bounds, Mask,
    value::{self, any},
};
use crate::{Column, fast, plain, simd};

/// `=`, `<>`, `<`, `<=`, `>` or `>=` of an ordered type.
pub(super) fn compare(operator: Operator, left: &Bounds, right: &Bounds) -> Option<Bounds> {
    use Operator::*;
    let sides = [left.finite(), right.finite()];
    let [x, y] = &sides;
    let greater = |operator, x: &Bounds, y: &Bounds| {
        Some((value::compare(operator, &x.low, &y.high)?, value::compare(operator, &x.high, &y.low)?))
    };
    let joined = |settling, (a, b): (Column, Column), (c, d): (Column, Column)| {
        (kleene(settling, &a, &c), kleene(settling, &b, &d))
    };
    let (low, high) = match operator {
        Gt | GtEq => greater(operator, x, y)?,
        Lt | LtEq => greater(operator.swap()?, y, x)?,
        Eq => joined(false, greater(GtEq, x, y)?, greater(GtEq, y, x)?),
        NotEq => joined(true, greater(Gt, x, y)?, greater(Gt, y, x)?),
        _ => return None,
    };
    let unknown = any(&sides, |side| side.unknown.clone());
    let unknown = if unknown.is_empty() { unknown } else { unknown.without(&any(&sides, Bounds::surely_null)) };
    Some(condition(low, high, unknown, Mask::None))
}

/// `OR` if `settling` is true, else `AND`. With NULL between false and true, both are monotone.
pub(super) fn connect(settling: bool, left: &Bounds, right: &Bounds) -> Bounds {
    let settled = |side: &Bounds| if settling { side.surely_true() } else { side.surely_false() };
    let (low, high) = (kleene(settling, &left.low, &right.low), kleene(settling, &left.high, &right.high));
    let mut unknown = left.unknown.or(&right.unknown);
    if !unknown.is_empty() {
        unknown = unknown.without(&settled(left).or(&settled(right)));
    }
    let sometimes_null = Mask::valid_in(&low).xor(&Mask::valid_in(&high));
    let right_fails = if right.fails.is_empty() { Mask::None } else { right.fails.without(&settled(left)) };
    condition(low, high, unknown.or(&sometimes_null), left.fails.or(&right_fails))
}

pub(super) fn not(value: &Bounds) -> Option<Bounds> {
    let not = |end: &Column| Some(Column::from_bools(simd::not(end.bools()?), end.nulls().cloned()));
    Some(Bounds { low: not(&value.high)?, high: not(&value.low)?, ..value.clone() })
}

pub(super) fn is_null(value: &Bounds) -> Bounds {
    let null = value.surely_null();
    let end = |rows: &Mask| Column::from_bools(rows.bits(value.rows()), None);
    condition(end(&null), end(&null.or(&value.unknown)), Mask::None, Mask::None)
}

/// `CASE WHEN test THEN chosen ELSE other END`. Where the test can go either way, the result covers both.
pub(super) fn select(test: &Bounds, chosen: &Bounds, other: &Bounds, data_type: &DataType) -> Option<Bounds> {
    let (surely, maybe) = (test.surely_true(), test.maybe_true());
    let either = maybe.without(&surely);
    let are_ordered = Bounds::is_ordered(data_type) && [chosen, other].iter().all(|it| it.data_type() == data_type);
    let (chosen, other) = match are_ordered && !either.is_empty() {
        true => (&chosen.finite(), &other.finite()),
        false => (chosen, other),
    };
    let of_branches = |of: fn(&Bounds) -> &Mask| maybe.and(of(chosen)).or(&of(other).without(&surely));
    let mut unknown = of_branches(|branch| &branch.unknown);
    let (mut takes_low, mut takes_high) = (surely.clone(), surely.clone());
    if !are_ordered {
        unknown = unknown.or(&either);
    } else if !either.is_empty() {
        let beats = |operator, own, others| Some(either.and(&Mask::true_in(&value::compare(operator, own, others)?)));
        takes_low = takes_low.or(&beats(Operator::Lt, &chosen.low, &other.low)?);
        takes_high = takes_high.or(&beats(Operator::Gt, &chosen.high, &other.high)?);
        unknown = unknown.or(&either.and(&Mask::valid_in(&chosen.low).xor(&Mask::valid_in(&other.low))));
    }
    let varies = of_branches(|branch| &branch.varies).or(&either);
    let low = choose(&takes_low, &chosen.low, &other.low, data_type)?;
    let high = match are_ordered && !varies.is_empty() {
        true => choose(&takes_high, &chosen.high, &other.high, data_type)?,
        false => low.clone(),
    };
    let unknown = if are_ordered { unknown } else { varies.clone() };
    Some(Bounds { low, high, varies, unknown, fails: test.fails.or(&of_branches(|branch| &branch.fails)) })
}

fn choose(rows: &Mask, chosen: &Column, other: &Column, data_type: &DataType) -> Option<Column> {
    let branches = match rows {
        Mask::Some(bits) => vec![(chosen.clone(), bits.clone()), (other.clone(), simd::not(bits))],
        _ => vec![(if rows.is_full() { chosen } else { other }.clone(), Mask::All.bits(chosen.rows()))],
    };
    fast::choose(&branches, data_type).or_else(|| plain::choose(&branches, data_type).ok())
}

fn kleene(settling: bool, left: &Column, right: &Column) -> Column {
    fast::logic(settling, left, right).unwrap_or_else(|| plain::logic(settling, left, right))
}

fn condition(low: Column, high: Column, unknown: Mask, fails: Mask) -> Bounds {
    let varies = Mask::true_in(&high).without(&Mask::true_in(&low)).or(&unknown);
    Bounds { low, high, varies, unknown, fails }
}
