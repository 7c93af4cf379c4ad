//! Adds the nodes that take another's place, and writes their expressions.

use arrow::datatypes::DataType;
use baton_plan::{
    AggregateCall, AggregateFunction, Aggregation, Expr, ExprKind, Graph, Join, JoinKind, Node, NodeId, Relation,
    SortKey, Window, WindowCall, WindowFunction, fields_of, schema_of,
};
use datafusion_common::ScalarValue;
use datafusion_expr::{Operator, WindowFrame, WindowFrameBound as Bound, WindowFrameUnits};

pub(super) use baton_plan::cast;

/// A node keeps its input's columns where they are, unless it is an aggregate or is finished. So an expression
/// over a node is still valid over those that follow from it.
pub(super) struct Builder<'a> {
    pub graph: &'a mut Graph,
    /// The node that is replaced.
    pub owner: &'a Node,
}

impl Builder<'_> {
    pub fn add(&mut self, relation: Relation, fields: Vec<(String, DataType)>) -> NodeId {
        self.graph.add(Node { relation, schema: schema_of(fields), ..self.owner.clone() })
    }

    /// A node with the owner's columns.
    pub fn finish(&mut self, relation: Relation) -> NodeId {
        self.graph.add(Node { relation, ..self.owner.clone() })
    }

    /// Moves `node` on to one that also has these columns, and gives them.
    pub fn append(&mut self, node: &mut NodeId, columns: Vec<(String, Expr)>) -> Vec<Expr> {
        let fields = columns.iter().map(|(name, value)| (name.clone(), value.data_type.clone())).collect();
        let exprs = self.graph.columns(*node).into_iter().chain(columns.into_iter().map(|(_, value)| value)).collect();
        self.widen(node, Relation::Project(*node, exprs), fields)
    }

    /// Gives a column for each of these values. Those that are none yet are appended.
    pub fn as_columns(&mut self, node: &mut NodeId, values: Vec<(&str, Expr)>) -> Vec<Expr> {
        let computed = values.iter().filter(|(_, value)| value.as_column().is_none());
        let mut added =
            self.append(node, computed.map(|(name, value)| ((*name).into(), value.clone())).collect()).into_iter();
        values
            .into_iter()
            .filter_map(|(_, value)| if value.as_column().is_some() { Some(value) } else { added.next() })
            .collect()
    }

    /// As [`Builder::append`], for these calls over the partitions and the order of `shape`.
    pub fn window(&mut self, node: &mut NodeId, shape: Window, calls: Vec<(String, WindowCall)>) -> Vec<Expr> {
        let fields = calls.iter().map(|(name, call)| (name.clone(), call.data_type.clone())).collect();
        let calls = calls.into_iter().map(|(_, call)| call).collect();
        self.widen(node, Relation::Window(*node, Window { calls, ..shape }), fields)
    }

    /// As [`Builder::append`], for the columns of that row of `table` which begins with `keys`. Without one, a row is dropped.
    pub fn join(&mut self, node: &mut NodeId, keys: &[Expr], table: NodeId) -> Vec<Expr> {
        self.look_up(JoinKind::Inner, node, keys, table)
    }

    /// As [`Builder::join`], with an inner or a left join.
    pub fn look_up(&mut self, kind: JoinKind, node: &mut NodeId, keys: &[Expr], table: NodeId) -> Vec<Expr> {
        let keys = keys.iter().cloned().zip(self.graph.columns(table)).collect();
        let join = Join { kind, keys, nulls_match: true, condition: None, is_subquery: false, domain: vec![] };
        self.widen(node, Relation::Join(*node, table, join), self.fields(table))
    }

    pub fn filter(&mut self, input: NodeId, condition: Expr) -> NodeId {
        self.add(Relation::Filter(input, condition), self.fields(input))
    }

    /// `keys` are columns.
    pub fn aggregate(&mut self, input: NodeId, keys: &[Expr], calls: Vec<(String, AggregateCall)>) -> NodeId {
        let all = self.fields(input);
        let key_fields = keys.iter().filter_map(Expr::as_column).map(|at| all[at].clone());
        let fields =
            key_fields.chain(calls.iter().map(|(name, call)| (name.clone(), call.data_type.clone()))).collect();
        let calls = calls.into_iter().map(|(_, call)| call).collect();
        self.add(Relation::Aggregate(input, Aggregation { keys: keys.to_vec(), calls }), fields)
    }

    fn widen(&mut self, node: &mut NodeId, relation: Relation, added: Vec<(String, DataType)>) -> Vec<Expr> {
        let width = self.graph.width(*node);
        *node = self.add(relation, [self.fields(*node), added].concat());
        self.graph.columns(*node).split_off(width)
    }

    pub fn fields(&self, node: NodeId) -> Vec<(String, DataType)> {
        fields_of(&self.graph.nodes[node].schema)
    }
}

pub(crate) fn aggregate(function: AggregateFunction, argument: Expr, data_type: &DataType) -> AggregateCall {
    AggregateCall { function, arguments: vec![argument], distinct: false, data_type: data_type.clone() }
}

/// A window without calls, whose order leaves no tie that matters.
pub(super) fn ordered(partition_by: Vec<Expr>, order_by: Vec<SortKey>) -> Window {
    Window { partition_by, order_by, ..Default::default() }
}

/// `count(*)`.
pub(super) fn count() -> AggregateCall {
    AggregateCall { function: AggregateFunction::COUNT, arguments: vec![], distinct: false, data_type: DataType::Int64 }
}

/// An aggregate over a frame of rows. An edge is so many rows from the row's own, or else that of the partition.
pub(super) fn over_rows(call: AggregateCall, first: Option<i64>, last: Option<i64>) -> WindowCall {
    let bound = |edge: Option<i64>, unbounded: fn(ScalarValue) -> Bound| match edge {
        None => unbounded(ScalarValue::UInt64(None)),
        Some(rows @ ..0) => Bound::Preceding(rows.unsigned_abs().into()),
        Some(rows) => Bound::Following(rows.unsigned_abs().into()),
    };
    let frame =
        WindowFrame::new_bounds(WindowFrameUnits::Rows, bound(first, Bound::Preceding), bound(last, Bound::Following));
    WindowCall { data_type: call.data_type.clone(), function: WindowFunction::Aggregate(call), frame }
}

/// A call that gives a whole number, over the rows up to the last peer.
pub(super) fn numbering(function: WindowFunction) -> WindowCall {
    let start = Bound::Preceding(ScalarValue::UInt64(None));
    let frame = WindowFrame::new_bounds(WindowFrameUnits::Range, start, Bound::CurrentRow);
    WindowCall { function, frame, data_type: DataType::Int64 }
}

pub(crate) fn integer(value: i64) -> Expr {
    Expr::literal(value.into())
}

pub(crate) fn binary(operator: Operator, left: &Expr, right: &Expr) -> Expr {
    let data_type = if operator.is_numerical_operators() { left.data_type.clone() } else { DataType::Boolean };
    Expr { kind: ExprKind::Binary(operator, left.clone().into(), right.clone().into()), data_type }
}

pub(super) fn not(value: &Expr) -> Expr {
    Expr { kind: ExprKind::Not(value.clone().into()), data_type: DataType::Boolean }
}

pub(super) fn is_null(value: &Expr) -> Expr {
    Expr { kind: ExprKind::IsNull(value.clone().into()), data_type: DataType::Boolean }
}

pub(crate) fn either(condition: Expr, then: Expr, otherwise: Expr) -> Expr {
    Expr { data_type: then.data_type.clone(), kind: ExprKind::Case(vec![(condition, then)], Box::new(otherwise)) }
}
