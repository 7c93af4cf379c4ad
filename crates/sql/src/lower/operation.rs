//! Operators and casts, applied to operands that are already lowered. Constants are folded where that cannot fail.

use arrow::{
    array::{ArrayRef, AsArray, Datum, new_empty_array},
    compute::{can_cast_types, kernels::numeric},
    datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type},
    error::ArrowError,
};
use baton_plan::{Expr, ExprKind};
use baton_types::in_plan;
use datafusion_common::ScalarValue;
use datafusion_expr::{Operator, binary::BinaryTypeCoercer};

use super::{Result, interval::comparable, row::compare};
use crate::{
    algebra::fields::{ByName, misplaced_name},
    algebra::{expr::*, instants::unwidened},
    sql_error::SqlError,
    types::type_name,
};

const MOST_FIXED_BYTES: i32 = 1024;

/// `BETWEEN`, `coalesce` and the like repeat their operand, so nesting them doubles an expression at each level.
const MAX_REPEATED_SIZE: usize = 50_000;

pub(super) fn repeatable(value: Expr, times: usize) -> Result<Expr> {
    if size(&value) * times > MAX_REPEATED_SIZE { Err(SqlError::too_large()) } else { Ok(value) }
}

pub(super) fn check_cast(from: &DataType, to: &DataType, is_try: bool) -> Result<()> {
    baton_types::map_leaves(to, &mut |leaf| match leaf {
        DataType::FixedSizeBinary(bytes) if *bytes > MOST_FIXED_BYTES => {
            let cause =
                format!("a type may fix a size of {MOST_FIXED_BYTES} bytes at most, which even a NULL then takes");
            Err(SqlError::new(cause, "use `Binary`").near("cast"))
        }
        _ => Ok(leaf.clone()),
    })?;
    // DataFusion casts so where a date meets a number, and `filed > 2020-01-31` would compare with day 1988 since 1970.
    if casts_a_leaf(from, to, is_try, |from, to| from.is_integer() && *to == DataType::Date32) {
        let hint = "write a date as DATE '2020-01-31'; `DATE '1970-01-01' + n` counts days";
        return Err(SqlError::new("a number cannot be compared with a DATE, or be cast to one", hint));
    }
    if to.is_null() || (can_cast_types(from, to) && (is_try || !has_misfit(from, to))) {
        return Ok(());
    }
    let cause = format!("{} cannot be cast to {}", type_name(from), type_name(to));
    Err(SqlError::new(cause, "check the types of the values, or convert with a function").near("cast"))
}

/// Refuses structs whose fields can be paired neither by name nor by place.
pub(super) fn check_pairing(from: &DataType, to: &DataType, by_name: ByName) -> Result<()> {
    let Some(name) = misplaced_name(from, to, by_name) else { return Ok(()) };
    let cause = format!(
        "two structs have the field `{name}` at different places, and differ in their other names or in its type"
    );
    Err(SqlError::new(cause, "write the fields of both in the same order"))
}

/// Whether a `CAST` pairs two types that it cannot convert. Arrow's own check pairs fields as `TRY_CAST` does.
pub(super) fn has_misfit(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    let is_misfit = |from: &DataType, to: &DataType| match (from, to) {
        (Struct(from), Struct(to)) => !from.is_empty() && to.iter().all(|field| from.find(field.name()).is_none()),
        (List(_), List(_)) | (Map(..), Map(..)) | (_, Null) => false,
        _ => !can_cast_types(from, to),
    };
    baton_types::partly_cast(from, to, false, is_misfit) != *from
}

/// Whether the cast pairs two such types, at any depth.
pub(super) fn casts_a_leaf(
    from: &DataType,
    to: &DataType,
    is_try: bool,
    picks: fn(&DataType, &DataType) -> bool,
) -> bool {
    match (from, to) {
        // Arrow makes the list, so it also pairs the fields, as it does for `TRY_CAST`.
        (DataType::Struct(_), DataType::List(item)) => casts_a_leaf(from, item.data_type(), true, picks),
        _ => baton_types::partly_cast(from, to, is_try, picks) != *from,
    }
}

/// Arrow would take the number for a count of the timestamp's unit, which the query has not named.
pub(super) fn number_for_timestamp() -> SqlError {
    SqlError::new("this number cannot be cast to a TIMESTAMP", "`to_timestamp` reads it as seconds since 1970")
}

pub(super) fn try_cast(value: Expr, data_type: DataType) -> Result<Expr> {
    check_cast(&value.data_type, &data_type, true)?;
    let value = ready_for_cast(value, &data_type);
    Ok(match value.data_type.is_null() || value.data_type == data_type {
        true => cast(value, &data_type),
        false => Expr { kind: ExprKind::TryCast(Box::new(value)), data_type },
    })
}

pub(super) fn negative(value: Expr) -> Result<Expr> {
    if !value.data_type.is_null() && numeric::neg(&new_empty_array(&value.data_type)).is_err() {
        return Err(wrong_types(format!("{} cannot be negated", type_name(&value.data_type))));
    }
    let folded = constant_of(&value).and_then(|known| numeric::neg(&known.to_array().ok()?).ok());
    Ok(match folded.and_then(|negated| ScalarValue::try_from_array(&negated, 0).ok()) {
        Some(known) => Expr::literal(known),
        None if value.data_type.is_null() => value,
        None => Expr { data_type: value.data_type.clone(), kind: ExprKind::Negate(Box::new(value)) },
    })
}

