//! The calls that a disk has yet to answer, and when they are given up.
//!
//! Time is counted in ticks, so that a process that was paused does not blame its disk. Each kind of call is judged by
//! itself: a disk whose fsyncs hang may still give what the system has cached, and that must neither hide the stall nor
//! be refused for it.

use std::{collections::BTreeMap, time::Duration};

pub(super) const TICK: Duration = Duration::from_millis(500);
/// A write gets one more tick for so many bytes.
const BYTES_PER_TICK: usize = 8 << 20;
/// A disk that answers after all may only be slow. Its deadline then doubles, so many times at most.
const MOST_DOUBLINGS: u32 = 6;
/// That is undone by so many answers in a row, each within so many ticks. A slow disk gives a quick one now and then.
const QUICK_ANSWERS: u32 = 5;
const QUICK_TICKS: u32 = 1;
/// Each call holds a thread, so further ones of its kind wait.
const MOST_UNDER_WAY: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Sync,
    Change,
    Read,
    Look,
    Spill,
    ReadSpilled,
    Probe,
}

impl Kind {
    const ALL: [Self; 7] =
        [Self::Sync, Self::Change, Self::Read, Self::Look, Self::Spill, Self::ReadSpilled, Self::Probe];

    /// In ticks: how long a call may wait while no other of its kind is answered, and how long while others are.
    fn deadlines(self) -> (u32, u32) {
        match self {
            // A run must say within 10 s that it cannot save.
            Self::Sync | Self::Change | Self::Look | Self::Probe => (10, 60),
            // A read shows its own progress, and the answers to others may only come from the system's cache.
            Self::Read => (10, 16),
            // Giving these up may cost an epoch.
            Self::Spill | Self::ReadSpilled => (16, 60),
        }
    }
}

pub(super) type CallId = u64;

pub(super) struct Call {
    kind: Kind,
    /// Spilled bytes have none.
    path: Option<String>,
    bytes: usize,
    bytes_read: u64,
    /// Since it began, or last made progress.
    ticks: u32,
    give_up: Option<Box<dyn FnOnce() + Send>>,
}

impl Call {
    /// One that writes so many `bytes`.
    pub fn new(kind: Kind, path: Option<String>, bytes: usize, give_up: impl FnOnce() + Send + 'static) -> Self {
        Self { kind, path, bytes, bytes_read: 0, ticks: 0, give_up: Some(Box::new(give_up)) }
    }
}

#[derive(Clone, Copy, Default)]
struct Health {
    /// Since a call was last answered.
    silent_ticks: u32,
    doublings: u32,
    quick_answers: u32,
    /// All calls under way have been given up. No other begins until they have returned.
    is_stalled: bool,
}

/// What becomes of a new call.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Begin,
    Wait,
    Refuse,
}

#[derive(Default)]
pub(super) struct Calls {
    begun: CallId,
    under_way: BTreeMap<CallId, Call>,
    health: [Health; Kind::ALL.len()],
    pub unseen_errors: u64,
}

impl Calls {
    pub fn is_idle(&self) -> bool {
        self.under_way.is_empty()
    }

    pub fn is_stalled(&self) -> bool {
        self.health.iter().any(|health| health.is_stalled)
    }

    /// A call may take effect long after its caller has stopped waiting. So a path has one call at a time, or a late
    /// write or removal would undo a newer one that has been acknowledged.
    pub fn admission(&self, kind: Kind, path: Option<&str>) -> Admission {
        let earlier = self.under_way.values().find(|call| path.is_some() && call.path.as_deref() == path);
        let is_stalled = |kind: Kind| self.health[kind as usize].is_stalled;
        // Rows that could not be read back would end one epoch after another, so they had better stay in memory.
        let is_futile = kind == Kind::Spill && is_stalled(Kind::ReadSpilled);
        if is_stalled(kind) || is_futile || earlier.is_some_and(|call| call.give_up.is_none()) {
            Admission::Refuse
        } else if earlier.is_some() || self.of(kind).count() >= MOST_UNDER_WAY {
            Admission::Wait
        } else {
            Admission::Begin
        }
    }

    pub fn begin(&mut self, call: Call) -> CallId {
        self.begun += 1;
        self.under_way.insert(self.begun, call);
        self.begun
    }

    /// The disk has answered, in time or not.
    pub fn end(&mut self, id: CallId, has_failed: bool) {
        let Call { kind, ticks, give_up, .. } = self.under_way.remove(&id).expect("a call ends once");
        self.unseen_errors += u64::from(has_failed && give_up.is_none());
        let is_last = self.of(kind).next().is_none();
        let health = &mut self.health[kind as usize];
        health.silent_ticks = 0;
        let is_quick = !health.is_stalled && ticks <= QUICK_TICKS;
        health.quick_answers = if is_quick { health.quick_answers.saturating_add(1) } else { 0 };
        if health.is_stalled && is_last {
            tracing::info!(?kind, "the disk answers again");
            (health.is_stalled, health.doublings) = (false, MOST_DOUBLINGS.min(health.doublings + 1));
        } else if health.quick_answers >= QUICK_ANSWERS {
            health.doublings = 0;
        }
    }

