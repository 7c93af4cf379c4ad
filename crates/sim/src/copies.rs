//! Reads the copy of the catalog that a disk would have after a power cut.

use baton_cluster::inspect_mirror;
use baton_mirror::Report;
use baton_protocol::record::RunRecord;

use crate::world::Drive;

/// What its worker would tell a closed catalog.
pub fn report_on(drive: &Drive) -> Report<String> {
    inspect_mirror(|path| Some(&drive.durable(path)?[..])).0
}

/// The record of a run.
pub fn record_on(drive: &Drive, id: &str) -> Option<RunRecord> {
    let (mut parts, key) = (inspect_mirror(|path| Some(&drive.durable(path)?[..])).1, format!("runs/{id}"));
    Some(serde_json::from_slice(&parts.find_map(|mut part| part.remove(&key))??).expect("it is a record"))
}
