//! Pins the batches that all of a run's streams have for one version, by the rule of [`pin`](crate::pin).

use std::time::Duration;

use baton_connectors::{File, InputError, ListedBytes};
use baton_protocol::{Version, copies::Member};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::{
    DataRoot, InputScope, digests,
    pin::{Pinned, SENSELESS, pin},
    references::References,
    tally::Lack,
    view::{Listing, Source, View, list},
    vote::{self, Vote},
};

/// Each pin holds its list of files, whose size is not known beforehand.
const PINS_AT_ONCE: usize = 8;
/// See [`Asking::IfSmall`].
const SMALL_FILES: usize = 64;
const SMALL_BYTES: u64 = 4 << 20;
/// How soon a vote that has decided nothing may be held again.
const RETRY_GAP: Duration = Duration::from_millis(100);

/// What has been found of a stream's batch.
#[derive(Clone, Debug)]
pub enum Arrival {
    /// Its files.
    Pinned(Vec<File>),
    /// It is not complete yet.
    Awaited,
    /// Too few of the reference machines see the same files there, for this reason.
    Unconfirmed(String),
}

/// Whether to ask others about a batch, and above all about one that this worker does not see yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asking {
    /// Ask them in any case, as this worker's mount may be missing or stale.
    Always,
    /// Ask them only once this worker sees the batch.
    OnceSeenHere,
    /// Likewise, and only if it is small. It is pinned long before its turn.
    IfSmall,
    /// Ask them in any case, but do not wait for the batch to reach more of them. It is an old one.
    Once,
    /// Go by this worker's view. The caller has another way to tell whether that is right.
    Never,
}

/// For each of the `streams`, its batch. The `worker_group` are asked first.
pub async fn pin_batches(
    root: DataRoot<'_>,
    worker_group: &[Member],
    streams: &[InputScope],
    version: Version,
    asking: Asking,
) -> Vec<Result<Arrival, InputError>> {
    let sources = sources_of(streams, version);
    if asking == Asking::Never || baton_connectors::is_folder(root.name) == Ok(false) {
        return within_limit(&sources, Vec::from_iter(sources.iter().map(|source| pin_as_seen(root, source)))).await;
    }
    loop {
        let own = list(root, &sources).await;
        // That is this worker's limit, on which others have no vote.
        if let Some(Err(error @ InputError::TooCostly { .. })) = own.iter().map(|it| &it.files).find(is_too_costly) {
            return vec![Err(error.clone()); streams.len()];
        }
        let is_unseen = own.iter().all(|listing| listing.files == Ok(None));
        if (is_unseen && asking == Asking::OnceSeenHere) || (asking == Asking::IfSmall && !own.iter().all(is_small)) {
            return vec![Ok(Arrival::Awaited); streams.len()];
        }
        tokio::select! {
            biased;
            arrivals = confirm_and_pin(root, worker_group, &sources, own, asking) => return arrivals,
            // Few have been asked, and one may be silent. That must not hold up a batch that has arrived meanwhile.
            () = await_arrival(root, &sources), if is_unseen => {}
        }
    }
}

/// Workers that have other contents than this one in a batch of the `streams`, unless most machines have this one's.
pub async fn holders_of_other_batches(root: DataRoot<'_>, streams: &[InputScope], version: Version) -> Vec<Member> {
    let (sources, references) = (sources_of(streams, version), References::new(root.inputs, &[]));
    let votes = hold_votes(root, &references, &sources, list(root, &sources).await).await;
    let disputed = votes.iter().filter(|vote| vote.tally.winner() != Some(&View::Same));
    disputed.flat_map(|vote| &vote.dissenters).map(|&member| member.clone()).collect()
}

fn sources_of(streams: &[InputScope], version: Version) -> Vec<Source> {
    let source = |it: &InputScope| Source {
        spec: it.path.as_str().into(),
        batch: Some(version),
        omitted: it.omitted.clone(),
        table: None,
    };
    streams.iter().map(source).collect()
}

async fn hold_votes<'a>(
    root: DataRoot<'_>,
    references: &'a References,
    sources: &[Source],
    own: Vec<Listing>,
) -> Vec<Vote<'a>> {
    let mut votes = Vec::new();
    for (source, own) in sources.iter().zip(own) {
        votes.push(Vote::new(root, references, source.clone(), own).await);
    }
    vote::hold(root, references, &mut votes).await;
    votes
}

