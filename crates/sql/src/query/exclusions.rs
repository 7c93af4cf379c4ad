//! `EXCLUDE` in a frame. What is left of the frame is up to four ordinary ones, whose results are put together.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{
    self, Spanned, VisitMut,
    WindowFrameBound::{self, CurrentRow, Following, Preceding},
    WindowFrameUnits::{self, Groups, Range, Rows},
};

use super::{declarations::enclosed, folded_path, number, parse::fill, wordings::mark_of};
use crate::sql_error::SqlError;

/// As the offset of a `RANGE` frame, it stands for the least by which two values of its `ORDER BY` can differ.
pub const LEAST_STEP: f64 = f64::MIN_POSITIVE;

const IGNORE_FRAMES: [&str; 8] =
    ["row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile", "lag", "lead"];

pub(super) fn split_frames(syntax: &mut impl VisitMut) -> Result<(), Vec<SqlError>> {
    let outcome = ast::visit_expressions_mut(syntax, |expr| {
        if let ast::Expr::Function(function) = expr
            && let Some(ast::WindowType::WindowSpec(window)) = &mut function.over
            && let Some(excluded) = window.partition_by.first().and_then(mark_of).map(str::to_owned)
        {
            window.partition_by.remove(0);
            let (window, span) = (window.clone(), function.name.span());
            if !IGNORE_FRAMES.contains(&&*folded_path(&function.name)) {
                match parts(window, &excluded).and_then(|parts| combined(function, &parts)) {
                    Ok(value) => *expr = value,
                    Err(sql_error) => return ControlFlow::Break(sql_error.at(span)),
                }
            }
        }
        ControlFlow::Continue(())
    });
    outcome.break_value().map_or(Ok(()), |sql_error| Err(vec![sql_error]))
}

/// Whether a bound is before the current row and its peers, at them, or after them.
fn side(bound: &WindowFrameBound) -> i8 {
    let is_zero = |offset: &ast::Expr| {
        matches!(offset, ast::Expr::Value(_) | ast::Expr::Interval(_))
            && offset.to_string().chars().filter(char::is_ascii_digit).max() == Some('0')
    };
    match bound {
        Preceding(offset) if !offset.as_deref().is_some_and(is_zero) => -1,
        Following(offset) if !offset.as_deref().is_some_and(is_zero) => 1,
        _ => 0,
    }
}

fn parts(window: ast::WindowSpec, excluded: &str) -> Result<Vec<ast::WindowSpec>, SqlError> {
    let Some(ast::WindowFrame { units, start_bound: start, end_bound }) = window.window_frame.clone() else {
        return Err(SqlError::new("EXCLUDE needs a frame", "put ROWS, RANGE or GROUPS BETWEEN ... before it"));
    };
    let (end, is_whole) =
        (end_bound.unwrap_or(CurrentRow), |start: &_, end: &_| (start, end) == (&Preceding(None), &Following(None)));
    let units =
        if units == Rows && excluded != "EXCLUDE CURRENT ROW" && is_whole(&start, &end) { Range } else { units };
    if units == Rows && excluded != "EXCLUDE CURRENT ROW" {
        return Err(SqlError::new(format!("a ROWS frame cannot take {excluded}"), "use a GROUPS or a RANGE frame"));
    } else if side(&start) > 0 || side(&end) < 0 {
        return Err(SqlError::new("this frame does not reach the current row", format!("leave out {excluded}")));
    }
    let with_frame = |window: &ast::WindowSpec, units, start_bound, end| {
        let window_frame = Some(ast::WindowFrame { units, start_bound, end_bound: Some(end) });
        ast::WindowSpec { window_frame, ..window.clone() }
    };
    let one = || Some(Box::new(number(1)));
    let step = |far: &WindowFrameBound| -> (WindowFrameUnits, _) {
        match (units, far) {
            (Range, Preceding(None) | Following(None)) => (Groups, one()),
            (Range, _) => (Range, Some(ast::Expr::value(ast::Value::Number(format!("{LEAST_STEP:e}"), false)).into())),
            _ => (units, one()),
        }
    };
    let (mut parts, has_others) = (vec![], units == Rows || !window.order_by.is_empty());
    if side(&start) < 0 && has_others {
        let (units, step) = step(&start);
        parts.push(with_frame(&window, units, start, Preceding(step)));
    }
    if side(&end) > 0 && has_others {
        let (units, step) = step(&end);
        parts.push(with_frame(&window, units, Following(step), end));
    }
    let mut peers = window.clone();
    peers.partition_by.extend(std::mem::take(&mut peers.order_by).into_iter().map(|key| key.expr));
    match excluded {
        "EXCLUDE TIES" => parts.push(with_frame(&window, Rows, CurrentRow, CurrentRow)),
        "EXCLUDE CURRENT ROW" if units != Rows => {
            parts.push(with_frame(&peers, Rows, Preceding(None), Preceding(one())));
            parts.push(with_frame(&peers, Rows, Following(one()), Following(None)));
        }
        _ => {}
    }
    if parts.is_empty() {
        return Err(SqlError::new(format!("with {excluded} this frame has no rows"), "give it more rows"));
    }
    Ok(parts)
}

