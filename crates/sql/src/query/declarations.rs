//! A workflow's own `functions`. A call is replaced in the parsed query by the function's expression, so no later pass,
//! and no cache, knows of them.

use std::ops::ControlFlow;

use baton_protocol::params::Params;
use baton_scalars::Scalar;
use datafusion_sql::sqlparser::ast::{self, Spanned, VisitMut, VisitorMut};
use serde::{Deserialize, Serialize};

use super::{
    Composite, Survey, bare, call, calls::disguise, folded, folded_path, functions::REGISTRY, lambdas, number,
    parse::parse_body, parts::name_as_written, parts::spans_rows, path_of, separate_path, slashes::place_in_function,
    survey::MAX_DEPTH, take, values_of, with_fields,
};
use crate::sql_error::{SqlError, suggest};

/// Of the parts of expressions that the calls in one query may add to it.
const MAX_ADDED_PARTS: usize = 20_000;

/// An entry of `functions`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FunctionText {
    pub(crate) name: String,
    pub(crate) arguments: Vec<String>,
    pub(crate) sql: String,
}

/// What a query or a rule may name, besides tables and columns.
#[derive(Clone, Debug, Default)]
pub struct Declarations {
    pub params: Params,
    /// The expression of a broken one is NULL, so that its calls get no second complaint.
    functions: Vec<(FunctionText, ast::Expr)>,
}

impl Declarations {
    /// It also gives each error in a function, with that function's position. A function may call those before it.
    pub fn new(params: Params, functions: &[FunctionText]) -> (Self, Vec<(usize, SqlError)>) {
        let (mut declarations, mut sql_errors) = (Self { params, functions: vec![] }, vec![]);
        for (position, function) in functions.iter().enumerate() {
            let body = declarations.body_of(function).unwrap_or_else(|own| {
                sql_errors.extend(own.into_iter().map(|sql_error| (position, sql_error)));
                ast::Expr::value(ast::Value::Null)
            });
            declarations.functions.push((function.clone(), body));
        }
        (declarations, sql_errors)
    }

    pub fn functions(&self) -> impl Iterator<Item = &FunctionText> {
        self.functions.iter().map(|(text, _)| text)
    }

    /// Whether SQL has a function of this name that a workflow's own may not hide. It may hide a macro, one of Baton's
    /// own scalars, or an aggregate that is built from others, so that a release can add to those.
    pub fn is_built_in(name: &str) -> bool {
        let is_own = REGISTRY.scalars.get(name).is_some_and(|it| Scalar::of(it).is_some());
        !is_own && Composite::named(name).is_none() && REGISTRY.names().chain(["make_map"]).any(|known| known == name)
    }

    /// Replaces each call in a syntax that has been surveyed, and says whether there was one.
    pub(super) fn expand(&self, syntax: &mut impl VisitMut) -> Result<bool, Vec<SqlError>> {
        if self.functions.is_empty() { Ok(false) } else { expand_calls(syntax, self, MAX_ADDED_PARTS) }
    }

    fn body_of(&self, function: &FunctionText) -> Result<ast::Expr, Vec<SqlError>> {
        let (mut body, Survey { has_query, rule_sets, models_by_name, .. }) = parse_body(&function.sql, self)?;
        if has_query || !rule_sets.is_empty() {
            let cause = "a function cannot hold a subquery or a rule set";
            return Err(vec![SqlError::new(cause, "give it that value as an argument")]);
        } else if let Some(model) = models_by_name.first() {
            let cause = format!("a function has no FROM, so `{}` cannot take its features by name", model.name);
            return Err(vec![SqlError::new(cause, "give them after the model, in their order").at(model.span)]);
        }
        place_in_function(&mut body, &function.name);
        lambdas::make_private(&mut body, &function.name);
        self.expand(&mut body)?;
        let models = Survey::of(&body, self)?.models;
        let check = |path: &[ast::Ident]| {
            let name = folded(&path[0]);
            if function.arguments.contains(&name)
                || lambdas::is_private(&name)
                || models.iter().any(|model| model.name == name)
            {
                return Ok(None);
            }
            let hint = suggest(&name, "arguments", function.arguments.iter().map(String::as_str));
            Err(SqlError::new(format!("`{name}` is not one of its `args`"), hint).at(path[0].span))
        };
        body.visit(&mut Names(check)).break_value().map_or(Ok(body), |sql_error| Err(vec![sql_error]))
    }

