//! A run's entry in the catalog, and every change that may be made to it.
//!
//! Each change is one compare-and-swap of the whole record, so the record alone says what is saved and who may save
//! more. Every field has a [bound](crate::bounds).

use std::collections::{BTreeMap, BTreeSet};

use baton_mirror::Term;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, ENDLESS, Epoch, Fence, Version,
    access::Sources,
    amendments::Amendments,
    checkpoint::{FileName, RunKey},
    crashes::Suspicion,
    cuts::Timetable,
    delivery::Destination,
    halt::Halt,
    layout::Layout,
    ledger::{Ending, Finish},
    orders::CommandId,
    pause::Condition,
    provenance::Parent,
    quota::Usage,
    real_places::RealPlaces,
    reasons::{Code, Reason},
    replans::Replans,
    retry_status::RetryStatus,
    stored::{Stored, format8},
    text::{LongText, Name, Text},
    turns::Answers,
    view::{Control, Phase, Refusal, RunStatus},
};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// A run that was narrowed was expected to end long before this. After it the run may grow, if that repays.
const NARROWED_MS: u64 = 120_000;

/// See the module.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRecord {
    /// Which run.
    pub run: RunKey,
    /// What never changes.
    pub facts: Facts,
    /// Where links have led to its files, those of later batches too.
    #[serde(default)]
    pub real_places: RealPlaces,
    /// The catalog's term in which this copy was read or written, and its revision if it was not confirmed then. It is not stored.
    #[serde(skip)]
    pub read_as: (Term, Option<u64>),
    /// Counts the writes to this id.
    pub sequence: u64,
    /// Counts what users have asked of this id. See [`RunStatus::orders`].
    pub orders: u64,
    /// Counts the other writes by which workers have only left a note for the coordinator. See [`Self::renewals`].
    #[serde(default)]
    pub notes: u64,
    /// Which of the orders submitted this run.
    #[serde(default)]
    pub first_order: u64,
    /// The commands of the first of those and of the newest, if they named one. See [`crate::orders`].
    #[serde(default)]
    pub commands: Vec<Option<CommandId>>,
    /// Where the run is in its life.
    pub phase: Phase,
    /// Why it is waiting, paused or failed. It never quotes the run's data.
    pub reason: Option<Reason>,
    /// The file with the full message of the [failure](crate::failure), which may.
    #[serde(default)]
    pub error_file: Option<FileName>,
    /// What has gone wrong since a version was last saved.
    pub retry_status: RetryStatus,
    /// The newest epoch that was begun.
    pub epoch: Epoch,
    /// Who alone may save versions.
    pub coordinator: Option<Coordinator>,
    /// The workers of the newest epoch.
    pub workers: Vec<String>,
    /// Whether it has been admitted, and has not given its turn up since.
    pub has_reservation: bool,
    /// How many workers it was admitted on, if a crowded fleet has given it fewer than it asks for.
    #[serde(default)]
    pub narrowed_to: Option<usize>,
    /// Where its shards are.
    pub layout: Layout,
    /// What is saved.
    pub saved: Option<Saved>,
    /// The oldest checkpoint, once `retain` has let the versions up to it go. Its files are irreplaceable.
    #[serde(default)]
    pub oldest: Option<Saved>,
    /// For the versions after those that are saved, the digest of the streams' batches. Every epoch must read the same.
    /// A failed run has only the digest of its [`Self::failed_batches`] here.
    #[serde(default)]
    pub batches: BTreeMap<Version, Digest>,
    /// The rows that users have given its state.
    #[serde(default)]
    pub amendments: Amendments,
    /// Those that a client has given it, in place of a `next`.
    #[serde(default)]
    pub answers: Answers,
    /// The file with its newest [refreshes](crate::refreshes).
    #[serde(default)]
    pub refreshes: Option<FileName>,
    /// A user or a [`Halt`] has paused it, so it does not resume by itself.
    pub held: bool,
    /// Whether an admin has let it go before other runs.
    #[serde(default)]
    pub has_priority: bool,
    /// Why the cluster has stopped it, if it has.
    #[serde(default)]
    pub halt: Option<Halt>,
    /// What it has used of its quota.
    #[serde(default)]
    pub usage: Usage,
    /// What has been done about crashes of workers that name it.
    #[serde(default)]
    pub suspicion: Suspicion,
    /// What it waits for, if another epoch would only end as the last one has.
    pub pause: Option<Condition>,
    /// The memory that it asks for, if it has lacked room beside other runs.
    pub needed_bytes: Option<u64>,
    /// Its owner has resumed it after it was halted, so its functions may take any time.
    pub may_be_slow: bool,
    /// A saved file that seems to be out of everyone's reach. If it is, the saved versions are computed again.
    pub missing: Option<FileName>,
    /// The checkpoint that their replay has come to. No client is shown it, and its files may be gone.
    #[serde(default)]
    pub replayed: Option<Saved>,
    /// Why they could not be computed again. The run waits for a copy of the file, or until its `pause` ends.
    pub replay_error: Option<LongText>,
    /// What their replay waits for, if the run is stopped. Its `reason` then says why it is stopped.
    #[serde(default)]
    pub replay_reason: Option<Reason>,
    /// A rule has named a column that the plan left out.
    pub all_rule_columns: bool,
    /// A tie in a window has needed a column that the plan left out.
    #[serde(default)]
    pub all_tie_breakers: bool,
    /// A plan that fetches by key has run out of memory before the loop.
    #[serde(default)]
    pub must_not_fetch: bool,
    /// An expression has failed for some row, so the run needs a plan that finds out whether that matters.
    pub tracks_errors: bool,
    /// How it has been planned again, from counted rows.
    pub replans: Replans,
    /// When its first epoch began, in milliseconds since 1970.
    #[serde(default)]
    pub began_at_ms: Option<u64>,
    /// When it finished, failed or was cancelled.
    #[serde(default)]
    pub ended_at_ms: Option<u64>,
    /// Why it finished. Release 0.1 did not note that.
    #[serde(default)]
    pub finish: Option<Finish>,
    /// The connections whose database has had a mark of its progress. One that lacks that now has lost it.
    #[serde(default)]
    pub marked_in: BTreeSet<String>,
    /// If it has come from another cluster, that may have marked any database since. So `marked_in` counts as complete only in
    /// the cluster whose identity has this digest, where a person has said so.
    #[serde(default)]
    pub marks_known_to: Option<Digest>,
    /// When its last coordinator expected it to finish.
    #[serde(default)]
    pub expected_end_ms: Option<u64>,
    /// If it was restored from a backup: the version that it had saved in that.
    #[serde(default)]
    pub restored_at: Option<Version>,
    /// When it was deleted, in milliseconds since 1970. The record then stays as a **tombstone**, to tell workers that
    /// were away that the files may go. It stays for good, as a disk of any age may come back with the live record.
    pub deleted_at_ms: Option<u64>,
}

