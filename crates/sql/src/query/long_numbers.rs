//! Keeps the digits of a number that has more of them than a `DOUBLE` holds. DataFusion reads it as one all the same.
//!
//! A whole number becomes a decimal, as it does in a CSV file. A fraction stays a `DOUBLE`, like every other, but
//! carries its digits along for where it is cast to a decimal.

use std::ops::ControlFlow;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType};
use datafusion_expr::{Expr, cast, expr::ScalarFunction, lit};
use datafusion_sql::sqlparser::ast::{self, VisitMut, VisitorMut};

use super::{FIRST, bare, calls::disguise};

pub fn keep_digits(syntax: &mut impl VisitMut) {
    _ = syntax.visit(&mut Numbers::default());
}

/// What a cast to `to` must take in place of `value`, if that is such a fraction or a list with one.
pub fn from_digits(value: &Expr, to: &DataType) -> Option<Expr> {
    match (value, to) {
        (Expr::Negative(value), _) => match from_digits(value, to)? {
            Expr::Cast(ref exact) if let Some(digits) = exact.expr.as_literal()?.try_as_str()? => {
                let negated = digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), str::to_owned);
                Some(cast(lit(negated), to.clone()))
            }
            _ => None,
        },
        (Expr::ScalarFunction(call), _) if call.name() == FIRST => match &call.args[1] {
            digits @ Expr::Literal(text, _) if text.data_type().is_string() => {
                to.is_decimal().then(|| cast(digits.clone(), to.clone()))
            }
            _ => from_digits(&call.args[0], to),
        },
        (Expr::ScalarFunction(call), DataType::List(item)) if call.name() == "make_array" => {
            let to = item.data_type();
            let exact = Vec::from_iter(call.args.iter().map(|item| from_digits(item, to)));
            exact.iter().flatten().next()?;
            let items = exact.into_iter().zip(&call.args);
            let items = items.map(|(exact, item)| exact.unwrap_or_else(|| cast(item.clone(), to.clone())));
            Some(Expr::ScalarFunction(ScalarFunction::new_udf(call.func.clone(), items.collect())))
        }
        _ => None,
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

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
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
            // With a minus, no integer has 64 bits for it.
            ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr: number }
                if let Some(digits) = digits(number).filter(|it| it.parse::<u64>().is_ok_and(|it| it > 1 << 63)) =>
            {
                **number = decimal(digits);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        match digits(expr).filter(|digits| is_long(digits) && !self.offsets.contains(&std::ptr::from_ref(expr))) {
            Some(digits) if digits.contains('.') => disguise(expr, text(digits)),
            Some(digits) if digits.len() <= DECIMAL256_MAX_PRECISION.into() => *expr = decimal(digits),
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// Those of a number without an exponent, and its point.
fn digits(expr: &ast::Expr) -> Option<String> {
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(written, _), .. }) = expr else { return None };
    (!written.contains(['e', 'E'])).then(|| written.replace('_', ""))
}

/// Whether no integer holds a whole number, or a `DOUBLE` would give other digits for a fraction.
fn is_long(digits: &str) -> bool {
    let Some((whole, fraction)) = digits.split_once('.') else { return digits.parse::<u64>().is_err() };
    let (whole, fraction) = (whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
    let is_kept = |number: f64| match fraction {
        "" => format!("{number:.0}") == whole,
        _ => number.to_string().trim_start_matches('0').split_once('.') == Some((whole, fraction)),
    };
    whole.len() + fraction.len() > f64::DIGITS as usize && !digits.parse().is_ok_and(is_kept)
}

fn decimal(digits: String) -> ast::Expr {
    let precision = digits.len().max(DECIMAL128_MAX_PRECISION.into()) as u64;
    let data_type = ast::DataType::Decimal(ast::ExactNumberInfo::PrecisionAndScale(precision, 0));
    ast::Expr::Cast { kind: ast::CastKind::Cast, expr: text(digits).into(), data_type, format: None }
}

fn text(digits: String) -> ast::Expr {
    ast::Expr::value(ast::Value::SingleQuotedString(digits))
}
