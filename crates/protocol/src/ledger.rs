//! Loop End's books for one epoch: which version may open, which are ready to be saved, and how the run ends.
//!
//! `S` is a version of the state, and `O` is what a version puts out.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Version,
    checkpoint::Checkpoints,
    failure::Failure,
    saving::{Occasion, Saving, Schedule},
    view::EndedBy,
};

/// The loop waits once this many versions are open or unsaved, whatever `in_flight` is. No version needs a later one.
const MAX_UNSAVED_VERSIONS: u64 = 256;
/// It also waits once their states and their output take this much. That also bounds the `Open`s that wait on a link.
const MAX_UNSAVED_BYTES: usize = 128 << 20;
/// Or this part of a smaller worker's memory, as an open version's state is there several times.
const UNSAVED_DIVISOR: u64 = 16;
const LEAST_UNSAVED_BYTES: u64 = 16 << 20;
/// It also waits while this many more than `in_flight` are open on some worker. That bounds relayed rows, which take no
/// credit, and the rows of sinks that wait to be sorted and stored.
const SPARE_UNFINISHED_VERSIONS: u64 = 8;

/// The most versions that are open and not complete.
pub fn most_unfinished(in_flight: u64) -> u64 {
    in_flight + SPARE_UNFINISHED_VERSIONS
}

/// How a run ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With its last version.
    Finished(Finish),
    /// With an error in the iteration after the saved ones.
    Failed(Failure),
}

/// Why a version is the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finish {
    /// `until` is true.
    Converged,
    /// The iterations have run out before `until` was true.
    Unconverged,
    /// They have run out, and there is no `until`.
    Counted,
}

impl Finish {
    /// As a status says it.
    pub fn ended_by(self) -> EndedBy {
        if self == Self::Converged { EndedBy::Until } else { EndedBy::Iterations }
    }

    /// Whether `until` came true, if there is one.
    pub fn converged(self) -> Option<bool> {
        (self != Self::Counted).then_some(self == Self::Converged)
    }
}

/// A version that every worker has finished.
#[derive(Debug)]
pub struct Complete<O> {
    /// Its number.
    pub version: Version,
    /// What it put out.
    pub output: O,
    /// What the workers' `Checkpoint` markers brought.
    pub checkpoints: Checkpoints,
}

/// What one checkpoint saves.
#[derive(Debug)]
pub struct Cut<S, O> {
    /// The versions after those of the cut before. There may be none, if the run ends.
    pub versions: Vec<Complete<O>>,
    /// The back edge: the states of the versions after these, which have been made and not yet been saved.
    pub pending: Vec<S>,
    /// Set if this is the last cut.
    pub ending: Option<Ending>,
}

#[derive(Debug)]
struct Underway<O> {
    checkpoints: Checkpoints,
    output: Option<O>,
}

/// See the module.
#[derive(Debug)]
pub struct Ledger<S, O> {
    workers: usize,
    in_flight: u64,
    max_unsaved_bytes: usize,
    is_winding_down: bool,
    states: BTreeMap<Version, S>,
    underway: BTreeMap<Version, Underway<O>>,
    unsaved_bytes: BTreeMap<Version, usize>,
    opened: Version,
    cut: Version,
    saved: Version,
    last: Option<(Version, Finish)>,
    failure: Option<(Version, Failure)>,
    snapshots: Schedule,
}

impl<S: Clone, O> Ledger<S, O> {
    /// Begins after `saved`. Nothing opens until [`Ledger::set_state`] has given the first states.
    pub fn new(workers: usize, in_flight: u64, saved: Version, memory_bytes: u64) -> Self {
        let (states, underway, unsaved_bytes) = Default::default();
        let (opened, cut, last, failure) = (saved, saved, None, None);
        Self {
            workers,
            in_flight,
            max_unsaved_bytes: (memory_bytes / UNSAVED_DIVISOR).clamp(LEAST_UNSAVED_BYTES, MAX_UNSAVED_BYTES as u64)
                as usize,
            is_winding_down: false,
            states,
            underway,
            unsaved_bytes,
            opened,
            cut,
            saved,
            last,
            failure,
            snapshots: Schedule::after(saved),
        }
    }

    /// Notes a version of the state: from `start`, a checkpoint, or the iteration `in_flight` before it.
    pub fn set_state(&mut self, version: Version, state: S) {
        let known = self.states.insert(version, state);
        assert!(known.is_none() && version > self.opened, "version {version} of the state was made twice");
    }

