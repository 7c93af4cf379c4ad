//! Delivery from a cluster that was restored from a backup.
//!
//! The original may have delivered versions that the backup lacks. The restored run computes those again, and may get other
//! rows, if a batch has changed or an amendment is missing. So each transaction leaves a [`Receipt`] in the database, and such
//! versions count as delivered only once their digest has proved to be the same here.

use std::collections::BTreeMap;

use baton_protocol::{Version, delivery::Wanted};
use parking_lot::Mutex;

use crate::{
    hindrances::page_from,
    sink::{Receipt, Result, RetryableFailure, Run, Session},
    sink_writer::SinkWriter,
    transaction,
};

/// Why a restored cluster delivers nothing at first.
pub const HELD: &str =
    "this cluster was restored from a backup; stop the original, and then run `baton allow-delivery`";

/// What a sink writer remembers of the runs of a restored cluster, by uid.
#[derive(Default)]
pub struct Comparisons {
    restored_at: Mutex<BTreeMap<String, Option<Version>>>,
    /// How far the run's own rows have been digested.
    own: Mutex<BTreeMap<String, Receipt>>,
}

impl SinkWriter {
    /// The run's version in the backup, if it was restored and the database has later ones.
    pub async fn restored_before(&self, run: &Run, delivered: Version) -> Result<Option<Version>> {
        let known = self.comparisons.restored_at.lock().get(&run.uid).copied();
        let restored_at = match known {
            Some(known) => known,
            None => self.worker.restored_at(&run.id).await?,
        };
        self.comparisons.restored_at.lock().insert(run.uid.clone(), restored_at);
        Ok(restored_at.filter(|&version| version < delivered))
    }

    /// The database's receipt, if the last delivery was another cluster's.
    pub async fn foreign_receipt(&self, session: &dyn Session, run: &Run) -> Result<Option<Receipt>> {
        let own = self.worker.identity()?;
        Ok(session.receipt(run).await?.filter(|receipt| receipt.cluster != own))
    }

    /// Succeeds once this cluster has the very rows that the database has got from another.
    pub async fn take_over(&self, session: &dyn Session, run: &Run, theirs: Receipt) -> Result<()> {
        let blank = Receipt { after: theirs.after, last: theirs.after, digest: 0, cluster: self.worker.identity()? };
        let begun = self.comparisons.own.lock().get(&run.uid).cloned();
        let mut own = begun.filter(|own| own.after == theirs.after && own.last <= theirs.last).unwrap_or(blank);
        while own.last < theirs.last {
            let page = self.worker.read(&run.id, page_from(own.last + 1)).await;
            let page = page.map_err(|refusal| RetryableFailure::unread(refusal, Wanted::Page(own.last + 1)))?;
            if page.status.uid != run.uid || (page.versions.is_empty() && page.status.phase.has_ended()) {
                break;
            } else if page.versions.is_empty() {
                let reason = format!(
                    "the original cluster has delivered up to version {}, which this run has yet to reach",
                    theirs.last
                );
                return Err(RetryableFailure::Other(reason));
            }
            for saved in page.versions.iter().take_while(|saved| saved.version <= theirs.last) {
                own.digest ^= transaction::digest(self, run, &page, saved).await?;
                own.last = saved.version;
                self.comparisons.own.lock().insert(run.uid.clone(), own.clone());
            }
        }
        if (own.last, own.digest) != (theirs.last, theirs.digest) {
            return Err(RetryableFailure::Other(format!(
                "this restored run differs from the {} versions that the original cluster has delivered. To have it delivered anew, \
                 remove the rows with the uid {} from its tables and from baton_progress",
                theirs.last, run.uid
            )));
        } else if !session.begin(run, own.last, own.last).await? {
            return Err(RetryableFailure::Fenced);
        }
        session.commit(run, &Receipt { after: own.last, digest: 0, ..own }).await
    }
}
