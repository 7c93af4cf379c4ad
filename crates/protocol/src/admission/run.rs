//! What the scheduler knows of one run.

use std::time::Duration;

use super::{Demand, Horizon, Placement, Work, occupancy::cache_keys, queue::Obstacle};
use crate::{Digest, Epoch};

/// A run need not yield until it has run this many times as long as it prepared, as it may have to prepare again.
const WORTH_PREPARING: u32 = 4;
/// A run that has less than a turn's work left may stay for so many, as it would come back to nothing.
const TURNS_TO_END: u32 = 3;
/// A run yields only once it has saved something. One that has not, after so many turns, is no longer waited for.
const TURNS_TO_OVERSTAY: u32 = 10;
/// A run is brief if it takes less than this part of a turn.
const BRIEF_DIVISOR: u32 = 10;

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
    pub prepared_at: Option<Duration>,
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

    /// How long it waits for room before another must yield: a turn, or less if it is brief. A stream never is. One with priority does not wait.
    pub fn patience(&self, turn: Duration) -> Duration {
        let Demand { work, workers, has_priority, .. } = &self.demand;
        if *has_priority {
            Duration::ZERO
        } else if work.horizon == Horizon::Batch {
            turn
        } else {
            turn.min(work.time_on(*workers) * BRIEF_DIVISOR)
        }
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
            prepared_at: None,
            delay: Duration::ZERO,
            must_yield: false,
            asked_at: None,
        }
    }

    /// Whether it has long been unable to yield: in its first epoch, or in a later one that gets nowhere.
    pub fn has_overstayed(&self, now: Duration, turn: Duration) -> bool {
        let since = if self.prepared_at.is_none() { Some(self.since) } else { self.asked_at };
        since.is_some_and(|since| now >= since + TURNS_TO_OVERSTAY * turn)
    }

    pub fn has_had_its_turn(&self, now: Duration, turn: Duration, work: Work) -> bool {
        let is_about_to_end = work.horizon == Horizon::LastIteration && work.time_on(self.placement.len()) < turn;
        let turn = if is_about_to_end { TURNS_TO_END * turn } else { turn };
        self.prepared_at.is_some_and(|at| now >= at + turn.max(WORTH_PREPARING * (at - self.since)))
    }
}
