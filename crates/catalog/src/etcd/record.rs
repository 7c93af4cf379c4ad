//! How an entry is kept in etcd.
//!
//! etcd's own revisions count up, and so repeat after a cluster is rebuilt. Ours are random, and are part of what is
//! stored. As etcd compares only whole values, an entry takes two keys: one with the revision and the value, and one
//! with the revision alone, for swaps to compare. Both end in a checksum, since etcd's database has none.

use bytes::Bytes;

use crate::Revision;

/// What all our keys begin with.
pub(crate) const NAMESPACE: &str = "baton/";
pub(crate) const VALUES: &str = "baton/value/";
pub(crate) const REVISIONS: &str = "baton/revision/";
/// The key of the [stamp](super::incarnation).
pub(super) const STAMP: &str = "baton/incarnation";

pub(crate) fn seal(key: &str, revision: Revision, value: &[u8]) -> Vec<u8> {
    let mut record = [&revision.to_le_bytes(), value].concat();
    record.extend(checksum(key.as_bytes(), &record));
    record
}

/// The revision and the value, unless the record is damaged.
pub(crate) fn unseal(key: &[u8], record: &[u8]) -> Option<(Revision, Bytes)> {
    let (contents, _) = record.split_last_chunk().filter(|(contents, sum)| checksum(key, contents) == **sum)?;
    let (revision, value) = contents.split_first_chunk()?;
    Some((Revision::from_le_bytes(*revision), Bytes::copy_from_slice(value)))
}

/// Someone else's key has no checksum, and is no sign of damage. But a record is ours too if it is only the beginning of its
/// key that is damaged.
pub(crate) fn is_damaged(key: &[u8], record: &[u8]) -> bool {
    let families = [VALUES, REVISIONS, STAMP].map(str::as_bytes);
    if families.iter().any(|family| key.starts_with(family)) {
        return unseal(key, record).is_none();
    }
    let as_ours = |family: &[u8]| [family, key.get(family.len()..).unwrap_or_default()].concat();
    families.iter().any(|family| unseal(&as_ours(family), record).is_some())
}

fn checksum(key: &[u8], contents: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(crc32c::crc32c(key), contents).to_le_bytes()
}
