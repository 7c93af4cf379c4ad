//! Gives `JOIN ... USING (id)` the meaning that SQL gives it.
//!
//! After an outer join `b.id` is NULL where `b` has no row, and `id` is not. DataFusion resolves both to one side's
//! column. Lowering gives that column the meaning of `id`, and here `b.id` is wrapped in a call of [`SIDE`].

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{
    self, BinaryOperator, Ident, JoinConstraint, JoinOperator, SelectItem, SelectItemQualifiedWildcardKind::ObjectName,
    Spanned, VisitMut, VisitorMut,
};

use super::{SIDE, argument, call, folded, folded_path, take};
use crate::sql_error::SqlError;

pub fn mark_select(select: &mut ast::Select) -> Result<(), SqlError> {
    let Some(mut joins) = Joins::of(select) else { return Ok(()) };
    let mut items = vec![];
    for item in std::mem::take(&mut select.projection) {
        match item {
            SelectItem::QualifiedWildcard(ObjectName(table), mut options)
                if joins.optional.contains(&folded_path(&table)) =>
            {
                if joins.is_opaque || joins.keeps_right_rows || options.opt_replace.is_some() {
                    let cause = format!("`{table}.*` is not supported for this side of an outer join with USING");
                    return Err(SqlError::new(cause, "list the columns, or join with ON").at(table.span()));
                }
                options.opt_replace = Some(joins.own_columns(&folded_path(&table)));
                items.push(SelectItem::QualifiedWildcard(ObjectName(table), options));
            }
            // DataFusion puts a shared column where the table that is first by the alphabet has it.
            SelectItem::Wildcard(options) if joins.is_natural && !joins.tables.is_sorted_by_key(|table| &table.0) => {
                let cause = "`*` is not supported for this NATURAL join";
                return Err(SqlError::new(cause, "list the columns, or join with USING").at(options.span()));
            }
            SelectItem::Wildcard(options) if options == Default::default() && !joins.is_opaque => {
                items.extend(joins.wildcards())
            }
            SelectItem::UnnamedExpr(expr) => items.push(match joins.one_sided(&expr).cloned() {
                Some(alias) => SelectItem::ExprWithAlias { expr, alias },
                None => SelectItem::UnnamedExpr(expr),
            }),
            other => items.push(other),
        }
    }
    select.projection = items;
    _ = select.visit(&mut joins);
    if !joins.is_opaque && !select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_))) {
        joins.spell_out_repeats(&mut select.from);
    }
    Ok(())
}

pub fn mark_order_by(select: &ast::Select, order_by: &mut ast::OrderBy) {
    if let Some(mut joins) = Joins::of(select) {
        // A bare name here is first of all a name in the select list.
        joins.depth = 1;
        _ = order_by.visit(&mut joins);
    }
}

/// What the `USING` and `NATURAL` joins of one `FROM` do to its names.
#[derive(Default)]
struct Joins {
    /// Each table, with the columns that `USING` merges into those of an earlier one.
    tables: Vec<(String, Vec<String>)>,
    /// The tables that may have no row.
    optional: Vec<String>,
    is_natural: bool,
    /// Whether one of them is a right or full join.
    keeps_right_rows: bool,
    /// Whether `tables` fails to tell the columns of `*`.
    is_opaque: bool,
    /// Of the subqueries around the expression that is being visited.
    depth: usize,
}

impl Joins {
    fn of(select: &ast::Select) -> Option<Self> {
        let mut joins = Self::default();
        select.from.iter().for_each(|from| joins.add_joins(from));
        (joins.is_natural || joins.tables.iter().any(|(_, merged)| !merged.is_empty())).then_some(joins)
    }

    fn add_joins(&mut self, from: &ast::TableWithJoins) {
        let first = self.tables.len();
        self.add_table(&from.relation);
        for join in &from.joins {
            let middle = self.tables.len();
            self.add_table(&join.relation);
            let end = self.tables.len();
            let (constraint, optional) = match &join.join_operator {
                JoinOperator::Join(it) | JoinOperator::Inner(it) | JoinOperator::CrossJoin(it) => (it, 0..0),
                JoinOperator::Left(it) | JoinOperator::LeftOuter(it) => (it, middle..end),
                JoinOperator::Right(it) | JoinOperator::RightOuter(it) => (it, first..middle),
                JoinOperator::FullOuter(it) => (it, first..end),
                _ => {
                    self.is_opaque = true;
                    continue;
                }
            };
            match constraint {
                JoinConstraint::Using(columns) => self.tables[middle].1.extend(columns.iter().map(folded_path)),
                JoinConstraint::Natural => (self.is_natural, self.is_opaque) = (true, true),
                JoinConstraint::On(_) | JoinConstraint::None => continue,
            }
            self.keeps_right_rows |= optional.contains(&first);
            self.optional.extend(self.tables[optional].iter().map(|(name, _)| name.clone()));
        }
    }

