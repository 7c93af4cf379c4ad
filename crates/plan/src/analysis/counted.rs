//! Puts counted rows in the place of guessed ones.

use std::collections::BTreeMap;

use super::{
    Facts,
    estimate::{Outlook, estimates},
};
use crate::{NodeId, Relation, Scope, revision::Counts};

/// What need not be guessed.
#[derive(Default)]
pub(super) struct Known {
    /// By node.
    pub rows: BTreeMap<NodeId, f64>,
    /// The different values of a node's column.
    pub values: BTreeMap<(NodeId, usize), f64>,
}

impl Facts {
    /// The same graph, with the estimates that follow from `counts`.
    ///
    /// A count of no rows is not believed. It may be of a step that waits for the last iteration, and then has them all.
    pub fn counted(mut self, counts: &Counts) -> Self {
        if counts.is_empty() {
            return self;
        }
        let mut known = Known::default();
        for node in 0..self.names.len() {
            let count = counts.get(&self.names[node]);
            let inputs = self.graph().nodes[node].relation.inputs();
            self.is_idle[node] = count.map_or(inputs.iter().any(|input| self.is_idle[*input]), |rows| *rows == 0);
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
