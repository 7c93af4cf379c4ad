//! The cluster's small, linearizable key-value store: etcd or embedded.
//!
//! Workers reach either through [`connect`], and a catalog machine runs [`serve`]. `embedded` is one process with one
//! file. `etcd` is the client of a real etcd cluster, and `launcher` keeps one member of that cluster running.

mod checked;
mod embedded;
mod encrypted;
mod era;
mod etcd;
mod http;
mod interface;
mod keyring;
mod launcher;
mod watch;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use baton_security::{Credentials, Files};
use checked::Checked;
use encrypted::Encrypted;
pub use era::Era;
pub use interface::{
    Catalog, Change, Condition, Entry, MAX_OPERATIONS, MAX_TRANSACTION_BYTES, Range, Revision, Unavailable, Write,
    transact_on,
};
use keyring::Keyring;
pub use watch::Watch;

/// A catalog's address is not understood.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0:?} is not a catalog's address; write embedded://HOST:PORT or etcd://HOST:PORT,HOST:PORT,...")]
pub struct BadSpec(pub String);

/// A client of the catalog at `embedded://host:port` or `etcd://host:port,host:port,...`. It dials when it is used.
/// With `credentials` it speaks mutual TLS.
pub fn connect(spec: &str, credentials: Option<&Credentials>) -> Result<Arc<dyn Catalog>, BadSpec> {
    connect_with(spec, credentials, None)
}

/// The same for the worker whose folder is `dir`. With `credentials` it encrypts what it writes. Call it within the runtime.
pub fn connect_worker(spec: &str, credentials: Option<&Credentials>, dir: &Path) -> Result<Arc<dyn Catalog>, BadSpec> {
    let ring = Keyring::open(dir, credentials.map(Credentials::cipher));
    connect_with(spec, credentials, Some(ring).filter(|ring| !ring.is_empty()))
}

fn connect_with(
    spec: &str,
    credentials: Option<&Credentials>,
    ring: Option<Keyring>,
) -> Result<Arc<dyn Catalog>, BadSpec> {
    fn wrap(client: impl Catalog + 'static, ring: Option<Keyring>) -> Arc<dyn Catalog> {
        match ring {
            Some(ring) => Checked::wrap(Encrypted::new(client, ring)),
            None => Checked::wrap(client),
        }
    }
    let (kind, addresses) = spec.split_once("://").ok_or_else(|| BadSpec(spec.into()))?;
    let addresses: Option<Vec<_>> = addresses.split(',').map(|address| http::Address::parse(address.trim())).collect();
    let http = http::Http::new(credentials);
    match (kind, addresses.as_deref()) {
        ("embedded", Some([address])) => Ok(wrap(embedded::Client::new(http, address.clone()), ring)),
        ("etcd", Some(addresses)) => Ok(wrap(etcd::Grouped::new(etcd::Client::new(&http, addresses)), ring)),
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
    /// Without them, this keeps other users of the host out of etcd: its members show each other this certificate, and its clients
    /// come only through a relay.
    pub peer_files: Option<Arc<Files>>,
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
