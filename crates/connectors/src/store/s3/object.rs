//! Reads ranges of an object, each from the version that was pinned.
//!
//! Every request names the version, if the bucket keeps versions, and demands the ETag in any case. So an object that
//! is overwritten gives the pinned bytes or an error, and never some of the old and some of the new.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use object_store::{
    Error, GetOptions, ObjectStore,
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use parking_lot::Mutex;

use super::{
    Answers, Bucket, Pending, ScanReads, first_cause, is_absent, request_error,
    retries::Retrier,
    wait,
    window::{Permit, Window},
};
use crate::{File, InputError, Probe, error::Result, file::Revision, store::Handle};

/// A read that goes on from an earlier one fetches this many times as much as that did.
const GROWTH: u64 = 8;
const MAX_WINDOW_BYTES: u64 = 4 << 20;
/// A sandbox reads a large row group a page at a time, at one place for each column.
const MAX_WINDOWS: usize = 16;
const NULL_VERSION: &str = "null";

pub(crate) struct Object {
    pin: Arc<Pin>,
    /// Where its requests are kept, and its name there.
    answers: Option<(Arc<Answers>, Arc<str>)>,
    /// What has been read ahead, with its offset. The one that was used last is first.
    windows: Mutex<VecDeque<(u64, Bytes)>>,
}

struct Pin {
    store: Arc<AmazonS3>,
    window: Arc<Window>,
    retrier: Retrier,
    key: Path,
    file: File,
    /// A table's file has none before it is pinned.
    tag: Option<String>,
    version: Option<String>,
}

impl Object {
    pub(super) fn new(name: &str, bucket: Bucket, key: Path, file: &File) -> Result<Self> {
        let (tag, version) = match file.revision.clone() {
            Revision::Object { tag, version } | Revision::LoggedObject { tag, version, .. } => (Some(tag), version),
            Revision::Logged { .. } => (None, None),
            _ => return Err(InputError::changed(&file.path, 0, "it was not pinned in a bucket")),
        };
        let ((store, _, window), scan) = (bucket.clone(), ScanReads::current());
        let retrier = Retrier::new(bucket, key.as_ref(), &file.path, scan.as_ref());
        let named = |answers| (answers, format!("{:?}", (name, key.as_ref() as &str, &tag, &version)).into());
        let answers = scan.and_then(|scan| scan.answers).map(named);
        let pin = Pin { store, window, retrier, key, file: file.clone(), tag, version };
        Ok(Self { pin: Arc::new(pin), answers, windows: Mutex::default() })
    }

    fn get(&self, range: Range<u64>) -> impl Future<Output = Result<Bytes>> + use<> {
        let (pin, request) = (self.pin.clone(), || self.pin.clone().get(range.clone()));
        let kept = self.answers.as_ref().and_then(|(answers, name)| answers.get(name, &range, request));
        let answer = kept.map_or_else(|| request().boxed(), FutureExt::boxed);
        async move { pin.retrier.within_epoch(answer).await }
    }
}

impl Handle for Object {
    /// Reads ahead, as a request takes as long as a megabyte or two does.
    fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let mut windows = self.windows.lock();
        let reaches = |(start, bytes): &(u64, Bytes)| (*start..=start + bytes.len() as u64).contains(&range.start);
        let found = windows.iter().position(reaches).and_then(|at| windows.remove(at));
        let (start, bytes) = match found {
            Some((start, bytes)) if range.end <= start + bytes.len() as u64 => (start, bytes),
            _ => {
                let ahead = found.map_or(0, |(_, bytes)| MAX_WINDOW_BYTES.min(bytes.len() as u64 * GROWTH));
                let end = range.end.max(range.start + ahead).min(self.pin.file.bytes);
                (range.start, wait(self.get(range.start..end))?)
            }
        };
        windows.truncate(MAX_WINDOWS - 1);
        windows.push_front((start, bytes.clone()));
        Ok(bytes.slice((range.start - start) as usize..(range.end - start) as usize))
    }

    fn is_remote(&self) -> bool {
        true
    }

    fn request(&self, range: Range<u64>) -> Option<Pending> {
        Some(Pending::start(self.get(range)))
    }

    /// Requests overlap, so one more costs little time.
    fn gap_bytes(&self) -> u64 {
        32 << 10
    }
}

impl Pin {
    async fn get(self: Arc<Self>, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let turn = || self.window.admit(self.retrier.reader(), range.end - range.start);
        let probe = || Some(Probe::of_range(&self.file, &range));
        self.retrier.insist(turn, |permit| self.attempt(permit, &range), probe).await
    }

    /// A gateway's page can pass for another object, but not for a listing.
    async fn is_listed_unchanged(&self) -> Result<bool> {
        let options = PaginatedListOptions { delimiter: Some("/".into()), max_keys: Some(1), ..Default::default() };
        let page = self.store.list_paginated(Some(self.key.as_ref()), options).await;
        let listed = page.map_err(|error| request_error(&self.file.path, &error))?.result.objects;
        Ok(listed.iter().any(|it| {
            it.location == self.key && it.size == self.file.bytes && (self.tag.is_none() || it.e_tag == self.tag)
        }))
    }

    async fn attempt(&self, permit: Permit<'_>, range: &Range<u64>) -> Result<Bytes> {
        let overwritten = || InputError::changed(&self.file.path, 0, "it has been written again");
        let explain = |error| match error {
            Error::NotFound { .. } if is_absent(&error) => {
                InputError::changed(&self.file.path, 0, "it is no longer in the bucket")
            }
            // Some stores answer so for an object that is gone.
            Error::Precondition { .. } if first_cause(&error).to_string().ends_with("PreconditionFailed") => {
                InputError::changed(&self.file.path, 0, "it has been written again, or is no longer in the bucket")
            }
            // It has become shorter.
            error if self.tag.is_none() && super::status(&error) == Some(416) => overwritten(),
            error => request_error(&self.file.path, &error),
        };
        let get = async |version| {
            let (if_match, range) = (self.tag.clone(), Some(range.clone().into()));
            let options = GetOptions { if_match, version, range, ..GetOptions::default() };
            self.store.get_opts(&self.key, options).await.map_err(explain)
        };
        let answer = match get(self.version.clone()).await {
            // An object that is older than its bucket's versioning is kept too, though it has named no version.
            Err(changed @ InputError::Changed { .. }) if self.version.is_none() && self.tag.is_some() => {
                get(Some(NULL_VERSION.into())).await.map_err(|error| match error {
                    InputError::Io { .. } => error,
                    _ => changed,
                })?
            }
            answer => answer?,
        };
        permit.note_answer();
        // Not every store heeds `If-Match`.
        if (self.tag.is_some() && answer.meta.e_tag != self.tag) || answer.meta.size != self.file.bytes {
            return Err(match self.is_listed_unchanged().await {
                Ok(true) => InputError::unsettled(
                    &self.file.path,
                    "the answer is not of that object; a gateway may have sent it",
                ),
                Err(outage @ InputError::Io { .. }) => outage,
                _ => overwritten(),
            });
        }
        match answer.bytes().await.map_err(explain)? {
            bytes if bytes.len() as u64 == range.end - range.start => Ok(bytes),
            _ => {
                let cause = "the object store's answer was cut short".into();
                Err(InputError::Io { path: self.file.path.clone(), cause, transient: true })
            }
        }
    }
}
