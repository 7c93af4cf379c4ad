//! Exponential back-off for machines that keep failing.
//!
//! Every failure of a worker ends the epochs that it is in. So a machine that fails again and again is left out of new
//! epochs, for twice as long each time. The failures are counted in the catalog's list of members, where every
//! coordinator finds them. The list holds no times, as clocks may disagree: each worker measures the back-off on its
//! own monotonic clock, from when it saw a count change.
//!
//! This decides only where work runs. A wrong count can cost time, and never an answer.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

/// The back-off after the second failure in a row. The first has none: it may be a planned restart or a false alarm,
/// and a worker that was only silent still has its tables.
const FIRST_BACKOFF: Duration = Duration::from_secs(20);
const LONGEST_BACKOFF: Duration = Duration::from_secs(30 * 60);
/// A machine's failures are forgiven once it has gone this much longer than its back-off without another.
const TIME_TO_FORGIVE: Duration = Duration::from_secs(120);

/// A machine's failures, as counters that only grow.
///
/// Many may report one failure: the coordinator of each run that it hit, and each worker of the machine as it restarts.
/// All of them count on from the same values, and merging takes the maximum, so the failure counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failures {
    begun: u32,
    /// Those from which it has come back.
    ended: u32,
    forgiven: u32,
}

impl Failures {
    /// The worker does not answer. Saying so again changes nothing until it has been back.
    #[must_use]
    pub fn down(self) -> Self {
        Self { begun: self.ended.saturating_add(1), ..self }
    }

    /// The worker is running.
    #[must_use]
    pub fn up(self) -> Self {
        Self { ended: self.begun, ..self }
    }

    /// All that either of the two has counted.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        Self {
            begun: self.begun.max(other.begun),
            ended: self.ended.max(other.ended),
            forgiven: self.forgiven.max(other.forgiven),
        }
    }

    /// How many there have been since they were last forgiven.
    pub fn in_a_row(self) -> u32 {
        self.begun.saturating_sub(self.forgiven)
    }

    fn backoff(self) -> Duration {
        let Some(doublings) = self.in_a_row().checked_sub(2) else { return Duration::ZERO };
        FIRST_BACKOFF.saturating_mul(2_u32.saturating_pow(doublings)).min(LONGEST_BACKOFF)
    }
}

/// What one worker knows of every machine's failures. Time is an argument, counted from any moment.
#[derive(Debug, Default)]
pub struct Backoff {
    /// By machine: its failures, and when one was last seen to begin or end.
    machines: BTreeMap<String, (Failures, Duration)>,
}

impl Backoff {
    /// Takes in what is reported of one of the machine's workers.
    pub fn observe(&mut self, now: Duration, machine: &str, failures: Failures) {
        if failures == Failures::default() {
            return;
        }
        let (known, changed_at) = self.machines.entry(machine.into()).or_default();
        if failures.begun > known.begun || failures.ended > known.ended {
            *changed_at = now;
        }
        *known = known.merge(failures);
    }

    /// All that has been reported of the machine.
    pub fn failures(&self, machine: &str) -> Failures {
        self.machines.get(machine).map(|(failures, _)| *failures).unwrap_or_default()
    }

    /// What a running worker of this machine should have in its entry in the list of members.
    pub fn to_list(&self, now: Duration, machine: &str) -> Failures {
        let Some(&(failures, changed_at)) = self.machines.get(machine) else { return Failures::default() };
        let is_forgiven = now >= changed_at + failures.backoff() + TIME_TO_FORGIVE;
        Failures { forgiven: if is_forgiven { failures.ended } else { failures.forgiven }, ..failures.up() }
    }

    /// Takes back one of the machine's failures, as it has turned out to be a run's fault.
    pub fn forgive_one(&mut self, machine: &str) {
        if let Some((failures, _)) = self.machines.get_mut(machine) {
            failures.forgiven = failures.begun.min(failures.forgiven.saturating_add(1));
        }
    }

    /// The machines whose back-off has not run out.
    pub fn backed_off(&self, now: Duration) -> BackedOff {
        let current = self.machines.iter().filter(|(_, (failures, since))| now < *since + failures.backoff());
        BackedOff(current.map(|(machine, (failures, _))| (machine.clone(), failures.in_a_row())).collect())
    }
}

/// The machines that are in their back-off at one moment, with how often each has failed in a row.
#[derive(Clone, Debug, Default)]
pub struct BackedOff(BTreeMap<String, u32>);