/// What is fixed when a run is submitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    /// The workflow's name.
    pub name: Name,
    /// Who submitted it.
    pub owner: Name,
    /// The most iterations that may run.
    pub iterations: u64,
    /// When, in milliseconds since 1970.
    pub submitted_at_ms: u64,
    /// The digest of the submission: the workflow, the pinned inputs, and a random number.
    pub submission: Digest,
    /// What was asked for: see [`crate::view::Submit::digest`].
    pub request: Digest,
    /// The sinks that go to a database.
    pub destinations: Vec<Destination>,
    /// What it reads, which decides who may read it.
    pub sources: Sources,
    /// Its owner's [last revocation](crate::access::last_revocation) at submission, if that was in this cluster.
    #[serde(default)]
    pub revocation: Option<u64>,
    /// Its parameters in a line, for a list of runs.
    #[serde(default)]
    pub settings: Text<256>,
    /// The run that it is a fork of.
    #[serde(default)]
    pub parent: Option<Parent>,
    /// Set for a **scratch run**: a fork that answers a question about its parent, ends after this version, is in no list
    /// and is soon deleted.
    #[serde(default)]
    pub stops_after: Option<Version>,
    /// If it reads Kafka topics: that of the one whose batches last longest.
    #[serde(default)]
    pub timetable: Option<Timetable>,
    /// The [edition](crate::edition) that accepted it, or 0 for any before the fifth.
    #[serde(default)]
    pub edition: u32,
}

