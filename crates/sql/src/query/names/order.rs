//! `ORDER BY`.
//!
//! DataFusion matches the parts of a sort key with the select list by names that leave things out (see
//! [`calls`](crate::query::calls)), so with `CAST(f AS INT)` selected, `ORDER BY f` could sort by the cast. A key that
//! is just an item therefore becomes its position. For any other, the `SELECT` becomes a subquery that also selects
//! what the key needs, and the key is computed from that subquery's columns.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::{
    ast::{self, Spanned, VisitMut, VisitorMut},
    tokenizer::Span,
};

use super::{
    Resolver, Result,
    items::Item,
    scope::{Column, Scope, is_reference},
    select::item_meant_by,
    spelling::Spelling,
    syntax,
};
use crate::{
    query::{
        bare, folded_path,
        group_keys::tell_group_keys_apart,
        meaning::Meaning,
        number,
        parts::{Parts, is_rule_call, spans_rows},
        take,
    },
    sql_error::SqlError,
    unique::as_written,
};

impl Resolver<'_> {
    /// Binds a key, and gives it back unless it is just an item.
    pub(super) fn sort_key<'k>(
        &mut self,
        key: &'k mut ast::Expr,
        items: &[Item],
        scope: Scope,
    ) -> Result<Option<&'k mut ast::Expr>> {
        // In `SELECT x / 2 AS x ... ORDER BY x / 2`, the key is the item, and not half of it.
        let written = Some(Spelling::of(key));
        let repeated = || items.iter().position(|item| item.written == written);
        let mut position = item_meant_by(key, items, scope)?.or_else(repeated);
        if position.is_none() {
            self.expressions(key, scope)?;
            position = items.iter().position(|item| bare(&item.value) == bare(key));
        }
        let Some(position) = position else { return Ok(Some(key)) };
        self.resolved.repeats.note(key, &items[position].value);
        *key = number(position + 1);
        Ok(None)
    }

    /// Makes `select` a subquery, and computes `keys` from its columns. `from` are the columns of its `FROM`.
    pub(super) fn sort_outside(
        &mut self,
        select: &mut ast::Select,
        keys: Vec<&mut ast::Expr>,
        items: &[Item],
        from: &[Column],
    ) -> Result<Vec<Column>> {
        let table = self.marks.unwritten();
        // A row of a `DISTINCT` stands for many, so nothing can be added to it.
        let distinct = matches!(select.distinct, Some(ast::Distinct::Distinct))
            .then(|| items.iter().map(|item| Meaning::of(&item.value)).collect());
        let mut splitter = Splitter {
            resolver: self,
            table: &table,
            items,
            from,
            distinct,
            hidden: vec![],
            compared: vec![],
            depth: 0,
        };
        for key in keys {
            key.visit(&mut splitter).break_value().map_or(Ok(()), Err)?;
        }
        select.projection.extend(splitter.hidden.iter().map(Item::syntax));
        tell_group_keys_apart(select, None);
        let (projection, columns) = self.select_all(items.iter().map(|item| &item.output), &table);
        *select = syntax::select(projection, syntax::derived(ast::SetExpr::Select(Box::new(select.clone())), &table));
        Ok(columns)
    }
}

/// Replaces the parts of a sort key that must be computed in the subquery by references to its columns.
struct Splitter<'a, 'b> {
    resolver: &'a mut Resolver<'b>,
    /// The subquery's name.
    table: &'a str,
    items: &'a [Item],
    from: &'a [Column],
    /// What each item means, if the query is a `SELECT DISTINCT`.
    distinct: Option<Vec<Meaning>>,
    /// What the subquery selects only for the keys.
    hidden: Vec<Item>,
    /// The subqueries of `ANY` and `ALL` so far, which look like scalar ones.
    compared: Vec<ast::Expr>,
    /// Of the key's own subqueries around the part at hand.
    depth: usize,
}

impl Splitter<'_, '_> {
    /// The subquery's column for `part`, unless that is to be computed outside.
    fn column_for(&mut self, part: &mut ast::Expr) -> Result<Option<Column>> {
        let is_of_from = is_reference(part, self.from);
        if let ast::Expr::Identifier(name) = part {
            return Ok(self.items.iter().map(|item| &item.output).find(|it| it.unique == name.value).cloned());
        }
        if let ast::Expr::AnyOp { right, .. } | ast::Expr::AllOp { right, .. } = part
            && let ast::Expr::Subquery(_) = **right
        {
            self.compared.push((**right).clone());
        }
        let parts = Parts::of(part);
        if (self.depth > 0 && !is_of_from) || parts.is_constant() || self.compared.contains(part) {
            return Ok(None);
        }
        if let Some(item) = self.items.iter().chain(&self.hidden).find(|item| bare(&item.value) == part) {
            self.resolver.resolved.repeats.note(part, &item.value);
            return Ok(Some(item.output.clone()));
        }
        if let Some(meanings) = &self.distinct {
            let meaning = Meaning::of(part);
            return match meanings.iter().position(|other| *other == meaning) {
                Some(at) => {
                    self.resolver.resolved.repeats.note(part, &self.items[at].value);
                    Ok(Some(self.items[at].output.clone()))
                }
                None if is_of_from || spans_rows(part) || is_rule_call(part) => Err(not_selected(part)),
                None => Ok(None),
            };
        }
        // A row that is written out compares otherwise than a column of structs.
        if matches!(part, ast::Expr::Tuple(_)) || parts.has_unnest || self.names_an_item(part) {
            return Ok(None);
        }
        let name = match part {
            ast::Expr::Function(function) => as_written(&folded_path(&function.name)).into(),
            _ => "key".into(),
        };
        let item = self.resolver.computed_item(take(part), name);
        let column = item.output.clone();
        self.hidden.push(item);
        Ok(Some(column))
    }

    fn names_an_item(&self, part: &ast::Expr) -> bool {
        let check = |part: &ast::Expr| match part {
            ast::Expr::Identifier(name) if self.items.iter().any(|item| item.output.unique == name.value) => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        };
        ast::visit_expressions(part, check).is_break()
    }
}

impl VisitorMut for Splitter<'_, '_> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<SqlError> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<SqlError> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, part: &mut ast::Expr) -> ControlFlow<SqlError> {
        if let Some(column) = self.column_for(part).map_or_else(ControlFlow::Break, ControlFlow::Continue)? {
            *part = Column { unique_table: self.table.into(), ..column }.reference(Span::empty());
        }
        ControlFlow::Continue(())
    }
}

fn not_selected(part: &ast::Expr) -> SqlError {
    let cause = "the ORDER BY of a SELECT DISTINCT can use only what is in the select list";
    SqlError::new(cause, "select this too, or sort in a later query").near("order").at(part.span())
}
