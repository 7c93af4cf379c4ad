//! The operators that need little explanation.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind, Top};
use baton_types::in_plan;
use datafusion_common::{NullHandling, ScalarValue};
use datafusion_expr::{self as df, Distinct, LogicalPlan, Operator};

use super::{
    Lowered, Lowering, Order, Result, TableNode,
    aggregate::unaliased,
    interval::{comparable, refuse_as_key},
};
use crate::{
    algebra::{Column, Op, Rel, expr::*},
    kernels,
    query::SetOperation,
    sql_error::SqlError,
    types::storable,
};

impl Lowering<'_> {
    pub(super) fn relation(&mut self, plan: &LogicalPlan) -> Result<Lowered> {
        let schema = plan.schema();
        match plan {
            LogicalPlan::TableScan(scan) => self.scan(scan, new_columns(plan)),
            LogicalPlan::EmptyRelation(empty) if empty.produce_one_row => {
                Ok(Lowered::table(Rel::unit(), schema.clone(), vec![]))
            }
            LogicalPlan::SubqueryAlias(alias)
                if let Some(operation) = SetOperation::with_alias(alias.alias.table()) =>
            {
                self.set_operation(operation, alias)
            }
            LogicalPlan::SubqueryAlias(alias) => {
                let Lowered { rel, scope, order } = self.relation(&alias.input)?;
                Ok(Lowered { order, ..Lowered::table(rel, schema.clone(), scope.columns) })
            }
            LogicalPlan::Subquery(subquery) => self.relation(&subquery.subquery),
            LogicalPlan::Filter(filter) => {
                let input = self.relation(&filter.input)?;
                Ok(Lowered { rel: self.site(&input).filter(&[&filter.predicate])?, ..input })
            }
            LogicalPlan::Projection(projection) => {
                projection.expr.iter().for_each(|item| self.note_alias(item));
                let input = self.relation(&projection.input)?;
                let (rel, columns) = self.site(&input).compute(&projection.expr, schema)?;
                Ok(input.then(rel, schema, columns))
            }
            LogicalPlan::Sort(sort) => {
                let input = self.relation(&sort.input)?;
                let mut site = self.site(&input);
                let keys = site.sort_keys(&sort.expr)?;
                Ok(Lowered { rel: site.rel, order: input.order.sorted(keys, &input.scope.columns), scope: input.scope })
            }
            LogicalPlan::Distinct(Distinct::All(input)) => {
                let is_union = matches!(**input, LogicalPlan::Union(_));
                let input = self.relation(input)?;
                for column in &input.scope.columns {
                    refuse_as_key(&column.data_type, "DISTINCT or UNION")?;
                }
                let order = if is_union { Order::default() } else { input.order() };
                let rel = input.rel.distinct(&input.scope.columns);
                let order = order.distinct(&input.scope.columns, &rel.columns);
                Ok(Lowered { order, ..Lowered::table(rel.clone(), schema.clone(), rel.columns.clone()) })
            }
            LogicalPlan::Distinct(Distinct::On(distinct)) => self.distinct_on(distinct),
            LogicalPlan::Values(values) => self.values(values, new_columns(plan)),
            LogicalPlan::Union(union) => self.union(union, new_columns(plan)),
            LogicalPlan::Limit(limit) => self.limit(limit, false),
            LogicalPlan::Unnest(unnest) => self.unnest(unnest),
            LogicalPlan::Join(join) => self.join(join),
            LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate),
            LogicalPlan::Window(window) => self.window(window),
            other => Err(SqlError::unsupported(&format!("`{}`", other.display()))),
        }
    }

    fn scan(&self, scan: &df::TableScan, columns: Vec<Column>) -> Result<Lowered> {
        let TableNode { node, order } =
            (self.node_of)(scan.table_name.table()).ok_or_else(|| SqlError::unsupported("this table"))?;
        let mut all = columns.clone();
        let order = order.of_reader(&mut all);
        let table = Lowered::table(Rel::new(Op::Node(node, all)), scan.projected_schema.clone(), columns);
        Ok(Lowered { order, ..table })
    }

    fn note_alias(&mut self, item: &df::Expr) {
        let df::Expr::Alias(alias) = item else { return };
        let value = match unaliased(item) {
            df::Expr::Cast(cast) => unaliased(&cast.expr),
            other => other,
        };
        if let df::Expr::Column(column) = value {
            self.aliases.insert(column.name.clone(), alias.name.clone());
        }
    }

    /// Constant rows are one table, and each other row is computed on its own.
    fn values(&mut self, values: &df::Values, columns: Vec<Column>) -> Result<Lowered> {
        let unit = self.relation(&df::LogicalPlanBuilder::empty(true).build()?)?;
        let (mut constant, mut computed) = (vec![], vec![]);
        for row in &values.values {
            let mut site = self.site(&unit);
            let row = site.exprs(row)?.into_iter().zip(&columns).map(|(value, column)| cast(value, &column.data_type));
            let row: Vec<_> = row.collect();
            match row.iter().map(|value| constant_of(value).cloned()).collect() {
                Some(row) => constant.push(row),
                None => computed.push((site.rel, row)),
            }
        }
        let mut rel = Rel::new(Op::Values(constant, columns.clone()));
        if !computed.is_empty() {
            computed.push((rel, columns.iter().map(Column::expr).collect()));
            rel = Rel::new(Op::Union(computed, columns.iter().map(Column::twin).collect()));
        }
        Ok(Lowered::table(rel.clone(), values.schema.clone(), rel.columns.clone()))
    }

    fn distinct_on(&mut self, distinct: &df::DistinctOn) -> Result<Lowered> {
        let input = self.relation(&distinct.input)?;
        let mut site = self.site(&input);
        let partition_by = site.exprs(&distinct.on_expr)?.into_iter().map(stored).map(comparable).collect();
        let written = distinct.sort_expr.as_deref().unwrap_or_default();
        let mut keys = site.sort_keys(written)?;
        let (rel, columns) = site.compute(&distinct.select_expr, &distinct.schema)?;
        // Its own keys say nothing about which row to keep.
        let order = if written.iter().all(|key| distinct.on_expr.iter().any(|on| unaliased(on) == unaliased(&key.expr)))
        {
            input.order.check("distinct")?;
            keys.extend(input.order.keys.iter().cloned());
            input.order.clone().extended(&rel).led_by(keys, &columns)
        } else {
            input.order.sorted(keys, &columns)
        };
        let (numbered, number) = rel.numbered(partition_by, order.total(&columns), order.keys.len());
        let first = numbered.filter(vec![test(number.expr(), Operator::LtEq, integer(1))]);
        Ok(Lowered { order, ..input.then(first, &distinct.schema, columns) })
    }

    pub(super) fn limit(&mut self, limit: &df::Limit, takes_any_rows: bool) -> Result<Lowered> {
        let input = self.relation(&limit.input)?;
        // Of at most one row, or for none, every order keeps the same.
        let is_none = limit.fetch.as_deref() == Some(&df::lit(0_i64));
        if input.order.keys.is_empty() && !is_none && !input.rel.has_at_most_one_row() {
            input.order.check("limit")?;
            if !takes_any_rows {
                return Err(SqlError::unordered_limit().near("limit"));
            }
        }
        let (order, written_keys) = (input.order.total(&input.scope.columns), input.order.keys.len());
        let mut site = self.site(&input);
        let mut rows = |clause: &Option<Box<df::Expr>>| clause.as_ref().map(|rows| site.expr(rows)).transpose();
        let (skip, fetch) = (rows(&limit.skip)?, rows(&limit.fetch)?);
        let rel = match (row_count(skip.as_ref())?, row_count(fetch.as_ref())?) {
            (Some(skip), Some(limit)) => {
                Rel::new(Op::Top(site.rel, Top { order_by: order, written_keys, skip: skip.unwrap_or(0), limit }))
            }
            _ => {
                let (numbered, number) = site.rel.numbered(vec![], order, written_keys);
                let count = |rows: Option<Expr>, default: i64| {
                    let checked = rows.map_or(integer(default), |rows| kernels::row_count().apply(vec![rows]));
                    coalesce(checked, integer(default))
                };
                let (skip, fetch) = (count(skip, 0), count(fetch, i64::MAX));
                let kind = ExprKind::Binary(Operator::Minus, Box::new(number.expr()), Box::new(skip));
                let place = Expr { kind, data_type: DataType::Int64 };
                numbered.filter(vec![test(place.clone(), Operator::Gt, integer(0)), test(place, Operator::LtEq, fetch)])
            }
        };
        Ok(Lowered { rel, ..input })
    }

    fn unnest(&mut self, unnest: &df::Unnest) -> Result<Lowered> {
        if !unnest.struct_type_columns.is_empty() || unnest.options.null_handling != NullHandling::Drop {
            return Err(SqlError::unsupported("`unnest` of a struct, or `unnest_outer`,").near("unnest"));
        }
        let input = self.relation(&unnest.input)?;
        let lists = &unnest.list_type_columns;
        let mut items: Vec<Column> = lists.iter().map(|(at, _)| input.scope.columns[*at].clone()).collect();
        let (mut rel, mut order) = (input.rel.clone(), input.order());
        // `unnest(unnest(x))` goes down a level at a time, and shallower lists join in as their level comes.
        for level in (1..=lists.iter().map(|(_, list)| list.depth).max().unwrap_or(0)).rev() {
            let (mut copies, mut replaced) = (vec![], vec![]);
            for (column, (_, list)) in items.iter_mut().zip(lists).filter(|(_, (_, list))| list.depth >= level) {
                let item_type = match &column.data_type {
                    DataType::List(item) if !item.data_type().is_null() => item.data_type().clone(),
                    _ => DataType::Int64,
                };
                let copy = Column::new("list", DataType::new_list(item_type.clone(), true));
                copies.push((copy.clone(), cast(column.expr(), &copy.data_type)));
                *column = self.result_column(&list.output_column.name, "item", &item_type);
                replaced.push((copy.id, column.clone()));
            }
            let places = attempt(kernels::places().of_rows(copies.iter().map(|(_, list)| list.clone()).collect()));
            let (list, place) =
                (Column::new("places", places.data_type.clone()), Column::new("place", DataType::Int64));
            order = order.unnested(&rel, &place);
            replaced.push((list.id, place));
            copies.push((list, places));
            rel = Rel::new(Op::Unnest(rel.extend(copies), replaced));
        }
        let columns = unnest.schema.fields().iter().zip(&unnest.dependency_indices).map(|(field, source)| {
            let list = lists.iter().position(|(at, list)| at == source && list.output_column.name == *field.name());
            list.map_or(&input.scope.columns[*source], |list| &items[list]).clone()
        });
        let columns = columns.collect();
        Ok(Lowered { order, ..input.then(rel, &unnest.schema, columns) })
    }
}

fn new_columns(plan: &LogicalPlan) -> Vec<Column> {
    let fields = plan.schema().fields().iter();
    fields.map(|field| Column::new(field.name(), storable(&in_plan(field.data_type())))).collect()
}

/// A `LIMIT` or `OFFSET`, if it is constant. The inner `None` stands for a clause that is absent or NULL.
fn row_count(rows: Option<&Expr>) -> Result<Option<Option<usize>>> {
    match rows.map(constant_of) {
        None | Some(Some(ScalarValue::Int64(None))) => Ok(Some(None)),
        Some(Some(&ScalarValue::Int64(Some(rows)))) if rows >= 0 => Ok(Some(Some(rows as usize))),
        Some(Some(other)) => {
            Err(SqlError::new(format!("`{other}` is not a number of rows"), "give LIMIT and OFFSET 0 or more")
                .near("limit"))
        }
        Some(None) => Ok(None),
    }
}
