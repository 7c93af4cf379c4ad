//! Pins an input, or a stream's batch, as most machines see it.
//!
//! This worker's mount may be missing, or its copy partial or stale. So it asks other machines what they see, until
//! the [`Tally`] is decided, and a worker of the winning group does the pinning. A slow machine is waited for, so no
//! timer decides what the input is.

use std::{collections::BTreeSet, time::Duration};

use baton_connectors::{File, InputError, InputSpec, Snapshot};
use baton_protocol::{Digest, Version, codec, copies::Member};
use baton_store::LocalStores;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{
    Answer, DataRoot, Question, StoreTrust, digests,
    tally::{Origin, Tally, Trusted, common_origin, first_voters},
};

/// So many are asked about a batch that this worker does not see yet.
const FIRST_LOOKS: usize = 2;
/// For a batch, a machine whose last call has failed is taken to be down if it does not answer in this time. A submission
/// waits for a call to fail anew, as the machine may be back, with another store.
const SUSPECT_TIMEOUT: Duration = Duration::from_millis(100);
/// If no vote comes for so long, all machines are asked.
pub(crate) const VOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// How soon a batch that too few machines see is looked for again.
const RETRY_GAP: Duration = Duration::from_millis(100);

const CHANGED: &str = "it changed while it was being pinned";

/// An input as the workflow names it, and which batch of it unless it is being submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Source {
    spec: InputSpec,
    batch: Option<Version>,
    /// The columns that need not be pinned.
    omitted: Vec<String>,
}

impl Source {
    async fn digest_of(&self, root: DataRoot<'_>, listing: &Listing) -> Digest {
        digest_of(root, &self.spec.path, self.batch, listing).await
    }

    async fn origin_of(&self, root: DataRoot<'_>, listing: &Listing) -> Origin {
        let (path, mut store) = (self.spec.path.clone(), None);
        if has_vote(root, listing) {
            store = root.with(move |root| baton_connectors::folder_id(root, &path)).await.map(Digest);
        }
        Origin { listing: self.digest_of(root, listing).await, store }
    }

    /// The view of a machine whose `listing` gives it no vote.
    async fn lack_in(&self, root: DataRoot<'_>, listing: &Listing) -> View {
        if listing.as_ref().is_err_and(InputError::is_transient) {
            return View::Unknown;
        }
        let path = self.spec.path.clone();
        let may_lag = path.contains("{iteration}") && baton_connectors::is_folder(root.name) == Ok(true);
        match may_lag && root.with(move |root| baton_connectors::has_stream(root, &path)).await {
            true => View::NotYet,
            false => View::Nothing,
        }
    }
}

/// Where an input is, and which of its columns the run will never read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputScope {
    /// As the workflow gives it.
    pub path: String,
    /// The pins of its files may leave these out.
    pub omitted: Vec<String>,
    /// For a stream, the identity of its folder, if most machines have been seen to share that, with its first batch.
    pub store: Option<Digest>,
    /// Whether it is a stream whose first batch too few machines have seen. That is pinned with all its columns, and most
    /// machines must confirm it before it is read.
    pub is_provisional: bool,
}

/// How a vote has ended.
struct Vote<'a> {
    /// The workers whose view has won; this worker, if no one sees anything; or none, if only one does.
    winners: Vec<(&'a Member, Origin)>,
    /// Whether too few have seen this batch of a stream for it to be read yet. See [`InputScope::is_provisional`].
    is_provisional: bool,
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
    /// The stream, but not this batch.
    NotYet,
    /// It could not look just now.
    Unknown,
    /// What the asker sees: the very same files, as on shared storage, or the same reason to refuse them.
    Same,
    /// A copy of its own, with this digest of the names and contents.
    Files(Digest),
    Refused(InputError),
}

/// Whether to ask others about a batch, and above all about one that this worker does not see yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asking {
    /// Ask them in any case, as this worker's mount may be missing or stale.
    Always,
    /// Ask them only once this worker sees the batch.
    OnceSeenHere,
    /// Ask them in any case, but do not wait for the batch to reach more of them. It is an old one.
    Once,
    /// Go by this worker's view. The caller has another way to tell whether that is right.
    Never,
}

pub(crate) type Listing = Result<Option<Vec<File>>, InputError>;

