//! Keeps the names that DataFusion makes up for expressions from clashing.
//!
//! It finds a computed column again by its name. It refuses two aggregates with the same name, and silently takes two
//! `unnest`s with the same name for one. Its names leave out casts, parentheses and the text of subqueries, so
//! `sum((a + b) * c)` would clash with `sum(a + b * c)`.

use std::{
    collections::{HashMap, HashSet},
    ops::ControlFlow,
};

use datafusion_sql::sqlparser::ast::{self, Ident, Visit, Visitor, visit_expressions};

use super::{FIRST, argument, call, folded, folded_path, functions::REGISTRY, number, take};
use crate::sql_error::SqlError;

/// Names each computed item as it is written. Repeats, as in `SELECT id, 0, 0`, also get their position.
pub fn name_items(items: &mut [ast::SelectItem]) {
    let mut seen = HashSet::new();
    for (position, item) in items.iter_mut().enumerate() {
        let ast::SelectItem::UnnamedExpr(expr) = item else { continue };
        let bare = bare(expr);
        let name = match bare.to_string() {
            name if !seen.insert(name.clone()) => format!("{name}:{}", position + 1),
            _ if matches!(bare, ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_)) => continue,
            name => name,
        };
        *item = ast::SelectItem::ExprWithAlias { expr: take(expr), alias: Ident::with_quote('"', name) };
    }
}

/// An expression without the parentheses around it.
pub fn bare(expr: &ast::Expr) -> &ast::Expr {
    if let ast::Expr::Nested(inner) = expr { bare(inner) } else { expr }
}

/// Orders by an item's name where `ORDER BY` repeats its expression, which DataFusion would compute a second time.
pub fn order_by_names(items: &[ast::SelectItem], order_by: &mut ast::OrderBy) {
    let ast::OrderByKind::Expressions(keys) = &mut order_by.kind else { return };
    // DataFusion would take the position in `ORDER BY (2)` for a constant.
    for key in keys.iter_mut() {
        while let ast::Expr::Nested(inner) = &mut key.expr {
            key.expr = take(inner);
        }
    }
    // A bare name or number means an item already.
    for key in keys.iter_mut().filter(|key| !matches!(key.expr, ast::Expr::Identifier(_) | ast::Expr::Value(_))) {
        let name = items.iter().find_map(|item| match item {
            ast::SelectItem::ExprWithAlias { expr, alias } if *bare(expr) == key.expr => Some(alias),
            _ => None,
        });
        if let Some(name) = name {
            key.expr = ast::Expr::Identifier(name.clone());
        }
    }
}

/// Puts the item in place of its position in `DISTINCT ON (1)`, which DataFusion would take for a constant.
pub fn distinct_on_positions(select: &mut ast::Select) -> Result<(), SqlError> {
    use ast::SelectItem::{ExprWithAlias, UnnamedExpr};
    let Some(ast::Distinct::On(keys)) = &mut select.distinct else { return Ok(()) };
    for key in keys {
        let ast::Expr::Value(value) = key else { continue };
        let Ok(position) = value.to_string().parse::<usize>() else { continue };
        // How many columns a `*` has is not known yet.
        let items = select.projection.iter().map_while(|item| match item {
            UnnamedExpr(expr) | ExprWithAlias { expr, .. } => Some(expr),
            _ => None,
        });
        let Some(item) = items.zip(1..).find_map(|(item, own)| (own == position).then_some(item)) else {
            let cause = format!("`DISTINCT ON ({position})` is not the position of an item that comes before any `*`");
            return Err(SqlError::new(cause, "write the column's name").at(value.span));
        };
        *key = item.clone();
    }
    Ok(())
}