fn wrong_types(cause: String) -> SqlError {
    SqlError::new(cause, "check the types here; CAST converts a value")
}

pub(super) fn binary(left: Expr, operator: Operator, right: Expr) -> Result<Expr> {
    use Operator::*;
    let data_type = in_plan(&BinaryTypeCoercer::new(&left.data_type, &operator, &right.data_type).get_result_type()?);
    match operator {
        Eq | NotEq | Lt | LtEq | Gt | GtEq => return compare(left, operator, right),
        IsDistinctFrom | IsNotDistinctFrom => return Ok(test(comparable(left), operator, comparable(right))),
        And | Or => return Ok(test(cast(left, &data_type), operator, cast(right, &data_type))),
        // DataFusion gives these a type, and has no kernel for them.
        Plus | Minus | Modulo if matches!(left.data_type, DataType::Interval(_)) && right.data_type.is_numeric() => {
            return Err(wrong_types(format!("there is no `{operator}` of an INTERVAL and a number")));
        }
        Plus | Minus | Multiply | Divide | Modulo | StringConcat => {}
        RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch => {}
        LikeMatch | ILikeMatch | NotLikeMatch | NotILikeMatch => {}
        BitwiseAnd | BitwiseOr | BitwiseXor | BitwiseShiftLeft | BitwiseShiftRight => {}
        other => return Err(SqlError::unsupported(&format!("the operator `{other}`")).near(&other.to_string())),
    }
    if left.data_type.is_null() || right.data_type.is_null() {
        return Ok(null(&data_type));
    }
    let folded = fold(&left, operator, &right).filter(|it| it.data_type() == data_type).map(Expr::literal);
    Ok(folded.unwrap_or_else(|| Expr { kind: ExprKind::Binary(operator, Box::new(left), Box::new(right)), data_type }))
}

/// Arithmetic on two constants, unless it fails: then the error belongs to the first row that reaches it.
fn fold(left: &Expr, operator: Operator, right: &Expr) -> Option<ScalarValue> {
    use ScalarValue::{Decimal128, Float64, Int64, Utf8};
    Some(match (constant_of(left)?, operator, constant_of(right)?) {
        (&Int64(Some(a)), Operator::Plus, &Int64(Some(b))) => a.checked_add(b)?.into(),
        (&Int64(Some(a)), Operator::Minus, &Int64(Some(b))) => a.checked_sub(b)?.into(),
        (&Int64(Some(a)), Operator::Multiply, &Int64(Some(b))) => a.checked_mul(b)?.into(),
        (&Int64(Some(a)), Operator::Divide, &Int64(Some(b))) => a.checked_div(b)?.into(),
        (&Float64(Some(a)), Operator::Plus, &Float64(Some(b))) => (a + b).into(),
        (&Float64(Some(a)), Operator::Minus, &Float64(Some(b))) => (a - b).into(),
        (&Float64(Some(a)), Operator::Multiply, &Float64(Some(b))) => (a * b).into(),
        (&Float64(Some(a)), Operator::Divide, &Float64(Some(b))) if b != 0.0 => (a / b).into(),
        (a @ Decimal128(..), Operator::Plus, b) => exactly(numeric::add, a, b)?,
        (a @ Decimal128(..), Operator::Minus, b) => exactly(numeric::sub, a, b)?,
        (a @ Decimal128(..), Operator::Multiply, b) => exactly(numeric::mul, a, b)?,
        (Utf8(Some(a)), Operator::StringConcat, Utf8(Some(b))) => Utf8(Some(format!("{a}{b}"))),
        _ => return None,
    })
}

/// Of decimals.
fn exactly(
    kernel: fn(&dyn Datum, &dyn Datum) -> std::result::Result<ArrayRef, ArrowError>,
    left: &ScalarValue,
    right: &ScalarValue,
) -> Option<ScalarValue> {
    let result = kernel(&left.to_array().ok()?, &right.to_array().ok()?).ok()?;
    result.as_primitive_opt::<Decimal128Type>()?.validate_decimal_precision(DECIMAL128_MAX_PRECISION).ok()?;
    ScalarValue::try_from_array(&result, 0).ok()
}

pub(super) fn in_list(value: Expr, list: Vec<Expr>) -> Result<Expr> {
    let value = stored(value);
    let list: Vec<_> = list.into_iter().map(|item| comparable(cast(item, &value.data_type))).collect();
    let value = comparable(value);
    if let (None, Some(constants)) = (unwidened(&value), list.iter().map(|item| constant_of(item).cloned()).collect()) {
        return Ok(Expr { kind: ExprKind::InList(Box::new(value), constants), data_type: DataType::Boolean });
    }
    let value = repeatable(value, list.len())?;
    let tests = list.into_iter().map(|item| compare(value.clone(), Operator::Eq, item));
    Ok(chain(Operator::Or, tests.collect::<Result<_>>()?))
}
