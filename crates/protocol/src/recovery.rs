//! When the catalog may be believed.
//!
//! A catalog that starts from its disks cannot know whether they are old or empty. So workers keep copies of the runs'
//! records, as **witnesses**, and one rule says how the two fit together:
//!
//! > A change is acknowledged once two machines have fsynced it. A catalog that has started from its disks is believed
//! > once all machines but one, and at least two, have brought it up to date.
//!
//! Any two machines and all machines but one have a machine in common, so nothing that was acknowledged is lost. As in
//! Paxos, each **recovery** begins a new [`Term`], and a witness that has taken part refuses records of earlier terms.
//! A change that was under way is thus either found by the recovery, or never acknowledged.
//!
//! The witnesses also remember who the machines are. If every worker that answers has an empty disk, no one does, and
//! the fleet may be new or may have lost its catalog. So each worker is told how many workers to expect, as with
//! Consul's `bootstrap_expect`, and a cluster is founded only when so many have answered. Workers that have been told
//! no number found none.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    checkpoint::RunKey,
    copies::{DURABLE_COPIES, Member},
};

/// Orders terms. The upper half counts them. The lower half differs each time, so that a catalog which has forgotten a
/// term does not use its number again.
pub type TermNumber = u64;

/// The catalog's entry about its own recovery.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// Each record names the term in which it was written.
    pub number: TermNumber,
    /// The incarnation of the catalog that this term is for. In any other it counts for nothing.
    pub incarnation: u64,
    /// Whether enough witnesses have been heard.
    pub is_recovered: bool,
    /// Random numbers, each drawn by a recovery in which no one remembered an earlier one. Workers with empty disks
    /// that expect too few others may take an emptied catalog for a new cluster, and by this the others can tell that
    /// they were not asked.
    pub origins: BTreeSet<u64>,
    /// The latest [horizon](crate::horizon) that a witness has seen.
    pub horizon_ms: u64,
    /// Witnesses that must be heard, though the catalog may not list them.
    pub overlooked: Vec<Member>,
    /// The workers that an operator has declared gone during this recovery.
    pub excused: BTreeSet<String>,
    /// If no worker had its disk, those that took part. Each of them learns of all the others from the catalog.
    #[serde(default)]
    pub founders: BTreeSet<String>,
}

/// What a witness keeps on its disk beside the records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessState {
    /// It acknowledges no record of an earlier term.
    pub promised: TermNumber,
    /// Whether this disk has been a witness. If not, it is new, or has lost what it had.
    pub is_enrolled: bool,
    /// The other witnesses, in case the catalog forgets them.
    pub members: Vec<Member>,
    /// See [`Term::origins`].
    pub origins: BTreeSet<u64>,
    /// The latest horizon that it has seen.
    pub horizon_ms: u64,
    /// It has noted every delete up to this moment.
    pub checked_ms: u64,
    /// The revoked tokens that it has heard of.
    pub revoked: Revocations,
}

/// For each name, the moment up to which the tokens that were made for it are revoked, in milliseconds since 1970.
pub type Revocations = std::collections::BTreeMap<String, u64>;

impl Term {
    /// Whether this term is the one to go by, as far as a worker with this state can tell.
    pub fn is_current(&self, incarnation: u64, own: &WitnessState) -> bool {
        let has_overlooked_it = self.is_recovered && !own.origins.is_subset(&self.origins);
        self.incarnation == incarnation && self.number >= own.promised && !has_overlooked_it
    }

    /// The term that a worker with this state begins, if this one is not current.
    pub fn next(&self, incarnation: u64, own: &WitnessState, random: u32, now_ms: u64) -> Self {
        let count = (self.number.max(own.promised) >> 32) + 1;
        // Of two first terms the earlier should win: the later was begun by workers that mistook the cluster for new.
        let lower_half = if count == 1 { !(now_ms >> 6) as u32 } else { random };
        let goes_on = self.incarnation == incarnation;
        let mut next = Self {
            number: count << 32 | u64::from(lower_half),
            incarnation,
            is_recovered: false,
            origins: &self.origins | &own.origins,
            horizon_ms: self.horizon_ms,
            overlooked: self.overlooked.clone(),
            excused: if goes_on { self.excused.clone() } else { BTreeSet::new() },
            founders: BTreeSet::new(),
        };
        if goes_on && !own.origins.is_subset(&self.origins) {
            next.overlooked.extend(own.members.iter().cloned());
        }
        next
    }

    /// The same term, once enough witnesses have been heard.
    pub fn recovered(mut self, random: u64) -> Self {
        if self.origins.is_empty() {
            self.origins.insert(random);
        }
        Self { is_recovered: true, overlooked: Vec::new(), excused: BTreeSet::new(), ..self }
    }
}

