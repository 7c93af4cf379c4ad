//! Pins an input, or a stream's batch, as most machines see it.
//!
//! This worker's mount may be missing, or its copy partial or stale. So it compares its listing with two other
//! machines', and goes on as soon as one agrees. If none does, it asks more, and a worker of the largest group that
//! agrees does the pinning. A machine that sees nothing has no vote.

use std::{collections::BTreeSet, time::Duration};

use baton_connectors::{File, InputError, Snapshot};
use baton_protocol::{Digest, Version, codec, copies::Member};
use baton_store::Shelves;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Answer, DataRoot, Question, digests};
use crate::cluster::machines;

const FIRST_VOTERS: usize = 2;
const MOST_VOTERS: usize = 8;
/// A machine that takes longer has no vote.
const VOTE_PATIENCE: Duration = Duration::from_secs(2);

/// An input as the workflow names it, and which batch of it unless it is being submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Source {
    path: String,
    batch: Option<Version>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Pinned {
    Input(Snapshot),
    /// `None` if it is not complete yet.
    Batch(Option<Vec<File>>),
}

/// What one machine sees of a source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum View {
    Nothing,
    /// What the asker sees: the very same files, as on shared storage, or the same reason to refuse them.
    Same,
    /// A copy of its own, with this digest of the names and sizes, and of the contents too if they are small.
    Files(Digest),
    Refused(InputError),
}

/// Whether to ask others about a batch that this worker does not see yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Asking {
    Always,
    OnceSeenHere,
}

type Listing = Result<Option<Vec<File>>, InputError>;

/// Pins an input of a submission.
pub(crate) async fn pin_input(root: DataRoot<'_>, path: &str) -> Result<Snapshot, InputError> {
    // A root that this worker may not read is refused here, whatever others may.
    let is_folder = baton_connectors::is_folder(root.name)?;
    let source = Source { path: path.into(), batch: None };
    let own = list(root, &source).await;
    let members = match root.node.fleet.known() {
        _ if !is_folder && has_vote(root, &own) => Default::default(),
        known if has_vote(root, &own) && machines(&*known) > FIRST_VOTERS => known,
        // A worker that has just started, as one without its mount often has, may know of no others yet.
        _ => root.node.fleet.refresh().await.map_err(|error| InputError::unsettled(path, error))?,
    };
    match pin(root, &source, own, &members).await? {
        Pinned::Input(snapshot) => Ok(snapshot),
        Pinned::Batch(_) => Err(InputError::unsettled(path, "another worker gave a senseless answer")),
    }
}

/// Pins a stream's batch, or gives `None` if it is not complete yet. The `crew` are the workers to compare with.
pub(crate) async fn pin_batch(
    root: DataRoot<'_>,
    crew: &[Member],
    path: &str,
    version: Version,
    asking: Asking,
) -> Result<Option<Vec<File>>, InputError> {
    let source = Source { path: path.into(), batch: Some(version) };
    let own = list(root, &source).await;
    let is_bucket = baton_connectors::is_folder(root.name) == Ok(false);
    let asks = !is_bucket && (asking == Asking::Always || own != Ok(None));
    match pin(root, &source, own, if asks { crew } else { &[] }).await? {
        Pinned::Batch(files) => Ok(files),
        Pinned::Input(_) => Err(InputError::unsettled(path, "another worker gave a senseless answer")),
    }
}

async fn pin(root: DataRoot<'_>, source: &Source, own: Listing, members: &[Member]) -> Result<Pinned, InputError> {
    let mut failure = None;
    for member in majority(root, source, &own, members).await? {
        let pinned = match member.name == root.node.config.name {
            true => complete(root, source, own.clone()).await,
            false => match root.ask(member, Question::Pin(source.clone())).await {
                Some(Answer::Pinned(pinned)) => pinned,
                _ => Err(InputError::unsettled(&source.path, format!("{} did not answer", member.name))),
            },
        };
        match pinned {
            Err(error) if error.is_local() => failure = failure.or(Some(error)),
            pinned => return pinned,
        }
    }
    Err(failure.expect("a majority has a member"))
}

