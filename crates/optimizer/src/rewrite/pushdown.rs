//! Moves filters, and joins with fixed tables, toward the inputs. Below whatever depends on the version they run once.
//!
//! An error in a row that is dropped does not count, so either may pass a node that can fail. A filter that can fail
//! moves too, but not past a condition that was written before it. That is often its guard, and to fail for a row that
//! the guard drops would cost the run a second plan.

use baton_plan::{Expr, Graph, Join, JoinKind, Node, NodeId, Relation, both, columns_of, fields_of, inline, schema_of};

use super::{
    descent::{Descent, descend, widen_side},
    rebuild,
    scopes::node_varies,
    thresholds::{follows_look_up, one_row_states},
};

/// Moves what can be moved, through nodes that nothing else reads.
pub(crate) fn push_down(graph: Graph) -> Graph {
    push_down_with(graph, false)
}

/// If it `is_cautious`, it moves no join with a fixed table, which may multiply rows that it now never sees; and no filter
/// that can fail, as those may be slow.
pub(crate) fn push_down_with(graph: Graph, is_cautious: bool) -> Graph {
    let readers = graph.reader_counts();
    let one_row_states = one_row_states(&graph);
    let mut pusher =
        Pusher { varies: Vec::new(), follows_look_up: Vec::new(), is_shared: Vec::new(), one_row_states, is_cautious };
    rebuild(graph, |graph, old, node| {
        let new = match &node.relation {
            Relation::Filter(input, condition) => pusher.filter(graph, &node, *input, condition),
            Relation::Join(left, right, join) => {
                let moved = pusher.join(graph, &node, *left, *right, join);
                moved.or_else(|| pusher.threshold(graph, &node, [*left, *right], join))
            }
            _ => None,
        };
        let new = new.unwrap_or_else(|| graph.add(node));
        pusher.catch_up(graph);
        pusher.is_shared[new] |= readers[old] > 1;
        new
    })
}

/// What is known of each node of the new graph, and of each state table.
pub(super) struct Pusher {
    varies: Vec<bool>,
    pub follows_look_up: Vec<bool>,
    is_shared: Vec<bool>,
    pub one_row_states: Vec<bool>,
    is_cautious: bool,
}

impl Pusher {
    fn catch_up(&mut self, graph: &Graph) {
        for node in &graph.nodes[self.varies.len()..] {
            let varies = node_varies(graph, node, &self.varies);
            self.varies.push(varies);
            self.follows_look_up.push(varies && follows_look_up(node, &self.follows_look_up));
            self.is_shared.push(false);
        }
    }

    /// Whether `mover` may take rows away from `node`.
    pub fn may_pass(&self, graph: &Graph, mover: &Node, node: NodeId) -> bool {
        // The last iteration evaluates the steps, but no feedback.
        !self.is_shared[node] && (graph.nodes[node].origin == mover.origin || !mover.is_feedback)
    }

    fn filter(&mut self, graph: &mut Graph, filter: &Node, mut input: NodeId, condition: &Expr) -> Option<NodeId> {
        let mut staying: Vec<Expr> = Vec::new();
        for conjunct in condition.conjuncts() {
            let may_move =
                !conjunct.can_fail() || (staying.is_empty() && !conjunct.depends_on_version() && !self.is_cautious);
            input = match may_move.then(|| self.sink_filter(graph, filter, input, conjunct)).flatten() {
                Some(filtered) => filtered,
                None => {
                    staying.push(conjunct.clone());
                    input
                }
            };
            self.catch_up(graph);
        }
        Some(staying.into_iter().reduce(both).map_or(input, |condition| add_filter(graph, filter, input, condition)))
    }

    /// The rows of `node` of which `condition` is true, if that can be tested earlier than just above it.
    fn sink_filter(&self, graph: &mut Graph, filter: &Node, node: NodeId, condition: &Expr) -> Option<NodeId> {
        let is_fixed = !condition.depends_on_version();
        if let Relation::Union(branches) = &graph.nodes[node].relation
            && (is_fixed && !self.varies[node] && !condition.can_fail() && self.may_pass(graph, filter, node))
        {
            let mut filtered = branches.clone();
            for branch in &mut filtered {
                *branch =
                    self.sink_filter(graph, filter, *branch, condition).expect("it is fixed, and so are its rows");
            }
            return Some(graph.add(Node { relation: Relation::Union(filtered), ..graph.nodes[node].clone() }));
        }
        let Some(Descent { side, input, exprs }) = self.filter_descent(graph, filter, node, condition) else {
            return (is_fixed && !self.varies[node]).then(|| add_filter(graph, filter, node, condition.clone()));
        };
        let below = self.sink_filter(graph, filter, input, &exprs[0]);
        let below = below.unwrap_or_else(|| add_filter(graph, filter, input, exprs[0].clone()));
        let mut copy = graph.nodes[node].clone();
        *copy.relation.inputs_mut()[side] = below;
        Some(graph.add(copy))
    }