    fn add_table(&mut self, table: &ast::TableFactor) {
        use ast::TableFactor::*;
        let name = match table {
            Table { alias: Some(alias), .. }
            | Derived { alias: Some(alias), .. }
            | UNNEST { alias: Some(alias), .. } => folded(&alias.name),
            Table { name, .. } => folded_path(name),
            other => {
                self.is_opaque = true;
                match other {
                    NestedJoin { table_with_joins, alias: None } => return self.add_joins(table_with_joins),
                    NestedJoin { alias: Some(alias), .. } => folded(&alias.name),
                    _ => String::new(),
                }
            }
        };
        self.tables.push((name, vec![]));
    }

    /// `*`, with each merged column where its first table has it. DataFusion would go by the alphabet.
    fn wildcards(&self) -> impl Iterator<Item = SelectItem> {
        self.tables.iter().map(|(table, merged)| {
            let merged: Vec<_> = merged.iter().map(|column| vec![quoted(column)].into()).collect();
            let opt_exclude = (!merged.is_empty()).then_some(ast::ExcludeSelectItem::Multiple(merged));
            let options = ast::WildcardAdditionalOptions { opt_exclude, ..Default::default() };
            SelectItem::QualifiedWildcard(ObjectName(vec![quoted(table)].into()), options)
        })
    }

    /// What `table.*` must give in place of its `USING` columns.
    fn own_columns(&self, table: &str) -> ast::ReplaceSelectItem {
        let merged = self.tables.iter().filter(|(name, _)| name == table).flat_map(|(_, merged)| merged);
        let own = |column: &String| {
            Box::new(ast::ReplaceSelectElement {
                expr: path(table, column),
                column_name: quoted(column),
                as_keyword: true,
            })
        };
        ast::ReplaceSelectItem { items: merged.map(own).collect() }
    }

    /// DataFusion refuses a third `USING` of one column. In an inner or left join, `ON` does as well.
    fn spell_out_repeats(&self, from: &mut [ast::TableWithJoins]) {
        use JoinOperator::*;
        let mut position = 0;
        for from in from {
            let first = position;
            position += 1 + from.joins.len();
            for (join, at) in from.joins.iter_mut().zip(first + 1..) {
                let (Join(on) | Inner(on) | Left(on) | LeftOuter(on)) = &mut join.join_operator else { continue };
                let (table, columns) = &self.tables[at];
                let equality = |column: &String| {
                    let mut earlier = self.tables[first..at].iter().filter(|(_, merged)| merged.contains(column));
                    let (merged, _) = earlier.next().filter(|_| earlier.next().is_some())?;
                    Some(binary(path(merged, column), BinaryOperator::Eq, path(table, column)))
                };
                let equalities: Vec<_> = columns.iter().map(equality).collect::<Option<_>>().unwrap_or_default();
                if let Some(all) = equalities.into_iter().reduce(|a, b| binary(a, BinaryOperator::And, b)) {
                    *on = JoinConstraint::On(all);
                }
            }
        }
    }

    /// The tables whose `USING` has this column.
    fn merging(&self, column: &Ident) -> Vec<&String> {
        let column = folded(column);
        self.tables.iter().filter(|(_, merged)| merged.contains(&column)).map(|(table, _)| table).collect()
    }

    /// The column's name, if `expr` is a `USING` column of a table that may have no row.
    fn one_sided<'a>(&self, expr: &'a ast::Expr) -> Option<&'a Ident> {
        let ast::Expr::CompoundIdentifier(path) = expr else { return None };
        let [table, column] = &path[..] else { return None };
        (self.optional.contains(&folded(table)) && (self.is_natural || !self.merging(column).is_empty()))
            .then_some(column)
    }
}

impl VisitorMut for Joins {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if self.one_sided(expr).is_some() {
            *expr = call(quoted(SIDE), vec![argument(take(expr))]);
        } else if let ast::Expr::Identifier(column) = expr
            && self.depth == 0
            && let [table, _, ..] = self.merging(column)[..]
        {
            // DataFusion finds a column that is in several `USING`s ambiguous.
            *expr = ast::Expr::CompoundIdentifier(vec![quoted(table), column.clone()]);
        }
        ControlFlow::Continue(())
    }
}

fn binary(left: ast::Expr, op: BinaryOperator, right: ast::Expr) -> ast::Expr {
    ast::Expr::BinaryOp { left: left.into(), op, right: right.into() }
}

fn path(table: &str, column: &str) -> ast::Expr {
    ast::Expr::CompoundIdentifier(vec![quoted(table), quoted(column)])
}

fn quoted(name: &str) -> Ident {
    Ident::with_quote('"', name)
}
