//! What a member should do, given what all the launchers say of themselves.
//!
//! No member can know that its own disk is old. So while there is a quorum, it throws its disk away and learns
//! everything anew. Without one, the members compare logs, and only a bare majority start, best first. Any leader then
//! needs the vote of the best log, and Raft grants that only to a log as good: an old disk cannot outvote a write.

use std::{cmp::Reverse, fmt, time::Duration};

use serde::{Deserialize, Serialize};

use super::disk::Position;

/// How long a majority waits for absent members, whose disks may hold the only copy of a write that an old disk lost.
const WAIT_FOR_ABSENT: Duration = Duration::from_secs(10);
/// If a bare majority finds no quorum, one of them no longer has a vote. Another member starts after each such wait.
const WAIT_FOR_QUORUM: Duration = Duration::from_secs(5);
/// After this long with everybody present, the disks that are left will never make a quorum.
const GIVE_UP_AFTER: Duration = Duration::from_secs(15);

/// What a launcher says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Report {
    pub stage: Stage,
    /// A usable log goes at least this far.
    pub log: Option<Position>,
    /// etcd has exited by itself, and has not been in a quorum since.
    pub failing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stage {
    /// etcd is not running.
    Waiting,
    /// Started as a member of a new cluster, which has had no leader yet.
    Founding,
    /// Catching up, without a vote.
    Learning,
    /// Running, but without a quorum.
    Seeking,
    /// Part of a quorum, a moment ago.
    Serving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// For this reason.
    Wait(&'static str),
    /// Leave the cluster, and come back empty, as a learner. This member has a quorum.
    Rejoin(usize),
    /// Start a new cluster.
    Found,
    /// Start from the disk, or go on running.
    Resume,
    /// Give up the disk, so that a better one can rebuild.
    Yield,
    /// Start a cluster of one from the disk, which the others then join.
    Rebuild,
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Step::Wait(reason) => write!(formatter, "waiting, as {reason}"),
            Step::Rejoin(_) => write!(formatter, "rejoining as a learner"),
            Step::Found => write!(formatter, "founding a new cluster, as no member has any data"),
            Step::Resume => write!(formatter, "starting from its disk, as there is no quorum to learn from"),
            Step::Yield => write!(formatter, "setting its data aside, as no quorum is left and another has newer data"),
            Step::Rebuild => write!(formatter, "rebuilding the cluster, as no other member has any data"),
        }
    }
}

