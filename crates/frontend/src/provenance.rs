//! What a run was given, from its stored submission alone. No input is looked at, and nothing is compiled.

use baton_connectors::{File, Snapshot, shown_digest};
use baton_coordinator::{amendments_of, refreshes_from};
use baton_protocol::{
    amendments::Amendment,
    provenance::{FileList, FixedFile, FixedInput, MAX_LISTED_FILES, Provenance, ShownAmendment},
    record::RunRecord,
    view::{Refusal, RunStatus},
};
use baton_submission::{PinnedInput, Submission};

use crate::{Worker, forks::out_of_reach, unavailable};

/// For a workflow's text and a list of files.
const ANSWER_BYTES: usize = 4 << 20;
/// Each version's are stored with its rows, which must be read for them.
const SHOWN_CUTS: u64 = 20;

impl Worker {
    /// See [`Provenance`]. The inputs have equal shares of the files that it may list.
    pub async fn provenance(&self, id: &str) -> Result<Provenance, Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.existing(&entry, id).await?;
        let amendments = amendments_of(&self.parts.store, record).await.map_err(out_of_reach)?;
        let refreshes =
            refreshes_from(&self.parts.store, record, record.base_version() + 1).await.map_err(out_of_reach)?;
        if !amendments.is_empty() || !refreshes.is_empty() {
            self.parts.registry.confirm(record).await.map_err(unavailable)?;
        }
        let has_topic = record.facts.timetable.is_some();
        let cuts = if has_topic { self.newest_cuts(record, SHOWN_CUTS).await? } else { Vec::new() };
        let offsets = self.read_offsets(record, &cuts).await?;
        self.with_submission(record, move |run, submission| {
            let amendments = shown_amendments(&amendments, &run, submission);
            let RunStatus { id, uid, owner, submitted_at_ms, parent, .. } = run;
            let (definition, share) = (&submission.definition, MAX_LISTED_FILES / submission.inputs.len().max(1));
            let inputs = definition.input_names().into_iter().zip(&submission.inputs).zip(&definition.inputs);
            Provenance {
                id,
                uid,
                owner,
                submitted_at_ms,
                workflow: definition.workflow.clone(),
                params: definition.params.clone(),
                data: definition.data.clone(),
                inputs: inputs
                    .map(|((name, pinned), snapshot)| fixed_input(name, &definition.data, pinned, snapshot, share))
                    .collect(),
                refreshes: refreshes.into_iter().map(|refresh| refresh.shown).collect(),
                parent,
                given_state: submission.inheritance.given_state.clone(),
                amendments,
                cuts,
                offsets,
            }
        })
        .await
    }

    /// Some of the files of a run's inputs, after the first `offset`.
    pub async fn input_files(&self, id: &str, offset: usize) -> Result<FileList, Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        self.with_submission(self.existing(&entry, id).await?, move |run, submission| {
            let names = submission.definition.input_names();
            let pruned = Vec::from_iter(submission.inputs.iter().map(|input| input.pruned.files()));
            let all = names.iter().zip(&submission.inputs).zip(&pruned);
            let all =
                all.flat_map(|((name, input), pruned)| input.files.iter().chain(&**pruned).map(move |it| (name, it)));
            let files = all
                .clone()
                .skip(offset)
                .take(MAX_LISTED_FILES)
                .map(|(name, file)| fixed_file(name, &submission.definition.data, file));
            FileList { uid: run.uid, files: files.collect(), total: all.count() }
        })
        .await
    }

    async fn with_submission<T: Send + 'static>(
        &self,
        record: &RunRecord,
        describe: impl FnOnce(RunStatus, &Submission) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        self.reserve(&record.run.id, ANSWER_BYTES).await?;
        let submission = self.parts.submissions.load(record).await?;
        let run = record.status();
        self.compute(move || describe(run, &submission)).await
    }
}

fn shown_amendments(all: &[Amendment], run: &RunStatus, submission: &Submission) -> Vec<ShownAmendment> {
    let last = std::collections::BTreeMap::from_iter(all.iter().map(|it| (it.version, it.table)).zip(0..));
    let show = |(position, it): (usize, &Amendment)| ShownAmendment {
        id: it.id.clone(),
        version: it.version,
        table: submission.tables.state[it.table].name.clone(),
        by: it.by.to_string(),
        at_ms: it.at_ms,
        void: run.phase.has_ended() && run.saved_version < it.version,
        replaced: last[&(it.version, it.table)] != position,
    };
    all.iter().enumerate().map(show).collect()
}

pub(crate) fn fixed_input(
    name: String,
    root: &str,
    pinned: &PinnedInput,
    snapshot: &Snapshot,
    listed: usize,
) -> FixedInput {
    let (PinnedInput { scope, files, .. }, schema) = (pinned, snapshot.schema());
    let pruned = &*pinned.pruned.files();
    FixedInput {
        path: scope.path.clone(),
        version: snapshot.table.as_ref().map(|table| table.version),
        columns: schema.fields().iter().map(|field| (field.name().clone(), field.data_type().to_string())).collect(),
        unread_columns: scope.omitted.clone(),
        rows: snapshot.rows + snapshot.pruned.rows,
        bytes: files.iter().chain(pruned).map(|file| file.bytes).sum(),
        digest: snapshot.shown_digest(root, files).to_string(),
        file_count: files.len() + pruned.len(),
        files: files.iter().chain(pruned).take(listed).map(|file| fixed_file(&name, root, file)).collect(),
        name,
    }
}

fn fixed_file(input: &str, root: &str, file: &File) -> FixedFile {
    let (etag, version_id) = file.object_revision().unzip();
    FixedFile {
        input: input.into(),
        path: file.path.clone(),
        bytes: file.bytes,
        digest: shown_digest(root, std::slice::from_ref(file)).to_string(),
        pruned: file.is_pruned(),
        etag: etag.map(str::to_owned),
        version_id: version_id.flatten().map(str::to_owned),
    }
}
