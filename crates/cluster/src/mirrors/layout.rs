//! Where things are in the catalog.
//!
//! A **mirrored** key holds only confirmed values. A write goes to `staged/KEY`, a batch is all that is staged at one moment, and
//! the transaction that confirms the batch moves its values to their keys. Any other key is lost with the catalog.

use std::collections::BTreeMap;

use baton_catalog::{Entry, Range, Revision, Write};
use bytes::Bytes;

/// The runs' records.
pub(crate) const RUNS: &str = "runs/";
/// Their submissions, if those are small.
pub(crate) const SUBMISSIONS: &str = "submissions/";
/// The lasting copy of each member's entry.
pub(crate) const ENROLLED: &str = "enrolled/";
/// The revoked tokens.
pub(crate) const REVOKED: &str = "revoked";
/// The cluster's [restrictions](crate::restrictions). This and the next are mirrored as they begin like [`REVOKED`].
pub(crate) const RESTRICTIONS: &str = "revoked/restricted";
/// By worker, the restrictions that it was last started with.
pub(crate) const DECLARED: &str = "revoked/restrictions/";
/// By a run's submission, the restrictions that do not stop its delivery.
pub(crate) const WAIVED: &str = "revoked/waived/";
/// See [`Lineage`](super::lineage::Lineage).
pub(crate) const LINEAGE: &str = "lineage";
/// The [`Restoration`](baton_protocol::backup::Restoration) of a cluster that was restored.
pub(crate) const RESTORED: &str = "restored";
/// By run, its [`Handover`](baton_protocol::backup::Handover). It is mirrored as it begins like [`RESTORED`].
pub(crate) const HANDOVERS: &str = "restored/";
/// See [`site`](crate::site). It is mirrored as it begins like [`LINEAGE`].
pub(crate) const SITE: &str = "lineage/site";
/// See [`backup_pins`](crate::backup_pins).
pub(crate) const PINNED: &str = "pinned/";
/// See [`index`](crate::index).
pub(crate) const INDEX: &str = "index/";
/// The cluster's [feature level](crate::feature_level).
pub(crate) const LEVEL: &str = "level";
/// How the mirrored keys begin.
pub const MIRRORED: [&str; 9] = [RUNS, SUBMISSIONS, ENROLLED, REVOKED, LINEAGE, RESTORED, PINNED, INDEX, LEVEL];

pub(crate) const STAGED: &str = "staged/";

/// By key, the new value, or none if it is removed.
pub(crate) type Changes = BTreeMap<String, Option<Bytes>>;

pub(crate) fn bytes_of(changes: &Changes) -> usize {
    changes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len)).sum()
}

pub(crate) fn staged_key(key: &str) -> String {
    format!("{STAGED}{key}")
}

/// What is staged for the keys of `range`.
pub(crate) fn staged_range(range: &Range) -> Range {
    Range { start: staged_key(&range.start), end: [STAGED.as_bytes(), &range.end].concat(), ..Range::prefix("") }
}

/// Stages a value, or a removal. An empty value stands for the latter, so no mirrored key has one.
pub(crate) fn stage(key: &str, value: Option<Bytes>, revision: Revision) -> Write {
    assert!(MIRRORED.iter().any(|prefix| key.starts_with(prefix)), "{key} is not mirrored");
    assert!(value.as_ref().is_none_or(|value| !value.is_empty()), "the value of {key} is empty");
    Write::put(staged_key(key), value.unwrap_or_default(), revision)
}

/// The key and the value that a staged entry stands for.
pub(crate) fn unstage(entry: &Entry) -> (String, Option<Bytes>) {
    (entry.key[STAGED.len()..].to_owned(), Some(entry.value.clone()).filter(|value| !value.is_empty()))
}

/// What the keys will hold once all that is `staged` has been confirmed.
pub(crate) fn overlay<'a>(confirmed: &[Entry], staged: impl IntoIterator<Item = &'a Entry>) -> BTreeMap<String, Bytes> {
    let confirmed = confirmed.iter().map(|entry| (entry.key.clone(), Some(entry.value.clone())));
    let newest = Changes::from_iter(confirmed.chain(staged.into_iter().map(unstage)));
    newest.into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}
