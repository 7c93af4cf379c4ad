//! Pauses after which another epoch would only end in the same way. Each has a condition on which the run goes on.
//!
//! A pause for too few machines needs none, as looking for workers costs no epoch. Those that only a person can end,
//! and that protect other runs, are [halts](crate::halt).

use serde::{Deserialize, Serialize};

use crate::{
    Version,
    admission::{Demand, Horizon},
    copies::Member,
    reasons::{Code, Reason},
    record::RunRecord,
    retry_status::RetryStatus,
    view::Phase,
};

/// What a paused run waits for. `baton resume` ends any such wait, and a copy that comes back ends that of a replay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// More room than its last epoch had.
    Room(Shortfall),
    /// A batch of a stream.
    Batch {
        /// The stream's position among the inputs.
        input: usize,
        /// The version that reads it.
        version: Version,
    },
    /// An input that a replay needs and no worker sees, or a fixed one that has changed under a run with a stream. Only
    /// another epoch can tell whether it is back, so that is tried ever more rarely.
    Input,
    /// A client's [answer](crate::turns). The write that records it ends the pause.
    Answer,
    /// A user. Its evaluation has crashed or has taken too long.
    Halted,
    /// A copy of what was saved, as that has come out differently when it was computed again.
    Copy,
    /// Enough machines to confirm a batch. If a replay has read it without them, and has come out differently, a worker with
    /// a copy that has not been tried will also do.
    Vote {
        /// The stream's position among the inputs.
        input: usize,
        /// The version that reads it.
        version: Version,
    },
}

impl Condition {
    /// Whether it may hold and the run still get nowhere, so that each further attempt should wait for longer.
    pub fn backs_off(&self) -> bool {
        matches!(self, Self::Room(_) | Self::Input)
    }
}

/// The room that an epoch had, and that was too little. If any part of it gets better, the run may fit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// The memory of the epoch's workers.
    pub table_bytes: u64,
    /// How many workers the run would like.
    pub wanted_workers: usize,
    /// The workers that could not spill.
    pub full_disks: Vec<String>,
    /// The worker that ran out of memory, and how much other runs held there, if that was enough to matter.
    pub crowded: Option<(String, u64)>,
}

impl Shortfall {
    /// Whether an epoch on these workers would have more memory.
    pub fn is_relieved_by<'a>(&self, workers: impl IntoIterator<Item = &'a Member>) -> bool {
        workers.into_iter().take(self.wanted_workers).map(|member| member.table_bytes).sum::<u64>() > self.table_bytes
    }

    /// The same, if all `members` were up and the epoch began with the `last` epoch's workers.
    pub fn may_be_relieved_by(&self, members: &[Member], last: &[String]) -> bool {
        let members = members.iter().filter(|member| !member.draining && !member.gone);
        let (own, others): (Vec<_>, Vec<_>) = members.partition(|member| last.binary_search(&member.name).is_ok());
        self.is_relieved_by(own.into_iter().chain(others))
    }

    /// What the run's status says of it.
    pub fn describe(&self, cause: &str) -> Reason {
        let crowd = self.crowded.as_ref().map_or("", |_| ", where other runs held memory too");
        let disks = if self.full_disks.is_empty() { "" } else { " or free disk" };
        let others = self.crowded.as_ref().map_or("", |_| ", when those runs hold less");
        Reason::new(
            Code::TooLittleRoom,
            format!(
                "too little room: {cause}{crowd}. It goes on when its workers have more memory{disks}{others}, or after \
             `baton resume`"
            ),
        )
    }
}

impl RunRecord {
    /// Ends the epoch, and begins no other until the condition holds.
    pub fn pause_until(&mut self, condition: Condition, reason: Reason) {
        (self.coordinator, self.has_reservation, self.pause) = (None, false, Some(condition));
        let RetryStatus { fruitless_pauses, tried_copies, .. } = std::mem::take(&mut self.retry_status);
        self.retry_status = RetryStatus { fruitless_pauses, tried_copies, ..Default::default() };
        self.report(Phase::Paused, Some(reason));
    }

    /// The same, for an epoch that could not compute the saved versions again. That says nothing about their copies,
    /// which may only be away, so the run is paused and not failed. One that has ended stays as it is.
    pub fn give_up_replay(&mut self, condition: Condition, error: &str) {
        (self.replay_error, self.replayed) = (Some(error.into()), None);
        self.pause_until(condition, lost_versions(None, error));
    }

    /// The condition that keeps the next epoch from beginning. Readers do not wait for that of the loop: versions that
    /// they miss are computed again meanwhile.
    pub fn condition(&self) -> Option<&Condition> {
        self.pause.as_ref().filter(|_| self.missing.is_none() || self.replay_error.is_some())
    }

    /// Whether it is worth asking anyone if the run can go on.
    pub fn may_go_on(&self, members: &[Member]) -> bool {
        match self.condition() {
            _ if self.replay_error.is_some() || self.is_paused_by_earlier_worker() => true,
            Some(Condition::Room(lack)) => {
                !lack.full_disks.is_empty() || lack.crowded.is_some() || lack.may_be_relieved_by(members, &self.workers)
            }
            Some(Condition::Halted | Condition::Answer) => false,
            Some(Condition::Batch { .. } | Condition::Vote { .. } | Condition::Input | Condition::Copy) | None => true,
        }
    }

    /// Sends a run back to the queue whose condition holds.
    pub fn lift_pause(&mut self) {
        if self.pause.take().is_some_and(|condition| condition.backs_off()) {
            self.retry_status.fruitless_pauses += 1;
        }
        self.replay_error = None;
        self.go_back_to_queue();
    }

    /// Why readers wait for saved versions that are out of reach, if computing those again has failed.
    pub fn replay_obstacle(&self) -> Option<Reason> {
        self.replay_error.as_ref().map(|error| lost_versions(None, error))
    }

    /// What holds up a replay that has not been given up, if the run's status cannot say so.
    pub fn replay_delay(&self) -> Option<&str> {
        self.quarantine().or(self.replay_reason.as_deref().filter(|_| self.is_stopped() && self.missing.is_some()))
    }

    /// What the run asks the scheduler for. Once it has lacked room that the scheduler withheld or gave to others, the
    /// `estimate` is known to be too low, and it asks for its workers' whole memory.
    pub fn demand(&self, estimate: &Demand) -> Demand {
        let done = if estimate.work.horizon == Horizon::Batch { 0 } else { self.reached_version() };
        let work = estimate.work.after(done, self.last_version().saturating_sub(self.reached_version()));
        let demand = Demand { work, has_priority: self.has_priority, ..estimate.clone() };
        let Some(bytes) = self.needed_bytes else { return demand };
        // Runs with the same tables would be taken to share that memory.
        Demand { bytes: bytes.max(demand.bytes), tables: demand.tables.then(self.facts.submission), ..demand }
    }
}

/// The reason of a run whose replay has met this `error`. `search` says who may still have a copy.
pub fn lost_versions(search: Option<String>, error: &str) -> Reason {
    let search = search.map(|search| format!(" ({search})")).unwrap_or_default();
    Reason::new(
        Code::VersionsOutOfReach,
        format!(
            "saved versions are out of reach{search}, and cannot be computed again: {error}. Bring back a worker or a disk \
         that has a copy; or remove the cause, after which `baton resume` tries again"
        ),
    )
}