/// Pins an input of a submission. If its files are large, columns are left out unless they `may_be_read`. The
/// scope has those that were.
pub async fn pin_input(
    root: DataRoot<'_>,
    spec: &InputSpec,
    may_be_read: impl Fn(&str) -> bool,
) -> Result<(Snapshot, InputScope), InputError> {
    // A root that this worker may not read is refused here, whatever others may.
    let is_folder = baton_connectors::is_folder(root.name)?;
    let path = &spec.path;
    let mut source = Source { spec: spec.clone(), batch: None, omitted: Vec::new() };
    let own = list(root, &source).await;
    if let Ok(Some(files)) = &own
        && files.iter().any(File::may_omit_columns)
    {
        let files = files.clone();
        source.omitted = root.with(move |root| baton_connectors::omissible_columns(root, &files)).await;
        source.omitted.retain(|column| !may_be_read(column));
    }
    let members = match !is_folder && has_vote(root, &own) {
        true => Default::default(),
        // A worker that has just started may know of only some of the others.
        false => root.inputs.fleet.refresh().await.map_err(|error| InputError::unsettled(path, error))?,
    };
    let voters = voters(root, &[&members]);
    let trusted = if is_folder { Trusted::Store(None) } else { Trusted::Bucket };
    let Vote { winners, is_provisional } = vote(root, &source, &own, &voters, trusted, None).await?;
    let store = common_origin(&winners).and_then(|origin| origin.store);
    let store = store.filter(|_| path.contains("{iteration}") && !is_provisional);
    if is_provisional {
        source.omitted.clear();
    }
    match pin(root, &source, &own, &voters, winners).await? {
        Some(Pinned::Input(snapshot)) => {
            Ok((snapshot, InputScope { path: source.spec.path, omitted: source.omitted, store, is_provisional }))
        }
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
    stream: &InputScope,
    trust: &StoreTrust,
    version: Version,
    asking: Asking,
) -> Result<Option<Vec<File>>, InputError> {
    let InputScope { path, omitted, .. } = stream;
    let source = Source { spec: path.as_str().into(), batch: Some(version), omitted: omitted.clone() };
    let is_bucket = baton_connectors::is_folder(root.name) == Ok(false);
    loop {
        let (own, fleet) = (list(root, &source).await, root.inputs.fleet.known());
        let asks = match asking {
            Asking::Always | Asking::Once => !is_bucket,
            Asking::OnceSeenHere => !is_bucket && own != Ok(None),
            Asking::Never => false,
        };
        let may_arrive = asks && own == Ok(None);
        // If this worker lacks its mount, so may all of its group. Only others can then show that the batch is there.
        let lacks_mount = may_arrive && source.lack_in(root, &own).await == View::Nothing;
        let lists: [&[Member]; 2] = if lacks_mount { [&fleet, worker_group] } else { [worker_group, &fleet] };
        let voters = if asks { voters(root, &lists) } else { Vec::new() };
        let pinning = async {
            let store = trust.store_of(stream);
            let vote = vote(root, &source, &own, &voters, Trusted::Store(store), asks.then_some(trust)).await?;
            if store != trust.store_of(stream) {
                // Votes run side by side, so this one may have relied on a store that another has found to be left.
                return Ok(None);
            } else if asking == Asking::Once && (vote.is_provisional || vote.winners.is_empty()) {
                let folder = path.replace("{iteration}", &version.to_string());
                return Err(InputError::unsettled(&folder, "too few workers: too few machines see this batch"));
            } else if vote.is_provisional {
                sleep(RETRY_GAP).await;
                return Ok(Some(Pinned::Batch(None)));
            }
            pin(root, &source, &own, &voters, vote.winners).await
        };
        let pinned = tokio::select! {
            biased;
            pinned = pinning => pinned?,
            // Few have been asked, and one may be silent. That must not hold up a batch that has arrived meanwhile.
            () = await_arrival(root, &source), if may_arrive => continue,
        };
        match pinned {
            Some(Pinned::Batch(files)) => return Ok(files),
            Some(Pinned::Input(_)) => {
                return Err(InputError::unsettled(path, "another worker gave a senseless answer"));
            }
            None => sleep(RETRY_GAP).await,
        }
    }
}

/// Waits until this worker sees the batch.
async fn await_arrival(root: DataRoot<'_>, source: &Source) {
    loop {
        sleep(baton_connectors::poll_gap(root.name)).await;
        if let Ok(Some(_)) = list(root, source).await {
            return;
        }
    }
}

/// Has one of the `winners` of a vote pin the source. Gives `None` if there are none.
async fn pin(
    root: DataRoot<'_>,
    source: &Source,
    own: &Listing,
    voters: &[&Member],
    winners: Vec<(&Member, Origin)>,
) -> Result<Option<Pinned>, InputError> {
    let mut failure = None;
    for (member, Origin { listing, .. }) in winners {
        let answer = match member.name == root.inputs.fleet.me.name {
            // No vote was needed, or no one sees anything.
            true if voters.is_empty() || !has_vote(root, own) => {
                Some(Answer::Pinned(complete(root, source, own.clone()).await))
            }
            true => Some(pin_as_voted(root, source, listing).await),
            false => root.ask(member, Question::Pin(source.clone(), listing)).await,
        };
        let pinned = match answer {
            Some(Answer::Pinned(pinned)) => pinned,
            // The earliest voter is asked first. If it has changed its view, the winners may never have agreed at one time.
            Some(Answer::Changed) => return Err(InputError::unsettled(&source.spec.path, CHANGED)),
            _ => Err(InputError::unsettled(&source.spec.path, format!("{} did not answer", member.name))),
        };
        match pinned {
            Err(error) if error.is_local() => failure = failure.or(Some(error)),
            pinned => return pinned.map(Some),
        }
    }
    failure.map_or(Ok(None), Err)
}

/// Asks the `voters` until the tally is decided, or cannot be. The `trust` is lost if most have left the `trusted` store.
async fn vote<'a>(
    root: DataRoot<'a>,
    source: &Source,
    own: &Listing,
    voters: &[&'a Member],
    trusted: Trusted,
    trust: Option<&StoreTrust>,
) -> Result<Vote<'a>, InputError> {
    let (fleet, own_origin) = (&root.inputs.fleet, source.origin_of(root, own).await);
    let ask = |&voter: &&'a Member| async move {
        (voter, root.ask(voter, Question::View(source.clone(), own_origin.listing)).await)
    };
    // The others that drain have no vote, so this one must not break a tie. For a batch all of the worker group have one.
    let is_voter = source.batch.is_some() || voters.is_empty() || has_own_vote(root);
    let mut tally = Tally::new(voters.len() + usize::from(is_voter), trusted);
    if is_voter {
        let mine = if has_vote(root, own) { View::Same } else { source.lack_in(root, own).await };
        count(&mut tally, mine, &fleet.me, own_origin);
    }
    // A machine that is up, but cannot look, may soon vote.
    let (mut own_view, mut silent, mut has_unable) = (None, 0, false);
    let is_early = |tally: &Tally<_, _>| tally.groups.is_empty() && *own == Ok(None);
    let first = if is_early(&tally) { FIRST_LOOKS } else { first_voters(voters.len()) };
    let (first, mut more) = voters.split_at(voters.len().min(first));
    let mut votes = FuturesUnordered::from_iter(first.iter().map(ask));
    let mut awaited = voters.to_vec();
    while !tally.is_decided(awaited.is_empty()) {
        let are_down =
            |awaited: &[&Member]| source.batch.is_some() && awaited.iter().all(|voter| fleet.is_suspect(voter));
        let patience = if are_down(&awaited) { SUSPECT_TIMEOUT } else { VOTE_TIMEOUT };
        let Ok(Some((voter, answer))) = timeout(patience, votes.next()).await else {
            if more.is_empty() && are_down(&awaited) && tally.is_decided(true) {
                awaited.clear();
            } else if is_early(&tally) || awaited.is_empty() {
                // A batch that no one sees is simply not there yet, and the next look asks other machines.
                break;
            }
            votes.extend(std::mem::take(&mut more).iter().map(ask));
            continue;
        };
        awaited.retain(|other| other.name != voter.name);
        match answer {
            Some(Answer::View(view @ (View::Nothing | View::NotYet), origin)) => count(&mut tally, view, voter, origin),
            Some(Answer::View(View::Unknown, _)) => {
                tally.note_unable();
                has_unable = true;
                silent += 1;
            }
            Some(Answer::View(view, origin)) => {
                if view != View::Same && own_view.is_none() {
                    own_view = Some(view_of(root, source, own.clone()).await);
                }
                tally.add(if own_view.as_ref() == Some(&view) { View::Same } else { view }, voter, origin);
            }
            _ => silent += 1,
        }
    }
    if let (Trusted::Store(Some(store)), Some(trust)) = (trusted, trust) {
        let given = Vec::from_iter(tally.groups.iter().flat_map(|(_, group)| group).map(|(_, origin)| *origin));
        votes.extend(more.iter().map(ask));
        if have_most_left(root, store, voters.len() + 1, &given, awaited.clone(), &mut votes).await {
            trust.lose();
        }
    }
    let path = source.spec.path.replace("{iteration}", &source.batch.unwrap_or(1).to_string());
    let won_by = |winners| Ok(Vote { winners, is_provisional: false });
    // A stream's run waits for its batches in any case, so it can wait for the vote on its first.
    let may_wait = source.batch.is_none() && source.spec.path.contains("{iteration}") && matches!(own, Ok(Some(_)));
    let cause = match &tally.groups[..] {
        [(_, largest), ..] if tally.is_decided(awaited.is_empty()) => return won_by(largest.clone()),
        [] if source.batch.is_none() && silent > voters.len() / 2 => {
            let cause = own.as_ref().err().map_or(String::new(), ToString::to_string);
            format!("most machines do not answer, and on {}, {cause}", fleet.me.name)
        }
        // This worker drains, and is the only one that sees anything.
        [] if has_vote(root, own) && !voters.is_empty() => return won_by(Vec::new()),
        [] => return won_by(vec![(&fleet.me, own_origin)]),
        [(_, largest), ..] if tally.lacks_mounts() && (source.batch.is_some() || largest.len() > 1) => {
            "too few workers: too many machines see nothing there; is it mounted on them? Drain those that are not \
             meant to have it"
                .into()
        }
        [(_, lone)] if lone.len() == 1 => {
            return Ok(Vote { winners: Vec::new(), is_provisional: source.batch.is_some() && tally.has_waiting() });
        }
        [(_, largest), rest @ ..] if tally.leads() || (rest.is_empty() && may_wait && !has_unable) => {
            return Ok(Vote { winners: largest.clone(), is_provisional: true });
        }
        [(_, group)] => {
            let have = if common_origin(group).is_some() { "may have" } else { "have" };
            let or_unable = if has_unable { ", or cannot read it" } else { "" };
            format!(
                "too few workers: machines {have} copies of their own there, so most must compare them, and {silent} of {} \
                 do not answer{or_unable}. Start them, or run `baton forget WORKER` for each that is gone for good",
                voters.len() + 1
            )
        }
        [(_, one), (_, other), ..] => format!("{} and {} see different files there", one[0].0.name, other[0].0.name),
    };
    Err(InputError::unsettled(&path, cause))
}

