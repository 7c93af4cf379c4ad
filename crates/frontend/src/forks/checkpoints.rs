//! A run's checkpoint after any of its saved versions.
//!
//! Every version of the state is kept. Carried tables are kept from their newest snapshot on, or with a stream
//! from the one before. A last iteration counts as a snapshot of nothing.
//! Earlier ones are computed again, by a scratch run that is the run without its sinks.

use baton_coordinator::{amended_back_edge, checkpoint_of, first_checkpoint, load_head};
use baton_protocol::{
    Version,
    checkpoint::Head,
    record::RunRecord,
    view::{Read, Refusal},
};
use bytes::Bytes;
use tokio::time::Instant;

use super::{LoadedRun, handover::Checkpoint, out_of_reach, scratch::Scratch};
use crate::Worker;

/// How much of a checkpoint is needed.
#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    /// So many versions of its back edge.
    pub states: u64,
    pub carried: bool,
}

impl Worker {
    /// `version` is saved, or is the one before the run's first. Any work that this takes is the `owner`'s.
    pub(crate) async fn checkpoint_at(
        &self,
        run: &LoadedRun,
        version: Version,
        wanted: Wanted,
        owner: &str,
    ) -> Result<Checkpoint, Refusal> {
        let base = run.record.base_version();
        if version == base {
            return self.first_checkpoint_of(run).await;
        } else if let Some(kept) = self.kept_checkpoint(run, version, wanted).await? {
            return Ok(kept);
        }
        let nearest = self.nearest_checkpoint(run, version).await?;
        let base = nearest.head.version;
        if base == version {
            return Ok(nearest);
        }
        let scratch = Scratch { parent: run, base, stops_after: version, queries: Vec::new(), refresh: &[], owner };
        let computed = self.finish_scratch(&scratch, async |_| Ok(nearest)).await;
        let computed = computed.map_err(|refusal| match refusal {
            Refusal::Invalid(cause) => Refusal::Invalid(format!(
                "what run {} had after version {version} is no longer kept, and cannot be computed again: {cause}",
                run.record.run.id
            )),
            refusal => refusal,
        })?;
        let mut head = self.newest_head(&computed).await?;
        head.pending = amended_back_edge(&self.parts.store, &run.record, &head).await.map_err(out_of_reach)?;
        Ok(Checkpoint::new(&computed, &run.shape, head))
    }

    async fn first_checkpoint_of(&self, run: &LoadedRun) -> Result<Checkpoint, Refusal> {
        let head = first_checkpoint(&self.parts.store, &run.record, &run.submission).await;
        self.amended_checkpoint(run, head.map_err(out_of_reach)?).await
    }

    /// The newest that `retain` has kept back, up to this version, or else the first.
    async fn nearest_checkpoint(&self, run: &LoadedRun, version: Version) -> Result<Checkpoint, Refusal> {
        let retained = self.newest_head(&run.record).await?.retained;
        let Some(nearest) = retained.iter().rfind(|retained| retained.head.version <= version) else {
            return self.first_checkpoint_of(run).await;
        };
        let head = load_head(&self.parts.store, &run.record, nearest.head).await;
        self.amended_checkpoint(run, head.map_err(out_of_reach)?).await
    }

    async fn amended_checkpoint(&self, run: &LoadedRun, mut head: Head) -> Result<Checkpoint, Refusal> {
        let (store, record) = (&self.parts.store, &run.record);
        head.pending = amended_back_edge(store, record, &head).await.map_err(out_of_reach)?;
        Ok(Checkpoint::new(record, &run.shape, head))
    }

    async fn kept_checkpoint(
        &self,
        run: &LoadedRun,
        version: Version,
        wanted: Wanted,
    ) -> Result<Option<Checkpoint>, Refusal> {
        let record = &run.record;
        let newest = self.newest_head(record).await?;
        // In disk format 8 a head does not name its snapshot, and that of a run that has ended has no back edge.
        let snapshot = newest.snapshot.or((!newest.pending.is_empty()).then_some(newest.version));
        let mut kept = snapshot.zip(Some(newest.carried.clone())).into_iter().chain(newest.earlier.clone());
        let carried = kept.find_map(|(snapshot, files)| (snapshot <= version).then_some(files));
        let Some(carried) = carried.or((!wanted.carried).then(Vec::new)) else { return Ok(None) };
        let mut pending = self.saved_states(record, version + 1, newest.version.min(version + wanted.states)).await?;
        pending.extend(amended_back_edge(&self.parts.store, record, &newest).await.map_err(out_of_reach)?);
        pending.truncate(wanted.states as usize);
        let is_whole = pending.len() as u64 == wanted.states;
        let head = Head { version, pending, carried, ..Head::default() };
        Ok(is_whole.then(|| Checkpoint::new(record, &run.shape, head)))
    }

    pub(crate) async fn newest_head(&self, record: &RunRecord) -> Result<Head, Refusal> {
        let began = Instant::now();
        match checkpoint_of(&self.parts.store, record).await {
            Ok(head) => Ok(head),
            Err(missing) => self.note_miss(&record.run, missing.file, began).await.and(Err(out_of_reach(missing))),
        }
    }

    async fn saved_states(
        &self,
        record: &RunRecord,
        first: Version,
        last: Version,
    ) -> Result<Vec<Vec<Bytes>>, Refusal> {
        let (id, mut states) = (&record.run.id, Vec::new());
        while let Some(from) = Some(first + states.len() as Version).filter(|from| *from <= last) {
            let page = self.read(id, Read { from: Some(from), sinks: false, wait_ms: 0 }).await?;
            if page.versions.is_empty() || page.status.uid != record.status().uid {
                return Err(Refusal::Unavailable(format!("version {from} of run {id} cannot be read just now")));
            }
            let wanted = page.versions.into_iter().filter(|saved| saved.version <= last);
            states.extend(wanted.map(|saved| Vec::from_iter(saved.state.into_iter().map(|table| table.arrow))));
        }
        Ok(states)
    }
}