/// The worker that holds Loop End.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coordinator {
    /// Its name.
    pub name: String,
    /// Where it listens.
    pub address: String,
    /// Its epoch's fence.
    pub fence: Fence,
}

/// A committed checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// Its head, whose version is the newest that it has saved.
    pub head: FileName,
    /// The digest of every row up to that version. Whatever is computed again must match it.
    pub history: Digest,
}

impl Stored for RunRecord {
    type Format8 = format8::RunRecord;
}

/// What [`RunRecord::error_file`] holds: a random number, and the message.
impl Stored for (u64, String) {
    type Format8 = Self;
}

impl RunRecord {
    /// A new run, in place of the deleted one that had its id, if any.
    pub fn new(id: String, facts: Facts, deleted: Option<&RunRecord>) -> Self {
        // It counts on from the start of the day, so that copies of one submission agree on it.
        let today_ms = facts.submitted_at_ms / DAY_MS * DAY_MS;
        let orders = deleted.map_or(1, |old| old.orders + 1);
        Self {
            run: RunKey { id, generation: deleted.map_or(today_ms, |old| today_ms.max(old.run.generation + 1)) },
            facts,
            real_places: RealPlaces::default(),
            read_as: Default::default(),
            sequence: deleted.map_or(0, |old| old.sequence),
            orders,
            notes: 0,
            first_order: orders,
            commands: deleted.map_or_else(Vec::new, |old| old.commands.clone()),
            phase: Phase::Queued,
            reason: None,
            error_file: None,
            retry_status: RetryStatus::default(),
            epoch: 0,
            coordinator: None,
            workers: Vec::new(),
            has_reservation: false,
            narrowed_to: None,
            layout: Layout::default(),
            saved: None,
            oldest: None,
            batches: BTreeMap::new(),
            amendments: Amendments::default(),
            answers: Answers::default(),
            refreshes: None,
            held: false,
            has_priority: false,
            halt: None,
            usage: Usage::default(),
            suspicion: Suspicion::default(),
            pause: None,
            needed_bytes: None,
            may_be_slow: false,
            missing: None,
            replayed: None,
            replay_error: None,
            replay_reason: None,
            all_rule_columns: false,
            all_tie_breakers: false,
            must_not_fetch: false,
            tracks_errors: false,
            replans: Replans::default(),
            began_at_ms: None,
            ended_at_ms: None,
            finish: None,
            marked_in: BTreeSet::new(),
            marks_known_to: None,
            expected_end_ms: None,
            restored_at: None,
            deleted_at_ms: None,
        }
    }

    /// The newest saved version, or 0.
    pub fn saved_version(&self) -> Version {
        self.saved.map_or(0, |saved| saved.head.version)
    }

    /// The version before the oldest that it has. No epoch goes back further.
    pub fn base_version(&self) -> Version {
        self.oldest.map_or(self.forked_at(), |oldest| oldest.head.version)
    }

    /// The version before its first: 0, unless it is a fork.
    pub fn forked_at(&self) -> Version {
        self.facts.parent.as_ref().map_or(0, |parent| parent.version)
    }

    /// The version that its next epoch goes on from.
    pub fn reached_version(&self) -> Version {
        self.saved_version().max(self.base_version())
    }

    /// The last version that it may come to.
    pub fn last_version(&self) -> Version {
        self.facts.stops_after.unwrap_or(self.facts.iterations)
    }

    /// How many epochs it has begun. That is the `epoch` that clients see.
    pub fn attempts(&self) -> u64 {
        self.epoch
    }

    /// How many it has begun since the last that has saved a version.
    pub fn fruitless_epochs(&self) -> u64 {
        self.epoch.saturating_sub(self.saved.map_or(0, |saved| saved.head.epoch))
    }

    /// Whether it is at work on its next version, and waits neither for its turn nor for a stream. `has_batches` says whether
    /// it reads a stream of files.
    pub fn is_iterating(&self, has_batches: bool, now_ms: u64) -> bool {
        let next = self.reached_version() + 1;
        let awaits_files = has_batches && next > 1 && !self.batches.contains_key(&next);
        self.phase == Phase::Running && !awaits_files && self.lag_ms(now_ms) != Some(0)
    }