/// The largest group of workers that see the same; or this worker, if no one sees anything.
async fn majority<'a>(
    root: DataRoot<'a>,
    source: &Source,
    own: &Listing,
    members: &'a [Member],
) -> Result<Vec<&'a Member>, InputError> {
    let (me, voters) = (&root.node.fleet.me, voters(root, members));
    let question = Question::View(source.clone(), Digest::of(&codec::encode(own)));
    let mut groups = Vec::from_iter(has_vote(root, own).then(|| (View::Same, vec![me])));
    let (mut own_view, mut silent) = (None, 0);
    let (first, more) = voters.split_at(voters.len().min(FIRST_VOTERS));
    for voters in [first, more] {
        let mut votes = FuturesUnordered::new();
        for &voter in voters {
            let question = question.clone();
            votes.push(async move { (voter, timeout(VOTE_PATIENCE, root.ask(voter, question)).await) });
        }
        while let Some((voter, answer)) = votes.next().await {
            let Ok(Some(Answer::View(mut view))) = answer else {
                silent += 1;
                continue;
            };
            if matches!(view, View::Files(_)) && own_view.is_none() {
                own_view = Some(view_of(root, own.clone()).await);
            }
            if own_view.as_ref() == Some(&view) && view != View::Nothing {
                view = View::Same;
            }
            match groups.iter_mut().find(|(seen, _)| *seen == view) {
                Some((_, group)) => group.push(voter),
                None if view == View::Nothing => {}
                None => groups.push((view, vec![voter])),
            }
            if let [(_, group)] = &groups[..]
                && group.len() > 1
            {
                return Ok(group.clone());
            }
        }
        // The batch is simply not there yet, and the next look asks other machines.
        if groups.is_empty() && *own == Ok(None) {
            break;
        }
    }
    groups.sort_by_key(|(_, group)| std::cmp::Reverse(group.len()));
    match &groups[..] {
        [] if source.batch.is_none() && silent > voters.len() / 2 => {
            let cause = own.as_ref().err().map_or(String::new(), ToString::to_string);
            Err(InputError::unsettled(
                &source.path,
                format!("most machines do not answer, and on {}, {cause}", me.name),
            ))
        }
        [] => Ok(vec![me]),
        [(_, one), (_, other), ..] if one.len() == other.len() => {
            let path = source.path.replace("{iteration}", &source.batch.unwrap_or(1).to_string());
            Err(InputError::unsettled(
                &path,
                format!("{} and {} see different files there", one[0].name, other[0].name),
            ))
        }
        [(_, largest), ..] => Ok(largest.clone()),
    }
}

/// One worker of each of several other machines, chosen at random. Those that have lately been silent come last.
fn voters<'a>(root: DataRoot<'_>, members: &'a [Member]) -> Vec<&'a Member> {
    let (fleet, mut voters) = (&root.node.fleet, Vec::from_iter(members));
    voters.rotate_left(root.node.host.runtime.random() as usize % members.len().max(1));
    voters.sort_by_cached_key(|member| fleet.is_suspect(member));
    let mut machines = BTreeSet::from([&fleet.me.machine]);
    voters.into_iter().filter(|member| machines.insert(&member.machine)).take(MOST_VOTERS).collect()
}

/// This worker's vote, for an asker whose listing has that digest.
pub(super) async fn view(root: DataRoot<'_>, source: &Source, listing: Digest) -> View {
    match list(root, source).await {
        own if has_vote(root, &own) && Digest::of(&codec::encode(&own)) == listing => View::Same,
        own => view_of(root, own).await,
    }
}

fn has_vote(root: DataRoot<'_>, listing: &Listing) -> bool {
    match listing {
        Ok(files) => files.is_some(),
        Err(error) => !error.is_local() && baton_connectors::is_folder(root.name).is_ok(),
    }
}

async fn view_of(root: DataRoot<'_>, listing: Listing) -> View {
    let of_files = |files: Vec<File>| View::Files(Digest(baton_connectors::identity(&files)));
    match listing {
        Ok(Some(files)) if digests::is_small(&files) => {
            digests::digest(root, files, false).await.map_or(View::Nothing, of_files)
        }
        Ok(Some(files)) => of_files(files),
        Err(ref error) if has_vote(root, &listing) => View::Refused(error.clone()),
        Ok(None) | Err(_) => View::Nothing,
    }
}

/// Pins the source as this worker sees it.
pub(super) async fn pin_alone(root: DataRoot<'_>, source: &Source) -> Result<Pinned, InputError> {
    complete(root, source, list(root, source).await).await
}

async fn list(root: DataRoot<'_>, source: &Source) -> Listing {
    let Source { path, batch } = source.clone();
    root.with(move |root| match batch {
        Some(version) => baton_connectors::list_batch(root, &path, version),
        None => baton_connectors::list(root, &path).map(Some),
    })
    .await
}

async fn complete(root: DataRoot<'_>, source: &Source, listing: Listing) -> Result<Pinned, InputError> {
    let Some(listed) = listing? else { return Ok(Pinned::Batch(None)) };
    let files = digests::digest(root, listed, source.batch.is_none()).await?;
    if source.batch.is_some() {
        return Ok(Pinned::Batch(Some(files)));
    }
    let path = source.path.clone();
    match root.with(move |root| baton_connectors::survey(root, &path, files)).await {
        Err(InputError::Changed { path, .. }) => {
            root.node.digests.forget(root.name, &path);
            Err(InputError::unsettled(&path, "it changed while it was being pinned"))
        }
        surveyed => surveyed.map(Pinned::Input),
    }
}