/// `reports` has `None` for a member that did not answer. `waited` is the time since a majority was there with no
/// quorum, or since the last newcomer.
pub(super) fn decide(reports: &[Option<Report>], me: usize, waited: Duration) -> Step {
    let own = reports[me].expect("a launcher knows of itself");
    let others = || {
        reports
            .iter()
            .enumerate()
            .filter_map(|(index, report)| Some((index, (*report)?)))
            .filter(|&(index, _)| index != me)
    };
    if let Some((serving, _)) = others().find(|(_, report)| report.stage == Stage::Serving) {
        return Step::Rejoin(serving);
    }
    let (majority, absent) = (reports.len() / 2 + 1, reports.len() - 1 - others().count());
    let is_empty = |report: Report| report.stage == Stage::Waiting && report.log.is_none();
    if own.log.is_none() {
        let is_new = absent == 0 && others().all(|(_, report)| is_empty(report) || report.stage == Stage::Founding);
        return if is_new {
            Step::Found
        } else {
            Step::Wait("this disk is empty, and there is no quorum to learn from")
        };
    }
    // An empty member joins only a quorum, so there cannot be a second cluster anywhere.
    if absent == 0 && reports.len() > 1 && others().all(|(_, report)| is_empty(report)) {
        return Step::Rebuild;
    }
    if reports.len() - absent < majority {
        return Step::Wait("most members are out of reach");
    }

    let is_better = |index, report: Report| (report.log, Reverse(index)) > (own.log, Reverse(me));
    let has_lost_a_vote = own.failing || others().any(|(_, report)| is_empty(report) || report.failing);
    let working = || others().filter(|(_, report)| !report.failing);
    let has_heir = working().any(|(index, report)| report.stage == Stage::Seeking && is_better(index, report));
    if absent == 0 && waited >= GIVE_UP_AFTER && has_lost_a_vote && has_heir {
        return Step::Yield;
    }

    if own.stage == Stage::Seeking {
        return Step::Resume;
    }

    // A write is on a majority of the disks, and one of those may have gone back in time.
    let grace = if absent > 0 && absent + 1 >= majority { WAIT_FOR_ABSENT } else { Duration::ZERO };
    let Some(overdue) = waited.checked_sub(grace) else {
        return Step::Wait("an absent member may have newer data");
    };
    let goes_first = |&(index, report): &(usize, Report)| match report.stage {
        Stage::Waiting => is_better(index, report),
        stage => stage != Stage::Learning,
    };
    let places = majority + (overdue.as_secs() / WAIT_FOR_QUORUM.as_secs()) as usize;
    if working().filter(goes_first).count() < places {
        Step::Resume
    } else {
        Step::Wait("members with newer data go first")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Members are `-` if absent, or a letter and the length of a log: `w`aiting, `r`unning, `c`rashing, `f`ounding or
    /// `s`erving. Gives the steps of all those present.
    fn steps(members: &str, seconds: u64) -> String {
        let report = |member: &str| {
            let stage = match &member[..1] {
                "-" => return None,
                "w" | "c" => Stage::Waiting,
                "r" => Stage::Seeking,
                "f" => Stage::Founding,
                _ => Stage::Serving,
            };
            let log = member[1..].parse().ok().map(|index| Position { term: 2, index });
            Some(Report { stage, log, failing: member.starts_with('c') })
        };
        let reports: Vec<_> = members.split(' ').map(report).collect();
        let step = |me| format!("{:?}", decide(&reports, me, Duration::from_secs(seconds)));
        let steps = (0..reports.len()).map(|me| match reports[me].map(|report| report.stage) {
            Some(Stage::Waiting | Stage::Seeking) => step(me).split('(').next().unwrap().to_owned(),
            _ => "-".into(),
        });
        steps.collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn a_cluster_is_founded_only_if_every_member_is_there_and_empty() {
        assert_eq!(steps("w w w", 0), "Found Found Found");
        assert_eq!(steps("f w f", 0), "- Found -");
        assert_eq!(steps("w w -", 999), "Wait Wait -");
        assert_eq!(steps("w w w7", 0), "Wait Wait Rebuild");
    }

    #[test]
    fn no_disk_is_trusted_while_there_is_a_quorum() {
        assert_eq!(steps("s1 - w9", 0), "- - Rejoin");
    }

    #[test]
    fn every_quorum_of_those_who_start_includes_the_best_log() {
        assert_eq!(steps("w3 w9 w8", 0), "Wait Resume Resume");
        assert_eq!(steps("w9 w9 w9", 0), "Resume Resume Wait");
        assert_eq!(steps("r1 w9 w8", 0), "Resume Resume Wait");
        assert_eq!(steps("w5 w9 - w7 w8", 0), "Wait Resume - Resume Resume");
    }

    #[test]
    fn the_absent_and_the_voteless_delay_but_do_not_block() {
        assert_eq!(steps("w3 w9 -", 9), "Wait Wait -");
        assert_eq!(steps("w3 w9 -", 10), "Resume Resume -");
        assert_eq!(steps("w9 - -", 999), "Wait - -");
        assert_eq!(steps("w3 r9 r8", 5), "Resume Resume Resume");
        assert_eq!(steps("w3 r9 c8", 0), "Resume Resume Resume");
    }

    #[test]
    fn a_disk_is_given_up_only_for_a_better_one_that_works() {
        assert_eq!(steps("r9 r8 w w w", 15), "Resume Yield Wait Wait Wait");
        assert_eq!(steps("r9 r8 w w -", 999), "Resume Resume Wait Wait -");
        assert_eq!(steps("c9 r8 w", 999), "Resume Resume Wait");
        assert_eq!(steps("r9 r8 r7", 999), "Resume Resume Resume");
        assert_eq!(steps("c9", 999), "Resume");
    }
}
