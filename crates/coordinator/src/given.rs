//! What a run was given that no iteration of its own has made: the checkpoint that a fork begins with, and amendments.
//!
//! None of that can be computed again, so an epoch waits for as long as no copy is in reach.

use baton_protocol::{
    Version,
    amendments::{Amendment, Amendments},
    checkpoint::{FileName, Head},
    reasons::{Code, Reason},
    record::RunRecord,
    turns::AnsweredRows,
};
use baton_store::{Missing, Store};
use baton_submission::Submission;
use bytes::Bytes;

use crate::{refresh, replay::load_head, turns};

/// The amendments that an epoch applies, in order, each with its rows.
#[derive(Default)]
pub(crate) struct Replacements(Vec<(Amendment, Bytes)>);

impl Replacements {
    /// Those of `all` the run's amendments that are for versions `after` this one.
    pub async fn load(store: &Store, record: &RunRecord, all: &[Amendment], after: Version) -> Result<Self, Missing> {
        let mut loaded = Vec::new();
        for amendment in all.iter().filter(|amendment| amendment.version > after) {
            loaded.push((amendment.clone(), store.get(&record.run, FileName::irreplaceable(amendment.rows)).await?));
        }
        Ok(Self(loaded))
    }

    /// Puts their rows into a version of the state. That may have been done before.
    pub fn apply(&self, version: Version, state: &mut [Bytes]) {
        for (amendment, rows) in self.0.iter().filter(|(amendment, _)| amendment.version == version) {
            state[amendment.table] = rows.clone();
        }
    }
}

/// All of a run's amendments, the oldest first.
pub async fn amendments_of(store: &Store, record: &RunRecord) -> Result<Vec<Amendment>, Missing> {
    Ok(amendment_lists(store, record).await?.into_iter().rev().flat_map(|list| list.recent).collect())
}

/// The earliest version among the amendments that `record` has beyond the `known` ones. It is 0 if those are not its first.
pub(crate) async fn first_amended(store: &Store, record: &RunRecord, known: &Amendments) -> Result<Version, Missing> {
    let (mut list, mut added) = (record.amendments.clone(), Vec::new());
    while list.earlier != known.earlier {
        let Some(file) = list.earlier else { return Ok(0) };
        added.append(&mut list.recent);
        list = store.load(&record.run, &[FileName::irreplaceable(file)]).await?;
    }
    let Some(rest) = list.recent.strip_prefix(&known.recent[..]) else { return Ok(0) };
    Ok(added.iter().chain(rest).map(|amendment| amendment.version).min().unwrap_or(Version::MAX))
}

/// The record's own list, and then those in files.
async fn amendment_lists(store: &Store, record: &RunRecord) -> Result<Vec<Amendments>, Missing> {
    let mut lists = vec![record.amendments.clone()];
    while let Some(file) = lists.last().and_then(|list| list.earlier) {
        lists.push(store.load(&record.run, &[FileName::irreplaceable(file)]).await?);
    }
    Ok(lists)
}

/// The files of all that a run was given, and of the copies of its inputs. The `submission` is that of its oldest checkpoint.
pub async fn given_files(store: &Store, record: &RunRecord, submission: &Submission) -> Result<Vec<FileName>, Missing> {
    let mut files = Vec::new();
    for Amendments { earlier, recent } in amendment_lists(store, record).await? {
        files.extend(recent.iter().map(|amendment| amendment.rows).chain(earlier).map(FileName::irreplaceable));
    }
    files.extend(turns::files(store, record).await?);
    files.extend(refresh::lists(store, record, record.base_version()).await?.into_iter().map(|(file, _)| file));
    files.extend(submission.inheritance.refreshes.map(FileName::irreplaceable));
    if let Some(head) = first_head(record, submission) {
        files.extend(store.files_of(&record.run, head).await?);
    }
    files.extend(submission.inheritance.cuts.iter().map(|(_, file)| FileName::irreplaceable(*file)));
    files.extend(submission.inheritance.batches.iter().map(|batches| FileName::irreplaceable(batches.file)));
    for copy in Vec::from_iter(submission.inputs.iter().filter_map(|input| input.copy())) {
        files.extend(baton_inputs::files_of_copy(store, &record.run, copy).await?);
    }
    Ok(files)
}

/// The back edge of the run's checkpoint `head`, as its next epoch will see it: with a client's answer, and then the amendments.
pub async fn amended_back_edge(store: &Store, record: &RunRecord, head: &Head) -> Result<Vec<Vec<Bytes>>, Missing> {
    let replacements = Replacements::load(store, record, &amendments_of(store, record).await?, head.version).await?;
    let mut states = head.pending.clone();
    let answers = turns::answers_from(store, record, head.version).await?;
    if let Some((answer, state)) = answers.first().filter(|it| it.iteration == head.version).zip(states.first_mut()) {
        store.load::<AnsweredRows>(&record.run, &[answer.file()]).await?.apply(state);
    }
    (head.version + 1..).zip(&mut states).for_each(|(version, state)| replacements.apply(version, state));
    Ok(states)
}

/// The checkpoint before the run's oldest version.
pub async fn first_checkpoint(store: &Store, record: &RunRecord, submission: &Submission) -> Result<Head, Missing> {
    match first_head(record, submission) {
        Some(head) => load_head(store, record, head).await,
        None => Ok(Head::default()),
    }
}

fn first_head(record: &RunRecord, submission: &Submission) -> Option<FileName> {
    record.oldest.map(|oldest| oldest.head).or(submission.inheritance.head.map(FileName::irreplaceable))
}

/// The reason of a run that waits for a file which cannot be computed again. `what` ends with its verb.
pub(crate) fn lacks_file(what: &str, missing: &Missing) -> Reason {
    Reason::new(Code::FileOutOfReach, format!("the run lacks a file: {what} out of reach ({missing})"))
}
