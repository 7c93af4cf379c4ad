//! Makes a checkpoint of one run the beginning of another. The new run gets files of its own, so it outlives the old one.

use baton_cluster::Entry;
use baton_coordinator::{inherited_refreshes, refreshes_from};
use baton_host::in_place;
use baton_inputs::files_of_copy;
use baton_plan::Graph;
use baton_protocol::{
    Version,
    checkpoint::{CarriedBatch, FileName, Head, NewTables, RunKey},
    orders::Quote,
    provenance::Parent,
    record::RunRecord,
    refreshes::Refreshes,
    stored,
    view::Refusal,
};
use baton_submission::Submission;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use super::{LoadedRun, Offspring, out_of_reach};
use crate::Worker;

const FILES_AT_ONCE: usize = 8;

/// A head without segments, whose files are still another run's.
pub(super) struct Checkpoint {
    /// Its files of carried rows may also hold later versions.
    pub head: Head,
    holder: RunKey,
    /// For each carried table of those files: its position in the new run, unless that has no use for it.
    pub carried_to: Vec<Option<usize>>,
}

impl Checkpoint {
    pub fn new(holder: &RunRecord, graph: &Graph, head: Head) -> Self {
        Self { head, holder: holder.run.clone(), carried_to: (0..graph.carried.len()).map(Some).collect() }
    }

    /// The same for a workflow that has all tables of the `old` one, in any order, and perhaps more.
    pub fn for_tables_of(mut self, old: &Graph, new: &Graph) -> Self {
        let from = Vec::from_iter(new.state.iter().map(|table| old.state.iter().position(|it| it.name == table.name)));
        for state in &mut self.head.pending {
            *state = from.iter().map(|from| from.map_or_else(Bytes::new, |from| state[from].clone())).collect();
        }
        self.carried_to =
            old.carried.iter().map(|table| new.carried.iter().position(|it| it.name == table.name)).collect();
        self.head.new_tables = NewTables {
            state: (0..from.len()).filter(|&table| from[table].is_none()).collect(),
            carried: (0..new.carried.len()).filter(|&table| !self.carried_to.contains(&Some(table))).collect(),
        };
        self
    }

    /// What the new run takes of a file of carried rows, if anything.
    fn take_rows(&self, contents: &[u8]) -> Result<Option<Bytes>, Refusal> {
        let batches: Vec<CarriedBatch> =
            stored::decode(contents).map_err(|error| Refusal::Invalid(error.to_string()))?;
        let until_then = batches.into_iter().filter(|batch| batch.version <= self.head.version);
        let taken =
            Vec::from_iter(until_then.filter_map(|it| Some(CarriedBatch { table: self.carried_to[it.table]?, ..it })));
        Ok((!taken.is_empty()).then(|| stored::encode(&taken)))
    }
}

impl Worker {
    /// Gives the record and the submission of the `child`, once it has its own copy of the checkpoint. It runs no
    /// iteration after the `last`.
    pub(super) async fn hand_over(
        &self,
        parent: &LoadedRun,
        child: Offspring,
        (checkpoint, last): (Checkpoint, Version),
        (entry, quote): (&Entry, Quote),
    ) -> Result<(RunRecord, Submission), Refusal> {
        let Offspring { request, base, refresh, checked: (mut submission, summary, sources), .. } = child;
        let mut record = self.draft(entry, &request, quote, (&submission, summary, sources)).await?;
        record.facts.parent = Some(Parent { run: parent.record.run.id.clone(), version: base });
        // Its state is made from all that its parent has read.
        record.real_places.add(parent.record.real_places.iter());
        record.facts.sources.add(&parent.record.facts.sources);
        if parent.submission.has_topic() {
            submission.inheritance.cuts =
                self.hand_over_cuts((parent, &record.run), (base + 1, last), &refresh).await?;
        }
        if base == 0 {
            return Ok((record, submission));
        }

        let files = if checkpoint.carried_to.iter().any(Option::is_some) { &checkpoint.head.carried[..] } else { &[] };
        let take = |contents: Bytes| in_place(contents.len(), || checkpoint.take_rows(&contents));
        let carried = self.copy_files((&checkpoint.holder, &record.run), files, take).await?;
        let Head { pending, new_tables, .. } = checkpoint.head;
        let mut head = Head { version: base, carried, snapshot: Some(base), new_tables, ..Head::default() };
        if parent.submission.has_topic() {
            head.cuts = self.cuts_at(parent, base).await?;
            head.cuts.retain(|cut| !refresh.contains(&cut.input));
        }
        let (bytes, file_bytes) =
            (pending.iter().flatten().map(Bytes::len).sum(), self.parts.coordinator.tuning.file_bytes);
        if bytes <= file_bytes {
            head.pending = pending;
        } else {
            let encoded = in_place(bytes, || stored::encode(&pending));
            for chunk in encoded.chunks(file_bytes) {
                head.pending_files.push(self.keep(&record.run, encoded.slice_ref(chunk)).await?);
            }
        }
        submission.inheritance.head = Some(self.keep(&record.run, stored::encode(&head)).await?.digest);
        Ok((record, submission))
    }

