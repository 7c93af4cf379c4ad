//! Keeps in the catalog which files most machines have been seen to share, and on which store. That lets a few machines take
//! a submission while the others are down, or see nothing. Without it a submission just needs most of all machines.

use baton_catalog::{Revision, Unavailable};
use baton_protocol::{
    Digest,
    codec::{encode, seal, unseal},
    copies::Member,
};
use serde::{Deserialize, Serialize};

use crate::{
    DataRoot,
    tally::{Origin, common_origin},
};

/// A workflow chooses the inputs, so they share a fixed number of entries, each of which keeps only the latest.
const ENTRIES: u128 = 256;
const SIGHTINGS_PER_ENTRY: usize = 8;

/// The outcome of a vote that most machines have won.
#[derive(Serialize, Deserialize)]
struct Sighting {
    /// The digest of the data root and the input's path.
    input: Digest,
    origin: Origin,
    /// The hashes of their labels, which may be long.
    machines: Vec<u64>,
}

/// One entry of the catalog.
struct Sightings {
    /// The catalog's. One that starts from its disks may have gone back to before a vote in which most machines had left a
    /// store, so what an earlier one was told does not count.
    incarnation: u64,
    revision: Option<Revision>,
    /// At most one for each input, the oldest first.
    list: Vec<Sighting>,
}

impl Sightings {
    /// The entry that has a place for `input`. A damaged one is as good as empty.
    async fn read(root: DataRoot<'_>, input: Digest) -> Result<Self, Unavailable> {
        let catalog = &root.inputs.catalog;
        let (era, entry) = loop {
            let (era, entry) = (catalog.era(), catalog.get(&key_of(input)).await?);
            if era == catalog.era() {
                break (era, entry);
            }
        };
        let written: Option<(u64, Vec<Sighting>)> = entry.as_ref().and_then(|entry| unseal(&entry.value));
        let list = written.filter(|(by, _)| *by == era.incarnation).map_or(Vec::new(), |(_, list)| list);
        Ok(Self { incarnation: era.incarnation, revision: entry.map(|entry| entry.revision), list })
    }

    /// Puts `sighting` in the place of the earlier one of `input`. Gives whether the entry has to be written.
    fn replace(&mut self, input: Digest, sighting: Option<Sighting>) -> bool {
        let is_changed = sighting.is_some() || self.list.iter().any(|earlier| earlier.input == input);
        self.list.retain(|earlier| earlier.input != input);
        self.list.extend(sighting);
        self.list.drain(..self.list.len().saturating_sub(SIGHTINGS_PER_ENTRY));
        is_changed
    }

    /// A sighting counts only while its machines are most of the fleet, which may have changed since.
    fn shared_origin(&self, root: DataRoot<'_>, input: Digest, voters: &[&Member]) -> Option<Origin> {
        let sighting = self.list.iter().find(|sighting| sighting.input == input)?;
        are_most(root, voters, &sighting.machines).then_some(sighting.origin)
    }
}

/// What most of this machine and the `voters` have last been seen to share at `path`.
pub(crate) async fn shared_origin(
    root: DataRoot<'_>,
    path: &str,
    voters: &[&Member],
) -> Result<Option<Origin>, Unavailable> {
    let input = input_at(root, path);
    Ok(Sightings::read(root, input).await?.shared_origin(root, input, voters))
}

/// Notes the `winners` of a vote, if they are most machines. If some have copies of their own, nothing is shared any more.
pub(crate) async fn note(
    root: DataRoot<'_>,
    path: &str,
    voters: &[&Member],
    winners: &[(&Member, Origin)],
) -> Result<(), Unavailable> {
    let (input, origin) = (input_at(root, path), common_origin(winners));
    let machines = Vec::from_iter(winners.iter().map(|(member, _)| hash_of(member)));
    if !are_most(root, voters, &machines) {
        return Ok(());
    }
    loop {
        let mut known = Sightings::read(root, input).await?;
        let is_known = origin.is_some() && known.shared_origin(root, input, voters) == origin;
        let sighting = origin.map(|origin| Sighting { input, origin, machines: machines.clone() });
        if is_known || !known.replace(input, sighting) {
            return Ok(());
        }
        let value = seal(&(known.incarnation, known.list));
        if root.inputs.catalog.swap(&key_of(input), known.revision, value).await?.is_some() {
            return Ok(());
        }
    }
}

/// Whether these `machines` are most of this one and the `voters`.
fn are_most(root: DataRoot<'_>, voters: &[&Member], machines: &[u64]) -> bool {
    let fleet = Vec::from_iter(voters.iter().copied().chain(own_vote(root)));
    2 * fleet.iter().filter(|member| machines.contains(&hash_of(member))).count() > fleet.len()
}

/// This worker votes for its machine. One whose workers all drain has no vote, so it does not raise the majority either.
pub(crate) fn own_vote(root: DataRoot<'_>) -> Option<&Member> {
    let (fleet, me) = (&root.inputs.fleet, &root.inputs.fleet.me);
    let stays_here = |it: &Member| it.machine == me.machine && it.name != me.name && !it.gone && !it.draining;
    (!fleet.is_draining() || fleet.known().iter().any(stays_here)).then_some(me)
}

fn input_at(root: DataRoot<'_>, path: &str) -> Digest {
    Digest::of(&encode(&(root.name, path)))
}

fn key_of(input: Digest) -> String {
    format!("sightings/{}", input.0 % ENTRIES)
}

fn hash_of(member: &Member) -> u64 {
    Digest::of(member.machine.as_bytes()).0 as u64
}

#[test]
fn an_entry_keeps_one_sighting_for_each_of_its_latest_inputs() {
    let mut known = Sightings { incarnation: 1, revision: None, list: Vec::new() };
    for input in (0..100).chain([95]).map(Digest) {
        let origin = Origin { listing: input, store: None };
        assert!(known.replace(input, Some(Sighting { input, origin, machines: Vec::new() })));
    }
    assert!(known.replace(Digest(93), None) && !known.replace(Digest(93), None));
    assert!(known.list.iter().map(|sighting| sighting.input.0).eq([92, 94, 96, 97, 98, 99, 95]));
}
