//! Checks a member's answer before it is believed.
//!
//! Raft gives every member the same transactions, but each compares and reads on its own disk. A member whose copy of a
//! revision is damaged refuses every swap of that key while the others carry them out, and so keeps an old value with a
//! good checksum. A value therefore counts only together with its revision, and a refusal only if it shows another one.

use serde_json::Value;

use super::{
    gateway::{decode, items},
    record::{REVISIONS, VALUES, unseal},
};
use crate::{Entry, Revision};

/// The entries in the answer to a read of the values and then of the revisions, unless it shows damage.
pub(super) fn entries(answer: &Value) -> Option<Vec<Entry>> {
    let (values, revisions) = (range(answer, 0, VALUES)?, range(answer, 1, REVISIONS)?);
    let of_values = values.iter().map(|entry| (&entry.key, entry.revision));
    of_values.eq(revisions.iter().map(|entry| (&entry.key, entry.revision))).then_some(values)
}

/// The entries, without their values, that this operation of a transaction has read, unless they are damaged.
pub(super) fn revisions(answer: &Value, operation: usize) -> Option<Vec<Entry>> {
    range(answer, operation, REVISIONS)
}

/// What the key is at after a swap to `revision`, unless the answer shows damage.
pub(super) fn after_swap(answer: &Value, expected: Option<Revision>, revision: Revision) -> Option<Option<Revision>> {
    if answer["succeeded"] == true {
        return Some(Some(revision));
    }
    let current = revisions(answer, 0)?.pop().map(|entry| entry.revision);
    (current != expected).then_some(current)
}

fn range(answer: &Value, operation: usize, family: &str) -> Option<Vec<Entry>> {
    items(&answer["responses"][operation]["response_range"]["kvs"]).iter().map(|pair| entry(family, pair)).collect()
}

/// One of etcd's pairs whose key begins with `family`, unless it is damaged.
fn entry(family: &str, pair: &Value) -> Option<Entry> {
    let key = String::from_utf8(decode(&pair["key"])?).ok()?;
    let (revision, value) = unseal(key.as_bytes(), &decode(&pair["value"])?)?;
    Some(Entry { key: key.strip_prefix(family)?.into(), value, revision })
}
