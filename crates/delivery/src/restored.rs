//! Delivery after another cluster's: that of the original, of one that was restored from its backup, or of a copy.
//!
//! The other may have delivered versions that this one computes by itself, and with other rows, if a batch has changed or an
//! amendment is missing. So each transaction leaves a [`Receipt`] in the database, and what another cluster has delivered counts only
//! once its digest has proved to be the same here. Where `retain` has let the first rows go, an earlier receipt stands for them.

use std::collections::BTreeMap;

use baton_protocol::{Version, delivery::Wanted, view::RunStatus};
use parking_lot::Mutex;

use crate::{
    hindrances::page_from,
    sink::{Change, Committed, Doubt, Receipt, Result, RetryableFailure, Run, Session},
    sink_writer::SinkWriter,
    transaction::PageRows,
};

/// Why a restored cluster delivers nothing at first.
pub const HELD: &str =
    "this cluster was restored from a backup, or is a copy; stop the original, and then run `baton allow-delivery`";

/// A cluster that a run has come through, and the version that it had saved there.
type Source = (String, Version);

/// What a sink writer remembers for these comparisons, by uid.
#[derive(Default)]
pub struct Comparisons {
    sources: Mutex<BTreeMap<String, Vec<Source>>>,
    /// How far the run's own rows have been digested.
    own: Mutex<BTreeMap<String, (Receipt, EmptyVersions)>>,
    /// The version of the last receipt that it has had kept.
    kept: Mutex<BTreeMap<String, Version>>,
}

impl Comparisons {
    /// Whether to keep the receipt for what is `delivered`. One must be kept between the oldest and the newest version of any backup,
    /// so it is due with the first page that shows the last one to be too old.
    pub fn is_receipt_due(&self, run: &RunStatus, delivered: Version) -> bool {
        let serves = |kept: &Version| (run.oldest_version - 1..delivered).contains(kept);
        has_let_go(run) && !self.kept.lock().get(&run.uid).is_some_and(serves)
    }

    pub fn note_kept_receipt(&self, run: &Run, version: Version) {
        self.kept.lock().insert(run.uid.clone(), version);
    }
}

/// A basis, under exclusive or, of the digests of versions without rows. A receipt that release a42355aa has added to
/// lacks some of those, and shows neither that nor which.
#[derive(Clone, Default)]
struct EmptyVersions(Vec<u64>);

impl EmptyVersions {
    /// With more, they would explain a real difference by chance.
    const MOST: usize = 24;

    fn add(&mut self, digest: u64) {
        self.0.extend(Some(self.unexplained(digest)).filter(|&rest| rest != 0));
    }

    /// It is 0 if some of them make up the difference.
    fn unexplained(&self, difference: u64) -> u64 {
        self.0.iter().fold(difference, |rest, digest| rest.min(rest ^ digest))
    }
}

/// Whether `retain` has removed any of its versions.
pub fn has_let_go(run: &RunStatus) -> bool {
    run.oldest_version > run.first_version()
}