/// This worker votes for its machine. One whose workers all drain has no vote, so it does not raise the majority either.
fn has_own_vote(root: DataRoot<'_>) -> bool {
    let (fleet, me) = (&root.inputs.fleet, &root.inputs.fleet.me);
    let stays_here = |it: &Member| it.machine == me.machine && it.name != me.name && !it.gone && !it.draining;
    !fleet.is_draining() || fleet.known().iter().any(stays_here)
}

/// Whether most of the `machines` give a batch from another store than this, or from copies of their own. The votes that
/// were `given` may have come from both sides. Then the `awaited` are heard too, unless they are slow.
async fn have_most_left<'a>(
    root: DataRoot<'_>,
    store: Digest,
    machines: usize,
    given: &[Origin],
    mut awaited: Vec<&'a Member>,
    votes: &mut FuturesUnordered<impl Future<Output = (&'a Member, Option<Answer>)>>,
) -> bool {
    let is_elsewhere = |origin: &Origin| origin.store.is_some_and(|other| other != store);
    let (most, mut elsewhere) = (machines / 2 + 1, given.iter().filter(|origin| is_elsewhere(origin)).count());
    while (1..most).contains(&elsewhere) && elsewhere + awaited.len() >= most {
        let are_down = awaited.iter().all(|voter| root.inputs.fleet.is_suspect(voter));
        let patience = if are_down { SUSPECT_TIMEOUT } else { VOTE_TIMEOUT };
        let Ok(Some((voter, answer))) = timeout(patience, votes.next()).await else { break };
        awaited.retain(|other| other.name != voter.name);
        elsewhere += usize::from(matches!(answer, Some(Answer::View(_, origin)) if is_elsewhere(&origin)));
    }
    elsewhere >= most
}

