//! A summary of what a log has committed, from which two members can tell that their logs have diverged.

use serde::{Deserialize, Serialize};

use super::Position;

/// Of the terms that have had a leader, so many are kept.
const TERMS: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    /// The index of the last entry that is known to be committed.
    pub commit: u64,
    /// The first committed entry of each term, newest first, and then zeros.
    beginnings: [Position; TERMS],
}

impl History {
    /// `beginnings` has the log's first entry of each term, in order.
    pub fn new(beginnings: &[Position], commit: u64) -> History {
        let mut committed = beginnings.iter().rev().filter(|first| first.index <= commit).copied();
        History { commit, beginnings: std::array::from_fn(|_| committed.next().unwrap_or_default()) }
    }

    /// That of the last committed entry, or 0 if it is not known.
    pub fn term(&self) -> u64 {
        self.beginnings[0].term
    }

    /// Whether this has committed an entry of a later term at a place where `other` has committed one of its own.
    pub fn overrules(&self, other: &History) -> bool {
        other.term() > 0 && self.beginnings.iter().any(|first| first.term > other.term() && first.index <= other.commit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn history(beginnings: &[(u64, u64)], commit: u64) -> History {
        History::new(&Vec::from_iter(beginnings.iter().map(|&(term, index)| Position { term, index })), commit)
    }

    #[test]
    fn only_what_is_committed_on_both_sides_can_diverge() {
        let cluster = history(&[(2, 4), (3, 100), (7, 500)], 600);
        assert!(cluster.overrules(&history(&[(2, 4)], 100)));
        assert!(!history(&[(2, 4)], 100).overrules(&cluster));
        assert!(!cluster.overrules(&history(&[(2, 4)], 99)));
        assert!(!cluster.overrules(&history(&[(2, 4), (3, 100), (5, 500)], 499)));
        assert!(!cluster.overrules(&history(&[], 550)));
        assert!(!history(&[(2, 4), (3, 100)], 99).overrules(&history(&[(2, 4)], 100)));
    }
}
