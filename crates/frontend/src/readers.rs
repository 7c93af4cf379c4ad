//! Whether a client may read a run.

use std::{borrow::Cow, collections::BTreeMap};

use baton_protocol::{Digest, access::Sources, record::RunRecord, view::Refusal};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::Worker;

/// Runs of earlier editions did not note all the places that links, logs and delivered tables led them to.
const FIRST_EDITION_WITH_ALL_SOURCES: u32 = 3;
const JUDGED_AT_ONCE: usize = 32;

/// By uid, the edition of each run from before release 0.2 that has been asked about. Only its submission tells.
#[derive(Default)]
pub(crate) struct EarlierEditions(Mutex<BTreeMap<Digest, u32>>);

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
            let submission = self.parts.submissions.load(record).await.map_err(Refusal::Unavailable)?;
            return Ok(submission
                .places
                .clone()
                .map_or(Cow::Borrowed(sources), |all| Cow::Owned(sources.with_places(all))));
        } else if sources.are_of_earlier_release() && self.edition_of(record).await? < FIRST_EDITION_WITH_ALL_SOURCES {
            return Ok(Cow::Owned(sources.clone().and_anywhere()));
        }
        Ok(Cow::Borrowed(sources))
    }

    async fn edition_of(&self, record: &RunRecord) -> Result<u32, Refusal> {
        let (known, uid) = (&self.earlier_editions.0, record.facts.submission);
        if let Some(&edition) = known.lock().get(&uid) {
            return Ok(edition);
        }
        let edition = self.parts.submissions.load(record).await.map_err(Refusal::Unavailable)?.definition.edition;
        known.lock().insert(uid, edition);
        Ok(edition)
    }
}
