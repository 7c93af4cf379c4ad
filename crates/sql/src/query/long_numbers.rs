//! Keeps the digits of a number that has more of them than a `DOUBLE` holds. DataFusion reads it as one all the same.
//!
//! A whole number becomes a decimal, as it does in a CSV file, unless it meets a float. A fraction stays a `DOUBLE`, like
//! every other, but carries its digits along for where it is cast to a decimal. So does one that ends in zeros, as
//! `1.10` does, until its type is chosen.

use std::ops::ControlFlow;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType};
use datafusion_common::{DFSchema, ScalarValue, tree_node::Transformed};
use datafusion_expr::{Expr, ExprSchemable, Operator, expr::ScalarFunction, lit};
use datafusion_sql::sqlparser::ast::{self, VisitMut, VisitorMut};

use super::{FIRST, bare, calls::disguise};

/// With more, a product would have little room before its point.
const MOST_PADDED_PLACES: usize = 18;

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
            let is_named = |name: &Expr| name.as_literal().and_then(|it| fields.find(it.try_as_str()??)).is_some();
            let by_place = fields.get(place / 2).filter(|_| !args.iter().step_by(2).any(is_named));
            fields.find(name).map(|(_, field)| field).or(by_place)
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
    if let Expr::Negative(value) = value {
        return halfway(value, to).map(negated);
    }
    let ScalarValue::Float64(Some(number)) = value.as_literal()? else { return None };
    let digits = number.to_string();
    let rest = digits.split_once('.')?.1.get(usize::try_from(*scale).ok()?..)?;
    (rest == "5").then_some(digits)
}

/// The digits of such a number, with its sign.
pub fn carried(value: &Expr) -> Option<String> {
    match value {
        Expr::Negative(value) => carried(value).map(negated),
        Expr::ScalarFunction(call) if call.name() == FIRST => match call.args[1].as_literal()?.try_as_str() {
            Some(digits) => digits.map(str::to_owned),
            None => carried(&call.args[0]),
        },
        _ => None,
    }
}

fn negated(digits: String) -> String {
    digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), str::to_owned)
}

/// Makes a `DOUBLE` of a long whole number that meets one. It would otherwise make a decimal of `0.5`.
pub fn beside_floats(mut expr: Expr, schema: &DFSchema) -> Transformed<Expr> {
    const CHOICES: [&str; 7] = ["coalesce", "nvl", "ifnull", "nullif", "least", "greatest", "make_array"];
    let whole = |value: &Expr| carried(value).filter(|digits| !digits.contains('.'))?.parse::<f64>().ok();
    // A quotient of decimals would have few of its digits left.
    if let Expr::BinaryExpr(it) = &mut expr
        && it.op == Operator::Divide
        && let Some(divisor) = whole(&it.right)
    {
        *it.right = lit(divisor);
        return Transformed::yes(expr);
    }
    let mut has_changed = false;
    let mut meet = |values: Vec<&mut Expr>| {
        let (long, others): (Vec<_>, Vec<_>) = values.into_iter().partition(|value| whole(value).is_some());
        let has = |is_it: fn(&DataType) -> bool| others.iter().any(|it| it.get_type(schema).is_ok_and(|it| is_it(&it)));
        if !long.is_empty() && has(DataType::is_floating) && !has(DataType::is_decimal) {
            long.into_iter().for_each(|value| *value = lit(whole(value).expect("it was picked for that")));
            has_changed = true;
        }
    };
    match &mut expr {
        Expr::BinaryExpr(it) => meet(vec![&mut it.left, &mut it.right]),
        Expr::Between(it) => meet(vec![&mut it.expr, &mut it.low, &mut it.high]),
        Expr::InList(it) => meet([&mut *it.expr].into_iter().chain(&mut it.list).collect()),
        Expr::Case(it) => {
            let (whens, thens): (Vec<_>, Vec<_>) =
                it.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            meet(it.expr.as_deref_mut().into_iter().chain(whens).collect());
            meet(it.else_expr.as_deref_mut().into_iter().chain(thens).collect());
        }
        Expr::ScalarFunction(call) if CHOICES.contains(&call.name()) => meet(call.args.iter_mut().collect()),
        _ => {}
    }
    Transformed::new_transformed(expr, has_changed)
}

#[derive(Default)]
struct Numbers {
    /// The offsets of frames and the amounts of intervals, by their addresses. They must stay bare, and are exact already.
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

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        for ast::NamedWindowDefinition(_, window) in &select.named_window {
            if let ast::NamedWindowExpr::WindowSpec(window) = window {
                self.note_offsets(window);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if let ast::Expr::Function(ast::Function { over: Some(ast::WindowType::WindowSpec(window)), .. }) = expr {
            self.note_offsets(window);
        } else if let ast::Expr::Interval(interval) = expr {
            _ = ast::visit_expressions(&interval.value, |part| {
                self.offsets.push(part);
                ControlFlow::<()>::Continue(())
            });
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if let Some(digits) = digits(expr).filter(|digits| is_long(digits) || is_padded(digits))
            && !self.offsets.contains(&std::ptr::from_ref(expr))
        {
            if let Some(data_type) = decimal_for(&digits) {
                let (kind, digits) = (ast::CastKind::Cast, text(digits.clone()).into());
                *expr = ast::Expr::Cast { kind, expr: digits, data_type, format: None };
            }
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

/// Whether it is a fraction that carries digits which its `DOUBLE` lacks.
pub fn is_long_fraction(value: &Expr) -> bool {
    carried(value).is_some_and(|digits| digits.contains('.') && is_long(&digits))
}

/// Whether a fraction has more places than its `DOUBLE` shows.
pub fn is_padded(digits: &str) -> bool {
    digits
        .split_once('.')
        .is_some_and(|(_, fraction)| (2..=MOST_PADDED_PLACES).contains(&fraction.len()) && fraction.ends_with('0'))
}

/// The `DOUBLE` of a fraction that carries its digits only for their last zeros.
pub fn unpadded(value: &Expr) -> Option<f64> {
    let Expr::ScalarFunction(call) = value else { return None };
    call.args.get(1)?.as_literal()?.try_as_str()?;
    carried(value).filter(|digits| is_padded(digits) && !is_long(digits))?.parse().ok()
}

/// For a whole number. Where a column of them meets a float, it must have room for 15 places too.
fn decimal_for(digits: &str) -> Option<ast::DataType> {
    let length = u8::try_from(digits.trim_start_matches('-').len()).ok()?;
    let narrow = DECIMAL128_MAX_PRECISION;
    let precision = if length <= narrow - 15 { narrow } else { length.max(narrow + 1) };
    (!digits.contains('.') && precision <= DECIMAL256_MAX_PRECISION)
        .then(|| ast::DataType::Decimal(ast::ExactNumberInfo::PrecisionAndScale(precision.into(), 0)))
}

fn text(digits: String) -> ast::Expr {
    ast::Expr::value(ast::Value::SingleQuotedString(digits))
}