fn combined(function: &ast::Function, parts: &[ast::WindowSpec]) -> Result<ast::Expr, SqlError> {
    let name = folded_path(&function.name);
    let over = |name: &str, part: &ast::WindowSpec| {
        let name = vec![ast::Ident::with_span(function.name.span(), name)].into();
        let mut call =
            ast::Function { name, over: Some(ast::WindowType::WindowSpec(part.clone())), ..function.clone() };
        // Any offset from NULL is NULL, so such a row would have its peers in this part too.
        if let (Some(ast::WindowFrame { units: Range, .. }), [key]) = (&part.window_frame, &part.order_by[..]) {
            let has_key = ast::Expr::IsNotNull(enclosed(key.expr.clone()).into());
            let both = call.filter.as_ref().map(|own| fill("a AND b", &[("a", &has_key), ("b", own)]));
            call.filter = Some(both.unwrap_or(has_key).into());
        }
        ast::Expr::Function(call)
    };
    if let [only] = parts {
        return Ok(over(&name, only));
    }
    // `#` stands for each part's number.
    let each = |term: &str, between: &str| {
        format!("({})", Vec::from_iter((0..parts.len()).map(|at| term.replace('#', &at.to_string()))).join(between))
    };
    let count = each("count#", " + ");
    let sum =
        format!("(CASE WHEN coalesce{} IS NOT NULL THEN {} END)", each("sum#", ", "), each("coalesce(sum#, 0)", " + "));
    let mean = format!("(CAST({sum} AS DOUBLE) / {count})");
    let squares =
        each(&format!("coalesce(count# * (var_pop# + power(CAST(sum# AS DOUBLE) / count# - {mean}, 2)), 0)"), " + ");
    let variance = |less: u8| format!("CASE WHEN {count} > {less} THEN {squares} / ({count} - {less}) END");
    let is_distinct = matches!(&function.args, ast::FunctionArguments::List(list) if list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct));
    let formula = match &*name {
        "min" | "bool_and" => format!("least{}", each(&format!("{name}#"), ", ")),
        "max" | "bool_or" => format!("greatest{}", each(&format!("{name}#"), ", ")),
        "count" if !is_distinct => count.clone(),
        "sum" if !is_distinct => sum,
        "avg" | "mean" if !is_distinct => mean,
        "var_samp" | "variance" | "var_pop" if !is_distinct => variance(u8::from(name != "var_pop")),
        "stddev_samp" | "stddev" | "stddev_pop" if !is_distinct => {
            format!("sqrt({})", variance(u8::from(name != "stddev_pop")))
        }
        _ => {
            let cause = format!("`{name}{}` cannot take this EXCLUDE", if is_distinct { "(DISTINCT ...)" } else { "" });
            return Err(SqlError::new(
                cause,
                "count, sum, avg, min, max, variance and stddev can; or end the frame at 1 PRECEDING",
            ));
        }
    };
    let calls =
        ["count", "sum", "var_pop", &name].into_iter().flat_map(|name| parts.iter().zip(0..).map(move |it| (name, it)));
    let calls = Vec::from_iter(calls.map(|(name, (part, at))| (format!("{name}{at}"), over(name, part))));
    Ok(fill(&formula, &Vec::from_iter(calls.iter().map(|(name, call)| (name.as_str(), call)))))
}