fn count<'a>(tally: &mut Tally<View, &'a Member>, view: View, voter: &'a Member, origin: Origin) {
    match view {
        View::Nothing => tally.abstain(),
        View::NotYet => tally.note_waiting(),
        View::Unknown => tally.note_unable(),
        view => tally.add(view, voter, origin),
    }
}

/// One worker of each of the other machines, in a random order, from the earlier lists first. Those that have lately
/// been silent come later. Those that drain have no vote, as any number of them may have been switched off for good.
pub(crate) fn voters<'a>(root: DataRoot<'_>, lists: &[&'a [Member]]) -> Vec<&'a Member> {
    let (fleet, turn) = (&root.inputs.fleet, root.inputs.host.runtime.random() as usize);
    let rotated = |list: &&'a [Member]| list.iter().cycle().skip(turn % list.len().max(1)).take(list.len());
    let mut voters = Vec::from_iter(lists.iter().flat_map(rotated).filter(|member| !member.gone && !member.draining));
    voters.sort_by_cached_key(|member| fleet.is_suspect(member));
    let mut machines = BTreeSet::from([&fleet.me.machine]);
    voters.into_iter().filter(|member| machines.insert(&member.machine)).collect()
}

/// This worker's vote, for an asker whose listing has the digest `theirs`.
pub(crate) async fn view(root: DataRoot<'_>, source: &Source, theirs: Digest) -> Answer {
    let own = list(root, source).await;
    let origin = source.origin_of(root, &own).await;
    let is_same = has_vote(root, &own) && origin.listing == theirs;
    Answer::View(if is_same { View::Same } else { view_of(root, source, own).await }, origin)
}

/// A listing has each file's inode and times, so only a machine that sees the very same files gives the same digest.
/// For a batch that is empty or refused, those of its `_SUCCESS` file serve.
pub(crate) async fn digest_of(root: DataRoot<'_>, path: &str, batch: Option<Version>, listing: &Listing) -> Digest {
    let has_files = matches!(listing, Ok(Some(files)) if !files.is_empty());
    let (path, mut stamp) = (path.to_owned(), None);
    if let Some(version) = batch.filter(|_| !has_files && has_vote(root, listing)) {
        stamp = root.with(move |root| baton_connectors::batch_stamp(root, &path, version)).await;
    }
    Digest::of(&codec::encode(&(listing, stamp)))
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
        Ok(Some(files)) => digests::digest(root, files, &source.omitted).await.map_or(View::Unknown, of_files),
        Err(ref error) if has_vote(root, &listing) => View::Refused(error.clone()),
        Ok(None) | Err(_) => source.lack_in(root, &listing).await,
    }
}

