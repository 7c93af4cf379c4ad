//! The operators, and the columns that each produces and needs.

use std::{
    collections::BTreeSet,
    ops::Deref,
    rc::Rc,
    sync::atomic::{AtomicUsize, Ordering},
};

use arrow::datatypes::DataType;
use baton_plan::{AggregateCall, Expr, ExprKind, JoinKind, NodeId, SortKey, Top, Window, WindowCall, WindowFunction};
use datafusion_common::ScalarValue;
use datafusion_expr::WindowFrame;

use super::expr::{columns_of, stored};
use crate::unique::as_written;

/// A column. In this module an [`ExprKind::Column`] holds its `id`.
#[derive(Clone, Debug, PartialEq)]
pub struct Column {
    pub id: usize,
    pub name: Rc<str>,
    pub data_type: DataType,
    /// Whether it says which outer row's subquery a row belongs to. See [`baton_plan::Join::domain`].
    pub is_of_domain: bool,
}

impl Column {
    /// A column unlike any other. Only the order of ids reaches the graph, so it is the same on every worker.
    pub fn new(name: &str, data_type: DataType) -> Self {
        static NEXT_ID: AtomicUsize = AtomicUsize::new(0);
        Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            name: as_written(name).into(),
            data_type,
            is_of_domain: false,
        }
    }

    /// Another column of the same name and type.
    pub fn twin(&self) -> Self {
        Self { is_of_domain: self.is_of_domain, ..Self::new(&self.name, self.data_type.clone()) }
    }

    pub fn expr(&self) -> Expr {
        Expr::column(self.id, self.data_type.clone())
    }
}

/// An operator. Those that do not say otherwise keep their input's columns; the planner drops the unused ones.
#[derive(Clone)]
pub enum Op {
    /// A table that is in the graph already.
    Node(NodeId, Vec<Column>),
    Values(Vec<Vec<ScalarValue>>, Vec<Column>),
    /// Adds computed columns.
    Extend(Rel, Vec<(Column, Expr)>),
    /// Conjuncts, each of which guards those after it.
    Filter(Rel, Vec<Expr>),
    Join {
        left: Rel,
        right: Rel,
        kind: JoinKind,
        on: Vec<Expr>,
        mark: Option<Column>,
        /// See [`baton_plan::Join::is_subquery`].
        is_subquery: bool,
    },
    /// Only the keys and the calls.
    Aggregate(Rel, Vec<(Column, Expr)>, Vec<(Column, AggregateCall)>),
    Window(Rel, Window, Vec<Column>),
    /// Replaces each list, named by its id, with a column of its items.
    Unnest(Rel, Vec<(usize, Column)>),
    Top(Rel, Top),
    /// Only the given columns, for which each input has its own expressions.
    Union(Vec<(Rel, Vec<Expr>)>, Vec<Column>),
    /// Only this column, of the input's only row.
    Single(Rel, Column),
}

/// A shared, immutable operator.
#[derive(Clone)]
pub struct Rel(Rc<Operator>);

/// What a [`Rel`] points at.
pub struct Operator {
    pub op: Op,
    pub columns: Vec<Column>,
    /// The columns of enclosing queries that it names.
    pub free: BTreeSet<usize>,
}

impl Deref for Rel {
    type Target = Operator;

    fn deref(&self) -> &Operator {
        &self.0
    }
}

impl Rel {
    pub fn new(mut op: Op) -> Self {
        let mut free = BTreeSet::new();
        op.for_each_expr(&mut |expr| free.extend(columns_of(expr)));
        for input in op.inputs() {
            input.columns.iter().for_each(|column| _ = free.remove(&column.id));
        }
        free.extend(op.inputs().into_iter().flat_map(|input| &input.free));
        Self(Rc::new(Operator { columns: op.columns(), free, op }))
    }

    /// One row without columns: the `FROM` of a query that has none.
    pub fn unit() -> Self {
        Self::new(Op::Values(vec![vec![]], vec![]))
    }

    pub fn column(&self, id: usize) -> Option<&Column> {
        self.columns.iter().find(|column| column.id == id)
    }

    /// Whether `expr` names only columns of this.
    pub fn covers(&self, expr: &Expr) -> bool {
        columns_of(expr).into_iter().all(|id| self.column(id).is_some())
    }

    /// Whether `expr` names any column of this.
    pub fn feeds(&self, expr: &Expr) -> bool {
        columns_of(expr).into_iter().any(|id| self.column(id).is_some())
    }

    /// Whether this is correlated with `outer`.
    pub fn depends_on(&self, outer: &Rel) -> bool {
        self.free.iter().any(|id| outer.column(*id).is_some())
    }

    /// Whether its form shows that it cannot have several rows.
    pub fn has_at_most_one_row(&self) -> bool {
        match &self.op {
            Op::Extend(input, _) | Op::Filter(input, _) | Op::Window(input, ..) => input.has_at_most_one_row(),
            Op::Aggregate(input, keys, _) => keys.is_empty() || input.has_at_most_one_row(),
            Op::Top(input, top) => top.limit.is_some_and(|limit| limit <= 1) || input.has_at_most_one_row(),
            Op::Values(rows, _) => rows.len() <= 1,
            Op::Single(..) => true,
            Op::Join { kind: JoinKind::Full, .. } | Op::Node(..) | Op::Unnest(..) | Op::Union(..) => false,
            Op::Join { left, right, kind, .. } => {
                left.has_at_most_one_row() && (!kind.gives_right_columns() || right.has_at_most_one_row())
            }
        }
    }

