//! Which workers count as witnesses.
//!
//! A [recovery](crate::recovery) must hear the witnesses, so one that is dead has to be struck off first. That takes two
//! steps, as a change of members does in Raft. While a worker is *leaving*, what it fsyncs counts for nothing, but a
//! recovery must still hear it. It is *retired* once two other machines have all that it may have witnessed. A worker that
//! returns begins a new *turn*, and enrols as a new one does.
//!
//! A standing only ever rises, so any two lists can be merged, and an old one undoes nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// How far a worker is through one turn as a witness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// It counts, as soon as it has enrolled.
    #[default]
    Witness,
    /// It no longer counts, but may be one of only two that have some change.
    Leaving,
    /// It was silent for long, and others have taken over its records.
    Retired,
    /// The same, and it had checked in with the catalog, so it has no record that the others lack.
    Relieved,
    /// It was drained, or an operator has declared it gone.
    Gone,
}

/// Where one worker stands. Later standings are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standing {
    turn: u64,
    /// How far it is through that turn.
    pub stage: Stage,
}

impl Standing {
    /// The same turn, at this stage.
    pub fn at(self, stage: Stage) -> Self {
        Self { stage, ..self }
    }

    /// Whether the two differ at most in their stages.
    pub fn is_in_turn_of(self, other: Self) -> bool {
        self.turn == other.turn
    }

    /// The standing under which the worker can enrol.
    pub fn as_witness(self) -> Self {
        Self { turn: self.turn + u64::from(self.stage != Stage::Witness), stage: Stage::Witness }
    }
}

/// By the workers' names. Only those that have ever left are listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standings(BTreeMap<String, Standing>);

impl Standings {
    /// A list of one worker.
    pub fn only(name: &str, standing: Standing) -> Self {
        let mut list = Self::default();
        list.raise(name, standing);
        list
    }

    /// Where this worker stands.
    pub fn of(&self, name: &str) -> Standing {
        self.0.get(name).copied().unwrap_or_default()
    }

    /// Whether a recovery must hear this worker.
    pub fn is_needed(&self, name: &str) -> bool {
        self.of(name).stage <= Stage::Leaving
    }

    /// Whether an fsync counts that a worker has made as a witness with this standing.
    pub fn counts(&self, name: &str, enrolled_as: Standing) -> bool {
        self.of(name) <= enrolled_as
    }

    /// Whether this list has all that the other has.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|(name, standing)| self.of(name) >= *standing)
    }

    /// Notes a standing, unless a later one is known.
    pub fn raise(&mut self, name: &str, standing: Standing) {
        if self.of(name) < standing {
            self.0.insert(name.into(), standing);
        }
    }

    /// Takes a worker on to this stage of its present turn.
    pub fn advance(&mut self, name: &str, stage: Stage) {
        self.raise(name, self.of(name).at(stage));
    }

    /// Adds what the other list has.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, standing)| self.raise(name, *standing));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_counts_only_in_the_turn_for_which_it_has_enrolled() {
        let (mut list, first) = (Standings::default(), Standing::default());
        assert!(list.counts("a", first));
        list.advance("a", Stage::Leaving);
        assert!(!list.counts("a", first) && list.is_needed("a"));
        list.advance("a", Stage::Retired);
        let (retired, second) = (list.clone(), list.of("a").as_witness());
        assert!(!list.is_needed("a"));
        list.raise("a", second);
        list.merge(&retired);
        assert!(list.is_needed("a") && list.counts("a", second) && !list.counts("a", first));
    }
}