    /// Gives a fork the copies of inputs that it has from its parent. The originals may have changed long ago.
    pub(super) async fn hand_over_copies(
        &self,
        parent: &LoadedRun,
        fork: &Submission,
        record: &RunRecord,
    ) -> Result<(), Refusal> {
        let from = &parent.record.run;
        for copy in Vec::from_iter(fork.inputs.iter().filter_map(|input| input.copy())) {
            let files = files_of_copy(&self.parts.store, from, copy).await.map_err(out_of_reach)?;
            self.copy_as_named((from, &record.run), files).await?;
        }
        Ok(())
    }

    /// Gives a fork the refreshes that its parent has for its versions, but for those of the inputs that it has fixed `anew`.
    pub(super) async fn hand_over_refreshes(
        &self,
        parent: &LoadedRun,
        (record, fork): (&RunRecord, &mut Submission),
        anew: &[String],
    ) -> Result<(), Refusal> {
        let (store, from, base) = (&self.parts.store, &parent.record.run, record.base_version());
        let mut recent = refreshes_from(store, &parent.record, base + 1).await.map_err(out_of_reach)?;
        let newest = recent.last().map_or(0, |newest| newest.shown.version);
        let inherited = inherited_refreshes(store, from, &parent.submission).await.map_err(out_of_reach)?;
        recent.extend(inherited.into_iter().filter(|it| it.shown.version > newest));
        recent.retain(|it| {
            (base + 1..=record.last_version()).contains(&it.shown.version) && !anew.contains(&it.shown.input)
        });
        if recent.is_empty() {
            return Ok(());
        } else if fork.inheritance.lender.is_none() {
            let files = self.parts.coordinator.files_of_refreshes(from, &recent, base).await;
            self.copy_as_named((from, &record.run), files.map_err(Refusal::Unavailable)?).await?;
        }
        let list = stored::encode(&Refreshes { earlier: None, recent });
        fork.inheritance.refreshes = Some(self.keep(&record.run, list).await?.digest);
        Ok(())
    }

    async fn copy_as_named(&self, (from, to): (&RunKey, &RunKey), files: Vec<FileName>) -> Result<(), Refusal> {
        let copy = async |file: FileName| {
            self.keep_as(to, file, self.parts.store.get(from, file).await.map_err(out_of_reach)?).await
        };
        let copies = stream::iter(Vec::from_iter(files.into_iter().map(copy))).buffer_unordered(FILES_AT_ONCE);
        self.while_it_fits(copies.try_collect()).await?
    }

    /// Gives one run what `take` leaves of these files of another.
    pub(super) async fn copy_files(
        &self,
        (from, to): (&RunKey, &RunKey),
        files: &[FileName],
        take: impl Fn(Bytes) -> Result<Option<Bytes>, Refusal>,
    ) -> Result<Vec<FileName>, Refusal> {
        let copy = async |file: FileName| {
            let began = Instant::now();
            let contents = match self.parts.store.get(from, file).await {
                Ok(contents) => contents,
                Err(missing) if file.is_irreplaceable() => return Err(out_of_reach(missing)),
                Err(missing) => return self.note_miss(from, file, began).await.and(Err(out_of_reach(missing))),
            };
            let Some(taken) = take(contents)? else { return Ok(None) };
            self.keep(to, taken).await.map(Some)
        };
        let copies = stream::iter(Vec::from_iter(files.iter().copied().map(copy))).buffered(FILES_AT_ONCE);
        Ok(self.while_it_fits(copies.try_collect::<Vec<_>>()).await??.into_iter().flatten().collect())
    }
}