    /// The name of the submission's spare copy, if the run is from disk format 8.
    pub fn submission_file(&self) -> FileName {
        FileName::of_submission(self.facts.submission)
    }

    /// Its name instead, if it is too large for the catalog.
    pub fn large_submission_file(&self) -> FileName {
        FileName::irreplaceable(self.facts.submission)
    }

    /// Whether this is a tombstone.
    pub fn is_deleted(&self) -> bool {
        self.deleted_at_ms.is_some()
    }

    /// Whether users know of it: it is neither deleted, nor a fork that only serves one request.
    pub fn is_listed(&self) -> bool {
        !self.is_deleted() && self.facts.stops_after.is_none()
    }

    /// Whether no further version may be saved, for now or for good.
    pub fn is_stopped(&self) -> bool {
        self.held || self.phase.has_ended()
    }

    /// Whether some worker should be coordinating it.
    pub fn wants_coordinator(&self) -> bool {
        !self.is_deleted() && self.quarantine().is_none() && (self.missing.is_some() || !self.is_stopped())
    }

    /// Whether it must wait for its turn. One that has had a retryable failure has not lost its reservation. A replay begins at
    /// once, as someone waits to read, and queues only after it has got somewhere.
    pub fn needs_admission(&self) -> bool {
        !self.has_reservation && if self.missing.is_some() { self.replayed.is_some() } else { !self.is_stopped() }
    }

    /// How many workers it should have now, if it `asks` for so many.
    pub fn workers_wanted(&self, asks: usize, now_ms: u64) -> usize {
        let is_young = self.began_at_ms.is_none_or(|began_ms| now_ms < began_ms + NARROWED_MS);
        self.narrowed_to.filter(|_| is_young).unwrap_or(asks)
    }

    /// Ends the epoch, so that another run can have its memory.
    pub fn go_back_to_queue(&mut self) {
        (self.coordinator, self.has_reservation) = (None, false);
        let replay = "saved versions are out of reach, and the run waits for its turn to go on computing them again";
        self.report(Phase::Queued, self.replayed.map(|_| Reason::new(Code::VersionsOutOfReach, replay)));
    }

    /// Whether the epoch with this fence is still the run's own.
    pub fn is_coordinated_under(&self, fence: Fence) -> bool {
        self.coordinator.as_ref().is_some_and(|coordinator| coordinator.fence == fence)
    }

    /// Begins a new epoch, which fences off every earlier one.
    pub fn claim(&mut self, coordinator: Coordinator, workers: Vec<String>) {
        self.epoch += 1;
        (self.pause, self.replay_error, self.has_reservation) = (None, None, true);
        self.coordinator = Some(coordinator);
        self.workers = workers;
        self.report(self.retry_status.phase(), self.retry_status.reason());
    }

    /// Says how an unfinished run is doing, or the replay of one that is stopped.
    pub fn report(&mut self, phase: Phase, reason: Option<Reason>) {
        if !self.is_stopped() {
            (self.phase, self.reason) = (phase, reason);
        } else if self.missing.is_some() && self.replay_error.is_none() {
            self.replay_reason = reason;
        }
    }

    /// A coordinator has found which file is out of reach, if any. Without one, no replay's files are kept.
    pub fn set_missing(&mut self, file: Option<FileName>) {
        (self.missing, self.replayed) = (file, self.replayed.filter(|_| file.is_some()));
    }

    /// A reader has found no copy of this file.
    pub fn note_missing(&mut self, file: FileName) {
        self.replayed = self.replayed.filter(|_| self.missing.is_some());
        (self.missing, self.replay_reason) = (Some(file), None);
        if self.is_stopped() {
            // What once kept it from saving says nothing of a replay.
            self.retry_status = RetryStatus::default();
        }
    }

    /// Makes versions saved. The caller holds the fence, and the checkpoint is durable.
    pub fn commit(&mut self, saved: Saved) {
        assert!(saved.head.version >= self.saved_version(), "a saved version stays saved");
        assert!(saved.head.version == self.saved_version() || !self.is_stopped(), "a stopped run saves nothing new");
        (self.saved, self.replayed, self.retry_status) = (Some(saved), None, RetryStatus::default());
        self.batches.retain(|version, _| *version > saved.head.version);
        self.report(Phase::Running, None);
    }

