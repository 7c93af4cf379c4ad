//! Counts what the machines see of an input, and says when that is enough. It calls no one and reads no clock.
//!
//! Where machines have copies of their own, several may lag alike, so a view needs more than half of all machines, but
//! for those that have said that they see nothing. One that is slow or down counts against it. On shared storage there
//! is only one view to be had. So as long as all who answer see the very same files, those that are down are left out.
//! But a fleet may have two shared stores. So for a batch that holds only on the store with which its stream began.

use baton_protocol::{Digest, copies::DURABLE_COPIES};
use serde::{Deserialize, Serialize};

/// So many machines are asked beside those that a majority needs, so that a slow one holds up nothing.
const SPARE_VOTERS: usize = 4;

/// How many of so many `others` must agree with this machine, for the rest not to be waited for.
pub(crate) fn needed_voters(others: usize) -> usize {
    others.div_ceil(2)
}

/// How many of so many `others` are asked at once. On shared storage they settle it.
pub(crate) fn first_voters(others: usize) -> usize {
    needed_voters(others) + SPARE_VOTERS
}

/// Where a machine has looked. It is equal only for machines that share their storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// The digest of its listing.
    pub listing: Digest,
    /// For a stream, the identity of the folder in which the batches arrive.
    pub store: Option<Digest>,
}

/// The shared storage on which two machines are enough, if all others are down.
#[derive(Clone, Copy)]
pub(crate) enum Trusted {
    /// At submission nothing is known yet.
    AnyStore,
    /// That on which the stream's first batch was pinned, if that was shared.
    Store(Option<Digest>),
}

/// The votes so far, of voters of the type `T`.
pub(crate) struct Tally<View, T> {
    /// Those that have a vote, or may have one.
    machines: usize,
    is_alone: bool,
    trusted: Trusted,
    /// Those that agree. The largest group is first.
    pub groups: Vec<(View, Vec<(T, Origin)>)>,
}

impl<View: PartialEq, T> Tally<View, T> {
    pub fn new(machines: usize, trusted: Trusted) -> Self {
        Self { machines, is_alone: machines == 1, trusted, groups: Vec::new() }
    }

    pub fn add(&mut self, view: View, voter: T, origin: Origin) {
        match self.groups.iter_mut().find(|(seen, _)| *seen == view) {
            Some((_, group)) => group.push((voter, origin)),
            None => self.groups.push((view, vec![(voter, origin)])),
        }
        self.groups.sort_by_key(|(_, group)| std::cmp::Reverse(group.len()));
    }

    /// A machine sees nothing, as if its mount were missing.
    pub fn abstain(&mut self) {
        self.machines -= 1;
    }

    /// A machine is up, but cannot look. It may have another store, so only one that is known can do without it.
    pub fn note_unable(&mut self) {
        if let Trusted::AnyStore = self.trusted {
            self.trusted = Trusted::Store(None);
        }
    }

    /// Whether the largest group has won. `others_are_down` says that no further vote will come.
    pub fn is_decided(&self, others_are_down: bool) -> bool {
        let Some(((_, largest), others)) = self.groups.split_first() else { return false };
        let is_trusted = |origin: Origin| match self.trusted {
            Trusted::AnyStore => true,
            Trusted::Store(store) => store.is_some() && store == origin.store,
        };
        let is_shared = others.is_empty()
            && largest.iter().all(|(_, origin)| origin.listing == largest[0].1.listing && is_trusted(*origin));
        let needed = if is_shared && others_are_down { DURABLE_COPIES } else { self.machines / 2 + 1 };
        self.is_alone || largest.len() >= needed.max(DURABLE_COPIES)
    }
}

/// The origin of these votes, if they all have the same.
pub(crate) fn common_origin<T>(votes: &[(T, Origin)]) -> Option<Origin> {
    let (_, first) = votes.first()?;
    votes.iter().all(|(_, origin)| origin == first).then_some(*first)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter is a view. All who give it in lower case see the very same files, and `-` sees nothing.
    fn is_decided(machines: usize, votes: &str, others_are_down: bool) -> bool {
        let mut tally = Tally::new(machines, Trusted::AnyStore);
        for (voter, vote) in votes.bytes().enumerate() {
            let listing = Digest(if vote.is_ascii_lowercase() { vote.into() } else { 1000 + voter as u128 });
            let origin = Origin { listing, store: None };
            if vote == b'-' { tally.abstain() } else { tally.add(vote.to_ascii_lowercase(), voter, origin) }
        }
        tally.is_decided(others_are_down)
    }

    #[test]
    fn copies_need_most_of_all_machines_whoever_is_down() {
        for others_are_down in [false, true] {
            for (machines, votes) in [(5, "AA"), (5, "aab"), (4, "AABC"), (4, "AA-"), (20, "AAAAAAAAAA"), (3, "A--")] {
                let has_majority = votes == "AA-";
                assert_eq!(is_decided(machines, votes, others_are_down), has_majority, "{votes} of {machines}");
            }
            assert!(is_decided(5, "AABBB", others_are_down) && is_decided(1, "A", others_are_down));
        }
    }

    #[test]
    fn shared_storage_does_without_machines_that_are_down_but_not_without_slow_ones() {
        assert!(is_decided(5, "aa", true) && !is_decided(5, "aa", false) && !is_decided(5, "a", true));
        assert!(is_decided(300, "aaaaa", true) && !is_decided(300, "aaaaab", false));
    }

    #[test]
    fn machines_that_share_a_second_store_do_not_win_by_answering_first() {
        for machines in [2, 9, 10, 11, 300] {
            let votes = "a".repeat(1 + needed_voters(machines - 1));
            assert!(is_decided(machines, &votes, false) && 2 * votes.len() > machines);
            assert!(!is_decided(machines, &"a".repeat(machines / 2), false), "half of {machines}");
        }
    }
}