/// Pins the source as this worker sees it, if that is still the listing with which it has voted.
pub(crate) async fn pin_as_voted(root: DataRoot<'_>, source: &Source, voted: Digest) -> Answer {
    let listing = list(root, source).await;
    match source.digest_of(root, &listing).await == voted {
        true => Answer::Pinned(complete(root, source, listing).await),
        false => Answer::Changed,
    }
}

async fn list(root: DataRoot<'_>, source: &Source) -> Listing {
    let Source { spec, batch, .. } = source.clone();
    root.with(move |root| match batch {
        Some(version) => baton_connectors::list_batch(root, &spec.path, version),
        None => baton_connectors::list(root, &spec).map(Some),
    })
    .await
}

async fn complete(root: DataRoot<'_>, source: &Source, listing: Listing) -> Result<Pinned, InputError> {
    let Some(listed) = listing? else { return Ok(Pinned::Batch(None)) };
    let files = digests::digest(root, listed, &source.omitted).await?;
    if source.batch.is_some() {
        return Ok(Pinned::Batch(Some(files)));
    }
    let spec = source.spec.clone();
    match root.with(move |root| baton_connectors::survey(root, &spec, files)).await {
        Err(InputError::Changed { path, .. }) => Err(InputError::unsettled(&path, CHANGED)),
        surveyed => surveyed.map(Pinned::Input),
    }
}