fn is_small(listing: &Listing) -> bool {
    let Ok(Some(files)) = &listing.files else { return false };
    files.len() <= SMALL_FILES && files.iter().map(|file| file.bytes).sum::<u64>() <= SMALL_BYTES
}

fn is_too_costly<T>(files: &&Result<T, InputError>) -> bool {
    matches!(files, Err(InputError::TooCostly { .. }))
}

async fn pin_as_seen(root: DataRoot<'_>, source: &Source) -> Result<Arrival, InputError> {
    match list(root, std::slice::from_ref(source)).await.remove(0).files? {
        Some(files) => digests::digest(root, files, &source.omitted).await.map(Arrival::Pinned),
        None => Ok(Arrival::Awaited),
    }
}

async fn confirm_and_pin(
    root: DataRoot<'_>,
    worker_group: &[Member],
    sources: &[Source],
    own: Vec<Listing>,
    asking: Asking,
) -> Vec<Result<Arrival, InputError>> {
    let mut preferred = worker_group;
    if let Some((source, unseen)) = sources.iter().zip(&own).find(|(_, listing)| listing.files == Ok(None))
        && unseen.view(root, source, unseen.digest).await == Err(Lack::Nothing)
    {
        // If this worker lacks its mount, so may all of its group. Only others can then show that the batch is there.
        preferred = &[];
    }
    let references = References::new(root.inputs, preferred);
    let votes = hold_votes(root, &references, sources, own).await;
    if votes.iter().any(|vote| vote.tally.winner().is_none() && !vote.is_early()) {
        sleep(RETRY_GAP).await;
    }
    let shared = Vec::from_iter(votes.iter().map(|vote| shared_files(root, vote)));
    let listed =
        shared.iter().zip(&votes).filter_map(|(files, vote)| Some(((*files)?.to_vec(), &vote.source.omitted[..])));
    let mut read = digests::digest_batches(root, listed.collect()).await.into_iter();
    let pinned = Vec::from_iter(shared.iter().map(|files| files.and_then(|_| read.next()?)));
    let conclude = async |(vote, pinned): (&Vote<'_>, Option<Vec<File>>)| match pinned {
        Some(files) => Ok(Arrival::Pinned(files)),
        None => outcome(root, vote, asking).await,
    };
    within_limit(sources, Vec::from_iter(votes.iter().zip(pinned).map(conclude))).await
}

/// This worker's listing, if most machines see those very files. Such batches are read together, and not listed again.
fn shared_files<'a>(root: DataRoot<'_>, vote: &'a Vote<'_>) -> Option<&'a [File]> {
    vote.own.files.as_ref().ok()?.as_deref().filter(|_| vote.is_shared(root))
}

async fn outcome(root: DataRoot<'_>, vote: &Vote<'_>, asking: Asking) -> Result<Arrival, InputError> {
    if vote.tally.winner().is_some() {
        return match pin(root, vote).await? {
            Pinned::Batch(files) => Ok(files.map_or(Arrival::Awaited, Arrival::Pinned)),
            Pinned::Input(_) => Err(InputError::unsettled(&vote.source.spec.path, SENSELESS)),
        };
    }
    match &vote.own.files {
        Err(error) if vote.tally.support() == 0 && !vote.own.is_view(root) => Err(error.clone()),
        _ if vote.is_early() || (vote.tally.is_arriving() && asking != Asking::Once) => Ok(Arrival::Awaited),
        _ => Ok(Arrival::Unconfirmed(vote.explain(root))),
    }
}

/// Waits until this worker sees one of the batches.
async fn await_arrival(root: DataRoot<'_>, sources: &[Source]) {
    loop {
        sleep(baton_connectors::poll_gap(root.name)).await;
        if list(root, sources).await.iter().any(|listing| matches!(listing.files, Ok(Some(_)))) {
            return;
        }
    }
}

/// Makes the `pins` of the `sources`, as long as their lists of files are not too large together.
async fn within_limit(
    sources: &[Source],
    pins: Vec<impl Future<Output = Result<Arrival, InputError>>>,
) -> Vec<Result<Arrival, InputError>> {
    let (mut pins, mut bytes, mut batches) =
        (stream::iter(pins).buffered(PINS_AT_ONCE), ListedBytes::default(), Vec::new());
    while let Some(batch) = pins.next().await {
        if let Ok(Arrival::Pinned(files)) = &batch
            && let Err(error) = bytes.add(&sources[batches.len()].spec.path, files)
        {
            return vec![Err(error); sources.len()];
        }
        batches.push(batch);
    }
    batches
}
