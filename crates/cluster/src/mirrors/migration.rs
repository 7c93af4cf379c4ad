//! Founds a cluster on what disk format 8 has left, in which any two workers were the witnesses of each record.
//!
//! Each worker gives the closed catalog whatever it has that is newer, and then reports. The founding waits for all of them. No
//! step harms anything if it is made again, and a worker keeps its old files until it has noted a confirmed batch.

use std::collections::{BTreeMap, BTreeSet};

use baton_catalog::{Catalog, Entry, Range, Unavailable, Write};
use baton_host::Disk;
use baton_protocol::{
    access::Revocations,
    copies::Member,
    record::RunRecord,
    stored::{Stored, format8, seal, unseal},
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    copy::read_sealed,
    layout::{REVOKED, RUNS},
    state::{GATE, Look, Pages},
};
use crate::{
    fleet::Fleet,
    one_stop::{EARLIER_MEMBERS, earlier_members},
};

const RECORDS: &str = "records-4";
const STATES: &str = "records";
/// Every catalog of that format has this key. A witness empties it, or writes it so.
const MARKER: &str = "term";
const STANDINGS: &str = "standings";
const OBSOLETE: [&str; 6] = ["watermarks/", "checked-in/", "piece-removals/", "serial", STANDINGS, MARKER];
const GIVEN_AT_ONCE: usize = 16;

/// By name, the turn and the stage of each that has ever left. The greater is the later.
type Standings = BTreeMap<String, Standing>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Standing {
    turn: u64,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    Witness,
    Leaving,
    Retired,
    Relieved,
    Gone,
}

#[derive(Serialize, Deserialize)]
struct StateFile(u64, WitnessState);

#[derive(Serialize, Deserialize)]
struct WitnessState {
    members: Vec<Member>,
    standings: Standings,
    revoked: Revocations,
}

impl Stored for StateFile {
    type Format8 = (u64, format8::WitnessState);
}

/// What orders the records of one id. Of two with one number, an order comes after a commit.
#[derive(PartialEq, PartialOrd, Serialize, Deserialize)]
struct Age {
    #[serde(default)]
    term: u64,
    sequence: u64,
    orders: u64,
}

impl Stored for Age {
    type Format8 = format8::RunRecord;
}

#[derive(Serialize)]
struct Aged<'a> {
    term: u64,
    #[serde(flatten)]
    record: &'a RunRecord,
}

/// What tells the opener that there is anything to migrate.
pub(crate) fn marker() -> Range {
    Range::key(MARKER)
}

pub(crate) fn has_heard_a_witness(marker: &[Entry]) -> bool {
    marker.iter().any(|entry| entry.value.is_empty())
}

/// Comes before this worker's report to a catalog that has no cluster.
pub(crate) async fn contribute(catalog: &dyn Catalog, look: &Look, disk: &dyn Disk) -> Result<(), Unavailable> {
    let unread = |error| {
        Unavailable::Other(format!("a worker cannot read what the release before has left on its disk: {error}"))
    };
    let give = async |path: String| {
        let age = read_sealed::<Age>(disk, &path).await.map_err(unread)?;
        let Some((age, record)) = age.zip(read_sealed::<RunRecord>(disk, &path).await.map_err(unread)?) else {
            return Ok(());
        };
        let value = json(&Aged { term: age.term, record: &RunRecord { coordinator: None, ..record.clone() } });
        let newer = |found: &[u8]| parse(found).is_none_or(|found: Age| found < age).then(|| value.clone());
        merge(catalog, look, &format!("{RUNS}{}", record.run.id), newer).await
    };
    let records = Vec::from_iter(disk.list(RECORDS).await.map_err(unread)?.into_iter().map(give));
    stream::iter(records).buffer_unordered(GIVEN_AT_ONCE).try_collect::<()>().await?;

    for path in disk.list(STATES).await.map_err(unread)? {
        let Some(StateFile(_, state)) = read_sealed(disk, &path).await.map_err(unread)? else { continue };
        let member_key = |name: &str| format!("{EARLIER_MEMBERS}{name}");
        let listed = BTreeSet::from_iter(catalog.revisions(EARLIER_MEMBERS).await?.into_iter().map(|(key, _)| key));
        for member in state.members.iter().filter(|member| !listed.contains(&member_key(&member.name))) {
            merge(catalog, look, &member_key(&member.name), |found| found.is_empty().then(|| json(member))).await?;
        }
        merge(catalog, look, STANDINGS, |found| Some(json(&greatest(parse(found), &state.standings)))).await?;
        merge(catalog, look, REVOKED, |found| Some(seal(&greatest(unseal(found), &state.revoked)))).await?;
        merge(catalog, look, MARKER, |_| (!state.members.is_empty()).then(Bytes::new)).await?;
    }
    Ok(())
}