    fn callee(&self, function: &ast::Function) -> Option<&(FunctionText, ast::Expr)> {
        let name = folded_path(&function.name);
        self.functions
            .iter()
            .find(|(text, _)| text.name == name && matches!(function.args, ast::FunctionArguments::List(_)))
    }
}

/// Some functions that stand for expressions.
pub(super) trait Expander {
    fn replaces(&self, function: &ast::Function) -> bool;

    fn replace(&self, function: ast::Function, room: &mut Room) -> Result<ast::Expr, SqlError>;
}

impl Expander for Declarations {
    fn replaces(&self, function: &ast::Function) -> bool {
        self.callee(function).is_some()
    }

    fn replace(&self, function: ast::Function, room: &mut Room) -> Result<ast::Expr, SqlError> {
        let (text, body) = self.callee(&function).expect("it replaces it");
        room.instance(&text.name, &text.arguments, body, function, |_| {})
    }
}

/// Replaces the calls from the inside out, and says whether there was one. They may add so many parts.
pub(super) fn expand_calls(
    syntax: &mut impl VisitMut,
    expander: &dyn Expander,
    parts: usize,
) -> Result<bool, Vec<SqlError>> {
    let mut expansion = Expansion { expander, room: Room(parts), has_replaced: false };
    syntax.visit(&mut expansion).break_value().map_or(Ok(expansion.has_replaced), |sql_error| Err(vec![sql_error]))
}

struct Expansion<'a> {
    expander: &'a dyn Expander,
    room: Room,
    has_replaced: bool,
}

impl Expansion<'_> {
    fn replaces(&self, expr: &ast::Expr) -> bool {
        matches!(expr, ast::Expr::Function(function) if self.expander.replaces(function))
    }

    /// A call that gives a number must not be taken for a column's position.
    fn expand_key(&mut self, key: &mut ast::Expr) -> ControlFlow<SqlError> {
        if let ast::Expr::Rollup(sets) | ast::Expr::Cube(sets) | ast::Expr::GroupingSets(sets) = key {
            return sets.iter_mut().flatten().try_for_each(|key| self.expand_key(key));
        } else if let ast::Expr::Tuple(keys) = key {
            return keys.iter_mut().try_for_each(|key| self.expand_key(key));
        } else if self.replaces(bare(key)) {
            key.visit(self)?;
            if let ast::Expr::Value(_) = bare(key) {
                disguise(key, number(0));
            }
        }
        ControlFlow::Continue(())
    }
}

