//! What the usher knows of one run.

use std::time::Duration;

use super::{Demand, Team, floor::tables_on, queue::Obstacle};
use crate::{Digest, Epoch};

/// A run need not yield until it has run this many times as long as it prepared, as it may have to prepare again.
const WORTH_PREPARING: u32 = 4;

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
    Seated(Seat),
}

#[derive(Debug)]
pub(super) struct Seat {
    pub team: Team,
    pub lead: String,
    pub tables: Digest,
    pub since: Duration,
    pub prepared_at: Option<Duration>,
    /// Whether it had to make its tables.
    pub is_cold: bool,
    pub ends_soon: bool,
    pub must_yield: bool,
}

impl Run {
    pub fn seat(&self) -> Option<&Seat> {
        if let State::Seated(seat) = &self.state { Some(seat) } else { None }
    }

    pub fn arrived(&self) -> Option<Duration> {
        if let State::Waiting { arrived, .. } = self.state { Some(arrived) } else { None }
    }
}

impl Seat {
    pub fn new(now: Duration, demand: &Demand, team: Team, lead: String) -> Self {
        Self {
            tables: tables_on(demand, &team.workers),
            team,
            lead,
            since: now,
            prepared_at: None,
            is_cold: true,
            ends_soon: false,
            must_yield: false,
        }
    }

    pub fn has_had_its_turn(&self, now: Duration, turn: Duration) -> bool {
        self.prepared_at.is_some_and(|at| now >= at + turn.max(WORTH_PREPARING * (at - self.since)))
    }
}
