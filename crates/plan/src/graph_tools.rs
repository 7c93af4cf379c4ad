//! What the planner asks of a graph, whatever its operators are.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use baton_functions::{Decomposition, Failure, Signature};
use datafusion_expr::{WindowFrameBound::CurrentRow, WindowFrameUnits};

use crate::{AggregateCall, Expr, Graph, JoinKind, Node, NodeId, Relation, Window, WindowCall, WindowFunction};

/// A schema of nullable columns.
pub fn schema_of(columns: impl IntoIterator<Item = (String, DataType)>) -> SchemaRef {
    let fields = columns.into_iter().map(|(name, data_type)| Field::new(name, data_type, true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// The name and the type of each column.
pub fn fields_of(schema: &Schema) -> Vec<(String, DataType)> {
    schema.fields().iter().map(|field| (field.name().clone(), field.data_type().clone())).collect()
}

impl crate::Input {
    /// Whether it is a stream, and not just the rejects of one.
    pub fn has_own_batches(&self) -> bool {
        self.is_stream && !self.spec.has_rejects_of_another()
    }

    /// Whether its batches arrive as files.
    pub fn is_stream_of_files(&self) -> bool {
        self.is_stream && self.spec.topic().is_none()
    }
}

impl Graph {
    /// Adds a node after all others.
    pub fn add(&mut self, node: Node) -> NodeId {
        self.nodes.push(node);
        self.nodes.len() - 1
    }

    /// The most that [`Self::iterations`] may be.
    pub const MAX_ITERATIONS: u64 = baton_expr::MAX_ITERATIONS;

    /// The name of each state table.
    pub fn state_names(&self) -> Vec<String> {
        self.state.iter().map(|table| table.name.clone()).collect()
    }

    /// How many columns a node has.
    pub fn width(&self, node: NodeId) -> usize {
        self.nodes[node].schema.fields().len()
    }

    /// One of a node's columns, as its readers name it.
    pub fn column(&self, node: NodeId, position: usize) -> Expr {
        Expr::column(position, self.nodes[node].schema.field(position).data_type().clone())
    }

    /// All of a node's columns, as its readers name them.
    pub fn columns(&self, node: NodeId) -> Vec<Expr> {
        (0..self.width(node)).map(|position| self.column(node, position)).collect()
    }

    /// The nodes whose rows are a result: of a `start`, a `next`, an `update`, a `delete`, a sink or `until`.
    pub fn roots(&self) -> Vec<NodeId> {
        self.results().into_iter().map(|(root, _)| root).collect()
    }

    /// [`Graph::roots`], each with whether it is a `next`, an `update` or a `delete`.
    pub fn results(&self) -> Vec<(NodeId, bool)> {
        let state = self.state.iter().map(|table| (table.start, [Some(table.next), None]));
        let tables = state.chain(self.carried.iter().map(|table| (table.start, [table.update, table.delete])));
        let tables = tables.flat_map(|(start, feedback)| {
            [(start, false)].into_iter().chain(feedback.into_iter().flatten().map(|root| (root, true)))
        });
        let others = self.sinks.iter().map(|sink| sink.from).chain(self.until);
        tables.chain(others.map(|root| (root, false))).collect()
    }

    /// [`Graph::roots`], to rewrite.
    pub fn roots_mut(&mut self) -> Vec<&mut NodeId> {
        let state = self.state.iter_mut().flat_map(|table| [&mut table.start, &mut table.next]);
        let carried = self
            .carried
            .iter_mut()
            .flat_map(|table| [&mut table.start].into_iter().chain(&mut table.update).chain(&mut table.delete));
        state.chain(carried).chain(self.sinks.iter_mut().map(|sink| &mut sink.from)).chain(&mut self.until).collect()
    }

    /// For each input, whether any result is made from its rows.
    pub fn inputs_read(&self) -> Vec<bool> {
        let (mut is_reached, mut is_read) = (vec![false; self.nodes.len()], vec![false; self.inputs.len()]);
        let mut open = self.roots();
        while let Some(node) = open.pop() {
            match &self.nodes[node].relation {
                _ if std::mem::replace(&mut is_reached[node], true) => {}
                Relation::Input(input) => is_read[*input] = true,
                relation => open.extend(relation.inputs()),
            }
        }
        is_read
    }

    /// For each node, how many times it is read, by other nodes or as a root.
    pub fn reader_counts(&self) -> Vec<usize> {
        let mut counts = vec![0; self.nodes.len()];
        let reads = self.nodes.iter().flat_map(|node| node.relation.inputs()).chain(self.roots());
        reads.for_each(|node| counts[node] += 1);
        counts
    }

    /// What one column of a node is made of: expressions, each over one of the node's inputs.
    pub fn makers(&self, node: NodeId, position: usize) -> Vec<(NodeId, Expr)> {
        use Relation::*;
        let passed = |input: NodeId, position: usize| (input, self.column(input, position));
        match &self.nodes[node].relation {
            Input(_) | State(_) | NewestState(_) | Carried(_) | Values(_) => vec![],
            Project(input, exprs) => vec![(*input, exprs[position].clone())],
            Filter(input, _) | Unnest(input, _) | Top(input, _) | Single(input) => vec![passed(*input, position)],
            Join(left, ..) if position < self.width(*left) => vec![passed(*left, position)],
            Join(_, _, join) if join.kind == JoinKind::Mark => vec![],
            Join(left, right, _) => vec![passed(*right, position - self.width(*left))],
            Aggregate(input, aggregation) => {
                let made_of = match aggregation.keys.get(position) {
                    Some(key) => std::slice::from_ref(key),
                    None => &aggregation.calls[position - aggregation.keys.len()].arguments,
                };
                made_of.iter().map(|expr| (*input, expr.clone())).collect()
            }
            Window(input, _) if position < self.width(*input) => vec![passed(*input, position)],
            Window(input, window) => {
                let arguments = window.calls[position - self.width(*input)].function.arguments();
                arguments.into_iter().map(|expr| (*input, expr.clone())).collect()
            }
            Union(inputs) => inputs.iter().map(|input| passed(*input, position)).collect(),
        }
    }
}

impl Node {
    /// Whether a row of its input may make it fail.
    pub fn can_fail(&self) -> bool {
        let may_fail = match &self.relation {
            Relation::Aggregate(_, aggregation) => {
                aggregation.calls.iter().any(|call| call.function.failure() != Failure::Never)
            }
            Relation::Window(..) | Relation::Single(_) => true,
            _ => false,
        };
        may_fail || self.relation.exprs().into_iter().any(Expr::can_fail)
    }
}

impl AggregateCall {
    /// Its types, as its function sees them.
    pub fn signature(&self) -> Signature {
        Signature {
            arguments: self.arguments.iter().map(|argument| argument.data_type.clone()).collect(),
            result: self.data_type.clone(),
        }
    }

    /// What it is, if a group's result follows from its count and one number of 64 bits, which can be kept up as rows come and go.
    pub fn running(&self) -> Option<Decomposition> {
        let kind = self.function.decomposition().filter(|_| !self.distinct)?;
        let fits = match (kind, &self.arguments[..]) {
            (Decomposition::Count, [] | [_]) => true,
            (Decomposition::Sum | Decomposition::Mean, [Expr { data_type, .. }]) => data_type.is_signed_integer(),
            (Decomposition::Least | Decomposition::Greatest, [Expr { data_type, .. }]) => {
                data_type.is_signed_integer()
                    || matches!(data_type, DataType::Float64 | DataType::Date32 | DataType::Timestamp(..))
            }
            _ => false,
        };
        fits.then_some(kind)
    }
}

impl Relation {
    /// The nodes that it reads.
    pub fn inputs(&self) -> Vec<NodeId> {
        use Relation::*;
        match self {
            Input(_) | State(_) | NewestState(_) | Carried(_) | Values(_) => vec![],
            Project(x, _) | Filter(x, _) | Aggregate(x, _) | Window(x, _) | Unnest(x, _) | Top(x, _) | Single(x) => {
                vec![*x]
            }
            Join(left, right, _) => vec![*left, *right],
            Union(inputs) => inputs.clone(),
        }
    }

    /// [`Relation::inputs`], to rewrite.
    pub fn inputs_mut(&mut self) -> Vec<&mut NodeId> {
        use Relation::*;
        match self {
            Input(_) | State(_) | NewestState(_) | Carried(_) | Values(_) => vec![],
            Project(x, _) | Filter(x, _) | Aggregate(x, _) | Window(x, _) | Unnest(x, _) | Top(x, _) | Single(x) => {
                vec![x]
            }
            Join(left, right, _) => vec![left, right],
            Union(inputs) => inputs.iter_mut().collect(),
        }
    }

    /// Every expression that it evaluates.
    pub fn exprs(&self) -> Vec<&Expr> {
        use Relation::*;
        match self {
            Input(_) | State(_) | NewestState(_) | Carried(_) | Values(_) | Unnest(..) | Union(_) | Single(_) => vec![],
            Project(_, exprs) => exprs.iter().collect(),
            Filter(_, condition) => vec![condition],
            Join(_, _, join) => {
                join.keys.iter().flat_map(|(left, right)| [left, right]).chain(&join.condition).collect()
            }
            Aggregate(_, aggregation) => {
                aggregation.keys.iter().chain(aggregation.calls.iter().flat_map(|call| &call.arguments)).collect()
            }
            Window(_, window) => {
                let keys = window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.value));
                keys.chain(window.calls.iter().flat_map(|call| call.function.arguments())).collect()
            }
            Top(_, top) => top.order_by.iter().map(|key| &key.value).collect(),
        }
    }

    /// [`Relation::exprs`], to rewrite.
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        use Relation::*;
        match self {
            Input(_) | State(_) | NewestState(_) | Carried(_) | Values(_) | Unnest(..) | Union(_) | Single(_) => vec![],
            Project(_, exprs) => exprs.iter_mut().collect(),
            Filter(_, condition) => vec![condition],
            Join(_, _, join) => {
                join.keys.iter_mut().flat_map(|(left, right)| [left, right]).chain(&mut join.condition).collect()
            }
            Aggregate(_, aggregation) => {
                let arguments = aggregation.calls.iter_mut().flat_map(|call| &mut call.arguments);
                aggregation.keys.iter_mut().chain(arguments).collect()
            }
            Window(_, window) => {
                let keys = window.partition_by.iter_mut().chain(window.order_by.iter_mut().map(|key| &mut key.value));
                keys.chain(window.calls.iter_mut().flat_map(|call| call.function.arguments_mut())).collect()
            }
            Top(_, top) => top.order_by.iter_mut().map(|key| &mut key.value).collect(),
        }
    }

    /// Its input and the columns that it picks, if that is all that it does.
    pub fn as_renaming(&self) -> Option<(NodeId, Vec<usize>)> {
        let Relation::Project(input, exprs) = self else { return None };
        Some((*input, exprs.iter().map(Expr::as_column).collect::<Option<_>>()?))
    }
}

