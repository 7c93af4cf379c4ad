//! Which disks count.

use std::{collections::BTreeMap, sync::Arc};

/// By default one machine in so many is a spare.
const MACHINES_PER_SPARE: usize = 20;

/// Two or more machines, each with the one worker that is its mirror, and how many of them are spare.
///
/// It names the worker because the others on that machine know nothing of what the mirror has synced.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Roster<N> {
    mirrors: Arc<BTreeMap<N, N>>,
    spares: usize,
}

impl<N: Clone + Ord> Roster<N> {
    /// From pairs of a machine and a worker, of which the last for each machine counts. There is none of one machine.
    ///
    /// `spares` is the operator's wish. It is cut so that `f + 2` machines are left to confirm once `f` are dead.
    pub fn new(workers: impl IntoIterator<Item = (N, N)>, spares: Option<usize>) -> Option<Self> {
        let mirrors = BTreeMap::from_iter(workers);
        let most_spares = mirrors.len().checked_sub(2)? / 2;
        let spares = spares.unwrap_or((mirrors.len() / MACHINES_PER_SPARE).max(1)).min(most_spares);
        Some(Self { mirrors: Arc::new(mirrors), spares })
    }

    /// The same, but a machine keeps its mirror if that is among the `workers`.
    pub fn successor(&self, workers: impl IntoIterator<Item = (N, N)>, spares: Option<usize>) -> Option<Self> {
        let (kept, others): (Vec<_>, Vec<_>) =
            workers.into_iter().partition(|(machine, worker)| self.mirrors.get(machine) == Some(worker));
        Self::new(others.into_iter().chain(kept), spares)
    }

    /// The workers that it names.
    pub fn mirrors(&self) -> impl Iterator<Item = &N> {
        self.mirrors.values()
    }

    /// How many machines an opening can do without: `f`.
    pub fn spares(&self) -> usize {
        self.spares
    }

    /// How many machines must have a batch. `f` may be unheard at the next opening, and one may have an old disk.
    pub fn copies(&self) -> usize {
        self.spares + 2
    }
}
