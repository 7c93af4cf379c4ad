//! What a worker does once it has passed its budget, in spite of all counts and claims. See [`baton_sandbox::Account`].

use std::sync::Arc;

use baton_sandbox::{Guarded, start_guard};

use crate::Executors;

/// What a worker may have beyond its budget, for its code and its connections.
const OWN_BYTES: u64 = 96 << 20;
/// Shedding unmaps the program, so rows can take its place, and stopping a run maps much of it again. This is kept free for that.
const STOPPING_BYTES: u64 = 12 << 20;
/// But no more than this part of a budget, as a tiny one has no room to spare.
const STOPPING_DIVISOR: u64 = 8;

struct Worker(Arc<Executors>);

/// Does nothing where the system does not tell the process's size, as in the simulator.
pub(crate) fn guard(executors: &Arc<Executors>) {
    let budget_bytes = executors.memory.budget_bytes;
    let limit_bytes = budget_bytes.saturating_add(OWN_BYTES) - STOPPING_BYTES.min(budget_bytes / STOPPING_DIVISOR);
    if executors.host.runtime.resident_bytes().is_some()
        && let Err(error) = start_guard(Worker(executors.clone()), limit_bytes as usize)
    {
        tracing::warn!(%error, "this worker cannot shed its caches when it passes its budget");
    }
}

impl Guarded for Worker {
    fn resident_bytes(&self) -> usize {
        self.0.host.runtime.resident_bytes().unwrap_or(0) as usize
    }

    fn shed(&self, wanted_bytes: usize) {
        self.0.memory.shed(wanted_bytes as u64);
    }

    fn reason(&self, bytes: usize) -> String {
        self.0.memory.lack_of_room(bytes as u64, &self.0.fleet.me.name)
    }
}
