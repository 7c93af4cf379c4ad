//! Where each row of a hashed edge goes.

use baton_columns::{Batch, Int, hash_rows, shard_of, with_ints};
use baton_plan::{EdgeId, Operator, Pipe, Plan, Route};

use crate::lane::Downstream;

/// The rule by which an edge gives each row a destination.
pub(crate) struct Routing {
    edge: EdgeId,
    /// The columns that decide.
    pub(super) key: Vec<usize>,
    /// Whether that is the last column, which names the worker and is not sent. Otherwise the key is hashed.
    pub(super) is_answer: bool,
    /// How many shards there are, or workers that may have asked.
    pub(super) count: usize,
}

impl Routing {
    /// For rows of so many columns, unless they all go to the same places.
    pub fn new(plan: &Plan, edge: EdgeId, width: usize) -> Option<Self> {
        match &plan.edges[edge].route {
            Route::Hash(key) | Route::Ask(key) | Route::Combine(key) => {
                Some(Self { edge, key: key.clone(), is_answer: false, count: plan.sizing.shards })
            }
            Route::Answer => Some(Self { edge, key: vec![width - 1], is_answer: true, count: plan.sizing.workers }),
            Route::Local | Route::Broadcast | Route::Coordinator | Route::Machines | Route::Neighbours => None,
        }
    }

    /// The first routing that rows will meet among `pipes` and their readers, in terms of some earlier columns.
    /// `origins` has the earlier column behind each input column.
    pub fn ahead(plan: &Plan, pipes: &[Pipe], origins: &[Option<usize>]) -> Option<Self> {
        let origin = |column: usize| *origins.get(column)?;
        pipes.iter().find_map(|pipe| match &pipe.operator {
            Operator::Send(edge) if pipe.reuse.has_fixed_keys => {
                let routing = Self::new(plan, *edge, pipe.schema.fields().len())?;
                Some(Self { key: routing.key.iter().map(|&column| origin(column)).collect::<Option<_>>()?, ..routing })
            }
            Operator::Join(..) | Operator::Filter(_) | Operator::UnlessLast => {
                Self::ahead(plan, &pipe.readers, origins)
            }
            Operator::Project(values) => {
                let origins: Vec<_> = values.iter().map(|value| origin(value.as_column()?)).collect();
                Self::ahead(plan, &pipe.readers, &origins)
            }
            _ => None,
        })
    }

    /// About how many destinations the lane has.
    pub fn destinations(&self, next: &Downstream) -> usize {
        next.destinations(self.edge).map_or(self.count, |destinations| destinations.count)
    }

    /// Whether few rows travel in one bundle for all destinations. That is cheaper than a small piece for each.
    pub fn has_bundles(&self, next: &Downstream) -> bool {
        next.bundle_bytes(self.edge).is_some()
    }

    /// The destination of each row, which before the loop may be [`super::Destinations::NOWHERE`].
    pub fn targets(&self, batch: &Batch, next: &Downstream) -> Vec<u32> {
        let key = batch.project(&self.key);
        if self.is_answer {
            let askers = key.column(0).ints().expect("an asker is an integer");
            return with_ints!(askers, |askers| askers.iter().map(|asker| asker.wide() as u32).collect());
        }
        let shards = hash_rows(key.columns(), key.rows()).into_iter().map(|hash| shard_of(hash, self.count));
        match next.destinations(self.edge) {
            Some(destinations) => shards.map(|shard| destinations.of_shard[shard]).collect(),
            None => shards.map(|shard| shard as u32).collect(),
        }
    }

    /// The columns that are sent.
    pub(super) fn sent(&self, batch: Batch) -> Batch {
        if self.is_answer { batch.project(&Vec::from_iter(0..batch.columns().len() - 1)) } else { batch }
    }
}
