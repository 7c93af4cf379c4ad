//! Tells whether the catalog has heard every member.
//!
//! A recovery can miss witnesses, as a backup may be older than their names. So each worker *checks in*: it gives the catalog
//! the members that it knows of and its [late records](crate::late_records), and then leaves a note. The note goes back in time
//! with the catalog, but outlives its worker, so a machine that is merely dead holds nothing up. A worker with an empty disk has
//! nothing to give, so it leaves its note before it is listed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_catalog::{Catalog, Unavailable};
use baton_protocol::{
    copies::Member,
    recovery::TermNumber,
    standing::{Stage, Standing},
};
use tokio::time::{sleep, timeout};

use crate::{
    Registry,
    registry::{parse, restarted},
};

const PREFIX: &str = "checked-in/";
const PAUSE: Duration = Duration::from_millis(250);
/// In a large fleet the pause is up to this long for each member, so that not all check in at once.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(20);
/// The note is read again after so many pauses, and more often at first, as a slow call of a recovery may have withdrawn it.
const PAUSES_PER_READ: u64 = 32;
/// A disk that has not been read by then is not taken for empty, so that its worker is listed all the same.
const READ_TIMEOUT: Duration = Duration::from_millis(500);

/// By name, under which standing each worker has checked in.
pub(crate) struct Notes(BTreeMap<String, Standing>);

impl Notes {
    pub async fn read(registry: &Registry) -> Result<Self, Unavailable> {
        Ok(Self(registry.catalog.list(PREFIX).await?.iter().map(parse).collect::<Result<_, _>>()?))
    }

    /// Whether this worker has checked in, in the turn of that standing.
    pub fn has(&self, name: &str, standing: Standing) -> bool {
        self.0.get(name).is_some_and(|noted| noted.is_in_turn_of(standing))
    }
}

/// Joins the cluster, and stays checked in.
pub(crate) async fn run(registry: Arc<Registry>) {
    let (fleet, witness) = (&registry.fleet, &registry.witness);
    let is_empty =
        async { witness.state.peek(|it| it.members.is_empty()).await && witness.kept_ids().await.is_empty() };
    fleet.join(timeout(READ_TIMEOUT, is_empty).await.unwrap_or(false)).await;
    let (mut done_as, mut pauses) = (None, 0u64);
    loop {
        let before = done_as;
        done_as.take_if(|_| pauses.is_power_of_two() || pauses % PAUSES_PER_READ == 0);
        let _ = stay_checked_in(&registry, &mut done_as).await;
        pauses = if done_as == before { pauses + 1 } else { 1 };
        let spread = PAUSE_PER_MEMBER * (fleet.host.runtime.random() % fleet.size() as u64) as u32;
        sleep(PAUSE + spread).await;
    }
}

/// Takes back this worker's note when it takes part in a recovery, as that may supersede its records.
pub(crate) async fn withdraw(registry: &Registry) -> Result<(), Unavailable> {
    registry.catalog.remove(&key(&registry.fleet.me.name)).await
}

/// Comes before the catalog lists a name that it lacks. A worker with an empty disk checks in, as it may die at any moment from
/// then on. Any other loses its note: that can only be such a first one, from a backup that is older than all it has witnessed.
pub(crate) async fn prepare_listing(
    catalog: &dyn Catalog,
    name: &str,
    has_empty_disk: bool,
) -> Result<(), Unavailable> {
    match has_empty_disk {
        true => catalog.swap(&key(name), None, note(name, Standing::default()).into()).await.map(drop),
        false => catalog.remove(&key(name)).await,
    }
}

/// The members that have not checked in, and are neither relieved nor gone. If there are none, the catalog has all that any witness has.
pub(crate) async fn absent(registry: &Registry, term: TermNumber) -> Result<Vec<Member>, Unavailable> {
    // The notes are written last, so they are read first.
    let notes = Notes::read(registry).await?;
    let standings = registry.exchange_standings().await?;
    let is_absent = |member: &&Member| {
        let standing = standings.of(&member.name);
        standing.stage < Stage::Relieved && !notes.has(&member.name, standing)
    };
    let absent = registry.fleet.read_all().await?.iter().filter(is_absent).cloned().collect();
    if registry.term() == Some(term) { Ok(absent) } else { Err(restarted()) }
}

/// Asks no one if the note was seen in this term, under this standing.
async fn stay_checked_in(registry: &Registry, done_as: &mut Option<(TermNumber, Standing)>) -> Result<(), Unavailable> {
    let (term, name) = (registry.recovery.trust().await?.term, &registry.fleet.me.name);
    let standing = registry.witness.state.peek(|state| state.standings.of(name)).await.at(Stage::Witness);
    if *done_as == Some((term.number, standing)) {
        return Ok(());
    }
    let note = note(name, standing);
    let found = registry.catalog.get(&key(name)).await?;
    if found.as_ref().is_none_or(|found| found.value != note) {
        // So that whoever waits for this worker also waits for those that only it knows of.
        registry.fleet.list_known().await?;
        registry.exchange_standings().await?;
        registry.compare_kept(&term).await?;
        registry.witness.late_records.until_empty().await;
        // A worker may be frozen before any write, which then lands in a catalog that has gone back in time. So the note
        // replaces a blank one, and only a catalog that has all of the above can have that.
        let (catalog, revision) = (&registry.catalog, found.map(|found| found.revision));
        let blank = catalog.swap(&key(name), revision, self::note("", standing).into()).await?;
        if blank.is_none()
            || registry.term() != Some(term.number)
            || catalog.swap(&key(name), blank, note.into()).await?.is_none()
        {
            return Err(restarted());
        }
    }
    *done_as = Some((term.number, standing));
    Ok(())
}

fn note(name: &str, standing: Standing) -> Vec<u8> {
    serde_json::to_vec(&(name, standing)).expect("a note is plain data")
}

fn key(name: &str) -> String {
    format!("{PREFIX}{name}")
}
