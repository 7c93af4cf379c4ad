//! Who must be heard in a [recovery](crate::recovery).
//!
//! Of the two machines that have fsynced a change, one may since have gone back to an old disk, which nothing on that disk
//! shows. So the word of a worker that has started from its disk does not excuse the absence of any other. That of a worker
//! which has **caught up** does: its process has read everything from a catalog that could be believed, and has been
//! running since.
//!
//! One machine is never enough. Others may have joined it, and it alone would have had their names.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    copies::{DURABLE_COPIES, Member, WANTED_COPIES},
    recovery::{Term, TermNumber, WitnessState},
    standing::{Stage, Standings},
};

/// Orders the workers of a large fleet by when they caught up. One whose serial is at least another's has read every record
/// after that one's process began, and so has all that the other has witnessed in its earlier lives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    /// In which term it was drawn.
    pub term: TermNumber,
    /// It only rises within a term.
    pub count: u64,
}

/// What a worker's process knows beyond its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Progress {
    /// Nothing for certain.
    #[default]
    FromDisk,
    /// It has caught up while the fleet was small.
    CaughtUp,
    /// It has caught up in a large fleet.
    CaughtUpAt(Serial),
}

impl Progress {
    /// Whether it gives a recovery with this [cutoff](Quorum::ask_again) every record that it has seen.
    pub fn gives_all(self, cutoff: Serial) -> bool {
        self == Self::CaughtUp || self >= Self::CaughtUpAt(cutoff)
    }
}

/// Who must be heard, and who has been.
#[derive(Debug, Default)]
pub struct Quorum {
    /// By name. Of several listings the catalog's counts, as it has the newest address.
    members: BTreeMap<String, Listing>,
    /// All that the catalog and the witnesses have said.
    standings: Standings,
    /// See [`Term::excused`].
    excused: BTreeSet<String>,
    /// By name.
    heard: BTreeMap<String, Progress>,
    /// See [`Quorum::ask_again`].
    cutoff: Serial,
    /// Whether any witness has remembered who the others are.
    has_recalled: bool,
    /// The most workers that any has been told to expect.
    expected: Option<usize>,
    /// Those that have shown their disks, or have been declared gone in this recovery.
    accounted_for: BTreeSet<String>,
}

#[derive(Debug)]
struct Listing {
    member: Member,
    is_recalled: bool,
    has_empty_disk: bool,
}

impl Quorum {
    /// Notes the members that the catalog lists, and what it says of them.
    pub fn list(&mut self, members: &[Member], standings: &Standings, term: &Term) {
        term.overlooked.iter().for_each(|member| self.listing(member).is_recalled = true);
        members.iter().for_each(|member| self.listing(member).member = member.clone());
        self.standings.merge(standings);
        self.excused.clone_from(&term.excused);
        self.accounted_for.extend(term.excused.iter().cloned());
    }

    /// Notes how many workers one of them has been told to expect.
    pub fn expect(&mut self, workers: Option<usize>) {
        self.expected = self.expected.max(workers);
    }

    /// Notes what a witness has on its disk.
    pub fn recall(&mut self, name: &str, state: &WitnessState) {
        state.members.iter().for_each(|member| self.listing(member).is_recalled = true);
        self.standings.merge(&state.standings);
        self.has_recalled |= state.is_enrolled;
        self.accounted_for.insert(name.into());
        self.members.get_mut(name).into_iter().for_each(|listing| listing.has_empty_disk = !state.is_enrolled);
    }

    /// Notes an answer.
    pub fn hear(&mut self, name: &str, progress: Progress) {
        self.heard.insert(name.into(), progress);
    }

    /// Begins another round, with the same members. Gives the serial from which on workers are to give all their records. The
    /// latest would do, but may fail meanwhile, so it takes in the latest of a few machines.
    pub fn ask_again(&mut self) -> Serial {
        let mut latest = BTreeMap::<_, Serial>::new();
        for member in self.members.values().map(|listing| &listing.member).filter(|member| self.is_needed(member)) {
            if let Some(&Progress::CaughtUpAt(serial)) = self.heard.get(&member.name) {
                let known = latest.entry(&member.machine).or_default();
                *known = serial.max(*known);
            }
        }
        let mut latest = Vec::from_iter(latest.into_values());
        latest.sort();
        self.cutoff = latest.get(latest.len().saturating_sub(WANTED_COPIES)).copied().unwrap_or_default();
        self.heard.clear();
        self.cutoff
    }

