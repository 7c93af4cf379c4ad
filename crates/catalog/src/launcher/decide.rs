//! What a member should do, given what all the launchers say of themselves.
//!
//! No member can know that its own disk is old. So while there is a quorum, it throws its disk away and learns
//! everything anew. Without one, the members compare logs, and only a bare majority start, best first. Any leader then
//! needs the vote of the best log, and Raft grants that only to a log as good: an old disk cannot outvote a write.
//! If some of that majority cannot vote, as they were rejoining, have diverged or have missed a rebuild, the best log rebuilds
//! the cluster.

use std::{cmp::Reverse, fmt, time::Duration};

use super::{
    generation,
    report::{Exit, Report, Stage, Vote},
};

/// How long a majority waits for absent members, whose disks may hold the only copy of a write that an old disk lost.
const WAIT_FOR_ABSENT: Duration = Duration::from_secs(10);
/// If a bare majority finds no quorum, one of them no longer has a vote. Another member starts after each such wait.
const WAIT_FOR_QUORUM: Duration = Duration::from_secs(5);
/// After this long the members that are present will never make a quorum by themselves.
const GIVE_UP_AFTER: Duration = Duration::from_secs(15);
/// The same if none of them knows that it has no vote, as when the cluster was rebuilt without it.
const GIVE_UP_UNEXPLAINED_AFTER: Duration = Duration::from_secs(30);
/// After this long, what makes etcd crash is taken to be damage that the inspection of the disk has missed.
pub(super) const GIVE_UP_CRASHING_AFTER: Duration = Duration::from_secs(60);

const REPLACED: Step = Step::StandBy("this log is from before a rebuild, and there is no quorum to learn from");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// For this reason.
    Wait(&'static str),
    /// The same, but etcd must not run meanwhile. The disk is kept.
    StandBy(&'static str),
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
    /// Copy the keys of another cluster's disk into a new one.
    Import,
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Step::Wait(reason) | Step::StandBy(reason) => write!(formatter, "waiting, as {reason}"),
            Step::Rejoin(_) => write!(formatter, "rejoining as a learner"),
            Step::Found => write!(formatter, "founding a new cluster, as no member has any data"),
            Step::Resume => write!(formatter, "starting from its disk, as there is no quorum to learn from"),
            Step::Yield => write!(formatter, "setting its data aside, as no quorum is left and another has newer data"),
            Step::Rebuild => {
                write!(formatter, "rebuilding the cluster, as no quorum is left and it has the newest data")
            }
            Step::Import => {
                write!(formatter, "copying its data into a new cluster, as it is of other members or another etcd")
            }
        }
    }
}

/// `reports` has `None` for a member that did not answer. `waited` is the time since a majority was there with no
/// quorum, or since the last newcomer.
pub(super) fn decide(reports: &[Option<Report>], me: usize, waited: Duration) -> Step {
    let own = reports[me].expect("a launcher knows of itself");
    let present = reports.iter().enumerate().filter_map(|(index, report)| Some((index, (*report)?)));
    let generation = generation::current(reports);
    let view = View {
        me,
        own,
        others: present.filter(|&(index, _)| index != me).collect(),
        size: reports.len(),
        waited,
        generation,
    };
    let serving = view.others.iter().filter(|(_, report)| report.serves(generation));
    // One that has diverged may not know it yet.
    let serving = serving.min_by_key(|(_, report)| Reverse(report.history.term()));
    let rebuild = view.rebuild_without_the_absent();
    if own.stage != Stage::Waiting && own.is_replaced(generation) {
        REPLACED
    } else if let Some(&(serving, _)) = serving {
        Step::Rejoin(serving)
    } else if own.log.is_none() {
        let is_new = view.all_others(|report| report.is_empty() || report.stage == Stage::Founding);
        if is_new { Step::Found } else { Step::Wait("this disk is empty, and there is no quorum to learn from") }
    } else if own.is_foreign {
        view.leave_other_cluster()
    } else if view.size > 1 && view.all_others(Report::is_empty) {
        // An empty member joins only a quorum, so there cannot be a second cluster anywhere.
        Step::Rebuild
    } else if rebuild.is_none() && view.must_yield() {
        Step::Yield
    } else if view.has_diverged(own) {
        Step::StandBy("the cluster has gone on without some of this log, and there is no quorum to learn from")
    } else if view.others.iter().any(|(_, report)| report.is_rebuilding) {
        Step::StandBy("another member is rebuilding the cluster")
    } else {
        rebuild.unwrap_or_else(|| view.take_turn())
    }
}

/// What one launcher sees.
struct View {
    me: usize,
    own: Report,
    /// Those that answered.
    others: Vec<(usize, Report)>,
    size: usize,
    waited: Duration,
    generation: u64,
}

impl View {
    fn absent(&self) -> usize {
        self.size - 1 - self.others.len()
    }

