//! Counts what the machines see of an input, and says when that is enough. It calls no one and reads no clock.
//!
//! Where machines have copies of their own, several may lag alike, so a view needs more than half of all machines. One
//! that is slow or down, or sees nothing, counts against it. On shared storage there is only one view to be had, so those
//! that are down can be counted for it. But a fleet may have two shared stores. So that takes a store which most machines
//! have been seen to share. One that is up is never counted for a view that it has not given, as it may have moved to the
//! other store. Exactly half are never enough by their number alone.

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
    /// The identity of the input's folder, or of that in which a stream's batches arrive.
    pub store: Option<Digest>,
}

/// The shared storage on which two machines are enough, if all others are down.
#[derive(Clone, Copy)]
pub(crate) enum Trusted {
    /// All machines see a bucket alike.
    Bucket,
    /// For a batch, that on which the stream's first batch was pinned, if that was shared. A submission has none.
    Store(Option<Digest>),
}

/// The votes so far, of voters of the type `T`.
pub(crate) struct Tally<View, T> {
    /// Those that have a vote, or may have one.
    machines: usize,
    /// With those that see nothing.
    all_machines: usize,
    /// Those that have the stream, but not yet this batch. They will have a vote once it arrives.
    waiting: usize,
    /// Those that are up, but could not look.
    unable: usize,
    trusted: Trusted,
    /// Those that agree. The largest group is first.
    pub groups: Vec<(View, Vec<(T, Origin)>)>,
}

impl<View: PartialEq, T> Tally<View, T> {
    pub fn new(machines: usize, trusted: Trusted) -> Self {
        Self { machines, all_machines: machines, waiting: 0, unable: 0, trusted, groups: Vec::new() }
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

    /// A machine has the stream, and waits for the batch. Until that arrives, it counts against every view.
    pub fn note_waiting(&mut self) {
        self.waiting += 1;
    }

    /// A machine has answered that it could not look.
    pub fn note_unable(&mut self) {
        self.unable += 1;
    }

    /// Whether the largest group has won. `others_are_down` says that no further vote will come.
    pub fn is_decided(&self, others_are_down: bool) -> bool {
        let Some((_, largest)) = self.groups.first() else { return false };
        self.all_machines == 1 || largest.len() >= self.needed(others_are_down)
    }

    /// How many votes the largest group must have.
    fn needed(&self, others_are_down: bool) -> usize {
        let most = self.all_machines / 2 + 1;
        let are_most_with_those_down = self.machines - self.waiting - self.unable >= most;
        let needed = match (self.trusted, self.only_origin().filter(|_| others_are_down)) {
            (Trusted::Bucket, Some(_)) => DURABLE_COPIES,
            (Trusted::Bucket, None) => self.machines / 2 + 1,
            _ if !are_most_with_those_down => most,
            (Trusted::Store(known), Some(origin)) if known.is_some() && known == origin.store => DURABLE_COPIES,
            _ => most,
        };
        needed.max(DURABLE_COPIES)
    }

    /// Whether so many machines see nothing that all the others together are too few.
    pub fn lacks_mounts(&self) -> bool {
        !self.groups.is_empty() && self.machines < self.needed(false)
    }

    pub fn has_waiting(&self) -> bool {
        self.waiting > 0
    }

    /// Whether the largest group is most of the machines that do not lack the batch, and would win once that has
    /// reached the others.
    pub fn leads(&self) -> bool {
        let Some((_, largest)) = self.groups.first() else { return false };
        let most = DURABLE_COPIES.max((self.machines - self.waiting) / 2 + 1);
        largest.len() >= most && largest.len() + self.waiting >= self.needed(false)
    }

    fn only_origin(&self) -> Option<Origin> {
        let [(_, votes)] = &self.groups[..] else { return None };
        common_origin(votes)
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

    /// A letter is a view. All who give it in lower case see the very same files. `-` sees nothing, `.` waits for
    /// the batch, and `?` cannot look. Most machines have once been seen to share `a`.
    fn is_decided(machines: usize, votes: &str, others_are_down: bool) -> bool {
        let mut tally = Tally::new(machines, Trusted::Store(Some(Digest(b'a'.into()))));
        for (voter, vote) in votes.bytes().enumerate() {
            let listing = Digest(if vote.is_ascii_lowercase() { vote.into() } else { 1000 + voter as u128 });
            let origin = Origin { listing, store: Some(listing) };
            match vote {
                b'-' => tally.abstain(),
                b'.' => tally.note_waiting(),
                b'?' => tally.note_unable(),
                _ => tally.add(vote.to_ascii_lowercase(), voter, origin),
            }
        }
        tally.is_decided(others_are_down)
    }

    #[test]
    fn copies_need_most_of_all_machines_whoever_is_down() {
        for others_are_down in [false, true] {
            for (machines, votes) in [(5, "AA"), (5, "aab"), (4, "AABC"), (4, "AA-"), (20, "AAAAAAAAAA"), (3, "A--")] {
                assert!(!is_decided(machines, votes, others_are_down), "{votes} of {machines}");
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
    fn an_unknown_store_does_not_win_while_those_that_are_down_could_outvote_it() {
        assert!(!is_decided(5, "bb", true) && !is_decided(300, &"b".repeat(149), true) && is_decided(5, "bbb", true));
        assert!(["bb-", "bb--", "bb---"].iter().all(|votes| !is_decided(5, votes, true)));
        assert!(is_decided(5, "bbb--", true));
    }

    #[test]
    fn a_known_store_does_not_win_while_those_that_are_up_could_outvote_it() {
        for votes in ["aa---", "aa...", "aa???", "aa-.?", "aa--b"] {
            assert!(!is_decided(5, votes, true) && !is_decided(4, &votes[..4], true), "{votes}");
        }
        assert!(is_decided(5, "aa--", true) && is_decided(5, "aa.?", true) && is_decided(4, "aa-", true));
    }

    #[test]
    fn half_of_the_machines_decide_only_on_files_that_most_have_shared() {
        assert!(!is_decided(4, "bb", true) && !is_decided(300, &"b".repeat(150), true) && is_decided(4, "aa", true));
        assert!(is_decided(2, "bb", false) && is_decided(3, "bb", false));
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