impl WitnessState {
    /// Whether this disk may have missed both the delete of a run and its tombstone, so that its record proves nothing.
    pub fn is_too_old_for(&self, run: &RunKey, term: &Term) -> bool {
        run.generation < term.horizon_ms && self.checked_ms < term.horizon_ms
    }
}

/// Who must be heard in a recovery, and who has been.
#[derive(Debug, Default)]
pub struct Quorum {
    /// By name. Of several listings the catalog's counts, as it has the newest address.
    members: BTreeMap<String, Listing>,
    /// By name, whether the answer can be relied on.
    heard: BTreeMap<String, bool>,
    /// Whether any witness has remembered who the others are.
    has_recalled: bool,
    /// The most workers that any has been told to expect.
    expected: Option<usize>,
    /// Those that have shown an empty disk, or have been declared gone.
    without_data: BTreeSet<String>,
}

#[derive(Debug)]
struct Listing {
    member: Member,
    /// Whether it is gone, for each [`Member::life`] that someone knows of. Lives have no order, and a worker that
    /// starts again is a witness again, so it must be gone in all of them.
    lives: BTreeMap<u64, bool>,
    is_excused: bool,
    is_recalled: bool,
    has_empty_disk: bool,
}

impl Quorum {
    /// Notes the members that the catalog lists, and what the term says of them.
    pub fn list(&mut self, members: &[Member], term: &Term) {
        term.overlooked.iter().for_each(|member| self.listing(member).is_recalled = true);
        members.iter().for_each(|member| self.listing(member).member = member.clone());
        self.members.iter_mut().for_each(|(name, listing)| listing.is_excused = term.excused.contains(name));
        self.without_data.extend(term.excused.iter().cloned());
    }

    /// Notes how many workers one of them has been told to expect.
    pub fn expect(&mut self, workers: Option<usize>) {
        self.expected = self.expected.max(workers);
    }

    /// Notes what a witness has on its disk.
    pub fn recall(&mut self, name: &str, state: &WitnessState) {
        state.members.iter().for_each(|member| self.listing(member).is_recalled = true);
        self.has_recalled |= state.is_enrolled;
        self.without_data.extend((!state.is_enrolled).then(|| name.into()));
        self.members.get_mut(name).into_iter().for_each(|listing| listing.has_empty_disk = !state.is_enrolled);
    }

    /// Notes an answer. It is not durable if the witness could not write its promise to disk.
    pub fn hear(&mut self, name: &str, is_durable: bool) {
        self.heard.insert(name.into(), is_durable);
    }

    /// Begins another round, with the same members.
    pub fn ask_again(&mut self) {
        self.heard.clear();
    }

    /// Those that are to be asked in this round: a disk that was full may have room again.
    pub fn unheard(&self) -> impl Iterator<Item = &Member> {
        self.witnesses().map(|listing| &listing.member).filter(|member| self.heard.get(&member.name) != Some(&true))
    }

    /// See [`Term::founders`].
    pub fn founders(&self) -> BTreeSet<String> {
        self.heard.keys().filter(|_| !self.has_recalled).cloned().collect()
    }

    /// Those that have not answered in this round.
    pub fn absent(&self) -> impl Iterator<Item = &Member> {
        self.witnesses().map(|listing| &listing.member).filter(|member| !self.heard.contains_key(&member.name))
    }

    /// How many more workers must answer, though no one knows their names. Any of them may have the cluster's data. It is
    /// `None` if no one has been told the number either.
    pub fn unnamed(&self) -> Option<usize> {
        if self.has_recalled { Some(0) } else { Some(self.expected?.saturating_sub(self.without_data.len())) }
    }

    /// Whether any two machines include one that has been heard. A witness that has lost its disk is as good as
    /// absent. One machine alone is too few, as it may have missed a [new worker](is_known_enough). But if all have
    /// answered there is no one left to wait for.
    pub fn is_reached(&self) -> bool {
        let is_missed = |listing: &&Listing| {
            let has_lost_disk = listing.has_empty_disk && (listing.is_recalled || !self.has_recalled);
            has_lost_disk || self.heard.get(&listing.member.name) != Some(&true)
        };
        let missed = BTreeSet::from_iter(self.witnesses().filter(is_missed).map(|listing| &listing.member.machine));
        let with_disks =
            self.witnesses().filter(|listing| !listing.has_empty_disk).map(|listing| &listing.member.machine);
        let has_two = BTreeSet::from_iter(with_disks).difference(&missed).count() >= DURABLE_COPIES;
        self.unnamed() == Some(0) && (self.absent().next().is_none() || (missed.len() < DURABLE_COPIES && has_two))
    }

    fn witnesses(&self) -> impl Iterator<Item = &Listing> {
        self.members.values().filter(|listing| !listing.is_excused && listing.lives.values().any(|is_gone| !is_gone))
    }

