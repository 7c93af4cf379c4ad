//! Who has last worked on which split. A worker keeps the rows that it has given away in its cache, and may have others on
//! its disk, so what it holds does not tell.

use std::collections::BTreeMap;

use baton_protocol::Rank;
use baton_runtime::{Executor, Key};

use crate::{work_stealing::SplitPool, worker_group::names};

/// See the module.
#[derive(Default)]
pub(crate) struct Keepers {
    pub names: Vec<String>,
    pub ranks: BTreeMap<Key, Rank>,
}

impl Keepers {
    /// Those of an epoch, for the tables that its loop reads.
    pub fn in_epoch(Executor { plan, start, .. }: &Executor, split_pool: &SplitPool) -> Self {
        let owned = split_pool.owned(&Vec::from_iter(plan.tables_read_in_loop())).into_iter().flatten();
        let ranks =
            owned.flat_map(|(rank, keys, _)| keys.into_iter().map(move |it| (Key::split(plan, it.0, it.1), rank)));
        Self { names: names(&start.worker_group), ranks: ranks.collect() }
    }

    pub fn of(&self, split: Key) -> Option<&str> {
        Some(&self.names[*self.ranks.get(&split)?])
    }
}
