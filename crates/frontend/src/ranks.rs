//! The order in which runs with a `key` were submitted, whatever the workers' clocks say.
//!
//! A rank is above all that are known: to the catalog, which a restore or a lost write takes back; to the runs' records, which a
//! delete takes away; and to the databases, which may be down. The clock only orders clusters that know nothing of each other.

use std::time::Duration;

use baton_catalog::Unavailable;
use baton_protocol::delivery::Destination;
use futures::future::join_all;
use tokio::time::timeout;

use crate::{DelivererReply, DelivererRequest, Worker, deliveries};

/// The catalog has the last rank under this key.
const LAST_RANK: &str = "last_rank";
/// A submission does not wait longer for a database.
const ASKING_TIME: Duration = Duration::from_secs(3);

impl Worker {
    /// Gives a new run's rank to those of its destinations that have a key.
    pub(crate) async fn rank(&self, destinations: &mut [Destination]) -> Result<(), Unavailable> {
        let keyed = Vec::from_iter(destinations.iter_mut().filter(|it| !it.key.is_empty()));
        if keyed.is_empty() {
            return Ok(());
        }
        let connections = std::collections::BTreeSet::from_iter(keyed.iter().map(|it| it.connection.clone()));
        let asked = join_all(connections.into_iter().map(|it| timeout(ASKING_TIME, self.highest_rank(it)))).await;
        let (catalog, runs) = (&self.parts.catalog, self.parts.registry.delivered().await?);
        let of_runs = runs.iter().flat_map(|run| &run.facts.destinations).map(|it| it.rank);
        let known = asked.into_iter().flatten().flatten().chain(of_runs).fold(self.parts.fleet.host.now_ms(), u64::max);
        loop {
            let entry = catalog.get(LAST_RANK).await?;
            let last = entry.as_ref().and_then(|entry| str::from_utf8(&entry.value).ok()?.parse().ok());
            let rank = known.max(last.unwrap_or(0)) + 1;
            if catalog.swap(LAST_RANK, entry.map(|entry| entry.revision), rank.to_string().into()).await?.is_some() {
                keyed.into_iter().for_each(|destination| destination.rank = rank);
                return Ok(());
            }
        }
    }

    async fn highest_rank(&self, connection: String) -> Option<u64> {
        let other = match self.parts.connections.contains(&connection) {
            true => None,
            false => Some(deliveries::connected_worker(&self.parts, &connection).await?),
        };
        let request = DelivererRequest::HighestRank { connection };
        let reply = match other {
            Some(other) => self.ask_deliverer(&other, &request).await,
            None => self.answer_as_deliverer(request).await,
        };
        if let Ok(DelivererReply::HighestRank(rank)) = reply { Some(rank) } else { None }
    }
}
