//! Puts counted rows in the place of guessed ones.

use std::collections::BTreeMap;

use baton_plan::{Counts, Graph, NodeId, Relation, Scope};

use super::{
    Facts, Name,
    estimate::{Outlook, estimates},
};

/// The share of the rows that have the most common value, by the name of a handover and its column.
pub(crate) type Samples = BTreeMap<(Name, usize), f64>;

/// What need not be guessed.
#[derive(Default)]
pub(super) struct Known {
    /// By node.
    pub rows: BTreeMap<NodeId, f64>,
    /// The different values of a node's column.
    pub values: BTreeMap<(NodeId, usize), f64>,
}

/// By node: whether its rows lead only to a filter that is known to get hardly any. A rewrite keeps such a branch for the
/// rare version in which its short cut fails. It is estimated, and laid out, for that version.
pub(crate) fn reserves(graph: &Graph) -> Vec<bool> {
    let mut is_reserve = vec![true; graph.nodes.len()];
    graph.roots().into_iter().for_each(|root| is_reserve[root] = false);
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        is_reserve[id] |= matches!(&node.relation, Relation::Filter(_, it) if it.known_share() == Some(0.0));
        node.relation.inputs().into_iter().for_each(|input| is_reserve[input] &= is_reserve[id]);
    }
    is_reserve
}

impl Facts {
    /// The same graph, with the estimates that follow from `counts`.
    ///
    /// A count of no rows is not believed. It may be of a step that waits for the last iteration, and then has them all.
    pub fn counted(mut self, counts: &Counts) -> Self {
        if counts.is_empty() {
            return self;
        }
        self.is_counted = true;
        let (mut known, reserves) = (Known::default(), reserves(self.graph()));
        for (node, is_reserve) in reserves.into_iter().enumerate() {
            let count = counts.get(&self.names[node]);
            let is_input_counted = |input: &NodeId| counts.contains_key(&self.names[*input]);
            let is_unknown = !self.graph().nodes[node].relation.inputs().iter().any(is_input_counted);
            self.is_idle[node] = count.map_or(self.lacks_rows(node) || (is_reserve && is_unknown), |rows| *rows == 0);
            if let Some(rows) = count.filter(|rows| **rows > 0) {
                self.learn(&mut known, node, *rows as f64);
            }
        }
        // The work before the loop is done. With other estimates it might be cut in another way, and be done again.
        for (node, estimate) in estimates(&self.scoped, &self.limits, Outlook::Likely, &known).into_iter().enumerate() {
            if self.scoped.scopes[node] == Scope::EachVersion {
                self.estimates[node] = estimate;
            }
        }
        self
    }

    /// Whether a node has nothing to work on, as its inputs are idle.
    pub fn lacks_rows(&self, node: NodeId) -> bool {
        match &self.graph().nodes[node].relation {
            Relation::Union(inputs) => inputs.iter().all(|input| self.is_idle[*input]),
            relation => relation.inputs().into_iter().any(|input| self.is_idle[input]),
        }
    }

    /// The same, knowing how common a value can be in each column that is a copy of a sampled one.
    pub fn sampled(mut self, samples: &Samples) -> Self {
        for node in 0..self.names.len() {
            let share = |column: usize| match &self.graph().makers(node, column)[..] {
                _ if let Some(share) = samples.get(&(self.names[node], column)) => Some(*share),
                [(input, made)] => self.estimates[*input].commonest(made),
                _ => None,
            };
            let copied = match &self.graph().nodes[node].relation {
                Relation::Aggregate(_, aggregation) => aggregation.keys.len(),
                Relation::Window(input, _) => self.graph().width(*input),
                _ => self.graph().width(node),
            };
            self.estimates[node].commonest = (0..copied).map(share).collect();
        }
        self
    }

    /// A node's rows are also those of what it projects, and an aggregate's are the values of its key.
    fn learn(&self, known: &mut Known, mut node: NodeId, rows: f64) {
        let nodes = &self.graph().nodes;
        known.rows.insert(node, rows);
        while let Relation::Project(input, _) = nodes[node].relation {
            node = input;
            known.rows.insert(node, rows);
        }
        let Relation::Aggregate(input, aggregation) = &nodes[node].relation else { return };
        let [key] = &aggregation.keys[..] else { return };
        let mut column = key.as_column().map(|column| (*input, column));
        while let Some((node, at)) = column {
            known.values.insert((node, at), rows);
            column = match &nodes[node].relation {
                Relation::Project(input, exprs) => exprs[at].as_column().map(|at| (*input, at)),
                _ => None,
            };
        }
    }
}