    /// The coordinator's work is done.
    pub fn end(&mut self, ending: Ending) {
        self.coordinator = None;
        (self.missing, self.replayed) = (None, None);
        self.batches.clear();
        match ending {
            Ending::Finished(_) if self.is_stopped() => {}
            Ending::Finished(finish) => (self.phase, self.reason, self.finish) = (Phase::Finished, None, Some(finish)),
            Ending::Failed(failure) => self.report(Phase::Failed, Some(Reason::new(Code::Failed, failure.summary()))),
        }
    }

    /// Does as a user asks. Asking twice is no error, so a client may retry.
    pub fn control(&mut self, control: Control) -> Result<(), Refusal> {
        let was_halted = control == Control::Resume && self.lift_halt();
        let (phase, reason) = match control {
            // It changes nothing of how the run stands.
            Control::Redeliver => return Ok(()),
            // It may still have rows to deliver.
            _ if was_halted && self.phase.has_ended() => return Ok(()),
            Control::Resume if self.phase.has_ended() && self.replay_error.is_some() => {
                (self.phase, self.reason.clone())
            }
            // Its reason says more than that of a pause would.
            Control::Pause if self.halt.is_some() && self.held => return Ok(()),
            Control::Cancel if self.phase == Phase::Cancelled => return Ok(()),
            _ if self.phase.has_ended() => return Err(Refusal::Invalid(format!("run {} has ended", self.run.id))),
            Control::Prioritize | Control::Deprioritize => {
                self.has_priority = control == Control::Prioritize;
                return Ok(());
            }
            Control::Resume if !self.held && self.pause.is_none() => return Ok(()),
            Control::Resume => (Phase::Queued, Some(Reason::new(Code::Starting, "resumed, and looking for workers"))),
            Control::Pause => {
                (Phase::Paused, Some(Reason::new(Code::PausedByUser, "paused by a user; `baton resume` goes on")))
            }
            Control::Cancel => (Phase::Cancelled, None),
        };
        (self.phase, self.reason) = (phase, reason);
        self.may_be_slow |= self.pause.take() == Some(Condition::Halted);
        (self.held, self.has_reservation, self.replay_error) = (control == Control::Pause, false, None);
        self.retry_status.fruitless_pauses = 0;
        self.retry_status.tried_copies.clear();
        // Without its fence, the coordinator can save nothing from this write on.
        self.coordinator = None;
        Ok(())
    }

    /// Notes the time if the run has begun or ended since it was as `before`. Clocks differ, so the times are kept in order.
    pub fn date_changes(&mut self, before: Option<&Self>, now_ms: u64) {
        let now_ms = now_ms.max(self.began_at_ms.unwrap_or(self.facts.submitted_at_ms));
        if self.attempts() > 0 && before.is_none_or(|before| before.attempts() == 0) {
            self.began_at_ms.get_or_insert(now_ms);
        }
        if self.phase.has_ended() && before.is_none_or(|before| !before.phase.has_ended()) {
            self.ended_at_ms.get_or_insert(now_ms);
        }
    }

    /// Deletes the run, whatever its phase.
    pub fn delete(&mut self, now_ms: u64) {
        self.deleted_at_ms = Some(now_ms);
        self.coordinator = None;
        (self.saved, self.oldest) = (None, None);
        self.batches.clear();
        self.workers.clear();
        self.layout = Layout::default();
        self.replans = Replans::default();
        self.real_places = RealPlaces::default();
    }

    /// Orders the records that one id has had.
    pub fn age(&self) -> (Term, u64) {
        (self.read_as.0, self.sequence)
    }

    /// Whether the two agree in all that must never be taken back, apart from their epochs. A reason is not among that.
    pub fn has_gist_of(&self, other: &Self) -> bool {
        let gist = |it: &Self| {
            let ending = it.phase.has_ended().then_some(it.phase);
            (it.facts.submission, it.orders, it.held, it.is_deleted(), it.saved, it.oldest, it.refreshes, ending)
        };
        // A catalog that has lost an order gives its number to the next, so the count alone says nothing.
        let are_same_orders = (&self.commands, &self.amendments) == (&other.commands, &other.amendments);
        gist(self) == gist(other)
            && (&self.batches, &self.marked_in) == (&other.batches, &other.marked_in)
            && self.marks_known_to == other.marks_known_to
            && self.answers == other.answers
            && are_same_orders
    }

