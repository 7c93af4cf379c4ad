//! Objects in S3, or in a store that speaks its protocol: listing them, and pinning each to its version.
//!
//! The endpoint, region and credentials are the worker's own, from the `AWS_*` variables or its profile. A workflow cannot set them.

mod answers;
mod credentials;
mod hedge;
mod http;
mod late;
mod object;
mod overdue;
mod pending;
mod refusal;
mod retries;
mod settings;
mod silence;
mod window;

use std::{collections::BTreeMap, fmt::Display, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::{
    BackoffConfig, Error, ListResult, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::AmazonS3,
    client::{HttpError, HttpErrorKind},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use parking_lot::Mutex;

pub use self::{
    answers::Answers,
    hedge::limit_second_reads,
    http::{S3Traffic, s3_traffic},
    late::LateRead,
    retries::{FRESH_READ_TIME, READ_PATIENCE, ReadRetries, ScanReads},
    window::{limit_bucket_reads, share_buckets, spare_the_network},
};
use self::{
    credentials::NoCredentials, object::Object, refusal::Refusal, retries::Retrier, silence::Silence, window::Window,
};
pub(crate) use self::{
    http::client,
    pending::{Pending, wait},
};
use super::{Entry, Found, Handle, REQUESTS_AT_ONCE, Stat, Store, may_be_a_log};
use crate::{
    File, InputError, confine,
    error::Result,
    file::Revision,
    source::{join, table},
};

/// After this the request's caller is told the cause. A run's reads then go on in [`retries`].
const RETRY: RetryConfig = RetryConfig {
    backoff: BackoffConfig { init_backoff: Duration::from_millis(20), max_backoff: Duration::from_secs(1), base: 3.0 },
    max_retries: 6,
    retry_timeout: Duration::from_secs(15),
};

/// A workflow chooses the bucket, so the clients that are kept have a bound.
const MAX_BUCKETS: usize = 64;

type Bucket = (Arc<AmazonS3>, Arc<Silence>, Arc<Window>);

/// By name.
static STORES: Mutex<BTreeMap<String, Bucket>> = Mutex::new(BTreeMap::new());

/// For how long this process has been waiting for the data root's bucket, without an answer to any request.
pub fn bucket_silence(root: &str) -> Duration {
    let silence = Prefix::parse(root).and_then(|root| Some(STORES.try_lock()?.get(&root.bucket)?.1.length()));
    silence.unwrap_or_default()
}

/// A data root in a bucket.
pub(crate) struct Prefix {
    bucket: String,
    prefix: String,
}

impl Prefix {
    /// Knows `s3://bucket/prefix`.
    pub fn parse(root: &str) -> Option<Self> {
        let location = root.strip_prefix("s3://")?;
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        let is_bucket = bucket.starts_with(char::is_alphanumeric) && bucket.bytes().all(is_plain);
        let prefix = object_key(prefix).ok().filter(|_| is_bucket)?;
        Some(Self { bucket: bucket.into(), prefix: prefix.into() })
    }
}

impl Store for Prefix {
    fn is_remote(&self) -> bool {
        true
    }

    fn top(&self) -> String {
        format!("s3://{}/", self.bucket)
    }

    fn find(&self, path: &str) -> Result<Found> {
        let (listing, folder) = (self.list(path)?, self.key(path)?);
        let files = listing.objects.iter().map(|object| (object.location.clone(), false));
        let keys = Vec::from_iter(files.chain(listing.common_prefixes.into_iter().map(|prefix| (prefix, true))));
        if keys.is_empty() {
            let missing =
                || InputError::missing(path, format!("does not exist in s3://{}/{}", self.bucket, self.prefix));
            let object = if folder.is_root() { None } else { self.head(path)? }.ok_or_else(missing)?;
            return stat(path, object).map(Found::File);
        }
        // Some tools mark a folder with an empty object of the folder's own name.
        let entry = |(key, is_folder): &(Path, bool)| {
            Some(Entry { name: key.filename()?.into(), is_folder: *is_folder, flaw: None })
        };
        Ok(Found::Folder(keys.iter().filter(|(key, _)| *key != folder).filter_map(entry).collect()))
    }

    fn locations(&self, path: &str) -> Result<Vec<String>> {
        Ok(vec![self.key(path)?.into()])
    }

    /// No request leaves the roots that the operator allows.
    fn has_name_at(&self, path: &str, location: &str, is_wanted: Option<fn(&str) -> bool>) -> Result<bool> {
        if !confine::is_allowed(&format!("s3://{}/{location}", self.bucket)) {
            return Ok(false);
        }
        let (store, folder) = (self.store()?, parse_key(path, location)?);
        let look = || wait(has_name(store.clone(), folder.clone(), is_wanted));
        // A policy refuses every time.
        match look().or_else(|error| if is_forbidden(&error) { look() } else { Err(error) }) {
            Err(error) if is_absent(&error) => Ok(false),
            Err(error) if is_forbidden(&error) && self.is_above_grant(path, location)? => {
                self.has_usual_name(path, location)
            }
            found => found.map_err(|error| match request_error(path, &error) {
                InputError::Denied { cause, .. } => {
                    InputError::denied(path, format!("it {}: {cause}", may_be_a_log(location)))
                }
                error => error,
            }),
        }
    }

    /// A gateway's own page would pass for any object, so a listing must have it too.
    fn exists(&self, path: &str) -> Result<bool> {
        if self.head(path)?.is_none() {
            return Ok(false);
        }
        let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
        match self.find(folder) {
            Ok(Found::Folder(entries)) => Ok(entries.iter().any(|entry| entry.name == name)),
            Ok(Found::File(_)) | Err(InputError::Missing { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// A listing has no versions, and one object that has none says nothing of the others. So each is asked for its own.
    /// A gateway's own page would pass for that answer, so the listing must have the same size.
    fn stat(&self, folder: &str, files: &[String]) -> Result<Vec<Stat>> {
        let (store, key) = (self.store()?, self.key(folder)?);
        let listing = wait(async move { store.list_with_delimiter(Some(&key)).await });
        let listing = listing.map_err(|error| request_error(folder, &error))?.objects;
        let sizes = BTreeMap::from_iter(listing.into_iter().map(|object| (object.location, object.size)));
        let listed = |(path, found): (&String, Option<Stat>)| match found {
            Some(stat) if Some(&stat.bytes) == sizes.get(&self.key(path)?) => Ok(stat),
            Some(_) => Err(InputError::unsettled(path, "it was listed with another size just now")),
            None => Err(InputError::unsettled(path, "it was removed just now")),
        };
        files.iter().zip(self.stat_objects(files)?).map(listed).collect()
    }

    fn stat_objects(&self, files: &[String]) -> Result<Vec<Option<Stat>>> {
        let mut requests = Vec::new();
        for path in files {
            let (head, path) = (self.request_head(path)?, path.clone());
            requests.push(async move { head.await?.map(|object| stat(&path, object)).transpose() });
        }
        wait(futures::stream::iter(requests).buffered(REQUESTS_AT_ONCE).try_collect())
    }

    fn log_files(&self, path: &str) -> Result<Vec<File>> {
        let objects = self.list(path)?.objects;
        let file = |object: ObjectMeta| {
            let file = File::logged(join(path, object.location.filename()?), object.size, true);
            let tag = object.e_tag.filter(|tag| !tag.trim_matches('"').is_empty());
            let revision = tag.map_or(file.revision, |tag| Revision::Object { tag, version: None });
            Some(File { revision, ..file })
        };
        Ok(objects.into_iter().filter_map(file).collect())
    }

    fn open(&self, file: &File, tail: Range<u64>) -> Result<(Box<dyn Handle>, Bytes)> {
        let object = Object::new(&self.bucket, self.client()?, self.key(&file.path)?, file)?;
        let tail = if tail.is_empty() { Bytes::new() } else { object.read(tail)? };
        Ok((Box::new(object), tail))
    }
}

impl Prefix {
    fn list(&self, path: &str) -> Result<ListResult> {
        let (store, folder) = (self.store()?, self.key(path)?);
        let look = || {
            let (store, folder) = (store.clone(), folder.clone());
            wait(async move { store.list_with_delimiter(Some(&folder)).await })
        };
        // An empty prefix has a listing too, so no other 404 says that a folder is missing. See `is_absent`.
        match look().or_else(|error| if matches!(error, Error::NotFound { .. }) { look() } else { Err(error) }) {
            Err(error) if is_absent(&error) => {
                Ok(ListResult { common_prefixes: Vec::new(), objects: Vec::new(), extensions: Default::default() })
            }
            Err(error) if first_cause(&error).to_string().ends_with("NoSuchBucket") => {
                Err(InputError::denied(path, format!("the object store: there is no bucket {}", self.bucket)))
            }
            listed => listed.map_err(|error| request_error(path, &error)),
        }
    }

    /// Credentials may be good for the data root alone, or for a part of it that has `path`. Whether the folder that holds
    /// `location` lies above that.
    fn is_above_grant(&self, path: &str, location: &str) -> Result<bool> {
        if !parse_key(path, location)?.prefix_matches(&self.key("")?) {
            return Ok(true);
        }
        // This fails while the credentials are refused altogether.
        self.list(path)?;
        let (store, outer) = (self.store()?, parse_key(path, location.rsplit_once('/').map_or("", |it| it.0))?);
        Ok(wait(async move { store.list_with_delimiter(Some(&outer)).await }).is_err_and(|error| is_forbidden(&error)))
    }

    /// Whether a log that may not be listed has a file whose name is known. Policies often allow more reading than listing.
    fn has_usual_name(&self, path: &str, location: &str) -> Result<bool> {
        for name in table::usual_names(location) {
            let (store, key) = (self.store()?, parse_key(path, &join(location, name))?);
            match wait(async move { store.head(&key).await }) {
                Ok(_) => return Ok(true),
                Err(Error::NotFound { .. } | Error::PermissionDenied { .. }) => {}
                Err(error) => return Err(request_error(path, &error)),
            }
        }
        Ok(false)
    }

    fn head(&self, path: &str) -> Result<Option<ObjectMeta>> {
        wait(self.request_head(path)?)
    }

    fn request_head(&self, path: &str) -> Result<impl Future<Output = Result<Option<ObjectMeta>>> + use<>> {
        let (store, key, path) = (self.store()?, self.key(path)?, path.to_owned());
        let retrier = Retrier::new(self.client()?, key.as_ref(), &path, None);
        Ok(async move {
            let attempt = |()| async {
                match store.head(&key).await {
                    Err(Error::NotFound { .. }) => Ok(None),
                    found => found.map(Some).map_err(|error| request_error(&path, &error)),
                }
            };
            retrier.within_epoch(retrier.insist(|| async {}, attempt, || None)).await
        })
    }

    fn key(&self, path: &str) -> Result<Path> {
        parse_key(path, &join(&self.prefix, path))
    }

    fn store(&self) -> Result<Arc<AmazonS3>> {
        Ok(self.client()?.0)
    }

    /// The bucket's client, which keeps its connections and its credentials from one run to the next.
    fn client(&self) -> Result<Bucket> {
        let mut stores = STORES.lock();
        if let Some(client) = stores.get(&self.bucket) {
            return Ok(client.clone());
        }
        let (silence, window) = (Arc::new(Silence::default()), Arc::new(Window::default()));
        let store = Arc::new(connect(&self.bucket, RETRY, http::Connector(Some(silence.clone()), window.clone()))?);
        if stores.len() == MAX_BUCKETS {
            stores.clear();
        }
        Ok(stores.entry(self.bucket.clone()).or_insert((store, silence, window)).clone())
    }
}

/// Lists the `folder` only as far as the first such name, and none of the folders in it.
async fn has_name(store: Arc<AmazonS3>, folder: Path, is_wanted: Option<fn(&str) -> bool>) -> Result<bool, Error> {
    let (prefix, mut page_token) = (format!("{folder}/"), None);
    loop {
        let options = PaginatedListOptions { delimiter: Some("/".into()), page_token, ..Default::default() };
        let page = store.list_paginated(Some(&prefix), options).await?;
        let keys = page.result.objects.iter().map(|object| &object.location).chain(&page.result.common_prefixes);
        let is_found = keys.filter_map(Path::filename).any(|name| is_wanted.is_none_or(|is_wanted| is_wanted(name)));
        page_token = page.page_token.filter(|token| !token.is_empty());
        if is_found || page_token.is_none() {
            return Ok(is_found);
        }
    }
}

/// A patient client of a bucket, as the `AWS_*` variables describe it.
pub fn s3_client(bucket: &str) -> Result<AmazonS3> {
    connect(bucket, RetryConfig::default(), http::Connector(None, Arc::default()))
}

fn connect(bucket: &str, retry: RetryConfig, connector: http::Connector) -> Result<AmazonS3> {
    let store = settings::builder(bucket)?.with_retry(retry).with_http_connector(connector).build();
    store.map_err(|error| InputError::denied(bucket, format!("the AWS_* variables are wrong: {error}")))
}

fn parse_key(path: &str, key: &str) -> Result<Path> {
    object_key(key).map_err(|cause| InputError::path(path, cause))
}

/// The object or prefix that `key` names. Rights are judged by the parts between slashes, so every request's key comes from here,
/// and none passes that a server might cut into other parts. SeaweedFS takes a backslash for a slash.
pub fn object_key(key: &str) -> Result<Path, &'static str> {
    if key.contains('\\') {
        return Err("has a backslash, which some object stores take for a slash");
    }
    Path::parse(key).map_err(|_| "cannot be an object's name")
}

fn stat(path: &str, object: ObjectMeta) -> Result<Stat> {
    let tag = object.e_tag.ok_or_else(|| outage(path, "it gave no ETag, so a change to the object would not show"))?;
    let revision = Revision::Object { tag, version: object.version };
    Ok(Stat { bytes: object.size, revision, real_place: None })
}

/// A failure that says nothing about the data, unless the store has answered with a key that cannot be read.
fn request_error(path: &str, error: &Error) -> InputError {
    if let Error::InvalidPath { source } = error {
        return InputError::path(path, format!("holds an object whose name cannot be read; rename it: {source}"));
    } else if let Some(cause) = cause_of_type::<NoCredentials>(error) {
        return InputError::denied(path, cause);
    }
    let answer = cause_of_type::<object_store::RetryError>(error).and_then(|answer| {
        Some(Refusal {
            status: answer.status()?.as_u16(),
            code: answer.body().unwrap_or_default().into(),
            region: None,
        })
    });
    match cause_of_type(error).or(answer.as_ref()) {
        // See `is_absent`. A gateway's own page fails an `If-Match` too.
        Some(Refusal { status: 404 | 412, .. }) => outage(path, first_cause(error)),
        Some(refusal) if refusal.passes() => outage(path, refusal),
        Some(refusal) => InputError::denied(path, format!("the object store: {refusal}; {}", refusal.advice())),
        None if cause_of_type::<HttpError>(error).is_some_and(|it| it.kind() == HttpErrorKind::InvalidRequest) => {
            InputError::denied(path, format!("the object store: {}", first_cause(error)))
        }
        None => outage(path, first_cause(error)),
    }
}

fn cause_of_type<T: std::error::Error + 'static>(error: &Error) -> Option<&T> {
    causes(error).find_map(|cause| cause.downcast_ref())
}

fn status(error: &Error) -> Option<u16> {
    Some(cause_of_type::<object_store::RetryError>(error)?.status()?.as_u16())
}

fn outage(path: &str, cause: impl Display) -> InputError {
    InputError::Io { path: path.into(), cause: format!("the object store: {cause}"), transient: true }
}

fn causes<'a>(
    error: &'a (dyn std::error::Error + 'static),
) -> impl Iterator<Item = &'a (dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error), |error| error.source())
}

/// The outer errors repeat it, with a count of milliseconds that would make each status differ.
fn first_cause<'a>(error: &'a (dyn std::error::Error + 'static)) -> &'a dyn std::error::Error {
    causes(error).last().expect("an error is its own first cause")
}

/// Whether the store knows the credentials, and its policy is against the request.
fn is_forbidden(error: &Error) -> bool {
    status(error) == Some(403) && first_cause(error).to_string().ends_with("AccessDenied")
}

/// Whether the store itself says so. A gateway that has lost its store answers 404 too, as does a store without its disk.
fn is_absent(error: &Error) -> bool {
    let cause = first_cause(error).to_string();
    ["NoSuchKey", "NoSuchVersion"].iter().any(|code| cause.ends_with(code))
}