impl Window {
    /// The aggregate that one of its calls is, if that sees its whole partition from every row.
    pub fn total<'a>(&self, call: &'a WindowCall) -> Option<&'a AggregateCall> {
        let WindowFunction::Aggregate(aggregate) = &call.function else { return None };
        let all_are_peers = self.order_by.is_empty() && call.frame.units != WindowFrameUnits::Rows;
        let bounds = [&call.frame.start_bound, &call.frame.end_bound];
        let is_whole = bounds.into_iter().all(|bound| bound.is_unbounded() || (all_are_peers && *bound == CurrentRow));
        (is_whole && aggregate.data_type == call.data_type).then_some(aggregate)
    }

    /// Whether it has only a few ranks and totals, which need no sort where a join has a [`crate::Reuse::row_key`].
    pub fn suits_layers(&self) -> bool {
        let is_rank = |call: &WindowCall| matches!(call.function, WindowFunction::RowNumber | WindowFunction::Rank);
        self.calls.len() <= 32 && self.calls.iter().all(|call| is_rank(call) || self.total(call).is_some())
    }
}

impl WindowCall {
    /// Whether the order among peers can change its results. No aggregate depends on the order of its rows, so for
    /// one it matters only where a frame can begin or end between two peers.
    pub fn tells_peers_apart(&self) -> bool {
        use WindowFunction::*;
        let is_whole = self.frame.start_bound.is_unbounded() && self.frame.end_bound.is_unbounded();
        match self.function {
            Rank | DenseRank | PercentRank | CumeDist => false,
            RowNumber | Ntile(_) | Shift { .. } | NthValue { .. } => true,
            Aggregate(_) | Continued { .. } | Guarded { .. } => self.frame.units == WindowFrameUnits::Rows && !is_whole,
        }
    }
}