    /// Replaces the next version to open, which has been made.
    pub fn replace_state(&mut self, version: Version, state: S) {
        let known = self.states.insert(version, state);
        assert!(known.is_some() && version == self.opened + 1, "version {version} of the state cannot be replaced");
    }

    /// The state that `next` reads in iteration `version`, once it has been made.
    pub fn newest_state(&self, version: Version) -> Option<S> {
        self.states.get(&self.newest_read_by(version)).cloned()
    }

    /// The number of that state.
    pub fn newest_read_by(&self, version: Version) -> Version {
        version + self.in_flight - 1
    }

    /// The next version and its state, if it may open now.
    pub fn openable(&self) -> Option<(Version, S)> {
        let version = self.opened + 1;
        let state = self.states.get(&version)?;
        // Nothing else would save the versions that have been put off.
        let is_wanted = (self.has_room_for(version) && !self.is_winding_down) || self.is_put_off(self.opened);
        (is_wanted && self.last.is_none() && self.failure.is_none()).then(|| (version, state.clone()))
    }

    fn has_room_for(&self, version: Version) -> bool {
        version - self.saved <= MAX_UNSAVED_VERSIONS
            && self.unsaved_bytes.values().sum::<usize>() < self.max_unsaved_bytes
            && version - self.complete_through() <= most_unfinished(self.in_flight)
    }

    /// What the next version to open does with its carried rows. Ask once for each.
    pub fn order_saving(&mut self, occasion: Occasion) -> Saving {
        let (version, last) = (self.opened + 1, self.snapshots.last().max(self.saved));
        let bytes_since: usize = self.unsaved_bytes.range(last + 1..).map(|(_, bytes)| bytes).sum();
        let is_pressed = version - last >= MAX_UNSAVED_VERSIONS / 2 || bytes_since >= self.max_unsaved_bytes / 2;
        let must_save = occasion.must_save || self.is_winding_down || !self.has_room_for(version);
        self.snapshots.order(version, Occasion { must_save, ..occasion }, is_pressed)
    }

    /// Whether `version` is complete, and yet no checkpoint can end at it.
    pub fn is_put_off(&self, version: Version) -> bool {
        self.underway.get(&version).is_some_and(|it| it.checkpoints.is_put_off) && version <= self.complete_through()
    }

    /// The iteration that has failed.
    pub fn failed(&self) -> Option<Version> {
        self.failure.as_ref().map(|(version, _)| *version)
    }

    /// No further version is to open in this epoch, but for one that saves what has been put off. Gives the newest that has.
    pub fn wind_down(&mut self) -> Version {
        self.is_winding_down = true;
        self.opened
    }

    /// The version that [`Ledger::openable`] gave is on its way.
    pub fn open(&mut self, version: Version, finish: Option<Finish>) {
        assert_eq!(version, self.opened + 1, "versions open in order");
        self.opened = version;
        self.last = finish.map(|finish| (version, finish));
        self.underway.insert(version, Underway { checkpoints: Checkpoints::default(), output: None });
    }

    /// The state of an open version takes so many bytes.
    pub fn count_state(&mut self, version: Version, bytes: usize) {
        *self.unsaved_bytes.entry(version).or_default() += bytes;
    }

    /// Loop End has the version's output, which takes so many bytes beside its state.
    pub fn set_output(&mut self, version: Version, output: O, bytes: usize) {
        self.underway.get_mut(&version).expect("only an open version has output").output = Some(output);
        *self.unsaved_bytes.entry(version).or_default() += bytes;
    }

    /// The `Checkpoint` markers of some workers have arrived.
    pub fn checkpoint(&mut self, version: Version, checkpoints: Checkpoints) {
        let Some(underway) = self.underway.get_mut(&version) else { return };
        *self.unsaved_bytes.entry(version).or_default() += checkpoints.bytes();
        self.snapshots.note(version, checkpoints.is_put_off, checkpoints.snapshot_cost);
        underway.checkpoints.merge(checkpoints);
    }

    /// Whether all `Checkpoint` markers of the version have come, and some rows have run twice or never. It is then never complete.
    pub fn is_miscounted(&self, version: Version) -> bool {
        let checkpoints = self.underway.get(&version).map(|underway| &underway.checkpoints);
        checkpoints.is_some_and(|it| it.workers == self.workers && !it.balance.is_even())
    }

    /// An iteration has failed. Those before it go on, and may fail too: the earliest decides, whichever is first.
    pub fn fail(&mut self, version: Version, cause: Failure) {
        if self.failure.as_ref().is_none_or(|(earliest, _)| version < *earliest) {
            self.failure = Some((version, cause));
        }
    }

