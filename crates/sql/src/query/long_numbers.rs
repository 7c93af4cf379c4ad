//! Keeps the digits of a number that has more of them than a `DOUBLE` holds. DataFusion reads it as one all the same.
//!
//! It stays a `DOUBLE`, but carries its digits along for where it meets a decimal. A column could not carry them, so a
//! whole number that is a column's value by itself becomes a decimal, as it does in a CSV file.

use std::ops::ControlFlow;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType};
use datafusion_common::{DFSchema, Result, ScalarValue};
use datafusion_expr::{
    Expr, ExprSchemable, cast,
    expr::ScalarFunction,
    lit,
    planner::{ExprPlanner, PlannerResult, RawBinaryExpr},
};
use datafusion_sql::sqlparser::ast::{self, VisitMut, VisitorMut};

use super::{FIRST, bare, calls::disguise};

pub fn keep_digits(syntax: &mut impl VisitMut) {
    _ = syntax.visit(&mut Numbers::default());
}

/// What a cast to `to` must take in place of `value`, if that is such a number, or a list or a struct with one.
pub fn from_digits(value: &Expr, to: &DataType, cast: fn(Expr, DataType) -> Expr) -> Option<Expr> {
    if let Some(digits) = carried(value).or_else(|| halfway(value, to)) {
        return to.is_decimal().then(|| cast(lit(digits), to.clone()));
    }
    let Expr::ScalarFunction(ScalarFunction { func, args }) = value else { return None };
    let wanted = |place: usize| match (func.name(), to) {
        ("make_array", DataType::List(item)) => Some(item),
        ("struct", DataType::Struct(fields)) => fields.get(place),
        ("named_struct", DataType::Struct(fields)) => {
            let name = args[place.checked_sub(1)?].as_literal()?.try_as_str()??;
            fields.find(name).map(|(_, field)| field).or(fields.get(place / 2))
        }
        _ => None,
    };
    let exact = |(place, part)| from_digits(part, wanted(place)?.data_type(), cast);
    let exact = Vec::from_iter(args.iter().enumerate().map(exact));
    exact.iter().flatten().next()?;
    let parts = exact.into_iter().zip(args).map(|(exact, part)| match (exact, to) {
        (Some(exact), _) => exact,
        (None, DataType::List(item)) => cast(part.clone(), item.data_type().clone()),
        (None, _) => part.clone(),
    });
    Some(Expr::ScalarFunction(ScalarFunction::new_udf(func.clone(), parts.collect())))
}

/// The digits of a short number that is halfway between two values of `to`. Its `DOUBLE` may be a little nearer to zero.
fn halfway(value: &Expr, to: &DataType) -> Option<String> {
    let (DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale)) = to else { return None };
    let ScalarValue::Float64(Some(number)) = value.as_literal()? else { return None };
    let digits = number.to_string();
    let rest = digits.split_once('.')?.1.get(usize::try_from(*scale).ok()?..)?;
    (rest == "5").then_some(digits)
}

/// The digits of such a number, with its sign.
fn carried(value: &Expr) -> Option<String> {
    match value {
        Expr::Negative(value) => {
            carried(value).map(|digits| digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), str::to_owned))
        }
        Expr::ScalarFunction(call) if call.name() == FIRST => match call.args[1].as_literal()?.try_as_str() {
            Some(digits) => digits.map(str::to_owned),
            None => carried(&call.args[0]),
        },
        _ => None,
    }
}

/// Makes a decimal of a long whole number beside one. A difference of the two would be a `DOUBLE`.
#[derive(Debug)]
pub struct WholeNumbers;

impl ExprPlanner for WholeNumbers {
    fn plan_binary_op(&self, mut it: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let exact = |value: &Expr, other: &Expr| {
            let digits = carried(value)?;
            let data_type = match precision_for(&digits)? {
                DECIMAL128_MAX_PRECISION => DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0),
                precision => DataType::Decimal256(precision, 0),
            };
            other.get_type(schema).ok()?.is_decimal().then(|| cast(lit(digits), data_type))
        };
        it.left = exact(&it.left, &it.right).unwrap_or(it.left);
        it.right = exact(&it.right, &it.left).unwrap_or(it.right);
        Ok(PlannerResult::Original(it))
    }
}

