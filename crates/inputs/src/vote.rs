//! Asks the reference machines to confirm what this worker has listed.
//!
//! A slow machine is waited for, so timers decide only who is asked, and never what an input is.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::{Digest, copies::Member};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::timeout;

use crate::{
    Answer, DataRoot, Question,
    references::References,
    tables::TablePart,
    tally::{Lack, Tally},
    view::{Listing, Look, Source, View},
};

/// So many are asked about batches that this worker does not see yet. The next look asks others.
const FIRST_LOOKS: usize = 2;
/// After each such time without an answer, so many machines are asked beside those that are needed.
const HEDGES: [(Duration, usize); 2] = [(Duration::from_millis(20), 4), (Duration::from_secs(2), usize::MAX)];
/// A machine gets so much longer for each file that it is to list. Otherwise a large folder would have them all list it.
const PATIENCE_PER_FILE: Duration = Duration::from_micros(50);

/// The vote on one source.
pub(crate) struct Vote<'a> {
    pub source: Source,
    /// This worker's.
    pub own: Listing,
    pub tally: Tally<'a, View>,
    /// A worker of each machine that has other contents there.
    pub dissenters: Vec<&'a Member>,
    /// What `own` holds, once another machine's copy has had to be compared with it.
    own_contents: Option<Result<View, Lack>>,
    /// By machine, the other workers that have answered, with the digests of their listings.
    voters: BTreeMap<&'a str, (&'a Member, Digest)>,
}

impl<'a> Vote<'a> {
    /// With this worker's own answer counted.
    pub async fn new(root: DataRoot<'_>, references: &'a References, source: Source, own: Listing) -> Self {
        let mut tally = Tally::new(references.machines.iter().map(String::as_str));
        tally.add(&root.inputs.fleet.me.machine, own.view(root, &source, own.digest).await);
        Self { source, own, tally, dissenters: Vec::new(), own_contents: None, voters: BTreeMap::new() }
    }

    /// The workers that have the winning view, with the digests of their listings. This one is first, if it is one.
    pub fn winners(&self, root: DataRoot<'a>) -> Vec<(&'a Member, Digest)> {
        let Some(view) = self.tally.winner() else { return Vec::new() };
        let me = (*view == View::Same).then_some((&root.inputs.fleet.me, self.own.digest));
        let others = self.tally.machines_with(Ok(view)).into_iter().filter_map(|it| self.voters.get(it).copied());
        me.into_iter().chain(others).collect()
    }

    /// Whether it is decided, and all winners see the very files that this worker has listed.
    pub fn is_shared(&self, root: DataRoot<'a>) -> bool {
        let winners = self.winners(root);
        !winners.is_empty() && winners.iter().all(|(_, listing)| *listing == self.own.digest)
    }

    /// Whether all winners still have the listings that they voted with. Only that shows that they had them at one time.
    pub async fn still_stands(&self, root: DataRoot<'a>) -> bool {
        let stands = async |(member, voted): (&Member, Digest)| {
            let answer =
                root.ask(member, Question::Look { sources: vec![self.source.clone()], listings: vec![voted] }).await;
            matches!(answer, Some(Answer::Looked(looks)) if looks.iter().all(|(_, listing)| *listing == voted))
        };
        join_all(Vec::from_iter(self.winners(root).into_iter().map(stands))).await.into_iter().all(|stands| stands)
    }

    /// Says who is waited for.
    pub fn explain(&self, root: DataRoot<'_>) -> String {
        self.tally.explain(&self.source.folder(), !root.inputs.reference_machines.is_empty())
    }

    /// Whether it is about a batch that no one has seen so far.
    pub fn is_early(&self) -> bool {
        self.own.files == Ok(None) && self.tally.support() == 0
    }

    fn file_count(&self) -> usize {
        match &self.source.table {
            Some(TablePart::Files(snapshot)) => snapshot.files.len(),
            _ => self.own.files.iter().flatten().map(Vec::len).sum(),
        }
    }

    async fn count(&mut self, root: DataRoot<'_>, voter: &'a Member, (mut view, listing): Look) {
        if matches!(view, Ok(View::Files(_))) {
            if self.own_contents.is_none() {
                self.own_contents = Some(self.own.view(root, &self.source, listing).await);
            }
            if self.own_contents.as_ref() == Some(&view) {
                view = Ok(View::Same);
            } else {
                self.dissenters.push(voter);
            }
        }
        self.tally.add(&voter.machine, view);
        self.voters.insert(&voter.machine, (voter, listing));
    }
}

/// Asks until each of the `votes` is decided, or every machine has answered or failed to. A machine gets one call for all.
pub(crate) async fn hold<'a>(root: DataRoot<'_>, references: &'a References, votes: &mut [Vote<'a>]) {
    let (sources, listings): (Vec<_>, Vec<_>) = votes.iter().map(|it| (it.source.clone(), it.own.digest)).unzip();
    let question = Question::Look { sources, listings };
    let ask = async |voter: &'a Member| (voter, root.ask(voter, question.clone()).await);
    let (mut unasked, mut calls) = (references.others.iter(), FuturesUnordered::new());
    let files: usize = votes.iter().map(Vote::file_count).sum();
    let (mut hedges, mut spare, mut heard) = (&HEDGES[..], 0, 0);
    loop {
        let wanted = |vote: &Vote| match (vote.is_early(), vote.tally.shortfall()) {
            (true, _) => FIRST_LOOKS.saturating_sub(heard),
            (false, 0) => 0,
            (false, shortfall) => shortfall.saturating_add(spare),
        };
        let wanted = votes.iter().map(wanted).max().unwrap_or(0);
        calls.extend(unasked.by_ref().take(wanted.saturating_sub(calls.len())).map(ask));
        if wanted == 0 || calls.is_empty() {
            return;
        }
        let (patience, more) = hedges[0];
        match timeout(patience + PATIENCE_PER_FILE * files as u32, calls.next()).await {
            Ok(answer) => {
                heard += 1;
                if let Some((voter, Some(Answer::Looked(looks)))) = answer {
                    for (vote, look) in votes.iter_mut().zip(looks) {
                        vote.count(root, voter, look).await;
                    }
                }
            }
            Err(_) if hedges.len() == 1 && votes.iter().all(Vote::is_early) => return,
            Err(_) => (spare, hedges) = (more, &HEDGES[1..]),
        }
    }
}
