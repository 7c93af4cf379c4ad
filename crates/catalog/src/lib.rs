//! The cluster's small, linearizable key-value store: etcd or embedded.

use async_trait::async_trait;
use bytes::Bytes;

/// Tells one write of a key from another. Revisions can only be compared for equality.
pub type Revision = u64;

/// A key, and what was last written to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The key.
    pub key: String,
    /// The value, of at most 1 MiB.
    pub value: Bytes,
    /// The write that left this value.
    pub revision: Revision,
}

/// No quorum answered in time. A write that ends so may still take effect, even later.
#[derive(Clone, Debug, thiserror::Error)]
#[error("no catalog quorum: {0}")]
pub struct Unavailable(pub String);

/// Every call is linearizable, and ends within a few seconds.
#[async_trait]
pub trait Catalog: Send + Sync {
    /// The entry at `key`.
    async fn get(&self, key: &str) -> Result<Option<Entry>, Unavailable>;
    /// The entries whose keys begin with `prefix`, in order.
    async fn list(&self, prefix: &str) -> Result<Vec<Entry>, Unavailable>;
    /// Writes `value` if the key is at the `expected` revision, or is absent and none is expected. Gives the new
    /// revision, or `None` if the key was otherwise, in which case this call certainly wrote nothing.
    async fn swap(&self, key: &str, expected: Option<Revision>, value: Bytes) -> Result<Option<Revision>, Unavailable>;
    /// Removes `key`, whatever its revision.
    async fn remove(&self, key: &str) -> Result<(), Unavailable>;
}