/// Writes what `change` makes of the key's value, if anything. An absent key has an empty one.
async fn merge(
    catalog: &dyn Catalog,
    look: &Look,
    key: &str,
    change: impl Fn(&[u8]) -> Option<Bytes>,
) -> Result<(), Unavailable> {
    loop {
        let [found, gate] = [Range::key(key), Range::key(GATE)];
        let answer = catalog.read(&[found, gate]).await?;
        let (found, gate) = (answer[0].first(), answer[1].first().map(|entry| entry.revision));
        if gate != look.gate {
            return Err(Unavailable::Restarted);
        }
        let value =
            change(found.map_or(&[], |entry| &entry.value)).filter(|value| found.is_none_or(|it| it.value != value));
        let Some(value) = value else { return Ok(()) };
        let conditions = [(key.into(), found.map(|entry| entry.revision)), (GATE.into(), gate)];
        if catalog.transact(&conditions, &[Write::put(key, value, catalog.new_revision())]).await? {
            return Ok(());
        }
    }
}

/// The witnesses that have not been `heard`.
pub(crate) async fn unheard(
    fleet: &Fleet,
    heard: &[Member],
    forgotten: &BTreeSet<String>,
) -> Result<Vec<String>, Unavailable> {
    let standings: Standings = fleet.catalog.get(STANDINGS).await?.and_then(|it| parse(&it.value)).unwrap_or_default();
    let is_witness = |it: &Member| !it.gone && standings.get(&it.name).is_none_or(|it| it.stage <= Stage::Leaving);
    let names = earlier_members(&*fleet.catalog).await?.into_iter().filter(is_witness).map(|member| member.name);
    Ok(names.filter(|name| !forgotten.contains(name) && heard.iter().all(|it| it.name != *name)).collect())
}

/// The members that a founding does without.
pub(crate) async fn former_members(
    fleet: &Fleet,
    marker: &[Entry],
    heard: &[Member],
) -> Result<Vec<Member>, Unavailable> {
    let listed = if marker.is_empty() { Vec::new() } else { earlier_members(&*fleet.catalog).await? };
    let others = listed.into_iter().filter(|member| heard.iter().all(|it| it.name != member.name));
    Ok(others.map(|member| Member { silent: true, ..member }).collect())
}

/// Removes what is left of that format, once this worker's disk has a note.
pub(crate) async fn clear_up(catalog: &dyn Catalog, disk: &dyn Disk) -> Result<(), Unavailable> {
    let paths = [disk.list(RECORDS).await, disk.list(STATES).await].map(Result::unwrap_or_default).concat();
    if paths.is_empty() {
        return Ok(());
    }
    let (look, mut pages) = (Look::at(catalog).await?, Pages::of(catalog, &OBSOLETE));
    while look.state.has_confirmed
        && let Some(page) = pages.next().await?
    {
        for some in page.chunks(baton_catalog::MAX_OPERATIONS) {
            let removals = Vec::from_iter(some.iter().map(|entry| Write::Remove(entry.key.clone())));
            catalog.transact(&[(GATE.into(), look.gate)], &removals).await?;
        }
    }
    for path in paths {
        let _ = disk.remove(&path).await;
    }
    Ok(())
}

fn greatest<T: Copy + Ord>(found: Option<BTreeMap<String, T>>, own: &BTreeMap<String, T>) -> BTreeMap<String, T> {
    let mut merged = found.unwrap_or_default();
    for (name, &value) in own {
        merged.entry(name.clone()).and_modify(|known| *known = value.max(*known)).or_insert(value);
    }
    merged
}

fn parse<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    serde_json::from_slice(value).ok()
}

fn json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("it is plain data").into()
}

#[cfg(test)]
mod tests {
    use baton_protocol::stored::decode;

    use super::*;

    /// Small bytes are valid lengths, flags and variants, so a good part of such strings begin with a value.
    fn count_values<T: Stored>() -> usize {
        let draws = (0..40_000u32).map(|number| baton_protocol::Digest::of(&number.to_le_bytes()).0 as u8);
        let bytes = Vec::from_iter(draws.map(|draw| if draw < 8 { 2 + draw % 4 } else { draw % 2 }));
        let read = |bytes: &[u8]| {
            let (_, rest) = postcard::take_from_bytes::<T::Format8>(bytes).ok()?;
            Some(decode::<T>(&bytes[..bytes.len() - rest.len()]).expect("a new field needs #[serde(default)]"))
        };
        bytes.windows(1000).filter_map(read).count()
    }

    #[test]
    fn whatever_a_witness_could_store_is_still_read() {
        assert!(count_values::<StateFile>() > 5000 && count_values::<Age>() > 5000);
    }
}