    /// Whether [`Ledger::cut`] would end the run.
    pub fn is_ending(&self) -> bool {
        self.ending_after(self.savable_through()).is_some()
    }

    /// Whether the run or the epoch is ending, or the loop has come half way to a bound on what is unsaved.
    pub fn wants_saving(&self) -> bool {
        self.is_ending()
            || self.is_winding_down
            || self.opened - self.saved >= MAX_UNSAVED_VERSIONS / 2
            || self.unsaved_bytes.values().sum::<usize>() >= self.max_unsaved_bytes / 2
    }

    /// Takes every version that can be saved, if there is anything to save.
    pub fn cut(&mut self) -> Option<Cut<S, O>> {
        let through = self.savable_through();
        let ending = self.ending_after(through);
        if through == self.cut && ending.is_none() {
            return None;
        }
        let later = self.underway.split_off(&(through + 1));
        let complete =
            |(version, Underway { output, checkpoints })| Some(Complete { version, output: output?, checkpoints });
        let versions = std::mem::replace(&mut self.underway, later).into_iter().filter_map(complete).collect();
        self.states = self.states.split_off(&(through + 1));
        self.cut = through;
        let pending: Vec<S> = self.states.range(..=through + self.in_flight).map(|(_, state)| state.clone()).collect();
        assert!(ending.is_some() || pending.len() as u64 == self.in_flight, "a checkpoint holds the whole back edge");
        Some(Cut { versions, pending, ending })
    }

    /// The last cut is durable, so its versions no longer hold the loop back.
    pub fn saved(&mut self) {
        self.saved = self.cut;
        self.unsaved_bytes = self.unsaved_bytes.split_off(&(self.saved + 1));
    }

    /// The newest version that is durable.
    pub fn saved_through(&self) -> Version {
        self.saved
    }

    /// The newest version that every worker has finished, with all before it.
    pub fn complete_through(&self) -> Version {
        let is_complete = |(version, underway): &(&Version, &Underway<O>)| {
            let has_failed = self.failure.as_ref().is_some_and(|(failed, _)| failed <= *version);
            let Checkpoints { workers, balance, .. } = underway.checkpoints;
            workers == self.workers && balance.is_even() && underway.output.is_some() && !has_failed
        };
        self.cut + self.underway.iter().take_while(is_complete).count() as u64
    }

    /// The newest complete version at which a checkpoint can end.
    pub fn savable_through(&self) -> Version {
        let mut complete = self.underway.range(..=self.complete_through());
        complete.rfind(|(_, underway)| !underway.checkpoints.is_put_off).map_or(self.cut, |(version, _)| *version)
    }

