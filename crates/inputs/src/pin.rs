//! Pins an input, or a stream's batch, as most machines see it.
//!
//! This worker's mount may be missing, or its copy partial or stale. So it compares its listing with two other
//! machines', and goes on as soon as one agrees. If none does, it asks more, and a worker of the largest group that
//! agrees does the pinning. A machine that sees nothing has no vote, and one vote is never enough unless the fleet has
//! only one machine. A slow machine is waited for, so no timer decides what the input is.

use std::{collections::BTreeSet, time::Duration};

use baton_cluster::machines;
use baton_connectors::{File, InputError, Snapshot};
use baton_protocol::{Digest, Version, codec, copies::Member};
use baton_store::LocalStores;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Answer, DataRoot, Question, digests};

pub(crate) const FIRST_VOTERS: usize = 2;
const MOST_VOTERS: usize = 8;
/// If no vote comes for so long, more machines are asked.
pub(crate) const VOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// How soon a batch that only one machine sees is looked for again.
const RETRY_GAP: Duration = Duration::from_millis(100);

/// An input as the workflow names it, and which batch of it unless it is being submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Source {
    path: String,
    batch: Option<Version>,
    /// The columns that need not be pinned.
    omitted: Vec<String>,
}

/// Where an input is, and which of its columns the run will never read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputScope {
    /// As the workflow gives it.
    pub path: String,
    /// The pins of its files may leave these out.
    pub omitted: Vec<String>,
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
    /// It could not look just now.
    Unknown,
    /// What the asker sees: the very same files, as on shared storage, or the same reason to refuse them.
    Same,
    /// A copy of its own, with this digest of the names and contents.
    Files(Digest),
    Refused(InputError),
}

/// Whether to ask others about a batch that this worker does not see yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asking {
    /// Ask them in any case, as this worker's mount may be missing or stale.
    Always,
    /// Ask them only once this worker sees the batch.
    OnceSeenHere,
}

pub(crate) type Listing = Result<Option<Vec<File>>, InputError>;

/// Pins an input of a submission. If its files are large, columns are left out unless they `may_be_read`. Gives those
/// that were.
pub async fn pin_input(
    root: DataRoot<'_>,
    path: &str,
    may_be_read: impl Fn(&str) -> bool,
) -> Result<(Snapshot, Vec<String>), InputError> {
    // A root that this worker may not read is refused here, whatever others may.
    let is_folder = baton_connectors::is_folder(root.name)?;
    let mut source = Source { path: path.into(), batch: None, omitted: Vec::new() };
    let own = list(root, &source).await;
    if let Ok(Some(files)) = &own
        && files.iter().any(File::may_omit_columns)
    {
        let files = files.clone();
        source.omitted = root.with(move |root| baton_connectors::omissible_columns(root, &files)).await;
        source.omitted.retain(|column| !may_be_read(column));
    }
    let members = match root.inputs.fleet.known() {
        _ if !is_folder && has_vote(root, &own) => Default::default(),
        known if has_vote(root, &own) && machines(&*known) > FIRST_VOTERS => known,
        // A worker that has just started, as one without its mount often has, may know of no others yet.
        _ => root.inputs.fleet.refresh().await.map_err(|error| InputError::unsettled(path, error))?,
    };
    match pin(root, &source, own, &voters(root, &[&members])).await? {
        Some(Pinned::Input(snapshot)) => Ok((snapshot, source.omitted)),
        None => Err(InputError::unsettled(
            path,
            "too few workers: two machines must see the same files there, and only one has answered that it sees any",
        )),
        Some(Pinned::Batch(_)) => Err(InputError::unsettled(path, "another worker gave a senseless answer")),
    }
}

