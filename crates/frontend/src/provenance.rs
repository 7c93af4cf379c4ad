//! What a run was given, from its stored submission alone. No input is looked at, and nothing is compiled.

use baton_connectors::{File, Snapshot, identity};
use baton_digest::Digest;
use baton_protocol::{
    provenance::{FileList, FixedFile, FixedInput, MAX_LISTED_FILES, Provenance},
    view::{Refusal, RunStatus},
};
use baton_submission::{PinnedInput, Submission};

use crate::{Worker, unavailable};

/// For a workflow's text and a list of files.
const ANSWER_BYTES: usize = 4 << 20;

impl Worker {
    /// See [`Provenance`]. The inputs have equal shares of the files that it may list.
    pub async fn provenance(&self, id: &str) -> Result<Provenance, Refusal> {
        self.with_submission(id, |RunStatus { id, uid, owner, submitted_at_ms, .. }, submission| {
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
                inputs: inputs.map(|((name, pinned), snapshot)| fixed_input(name, pinned, snapshot, share)).collect(),
                parent: None,
                given_state: Vec::new(),
                amendments: Vec::new(),
            }
        })
        .await
    }

    /// Some of the files of a run's inputs, after the first `offset`.
    pub async fn input_files(&self, id: &str, offset: usize) -> Result<FileList, Refusal> {
        self.with_submission(id, move |run, submission| {
            let names = submission.definition.input_names();
            let all = names.iter().zip(&submission.inputs);
            let all =
                all.flat_map(|(name, input)| input.files.iter().chain(&input.pruned).map(move |file| (name, file)));
            let files = all.clone().skip(offset).take(MAX_LISTED_FILES).map(|(name, file)| fixed_file(name, file));
            FileList { uid: run.uid, files: files.collect(), total: all.count() }
        })
        .await
    }

    async fn with_submission<T: Send + 'static>(
        &self,
        id: &str,
        describe: impl FnOnce(RunStatus, &Submission) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.existing(&entry, id).await?;
        self.reserve(id, ANSWER_BYTES).await?;
        let submission = self.parts.submissions.load(record).await.map_err(Refusal::Unavailable)?;
        let run = record.status();
        self.compute(move || describe(run, &submission)).await
    }
}

fn fixed_input(name: String, pinned: &PinnedInput, snapshot: &Snapshot, listed: usize) -> FixedInput {
    let (PinnedInput { scope, files, pruned, .. }, schema) = (pinned, snapshot.schema());
    // Two versions of a table may have the same files, with other rows deleted.
    let table = snapshot.table.as_ref().map(|table| format!("{} {}", table.id, table.version));
    FixedInput {
        path: scope.path.clone(),
        version: snapshot.table.as_ref().map(|table| table.version),
        columns: schema.fields().iter().map(|field| (field.name().clone(), field.data_type().to_string())).collect(),
        unread_columns: scope.omitted.clone(),
        rows: snapshot.rows + snapshot.pruned.rows,
        bytes: files.iter().chain(pruned).map(|file| file.bytes).sum(),
        digest: Digest::of_parts([Digest(identity(files)).to_string(), table.unwrap_or_default()]).to_string(),
        file_count: files.len() + pruned.len(),
        files: files.iter().chain(pruned).take(listed).map(|file| fixed_file(&name, file)).collect(),
        name,
    }
}

fn fixed_file(input: &str, file: &File) -> FixedFile {
    let (etag, version_id) = file.object_revision().unzip();
    FixedFile {
        input: input.into(),
        path: file.path.clone(),
        bytes: file.bytes,
        digest: Digest(identity(std::slice::from_ref(file))).to_string(),
        pruned: file.is_pruned(),
        etag: etag.map(str::to_owned),
        version_id: version_id.flatten().map(str::to_owned),
    }
}
