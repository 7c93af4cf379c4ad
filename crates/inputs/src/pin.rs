//! Pins an input.
//!
//! One worker lists it. That is enough in a bucket. Of a folder this worker may have
//! a partial or stale copy, or none. So a worker pins it whose view most reference machines have.
//!
//! Only the compiled workflow can tell what is read of an input, and compiling takes the input's columns. So there are two steps:
//! [`survey_input`] reads little more than footers, and [`pin_input`] prunes the input and digests what is left.

use std::collections::{BTreeMap, BTreeSet};

use baton_connectors::{File, InputError, InputSpec, Snapshot};
use baton_protocol::{Digest, copies::DURABLE_COPIES};
use baton_types::Filter;
use serde::{Deserialize, Serialize};

use crate::{
    Answer, DataRoot, Question, digests,
    references::References,
    tables::{self, TablePart},
    view::{Listing, Source, View, list},
    vote::{self, Vote},
    widening,
};

const CHANGED: &str = "it changed while it was being pinned";
pub(crate) const SENSELESS: &str = "another worker gave a senseless answer";

/// Where an input is, and what of it the run will never read.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InputScope {
    /// As the workflow gives it.
    pub path: String,
    /// The pins of its files may leave these out.
    pub omitted: Vec<String>,
    /// Whether it is a stream whose first batch too few machines have seen. That is pinned with all its columns, and most
    /// machines must confirm it before it is read.
    pub is_provisional: bool,
    /// What it has been pruned by.
    #[serde(default)]
    pub filter: Filter,
    /// Whether it is read from Kafka.
    #[serde(default)]
    pub is_topic: bool,
}

/// An input between the two steps.
pub type Surveyed = (Snapshot, InputScope, Origin);

/// Where a snapshot comes from that is about to be [pinned](pin_input).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// This worker has listed it, and all that have confirmed that see the very same files.
    Here,
    /// Machines have their own copies, or this one has none. One of them has pinned what they have compared, which its scope says.
    Copies,
    /// It is another run's, with that run's scope.
    Inherited,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Pinned {
    Input(Box<Snapshot>),
    /// `None` if it is not complete yet.
    Batch(Option<Vec<File>>),
}

/// Finds the files and the columns of an input of a submission.
pub async fn survey_input(root: DataRoot<'_>, spec: &InputSpec) -> Result<Surveyed, InputError> {
    // A root that this worker may not read is refused here, whatever others may.
    baton_connectors::is_folder(root.name)?;
    let mut source = Source { spec: spec.clone(), batch: None, omitted: Vec::new(), table: None };
    let own = list_one(root, &source).await;
    if let Ok(Some(files)) = &own.files
        && !spec.path.contains("{iteration}")
        && let Some(largest) = files.iter().filter(|file| file.may_omit_columns()).max_by_key(|file| file.bytes)
    {
        let largest = [largest.clone()];
        source.omitted = root.with(move |root| baton_connectors::omissible_columns(root, &largest)).await;
    }
    let is_folder = baton_connectors::needs_confirmation(root.name, spec);
    if is_folder && own.files == Ok(Some(Vec::new())) {
        return tables::survey(root, source).await;
    }
    let surveyed = confirm(root, &source, own).await?;
    // Others may see a table where this worker sees none.
    match is_folder && surveyed.0.table.is_some() {
        true => tables::survey(root, source).await,
        false => Ok(surveyed),
    }
}

