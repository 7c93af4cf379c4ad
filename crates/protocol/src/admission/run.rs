//! What the scheduler knows of one run.

use std::time::Duration;

use super::{Awaited, Demand, Placement, occupancy::cache_keys, queue::Obstacle};
use crate::{Digest, Epoch};

#[derive(Debug)]
pub(super) struct Run {
    pub epoch: Epoch,
    pub from: String,
    pub demand: Demand,
    /// When it joined the queue.
    pub arrived: Duration,
    /// The same, or when its analyst was last admitted on a promise.
    pub in_line_since: Duration,
    pub backlog: Duration,
    pub heard_at: Duration,
    pub is_reported_silent: bool,
    pub state: State,
}

#[derive(Debug)]
pub(super) enum State {
    /// With nothing, until the queue has been gone through.
    Waiting(Option<Wait>),
    Admitted(Reservation),
}

#[derive(Debug)]
pub(super) struct Wait {
    pub place: usize,
    pub obstacle: Obstacle,
    pub ends_in: Duration,
}

#[derive(Debug)]
pub(super) struct Reservation {
    pub placement: Placement,
    pub coordinator: String,
    pub cache_keys: [Digest; 2],
    pub since: Duration,
    /// The epoch that this scheduler has let begin.
    pub admitted_in: Option<Epoch>,
    /// The work before its loop, as guessed when it came.
    pub preparing: Duration,
    pub prepared_at: Option<Duration>,
    pub awaits: Awaited,
    pub awaits_since: Duration,
    /// See [`Outlook::delay`](super::Outlook::delay).
    pub delay: Duration,
    pub must_yield: bool,
    /// Since when another run has been waiting for it to yield.
    pub asked_at: Option<Duration>,
}

impl Run {
    pub fn reservation(&self) -> Option<&Reservation> {
        if let State::Admitted(reservation) = &self.state { Some(reservation) } else { None }
    }

    pub fn wait(&self) -> Option<&Wait> {
        if let State::Waiting(wait) = &self.state { wait.as_ref() } else { None }
    }

    pub fn lacks_room(&self) -> bool {
        self.wait().is_some_and(|wait| matches!(wait.obstacle, Obstacle::Memory { .. }))
    }

    /// Whether it waits for the tables of the run with this id.
    pub fn waits_for(&self, id: &str) -> bool {
        self.wait().is_some_and(|wait| matches!(&wait.obstacle, Obstacle::Preparing(preparer) if preparer == id))
    }
}

impl Reservation {
    pub fn new(now: Duration, demand: &Demand, placement: Placement, coordinator: String) -> Self {
        Self {
            cache_keys: cache_keys(demand, &placement),
            placement,
            coordinator,
            since: now,
            admitted_in: None,
            preparing: demand.work.preparing,
            prepared_at: None,
            awaits: Awaited::Processor,
            awaits_since: now,
            delay: Duration::ZERO,
            must_yield: false,
            asked_at: None,
        }
    }
}
