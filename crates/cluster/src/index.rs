//! Keys that are derived from the runs' records, so that no routine work reads every run that there has ever been. They change in
//! the same transaction as their record.

use std::collections::BTreeMap;

use baton_protocol::{
    Digest,
    delivery::{is_delta, is_iceberg},
    record::RunRecord,
};
use bytes::Bytes;

/// With the id of each run that has not ended, or is being computed again. The value is [`WANTED`] if it needs a coordinator.
pub(crate) const ACTIVE: &str = "index/active/";
/// With the id of each run that has a sink in a database.
pub(crate) const DELIVERED: &str = "index/delivered/";
/// With what stands for the connection of a Delta or an Iceberg table. Runs share these keys, so none is ever removed.
pub(crate) const LAKE_TABLES: &str = "index/lake_tables/";
/// With each run's [place](listed_key) in the list. The value is its [`Label`](baton_protocol::listing::Label).
pub(crate) const LISTED: &str = "index/listed/";
/// With each of 256 [slots](deleted_key). Its revision changes whenever a run of that slot is deleted. So a worker that has been
/// away for any time learns from a few keys which of its runs to ask about.
pub(crate) const DELETED: &str = "index/deleted/";

pub(crate) const WANTED: &str = "wanted";

/// The newest comes first.
pub(crate) fn listed_key(submitted_at_ms: u64, id: &str) -> String {
    format!("{LISTED}{:016x}/{id}", !submitted_at_ms)
}

pub(crate) fn deleted_key(id: &str) -> String {
    format!("{DELETED}{:02x}", Digest::of(id.as_bytes()).0 as u8)
}

/// The id at the end of a key.
pub(crate) fn id_in(key: &str) -> &str {
    key.rsplit('/').next().unwrap_or(key)
}

/// The keys that a record has, with their values.
pub(crate) fn entries(record: &RunRecord) -> BTreeMap<String, Bytes> {
    let id = &record.run.id;
    let mark = |key: String| (key, Bytes::from_static(b"+"));
    if record.is_deleted() {
        return [mark(deleted_key(id))].into();
    }
    let label = || serde_json::to_vec(&record.status().label()).expect("a label is plain data").into();
    let need = if record.wants_coordinator() { WANTED } else { "held" };
    let connections = record.facts.destinations.iter().map(|it| &it.connection);
    let tables = connections.filter(|it| is_delta(it) || is_iceberg(it)).map(|it| mark(format!("{LAKE_TABLES}{it}")));
    let entries = [
        (!record.phase.has_ended() || record.missing.is_some()).then(|| (format!("{ACTIVE}{id}"), need.into())),
        (!record.facts.destinations.is_empty()).then(|| mark(format!("{DELIVERED}{id}"))),
        record.is_listed().then(|| (listed_key(record.facts.submitted_at_ms, id), label())),
    ];
    entries.into_iter().flatten().chain(tables).collect()
}

/// The new value, or none, of each key that changes with a record.
pub(crate) fn changes(before: Option<&RunRecord>, after: &RunRecord) -> Vec<(String, Option<Bytes>)> {
    // A slot is shared, so it is never removed.
    let mut old = before.filter(|record| !record.is_deleted()).map(entries).unwrap_or_default();
    let new = entries(after).into_iter().filter(|(key, value)| old.remove(key).as_ref() != Some(value));
    let new = Vec::from_iter(new.map(|(key, value)| (key, Some(value))));
    old.into_keys().filter(|key| !key.starts_with(LAKE_TABLES)).map(|key| (key, None)).chain(new).collect()
}