impl SinkWriter {
    /// The database's receipt, if its progress is that of another cluster's delivery.
    pub async fn foreign_receipt<'a>(&self, found: &'a Committed) -> Result<Option<&'a Receipt>> {
        let Some(receipt) = found.receipt.as_ref().filter(|it| it.last == found.progress.version) else {
            return Ok(None);
        };
        Ok((receipt.cluster != self.identity().await?).then_some(receipt))
    }

    /// How many of the versions in another cluster's receipt are this run's without a comparison.
    pub async fn shared_versions(&self, id: &str, uid: &str, theirs: &Receipt) -> Result<Version> {
        let source = self.sources(id, uid).await?.into_iter().find(|(original, _)| *original == theirs.cluster);
        Ok(source.map_or(0, |(_, restored_at)| restored_at.min(theirs.last)))
    }

    async fn sources(&self, id: &str, uid: &str) -> Result<Vec<Source>> {
        if let Some(known) = self.comparisons.sources.lock().get(uid) {
            return Ok(known.clone());
        }
        let sources = self.worker.earlier_clusters(id).await?;
        self.comparisons.sources.lock().insert(uid.into(), sources.clone());
        Ok(sources)
    }

    /// The longest receipt that begins like theirs, is known to be of this run's rows, and is followed by rows that it still has.
    async fn known_start(&self, session: &dyn Session, run: &Run, theirs: &Receipt) -> Result<Receipt> {
        let (own, sources) = (self.identity().await?, self.sources(&run.id, &run.uid).await?);
        // No receipt covers the versions before theirs, so those must be from before this cluster's own work.
        let cluster = sources.first().map_or(own, |(original, _)| original).to_owned();
        let blank = Receipt { after: theirs.after, last: theirs.after, digest: 0, cluster };
        let is_known = |it: &Receipt| {
            let is_inherited = sources.iter().any(|(original, version)| it.cluster == *original && it.last <= *version);
            it.after == theirs.after && it.last <= theirs.last && (it.cluster == own || is_inherited)
        };
        let base = self.worker.last_removed_version(&run.id).await?;
        let receipts = session.kept_receipts(run, base).await?.into_iter().chain([blank, theirs.clone()]);
        let start = receipts.filter(is_known).max_by_key(|it| it.last);
        start.filter(|start| start.last >= base).ok_or_else(|| self.incomparable(run, theirs))
    }

    /// Succeeds once this cluster has the very rows that the database has got from another.
    pub async fn take_over(&self, session: &dyn Session, run: &Run, theirs: &Receipt) -> Result<()> {
        let start = self.known_start(session, run, theirs).await?;
        let sound = start.last.max(self.shared_versions(&run.id, &run.uid, theirs).await?);
        let begun = self.comparisons.own.lock().get(&run.uid).cloned();
        let begun =
            begun.filter(|(own, _)| own.after == theirs.after && (start.last..=theirs.last).contains(&own.last));
        let (mut own, mut doubtful) = begun.unwrap_or((start, EmptyVersions::default()));
        while own.last < theirs.last {
            let page = self.worker.read(&run.id, page_from(own.last + 1)).await;
            let page = page.map_err(|refusal| RetryableFailure::unread(refusal, Wanted::Page(own.last + 1)))?;
            if page.status.uid != run.uid || (page.versions.is_empty() && page.status.phase.has_ended()) {
                break;
            } else if page.versions.is_empty() {
                let reason = format!(
                    "another cluster has delivered up to version {}, which this run has yet to reach",
                    theirs.last
                );
                return Err(RetryableFailure::Other(reason));
            }
            let rows = PageRows::new(self, run, &page);
            for saved in page.versions.iter().take_while(|saved| saved.version <= theirs.last) {
                let digest = rows.digest(saved).await?;
                if rows.is_empty(saved) {
                    doubtful.add(digest);
                }
                (own.last, own.digest) = (saved.version, own.digest ^ digest);
                self.comparisons.own.lock().insert(run.uid.clone(), (own.clone(), doubtful.clone()));
            }
        }
        if own.last != theirs.last || doubtful.unexplained(own.digest ^ theirs.digest) != 0 {
            // With a key, the rows that are to go may have replaced sound ones, which must then come again.
            let kept = if run.keyed_sinks().next().is_some() {
                self.worker.last_removed_version(&run.id).await?
            } else {
                sound
            };
            return Err(RetryableFailure::Other(format!(
                "this run differs, somewhere after version {sound}, from the {} versions that another cluster has delivered. {}",
                theirs.last,
                self.doubt(run, Doubt::DiffersAfter(kept))
            )));
        } else if own.digest != theirs.digest && doubtful.0.len() > EmptyVersions::MOST {
            return Err(self.incomparable(run, theirs));
        }
        self.renew_mark(session, run, own.last, true).await
    }

    /// Commits the run's progress as it is, and as this cluster's.
    pub async fn renew_mark(&self, session: &dyn Session, run: &Run, at: Version, keeps_receipt: bool) -> Result<()> {
        let (change, cluster) = (Change { run, from: at, to: at, keeps_receipt }, self.identity().await?);
        session.begin(&change, &[]).await?;
        session.commit(&change, &Receipt { after: at, last: at, digest: 0, cluster: cluster.into() }).await
    }

    fn incomparable(&self, run: &Run, theirs: &Receipt) -> RetryableFailure {
        RetryableFailure::Other(format!(
            "another cluster has delivered up to version {}, and its receipt cannot be compared with this run. If both had the same \
             batches and amendments, {}, and delivery goes on",
            theirs.last,
            self.doubt(run, Doubt::Incomparable)
        ))
    }
}