    fn ending_after(&self, version: Version) -> Option<Ending> {
        match &self.failure {
            Some((failed, cause)) if *failed <= version + 1 => Some(Ending::Failed(cause.clone())),
            _ => self.last.filter(|(last, _)| *last == version).map(|(_, finish)| Ending::Finished(finish)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_workers(workers: usize) -> Checkpoints {
        Checkpoints { workers, ..Checkpoints::default() }
    }

    #[test]
    fn the_loop_waits_for_a_worker_that_is_far_behind() {
        let mut ledger = Ledger::<_, ()>::new(2, 1, 0, u64::MAX);
        (1..=99).for_each(|version| ledger.set_state(version, version));
        while let Some((version, _)) = ledger.openable() {
            ledger.open(version, None);
            ledger.set_output(version, (), 0);
        }
        assert_eq!(ledger.opened, 1 + SPARE_UNFINISHED_VERSIONS);
        ledger.checkpoint(1, of_workers(2));
        assert!(ledger.openable().is_some());
    }

    /// Two workers, and three versions open. A state is its own number.
    fn three_in_flight() -> Ledger<Version, ()> {
        let mut ledger = Ledger::new(2, 3, 36, u64::MAX);
        for version in 37..=39 {
            ledger.set_state(version, version);
            assert_eq!(ledger.openable(), Some((version, version)));
            ledger.open(version, None);
        }
        ledger
    }

    fn complete(ledger: &mut Ledger<Version, ()>, version: Version) {
        ledger.set_state(version + 3, version + 3);
        ledger.set_output(version, (), 0);
        ledger.checkpoint(version, of_workers(1));
        ledger.checkpoint(version, of_workers(1));
    }

    fn numbers(cut: &Cut<Version, ()>) -> Vec<Version> {
        cut.versions.iter().map(|complete| complete.version).collect()
    }

    #[test]
    fn a_cut_has_no_gap_and_holds_the_back_edge() {
        let mut ledger = three_in_flight();
        assert_eq!(ledger.openable(), None);
        complete(&mut ledger, 38);
        assert!(ledger.cut().is_none());
        complete(&mut ledger, 37);
        let cut = ledger.cut().unwrap();
        assert_eq!((numbers(&cut), cut.pending, cut.ending), (vec![37, 38], vec![39, 40, 41], None));
    }

    #[test]
    fn a_version_that_has_run_a_piece_twice_or_never_is_not_saved() {
        for runs in 0..3 {
            let (mut ledger, mut owner, mut helper) = (three_in_flight(), of_workers(1), of_workers(1));
            owner.balance.own(7 << 100);
            (0..runs).for_each(|_| helper.balance.run(7 << 100));
            ledger.set_state(40, 40);
            ledger.set_output(37, (), 0);
            ledger.checkpoint(37, owner);
            assert!(!ledger.is_miscounted(37));
            ledger.checkpoint(37, helper);
            complete(&mut ledger, 38);
            assert_eq!((ledger.is_miscounted(37), ledger.cut().is_none()), (runs != 1, runs != 1));
        }
    }

    fn put_off(ledger: &mut Ledger<Version, ()>, version: Version) {
        ledger.checkpoint(version, Checkpoints { is_put_off: true, ..of_workers(0) });
        complete(ledger, version);
    }

    #[test]
    fn versions_that_are_put_off_are_saved_with_a_later_one_even_if_the_epoch_winds_down() {
        let mut ledger = three_in_flight();
        ledger.wind_down();
        complete(&mut ledger, 37);
        put_off(&mut ledger, 38);
        assert_eq!((numbers(&ledger.cut().unwrap()), ledger.openable()), (vec![37], None));
        put_off(&mut ledger, 39);
        assert!(ledger.cut().is_none());
        assert_eq!((ledger.openable(), ledger.order_saving(Occasion::default())), (Some((40, 40)), Saving::Snapshot));
        ledger.open(40, None);
        complete(&mut ledger, 40);
        let cut = ledger.cut().unwrap();
        assert_eq!((numbers(&cut), cut.pending, ledger.openable()), (vec![38, 39, 40], vec![41, 42, 43], None));
    }

    #[test]
    fn a_run_does_not_fail_before_the_version_before_can_be_saved() {
        let mut ledger = three_in_flight();
        put_off(&mut ledger, 37);
        ledger.fail(38, Failure::new("bad", ""));
        assert!(ledger.is_put_off(37) && !ledger.is_ending() && ledger.cut().is_none());
    }

    #[test]
    fn the_earliest_failure_decides_even_if_it_comes_later() {
        let mut ledger = three_in_flight();
        ledger.fail(39, Failure::new("late", ""));
        complete(&mut ledger, 37);
        assert!(!ledger.is_ending());
        ledger.fail(38, Failure::new("early", ""));
        let cut = ledger.cut().unwrap();
        assert_eq!((numbers(&cut), cut.ending), (vec![37], Some(Ending::Failed(Failure::new("early", "")))));
    }

    #[test]
    fn the_loop_runs_ahead_of_saving_only_so_far() {
        let mut ledger = three_in_flight();
        (37..=39).for_each(|version| complete(&mut ledger, version));
        while let Some((version, _)) = ledger.openable() {
            ledger.open(version, None);
            complete(&mut ledger, version);
        }
        assert_eq!(ledger.cut().unwrap().versions.len() as u64, MAX_UNSAVED_VERSIONS);
        assert_eq!(ledger.openable(), None);
        ledger.saved();
        assert!(ledger.openable().is_some());
    }

    #[test]
    fn a_large_in_flight_runs_no_further_ahead() {
        let mut ledger = Ledger::<_, ()>::new(1, 600, 0, u64::MAX);
        (1..=600).for_each(|version| ledger.set_state(version, version));
        while let Some((version, _)) = ledger.openable() {
            ledger.open(version, None);
        }
        assert_eq!(ledger.opened, MAX_UNSAVED_VERSIONS);
        ledger.set_state(601, 601);
        ledger.set_output(1, (), 0);
        ledger.checkpoint(1, of_workers(1));
        assert_eq!(ledger.cut().unwrap().pending.len(), 600);
        ledger.saved();
        assert_eq!(ledger.openable(), Some((257, 257)));
    }
}
