//! A run's reading is what its workers have counted: rows, bytes and time. While the run goes on it is gathered from
//! them. Once the run has ended it is kept in the catalog.

use std::sync::Arc;

use baton_catalog::{Catalog, Unavailable};
use baton_cluster::{Fleet, Registry};
use baton_protocol::{record::RunRecord, stored};
use baton_runtime::{Executors, Reading, Survey};

/// The way to the reading of any run.
pub struct Readings {
    catalog: Arc<dyn Catalog>,
    fleet: Arc<Fleet>,
    registry: Arc<Registry>,
    executors: Arc<Executors>,
}

impl Readings {
    /// It keeps nothing in memory.
    pub fn new(
        catalog: Arc<dyn Catalog>,
        fleet: Arc<Fleet>,
        registry: Arc<Registry>,
        executors: Arc<Executors>,
    ) -> Arc<Self> {
        Arc::new(Self { catalog, fleet, registry, executors })
    }

    /// The reading of the run's newest epoch.
    pub async fn reading_of(&self, record: &RunRecord) -> Result<Option<Reading>, Unavailable> {
        if record.phase.has_ended()
            && let Some(entry) = self.catalog.get(&key(record)).await?
        {
            return Ok(stored::decode(&entry.value).ok());
        }
        self.survey(record).await
    }

    async fn survey(&self, record: &RunRecord) -> Result<Option<Reading>, Unavailable> {
        let known = self.fleet.known();
        if !record.workers.iter().all(|name| known.iter().any(|member| member.name == *name)) {
            self.fleet.refresh().await?;
        }
        Ok(self
            .executors
            .survey(Survey { run: record.run.clone(), epoch: record.epoch, workers: record.workers.clone() })
            .await)
    }

    /// Puts the reading of a run that has ended into the catalog, in the background. Nothing depends on that it works.
    pub fn archive(self: &Arc<Self>, id: &str) {
        let (this, id) = (self.clone(), id.to_owned());
        self.fleet.host.spawn(async move {
            if let Err(error) = this.write_archive(&id).await {
                tracing::warn!(run = id, %error, "the run's figures stay in its workers' memory only");
            }
        });
    }

    async fn write_archive(&self, id: &str) -> Result<(), Unavailable> {
        let is_ended = |record: &RunRecord| record.phase.has_ended() && !record.is_deleted();
        // Mostly this worker has just written it.
        let record = match self.registry.seen.newest(id).filter(|seen| is_ended(seen)) {
            Some(seen) => Some(seen),
            None => self.registry.get(id).await?.record.filter(is_ended).map(Arc::new),
        };
        let Some(record) = record.as_deref() else { return Ok(()) };
        let Some(reading) = self.survey(record).await? else { return Ok(()) };
        self.catalog.swap(&key(record), None, stored::encode(&reading.totals())).await?;
        // A delete that came in between has found nothing to remove.
        if self.registry.get(id).await?.live().is_none_or(|now| now.run != record.run) {
            self.forget(record).await?;
        }
        Ok(())
    }

    /// Removes a deleted run's reading from the catalog.
    pub async fn forget(&self, record: &RunRecord) -> Result<(), Unavailable> {
        self.catalog.remove(&key(record)).await
    }
}

fn key(record: &RunRecord) -> String {
    format!("readings/{}", record.facts.submission)
}