    /// Those that are to be asked in this round. A worker that has left may be back, and be the only one with a disk.
    pub fn unheard(&self) -> impl Iterator<Item = &Member> {
        let members = self.members.values().map(|listing| &listing.member);
        members.filter(|member| (!member.gone || self.is_needed(member)) && !self.heard.contains_key(&member.name))
    }

    /// See [`Term::founders`].
    pub fn founders(&self) -> BTreeSet<String> {
        self.heard.keys().filter(|_| !self.has_recalled).cloned().collect()
    }

    /// The witnesses that have not answered in this round.
    pub fn absent(&self) -> impl Iterator<Item = &Member> {
        self.unheard().filter(|member| self.is_needed(member))
    }

    /// How many more workers must answer, though no one knows their names. Any of them may have the cluster's data. It is
    /// `None` if no one has been told the number either.
    pub fn unnamed(&self) -> Option<usize> {
        if self.recalls_fleet() { Some(0) } else { Some(self.expected?.saturating_sub(self.accounted_for.len())) }
    }

    /// Whether any worker that has answered has been a witness.
    pub fn has_recalled(&self) -> bool {
        self.has_recalled
    }

    /// Whether the witnesses remember two machines. A cluster that was down to one is founded again.
    fn recalls_fleet(&self) -> bool {
        let counts = |name: &String| self.standings.is_needed(name) || self.accounted_for.contains(name);
        let recalled = self.members.values().filter(|it| it.is_recalled && counts(&it.member.name));
        self.has_recalled && are_two_machines(recalled.map(|it| &it.member))
    }

    /// Whether two machines have answered in this round.
    pub fn has_two_machines(&self) -> bool {
        are_two_machines(self.heard.keys().filter_map(|name| self.members.get(name)).map(|it| &it.member))
    }

    /// Whether all witnesses have been heard, or all but one machine's if the others have caught up. One machine alone is
    /// too few for that, as it may have missed a [new worker](is_known_enough).
    pub fn is_reached(&self) -> bool {
        let absent = BTreeSet::from_iter(self.absent().map(|member| &member.machine));
        let may_have_witnessed = |listing: &&Listing| {
            let is_new = listing.has_empty_disk && self.has_recalled && !listing.is_recalled;
            self.is_needed(&listing.member) && !is_new
        };
        let others = self.members.values().filter(may_have_witnessed).map(|listing| &listing.member);
        let others = Vec::from_iter(others.filter(|member| !absent.contains(&member.machine)));
        let progress = || others.iter().map(|member| self.heard.get(&member.name).copied().unwrap_or_default());
        let can_spare_one = progress().all(|progress| progress != Progress::FromDisk)
            && progress().max().is_some_and(|latest| latest.gives_all(self.cutoff))
            && are_two_machines(others.iter().copied());
        absent.len() <= usize::from(can_spare_one) && self.has_two_machines() && self.unnamed() == Some(0)
    }

    /// What the catalog must have once it has recovered: every member, as gone if it is, and where each stands.
    pub fn findings(&self) -> (Vec<Member>, Standings) {
        let mut standings = self.standings.clone();
        self.excused.iter().for_each(|name| standings.advance(name, Stage::Gone));
        let is_gone = |name| standings.of(name).stage == Stage::Gone && !self.heard.contains_key(name);
        let members = self.members.iter().map(|(name, it)| Member { gone: is_gone(name), ..it.member.clone() });
        (members.collect(), standings)
    }

    fn is_needed(&self, member: &Member) -> bool {
        self.standings.is_needed(&member.name) && !self.excused.contains(&member.name)
    }

    fn listing(&mut self, member: &Member) -> &mut Listing {
        let new = || Listing { member: member.clone(), is_recalled: false, has_empty_disk: false };
        self.members.entry(member.name.clone()).or_insert_with(new)
    }
}

