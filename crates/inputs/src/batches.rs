//! Pins the batches that all of a run's streams have for one version.
//!
//! The vote in `pin` ends as soon as enough machines see the very same files, as they nearly always do on shared
//! storage. That first step is taken here for all streams in one call to each, so a workflow with many streams pays for one
//! round trip. Every batch that this does not settle gets a vote of its own.

use std::time::Duration;

use baton_connectors::{File, InputError, ListedBytes};
use baton_protocol::{Digest, Version, codec, copies::Member};
use baton_store::LocalStores;
use futures::{
    StreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use tokio::time::{sleep, timeout};

use crate::{
    Answer, Asking, DataRoot, InputScope, Question, StoreTrust, digests,
    pin::{Listing, VOTE_TIMEOUT, digest_of, pin_batch, voters},
    tally::{first_voters, needed_voters},
};

/// Further machines are asked if the first have not answered in this time.
const HEDGE_DELAY: Duration = Duration::from_millis(20);
/// Each vote holds its list of files, whose size is not known beforehand.
const VOTES_AT_ONCE: usize = 8;

/// A batch's listing, and the store on which it was found complete.
type Look = (Listing, Option<Digest>);

/// For each of the `streams`, its pinned batch, or `None` if that is not complete yet. The `worker_group` are
/// asked first.
pub async fn pin_batches(
    root: DataRoot<'_>,
    worker_group: &[Member],
    streams: &[InputScope],
    trust: &StoreTrust,
    version: Version,
    asking: Asking,
) -> Vec<Result<Option<Vec<File>>, InputError>> {
    // All machines see a bucket alike, and its listings are slow enough to be worth making side by side.
    let settled = match baton_connectors::is_folder(root.name) {
        Ok(true) => {
            let looks = look(root, Vec::from_iter(streams.iter().map(|stream| stream.path.clone())), version).await;
            // That is this worker's limit, on which others have no vote.
            if let Some((error, _)) = looks.iter().find(|(it, _)| matches!(it, Err(InputError::TooCostly { .. }))) {
                return vec![error.clone(); streams.len()];
            }
            pin_undisputed(root, worker_group, streams, trust, looks, version, asking).await
        }
        _ => vec![None; streams.len()],
    };
    let or_vote = async |(stream, settled): (&InputScope, Option<Option<Vec<File>>>)| match settled {
        Some(batch) => Ok(batch),
        None => pin_batch(root, worker_group, stream, trust, version, asking).await,
    };
    let mut votes = stream::iter(Vec::from_iter(streams.iter().zip(settled).map(or_vote))).buffered(VOTES_AT_ONCE);
    let (mut bytes, mut batches) = (ListedBytes::default(), Vec::new());
    while let Some(batch) = votes.next().await {
        if let Ok(Some(files)) = &batch
            && let Err(error) = bytes.add(&streams[batches.len()].path, files)
        {
            return vec![Err(error); streams.len()];
        }
        batches.push(batch);
    }
    batches
}

/// The outer `None` is for a batch that needs a vote, and the inner one for a batch that is not complete yet.
async fn pin_undisputed(
    root: DataRoot<'_>,
    worker_group: &[Member],
    streams: &[InputScope],
    trust: &StoreTrust,
    looks: Vec<Look>,
    version: Version,
    asking: Asking,
) -> Vec<Option<Option<Vec<File>>>> {
    let (mut settled, mut seen) = (vec![None; streams.len()], Vec::new());
    let paths = Vec::from_iter(streams.iter().map(|stream| stream.path.clone()));
    let stores = Vec::from_iter(looks.iter().map(|(_, store)| *store));
    for (stream, (listing, store)) in looks.into_iter().enumerate() {
        let has_moved = trust.store_of(&streams[stream]).is_some_and(|trusted| store != Some(trusted));
        match listing {
            // A vote finds out whether most machines have.
            Ok(Some(_)) if has_moved && asking != Asking::Never => {}
            Ok(Some(files)) => seen.push((stream, files)),
            Ok(None) if asking == Asking::OnceSeenHere => settled[stream] = Some(None),
            Ok(None) | Err(_) => {}
        }
    }
    let fleet = root.inputs.fleet.known();
    let voters = if asking == Asking::Never { Vec::new() } else { voters(root, &[worker_group, &fleet]) };
    if !seen.is_empty() && !voters.is_empty() {
        let paths = Vec::from_iter(seen.iter().map(|(stream, _)| paths[*stream].clone()));
        let looks = seen.iter().map(|(stream, files)| (Ok(Some(files.clone())), stores[*stream])).collect();
        let mut own = digests_of(root, &paths, version, looks).await.into_iter().enumerate();
        let asking = quorum_of_answers(root, &voters, Question::List { paths, version });
        let Ok(Some(answers)) = timeout(VOTE_TIMEOUT, asking).await else { return settled };
        seen.retain(|_| {
            let (place, own) = own.next().expect("each listing has a digest");
            answers.iter().all(|theirs| theirs.get(place) == Some(&own))
        });
    }
    let (seen, listed): (Vec<_>, Vec<_>) =
        seen.into_iter().map(|(stream, files)| (stream, (files, &streams[stream].omitted[..]))).unzip();
    for (stream, pinned) in seen.into_iter().zip(digests::digest_batches(root, listed).await) {
        settled[stream] = pinned.map(Some);
    }
    settled
}

/// The first answers, of as many `voters` as make a quorum with this worker. Those that seem to be down are left to the
/// full vote.
async fn quorum_of_answers(root: DataRoot<'_>, voters: &[&Member], question: Question) -> Option<Vec<Vec<Digest>>> {
    let needed = needed_voters(voters.len());
    let alive = voters.iter().filter(|voter| !root.inputs.fleet.is_suspect(voter));
    let ask = |(place, &voter): (usize, &&Member)| {
        let (question, voter) = (question.clone(), voter.clone());
        async move {
            if place >= needed {
                sleep(HEDGE_DELAY).await;
            }
            root.ask(&voter, question).await
        }
    };
    let mut calls =
        FuturesUnordered::from_iter(Vec::from_iter(alive.take(first_voters(voters.len())).enumerate().map(ask)));
    let mut answers = Vec::new();
    while answers.len() < needed {
        (answers.len() + calls.len() >= needed).then_some(())?;
        if let Some(Answer::Listed(digests)) = calls.next().await? {
            answers.push(digests);
        }
    }
    Some(answers)
}

/// This worker's answer to [`Question::List`].
pub(crate) async fn listing_digests(root: DataRoot<'_>, paths: Vec<String>, version: Version) -> Vec<Digest> {
    digests_of(root, &paths, version, look(root, paths.clone(), version).await).await
}

/// They cover the store, as a copy that is made of links has the same listing.
async fn digests_of(root: DataRoot<'_>, paths: &[String], version: Version, looks: Vec<Look>) -> Vec<Digest> {
    let digests = paths.iter().zip(&looks).map(|(path, (listing, _))| digest_of(root, path, Some(version), listing));
    let digests = join_all(Vec::from_iter(digests)).await;
    digests.into_iter().zip(&looks).map(|(listing, (_, store))| Digest::of(&codec::encode(&(listing, store)))).collect()
}

async fn look(root: DataRoot<'_>, paths: Vec<String>, version: Version) -> Vec<Look> {
    root.with(move |root| {
        let with_store = |(listing, path): (Listing, &String)| {
            let store = if matches!(listing, Ok(Some(_))) { baton_connectors::folder_id(root, path) } else { None };
            (listing, store.map(Digest))
        };
        baton_connectors::list_batches(root, &paths, version).into_iter().zip(&paths).map(with_store).collect()
    })
    .await
}
