//! How a worker of a large fleet [catches up](baton_protocol::quorum). In a small one, that is part of its enrolment.
//!
//! It first draws a [`Serial`] from the catalog. Whoever has drawn as high a one has read the records after this process
//! began. So a recovery needs all records only from those that caught up last, and not from hundreds of workers.

use std::{sync::Arc, time::Duration};

use baton_catalog::{Catalog, Unavailable};
use baton_protocol::{
    copies::WANTED_COPIES,
    quorum::{Progress, Serial},
    recovery::WitnessState,
};
use tokio::time::sleep;

use crate::{
    Registry,
    registry::{parse, restarted},
};

const KEY: &str = "serial";
/// After a power cut all start at once. So they spread out, over this long for each member and for each record that it reads.
const TIME_PER_MEMBER: Duration = Duration::from_millis(20);
const TIME_PER_RECORD: Duration = Duration::from_micros(50);
const LONGEST_SPREAD: Duration = Duration::from_secs(300);

pub(crate) async fn run(registry: Arc<Registry>) {
    let Registry { fleet, witness, .. } = &*registry;
    witness.until_enrolled().await;
    let members = fleet.size();
    let guessed_records = witness.kept_ids().await.len() * members / WANTED_COPIES;
    let mut spread = (TIME_PER_MEMBER + TIME_PER_RECORD.mul_f64(guessed_records as f64)) * members as u32;
    loop {
        spread = spread.min(LONGEST_SPREAD);
        sleep(Duration::from_millis(fleet.host.runtime.random() % spread.as_millis() as u64)).await;
        let Ok(serial) = draw_serial(&registry).await else { continue };
        if read_all(&registry, serial).await.is_ok() {
            return;
        }
        spread *= 2;
    }
}

async fn draw_serial(registry: &Registry) -> Result<Serial, Unavailable> {
    let trust = registry.recovery.trust().await?;
    let count = advance(&*registry.catalog).await?;
    if registry.era() == trust.era { Ok(Serial { term: trust.term.number, count }) } else { Err(restarted()) }
}

/// Gives a number that the counter had not reached before this call, and has reached now.
async fn advance(catalog: &dyn Catalog) -> Result<u64, Unavailable> {
    let entry = catalog.get(KEY).await?;
    let count = entry.as_ref().map(parse::<u64>).transpose()?.unwrap_or(0) + 1;
    // If this is refused, another has written that number meanwhile, which does as well.
    catalog.swap(KEY, entry.map(|entry| entry.revision), count.to_string().into()).await?;
    Ok(count)
}

async fn read_all(registry: &Registry, serial: Serial) -> Result<(), Unavailable> {
    let trust = registry.recovery.trust().await?;
    registry.refresh_revocations().await?;
    registry.list().await?;
    registry.exchange_standings().await?;
    registry.fleet.refresh().await?;
    if registry.era() != trust.era {
        return Err(restarted());
    }
    let note = |state: &mut WitnessState| {
        state.members = registry.fleet.known().to_vec();
        state.origins.extend(&trust.term.origins);
        state.promised = state.promised.max(trust.term.number);
    };
    registry.witness.state.edit(note).await;
    registry.witness.note_progress(Progress::CaughtUpAt(serial));
    Ok(())
}
