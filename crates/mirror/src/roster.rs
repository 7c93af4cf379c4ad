//! Which disks count.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

/// By default one machine in so many is a spare.
const MACHINES_PER_SPARE: usize = 20;

/// How many of a cluster's `machines` are spare: `f`. The operator's `wish` is cut so that `f + 2` are left once `f` are dead.
pub fn spare_machines(machines: usize, wish: Option<usize>) -> usize {
    wish.unwrap_or((machines / MACHINES_PER_SPARE).max(1)).min(machines.saturating_sub(2) / 2)
}

/// Two or more machines, the workers that are their mirrors, and how many of the machines are spare.
///
/// Any mirror of a machine may sync a batch for it. The others know nothing of that, so an opening must hear them all.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Roster<N: Ord> {
    /// Each one's machine.
    mirrors: Arc<BTreeMap<N, N>>,
    spares: usize,
}

impl<N: Clone + Ord> Roster<N> {
    /// From pairs of a machine and a worker, each of which is a mirror. There is none of one machine.
    pub fn of_all(workers: impl IntoIterator<Item = (N, N)>, wish: Option<usize>) -> Option<Self> {
        let mirrors = BTreeMap::from_iter(workers.into_iter().map(|(machine, worker)| (worker, machine)));
        let machines = BTreeSet::from_iter(mirrors.values()).len();
        (machines >= 2).then(|| Self { mirrors: Arc::new(mirrors), spares: spare_machines(machines, wish) })
    }

    /// The same, with only the last worker of each machine.
    pub fn new(workers: impl IntoIterator<Item = (N, N)>, wish: Option<usize>) -> Option<Self> {
        Self::of_all(BTreeMap::from_iter(workers), wish)
    }

    /// The same, but a machine keeps its mirror if that is among the `workers`.
    pub fn successor(&self, workers: impl IntoIterator<Item = (N, N)>, wish: Option<usize>) -> Option<Self> {
        let (kept, others): (Vec<_>, Vec<_>) =
            workers.into_iter().partition(|(machine, worker)| self.machine_of(worker) == Some(machine));
        Self::new(others.into_iter().chain(kept), wish)
    }

    /// The workers that it names.
    pub fn mirrors(&self) -> impl Iterator<Item = &N> {
        self.mirrors.keys()
    }

    /// Where this worker is, if it is a mirror.
    pub fn machine_of(&self, worker: &N) -> Option<&N> {
        self.mirrors.get(worker)
    }

    /// How many machines have such a mirror.
    pub fn machines_with(&self, is_such: impl Fn(&N) -> bool) -> usize {
        BTreeSet::from_iter(self.mirrors.iter().filter(|(mirror, _)| is_such(mirror)).map(|(_, machine)| machine)).len()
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