impl BackedOff {
    /// How often the machine has failed in a row; or 0 if it is not in a back-off.
    pub fn failures(&self, machine: &str) -> u32 {
        self.0.get(machine).copied().unwrap_or(0)
    }

    /// The most [`Self::failures`] that a machine may have and still be used by a run which has too few workers, and
    /// could choose among these distinct `machines`.
    ///
    /// It is their median, so at most half are left out. If most machines keep failing, as in a series of power cuts,
    /// the cause is not in any one of them.
    pub fn tolerated<'a>(&self, machines: impl IntoIterator<Item = &'a str>) -> u32 {
        let mut failures = Vec::from_iter(machines.into_iter().map(|machine| self.failures(machine)));
        failures.sort_unstable();
        failures.get(failures.len().saturating_sub(1) / 2).copied().unwrap_or(0)
    }

    /// What the status of a run says, if it does without these distinct `machines`.
    pub fn reason(&self, machines: &[&str]) -> Option<String> {
        let worst = machines.iter().max_by_key(|machine| self.failures(machine))?;
        let others = match machines.len() - 1 {
            0 => String::new(),
            count => format!(", as are {count} more"),
        };
        Some(format!(
            "machine {worst} has failed {} times in a row, and is left out for now{others}",
            self.failures(worst)
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn at(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    fn restarted(times: u32) -> Failures {
        (0..times).fold(Failures::default(), |failures, _| failures.down().up())
    }

    #[test]
    fn each_failure_after_the_first_doubles_the_back_off() {
        for (times, seconds) in [(1, 0), (2, 20), (3, 40), (4, 80), (100, 1800)] {
            let mut backoff = Backoff::default();
            backoff.observe(at(7), "m", restarted(times));
            backoff.observe(at(8), "m", restarted(times));
            let left_out = (7..9999).take_while(|&now| backoff.backed_off(at(now)).failures("m") == times);
            assert_eq!(left_out.count(), seconds);
        }
    }

    #[test]
    fn one_failure_counts_once_however_many_report_it_and_however_late() {
        let (before, mut backoff) = (restarted(1), Backoff::default());
        for report in
            [before.down(), before.down().down(), before.down().down().up(), before.down().up(), before.down()]
        {
            backoff.observe(at(0), "m", report);
        }
        assert_eq!(backoff.to_list(at(0), "m"), restarted(2));
    }

    #[test]
    fn workers_of_one_machine_that_fail_in_turn_count_together() {
        let mut backoff = Backoff::default();
        for now in 0..3 {
            let entry_of_any_worker = backoff.to_list(at(now), "m");
            backoff.observe(at(now), "m", entry_of_any_worker.down().up());
        }
        assert_eq!(backoff.backed_off(at(3)).failures("m"), 3);
    }

    #[test]
    fn the_back_off_runs_from_the_return_and_a_quiet_time_forgives() {
        let mut backoff = Backoff::default();
        backoff.observe(at(0), "m", restarted(1).down());
        backoff.observe(at(1000), "m", restarted(2));
        assert_eq!(backoff.backed_off(at(1019)).failures("m"), 2);
        assert_eq!(backoff.to_list(at(1139), "m").in_a_row(), 2);
        let forgiven = backoff.to_list(at(1140), "m");
        backoff.observe(at(1141), "m", forgiven.down().up());
        assert_eq!(backoff.backed_off(at(1141)).failures("m"), 0);
    }

    #[test]
    fn a_failure_that_was_a_runs_fault_is_taken_back_everywhere() {
        let (mut own, mut other) = (Backoff::default(), Backoff::default());
        own.observe(at(0), "m", restarted(2));
        other.observe(at(0), "m", restarted(2));
        own.forgive_one("m");
        other.observe(at(1), "m", own.to_list(at(1), "m"));
        assert_eq!(other.backed_off(at(1)).failures("m"), 0);
    }

    #[test]
    fn at_most_half_of_the_machines_are_left_out() {
        let backed_off = BackedOff([("a", 2), ("b", 2), ("c", 5)].map(|(name, count)| (name.into(), count)).into());
        assert_eq!(backed_off.tolerated(["a", "c", "x", "y"]), 0);
        assert_eq!(backed_off.tolerated(["a", "b", "c", "x"]), 2);
        assert_eq!(backed_off.tolerated(["c"]), 5);
    }
}
