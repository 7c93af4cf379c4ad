//! What a worker can tell its operator of itself, at once and without asking anyone.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use baton_protocol::{record::RunRecord, view::Phase};

use crate::Worker;

/// See the module. Counts are since the process began.
#[derive(Clone, Debug)]
pub struct Vitals {
    /// Its name.
    pub name: String,
    /// Its machine's label.
    pub machine: String,
    /// Whether the catalog has listed it.
    pub has_joined: bool,
    /// Whether it has been asked to hand over.
    pub is_draining: bool,
    /// The runs that it works on.
    pub shares: usize,
    /// Its memory budget.
    pub memory_bytes: u64,
    /// The part of that which is for rows at rest.
    pub table_bytes: u64,
    /// How much of that part is taken.
    pub held_bytes: u64,
    /// The rows that have gone to disk for lack of room, by their size in memory.
    pub spilled_bytes: u64,
    /// The versions that it has saved, as a lead.
    pub saved_versions: u64,
    /// The epochs that it has begun, but for each run's first: after a failure, a pause or a change of crew.
    pub later_epochs: u64,
}

/// Logs and counts what this worker's writes have done to runs. Each write is one worker's, so a fleet's counts add up.
#[derive(Default)]
pub(crate) struct Chronicle {
    saved_versions: AtomicU64,
    later_epochs: AtomicU64,
}

impl Chronicle {
    pub fn note(&self, before: Option<&RunRecord>, now: &RunRecord) {
        let (run, owner, saved) = (&now.run.id, &now.facts.owner, now.saved_version());
        let Some(before) = before.filter(|before| before.run == now.run) else {
            return tracing::info!(run, owner, workflow = now.facts.name, "a run is accepted");
        };
        self.saved_versions.fetch_add(saved.saturating_sub(before.saved_version()), Relaxed);
        self.later_epochs.fetch_add((before.epoch > 0 && now.epoch > before.epoch).into(), Relaxed);
        if now.phase != before.phase || (now.phase == Phase::Paused && now.reason != before.reason) {
            tracing::info!(run, owner, saved, phase = now.phase.name(), reason = now.reason, "a run's phase changes");
        }
    }
}

impl Worker {
    /// See [`Vitals`].
    pub fn vitals(&self) -> Vitals {
        let (node, chronicle) = (&self.0, &self.0.registry.chronicle);
        Vitals {
            name: node.config.name.clone(),
            machine: node.config.machine.clone(),
            has_joined: node.is_registered.peek(|is_registered| *is_registered),
            is_draining: node.fleet.is_draining(),
            shares: node.shares.lock().len(),
            memory_bytes: node.config.memory_bytes,
            table_bytes: node.memory.table_bytes(),
            held_bytes: node.memory.held_bytes(),
            spilled_bytes: node.memory.spilled_bytes.load(Relaxed),
            saved_versions: chronicle.saved_versions.load(Relaxed),
            later_epochs: chronicle.later_epochs.load(Relaxed),
        }
    }
}