    /// Whether its form shows that `value` is made of constants. `has_them` says so of a node's column.
    pub fn gives_constants(&self, value: &Expr, has_them: &dyn Fn(NodeId, usize) -> bool) -> bool {
        let position = |columns: &[Column], id| columns.iter().position(|it| it.id == id);
        BTreeSet::from_iter(columns_of(value)).into_iter().all(|id| match &self.op {
            Op::Values(..) => true,
            Op::Node(node, own) => position(own, id).is_some_and(|at| has_them(*node, at)),
            Op::Extend(input, made) | Op::Aggregate(input, made, _)
                if let Some((_, value)) = made.iter().find(|it| it.0.id == id) =>
            {
                input.gives_constants(value, has_them)
            }
            Op::Union(inputs, own) => position(own, id)
                .is_some_and(|at| inputs.iter().all(|(input, values)| input.gives_constants(&values[at], has_them))),
            op => op
                .inputs()
                .iter()
                .any(|input| input.column(id).is_some_and(|it| input.gives_constants(&it.expr(), has_them))),
        })
    }

    pub fn extend(self, computed: Vec<(Column, Expr)>) -> Self {
        if computed.is_empty() { self } else { Self::new(Op::Extend(self, computed)) }
    }

    /// Makes each named value a column, unless it is one already.
    pub fn compute<'a>(self, values: impl IntoIterator<Item = (&'a str, Expr)>) -> (Self, Vec<Column>) {
        let mut computed = vec![];
        let mut column_for = |(name, value): (&str, Expr)| {
            if let ExprKind::Column(id) = value.kind
                && let Some(column) = self.column(id)
            {
                return column.clone();
            }
            let value = stored(value);
            let column = Column::new(name, value.data_type.clone());
            computed.push((column.clone(), value));
            column
        };
        let columns = values.into_iter().map(&mut column_for).collect();
        (self.extend(computed), columns)
    }

    /// The distinct combinations of `columns`, as new columns.
    pub fn distinct(self, columns: &[Column]) -> Self {
        Self::new(Op::Aggregate(self, columns.iter().map(|column| (column.twin(), column.expr())).collect(), vec![]))
    }

    /// Numbers the rows of each partition from 1. `order_by` must leave no tie that matters.
    pub fn numbered(self, partition_by: Vec<Expr>, order_by: Vec<SortKey>, written_keys: usize) -> (Self, Column) {
        let number = Column::new("row_number", DataType::Int64);
        let call = WindowCall {
            function: WindowFunction::RowNumber,
            frame: WindowFrame::new(None),
            data_type: DataType::Int64,
        };
        let implied_keys = order_by.len() - written_keys;
        let window = Window { partition_by, order_by, implied_keys, calls: vec![call], ..Default::default() };
        (Self::new(Op::Window(self, window, vec![number.clone()])), number)
    }
}

impl Op {
    fn inputs(&self) -> Vec<&Rel> {
        use Op::*;
        match self {
            Node(..) | Values(..) => vec![],
            Extend(input, _) | Filter(input, _) | Aggregate(input, ..) | Window(input, ..) => vec![input],
            Unnest(input, _) | Top(input, _) | Single(input, _) => vec![input],
            Join { left, right, .. } => vec![left, right],
            Union(inputs, _) => inputs.iter().map(|(input, _)| input).collect(),
        }
    }

    fn columns(&self) -> Vec<Column> {
        use Op::*;
        match self {
            Node(_, columns) | Values(_, columns) | Union(_, columns) => columns.clone(),
            Extend(input, added) => {
                input.columns.iter().chain(added.iter().map(|(column, _)| column)).cloned().collect()
            }
            Filter(input, _) | Top(input, _) => input.columns.clone(),
            Join { left, kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark, mark, .. } => {
                left.columns.iter().chain(mark).cloned().collect()
            }
            Join { left, right, .. } => [&left.columns[..], &right.columns].concat(),
            Aggregate(_, keys, calls) => {
                keys.iter().map(|(column, _)| column).chain(calls.iter().map(|(column, _)| column)).cloned().collect()
            }
            Window(input, _, added) => [&input.columns[..], added].concat(),
            Unnest(input, lists) => {
                let item =
                    |column: &Column| lists.iter().find(|(id, _)| *id == column.id).map(|(_, item)| item.clone());
                input.columns.iter().map(|column| item(column).unwrap_or_else(|| column.clone())).collect()
            }
            Single(_, column) => vec![column.clone()],
        }
    }

    /// Visits this operator's own expressions.
    pub fn for_each_expr(&mut self, visit: &mut dyn FnMut(&mut Expr)) {
        match self {
            Op::Node(..) | Op::Values(..) | Op::Unnest(..) | Op::Single(..) => {}
            Op::Extend(_, computed) => computed.iter_mut().for_each(|(_, value)| visit(value)),
            Op::Filter(_, conjuncts) | Op::Join { on: conjuncts, .. } => conjuncts.iter_mut().for_each(visit),
            Op::Aggregate(_, keys, calls) => {
                keys.iter_mut().for_each(|(_, key)| visit(key));
                calls.iter_mut().flat_map(|(_, call)| &mut call.arguments).for_each(visit);
            }
            Op::Window(_, window, _) => {
                window.partition_by.iter_mut().for_each(&mut *visit);
                window.order_by.iter_mut().for_each(|key| visit(&mut key.value));
                for call in &mut window.calls {
                    match &mut call.function {
                        WindowFunction::Shift { value, default, .. } => {
                            [value, default].into_iter().for_each(&mut *visit)
                        }
                        WindowFunction::NthValue { value, .. } => visit(value),
                        WindowFunction::Aggregate(call) => call.arguments.iter_mut().for_each(&mut *visit),
                        _ => {}
                    }
                }
            }
            Op::Top(_, top) => top.order_by.iter_mut().for_each(|key| visit(&mut key.value)),
            Op::Union(inputs, _) => inputs.iter_mut().flat_map(|(_, values)| values).for_each(visit),
        }
    }
}
