//! Finds the run that crashes workers.
//!
//! A worker that aborts, faults or is killed for its memory leaves a note of the runs whose work was on its threads. A
//! machine that loses power, and a process that an operator kills, leave none, so they are never held against a run.
//! The notes go into one [`CrashLog`] in the catalog.
//!
//! One crash makes the runs that it names **suspects**, as the cause may also be faulty hardware or a neighbour. A run
//! is the **culprit** once it is the only run that two crashes have in common. Its record then
//! [quarantines](crate::halt::Halt::Quarantine) it. Workers never run two suspects at the same moment, so the next
//! crash tells them apart.
//!
//! This decides only whether and where a run goes on. A wrong verdict costs a `baton resume`, and never an answer.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Digest;

/// The log's key in the catalog.
pub const CRASH_LOG: &str = "crashes";
const MAX_CRASHES: usize = 64;
/// Crashes that are further apart are taken to have nothing to do with each other.
const MEMORY_MS: u64 = 24 * 60 * 60 * 1000;

/// Names a run in one machine word, which a signal handler can read. It is never 0.
pub type RunTag = u64;

/// The tag of the run with this [uid](crate::view::RunStatus::uid).
pub fn tag_of(uid: &str) -> RunTag {
    Digest::of(uid.as_bytes()).0 as u64 | 1
}

/// The death of one worker process, with runs at work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crash {
    /// A random number of that process, so that a crash that is reported twice counts once.
    pub id: u64,
    /// The worker's name.
    pub worker: String,
    /// Its machine's label.
    pub machine: String,
    /// How it died, in a few words.
    pub cause: String,
    /// When it was reported, in milliseconds since 1970.
    pub at_ms: u64,
    /// The run on the thread that faulted, or those on any thread when memory ran out.
    pub runs: Vec<RunTag>,
}

/// The latest crashes of the whole fleet, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrashLog(Vec<Logged>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Logged {
    crash: Crash,
    /// Once this is known, the crash no longer counts against its other runs.
    culprit: Option<RunTag>,
}

/// What the log says of one run.
#[derive(Debug, PartialEq, Eq)]
pub struct Evidence<'a> {
    /// The crashes that count against it, the oldest first. There is at least one.
    pub crashes: Vec<&'a Crash>,
    /// If not, it is a suspect.
    pub is_culprit: bool,
}

impl CrashLog {
    /// Adds a crash, unless it is there already.
    pub fn add(&mut self, crash: Crash) {
        if self.0.iter().any(|logged| logged.crash.id == crash.id) {
            return;
        }
        self.0.retain(|logged| logged.crash.at_ms.saturating_add(MEMORY_MS) > crash.at_ms);
        let known = crash.runs.iter().copied().find(|&run| self.is_culprit(run));
        let mut unexplained = self.0.iter().filter(|logged| logged.culprit.is_none());
        let culprit = known.or_else(|| unexplained.find_map(|earlier| only_common_run(&earlier.crash, &crash)));
        self.0.push(Logged { crash, culprit: None });
        for logged in &mut self.0 {
            logged.culprit = logged.culprit.or(culprit.filter(|run| logged.crash.runs.contains(run)));
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_CRASHES));
    }

    /// Whether this run is known to crash workers. Their machines are then not to blame.
    pub fn is_culprit(&self, run: RunTag) -> bool {
        self.0.iter().any(|logged| logged.culprit == Some(run))
    }

    /// What counts against this run, if anything.
    pub fn against(&self, run: RunTag) -> Option<Evidence<'_>> {
        let counts = |logged: &&Logged| logged.culprit.map_or(logged.crash.runs.contains(&run), |it| it == run);
        let crashes = Vec::from_iter(self.0.iter().filter(counts).map(|logged| &logged.crash));
        (!crashes.is_empty()).then(|| Evidence { crashes, is_culprit: self.is_culprit(run) })
    }
}