#[derive(Default)]
struct Numbers {
    /// The offsets of frames, by their addresses. They must stay bare, and [are exact](super::frames) already.
    offsets: Vec<*const ast::Expr>,
}

impl Numbers {
    fn note_offsets(&mut self, window: &ast::WindowSpec) {
        use ast::WindowFrameBound::{Following, Preceding};
        let frame = window.window_frame.iter();
        for bound in frame.flat_map(|frame| frame.end_bound.iter().chain([&frame.start_bound])) {
            if let Preceding(Some(offset)) | Following(Some(offset)) = bound {
                self.offsets.push(bare(offset));
            }
        }
    }
}

impl VisitorMut for Numbers {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        let mut bodies = vec![&mut *query.body];
        while let Some(body) = bodies.pop() {
            match body {
                ast::SetExpr::SetOperation { left, right, .. } => bodies.extend([&mut **left, right]),
                ast::SetExpr::Values(values) => {
                    values.rows.iter_mut().flat_map(|row| row.iter_mut()).for_each(make_decimal);
                }
                _ => {}
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        for item in &mut select.projection {
            if let ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } = item {
                make_decimal(expr);
            }
        }
        for ast::NamedWindowDefinition(_, window) in &select.named_window {
            if let ast::NamedWindowExpr::WindowSpec(window) = window {
                self.note_offsets(window);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        match expr {
            ast::Expr::Function(ast::Function { over: Some(ast::WindowType::WindowSpec(window)), .. }) => {
                self.note_offsets(window);
            }
            ast::Expr::Array(list) if list.elem.iter().all(|item| digits(item).is_some()) => {
                list.elem.iter_mut().for_each(make_decimal);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if let Some(digits) = digits(expr).filter(|digits| is_long(digits))
            && !self.offsets.contains(&std::ptr::from_ref(expr))
        {
            disguise(expr, text(digits));
        }
        ControlFlow::Continue(())
    }
}

/// Those of a number without an exponent, with its point and its sign.
fn digits(expr: &ast::Expr) -> Option<String> {
    if let ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } = expr {
        return digits(expr).filter(|digits| !digits.starts_with('-')).map(|digits| format!("-{digits}"));
    }
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(written, _), .. }) = expr else { return None };
    (!written.contains(['e', 'E'])).then(|| written.replace('_', ""))
}

/// Whether no integer holds a whole number, or a `DOUBLE` would give other digits for a fraction.
fn is_long(digits: &str) -> bool {
    let Some((whole, fraction)) = digits.split_once('.') else {
        return digits.parse::<u64>().is_err() && digits.parse::<i64>().is_err();
    };
    let digits = digits.trim_start_matches('-');
    let (whole, fraction) = (whole.trim_start_matches(['-', '0']), fraction.trim_end_matches('0'));
    let is_kept = |number: f64| match fraction {
        "" => format!("{number:.0}") == whole,
        _ => number.to_string().trim_start_matches('0').split_once('.') == Some((whole, fraction)),
    };
    whole.len() + fraction.len() > f64::DIGITS as usize && !digits.parse().is_ok_and(is_kept)
}

/// Of the decimal for a whole number.
fn precision_for(digits: &str) -> Option<u8> {
    let length = u8::try_from(digits.trim_start_matches('-').len()).ok()?;
    (!digits.contains('.') && length <= DECIMAL256_MAX_PRECISION).then_some(length.max(DECIMAL128_MAX_PRECISION))
}

/// If it is a long whole number.
fn make_decimal(expr: &mut ast::Expr) {
    if let Some(digits) = digits(bare(expr)).filter(|digits| is_long(digits))
        && let Some(precision) = precision_for(&digits)
    {
        let data_type = ast::DataType::Decimal(ast::ExactNumberInfo::PrecisionAndScale(precision.into(), 0));
        *expr = ast::Expr::Cast { kind: ast::CastKind::Cast, expr: text(digits).into(), data_type, format: None };
    }
}

fn text(digits: String) -> ast::Expr {
    ast::Expr::value(ast::Value::SingleQuotedString(digits))
}