fn are_two_machines<'a>(members: impl Iterator<Item = &'a Member>) -> bool {
    BTreeSet::from_iter(members.map(|member| &member.machine)).len() >= DURABLE_COPIES
}

/// What a member that a recovery needs can do for a new worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sponsor {
    /// It has not noted the new worker.
    Unaware,
    /// It has, but is so new itself that a recovery may not know of it.
    New,
    /// It has, and every recovery knows of it.
    Known,
    /// The same, and it is a witness now.
    Witness,
}

/// Whether every recovery will learn of a new worker, though fewer than two witnesses have it on their disks. These are
/// all the other members that a recovery needs.
///
/// A recovery hears two machines or all, so one machine need not know, provided that a witness does. As that one may come back
/// with an old disk, a second machine must know too. A worker that `is_known` from an earlier disk needs only the witness:
/// had it kept that disk, it would count already, however many machines are away.
pub fn is_known_enough(sponsors: &[(&Member, Sponsor)], is_known: bool) -> bool {
    let machines = |counts: fn(Sponsor) -> bool| {
        BTreeSet::from_iter(sponsors.iter().filter(|(_, it)| counts(*it)).map(|(member, _)| &member.machine)).len()
    };
    let has_witness = machines(|it| it == Sponsor::Witness) > 0;
    let can_spare_one = has_witness && machines(|it| it >= Sponsor::Known) >= DURABLE_COPIES;
    (has_witness && is_known) || machines(|it| it == Sponsor::Unaware) <= usize::from(can_spare_one)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{copies::tests::members, standing::Standing};

    /// Each worker is on the machine with its letter. It has `c`aught up, has started from its `d`isk or from an `e`mpty
    /// one, or is `-`.
    fn quorum(machines: &str, answers: &str) -> Quorum {
        let (members, mut quorum) = (members(machines), Quorum::default());
        quorum.list(&members, &Standings::default(), &Term::default());
        quorum.expect(Some(1));
        for (member, answer) in members.iter().zip(answers.chars()).filter(|(_, answer)| *answer != '-') {
            let state = WitnessState { is_enrolled: true, members: members.clone(), ..WitnessState::default() };
            quorum.recall(&member.name, &if answer == 'e' { WitnessState::default() } else { state });
            quorum.hear(&member.name, if answer == 'c' { Progress::CaughtUp } else { Progress::FromDisk });
        }
        quorum
    }

    fn excuse(quorum: &mut Quorum, name: &str) {
        quorum.list(&[], &Standings::default(), &Term { excused: [name.into()].into(), ..Term::default() });
    }

    #[test]
    fn one_machine_may_be_absent_only_if_all_others_have_caught_up() {
        for (machines, answers) in [("abc", "cc-"), ("abcc", "ccd-"), ("ab", "dd"), ("abc", "eed"), ("ab", "ee")] {
            assert!(quorum(machines, answers).is_reached(), "{machines} {answers}");
        }
        for (machines, answers) in
            [("abcd", "cc--"), ("abc", "ce-"), ("abcd", "ccd-"), ("ab", "c-"), ("ab", "e-"), ("aa", "c-")]
        {
            assert!(!quorum(machines, answers).is_reached(), "{machines} {answers}");
        }
    }

    #[test]
    fn in_a_large_fleet_the_last_to_catch_up_must_have_given_all_its_records() {
        let at = |count| Progress::CaughtUpAt(Serial { term: 1, count });
        for (excused, is_reached) in [(&[][..], true), (&["4"], true), (&["3", "4"], false)] {
            let mut quorum = quorum("abcdee", "cccccc");
            (0..6).for_each(|member| quorum.hear(&member.to_string(), at([1, 2, 5, 3, 4, 0][member])));
            assert_eq!(Progress::CaughtUpAt(quorum.ask_again()), at(3));
            let term = Term { excused: excused.iter().map(|&name| name.into()).collect(), ..Term::default() };
            quorum.list(&[], &Standings::default(), &term);
            for (name, count) in [("0", 1), ("1", 2), ("3", 3), ("4", 4), ("5", 0)] {
                quorum.hear(name, at(count));
            }
            assert_eq!(quorum.is_reached(), is_reached, "{excused:?}");
        }
    }

    #[test]
    fn one_machine_may_be_unaware_of_a_new_worker_only_if_two_others_know_of_it() {
        use Sponsor::*;
        let members = members("abc");
        for (sponsors, is_known, is_enough) in [
            (&[Witness, Unaware][..], false, false),
            (&[Witness, Unaware], true, true),
            (&[Witness, New, Unaware], false, false),
            (&[Witness, Known, Unaware], false, true),
            (&[Known, Known, Unaware], true, false),
            (&[Witness, Unaware, Unaware], false, false),
            (&[Witness, Unaware, Unaware], true, true),
            (&[New, New], false, true),
        ] {
            let sponsors = Vec::from_iter(members.iter().zip(sponsors.iter().copied()));
            assert_eq!(is_known_enough(&sponsors, is_known), is_enough, "{sponsors:?}");
        }
    }

    #[test]
    fn empty_disks_found_a_cluster_only_if_they_are_all_that_is_expected() {
        for (machines, answers, is_reached) in [("ab", "ee", false), ("abc", "eee", true), ("ab", "ed", true)] {
            let mut quorum = quorum(machines, answers);
            [Some(3), Some(2), None].into_iter().for_each(|workers| quorum.expect(workers));
            assert_eq!(quorum.is_reached(), is_reached, "{answers}");
            excuse(&mut quorum, "lost");
            assert!(quorum.is_reached());
        }
    }

    #[test]
    fn one_machine_is_never_enough() {
        for (machines, answers) in [("a", "e"), ("aa", "ee"), ("a", "d"), ("aa", "cc"), ("ab", "c-")] {
            let mut quorum = quorum(machines, answers);
            excuse(&mut quorum, "1");
            assert!(!quorum.is_reached(), "{machines} {answers}");
        }
    }

    #[test]
    fn a_cluster_that_was_down_to_one_machine_needs_all_that_are_expected() {
        let (members, standings) = (members("abc"), Standings::only("1", Standing::default().at(Stage::Gone)));
        let last = WitnessState { is_enrolled: true, members: members[..2].into(), standings, ..Default::default() };
        for (expected, is_reached) in [(None, false), (Some(3), false), (Some(2), true)] {
            let mut quorum = Quorum::default();
            quorum.list(&members, &Standings::default(), &Term::default());
            quorum.expect(expected);
            for (name, state) in [("0", &last), ("2", &WitnessState::default())] {
                quorum.recall(name, state);
                quorum.hear(name, Progress::FromDisk);
            }
            assert_eq!(quorum.is_reached(), is_reached, "{expected:?}");
        }
    }

    #[test]
    fn a_witness_names_those_whom_the_catalog_has_forgotten() {
        let (members, mut quorum) = (members("abc"), Quorum::default());
        quorum.list(&members[..1], &Standings::default(), &Term::default());
        quorum.recall("0", &WitnessState { is_enrolled: true, members: members.clone(), ..WitnessState::default() });
        quorum.hear("0", Progress::FromDisk);
        assert!(!quorum.is_reached());
        excuse(&mut quorum, "1");
        assert!(!quorum.is_reached());
        quorum.hear("2", Progress::FromDisk);
        assert!(quorum.is_reached());
        assert_eq!(Vec::from_iter(quorum.findings().0.iter().map(|member| member.gone)), [false, true, false]);
    }

    #[test]
    fn a_worker_is_needed_until_it_has_retired_and_again_once_it_has_returned() {
        let (mut quorum, at) = (quorum("abcd", "ddd-"), |stage| Standing::default().at(stage));
        let returned = at(Stage::Gone).as_witness();
        for (standing, is_reached) in
            [(at(Stage::Leaving), false), (at(Stage::Retired), true), (returned, false), (at(Stage::Gone), false)]
        {
            quorum.list(&[], &Standings::only("3", standing), &Term::default());
            assert_eq!(quorum.is_reached(), is_reached, "{standing:?}");
        }
    }
}