impl VisitorMut for Expansion<'_> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<SqlError> {
        match query.order_by.as_mut().map(|order| &mut order.kind) {
            Some(ast::OrderByKind::Expressions(keys)) => {
                keys.iter_mut().try_for_each(|key| self.expand_key(&mut key.expr))
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<SqlError> {
        name_as_written(select, |part| self.replaces(part));
        if let ast::GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            keys.iter_mut().try_for_each(|key| self.expand_key(key))?;
        }
        if let Some(ast::Distinct::On(keys)) = &mut select.distinct {
            keys.iter_mut().try_for_each(|key| self.expand_key(key))?;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        if self.replaces(expr)
            && let ast::Expr::Function(function) = take(expr)
        {
            let span = function.name.span();
            match self.expander.replace(function, &mut self.room) {
                Ok(instance) => (*expr, self.has_replaced) = (instance, true),
                Err(sql_error) => return ControlFlow::Break(sql_error.at(span)),
            }
        }
        ControlFlow::Continue(())
    }
}

/// How many more parts may be added.
pub(super) struct Room(pub usize);

impl Room {
    /// `finish` is given each aggregate of the body, once that has the call's values.
    pub fn instance(
        &mut self,
        name: &str,
        names: &[String],
        body: &ast::Expr,
        call_of_it: ast::Function,
        finish: impl Fn(&mut ast::Function),
    ) -> Result<ast::Expr, SqlError> {
        let span = call_of_it.name.span();
        let values = plain_arguments(call_of_it).filter(|values| values.len() == names.len()).ok_or_else(|| {
            SqlError::new(format!("`{name}` cannot be called so"), format!("write `{name}({})`", names.join(", ")))
        })?;
        let mut instance = self.copy(body)?;
        // Its own places are in another text.
        _ = ast::visit_expressions_mut(&mut instance, |part| {
            match part {
                ast::Expr::Value(value) => value.span = span,
                ast::Expr::Function(ast::Function { name, .. }) => {
                    if let [ast::ObjectNamePart::Identifier(name)] = &mut name.0[..] {
                        name.span = span;
                    }
                }
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
        let substitute = |path: &[ast::Ident]| {
            let Some(position) = names.iter().position(|name| *name == folded(&path[0])) else { return Ok(None) };
            Ok(Some(with_fields(enclosed(self.copy(&values[position])?), &path[1..])))
        };
        let mut filling = Filling { names: Names(substitute), finish };
        instance.visit(&mut filling).break_value().map_or(Ok(()), Err)?;
        Size::of(&instance).ok_or_else(SqlError::too_large)?;
        Ok(enclosed(instance))
    }

    pub fn copy(&mut self, expr: &ast::Expr) -> Result<ast::Expr, SqlError> {
        self.0 = Size::of(expr).and_then(|parts| self.0.checked_sub(parts)).ok_or_else(SqlError::too_large)?;
        Ok(expr.clone())
    }
}

/// `None` if the call has anything else, such as `DISTINCT` or `OVER`.
pub(super) fn plain_arguments(function: ast::Function) -> Option<Vec<ast::Expr>> {
    let ast::Function { args: ast::FunctionArguments::List(list), .. } = &function else { return None };
    let values = values_of(&function).map(|values| values.into_iter().cloned().collect());
    let plain = call(function.name.0[0].as_ident()?.clone(), list.args.clone());
    if plain == ast::Expr::Function(function) { values } else { None }
}

/// Some passes tell expressions apart by their text, so that must show what belongs together.
pub(super) fn enclosed(expr: ast::Expr) -> ast::Expr {
    use ast::Expr::*;
    match expr {
        Identifier(_) | CompoundIdentifier(_) | Value(_) | Function(_) | Nested(_) => expr,
        _ => Nested(expr.into()),
    }
}

/// Replaces each dotted name for which the function gives something.
pub(super) struct Names<F>(pub F);

impl<F: FnMut(&[ast::Ident]) -> Result<Option<ast::Expr>, SqlError>> VisitorMut for Names<F> {
    type Break = SqlError;

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        separate_path(expr);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        match path_of(expr).map(&mut self.0) {
            Some(Err(sql_error)) => return ControlFlow::Break(sql_error),
            Some(Ok(Some(value))) => *expr = value,
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// What it puts in is not visited.
struct Filling<N, F> {
    names: Names<N>,
    finish: F,
}

impl<N, F: Fn(&mut ast::Function)> VisitorMut for Filling<N, F>
where
    Names<N>: VisitorMut<Break = SqlError>,
{
    type Break = SqlError;

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        self.names.pre_visit_expr(expr)
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        if let (true, ast::Expr::Function(aggregate)) = (spans_rows(expr), &mut *expr) {
            (self.finish)(aggregate);
        }
        self.names.post_visit_expr(expr)
    }
}

#[derive(Default)]
struct Size {
    parts: usize,
    depth: usize,
}

impl Size {
    /// How many parts it has, unless it is too deep. A text counts by its length.
    fn of(expr: &ast::Expr) -> Option<usize> {
        let mut size = Self::default();
        ast::Visit::visit(expr, &mut size).is_continue().then_some(size.parts)
    }
}

impl ast::Visitor for Size {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        let bytes = if let ast::Expr::Value(value) = expr { value.to_string().len() } else { 0 };
        (self.parts, self.depth) = (self.parts + 1 + bytes / 64, self.depth + 1);
        if self.depth > MAX_DEPTH { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn post_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}