    /// False if any is absent.
    fn all_others(&self, test: impl Fn(Report) -> bool) -> bool {
        self.absent() == 0 && self.others.iter().all(|&(_, report)| test(report))
    }

    fn present(&self) -> impl Iterator<Item = Report> {
        self.others.iter().map(|&(_, report)| report).chain([self.own])
    }

    fn has_diverged(&self, report: Report) -> bool {
        let mut usable = self.present().filter(|other| !other.is_foreign && other.exit != Some(Exit::Crashed));
        usable.any(|other| other.history.overrules(&report.history))
    }

    /// The step, if a majority is present and has no quorum because some of them have left the cluster or diverged.
    fn rebuild_without_the_absent(&self) -> Option<Step> {
        let is_sound = |it: Report| it.log.is_some() && !it.is_foreign && it.exit != Some(Exit::Crashed);
        let can_rebuild = |it: Report| is_sound(it) && !self.has_diverged(it);
        let is_any_replaced = self.present().any(|it| it.is_replaced(self.generation));
        let is_short_of_votes = is_any_replaced || self.present().any(|it| it.has_left() || self.has_diverged(it));
        let patience = if is_short_of_votes { GIVE_UP_AFTER } else { GIVE_UP_UNEXPLAINED_AFTER };
        let best = self.present().filter(|&it| can_rebuild(it)).filter_map(|it| it.log).max()?;
        // Clients believe only what most members have. So if the best log has all that a majority had, it has every write.
        let is_covered = |it: &Report| match it.vote {
            Some(Vote::GivenUp(position)) => is_sound(*it) || position <= best,
            // It has forgotten that it left, so it has gone back in time, and says no more than an empty disk.
            _ if it.exit == Some(Exit::Removed) && !it.is_replaced(self.generation) => false,
            _ => is_sound(*it),
        };
        let is_called_for = match self.absent() {
            // Disks are yielded only to one on which etcd runs, which it may not on a replaced log.
            0 => is_any_replaced || self.own.is_rebuilding,
            _ => self.present().filter(is_covered).count() > self.size / 2,
        };
        if !is_called_for || self.waited < patience || self.present().any(|it| it.vote.is_none()) {
            return None;
        }
        if !can_rebuild(self.own) || self.others.iter().any(|other| can_rebuild(other.1) && self.has_better_log(other))
        {
            return Some(Step::StandBy("too few votes are left, and a member with newer data rebuilds the cluster"));
        }
        self.others.iter().all(|(_, report)| report.stage == Stage::Waiting).then_some(Step::Rebuild)
    }

    fn has_better_log(&self, &(index, report): &(usize, Report)) -> bool {
        (report.log, Reverse(index)) > (self.own.log, Reverse(self.me))
    }

    /// Whether the disks that are left will never make a quorum, and another is the one to rebuild from.
    fn must_yield(&self) -> bool {
        let has_a_vote = |report: Report| {
            !report.is_empty()
                && report.exit.is_none()
                && !report.is_replaced(self.generation)
                && !self.has_diverged(report)
        };
        if self.absent() > 0 || self.waited < GIVE_UP_AFTER || has_a_vote(self.own) && self.all_others(has_a_vote) {
            return false;
        }
        let is_hopeless = self.own.exit == Some(Exit::Crashed) && self.waited >= GIVE_UP_CRASHING_AFTER;
        self.others.iter().any(|other| other.1.has_shown_a_sound_disk() && (is_hopeless || self.has_better_log(other)))
    }

    /// Of the disks of another cluster only the best is kept, and none if a member has one of this cluster.
    fn leave_other_cluster(&self) -> Step {
        let is_better =
            |other: &(usize, Report)| other.1.log.is_some() && (!other.1.is_foreign || self.has_better_log(other));
        if self.all_others(Report::is_empty) {
            Step::Import
        } else if self.absent() == 0 && self.others.iter().any(is_better) {
            Step::Yield
        } else {
            Step::Wait(
                "this disk is of a cluster with other members or another etcd, and all the new ones must be there",
            )
        }
    }

