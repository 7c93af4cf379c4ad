//! Keeps the names that DataFusion makes up for expressions from clashing.
//!
//! It finds a computed column again by its name. It refuses two aggregates with the same name, and silently takes two
//! `unnest`s with the same name for one. Its names leave out casts, parentheses and the text of subqueries, so
//! `sum((a + b) * c)` would clash with `sum(a + b * c)`.

use std::{collections::HashMap, ops::ControlFlow};

use datafusion_sql::sqlparser::ast::{self, Visit, visit_expressions};

use super::{FIRST, argument, call, folded_path, number, quoted, take};

/// Gives `expr` another name, and leaves its value as it is.
pub fn disguise(expr: &mut ast::Expr, ignored: ast::Expr) {
    *expr = call(quoted(FIRST), vec![argument(take(expr)), argument(ignored)]);
}

/// The aggregate, window and `unnest` calls of one query whose names could clash. Each gets a number that is the same
/// wherever it is written the same.
#[derive(Default)]
pub struct Calls(HashMap<String, usize>);

impl Calls {
    /// Puts the number into the first expression that the call has.
    pub fn tell_apart(&mut self, function: &mut ast::Function) {
        let Some(own) = self.number_for(function) else { return };
        let ast::Function { args, filter, over, .. } = function;
        let mut parts = Vec::new();
        if let ast::FunctionArguments::List(list) = args
            && let Some(ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(first))) = list.args.first_mut()
        {
            parts.push(first);
        }
        parts.extend(filter.as_deref_mut());
        if let Some(ast::WindowType::WindowSpec(window)) = over {
            parts.extend(first_key(window));
        }
        // An `unnest` of an `unnest` must stay one, and the inner has a number already.
        if let Some(first) = parts.into_iter().next().filter(|first| !is_unnest(first)) {
            disguise(first, own);
        }
    }

    /// The same for one of the lists of an `unnest` in a `FROM`.
    pub fn tell_list_apart(&mut self, list: &mut ast::Expr) {
        if let Some(own) = self.number_for(list) {
            disguise(list, own);
        }
    }

    /// The same for a window of a `WINDOW` clause, which becomes part of the name of each call over it.
    pub fn tell_window_apart(&mut self, window: &mut ast::WindowSpec) {
        if let Some((own, key)) = self.number_for(window).zip(first_key(window)) {
            disguise(key, own);
        }
    }

    fn number_for(&mut self, syntax: &(impl Visit + ToString)) -> Option<ast::Expr> {
        let check =
            |part: &ast::Expr| if shows_in_name(part) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) };
        visit_expressions(syntax, check).break_value()?;
        let count = self.0.len();
        Some(number(*self.0.entry(syntax.to_string()).or_insert(count)))
    }
}

fn first_key(window: &mut ast::WindowSpec) -> Option<&mut ast::Expr> {
    window.partition_by.first_mut().or(window.order_by.first_mut().map(|key| &mut key.expr))
}

/// Whether DataFusion's name is known to say all that this part does, what is below it aside. Calls of such parts alone
/// need no number, so `sum(x)` and `SUM(x)` stay one call.
fn shows_in_name(part: &ast::Expr) -> bool {
    use ast::Expr::*;
    match part {
        Identifier(_) | CompoundIdentifier(_) | Function(_) | BinaryOp { .. } | UnaryOp { .. } | Case { .. } => true,
        IsNull(_) | IsNotNull(_) | InList { .. } | Between { .. } | Prefixed { .. } => true,
        Value(value) => match &value.value {
            ast::Value::Number(..) | ast::Value::Boolean(_) | ast::Value::Null => true,
            // In a name a text stands between double quotes, and its own are not escaped.
            ast::Value::SingleQuotedString(text) => !text.contains('"'),
            _ => false,
        },
        _ => false,
    }
}

fn is_unnest(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::Nested(inner) => is_unnest(inner),
        ast::Expr::Function(function) => folded_path(&function.name) == "unnest",
        _ => false,
    }
}
