//! What one machine sees of an input.

use baton_connectors::{File, InputError, InputSpec};
use baton_protocol::{Digest, Version, codec};
use baton_types::Filter;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::{DataRoot, digests, pin::pin_listed, tables::TablePart, tally::Lack};

const COPIES_READ_AT_ONCE: usize = 8;

/// An input as the workflow names it, and which batch of it unless it is being submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Source {
    pub spec: InputSpec,
    pub batch: Option<Version>,
    /// The columns that need not be pinned.
    pub omitted: Vec<String>,
    /// Set once it is known to be a table with a log.
    pub table: Option<TablePart>,
}

impl Source {
    /// For a message.
    pub fn folder(&self) -> String {
        self.spec.path.replace("{iteration}", &self.batch.unwrap_or(1).to_string())
    }
}

/// The files that one machine has found of a source.
pub(crate) struct Listing {
    /// `None` for a batch that is not complete yet.
    pub files: Result<Option<Vec<File>>, InputError>,
    /// It covers each file's inode and times, so another machine has the same only if it sees the very same files.
    pub digest: Digest,
}

/// What a machine has there, as the worker that has listed a source is told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum View {
    /// What that worker has: the same files, or the same reason to refuse them.
    Same,
    /// Files of its own, with this digest of their names, sizes and contents.
    Files(Digest),
    Refused(InputError),
}

/// A machine's view, and the digest of its listing.
pub(crate) type Look = (Result<View, Lack>, Digest);

impl Listing {
    fn new(files: Result<Option<Vec<File>>, InputError>) -> Self {
        Self { digest: Digest::of(&codec::encode(&files)), files }
    }

    /// A table's listing has no files, so a stamp tells it from a copy's.
    fn of_input(root: &str, Source { spec, table, .. }: &Source) -> Self {
        let stamp = match table {
            Some(TablePart::Files(snapshot)) => baton_connectors::files_stamp(root, &snapshot.files),
            _ => match baton_connectors::list(root, spec) {
                Ok(files) if files.is_empty() && table.is_some() => baton_connectors::log_stamp(root, spec),
                files => return Self::new(files.map(Some)),
            },
        };
        stamp.map_or_else(|error| Self::new(Err(error)), |it| Self { files: Ok(Some(Vec::new())), digest: Digest(it) })
    }

    /// Whether it says something about the data, and not only about this machine.
    pub fn is_view(&self, root: DataRoot<'_>) -> bool {
        match &self.files {
            Ok(files) => files.is_some(),
            Err(error) => !error.is_local() && baton_connectors::is_folder(root.name).is_ok(),
        }
    }

    /// The view, for a worker whose listing has the digest `theirs`. Only a copy is opened: a stale one may have the
    /// right names and sizes.
    pub async fn view(&self, root: DataRoot<'_>, source: &Source, theirs: Digest) -> Result<View, Lack> {
        match &self.files {
            _ if self.is_view(root) && self.digest == theirs => Ok(View::Same),
            Ok(Some(files)) if source.table.is_some() => match pin_listed(root, source, files.clone()).await {
                Ok(snapshot) => Ok(View::Files(root.with(move |_| snapshot.manifest_digest()).await)),
                Err(error) if error.is_transient() => Err(Lack::Unable),
                Err(error) => Ok(View::Refused(error)),
            },
            Ok(Some(files)) => {
                let pinned = match source.spec.filter == Filter::ALWAYS || !files.iter().any(File::needs_digest) {
                    true => digests::digest(root, files.clone(), &source.omitted).await,
                    false => pin_listed(root, source, files.clone()).await.map(|snapshot| snapshot.files),
                };
                let pinned = match pinned {
                    Err(error) if !error.is_local() => return Ok(View::Refused(error)),
                    pinned => pinned.map_err(|_| Lack::Unable)?,
                };
                Ok(View::Files(Digest(baton_connectors::identity(&pinned))))
            }
            Err(error) if self.is_view(root) => Ok(View::Refused(error.clone())),
            Err(InputError::Io { transient: true, .. }) => Err(Lack::Unable),
            Ok(None) | Err(_) => {
                let path = source.spec.path.clone();
                let may_lag = path.contains("{iteration}") && baton_connectors::is_folder(root.name) == Ok(true);
                let lags = may_lag && root.with(move |root| baton_connectors::has_stream(root, &path)).await;
                Err(if lags { Lack::NotYet } else { Lack::Nothing })
            }
        }
    }
}

/// Lists `sources`, which are all inputs of a submission, or all batches of one version.
pub(crate) async fn list(root: DataRoot<'_>, sources: &[Source]) -> Vec<Listing> {
    let (batch, sources) = (sources.first().and_then(|source| source.batch), sources.to_vec());
    root.with(move |root| match batch {
        Some(version) => {
            let paths = Vec::from_iter(sources.into_iter().map(|source| source.spec.path));
            baton_connectors::list_batches(root, &paths, version).into_iter().map(Listing::new).collect()
        }
        None => sources.iter().map(|source| Listing::of_input(root, source)).collect(),
    })
    .await
}

/// This worker's answer to [`Question::Look`](crate::Question::Look).
pub(crate) async fn look(root: DataRoot<'_>, sources: &[Source], theirs: &[Digest]) -> Vec<Look> {
    let own = list(root, sources).await;
    let look = async |((own, source), theirs): ((&Listing, &Source), &Digest)| {
        (own.view(root, source, *theirs).await, own.digest)
    };
    let looks = Vec::from_iter(own.iter().zip(sources).zip(theirs).map(look));
    stream::iter(looks).buffered(COPIES_READ_AT_ONCE).collect().await
}