/// Pins a stream's batch, or gives `None` if it is not complete yet. The `worker_group` are asked first.
pub(crate) async fn pin_batch(
    root: DataRoot<'_>,
    worker_group: &[Member],
    InputScope { path, omitted }: &InputScope,
    version: Version,
    asking: Asking,
) -> Result<Option<Vec<File>>, InputError> {
    let source = Source { path: path.into(), batch: Some(version), omitted: omitted.clone() };
    let is_bucket = baton_connectors::is_folder(root.name) == Ok(false);
    loop {
        let (own, fleet) = (list(root, &source).await, root.inputs.fleet.known());
        let asks = !is_bucket && (asking == Asking::Always || own != Ok(None));
        let voters = if asks { voters(root, &[worker_group, &fleet]) } else { Vec::new() };
        match pin(root, &source, own, &voters).await? {
            Some(Pinned::Batch(files)) => return Ok(files),
            Some(Pinned::Input(_)) => {
                return Err(InputError::unsettled(path, "another worker gave a senseless answer"));
            }
            None => sleep(RETRY_GAP).await,
        }
    }
}

/// Gives `None` if only one machine sees anything.
async fn pin(
    root: DataRoot<'_>,
    source: &Source,
    own: Listing,
    voters: &[&Member],
) -> Result<Option<Pinned>, InputError> {
    let mut failure = None;
    for member in majority(root, source, &own, voters).await? {
        let pinned = match member.name == root.inputs.fleet.me.name {
            true => complete(root, source, own.clone()).await,
            false => match root.ask(member, Question::Pin(source.clone())).await {
                Some(Answer::Pinned(pinned)) => pinned,
                _ => Err(InputError::unsettled(&source.path, format!("{} did not answer", member.name))),
            },
        };
        match pinned {
            Err(error) if error.is_local() => failure = failure.or(Some(error)),
            pinned => return pinned.map(Some),
        }
    }
    failure.map_or(Ok(None), Err)
}

