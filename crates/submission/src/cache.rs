//! Decoded submissions. A run's coordinator and its clients need the same one again and again.

use std::{collections::VecDeque, sync::Arc};

use baton_catalog::Unavailable;
use baton_cluster::SubmissionStore;
use baton_protocol::{
    Digest,
    reasons::{Code, Reason},
    record::RunRecord,
    stored,
};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::Submission;

const MAX_CACHED: usize = 128;
/// By their encoded size. The one that was loaded last stays, however large it is.
const MAX_CACHED_BYTES: usize = 32 << 20;
/// A larger one is not passed from worker to worker.
const MAX_SENT_BYTES: usize = 256 << 10;

/// The stored submissions, of which this worker keeps those that it has used lately.
pub struct Submissions {
    stored: Arc<SubmissionStore>,
    cache: Mutex<VecDeque<(Digest, Arc<Submission>, usize)>>,
}

impl Submissions {
    /// With nothing cached.
    pub fn new(stored: Arc<SubmissionStore>) -> Arc<Self> {
        Arc::new(Self { stored, cache: Mutex::default() })
    }

    /// See [`SubmissionStore::save`]. `bytes` is the submission's encoded form.
    pub async fn save(&self, record: &RunRecord, submission: Submission, bytes: &Bytes) -> Result<Bytes, String> {
        let for_catalog = self.stored.save(record, bytes).await?;
        self.remember(record.facts.submission, submission, bytes.len());
        Ok(for_catalog)
    }

    /// The run's submission, or why it cannot be had.
    pub async fn load(&self, record: &RunRecord) -> Result<Arc<Submission>, Reason> {
        self.load_from(record.facts.submission, self.stored.load(record)).await
    }

    /// The submission with this digest. Its `bytes` are awaited only if it is not cached.
    pub async fn load_from(
        &self,
        digest: Digest,
        bytes: impl Future<Output = Result<Bytes, Reason>>,
    ) -> Result<Arc<Submission>, Reason> {
        if let Some((_, submission, _)) = self.cache.lock().iter().find(|(cached, ..)| *cached == digest) {
            return Ok(submission.clone());
        }
        let bytes = bytes.await?;
        let submission = stored::decode(&bytes)
            .map_err(|_| Reason::new(Code::OtherRelease, "it was submitted to another release of Baton"))?;
        Ok(self.remember(digest, submission, bytes.len()))
    }

    /// The run's submission, for [`Self::receive`], if it is small and at hand.
    pub fn sent(&self, record: &RunRecord) -> Option<Bytes> {
        let (_, submission, bytes) = self.cache.lock().iter().find(|it| it.0 == record.facts.submission).cloned()?;
        (bytes <= MAX_SENT_BYTES).then(|| stored::encode(&*submission))
    }

    /// Keeps a submission that is about to be loaded. It is found only by its digest.
    pub fn receive(&self, bytes: &Bytes) {
        if let Ok(submission) = stored::decode(bytes) {
            self.remember(Digest::of(bytes), submission, bytes.len());
        }
    }

    /// See [`SubmissionStore::remove`].
    pub async fn remove(&self, digest: Digest) -> Result<(), Unavailable> {
        self.stored.remove(digest).await
    }

    fn remember(&self, digest: Digest, submission: Submission, bytes: usize) -> Arc<Submission> {
        let submission = Arc::new(submission);
        let mut cache = self.cache.lock();
        cache.truncate(MAX_CACHED - 1);
        while cache.iter().map(|(.., bytes)| bytes).sum::<usize>() > MAX_CACHED_BYTES {
            cache.pop_back();
        }
        cache.push_front((digest, submission.clone(), bytes));
        submission
    }
}
