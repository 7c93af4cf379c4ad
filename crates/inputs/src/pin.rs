//! Pins an input.
//!
//! One worker lists it. That is enough in a bucket, and for a table with a log. Of a plain folder this worker may have
//! a partial or stale copy, or none. So a worker pins it whose view most reference machines have.

use baton_connectors::{File, InputError, InputSpec, Snapshot};
use baton_protocol::{Digest, copies::DURABLE_COPIES};
use serde::{Deserialize, Serialize};

use crate::{
    Answer, DataRoot, Question, digests,
    references::References,
    view::{Listing, Source, View, list},
    vote::{self, Vote},
};

const CHANGED: &str = "it changed while it was being pinned";
pub(crate) const SENSELESS: &str = "another worker gave a senseless answer";

/// Where an input is, and which of its columns the run will never read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputScope {
    /// As the workflow gives it.
    pub path: String,
    /// The pins of its files may leave these out.
    pub omitted: Vec<String>,
    /// Whether it is a stream whose first batch too few machines have seen. That is pinned with all its columns, and most
    /// machines must confirm it before it is read.
    pub is_provisional: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Pinned {
    Input(Box<Snapshot>),
    /// `None` if it is not complete yet.
    Batch(Option<Vec<File>>),
}

/// Pins an input of a submission. If its files are large, columns are left out unless they `may_be_read`. The
/// scope has those that were.
pub async fn pin_input(
    root: DataRoot<'_>,
    spec: &InputSpec,
    may_be_read: impl Fn(&str) -> bool,
) -> Result<(Snapshot, InputScope), InputError> {
    // A root that this worker may not read is refused here, whatever others may.
    baton_connectors::is_folder(root.name)?;
    let mut source = Source { spec: spec.clone(), batch: None, omitted: Vec::new() };
    let own = list_one(root, &source).await;
    if let Ok(Some(files)) = &own.files
        && files.iter().any(File::may_omit_columns)
    {
        let files = files.clone();
        source.omitted = root.with(move |root| baton_connectors::omissible_columns(root, &files)).await;
        source.omitted.retain(|column| !may_be_read(column));
    }
    let (pinned, is_provisional) = confirm_and_pin(root, &mut source, own).await?;
    let Pinned::Input(snapshot) = pinned else { return Err(InputError::unsettled(&spec.path, SENSELESS)) };
    Ok((*snapshot, InputScope { path: source.spec.path, omitted: source.omitted, is_provisional }))
}

/// Also gives whether the pin is [provisional](InputScope::is_provisional).
async fn confirm_and_pin(root: DataRoot<'_>, source: &mut Source, own: Listing) -> Result<(Pinned, bool), InputError> {
    let spec = source.spec.clone();
    let needs_confirmation = root.with(move |root| baton_connectors::needs_confirmation(root, &spec)).await;
    if !needs_confirmation && own.is_view(root) {
        return Ok((complete(root, source, own).await?, false));
    }
    // A worker that has just started may know of only some of the others.
    root.inputs.fleet.refresh().await.map_err(|error| InputError::unsettled(&source.spec.path, error))?;
    let references = References::new(root.inputs, &[]);
    let mut vote = Vote::new(root, &references, source.clone(), own).await;
    if !needs_confirmation {
        vote.tally = vote.tally.content_with_one();
    }
    vote::hold(root, &references, std::slice::from_mut(&mut vote)).await;
    let (tally, is_stream) = (&vote.tally, source.spec.path.contains("{iteration}"));
    match &vote.own.files {
        _ if tally.winner().is_some() => Ok((pin(root, &vote).await?, false)),
        Err(error) if tally.support() == 0 && (tally.is_absent() || !needs_confirmation) => Err(error.clone()),
        Err(error) if tally.support() == 0 => {
            let cause = format!("{}. On {}, {error}", vote.explain(root), root.inputs.fleet.me.name);
            Err(InputError::unsettled(&source.folder(), cause))
        }
        // A stream's run waits for its batches in any case, so it can wait for the vote on its first.
        Ok(_) if is_stream && tally.support() >= DURABLE_COPIES && tally.is_unopposed(&View::Same) => {
            source.omitted.clear();
            Ok((complete(root, source, vote.own).await?, true))
        }
        _ => Err(InputError::unsettled(&source.folder(), vote.explain(root))),
    }
}

/// Has one of the winners of a `vote` that is decided pin its source.
pub(crate) async fn pin(root: DataRoot<'_>, vote: &Vote<'_>) -> Result<Pinned, InputError> {
    let (source, mut failure) = (&vote.source, None);
    for (member, listing) in vote.winners(root) {
        let answer = match member.name == root.inputs.fleet.me.name {
            true => Some(pin_as_voted(root, source, listing).await),
            false => root.ask(member, Question::Pin(source.clone(), listing)).await,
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

async fn list_one(root: DataRoot<'_>, source: &Source) -> Listing {
    list(root, std::slice::from_ref(source)).await.pop().expect("each source has a listing")
}

async fn complete(root: DataRoot<'_>, source: &Source, listing: Listing) -> Result<Pinned, InputError> {
    let Some(listed) = listing.files? else { return Ok(Pinned::Batch(None)) };
    let files = digests::digest(root, listed, &source.omitted).await?;
    if source.batch.is_some() {
        return Ok(Pinned::Batch(Some(files)));
    }
    let spec = source.spec.clone();
    match root.with(move |root| baton_connectors::survey(root, &spec, files)).await {
        Err(InputError::Changed { path, .. }) => Err(InputError::unsettled(&path, CHANGED)),
        surveyed => surveyed.map(|snapshot| Pinned::Input(snapshot.into())),
    }
}
