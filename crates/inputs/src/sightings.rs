//! Remembers which files most machines have been seen to share. Two machines that still see those very files can take a
//! submission while the others are down. It is kept only in memory: without it a submission just needs more machines.

use std::collections::{BTreeSet, VecDeque};

use baton_protocol::{Digest, codec, copies::Member};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    DataRoot, Question,
    tally::{Origin, common_origin},
};

/// A workflow chooses the inputs, so only the latest are remembered.
const MOST_SIGHTINGS: usize = 256;

/// The outcome of a vote that most machines have won.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sighting {
    /// The digest of the data root and the input's path.
    input: Digest,
    /// `None` if some of them had copies of their own.
    origin: Option<Origin>,
    machines: BTreeSet<String>,
}

impl Sighting {
    /// Whether its machines are most of the fleet, which may have changed since.
    fn has_majority(&self, root: DataRoot<'_>, voters: &[&Member]) -> bool {
        let fleet = voters.iter().copied().chain(own_vote(root));
        are_most(root, voters, fleet.filter(|member| self.machines.contains(&member.machine)).count())
    }
}

/// Whether so many `machines` are most of this one and the `voters`.
pub(crate) fn are_most(root: DataRoot<'_>, voters: &[&Member], machines: usize) -> bool {
    2 * machines > voters.len() + usize::from(own_vote(root).is_some())
}

/// This worker votes for its machine. One whose workers all drain has no vote, so it does not raise the majority either.
pub(crate) fn own_vote(root: DataRoot<'_>) -> Option<&Member> {
    let (fleet, me) = (&root.inputs.fleet, &root.inputs.fleet.me);
    let stays_here = |it: &Member| it.machine == me.machine && it.name != me.name && !it.gone && !it.draining;
    (!fleet.is_draining() || fleet.known().iter().any(stays_here)).then_some(me)
}

/// The latest sighting of each input, the oldest first.
#[derive(Default)]
pub(crate) struct Sightings(Mutex<VecDeque<Sighting>>);

impl Sightings {
    pub fn insert(&self, sighting: Sighting) {
        let mut known = self.0.lock();
        known.retain(|earlier| earlier.input != sighting.input);
        if known.len() == MOST_SIGHTINGS {
            known.pop_front();
        }
        known.push_back(sighting);
    }
}

/// What most of this machine and the `voters` have last been seen to share at `path`.
pub(crate) fn shared_origin(root: DataRoot<'_>, path: &str, voters: &[&Member]) -> Option<Origin> {
    latest(root, path, voters)?.origin
}

fn latest(root: DataRoot<'_>, path: &str, voters: &[&Member]) -> Option<Sighting> {
    let (input, known) = (input_at(root, path), root.inputs.sightings.0.lock());
    known.iter().find(|it| it.input == input).filter(|it| it.has_majority(root, voters)).cloned()
}

/// Notes the `winners` of a vote, if they are most machines. The others are told of any news, as this worker may be down
/// when that is needed.
pub(crate) fn note(root: DataRoot<'_>, path: &str, voters: &[&Member], winners: &[(&Member, Origin)]) {
    let machines = winners.iter().map(|(member, _)| member.machine.clone()).collect();
    let sighting = Sighting { input: input_at(root, path), origin: common_origin(winners), machines };
    // If this worker knows of none, others still may, so it is news too that there is no shared store.
    let is_news = latest(root, path, voters).is_none_or(|known| known.origin != sighting.origin);
    if voters.is_empty() || !sighting.has_majority(root, voters) || !is_news {
        return;
    }
    root.inputs.sightings.insert(sighting.clone());
    let (inputs, name, turn) = (root.inputs.clone(), root.name.to_owned(), root.turn);
    let voters = Vec::from_iter(voters.iter().map(|&voter| voter.clone()));
    root.inputs.host.spawn(async move {
        let root = DataRoot { inputs: &inputs, name: &name, turn };
        join_all(Vec::from_iter(voters.iter().map(|voter| root.ask(voter, Question::Note(sighting.clone()))))).await;
    });
}

fn input_at(root: DataRoot<'_>, path: &str) -> Digest {
    Digest::of(&codec::encode(&(root.name, path)))
}
