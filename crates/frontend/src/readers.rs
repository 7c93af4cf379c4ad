//! Whether a client may read a run.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use baton_protocol::{Digest, access::Sources, record::RunRecord, view::Refusal};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::{Worker, unavailable};

/// Runs of earlier editions did not note all the places that links, logs and delivered tables led them to.
const FIRST_EDITION_WITH_ALL_SOURCES: u32 = 3;
const JUDGED_AT_ONCE: usize = 32;

/// By uid, each run from before release 0.2 that has been asked about.
#[derive(Default)]
pub(crate) struct EarlierRuns(Mutex<BTreeMap<Digest, EarlierRun>>);

/// What only its submission tells.
#[derive(Clone)]
struct EarlierRun {
    edition: u32,
    /// The id and the uid of each run that it has an input from.
    inputs: Vec<(String, String)>,
}

impl Worker {
    /// The refusal tells only that the id is taken, which a submission would show too.
    pub(crate) async fn check_access(&self, record: &RunRecord) -> Result<(), Refusal> {
        let noted = &record.facts.sources;
        let may_read = |sources: &Sources| self.clearance.may_read(sources, &record.real_places);
        // Merged places only keep more readers out.
        let is_allowed = match may_read(noted) {
            true if noted.are_of_earlier_release() && self.clearance.is_limited() => {
                may_read(&*self.sources_of(record).await?)
            }
            false if noted.are_merged => may_read(&*self.sources_of(record).await?),
            is_allowed => is_allowed,
        };
        let refusal = || format!("run {} reads data that is restricted to groups that you are not in", record.run.id);
        if is_allowed { Ok(()) } else { Err(Refusal::Forbidden(refusal())) }
    }

    /// Those that the client is known to be allowed to read.
    pub(crate) async fn readable_runs(&self, records: Vec<RunRecord>) -> Vec<RunRecord> {
        let judge = async |record: RunRecord| self.check_access(&record).await.is_ok().then_some(record);
        let judged = Vec::from_iter(records.into_iter().filter(RunRecord::is_listed).map(judge));
        stream::iter(judged).buffered(JUDGED_AT_ONCE).filter_map(std::future::ready).collect().await
    }

    /// All that the run may have read, beside its real places.
    pub(crate) async fn sources_of<'a>(&self, record: &'a RunRecord) -> Result<Cow<'a, Sources>, Refusal> {
        let sources = &record.facts.sources;
        if sources.are_merged {
            let submission = self.parts.submissions.load(record).await?;
            return Ok(submission
                .places
                .clone()
                .map_or(Cow::Borrowed(sources), |all| Cow::Owned(sources.with_places(all))));
        } else if sources.are_of_earlier_release() && !self.has_noted_all_sources(record).await? {
            return Ok(Cow::Owned(sources.clone().and_anywhere()));
        }
        Ok(Cow::Borrowed(sources))
    }

    /// Such a run has taken over the notes of those that it reads, with their gaps. Nothing is known of one that is deleted.
    async fn has_noted_all_sources(&self, record: &RunRecord) -> Result<bool, Refusal> {
        let (mut pending, mut met) = (vec![self.earlier_run(record).await?], BTreeSet::new());
        while let Some(EarlierRun { edition, inputs }) = pending.pop() {
            if edition < FIRST_EDITION_WITH_ALL_SOURCES {
                return Ok(false);
            }
            for (id, uid) in inputs {
                if met.insert(uid.clone()) {
                    let entry = self.parts.registry.get(&id).await.map_err(unavailable)?;
                    let Some(other) = entry.live().filter(|it| it.status().uid == uid) else { return Ok(false) };
                    pending.push(self.earlier_run(other).await?);
                }
            }
        }
        Ok(true)
    }

    async fn earlier_run(&self, record: &RunRecord) -> Result<EarlierRun, Refusal> {
        let (known, uid) = (&self.earlier_runs.0, record.facts.submission);
        if let Some(run) = known.lock().get(&uid) {
            return Ok(run.clone());
        }
        let submission = self.parts.submissions.load(record).await?;
        let inputs = submission.inputs.iter().zip(&submission.definition.inputs).filter_map(|(input, snapshot)| {
            let table = snapshot.table.as_ref().filter(|table| table.format == "run")?;
            // Its path is `run:ID/TABLE`.
            Some((input.scope.path.split([':', '/']).nth(1).unwrap_or_default().into(), table.id.clone()))
        });
        let run = EarlierRun { edition: submission.definition.edition, inputs: inputs.collect() };
        known.lock().insert(uid, run.clone());
        Ok(run)
    }
}
