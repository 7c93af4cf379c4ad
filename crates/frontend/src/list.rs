//! Lists of runs.

use std::cmp::Reverse;

use baton_cluster::Cursor;
use baton_protocol::{
    listing::{MAX_PAGE_RUNS, RunQuery},
    record::RunRecord,
    view::{Phase, Refusal, RunStatus},
};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Worker, deliveries, unavailable};

/// So many runs of a list wait for the mirrors at a time.
const SHOWN_AT_ONCE: usize = 64;
const MOST_LABELS_AT_ONCE: usize = 8192;

impl Worker {
    /// Every run that the client may read, by id.
    pub async fn runs(&self) -> Result<Vec<RunStatus>, Refusal> {
        let mut runs = self.list(&RunQuery::default()).await?;
        runs.sort_by(|one, other| one.id.cmp(&other.id));
        Ok(runs)
    }

    /// Some of the runs that the client may read. A failed one has only the summary of its error.
    pub async fn list(&self, query: &RunQuery) -> Result<Vec<RunStatus>, Refusal> {
        if query.limit.is_some_and(|limit| !(1..=MAX_PAGE_RUNS).contains(&limit)) {
            return Err(Refusal::Invalid(format!("`limit` must be from 1 to {MAX_PAGE_RUNS}")));
        }
        let (after, limit) = (query.after.as_deref().map(parse_cursor).transpose()?, query.limit.unwrap_or(usize::MAX));
        let mut runs = match query.is_of_active_runs() {
            true => self.shown(self.active_records().await?, query).await?,
            false => self.while_it_fits(self.search(query, after.clone(), limit)).await??,
        };
        let place = |run: &RunStatus| (Reverse(run.submitted_at_ms), run.id.clone());
        runs.retain(|run| {
            after.clone().is_none_or(|(submitted_at_ms, id)| place(run) > (Reverse(submitted_at_ms), id))
        });
        runs.sort_by_cached_key(place);
        if !query.active {
            runs.truncate(limit);
        }
        deliveries::describe(&self.parts, &mut runs).await;
        runs.retain(|run| !query.active || run.is_active());
        runs.truncate(limit);
        self.add_places(&mut runs).await;
        Ok(runs)
    }

    /// Those of the runs that go on, and of those whose sink writer has not reported every version as delivered.
    async fn active_records(&self) -> Result<Vec<RunRecord>, Refusal> {
        let registry = &self.parts.registry;
        let mut records = registry.active_or_being_deleted().await.map_err(unavailable)?;
        let mut others = self.runs_to_deliver().await?;
        others.retain(|run| records.iter().all(|record| record.run.id != run.id));
        deliveries::describe_as_reported(&self.parts, &mut others).await;
        let behind = Vec::from_iter(others.into_iter().filter(RunStatus::is_active).map(|run| run.id));
        records.extend(registry.get_many(&behind).await.map_err(unavailable)?);
        Ok(records)
    }

    /// At least the first `limit` runs that are wanted. Only the records of those are read whose labels fit.
    async fn search(
        &self,
        query: &RunQuery,
        mut after: Option<Cursor>,
        limit: usize,
    ) -> Result<Vec<RunStatus>, Refusal> {
        let (registry, mut runs, mut count) = (&self.parts.registry, Vec::new(), limit.min(MOST_LABELS_AT_ONCE));
        loop {
            let mut labels = registry.labels(after.as_ref(), count).await.map_err(unavailable)?;
            let ids =
                Vec::from_iter(labels.iter().filter(|(_, label)| query.may_want(label)).map(|((_, id), _)| id.clone()));
            for ids in ids.chunks(limit.min(MAX_PAGE_RUNS)) {
                runs.extend(self.shown(registry.get_many(ids).await.map_err(unavailable)?, query).await?);
                if runs.len() >= limit {
                    return Ok(runs);
                }
            }
            if labels.len() < count {
                return Ok(runs);
            }
            (after, count) = (labels.pop().map(|(cursor, _)| cursor), MOST_LABELS_AT_ONCE.min(8 * count));
        }
    }

    /// Those that are wanted, each as far as [`Worker::status`] would show it.
    async fn shown(&self, mut records: Vec<RunRecord>, query: &RunQuery) -> Result<Vec<RunStatus>, Refusal> {
        let registry = &self.parts.registry;
        // A restart of the catalog could still undo such a delete.
        for record in records.iter_mut().filter(|record| record.is_deleted() && !registry.is_all_visible(record)) {
            registry.seen.confirmed(&record.run.id).inspect(|confirmed| record.clone_from(confirmed));
        }
        let records = self.readable_runs(records).await;
        Ok(self.visible(records).await?.into_iter().filter(|run| query.wants(run)).collect())
    }

    async fn visible(&self, records: Vec<RunRecord>) -> Result<Vec<RunStatus>, Refusal> {
        let registry = &self.parts.registry;
        let show = async |record: RunRecord| {
            let status = RunStatus { lag_ms: record.lag_ms(self.parts.fleet.host.now_ms()), ..record.status() };
            registry.visible(&record).await.map(|visible| status.up_to(&visible))
        };
        let shown = Vec::from_iter(records.into_iter().filter(RunRecord::is_listed).map(show));
        stream::iter(shown).buffer_unordered(SHOWN_AT_ONCE).try_collect().await.map_err(unavailable)
    }

    /// The runs that have sinks in a database, as the catalog has them. This waits for no mirror, so it may be ahead of
    /// what can be read, and is not for clients.
    pub async fn runs_to_deliver(&self) -> Result<Vec<RunStatus>, Refusal> {
        let records = self.parts.registry.delivered().await.map_err(unavailable)?;
        Ok(records.iter().filter(|record| !record.is_deleted()).map(|record| record.status()).collect())
    }

    /// The phase of every run, whoever may read it, in no order that would tell which run has which.
    pub async fn phases(&self) -> Result<Vec<Phase>, Refusal> {
        let registry = &self.parts.registry;
        let active = self.visible(registry.active().await.map_err(unavailable)?).await?;
        let (mut phases, mut after) = (Vec::from_iter(active.iter().map(|run| run.phase)), None);
        let counted = std::collections::BTreeSet::from_iter(active.iter().map(|run| &run.id));
        loop {
            let mut labels = registry.labels(after.as_ref(), MOST_LABELS_AT_ONCE).await.map_err(unavailable)?;
            phases.extend(
                labels.iter().filter(|((_, id), _)| !counted.contains(id)).filter_map(|(_, label)| label.ending()),
            );
            if labels.len() < MOST_LABELS_AT_ONCE {
                phases.sort_by_key(|&phase| phase as u8);
                return Ok(phases);
            }
            after = labels.pop().map(|(cursor, _)| cursor);
        }
    }
}

fn parse_cursor(text: &str) -> Result<Cursor, Refusal> {
    let cursor = text.split_once(':').and_then(|(time, id)| Some((time.parse().ok()?, id.into())));
    cursor.ok_or_else(|| {
        Refusal::Invalid("`after` must be SUBMITTED_AT_MS:ID, of the last run of the page before".into())
    })
}
