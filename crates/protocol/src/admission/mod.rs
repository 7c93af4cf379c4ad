//! Which runs start now, on which workers, and which wait.
//!
//! One worker at a time is the **scheduler**. Whoever would coordinate a new run applies to it, and gets a
//! **reservation** on a **placement** of workers, or a place in the queue. The scheduler keeps nothing on disk and
//! nothing in the catalog: every applicant and every coordinator repeats itself each second, and is forgotten when it
//! stops. So no crash can leak a reservation, and a new scheduler knows all that the old one did within seconds. The
//! runs' records tell it whom to wait for (`reconciliation`). Two
//! schedulers at once admit too much, which costs time and nothing else.

mod occupancy;
mod placements;
mod queue;
mod reconciliation;
mod run;
mod scheduler;
mod speed_probes;
#[cfg(test)]
mod tests;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::{placements::WorkerRing, scheduler::Scheduler};
use crate::{Digest, Epoch, checkpoint::RunKey};

/// Applicants and coordinators repeat themselves at least this often.
pub const RENEWAL_GAP: Duration = Duration::from_secs(1);

/// They pause this long after a scheduler that does not answer. So a run that has waited as long has applied before.
pub const RETRY_GAP: Duration = Duration::from_millis(10);

/// From this size on, a fleet has workers enough to keep some for small runs, and to pass over slow ones.
pub const CHOOSY_FROM_WORKERS: usize = 16;

/// What a run needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// Who submitted it.
    pub analyst: String,
    /// Stands for its largest input. Runs over the same data get the same placements.
    pub data: Digest,
    /// Stands for the tables that it prepares. Runs that have the same ones, on one placement, share them.
    pub tables: Digest,
    /// A guess at the size of those tables, on all workers together.
    pub bytes: u64,
    /// How many workers it would like.
    pub workers: usize,
    /// How many it makes do with in a crowded fleet. On fewer it takes longer, but far less of the fleet's time.
    pub lean_workers: usize,
}

/// The workers that a run is given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Their names, in order.
    pub workers: Vec<String>,
    /// Whether they are fewer than it would like because the fleet is crowded, so that it must not look for more.
    pub is_lean: bool,
}

/// Asks for a reservation, or to keep one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    /// For which run.
    pub run: RunKey,
    /// The epoch that is running, or that would begin. What is said of an earlier one is out of date.
    pub epoch: Epoch,
    /// The worker that applies.
    pub from: String,
    /// See there.
    pub demand: Demand,
    /// See there.
    pub standing: Standing,
}

/// How far a run has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It has waited so long. A new scheduler puts the queue in order by this.
    Waiting(Duration),
    /// It runs on these workers, whatever any scheduler has said: recovery does not queue.
    Running {
        /// See there.
        placement: Placement,
        /// Whether its tables are made.
        is_prepared: bool,
        /// Whether at its pace it is within a few turns of its end.
        ends_soon: bool,
    },
}

/// The answer to an [`Application`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Not yet.
    Wait,
    /// Begin.
    Go {
        /// See there.
        placement: Placement,
        /// The one of them that should coordinate.
        coordinator: String,
    },
    /// Go on.
    Stay {
        /// So many runs have a reservation.
        admitted: usize,
        /// It has had its turn, and another run needs its memory, or it could be wider: it should go back to the queue.
        must_yield: bool,
    },
}

/// Where a run stands in the queue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Its id.
    pub id: String,
    /// From 1. Small runs have a queue of their own.
    pub place: usize,
    /// What it is waiting for, in words for its analyst.
    pub reason: String,
}

/// The sizes that a scheduler goes by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Policy {
    /// A run whose tables take no more is small. Small runs never wait for large ones, nor large for small.
    pub small_bytes: u64,
    /// How many small runs a worker takes at once.
    pub small_slots: usize,
    /// How many large ones. A few fill each other's waits; more only make all of them end late.
    pub large_slots: usize,
    /// After this long a run holds no slot, unless it ends soon; and must give its memory to one that has waited as
    /// long.
    pub turn: Duration,
}

impl Default for Policy {
    fn default() -> Self {
        Self { small_bytes: 64 << 20, small_slots: 16, large_slots: 3, turn: Duration::from_secs(30) }
    }
}
