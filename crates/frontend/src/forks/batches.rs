//! Gives a new run the digests of the batches that its parent has read. Its coordinator compares them.

use std::collections::BTreeMap;

use baton_protocol::{
    Digest, Version,
    batch_digests::{BatchDigest, BatchDigests, Digested, FailedBatches, InheritedBatches},
    checkpoint::{FileName, RunKey, VersionOutput},
    record::RunRecord,
    stored,
    view::{Phase, Refusal},
};
use tokio::time::Instant;

use super::{LoadedRun, inherit::Heir, out_of_reach};
use crate::{Worker, unavailable};

/// About what one version takes in a file of digests.
const DIGEST_BYTES: usize = 100;

impl Worker {
    /// Those of the `first` to the `last` version, but for the streams that the heir reads as they are now. The batch on which
    /// a run has failed is for a preview alone, as a fork is the way to mend it.
    pub(super) async fn inherit_batches(
        &self,
        LoadedRun { record, submission, shape }: &LoadedRun,
        heir: &Heir<'_>,
        (first, last): (Version, Version),
    ) -> Result<Vec<InheritedBatches>, Refusal> {
        let (to, is_scratch) = (&heir.record.run, heir.record.facts.stops_after.is_some());
        let inputs = heir.graph.inputs.iter().zip(heir.graph.inputs_read());
        let needed =
            Vec::from_iter(inputs.filter(|(_, is_read)| *is_read || !is_scratch).map(|(input, _)| &input.name));
        let is_kept = |name: &String| needed.contains(&name) && !heir.descent.refresh.contains(name);
        let is_compared = |of: &Digested| match of {
            Digested::Stream { input, .. } => is_kept(input),
            Digested::All(_) => shape.inputs.iter().any(|input| input.is_stream_of_files && is_kept(&input.name)),
        };
        let kept = Vec::from_iter(shape.inputs.iter().filter(|input| input.has_own_batches && is_kept(&input.name)));
        let together = |version: Version, digest: Option<Digest>| {
            let names = Vec::from_iter(kept.iter().map(|input| input.name.as_str()));
            let contents = digest.ok_or_else(|| no_digest(version, &names, heir))?;
            let all = Digested::All(shape.inputs.iter().map(|input| input.name.clone()).collect());
            Ok::<_, Refusal>((all, BatchDigest { contents, writes: None }))
        };

        // Those that the parent has inherited, and has not come to.
        let (unsaved, mut inherited) = (record.reached_version() + 1, submission.inheritance.batches.clone());
        for batches in &mut inherited {
            batches.versions = unsaved.max(*batches.versions.start())..=last.min(*batches.versions.end());
        }
        inherited.retain(|batches| !batches.versions.is_empty() && is_compared(&batches.of));
        let files = inherited.iter().map(|batches| FileName::irreplaceable(batches.file)).collect();
        self.copy_as_named((&record.run, to), files).await?;

        let mut gathered = BTreeMap::<Digested, BatchDigests>::new();
        let streams = shape.inputs.iter().zip(&submission.inputs).filter(|(input, _)| input.is_stream_of_files);
        let streams = Vec::from_iter(streams.map(|(input, pinned)| Digested::Stream {
            input: input.name.clone(),
            omitted: pinned.scope.omitted.clone(),
        }));
        if record.phase == Phase::Failed && last == unsaved && !kept.is_empty() {
            let mut digests = Vec::new();
            if let Some(file) = record.failed_batches() {
                let read: FailedBatches = self.parts.store.load(&record.run, &[file]).await.map_err(out_of_reach)?;
                // The first batches of files are part of the submission.
                digests.extend(streams.iter().cloned().zip(read.streams).filter(|(of, _)| last > 1 && is_compared(of)));
                if kept.iter().any(|input| !input.is_stream_of_files) {
                    digests.push(together(last, Some(read.all))?);
                }
            } else {
                let is_inherited = |name: &String| {
                    inherited.iter().any(|it| matches!(&it.of, Digested::Stream { input, .. } if input == name))
                };
                if !kept.iter().all(|input| input.is_stream_of_files && (last == 1 || is_inherited(&input.name))) {
                    digests.push(together(last, None)?);
                }
            }
            gathered.extend(digests.into_iter().map(|(of, digest)| (of, [(last, digest)].into())));
        }

        let (mut from, last) = (first.max(2), last.min(record.saved_version()));
        while from <= last && streams.iter().any(is_compared) {
            for (version, output) in (from..=last).zip(self.outputs_from(record, from).await?) {
                let digests = match output.streams.is_empty() {
                    true => vec![together(version, output.batches)?],
                    false => streams.iter().cloned().zip(output.streams).collect(),
                };
                for (of, digest) in digests.into_iter().filter(|(of, _)| is_compared(of)) {
                    gathered.entry(of).or_default().insert(version, digest);
                }
                from = version + 1;
            }
            if gathered.values().any(|digests| digests.len() * DIGEST_BYTES > self.parts.coordinator.tuning.file_bytes)
            {
                inherited.extend(self.keep_digests(to, std::mem::take(&mut gathered)).await?);
            }
        }
        inherited.extend(self.keep_digests(to, gathered).await?);
        Ok(inherited)
    }

    async fn keep_digests(
        &self,
        run: &RunKey,
        all: BTreeMap<Digested, BatchDigests>,
    ) -> Result<Vec<InheritedBatches>, Refusal> {
        let mut kept = Vec::new();
        for (of, digests) in all {
            let Some((&first, &last)) = digests.keys().next().zip(digests.keys().next_back()) else { continue };
            let file = self.keep(run, stored::encode(&digests)).await?.digest;
            kept.push(InheritedBatches { of, versions: first..=last, file });
        }
        Ok(kept)
    }

    /// Those of some saved versions, beginning with this one.
    async fn outputs_from(&self, record: &RunRecord, from: Version) -> Result<Vec<VersionOutput>, Refusal> {
        let (id, mut uid) = (&record.run.id, Some(record.status().uid));
        loop {
            // A run that goes on replaces its files.
            let (began, entry) = (Instant::now(), self.parts.registry.get(id).await.map_err(unavailable)?);
            match self.versions_from(self.meant(&entry, id, &mut uid).await?, from).await? {
                Ok(outputs) => return Ok(outputs),
                Err(missing) => self.note_miss(&record.run, missing.file, began).await?,
            }
        }
    }
}

fn no_digest(version: Version, streams: &[&str], heir: &Heir<'_>) -> Refusal {
    let cause = format!("the run kept no digest of its batch {version} of `{}`", streams.join("` and `"));
    Refusal::Invalid(match heir.submission.definition.queries.as_deref() {
        // Carried tables are computed again from the batches as they were, whatever is refreshed.
        Some([]) => cause,
        _ => format!("{cause}; `--refresh {}` reads it as it is now", streams.join(" --refresh ")),
    })
}