/// Prunes a snapshot by the `spec`'s filter, and pins all of the rest but the `unread` columns.
pub async fn pin_input(
    root: DataRoot<'_>,
    spec: InputSpec,
    unread: &[String],
    (mut snapshot, scope, origin): Surveyed,
) -> Result<(Snapshot, InputScope), InputError> {
    // A fork may read any column of a stream's batches, and only digests can vouch for those in a copy.
    let is_whole = spec.path.contains("{iteration}") && origin != Origin::Inherited;
    let unread = if is_whole { &[] } else { unread };
    let more_columns = !scope.omitted.iter().all(|column| unread.contains(column));
    let wanted = InputScope { omitted: unread.into(), filter: spec.filter.clone(), ..scope.clone() };
    let mut source = Source { spec, batch: None, omitted: unread.into(), table: None };
    let is_pinned = !more_columns && wanted.filter == scope.filter;
    if source.spec.is_captured() || source.spec.is_sent() || scope.is_topic {
        return Ok((snapshot, scope));
    } else if origin == Origin::Inherited {
        if is_pinned {
            return Ok((snapshot, wanted));
        } else if !wanted.filter.implies(&scope.filter) {
            snapshot.files.iter_mut().for_each(File::unprune);
        }
        // A pin never gets narrower. A stream's scope goes on naming all that its parent has pinned.
        source.omitted.retain(|column| scope.omitted.contains(column));
    }
    if snapshot.is_table_in_folder() {
        return Ok((tables::pin(root, source, snapshot, origin).await?, wanted));
    }
    match origin {
        Origin::Inherited
            if snapshot.table.is_none() && baton_connectors::needs_confirmation(root.name, &source.spec) =>
        {
            return Ok((widening::pin(root, source, snapshot).await?, wanted));
        }
        // There are no contents to compare, and a table must keep the version that was surveyed.
        _ if origin == Origin::Inherited || snapshot.table.is_some() => {
            return Ok((narrow(root, &source, snapshot).await?, wanted));
        }
        Origin::Copies if is_pinned => return Ok((snapshot, wanted)),
        Origin::Here => match narrow(root, &source, snapshot).await {
            // A file may have been replaced meanwhile, or only this machine may fail to read it.
            Err(error) if error.is_local() && baton_connectors::needs_confirmation(root.name, &source.spec) => {}
            pinned => return Ok((pinned?, wanted)),
        },
        Origin::Copies | Origin::Inherited => {}
    }
    let (snapshot, scope, origin) = confirm(root, &source, list_one(root, &source).await).await?;
    if snapshot.table.is_some() {
        return Err(InputError::unsettled(&source.spec.path, CHANGED));
    }
    let snapshot = if origin == Origin::Here { narrow(root, &source, snapshot).await? } else { snapshot };
    Ok((snapshot, InputScope { is_provisional: scope.is_provisional, ..wanted }))
}

pub(crate) async fn confirm(root: DataRoot<'_>, source: &Source, own: Listing) -> Result<Surveyed, InputError> {
    let (path, omitted, filter) = (source.spec.path.clone(), source.omitted.clone(), source.spec.filter.clone());
    let scope = InputScope { path, omitted, filter, is_provisional: false, is_topic: source.spec.topic().is_some() };
    let spec = source.spec.clone();
    let needs_confirmation =
        source.table.is_some() || root.with(move |root| baton_connectors::needs_confirmation(root, &spec)).await;
    if !needs_confirmation && own.is_view(root) {
        return Ok((survey(root, source, own.files?.unwrap_or_default()).await?, scope, Origin::Here));
    }
    // A worker that has just started may know of only some of the others.
    root.inputs.fleet.refresh().await.map_err(|error| InputError::unsettled(&source.spec.path, error))?;
    let references = References::usual(root.inputs);
    let mut vote = Vote::new(root, &references, source.clone(), own).await;
    if !needs_confirmation {
        vote.tally = vote.tally.content_with_one();
    }
    vote::hold(root, &references, std::slice::from_mut(&mut vote)).await;
    if let (true, Ok(Some(files))) = (vote.is_shared(root), &mut vote.own.files) {
        let surveyed = match source.table {
            Some(_) => pin_listed(root, source, std::mem::take(files)).await,
            None => survey(root, source, std::mem::take(files)).await,
        };
        match surveyed {
            Err(error) if error.is_local() => {}
            surveyed => return Ok((surveyed?, scope, Origin::Here)),
        }
    }
    let (tally, is_stream) = (&vote.tally, source.spec.path.contains("{iteration}"));
    match &vote.own.files {
        _ if tally.winner().is_some() => match pin(root, &vote).await? {
            Pinned::Input(snapshot) => Ok((*snapshot, scope, Origin::Copies)),
            Pinned::Batch(_) => Err(InputError::unsettled(&source.spec.path, SENSELESS)),
        },
        Err(error) if tally.support() == 0 && (tally.is_absent() || !needs_confirmation) => Err(error.clone()),
        Err(error) if tally.support() == 0 => {
            let cause = format!("{}. On {}, {error}", vote.explain(root), root.inputs.fleet.me.name);
            Err(InputError::unsettled(&source.folder(), cause))
        }
        // A stream's run waits for its batches in any case, so it can wait for the vote on its first.
        Ok(Some(files)) if is_stream && tally.support() >= DURABLE_COPIES && tally.is_unopposed(&View::Same) => {
            let whole = Source { omitted: Vec::new(), ..source.clone() };
            let scope = InputScope { omitted: Vec::new(), is_provisional: true, ..scope };
            Ok((pin_listed(root, &whole, files.clone()).await?, scope, Origin::Copies))
        }
        _ => Err(InputError::unsettled(&source.folder(), vote.explain(root))),
    }
}

