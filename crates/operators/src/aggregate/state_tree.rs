//! An aggregate of any runs of a list, from a binary tree of states. States merge exactly, so it is that of their rows.

use std::ops::Range;

use baton_columns::{Column, Kernels, Selection};
use baton_functions::Grouping;
use baton_plan::AggregateCall;

use super::Call;
use crate::Result;

pub(crate) struct StateTree {
    call: AggregateCall,
    kernels: Kernels,
    /// The states of the leaves, then of each two of those, and so on.
    levels: Vec<Vec<Column>>,
}

impl StateTree {
    /// `call` is not `DISTINCT`.
    pub fn new(call: &AggregateCall, leaves: Vec<Column>, kernels: Kernels) -> Result<Self> {
        let mut levels = vec![leaves];
        while let Some(nodes) = levels.last().filter(|nodes| nodes[0].rows() > 1) {
            let (rows, count) = (nodes[0].rows() as u32, nodes[0].rows().div_ceil(2));
            let mut parents = Call::new(call, count, kernels);
            parents.merge(&Grouping::Ids((0..rows).map(|node| node / 2).collect()), count, nodes)?;
            levels.push(parents.into_state()?);
        }
        Ok(Self { call: call.clone(), kernels, levels })
    }

    /// A group for each run of leaves.
    pub fn merged(&self, cover: &Cover) -> Result<Call> {
        let mut totals = Call::new(&self.call, cover.runs, self.kernels);
        for ((runs, nodes), states) in cover.levels.iter().zip(&self.levels).filter(|(it, _)| it.1.rows() > 0) {
            totals.merge(runs, cover.runs, &Vec::from_iter(states.iter().map(|column| column.take(nodes))))?;
        }
        Ok(totals)
    }
}

/// The nodes that make up some runs of leaves. Each run has at most two in a level.
pub(crate) struct Cover {
    runs: usize,
    /// Nodes, each with its run.
    levels: Vec<(Grouping, Selection)>,
}

impl Cover {
    pub fn new(runs: &[Range<u32>]) -> Self {
        let numbered = runs.iter().zip(0u32..).filter(|(run, _)| !run.is_empty());
        let (mut open, mut levels) = (Vec::from_iter(numbered.map(|(run, id)| (id, run.start, run.end))), Vec::new());
        while !open.is_empty() {
            // Each is written, and is kept by counting it: whether an edge is odd cannot be predicted.
            let (mut ids, mut nodes) = (vec![0; 2 * open.len()], vec![0; 2 * open.len()]);
            let (mut found, mut left) = (0, 0);
            for at in 0..open.len() {
                let (id, start, end) = open[at];
                for (edge, node) in [(start, start), (end, end - 1)] {
                    (ids[found], nodes[found]) = (id, node);
                    found += edge as usize % 2;
                }
                open[left] = (id, start.div_ceil(2), end / 2);
                left += usize::from(start.div_ceil(2) < end / 2);
            }
            ids.truncate(found);
            nodes.truncate(found);
            open.truncate(left);
            levels.push((Grouping::Ids(ids), Selection::new(nodes)));
        }
        Self { runs: runs.len(), levels }
    }
}
