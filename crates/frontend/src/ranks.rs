//! The order in which runs with a `key` were submitted. No clock has a part in it.
//!
//! A rank is above all that are known: to the catalog, which a restore or a lost write takes back; to the runs' records, which a
//! delete takes away; and to the databases. Those are told of it at once, so that other clusters go above it. For one that is down,
//! see `ranks` in `baton-delivery`.

use std::{collections::BTreeMap, time::Duration};

use baton_catalog::Unavailable;
use baton_protocol::delivery::{Destination, is_kafka};
use futures::future::join_all;
use tokio::time::timeout;

use crate::{DelivererReply, DelivererRequest, Worker, deliveries};

/// Ranks are so far apart that a person can put others between them.
pub const RANK_STEP: u64 = 1000;

/// The catalog has the last rank under this key.
const LAST_RANK: &str = "last_rank";
/// A submission does not wait longer for a database's answer.
const ASKING_TIME: Duration = Duration::from_secs(5);
/// How often another cluster's submission may come between the question and the entry.
const ATTEMPTS: usize = 8;

impl Worker {
    /// Gives a new run's rank to those of its destinations whose rows replace others.
    pub(crate) async fn rank(&self, destinations: &mut [Destination]) -> Result<(), Unavailable> {
        let mut keyed =
            Vec::from_iter(destinations.iter_mut().filter(|it| !it.key.is_empty() && !is_kafka(&it.connection)));
        let mut tables = BTreeMap::<String, Vec<String>>::new();
        keyed.iter().for_each(|it| tables.entry(it.connection.clone()).or_default().push(it.table.clone()));
        for _ in (0..ATTEMPTS).filter(|_| !tables.is_empty()) {
            let asking = tables.iter().map(|(connection, tables)| {
                self.ask_connected(
                    connection,
                    DelivererRequest::Ranks { connection: connection.clone(), tables: tables.clone() },
                )
            });
            let (mut highest, mut heard) = (0, Vec::new());
            for (reply, of_database) in join_all(asking).await.into_iter().zip(&tables) {
                if let Some(DelivererReply::Ranks { highest: its, foreign }) = reply {
                    highest = highest.max(its);
                    heard.push((of_database, foreign));
                }
            }
            let rank = self.take_rank(highest).await?;
            keyed.iter_mut().for_each(|destination| destination.rank = rank);
            let entering = heard.into_iter().map(|((name, tables), foreign)| {
                let (connection, tables) = (name.clone(), tables.clone());
                self.ask_connected(name, DelivererRequest::EnterRank { connection, tables, rank, foreign })
            });
            if !join_all(entering).await.iter().any(|reply| matches!(reply, Some(DelivererReply::Entered(false)))) {
                break;
            }
        }
        Ok(())
    }

    /// One that is above this, and above all of the cluster's.
    async fn take_rank(&self, above: u64) -> Result<u64, Unavailable> {
        let (catalog, runs) = (&self.parts.catalog, self.parts.registry.delivered().await?);
        let known = runs.iter().flat_map(|run| &run.facts.destinations).map(|it| it.rank).fold(above, u64::max);
        loop {
            let entry = catalog.get(LAST_RANK).await?;
            let last = entry.as_ref().and_then(|entry| str::from_utf8(&entry.value).ok()?.parse().ok());
            let rank = known.max(last.unwrap_or(0)) + RANK_STEP;
            if catalog.swap(LAST_RANK, entry.map(|entry| entry.revision), rank.to_string().into()).await?.is_some() {
                return Ok(rank);
            }
        }
    }

    /// Has a worker with the connection answer, if it can in time.
    async fn ask_connected(&self, connection: &str, request: DelivererRequest) -> Option<DelivererReply> {
        let asking = async {
            if self.parts.connections.iter().any(|it| it == connection) {
                return self.answer_as_deliverer(request).await.ok();
            }
            self.ask_deliverer(&deliveries::connected_worker(&self.parts, connection).await?, &request).await.ok()
        };
        timeout(ASKING_TIME, asking).await.ok()?
    }
}
