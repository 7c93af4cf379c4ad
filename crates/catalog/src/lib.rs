//! The cluster's small, linearizable key-value store: etcd or embedded.
//!
//! Workers reach either through [`connect`], and a catalog machine runs [`serve`]. `embedded` is one process with one
//! file. `etcd` is the client of a real etcd cluster, and `launcher` keeps one member of that cluster running.

mod checked;
mod embedded;
mod era;
mod etcd;
mod http;
mod launcher;

use std::{path::PathBuf, sync::Arc};

use anyhow::Context;
use async_trait::async_trait;
use baton_security::Credentials;
use bytes::Bytes;
use checked::Checked;
pub use era::Era;

/// Tells one write of a key from another. Revisions can only be compared for equality. They are drawn at random, so
/// none comes round again when a catalog loses its disks or goes back in time.
pub type Revision = u64;

/// A key, and what was last written to it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Entry {
    /// The key.
    pub key: String,
    /// The value, of at most 1 MiB.
    pub value: Bytes,
    /// The write that left this value.
    pub revision: Revision,
}

/// The catalog cannot be used for now, mostly as no quorum answered in time. A write that ends so may still take
/// effect, even later.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

const REFUSED: &str = "the catalog refuses to write";

impl Unavailable {
    /// No quorum answered, for this reason.
    pub fn no_quorum(reason: String) -> Self {
        Self(format!("no catalog quorum: {reason}"))
    }

    /// The catalog answers, but will not take this write until someone has dealt with the reason.
    fn refused(reason: &str) -> Self {
        Self(format!("{REFUSED}: {reason}"))
    }

    /// Whether the write was refused, so that waiting will not help.
    pub fn is_refusal(&self) -> bool {
        self.0.starts_with(REFUSED)
    }
}

/// Every call is linearizable unless it says otherwise. It ends within a few seconds, except that a large read may take
/// minutes while it makes progress.
#[async_trait]
pub trait Catalog: Send + Sync {
    /// The entry at `key`.
    async fn get(&self, key: &str) -> Result<Option<Entry>, Unavailable>;
    /// The entries whose keys begin with `prefix`, in order.
    async fn list(&self, prefix: &str) -> Result<Vec<Entry>, Unavailable>;
    /// The same without the values. This one may be out of date, or lack some.
    async fn revisions(&self, prefix: &str) -> Result<Vec<(String, Revision)>, Unavailable> {
        Ok(self.list(prefix).await?.into_iter().map(|entry| (entry.key, entry.revision)).collect())
    }
    /// About how much of its quota it uses, with what it has yet to compact. One without a quota gives 0.
    async fn used_bytes(&self) -> Result<u64, Unavailable> {
        Ok(0)
    }
    /// Writes `value` if the key is at the `expected` revision, or is absent and none is expected. Gives the new
    /// revision, or `None` if the key was otherwise, in which case this call certainly wrote nothing.
    async fn swap(&self, key: &str, expected: Option<Revision>, value: Bytes) -> Result<Option<Revision>, Unavailable>;
    /// Removes `key`, whatever its revision.
    async fn remove(&self, key: &str) -> Result<(), Unavailable>;
    /// Removes `key` if each of the `expected` keys is at its revision.
    async fn remove_if(&self, key: &str, expected: &[(&str, Revision)]) -> Result<(), Unavailable>;
    /// Removes `key` if it is at this revision.
    async fn remove_at(&self, key: &str, revision: Revision) -> Result<(), Unavailable> {
        self.remove_if(key, &[(key, revision)]).await
    }
    /// Which incarnation of the catalog gave the latest answer. If it is the same before and after a read, or a swap
    /// that wrote, that incarnation gave the answer.
    fn era(&self) -> Era;
}

/// A catalog's address is not understood.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0:?} is not a catalog's address; write embedded://HOST:PORT or etcd://HOST:PORT,HOST:PORT,...")]
pub struct BadSpec(pub String);

/// A client of the catalog at `embedded://host:port` or `etcd://host:port,host:port,...`. It dials when it is used.
/// With `credentials` it speaks mutual TLS.
pub fn connect(spec: &str, credentials: Option<&Credentials>) -> Result<Arc<dyn Catalog>, BadSpec> {
    let (kind, addresses) = spec.split_once("://").ok_or_else(|| BadSpec(spec.into()))?;
    let addresses: Option<Vec<_>> = addresses.split(',').map(|address| http::Address::parse(address.trim())).collect();
    let http = http::Http::new(credentials);
    match (kind, addresses.as_deref()) {
        ("embedded", Some([address])) => Ok(Checked::wrap(embedded::Client::new(http, address.clone()))),
        ("etcd", Some(addresses)) => Ok(Checked::wrap(etcd::Client::new(&http, addresses))),
        _ => Err(BadSpec(spec.into())),
    }
}

/// What `baton catalog` is told.
pub struct Options {
    /// Everything that this node keeps on disk.
    pub dir: PathBuf,
    /// Where clients reach this node, as `host:port`. An etcd member also takes the next two ports.
    pub listen: String,
    /// The `listen` of every etcd member, this one included. With none, this is the embedded catalog.
    pub members: Vec<String>,
    /// For the embedded catalog: a non-blocking socket that already listens at `listen`.
    pub listener: Option<std::net::TcpListener>,
    /// With these, every port of the node takes only machines of the fleet.
    pub credentials: Option<Arc<Credentials>>,
    /// Without them, this keeps web pages out of etcd by the `Host`, and so saves a relay. See `launcher/browsers.rs`.
    pub requires_own_host: bool,
}

/// Runs a catalog node, and returns only if it cannot. Call it outside any async runtime, on a thread that lasts:
/// etcd dies with the thread that started it.
pub fn serve(options: Options) -> anyhow::Result<()> {
    let _lock =
        baton_host::claim_folder(&options.dir).with_context(|| format!("cannot use {}", options.dir.display()))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    if options.members.is_empty() {
        runtime.block_on(embedded::serve(options))
    } else {
        runtime.block_on(launcher::serve(&options))
    }
}
