//! Ranges, conditions and writes as etcd takes them, and its answers as entries.
//!
//! Raft gives every member the same transactions, but each compares and reads on its own disk. A member whose copy of a
//! revision is damaged refuses every write to that key while the others carry them out, and so keeps an old value with a
//! good checksum. A value therefore counts only together with its revision.

use etcd_client::{Compare, CompareOp::Equal, GetOptions, KeyValue, Txn, TxnOp};

use super::record::{REVISIONS, VALUES, seal, unseal};
use crate::{Entry, Range, Revision, Write};

/// For a read of the present.
pub(super) const NOW: i64 = 0;

/// Reads the revisions of the `ranges`, as they were after so many `writes`.
pub(super) fn read_revisions(ranges: &[Range], writes: i64) -> Vec<TxnOp> {
    ranges.iter().map(|range| read(REVISIONS, range, writes)).collect()
}

/// Reads the revision that one member has of a key, which may be out of date.
pub(super) fn read_local_revision(key: &str) -> TxnOp {
    TxnOp::get([REVISIONS, key].concat(), Some(GetOptions::new().with_serializable()))
}

/// Reads the values of those `ranges` that ask for them.
pub(super) fn read_values(ranges: &[Range]) -> Vec<TxnOp> {
    ranges.iter().filter(|range| !range.is_keys_only).map(|range| read(VALUES, range, NOW)).collect()
}

fn read(family: &str, range: &Range, writes: i64) -> TxnOp {
    let (start, end) = bounds(family, range);
    let limit = range.limit.map_or(0, |limit| limit.try_into().unwrap_or(0));
    TxnOp::get(start, Some(GetOptions::new().with_range(end).with_limit(limit).with_revision(writes)))
}

pub(super) fn bounds(family: &str, range: &Range) -> (String, Vec<u8>) {
    ([family, &range.start].concat(), [family.as_bytes(), &range.end].concat())
}

/// What [`read_revisions`] has found, unless it is damaged.
pub(super) fn revisions(found: &[Vec<KeyValue>]) -> Option<Vec<Vec<Entry>>> {
    found.iter().map(|pairs| pairs.iter().map(|pair| entry(REVISIONS, pair)).collect()).collect()
}

/// Adds what [`read_values`] has `found`, unless that is damaged, or belongs to other revisions.
pub(super) fn with_values(
    mut entries: Vec<Vec<Entry>>,
    ranges: &[Range],
    found: &[Vec<KeyValue>],
) -> Option<Vec<Vec<Entry>>> {
    let mut found = found.iter();
    for (entries, _) in entries.iter_mut().zip(ranges).filter(|(_, range)| !range.is_keys_only) {
        let pairs = found.next().filter(|pairs| pairs.len() == entries.len())?;
        for (bare, pair) in entries.iter_mut().zip(pairs) {
            *bare = entry(VALUES, pair).filter(|whole| (&whole.key, whole.revision) == (&bare.key, bare.revision))?;
        }
    }
    Some(entries)
}

/// One of etcd's pairs whose key begins with `family`, unless it is damaged.
pub(super) fn entry(family: &str, pair: &KeyValue) -> Option<Entry> {
    let (revision, value) = unseal(pair.key(), pair.value())?;
    Some(Entry { key: key(family, pair)?, value, revision })
}

pub(super) fn key(family: &str, pair: &KeyValue) -> Option<String> {
    Some(pair.key_str().ok()?.strip_prefix(family)?.into())
}

/// The conditions that `key` is at this revision, or is absent.
pub(super) fn is_at(key: &str, revision: Option<Revision>) -> Vec<Compare> {
    let keys @ [_, key] = &in_both_families(key);
    match revision {
        Some(revision) => vec![Compare::value(&**key, Equal, seal(key, revision, &[]))],
        // Both, as a version has no checksum, and one bad bit can make it 0.
        None => keys.iter().map(|key| Compare::version(&**key, Equal, 0)).collect(),
    }
}

pub(super) fn write(write: &Write) -> Vec<TxnOp> {
    let keys @ [value_key, revision_key] = &in_both_families(write.key());
    let removal = || keys.clone().map(|key| TxnOp::delete(key, None));
    match write {
        Write::Put(Entry { value, revision, .. }) => {
            let put = |key: &str, value: &[u8]| TxnOp::put(key, seal(key, *revision, value), None);
            vec![put(value_key, value), put(revision_key, &[])]
        }
        Write::Remove(_) => removal().into(),
        Write::RemoveAt(key, at) => vec![TxnOp::txn(Txn::new().when(is_at(key, Some(*at))).and_then(removal()))],
    }
}

fn in_both_families(key: &str) -> [String; 2] {
    [VALUES, REVISIONS].map(|family| [family, key].concat())
}
