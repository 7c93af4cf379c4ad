//! A second copy of the operators on the way to an aggregate, which can look rows up in the tables of any version.

use std::sync::Arc;

use baton_columns::Batch;
use parking_lot::Mutex;

use super::spec::{IncrementalSpec, Step};
use crate::{
    Result,
    join::Index,
    lane::{Downstream, Node, Operation, Readers},
    rowwise::{Filter, Pass, Project},
};

pub(super) struct Chain {
    readers: Readers,
    arrived: Arc<Mutex<Vec<Batch>>>,
    /// The rows into and out of each operator so far. The lane's own figures do not have them.
    pub counts: Vec<[u64; 2]>,
}

/// Stands where the aggregate is.
struct Tap(Arc<Mutex<Vec<Batch>>>);

impl Operation for Tap {
    fn push(&mut self, batch: Batch, _: &mut Downstream) -> Result<()> {
        self.0.lock().push(batch);
        Ok(())
    }
}

impl Chain {
    /// `path` leads to the lane's own aggregate. `tables` has one for each of the spec's look-ups.
    pub fn new(spec: &IncrementalSpec, path: &[usize], tables: &[Arc<Index>], source: &Downstream) -> Self {
        let (arrived, own) = (Arc::<Mutex<Vec<Batch>>>::default(), source.nodes_along(path));
        let mut readers = Readers::default();
        for (at, own) in own.into_iter().enumerate().rev() {
            let operation: Box<dyn Operation> = match spec.steps.get(at) {
                Some(Step::Project(values)) => Box::new(Project(values.clone())),
                Some(Step::Filter(condition)) => Box::new(Filter(condition.clone())),
                Some(&Step::Join(lookup)) => spec.lookups[lookup].join.start_with(tables[lookup].clone()),
                Some(Step::Pass) => Box::new(Pass),
                None => Box::new(Tap(arrived.clone())),
            };
            readers = Readers { nodes: vec![Node::like(own, operation, readers)], coalescer: None };
        }
        Self { readers, arrived, counts: vec![[0; 2]; path.len()] }
    }

    /// What the aggregate would get of these rows of the source: at most one row for each.
    pub fn run(&mut self, spec: &IncrementalSpec, rows: Batch, source: &mut Downstream) -> Result<Vec<Batch>> {
        let own = Vec::from_iter(spec.positions.iter().map(|&position| source.replace_count(position, [0; 2])));
        source.divert(&mut self.readers, rows)?;
        for ((&position, own), counts) in spec.positions.iter().zip(own).zip(&mut self.counts) {
            let [rows_in, rows_out] = source.replace_count(position, own);
            *counts = [counts[0] + rows_in, counts[1] + rows_out];
        }
        Ok(std::mem::take(&mut self.arrived.lock()))
    }
}