/// The largest group of workers that see the same; this worker, if no one sees anything; or none, if only one does.
async fn majority<'a>(
    root: DataRoot<'a>,
    source: &Source,
    own: &Listing,
    voters: &[&'a Member],
) -> Result<Vec<&'a Member>, InputError> {
    let me = &root.inputs.fleet.me;
    let question = Question::View(source.clone(), Digest::of(&codec::encode(own)));
    let ask = |&voter: &&'a Member| {
        let question = question.clone();
        async move { (voter, root.ask(voter, question).await) }
    };
    let mut groups = Vec::from_iter(has_vote(root, own).then(|| (View::Same, vec![me])));
    let (mut own_view, mut silent) = (None, 0);
    let (first, mut more) = voters.split_at(voters.len().min(FIRST_VOTERS));
    let mut votes = FuturesUnordered::from_iter(first.iter().map(ask));
    loop {
        let Ok(Some((voter, answer))) = timeout(VOTE_TIMEOUT, votes.next()).await else {
            // The batch is simply not there yet, and the next look asks other machines.
            let is_early = groups.is_empty() && *own == Ok(None);
            let size = |place: usize| groups.get(place).map_or(0, |(_, group)| group.len());
            if is_early || (more.is_empty() && (votes.is_empty() || size(0) > size(1).max(1))) {
                break;
            }
            votes.extend(std::mem::take(&mut more).iter().map(ask));
            continue;
        };
        let mut view = match answer {
            Some(Answer::View(view)) if view != View::Unknown => view,
            _ => {
                silent += 1;
                continue;
            }
        };
        if matches!(view, View::Files(_)) && own_view.is_none() {
            own_view = Some(view_of(root, source, own.clone()).await);
        }
        if own_view.as_ref() == Some(&view) && view != View::Nothing {
            view = View::Same;
        }
        match groups.iter_mut().find(|(seen, _)| *seen == view) {
            Some((_, group)) => group.push(voter),
            None if view == View::Nothing => {}
            None => groups.push((view, vec![voter])),
        }
        groups.sort_by_key(|(_, group)| std::cmp::Reverse(group.len()));
        if matches!(&groups[..], [(_, group)] if group.len() > 1) {
            break;
        }
    }
    match &groups[..] {
        [] if source.batch.is_none() && silent > voters.len() / 2 => {
            let cause = own.as_ref().err().map_or(String::new(), ToString::to_string);
            Err(InputError::unsettled(
                &source.path,
                format!("most machines do not answer, and on {}, {cause}", me.name),
            ))
        }
        [] => Ok(vec![me]),
        [(_, lone)] if lone.len() == 1 && !voters.is_empty() => Ok(Vec::new()),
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

/// One worker of each of several other machines, chosen at random, from the earlier lists first. Those that have lately
/// been silent come later, and last those that drain, as many may have been switched off.
pub(crate) fn voters<'a>(root: DataRoot<'_>, lists: &[&'a [Member]]) -> Vec<&'a Member> {
    let (fleet, turn) = (&root.inputs.fleet, root.inputs.host.runtime.random() as usize);
    let rotated = |list: &&'a [Member]| list.iter().cycle().skip(turn % list.len().max(1)).take(list.len());
    let mut voters = Vec::from_iter(lists.iter().flat_map(rotated).filter(|member| !member.gone));
    voters.sort_by_cached_key(|member| (member.draining, fleet.is_suspect(member)));
    let mut machines = BTreeSet::from([&fleet.me.machine]);
    voters.into_iter().filter(|member| machines.insert(&member.machine)).take(MOST_VOTERS).collect()
}

/// This worker's vote, for an asker whose listing has that digest.
pub(crate) async fn view(root: DataRoot<'_>, source: &Source, listing: Digest) -> View {
    match list(root, source).await {
        own if has_vote(root, &own) && Digest::of(&codec::encode(&own)) == listing => View::Same,
        own => view_of(root, source, own).await,
    }
}

fn has_vote(root: DataRoot<'_>, listing: &Listing) -> bool {
    match listing {
        Ok(files) => files.is_some(),
        Err(error) => !error.is_local() && baton_connectors::is_folder(root.name).is_ok(),
    }
}

async fn view_of(root: DataRoot<'_>, source: &Source, listing: Listing) -> View {
    let of_files = |files: Vec<File>| View::Files(Digest(baton_connectors::identity(&files)));
    match listing {
        Ok(Some(files)) => digests::digest(root, files, &source.omitted, true).await.map_or(View::Unknown, of_files),
        Err(error) if error.is_transient() => View::Unknown,
        Err(ref error) if has_vote(root, &listing) => View::Refused(error.clone()),
        Ok(None) | Err(_) => View::Nothing,
    }
}

/// Pins the source as this worker sees it.
pub(crate) async fn pin_alone(root: DataRoot<'_>, source: &Source) -> Result<Pinned, InputError> {
    complete(root, source, list(root, source).await).await
}

async fn list(root: DataRoot<'_>, source: &Source) -> Listing {
    let Source { path, batch, .. } = source.clone();
    root.with(move |root| match batch {
        Some(version) => baton_connectors::list_batch(root, &path, version),
        None => baton_connectors::list(root, &path).map(Some),
    })
    .await
}

async fn complete(root: DataRoot<'_>, source: &Source, listing: Listing) -> Result<Pinned, InputError> {
    let Some(listed) = listing? else { return Ok(Pinned::Batch(None)) };
    let files = digests::digest(root, listed, &source.omitted, source.batch.is_none()).await?;
    if source.batch.is_some() {
        return Ok(Pinned::Batch(Some(files)));
    }
    let path = source.path.clone();
    match root.with(move |root| baton_connectors::survey(root, &path, files)).await {
        Err(InputError::Changed { path, .. }) => {
            root.inputs.digests.forget(root.name, &path);
            Err(InputError::unsettled(&path, "it changed while it was being pinned"))
        }
        surveyed => surveyed.map(Pinned::Input),
    }
}