    /// Gives up the calls of each kind that has one overdue.
    pub fn tick(&mut self, bytes_read: impl Fn(&str) -> u64) {
        for call in self.under_way.values_mut() {
            let bytes_read = call.path.as_deref().map_or(0, &bytes_read);
            call.ticks = if bytes_read > call.bytes_read { 0 } else { call.ticks.saturating_add(1) };
            call.bytes_read = bytes_read;
        }
        for kind in Kind::ALL {
            let health = &mut self.health[kind as usize];
            health.silent_ticks = health.silent_ticks.saturating_add(1);
            if !health.is_stalled && self.is_overdue(kind) {
                tracing::warn!(?kind, "the disk does not answer; this worker does without it until it does");
                self.health[kind as usize].is_stalled = true;
                let calls = self.under_way.values_mut().filter(|call| call.kind == kind);
                calls.filter_map(|call| call.give_up.take()).for_each(|give_up| give_up());
            }
        }
    }

    fn is_overdue(&self, kind: Kind) -> bool {
        let (Health { silent_ticks, doublings, .. }, (alone, among_others)) =
            (self.health[kind as usize], kind.deadlines());
        let for_size = (self.of(kind).map(|call| call.bytes).max().unwrap_or(0) / BYTES_PER_TICK) as u32;
        let is_past = |ticks: u32, deadline: u32| ticks > (deadline + for_size) << doublings;
        let is_overdue = |call: &Call| {
            is_past(call.ticks, among_others) || (is_past(call.ticks, alone) && is_past(silent_ticks, alone))
        };
        self.of(kind).any(is_overdue)
    }

    fn of(&self, kind: Kind) -> impl Iterator<Item = &Call> {
        self.under_way.values().filter(move |call| call.kind == kind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin(calls: &mut Calls, kind: Kind, path: &str) -> CallId {
        assert_eq!(calls.admission(kind, Some(path)), Admission::Begin);
        calls.begin(Call::new(kind, Some(path.into()), 0, || {}))
    }

    /// For how many ticks the disk is waited for, if `meanwhile` happens in each.
    fn ticks_to_stall(calls: &mut Calls, meanwhile: impl Fn(&mut Calls)) -> u32 {
        let stalls = |_: &u32| {
            meanwhile(calls);
            calls.tick(|_| 0);
            calls.is_stalled()
        };
        (1..1000).find(stalls).unwrap()
    }

    fn answer_one(kind: Kind) -> impl Fn(&mut Calls) {
        move |calls| {
            let id = begin(calls, kind, "other");
            calls.end(id, false);
        }
    }

    #[test]
    fn nothing_overtakes_a_write_that_was_given_up() {
        let mut calls = Calls::default();
        let write = begin(&mut calls, Kind::Sync, "file");
        assert_eq!(calls.admission(Kind::Change, Some("file")), Admission::Wait);
        assert_eq!(ticks_to_stall(&mut calls, answer_one(Kind::Read)), 11);
        for (kind, path) in [(Kind::Read, "file"), (Kind::Change, "file"), (Kind::Sync, "other")] {
            assert_eq!(calls.admission(kind, Some(path)), Admission::Refuse);
        }
        assert_eq!(calls.admission(Kind::Spill, None), Admission::Begin);
        calls.end(write, true);
        assert_eq!((calls.is_stalled(), calls.unseen_errors), (false, 1));
        begin(&mut calls, Kind::Sync, "file");
    }

    #[test]
    fn a_disk_that_answers_other_calls_gets_longer() {
        let mut calls = Calls::default();
        begin(&mut calls, Kind::Sync, "file");
        assert_eq!(ticks_to_stall(&mut calls, answer_one(Kind::Sync)), 61);
    }

    #[test]
    fn a_read_that_moves_is_never_given_up() {
        let mut calls = Calls::default();
        begin(&mut calls, Kind::Read, "file");
        (0..1000).for_each(|tick| calls.tick(|_| tick / 8));
        assert!(!calls.is_stalled());
    }

    #[test]
    fn the_deadline_grows_for_a_slow_disk_and_shrinks_for_a_quick_one() {
        let mut calls = Calls::default();
        let stall_once = |calls: &mut Calls| {
            let write = begin(calls, Kind::Sync, "file");
            let ticks = ticks_to_stall(calls, |_| {});
            calls.end(write, false);
            ticks
        };
        assert_eq!([stall_once(&mut calls), stall_once(&mut calls), stall_once(&mut calls)], [11, 21, 41]);
        answer_one(Kind::Sync)(&mut calls);
        assert_eq!(stall_once(&mut calls), 81);
        (0..QUICK_ANSWERS).for_each(|_| answer_one(Kind::Sync)(&mut calls));
        assert_eq!(stall_once(&mut calls), 11);
    }
}
