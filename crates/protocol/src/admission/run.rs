//! What the scheduler knows of one run.

use std::time::Duration;

use super::{Demand, Placement, occupancy::tables_on, queue::Obstacle};
use crate::{Digest, Epoch};

/// A run need not yield until it has run this many times as long as it prepared, as it may have to prepare again.
const WORTH_PREPARING: u32 = 4;
/// A run yields only once it has saved something. One that has not, after so many turns, is no longer waited for.
pub(super) const TURNS_TO_OVERSTAY: u32 = 10;

#[derive(Debug)]
pub(super) struct Run {
    pub epoch: Epoch,
    pub from: String,
    pub demand: Demand,
    pub heard_at: Duration,
    pub is_reported_silent: bool,
    pub state: State,
}

#[derive(Debug)]
pub(super) enum State {
    Waiting { arrived: Duration, place: Option<(usize, Obstacle)> },
    Admitted(Reservation),
}

#[derive(Debug)]
pub(super) struct Reservation {
    pub placement: Placement,
    pub coordinator: String,
    pub tables: Digest,
    pub since: Duration,
    pub prepared_at: Option<Duration>,
    /// Whether it had to make its tables.
    pub is_cold: bool,
    pub ends_soon: bool,
    pub must_yield: bool,
    /// Since when another run has been waiting for it to yield.
    pub asked_at: Option<Duration>,
}

impl Run {
    pub fn reservation(&self) -> Option<&Reservation> {
        if let State::Admitted(reservation) = &self.state { Some(reservation) } else { None }
    }

    pub fn arrived(&self) -> Option<Duration> {
        if let State::Waiting { arrived, .. } = self.state { Some(arrived) } else { None }
    }
}

impl Reservation {
    pub fn new(now: Duration, demand: &Demand, placement: Placement, coordinator: String) -> Self {
        Self {
            tables: tables_on(demand, &placement.workers),
            placement,
            coordinator,
            since: now,
            prepared_at: None,
            is_cold: true,
            ends_soon: false,
            must_yield: false,
            asked_at: None,
        }
    }

    /// Whether it has long been unable to yield: in its first epoch, or in a later one that gets nowhere.
    pub fn has_overstayed(&self, now: Duration, turn: Duration) -> bool {
        let since = if self.prepared_at.is_none() { Some(self.since) } else { self.asked_at };
        since.is_some_and(|since| now >= since + TURNS_TO_OVERSTAY * turn)
    }

    pub fn has_had_its_turn(&self, now: Duration, turn: Duration) -> bool {
        self.prepared_at.is_some_and(|at| now >= at + turn.max(WORTH_PREPARING * (at - self.since)))
    }
}
