//! What an epoch's workers have long been waiting for. That is the run's reason only while it saves nothing.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::{Rank, Version};
use baton_runtime::Hindrance;
use tokio::time::Instant;

const STANDSTILL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Hindrances {
    reported: BTreeMap<Rank, Hindrance>,
    /// The newest saved version, and when that was first seen.
    saved: Option<(Version, Instant)>,
    /// When a worker last asked for more to read.
    has_read_at: Option<Instant>,
}

impl Hindrances {
    pub fn note(&mut self, reporter: Rank, hindrance: Option<Hindrance>) {
        match hindrance {
            Some(hindrance) => self.reported.insert(reporter, hindrance),
            None => self.reported.remove(&reporter),
        };
    }

    pub fn note_reading(&mut self) {
        self.has_read_at = Some(Instant::now());
    }

    /// Whether such a run only waits for an input, and its reading gets nowhere.
    pub fn lacks_input(&mut self, saved: Version) -> bool {
        self.worst(saved).is_some_and(|it| !it.is_pause) && self.has_read_at.is_none_or(|at| at.elapsed() >= STANDSTILL)
    }

    /// Why a run that has `saved` so many versions stands still, if it does.
    pub fn worst(&mut self, saved: Version) -> Option<Hindrance> {
        self.saved.take_if(|(before, _)| *before != saved);
        let (_, since) = self.saved.get_or_insert_with(|| (saved, Instant::now()));
        self.reported.values().min_by_key(|it| !it.is_pause).filter(|_| since.elapsed() >= STANDSTILL).cloned()
    }
}