    fn take_turn(&self) -> Step {
        let majority = self.size / 2 + 1;
        if self.own.is_replaced(self.generation) {
            return REPLACED;
        }
        if self.own.stage == Stage::Seeking {
            return Step::Resume;
        }
        if self.size - self.absent() < majority {
            return Step::Wait("most members are out of reach");
        }
        // A write is on a majority of the disks, and one of those may have gone back in time.
        let may_miss_a_write = self.absent() > 0 && self.absent() + 1 >= majority;
        let Some(overdue) = self.waited.checked_sub(if may_miss_a_write { WAIT_FOR_ABSENT } else { Duration::ZERO })
        else {
            return Step::Wait("an absent member may have newer data");
        };
        let goes_first = |other: &&(usize, Report)| match other.1.stage {
            _ if other.1.exit.is_some() || self.has_diverged(other.1) => false,
            Stage::Waiting => self.has_better_log(other),
            stage => stage != Stage::Learning,
        };
        let places = majority + (overdue.as_secs() / WAIT_FOR_QUORUM.as_secs()) as usize;
        let has_a_place = self.others.iter().filter(goes_first).count() < places;
        if has_a_place { Step::Resume } else { Step::Wait("members with newer data go first") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::launcher::disk::{History, Position};

    /// Members are `-` if absent, or a letter and the length of a log: `w`aiting, `r`unning, `c`rashing, `f`ounding,
    /// `s`erving, e`x`pelled, of an`o`ther cluster, having `l`eft, having left a `n`ewer cluster, `d`iverged, or running
    /// an `e`arlier release. Gives the steps of all those present.
    fn steps(members: &str, seconds: u64) -> String {
        let report = |member: &str| {
            let stage = match &member[..1] {
                "-" => return None,
                "w" | "c" | "x" | "o" | "l" | "n" | "d" => Stage::Waiting,
                "r" | "e" => Stage::Seeking,
                "f" => Stage::Founding,
                _ => Stage::Serving,
            };
            let log = member[1..].parse().ok().map(|index| Position { term: 2, index });
            let exit =
                member.starts_with('c').then_some(Exit::Crashed).or(member.starts_with('x').then_some(Exit::Removed));
            let term = if member.starts_with('d') { 1 } else { 2 };
            let history = log.map(|last| History::new(&[Position { term, index: 1 }], last.index));
            let vote = match &member[..1] {
                "l" => Some(Vote::GivenUp(Position { term: 2, index: 5 })),
                "n" => Some(Vote::GivenUp(Position { term: 3, index: 5 })),
                "e" => None,
                _ => Some(Vote::Kept),
            };
            Some(Report {
                stage,
                log,
                is_foreign: member.starts_with('o'),
                history: history.unwrap_or_default(),
                vote,
                exit,
                incarnation: None,
                unwritten_stamp: None,
                is_rebuilding: false,
                generation: vote.map(|_| 0),
            })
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
    fn etcd_never_runs_on_the_disk_of_another_cluster() {
        assert_eq!(steps("o8 o9 -", 999), "Wait Wait -");
        assert_eq!(steps("o8 o9 o9", 999), "Yield Wait Yield");
        assert_eq!(steps("w o9 w", 0), "Wait Import Wait");
        assert_eq!(steps("w3 o9 w", 0), "Resume Yield Wait");
        assert_eq!(steps("o9", 0), "Import");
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
        assert_eq!(steps("c9 r8 w", 59), "Resume Resume Wait");
        assert_eq!(steps("c9 r8 w", 60), "Yield Resume Wait");
        assert_eq!(steps("c9 c8 w", 999), "Resume Resume Wait");
        assert_eq!(steps("x9 r8 x7", 15), "Resume Yield Yield");
        assert_eq!(steps("r9 r8 r7", 999), "Resume Resume Resume");
        assert_eq!(steps("c9", 999), "Resume");
    }

    #[test]
    fn a_majority_that_is_short_of_votes_rebuilds_from_its_best_log() {
        assert_eq!(steps("- l r9", 14), "- Wait Resume");
        assert_eq!(steps("- l r9", 15), "- Wait Rebuild");
        assert_eq!(steps("- - l r8 r9", 15), "- - Wait StandBy Resume");
        assert_eq!(steps("- - l w8 r9", 15), "- - Wait StandBy Rebuild");
        assert_eq!(steps("- - l l r9", 15), "- - Wait Wait Rebuild");
        assert_eq!(steps("- r8 r9", 29), "- Resume Resume");
        assert_eq!(steps("- r8 r9", 30), "- StandBy Resume");
    }

    #[test]
    fn but_not_if_the_absent_may_have_the_only_copy_of_a_write() {
        assert_eq!(steps("- w r9", 999), "- Wait Resume");
        assert_eq!(steps("- x3 r9", 999), "- Resume Resume");
        assert_eq!(steps("- - l l r4", 999), "- - Wait Wait Resume");
        assert_eq!(steps("- - l w r9", 999), "- - Wait Wait Resume");
        assert_eq!(steps("- - n r8 r9", 999), "- - Wait Resume Resume");
    }

    #[test]
    fn no_member_stands_by_for_a_release_that_would_not_rebuild() {
        assert_eq!(steps("- l8 e9", 999), "- Resume Resume");
    }

    #[test]
    fn etcd_never_runs_on_a_log_that_has_diverged() {
        assert_eq!(steps("d9 w5 w5", 0), "StandBy Resume Resume");
        assert_eq!(steps("d9 r5 -", 10), "StandBy Resume -");
        assert_eq!(steps("d9 r5 -", 15), "StandBy Rebuild -");
        assert_eq!(steps("d9 d9 r5 - -", 15), "StandBy StandBy Rebuild - -");
    }
}
