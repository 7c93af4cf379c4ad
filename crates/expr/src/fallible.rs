//! Which expressions can fail. When in doubt, they can.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use crate::{Expr, ExprKind, MAX_ITERATIONS};

/// Functions that have a result for any arguments.
const TOTAL: [&str; 21] = [
    "strpos",
    "left",
    "right",
    "reverse",
    "least",
    "greatest",
    "nullif",
    "lower",
    "upper",
    "btrim",
    "ltrim",
    "rtrim",
    "concat",
    "character_length",
    "starts_with",
    "ends_with",
    "contains",
    "to_bits",
    "from_bits",
    "interval_length",
    "to_text",
];
/// How the names of more such functions begin.
const TOTAL_FAMILIES: [&str; 6] =
    ["predict[", "predict_all[", "contributions[", "top_reasons[", "values_before[", "interpolate["];
/// Functions that have one if it is a floating-point number, which may be NaN or infinite.
const TOTAL_ON_FLOATS: [&str; 11] =
    ["abs", "floor", "ceil", "exp", "ln", "log2", "log10", "sin", "cos", "atan", "tanh"];

impl Expr {
    /// Whether there may be a row for which it is an error.
    pub fn can_fail(&self) -> bool {
        !self.catches_errors() && (!is_total(self) || self.any_child(Expr::can_fail))
    }

    /// Whether its outermost step has a result for any values that its arguments can have.
    pub fn is_total(&self) -> bool {
        is_total(self)
    }

    /// Whether it turns the errors below it into values. No part that can fail may be taken out of it.
    pub fn catches_errors(&self) -> bool {
        matches!(self.kind, ExprKind::Try(_) | ExprKind::ErrorOf(..))
    }
}

/// Whether the outermost step of an expression has a result for any arguments.
fn is_total(expr: &Expr) -> bool {
    use ExprKind::*;
    match &expr.kind {
        Column(_) | Literal(_) | Iteration | Last | Not(_) | IsNull(_) | Case(..) | Try(_) | ErrorOf(..) => true,
        InRow(..) => true,
        // A kernel may fail for some item of a list or a struct, although it has a result for any plain value.
        _ if expr.any_child(|child| child.data_type.is_nested()) => false,
        InList(..) => true,
        TryCast(value) => gives_null_for_misfits(&value.data_type, &expr.data_type),
        Negate(_) => expr.data_type.is_floating(),
        Cast(_) | Binary(Operator::Plus | Operator::Minus | Operator::Multiply, ..) if has_room(expr) => true,
        Cast(value) => always_fits(&value.data_type, &expr.data_type),
        Binary(Operator::Plus | Operator::Minus | Operator::Multiply, ..) if expr.data_type == DataType::Int64 => {
            magnitude(expr).is_some()
        }
        Function(function, arguments) if function.name() == "substr" => arguments[1..].iter().all(is_positive),
        Binary(operator, _, right) => is_total_operator(*operator, right, &expr.data_type),
        Function(function, _) => {
            TOTAL.contains(&function.name())
                || TOTAL_FAMILIES.iter().any(|family| function.name().starts_with(family))
                || (expr.data_type.is_floating() && TOTAL_ON_FLOATS.contains(&function.name()))
        }
        Rules(_) | Raise(..) => false,
        // These cannot fail, but the optimizer has put them where they belong, and this keeps its rules from moving
        // them.
        RangeBucket(..) | Likely(..) => false,
    }
}

fn is_total_operator(operator: Operator, right: &Expr, result: &DataType) -> bool {
    use Operator::*;
    let constant = if let ExprKind::Literal(value) = &right.kind { Some(value) } else { None };
    match operator {
        Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom | And | Or | StringConcat => true,
        Plus | Minus | Multiply | Divide | Modulo if result.is_floating() => true,
        Divide | Modulo if result.is_integer() => is_positive(right),
        LikeMatch | ILikeMatch | NotLikeMatch | NotILikeMatch => {
            matches!(constant, Some(ScalarValue::Utf8(Some(pattern))) if !pattern.contains('\\'))
        }
        _ => false,
    }
}

fn is_positive(expr: &Expr) -> bool {
    let ExprKind::Literal(value) = &expr.kind else { return false };
    matches!(value.cast_to(&DataType::Int64), Ok(ScalarValue::Int64(Some(1..))))
}

/// How far from zero an integer can be, if that is known to fit a `BIGINT`.
fn magnitude(expr: &Expr) -> Option<i64> {
    use ExprKind::*;
    match (&expr.kind, &expr.data_type) {
        (_, DataType::Int8 | DataType::Int16 | DataType::Int32) => Some(1 << 31),
        (Literal(ScalarValue::Int64(Some(value))), _) => value.checked_abs(),
        (Iteration, _) => Some(MAX_ITERATIONS as i64),
        (Cast(value), DataType::Int64) => magnitude(value),
        (Binary(Operator::Plus | Operator::Minus, a, b), DataType::Int64) => magnitude(a)?.checked_add(magnitude(b)?),
        (Binary(Operator::Multiply, a, b), DataType::Int64) => magnitude(a)?.checked_mul(magnitude(b)?),
        _ => None,
    }
}

/// Whether it is a decimal that is computed from integers and constants, in types that have all the digits for that.
fn has_room(expr: &Expr) -> bool {
    use ExprKind::*;
    let DataType::Decimal128(digits, places) = expr.data_type else { return false };
    let before_point = |digits: u8, places: i8| i16::from(digits) - i16::from(places);
    match &expr.kind {
        Literal(_) => true,
        Cast(value) => match value.data_type {
            DataType::Decimal128(own, own_places) => {
                own_places <= places && before_point(own, own_places) <= before_point(digits, places) && has_room(value)
            }
            ref other => other.is_integer() && before_point(digits, places) >= 20,
        },
        Binary(Operator::Plus | Operator::Minus | Operator::Multiply, a, b) => {
            digits < DECIMAL128_MAX_PRECISION && has_room(a) && has_room(b)
        }
        Case(arms, otherwise) => arms.iter().all(|(_, then)| has_room(then)) && has_room(otherwise),
        _ => false,
    }
}

/// Arrow fails in some casts even if it is asked for NULLs, so this lists those in which it is known not to.
fn gives_null_for_misfits(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    let is_plain = |it: &DataType| it.is_integer() || it.is_floating() || matches!(it, Boolean | Utf8);
    match (from, to) {
        (Decimal256(_, scale), Decimal32(_, same) | Decimal64(_, same) | Decimal128(_, same)) => scale == same,
        (Decimal256(_, scale), Decimal256(_, same)) => scale == same,
        (Decimal256(_, 0), _) => to.is_integer(),
        (Int64, Duration(_)) | (Utf8, Date32) => true,
        _ => is_plain(from) && is_plain(to),
    }
}

fn always_fits(from: &DataType, to: &DataType) -> bool {
    let is_plain = from.is_integer() || from.is_floating() || *from == DataType::Boolean;
    match to {
        DataType::Float32 if matches!(from, DataType::Float64 | DataType::Decimal256(..)) => false,
        DataType::Float32 | DataType::Float64 if from.is_numeric() => true,
        DataType::Float64 | DataType::Utf8 => is_plain || from == to,
        _ if to.is_signed_integer() && from.is_integer() => from.primitive_width() < to.primitive_width(),
        _ => to.is_integer() && *from == DataType::Boolean,
    }
}