    fn filter_descent(&self, graph: &Graph, filter: &Node, node: NodeId, condition: &Expr) -> Option<Descent> {
        // A test that varies would take into the loop what now runs once.
        if !self.may_pass(graph, filter, node) || (condition.depends_on_version() && !self.varies[node]) {
            return None;
        }
        let has_condition = matches!(
            graph.nodes[node].relation,
            Relation::Filter(..) | Relation::Join(_, _, Join { condition: Some(_), .. })
        );
        if has_condition && condition.can_fail() {
            return None;
        }
        if let Relation::Unnest(input, lists) = &graph.nodes[node].relation {
            let reads_no_item = !columns_of([condition]).iter().any(|column| lists.contains(column));
            return reads_no_item.then(|| Descent { side: 0, input: *input, exprs: vec![condition.clone()] });
        }
        let Relation::Aggregate(input, aggregation) = &graph.nodes[node].relation else {
            return descend(graph, node, std::slice::from_ref(condition), |_| false);
        };
        let is_exact = |key: &Expr| key.as_column().is_some() && key.groups_exactly();
        let reads_keys =
            columns_of([condition]).iter().all(|column| aggregation.keys.get(*column).is_some_and(is_exact));
        let descent = || Descent { side: 0, input: *input, exprs: vec![inline(condition, &aggregation.keys)] };
        (reads_keys && !aggregation.keys.is_empty()).then(descent)
    }

    /// Joins a fixed table to the fixed rows that its keys come from, ahead of whatever varies.
    fn join(&self, graph: &mut Graph, node: &Node, left: NodeId, right: NodeId, join: &Join) -> Option<NodeId> {
        let is_plain =
            |key: &(Expr, Expr)| [&key.0, &key.1].iter().all(|side| !side.can_fail() && !side.depends_on_version());
        if self.is_cautious || !self.varies[left] || self.varies[right] || join.kind.keeps_right_rows() {
            return None;
        }
        if join.keys.is_empty() || join.condition.is_some() || !join.keys.iter().all(is_plain) {
            return None;
        }
        let (keys, right_keys): (Vec<Expr>, Vec<Expr>) = join.keys.iter().cloned().unzip();
        let (mut path, mut bottom, mut keys) = (Vec::new(), left, keys);
        while self.varies[bottom] {
            // Below a filter it would join many rows that it now never sees.
            if !self.may_pass(graph, node, bottom) || matches!(graph.nodes[bottom].relation, Relation::Filter(..)) {
                return None;
            }
            let descent = descend(graph, bottom, &keys, |_| false)?;
            path.push((bottom, descent.side));
            (bottom, keys) = (descent.input, descent.exprs);
        }
        // A fixed left side may be no more than a list to look up, whose join with the right would be huge.
        if !reads_files(graph, bottom) && join.kind != JoinKind::Semi {
            return None;
        }
        let added = fields_of(&node.schema).split_off(graph.width(left));
        let schema = schema_of(fields_of(&graph.nodes[bottom].schema).into_iter().chain(added));
        let relation =
            Relation::Join(bottom, right, Join { keys: keys.into_iter().zip(right_keys).collect(), ..join.clone() });
        let joined = graph.add(Node { relation, schema, ..node.clone() });
        Some(path.into_iter().rev().fold(joined, |wide, (passed, side)| widen_side(graph, passed, side, wide)))
    }
}

fn reads_files(graph: &Graph, mut node: NodeId) -> bool {
    while let Some(input) = graph.nodes[node].relation.inputs().first() {
        node = *input;
    }
    matches!(graph.nodes[node].relation, Relation::Input(_))
}

fn add_filter(graph: &mut Graph, filter: &Node, input: NodeId, condition: Expr) -> NodeId {
    let schema = graph.nodes[input].schema.clone();
    graph.add(Node { relation: Relation::Filter(input, condition), schema, ..filter.clone() })
}