    fn listing(&mut self, member: &Member) -> &mut Listing {
        let listing = self.members.entry(member.name.clone()).or_insert_with(|| Listing {
            member: member.clone(),
            lives: BTreeMap::new(),
            is_excused: false,
            is_recalled: false,
            has_empty_disk: false,
        });
        *listing.lives.entry(member.life).or_default() |= member.gone;
        listing
    }
}

/// Whether every recovery will learn of a new worker, though fewer than two witnesses have it on their disks. These are
/// all the other members, with whether each is a witness, or `None` if it has not noted the new worker.
///
/// A recovery hears two machines or all, so one machine need not know, provided that a witness does.
pub fn is_known_enough<'a>(answers: impl IntoIterator<Item = (&'a Member, Option<bool>)>) -> bool {
    let (mut unaware, mut has_witness) = (BTreeSet::new(), false);
    for (member, answer) in answers {
        unaware.extend(answer.is_none().then_some(&member.machine));
        has_witness |= answer == Some(true);
    }
    unaware.len() <= usize::from(has_witness)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copies::tests::members;

    /// Each worker is on the machine with its letter, and has a `g`ood disk, an `e`mpty one, a `f`ull one, or is `-`.
    fn quorum(machines: &str, answers: &str) -> Quorum {
        let (members, mut quorum) = (members(machines), Quorum::default());
        quorum.list(&members, &Term::default());
        quorum.expect(Some(1));
        for (member, answer) in members.iter().zip(answers.chars()).filter(|(_, answer)| *answer != '-') {
            let state = WitnessState { is_enrolled: true, members: members.clone(), ..WitnessState::default() };
            quorum.recall(&member.name, &if answer == 'e' { WitnessState::default() } else { state });
            quorum.hear(&member.name, answer != 'f');
        }
        quorum
    }

    #[test]
    fn all_machines_but_one_must_be_heard() {
        for (machines, answers) in [("abc", "gg-"), ("abcc", "gg--"), ("ab", "gg"), ("abc", "eef"), ("a", "e")] {
            assert!(quorum(machines, answers).is_reached(), "{machines} {answers}");
        }
        for (machines, answers) in
            [("abcd", "gg--"), ("abc", "ge-"), ("abc", "gf-"), ("ab", "g-"), ("ab", "e-"), ("aa", "g-")]
        {
            assert!(!quorum(machines, answers).is_reached(), "{machines} {answers}");
        }
    }

    #[test]
    fn empty_disks_found_a_cluster_only_if_they_are_all_that_is_expected() {
        for (machines, answers, is_reached) in [("ab", "ee", false), ("abc", "eee", true), ("ab", "eg", true)] {
            let mut quorum = quorum(machines, answers);
            [Some(3), Some(2), None].into_iter().for_each(|workers| quorum.expect(workers));
            assert_eq!(quorum.is_reached(), is_reached, "{answers}");
            quorum.list(&[], &Term { excused: ["lost".into()].into(), ..Term::default() });
            assert!(quorum.is_reached());
        }
    }

    #[test]
    fn a_witness_names_those_whom_the_catalog_has_forgotten() {
        let (members, mut quorum) = (members("abc"), Quorum::default());
        quorum.list(&members[..1], &Term::default());
        quorum.recall("0", &WitnessState { is_enrolled: true, members: members.clone(), ..WitnessState::default() });
        quorum.hear("0", true);
        assert!(!quorum.is_reached());
        quorum.list(&[], &Term { excused: ["1".into()].into(), ..Term::default() });
        assert!(!quorum.is_reached());
        quorum.hear("2", true);
        assert!(quorum.is_reached());
    }

    #[test]
    fn a_worker_is_gone_only_until_it_starts_again() {
        let (mut quorum, mut members) = (quorum("abcd", "gg--"), members("abcd"));
        members[3].gone = true;
        quorum.list(&members, &Term::default());
        assert!(quorum.is_reached());
        (members[3].gone, members[3].life) = (false, 1);
        quorum.list(&members, &Term::default());
        assert!(!quorum.is_reached());
    }

    #[test]
    fn a_term_ends_with_its_incarnation_a_later_promise_or_a_witness_that_was_overlooked() {
        let blank = WitnessState::default();
        let term = Term::default().next(7, &blank, 9, 1 << 20).recovered(1);
        assert!(term.is_current(7, &blank) && !term.is_current(8, &blank));
        assert!(Term::default().next(7, &blank, 9, 1 << 21).number < term.number);
        let promised = WitnessState { promised: term.number + 1, ..blank.clone() };
        let overlooked = WitnessState { origins: [2].into(), members: members("ab"), ..blank };
        for own in [promised, overlooked] {
            let next = term.next(7, &own, 0, 0);
            assert!(!term.is_current(7, &own) && next.overlooked == own.members);
            assert!(next.recovered(3).is_current(7, &own));
        }
    }
}