impl WindowFunction {
    /// The expressions that it evaluates.
    pub fn arguments(&self) -> Vec<&Expr> {
        match self {
            Self::Shift { value, default, .. } => vec![value, default],
            Self::NthValue { value, .. } => vec![value],
            Self::Aggregate(call) => call.arguments.iter().collect(),
            Self::Guarded { call, condition, .. } => call.arguments.iter().chain([condition]).collect(),
            Self::Continued { call, sum, count } => call.arguments.iter().chain([sum, count]).collect(),
            Self::RowNumber | Self::Rank | Self::DenseRank | Self::PercentRank | Self::CumeDist | Self::Ntile(_) => {
                vec![]
            }
        }
    }

    /// [`WindowFunction::arguments`], to rewrite.
    pub fn arguments_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Self::Shift { value, default, .. } => vec![value, default],
            Self::NthValue { value, .. } => vec![value],
            Self::Aggregate(call) => call.arguments.iter_mut().collect(),
            Self::Guarded { call, condition, .. } => call.arguments.iter_mut().chain([condition]).collect(),
            Self::Continued { call, sum, count } => call.arguments.iter_mut().chain([sum, count]).collect(),
            Self::RowNumber | Self::Rank | Self::DenseRank | Self::PercentRank | Self::CumeDist | Self::Ntile(_) => {
                vec![]
            }
        }
    }
}

impl JoinKind {
    /// Whether the right's columns come out.
    pub fn gives_right_columns(self) -> bool {
        matches!(self, Self::Inner | Self::Left | Self::Right | Self::Full)
    }

    /// Whether a right row without a match comes out.
    pub fn keeps_right_rows(self) -> bool {
        matches!(self, Self::Right | Self::Full)
    }

    /// The kind that gives the same rows when the sides change places, if there is one.
    pub fn flipped(self) -> Option<Self> {
        match self {
            Self::Inner | Self::Full => Some(self),
            Self::Left => Some(Self::Right),
            Self::Right => Some(Self::Left),
            Self::Semi | Self::Anti | Self::Mark => None,
        }
    }
}