/// Has one of the winners of a `vote` that is decided pin its source.
pub(crate) async fn pin(root: DataRoot<'_>, vote: &Vote<'_>) -> Result<Pinned, InputError> {
    let (source, mut failure) = (&vote.source, None);
    // A log may grow all the time, and keeps what it had.
    if vote.tally.is_disputed() && !matches!(source.table, Some(TablePart::Log)) && !vote.still_stands(root).await {
        return Err(InputError::unsettled(&source.spec.path, CHANGED));
    }
    for (member, listing) in vote.winners(root) {
        let answer = match member.name == root.inputs.fleet.me.name {
            true => Some(pin_as_voted(root, source, listing).await),
            false => root.ask(member, Question::Pin { source: source.clone(), listing }).await,
        };
        let pinned = match answer {
            Some(Answer::Pinned(pinned)) => pinned,
            // The winners may then never have agreed at one time.
            Some(Answer::Changed) => return Err(InputError::unsettled(&source.spec.path, CHANGED)),
            _ => Err(InputError::unsettled(&source.spec.path, format!("{} did not answer", member.name))),
        };
        match pinned {
            Err(error) if error.is_local() => failure = failure.or(Some(error)),
            pinned => return pinned,
        }
    }
    Err(failure.expect("a vote that is decided has a winner"))
}

/// Pins the source as this worker sees it, if that is still the listing with which it has voted.
pub(crate) async fn pin_as_voted(root: DataRoot<'_>, source: &Source, voted: Digest) -> Answer {
    let listing = list_one(root, source).await;
    if listing.digest == voted { Answer::Pinned(complete(root, source, listing).await) } else { Answer::Changed }
}

pub(crate) async fn list_one(root: DataRoot<'_>, source: &Source) -> Listing {
    list(root, std::slice::from_ref(source)).await.pop().expect("each source has a listing")
}

async fn complete(root: DataRoot<'_>, source: &Source, listing: Listing) -> Result<Pinned, InputError> {
    let Some(listed) = listing.files? else { return Ok(Pinned::Batch(None)) };
    Ok(match source.batch {
        Some(_) => Pinned::Batch(Some(digests::digest(root, listed, &source.omitted).await?)),
        None => Pinned::Input(pin_listed(root, source, listed).await?.into()),
    })
}

/// Both steps at once, or of a table the one that is voted on.
pub(crate) async fn pin_listed(root: DataRoot<'_>, source: &Source, listed: Vec<File>) -> Result<Snapshot, InputError> {
    match &source.table {
        None => narrow(root, source, survey(root, source, listed).await?).await,
        Some(TablePart::Log) => survey(root, source, listed).await,
        Some(TablePart::Files(snapshot)) => narrow(root, source, Snapshot::clone(snapshot)).await,
    }
}

async fn survey(root: DataRoot<'_>, source: &Source, mut files: Vec<File>) -> Result<Snapshot, InputError> {
    if files.iter().any(File::needs_early_digest) {
        files = digests::digest(root, files, &[]).await?;
    }
    let spec = InputSpec { filter: Filter::ALWAYS, ..source.spec.clone() };
    match root.with(move |root| baton_connectors::survey(root, &spec, files)).await {
        Err(InputError::Changed { path, .. }) => Err(InputError::unsettled(&path, CHANGED)),
        surveyed => surveyed,
    }
}

/// Prunes the snapshot, and pins whatever the source reads of it and its files' own pins lack.
pub(crate) async fn narrow(
    root: DataRoot<'_>,
    source: &Source,
    mut snapshot: Snapshot,
) -> Result<Snapshot, InputError> {
    let omitted = if snapshot.stores_columns_by_name() { &source.omitted[..] } else { &[] };
    let (schema, unread) = (snapshot.schema(), BTreeSet::from_iter(omitted));
    let names = schema.fields().iter().map(|field| field.name());
    let columns = Vec::from_iter(names.filter(|name| !unread.contains(name)).cloned());
    let (spec, read, is_table) = (source.spec.clone(), columns.clone(), source.table.is_some());
    let prune = move |root: &str| {
        baton_connectors::prune_and_pin(root, &spec, &mut snapshot)?;
        let unpin = |file: &mut File| file.unpin_if_too_narrow(&read).transpose();
        let earlier: Vec<_> = snapshot.files.iter_mut().filter_map(unpin).collect::<Result<_, _>>()?;
        let listed = match is_table {
            true => baton_connectors::list_logged(root, &snapshot.files)?,
            false => std::mem::take(&mut snapshot.files),
        };
        Ok::<_, InputError>((snapshot, listed, earlier))
    };
    let (snapshot, listed, earlier) = root.with(prune).await?;
    let files = digests::digest(root, listed, omitted).await?;
    let name = move |_: &str| {
        let mut files = if is_table { snapshot.logged_with(files) } else { files };
        let earlier = BTreeMap::from_iter(earlier.iter().map(|file| (&file.path, file)));
        for file in &mut files {
            earlier.get(&file.path).map_or(Ok(()), |earlier| file.check_against(earlier))?;
            file.note_pinned(&columns);
        }
        Ok(snapshot.with_files(files))
    };
    root.with(name).await
}