fn only_common_run(one: &Crash, other: &Crash) -> Option<RunTag> {
    let mut common = one.runs.iter().copied().filter(|run| other.runs.contains(run));
    common.next().filter(|&first| common.all(|run| run == first))
}

impl Evidence<'_> {
    /// The newest of the crashes.
    pub fn newest(&self) -> &Crash {
        self.crashes.last().expect("there is no evidence without a crash")
    }

    /// The other runs that these crashes name.
    pub fn fellow_suspects(&self, run: RunTag) -> Vec<RunTag> {
        let named = self.crashes.iter().filter(|_| !self.is_culprit).flat_map(|crash| &crash.runs);
        BTreeSet::from_iter(named.copied().filter(|&other| other != run)).into_iter().collect()
    }

    /// What the status of a culprit says.
    pub fn reason(&self) -> String {
        let latest = self.crashes.iter().rev().take(2).rev().map(|crash| format!("{} ({})", crash.worker, crash.cause));
        format!(
            "it crashes workers: it was at work each time that one died, most recently {}. `baton resume` tries it \
             again, at first on one worker",
            Vec::from_iter(latest).join(" and ")
        )
    }
}

/// What a run's record keeps of the crashes that name it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// The id of the newest crash that has been acted on. So a resumed run is paused again only by a further one.
    pub newest_crash: Option<u64>,
    /// The machine of that crash, until the run has been through its **probation**: a short epoch on a single worker,
    /// if possible of another machine. A run that would crash every worker at once then crashes only that one.
    pub probation: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn crash(id: u64, runs: &[RunTag]) -> Crash {
        let (worker, machine, cause) = Default::default();
        Crash { id, worker, machine, cause, at_ms: 0, runs: runs.to_vec() }
    }

    fn log(crashes: &[&[RunTag]]) -> CrashLog {
        let mut log = CrashLog::default();
        (0..).zip(crashes).for_each(|(id, runs)| log.add(crash(id, runs)));
        log
    }

    /// For runs 1 to 3: `C`ulprit, `s`uspect or neither.
    fn verdicts(log: &CrashLog) -> String {
        (1..=3).map(|run| log.against(run).map_or('-', |it| if it.is_culprit { 'C' } else { 's' })).collect()
    }

    #[test]
    fn the_culprit_is_the_only_run_that_two_crashes_have_in_common() {
        assert_eq!(verdicts(&log(&[&[1]])), "s--");
        assert_eq!(verdicts(&log(&[&[1], &[2]])), "ss-");
        assert_eq!(verdicts(&log(&[&[1, 2], &[1, 3]])), "C--");
    }

    #[test]
    fn a_run_that_is_always_beside_the_culprit_is_not_taken_for_it() {
        assert_eq!(verdicts(&log(&[&[1, 2], &[1, 2], &[2, 1]])), "ss-");
        assert_eq!(verdicts(&log(&[&[1, 2], &[1, 2], &[2]])), "-C-");
    }

    #[test]
    fn a_crash_that_is_explained_does_not_count_against_the_others() {
        assert_eq!(verdicts(&log(&[&[1, 2], &[1], &[2, 3]])), "Css");
        assert_eq!(verdicts(&log(&[&[1], &[1], &[1, 2], &[2, 1]])), "C--");
    }

    #[test]
    fn a_second_report_or_a_crash_of_long_ago_convicts_no_one() {
        let mut log = log(&[&[1]]);
        log.add(crash(0, &[1]));
        log.add(Crash { at_ms: MEMORY_MS, ..crash(1, &[1]) });
        assert_eq!(verdicts(&log), "s--");
    }

    #[test]
    fn the_log_is_bounded_and_a_flood_keeps_its_culprit() {
        let log = log(&[&[1_u64][..]; 1000]);
        assert_eq!((log.0.len(), verdicts(&log).as_str()), (MAX_CRASHES, "C--"));
    }
}