/// In `SELECT 5, count(*) ... GROUP BY ALL`, DataFusion would group by the constant, and so give no row for no rows.
pub fn group_all_by_no_constants(select: &mut ast::Select) {
    use ast::SelectItem::{ExprWithAlias, UnnamedExpr};
    if !matches!(select.group_by, ast::GroupByExpr::All(_))
        || !select.projection.iter().all(|item| matches!(item, UnnamedExpr(_) | ExprWithAlias { .. }))
    {
        return;
    }
    let (totals, keys): (Vec<_>, Vec<_>) =
        select.projection.iter().map(ItemSurvey::of).partition(|it| it.has_aggregate);
    if !totals.is_empty() && keys.iter().all(|key| key.columns.is_empty() && key.unnest.is_none()) {
        select.group_by = ast::GroupByExpr::Expressions(vec![], vec![]);
    }
}

/// Below an `unnest` DataFusion puts the other items beside the columns that any item names, where an alias may
/// clash with one of those. An item that seems to use the `unnest` stays above it.
pub fn lift_above_unnest(select: &mut ast::Select) {
    let surveys: Vec<_> = select.projection.iter().map(ItemSurvey::of).collect();
    let Some(unnest) = surveys.iter().find_map(|item| item.unnest.as_ref()) else { return };
    let is_needed = |alias: &Ident| surveys.iter().any(|item| item.columns.contains(&folded(alias)));
    let mut others: Vec<_> = (select.projection.iter_mut().zip(&surveys))
        .filter_map(|(item, survey)| match item {
            ast::SelectItem::ExprWithAlias { expr, alias } if survey.unnest.is_none() => Some((expr, &*alias)),
            _ => None,
        })
        .collect();
    // A `GROUP BY` may refer to an item, and would then group by the `unnest` too.
    let is_grouped = !matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty());
    if !is_grouped && others.iter().any(|(_, alias)| is_needed(alias)) {
        others.iter_mut().for_each(|(expr, _)| disguise(expr, unnest.clone()));
    }
}

/// The columns that a select item names, and what it calls outside its subqueries.
#[derive(Default)]
struct ItemSurvey {
    /// The first.
    unnest: Option<ast::Expr>,
    has_aggregate: bool,
    columns: Vec<String>,
    depth: usize,
}

impl ItemSurvey {
    fn of(item: &ast::SelectItem) -> Self {
        let mut survey = Self::default();
        _ = item.visit(&mut survey);
        survey
    }
}

impl Visitor for ItemSurvey {
    type Break = ();

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        match expr {
            ast::Expr::Identifier(column) => self.columns.push(folded(column)),
            ast::Expr::CompoundIdentifier(path) => self.columns.extend(path.last().map(folded)),
            ast::Expr::Function(function) if self.depth == 0 && folded_path(&function.name) == "unnest" => {
                self.unnest.get_or_insert_with(|| expr.clone());
            }
            ast::Expr::Function(function) if self.depth == 0 && function.over.is_none() => {
                self.has_aggregate |= REGISTRY.aggregates.contains_key(&folded_path(&function.name));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// Gives `expr` another name, and leaves its value as it is.
pub fn disguise(expr: &mut ast::Expr, ignored: ast::Expr) {
    *expr = call(Ident::with_quote('"', FIRST), vec![argument(take(expr)), argument(ignored)]);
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
            parts.extend(window.partition_by.iter_mut().chain(window.order_by.iter_mut().map(|key| &mut key.expr)));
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

    fn number_for(&mut self, syntax: &(impl Visit + ToString)) -> Option<ast::Expr> {
        let check =
            |part: &ast::Expr| if shows_in_name(part) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) };
        visit_expressions(syntax, check).break_value()?;
        let count = self.0.len();
        Some(number(*self.0.entry(syntax.to_string()).or_insert(count)))
    }
}

/// Whether DataFusion's name is known to say all that this part does, what is below it aside. Calls of such parts alone
/// need no number, so `sum(x)` and `sum(t.x)` stay one call.
pub fn shows_in_name(part: &ast::Expr) -> bool {
    use ast::Expr::*;
    match part {
        Identifier(_) | CompoundIdentifier(_) | Function(_) | BinaryOp { .. } | UnaryOp { .. } | Case { .. } => true,
        IsNull(_) | IsNotNull(_) | InList { .. } | Between { .. } => true,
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