    /// Whether the other lacks something of this record that must never be taken back, given that it is not the later one.
    pub fn adds_to(&self, other: &Self) -> bool {
        !other.has_gist_of(self) || other.attempts() < self.attempts()
    }

    /// The run as clients see it.
    pub fn status(&self) -> RunStatus {
        // No coordinator reports on a run that is stopped, so one without a reason of its own gets that of its readers.
        let reason = self.reason.clone().or_else(|| self.replay_obstacle().filter(|_| self.phase.has_ended()));
        // Whatever else it has waited for, that would not let it go on.
        let (phase, reason) = self.reason_of_edition().map_or((self.phase, reason), |it| (Phase::Paused, Some(it)));
        let finish = self.finish.filter(|_| self.phase == Phase::Finished);
        RunStatus {
            id: self.run.id.clone(),
            uid: self.facts.submission.to_string(),
            name: self.facts.name.to_string(),
            owner: self.facts.owner.to_string(),
            phase,
            saved_version: self.saved_version(),
            oldest_version: self.base_version() + 1,
            reason: reason.as_ref().map(Reason::to_string),
            reason_code: reason.map(|reason| self.code_of(&reason)),
            place: None,
            iterations: Some(self.facts.iterations).filter(|&last| last != ENDLESS),
            epoch: Some(self.attempts()),
            coordinator: self.coordinator.as_ref().map(|coordinator| coordinator.name.clone()),
            workers: self.workers.clone(),
            submitted_at_ms: self.facts.submitted_at_ms,
            began_at_ms: self.began_at_ms,
            ended_at_ms: self.ended_at_ms,
            ended_by: finish.map(Finish::ended_by),
            converged: finish.and_then(Finish::converged),
            expected_end_ms: self.expected_end_ms.filter(|_| phase == Phase::Running),
            lag_ms: None,
            orders: self.orders,
            deliveries: self.facts.destinations.iter().map(Destination::unreported).collect(),
            unconfirmed: false,
            priority: self.has_priority,
            settings: self.facts.settings.to_string(),
            parent: self.facts.parent.clone(),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::{
        amendments::Amendment,
        orders::{Quote, RECENT_COMMANDS},
    };

    pub(crate) fn led_under(fence: Fence) -> RunRecord {
        let (name, owner, destinations, sources) = Default::default();
        let facts = Facts {
            edition: crate::edition::EDITION,
            name,
            owner,
            iterations: 9,
            submitted_at_ms: 0,
            submission: Digest(1),
            request: Digest(2),
            destinations,
            sources,
            settings: "".into(),
            parent: None,
            stops_after: None,
            timetable: None,
            revocation: None,
        };
        let mut record = RunRecord::new("run".into(), facts, None);
        record.claim(Coordinator { name: "a".into(), address: String::new(), fence }, vec![]);
        record
    }

    #[test]
    fn no_order_vouches_for_another_that_had_its_number() {
        let ordered = |command, table: Option<usize>| {
            let (mut record, (id, by)) = (led_under(7), <(String, Name)>::default());
            record.take_order(Quote { orders: None, command }).unwrap();
            let amendment = |table| Amendment { id, version: 1, table, rows: Digest(3), by, at_ms: 0 };
            record.amendments.recent.extend(table.map(amendment));
            record
        };
        assert!(ordered(None, Some(0)).has_gist_of(&ordered(None, Some(0))));
        assert!(!ordered(None, Some(0)).has_gist_of(&ordered(None, Some(1))));
        assert!(!ordered(Some(1), None).has_gist_of(&ordered(Some(2), None)));
    }

    #[test]
    fn only_the_coordinators_own_writes_show_that_it_is_alive() {
        let is_renewed = |writer, change: fn(&mut RunRecord)| {
            let old = led_under(7);
            let mut new = RunRecord { sequence: old.sequence + 1, ..old.clone() };
            change(&mut new);
            new.count_note(&old, writer);
            new.renewals() != old.renewals()
        };
        assert!(is_renewed("a", |_| {}) && is_renewed("b", |it| it.coordinator = None));
        assert!(!is_renewed("b", |_| {}) && !is_renewed("b", |it| it.orders += 1));
    }

    #[test]
    fn a_pause_takes_the_fence_and_only_a_user_ends_it() {
        let mut record = led_under(7);
        record.control(Control::Pause).unwrap();
        record.report(Phase::Running, None);
        assert!(!record.is_coordinated_under(7) && !record.wants_coordinator() && record.phase == Phase::Paused);
        record.control(Control::Resume).unwrap();
        assert!(!record.is_coordinated_under(7) && record.wants_coordinator());
    }

    #[test]
    fn a_culprit_is_held_until_a_resume_and_again_only_by_a_further_crash() {
        let (mut record, mut log) = (led_under(7), crate::crashes::CrashLog::default());
        let mut crash = |record: &mut RunRecord, id| {
            let (worker, machine, cause) = Default::default();
            log.add(crate::crashes::Crash { id, worker, machine, cause, at_ms: 0, runs: vec![record.tag()] });
            record.review_crashes(&log);
            record.wants_coordinator()
        };
        assert!(crash(&mut record, 1) && !record.is_coordinated_under(7) && record.suspicion.probation.is_some());
        assert!(!crash(&mut record, 2) && record.phase == Phase::Paused);
        record.control(Control::Resume).unwrap();
        assert!(crash(&mut record, 2) && !crash(&mut record, 3));
    }

    #[test]
    fn a_late_copy_of_an_order_is_refused_also_by_the_next_run_with_that_id() {
        let mut record = led_under(7);
        let seen = Quote { orders: Some(record.orders), command: None };
        record.take_order(seen).unwrap();
        assert!(record.take_order(seen).is_err());
        let mut next = RunRecord::new("run".into(), record.facts.clone(), Some(&record));
        assert!(next.take_order(seen).is_err());
    }

    #[test]
    fn a_command_is_invited_to_quote_a_new_count_only_while_the_record_would_show_it() {
        let quote = |orders, command| Quote { orders: Some(orders), command: Some(command) };
        let mut record = led_under(7);
        record.note_command(Some(100));
        record.take_order(quote(1, 200)).unwrap();
        for _ in 1..RECENT_COMMANDS {
            record.take_order(Quote::default()).unwrap();
        }
        assert!(quote(1, 200).is_carried_out(&record) && !quote(1, 300).is_carried_out(&record));
        assert_eq!(record.take_order(quote(1, 300)), Err(Refusal::Outdated(record.orders)));

        record.take_order(Quote::default()).unwrap();
        assert!(matches!(record.take_order(quote(1, 200)), Err(Refusal::Invalid(_))));
        assert!(quote(0, 100).is_carried_out(&record));
        assert_eq!(quote(0, 300).check("run", record.orders), Err(Refusal::Outdated(record.orders)));
    }

    #[test]
    fn computing_a_finished_run_again_leaves_it_finished() {
        let mut record = led_under(7);
        record.end(Ending::Finished(Finish::Counted));
        record.missing = Some(FileName { group: 0, epoch: 1, version: 1, digest: Digest(2) });
        assert!(record.wants_coordinator());
        record.give_up_replay(Condition::Copy, "an input has changed");
        assert!(record.condition().is_some() && record.phase == Phase::Finished);
        assert!(record.status().reason.is_some_and(|reason| reason.contains("an input has changed")));
        record.control(Control::Resume).unwrap();
        assert!(record.condition().is_none() && record.phase == Phase::Finished && record.status().reason.is_none());
    }

    #[test]
    fn a_run_that_cannot_be_computed_again_waits_and_a_resume_has_it_tried_again() {
        let mut record = led_under(7);
        record.missing = Some(FileName { group: 0, epoch: 1, version: 1, digest: Digest(2) });
        record.give_up_replay(Condition::Copy, "an input is gone");
        assert!(record.wants_coordinator() && record.phase == Phase::Paused && record.replay_error.is_some());
        record.control(Control::Resume).unwrap();
        assert!(record.wants_coordinator() && record.replay_error.is_none());
    }
}
