//! Looks for runs that no one leads.
//!
//! A crew notices at once when its lead dies. This is for the rest: a run whose whole crew died, one that paused for
//! lack of machines, and every run after a power cut.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use tokio::time::{Instant, sleep};

use crate::{admission, lead, node::Node};

/// A lead writes to its record at least twice in this time.
const GLANCE_GAP: Duration = Duration::from_secs(1);
/// Each member lengthens the pause between patrols by this, so that the catalog's load does not grow with the fleet.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_millis(200);
const WARNING_GAP: Duration = Duration::from_secs(12);

pub(super) async fn run(node: Arc<Node>) {
    let mut retry = Duration::from_millis(2);
    let mut warn_at = Instant::now() + WARNING_GAP / 6;
    while let Err(error) = node.registry.amnesia.join().await {
        if Instant::now() > warn_at {
            tracing::warn!("this worker has not joined the cluster yet: {error}");
            warn_at = Instant::now() + WARNING_GAP;
        }
        sleep(retry).await;
        retry = RETRY.min(retry * 2);
    }
    node.is_registered.update(|is_registered| *is_registered = true);
    loop {
        let pause = match patrol(&node).await {
            Ok(members) => PAUSE_PER_MEMBER * members as u32,
            Err(_) => RETRY.max(PAUSE_PER_MEMBER * node.fleet.known().len() as u32 / 8),
        };
        sleep(pause.mul_f64((node.host.runtime.random() % 1000) as f64 / 1000.0)).await;
    }
}

/// Gives the number of members.
async fn patrol(node: &Arc<Node>) -> Result<usize, Unavailable> {
    node.registry.checked(node.fleet.stay_registered().await)?;
    let members = node.registry.checked(node.fleet.refresh().await)?.len();
    let mut sequences = BTreeMap::new();
    for _ in 0..2 {
        let mut records = node.registry.list().await?;
        records.retain(|record| record.wants_lead());
        if records.iter().any(|record| record.needs_admission()) {
            // Someone is waiting on behalf of these.
            let queue = admission::places(node, None).await;
            records.retain(|record| !queue.contains_key(&record.run.id));
        }
        for record in &records {
            let has_stood_still = sequences.insert(record.run.clone(), record.sequence) == Some(record.sequence);
            if has_stood_still || record.lead.as_ref().is_some_and(|lead| lead.name == node.config.name) {
                lead::consider(node, &record.run.id);
            }
        }
        sleep(GLANCE_GAP).await;
    }
    Ok(members)
}
