//! From DataFusion's logical plan, with its types coerced, to our [`algebra`](crate::algebra).
//!
//! DataFusion's optimizer is not run: it folds constants with wrapping arithmetic, moves expressions out of the
//! `CASE` or `AND` that guards them, and leaves subqueries that it cannot turn into joins.

mod aggregate;
mod asof;
mod composite;
mod formats;
mod frame;
mod interval;
mod join;
mod lambda;
mod operation;
mod order;
mod pattern;
mod relation;
mod row;
mod scalar;
mod set_operation;
mod subquery;
mod ties;
mod trial;
mod union;
mod window;

pub use interval::refuse_as_key;
pub use order::Order;

use std::{collections::HashMap, rc::Rc};

use arrow::datatypes::{DataType, FieldRef};
use baton_plan::{Expr, NodeId};
use baton_types::in_plan;
use datafusion_common::DFSchemaRef;
use datafusion_expr::LogicalPlan;

use crate::{
    algebra::{
        Column, Rel,
        expr::{cast, null},
    },
    sql_error::SqlError,
};

type Result<T> = std::result::Result<T, SqlError>;

/// A table in the graph.
#[derive(Clone)]
pub struct TableNode {
    pub node: NodeId,
    /// That of a step, over the node's columns. What it does not select is in further columns after its own.
    pub order: Order,
}

/// The rows of `plan`, the value of each of its columns, and their order. `node_of` finds a table in the graph.
/// If it `is_question`, its outermost `LIMIT` needs no order.
pub fn query(
    plan: &LogicalPlan,
    is_question: bool,
    node_of: &dyn Fn(&str) -> Option<TableNode>,
) -> Result<(Rel, Vec<Expr>, Order)> {
    let lowered = match plan {
        LogicalPlan::Limit(limit) => Lowering::new(node_of).limit(limit, is_question)?,
        _ => Lowering::new(node_of).relation(plan)?,
    };
    let (values, order) = (lowered.scope.values(), lowered.order());
    match lowered.rel.free.is_empty() {
        true => Ok((lowered.rel, values, order)),
        false => Err(SqlError::unsupported("a subquery that names the outer query from this place")),
    }
}

/// An expression without subqueries, in which the columns of `schema` stand for `columns`.
pub fn expression(expr: &datafusion_expr::Expr, schema: DFSchemaRef, columns: Vec<Column>) -> Result<Expr> {
    let lowered = Lowered::table(Rel::unit(), schema, columns);
    Lowering { is_submission: false, ..Lowering::new(&|_| None) }.site(&lowered).expr(expr)
}

/// The lowering of one query.
struct Lowering<'a> {
    node_of: &'a dyn Fn(&str) -> Option<TableNode>,
    /// What the queries around the one at hand can name, outermost first.
    outer: Vec<Scope>,
    /// What the select lists call the columns that DataFusion names, so that a plan reads like its query.
    aliases: HashMap<String, String>,
    /// Whether to look for errors ahead of the rows. A predicate meets its rows at once.
    is_submission: bool,
    /// The lambda functions around the expression at hand.
    lambdas: Vec<lambda::Parameters>,
}

/// What an expression can name.
#[derive(Clone)]
struct Scope {
    /// The columns as DataFusion knows them.
    schema: DFSchemaRef,
    /// Ours, one for each of those.
    columns: Vec<Column>,
    /// The values of the columns of the query's `FROM` that are still within reach, for rules and subqueries.
    from: Rc<HashMap<datafusion_common::Column, Expr>>,
}

impl Scope {
    /// The column at `position`, with the type that DataFusion expects of it.
    fn value(&self, position: usize) -> Expr {
        cast(self.columns[position].expr(), &in_plan(self.schema.field(position).data_type()))
    }

    fn values(&self) -> Vec<Expr> {
        (0..self.columns.len()).map(|position| self.value(position)).collect()
    }

    fn position(&self, column: &datafusion_common::Column) -> Option<usize> {
        self.schema.maybe_index_of_column(column)
    }

    fn in_from(&self, column: &datafusion_common::Column) -> Option<Expr> {
        self.from.get(column).cloned()
    }
}

/// One of DataFusion's operators, lowered.
struct Lowered {
    rel: Rel,
    scope: Scope,
    order: Order,
}

impl Lowered {
    /// Something that a `FROM` can read.
    fn table(rel: Rel, schema: DFSchemaRef, columns: Vec<Column>) -> Self {
        // A bare `NULL` is stored as a number, but fits any type.
        let value = |(field, column): (&FieldRef, &Column)| match field.data_type() {
            DataType::Null => null(&DataType::Null),
            _ => column.expr(),
        };
        let from = Rc::new(schema.columns().into_iter().zip(schema.fields().iter().zip(&columns).map(value)).collect());
        Self { rel, scope: Scope { schema, columns, from }, order: Order::default() }
    }

    /// Its order, which knows whether there is just one row.
    fn order(&self) -> Order {
        let mut order = self.order.clone();
        order.is_of_one_row |= !order.keys.is_empty() && self.rel.has_at_most_one_row();
        order
    }

    /// A later clause of the same query.
    fn then(self, rel: Rel, schema: &DFSchemaRef, columns: Vec<Column>) -> Self {
        Self {
            order: self.order.extended(&rel),
            rel,
            scope: Scope { schema: schema.clone(), columns, from: self.scope.from },
        }
    }
}

/// The place where expressions are evaluated. Each subquery in them is joined to its rows.
struct Site<'a, 'b> {
    lowering: &'a mut Lowering<'b>,
    scope: &'a Scope,
    rel: Rel,
    /// In the `ON` of an outer join: the left side, with `rel` the right.
    left: Option<Rel>,
    /// The conditions under which the expression at hand is reached.
    guards: Vec<Expr>,
}

impl<'b> Lowering<'b> {
    fn new(node_of: &'b dyn Fn(&str) -> Option<TableNode>) -> Self {
        Self { node_of, outer: vec![], aliases: HashMap::new(), is_submission: true, lambdas: vec![] }
    }

    /// A column for the result of `function`, which DataFusion calls `name`.
    fn result_column(&self, name: &str, function: &str, data_type: &DataType) -> Column {
        Column::new(self.aliases.get(name).map_or(function, String::as_str), data_type.clone())
    }

    fn site<'a>(&'a mut self, input: &'a Lowered) -> Site<'a, 'b> {
        Site { lowering: self, scope: &input.scope, rel: input.rel.clone(), left: None, guards: vec![] }
    }

    /// Lowers a plan that may name the columns of `scope`.
    fn nested(&mut self, plan: &LogicalPlan, scope: Scope) -> Result<Lowered> {
        self.outer.push(scope);
        let lowered = self.relation(plan);
        self.outer.pop();
        lowered
    }
}
