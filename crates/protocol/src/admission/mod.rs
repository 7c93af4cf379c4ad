//! Which runs start now, on which workers, and which wait.
//!
//! One worker at a time is the **scheduler**. Whoever would coordinate a new run applies to it, and gets a
//! **reservation** on a **placement** of workers, or a place in the queue. The scheduler keeps nothing on disk and
//! nothing in the catalog: every applicant and every coordinator repeats itself each second, and is forgotten when it
//! stops. So no crash can leak a reservation, and a new scheduler knows all that the old one did within seconds. The
//! runs' records tell it whom to wait for (`reconciliation`). Two
//! schedulers at once admit too much, which costs time and nothing else.
//!
//! All runs are in one order, by their **backlogs** (`queue`). Memory decides which are admitted (`pass`), and for wide ones also how many
//! there are (`crowding`). Whatever has memory takes turns (`turns`). The workers give their threads and their network to the admitted ones in that same order.

mod crowding;
mod fit;
mod occupancy;
mod pass;
mod placements;
mod queue;
mod readers;
mod reconciliation;
mod run;
mod scheduler;
mod speed_probes;
#[cfg(test)]
mod tests;
mod turns;
mod work;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::{
    fit::{Capacity, Fit},
    placements::WorkerRing,
    scheduler::Scheduler,
    work::{Horizon, Work},
};
use crate::{Digest, Epoch, checkpoint::RunKey};

/// Applicants and coordinators repeat themselves at least this often.
pub const RENEWAL_GAP: Duration = Duration::from_secs(1);

/// They pause this long after a scheduler that does not answer.
pub const RETRY_GAP: Duration = Duration::from_millis(10);

/// From this size on, a fleet has workers enough to pass over slow ones.
pub const CHOOSY_FROM_WORKERS: usize = 16;

/// A run with priority ranks as if it had this part of its work left. So even a giant goes before all but the shortest runs.
const PRIORITY_DIVISOR: u32 = 1000;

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
    /// What it has left to do.
    #[serde(default)]
    pub work: Work,
    /// What its loop has been seen to take on all workers together, with a margin.
    #[serde(default)]
    pub measured_bytes: Option<u64>,
    /// Whether an admin has let it go before other runs.
    #[serde(default)]
    pub has_priority: bool,
    /// Whether it may get [fewer workers](Self::width_in_a_crowd). It may not if somebody has chosen their number.
    #[serde(default)]
    pub may_narrow: bool,
    /// See there.
    #[serde(default)]
    pub kind: Kind,
}

/// What asks for a place, and so what it loses when it gives that up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// It goes on from its last saved version.
    #[default]
    Run,
    /// It begins again, unless its answer is computed.
    Query,
    /// It has begun again once, and now keeps its place until its answer is computed.
    RepeatedQuery,
}

impl Demand {
    /// The work that its place among the runs goes by.
    pub fn ranked_work(&self) -> Duration {
        if self.has_priority { self.work.total() / PRIORITY_DIVISOR } else { self.work.total() }
    }
}

/// The names of a run's workers, in order.
pub type Placement = Vec<String>;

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
        /// See there.
        #[serde(default)]
        awaits: Awaited,
    },
}

/// What an admitted run needs in order to get on. With anything but the first it has no use for its workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaited {
    /// Only its workers' time.
    #[default]
    Processor,
    /// Bytes of an input, of which none have come for a while.
    Store,
    /// Its stream's next batch.
    Batch,
    /// Its client's answer.
    Client,
    /// Someone to read the query's answer.
    Reader,
    /// Something of its own that is lost: an input to refresh, an answer's file, or the files to begin with.
    Mending,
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
    Stay(Outlook),
}

/// What an admitted run is told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    /// So many runs have a reservation.
    pub admitted: usize,
    /// Another run needs its memory, and it has had its turn or should not have begun: it should go back to the queue.
    pub must_yield: bool,
    /// The work that is left of it, and of its analyst's shorter runs. Workers serve the least first.
    pub backlog: Duration,
    /// For how long the runs before it will keep one of its workers busy.
    pub delay: Duration,
}

/// Where a run stands in the queue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Its id.
    pub id: String,
    /// From 1.
    pub place: usize,
    /// What it is waiting for, in words for its analyst.
    pub reason: String,
    /// The id of the run that the reason ends with. Not everyone who may read the reason may know of that run.
    #[serde(default)]
    pub behind: Option<String>,
    /// What it has to do.
    pub work: Work,
    /// How long it is expected to wait and then to take.
    pub ends_in: Duration,
}

/// The sizes that a scheduler goes by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Policy {
    /// An operator's limit on the large runs that a worker takes at once. Each then counts for more memory.
    pub large_runs: Option<usize>,
    /// For that limit, a run is large if its tables take more than this.
    pub small_bytes: u64,
    /// After this long a run must give its memory to one that has waited as long. One that is dear to begin again gets longer.
    pub turn: Duration,
}

impl Default for Policy {
    fn default() -> Self {
        Self { large_runs: None, small_bytes: 64 << 20, turn: Duration::from_secs(30) }
    }
}
