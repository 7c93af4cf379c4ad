//! When the catalog may be believed.
//!
//! A catalog that starts from its disks cannot know whether they are old or empty. So workers keep copies of the runs'
//! records, as **witnesses**, and one rule says how the two fit together:
//!
//! > A change is acknowledged once two machines have fsynced it. A catalog that has started from its disks is believed
//! > once, of any two machines that may have done so, both have brought it up to date, or one that cannot have lost it.
//!
//! [`crate::standing`] says which machines may have done so, and [`crate::quorum`] when they have been heard. As in Paxos,
//! each **recovery** begins a new [`Term`], and no record of an earlier term is acknowledged from then on. A change that was
//! under way is thus either found by the recovery, or never acknowledged.
//!
//! The witnesses also remember who the machines are. If every worker that answers has an empty disk, no one does, and
//! the fleet may be new or may have lost its catalog. So each worker is told how many workers to expect, as with
//! Consul's `bootstrap_expect`, and a cluster is founded only when so many have answered, from at least two machines.
//! Workers that have been told no number found none.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    copies::Member,
    standing::{Standing, Standings},
    stored::{Stored, format8},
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
    /// Under which standing it has enrolled.
    pub enrolled_as: Standing,
    /// Those that it has heard of.
    pub standings: Standings,
    /// The revoked tokens that it has heard of.
    pub revoked: Revocations,
}

/// With the number of the write.
impl Stored for (u64, WitnessState) {
    type Format8 = (u64, format8::WitnessState);
}

impl Stored for Revocations {
    type Format8 = std::collections::BTreeMap<String, u64>;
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
    /// Whether a recovery that hears this witness learns of that member.
    pub fn knows(&self, member: &Member) -> bool {
        self.members.iter().any(|known| known.name == member.name && known.machine == member.machine)
    }

    /// Adds these members and standings.
    pub fn note(&mut self, members: &[Member], standings: &Standings) {
        let unknown = Vec::from_iter(members.iter().filter(|member| !self.knows(member)).cloned());
        self.members.extend(unknown);
        self.standings.merge(standings);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copies::tests::members;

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
