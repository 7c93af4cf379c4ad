//! The files in which an output folder describes itself. They may be damaged, or another's work.

use std::collections::BTreeMap;

use baton_protocol::{
    Version,
    view::{NamedTable, Page},
};
use serde::{Deserialize, Serialize};

use super::{KINDS, folder::is_single_name, table::Progress};

/// Whose output a folder holds. It is compared with the run itself before any row is written.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Owner {
    pub id: String,
    pub uid: String,
    /// Each table's folder, such as `sinks/review_queue`.
    tables: Vec<String>,
    /// For a fork, the version that it goes on from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forked_at: Option<Version>,
    /// Where it came from. A restored run has the uid of its original, but may go on with other rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster: Option<String>,
}

impl Owner {
    pub fn of(page: &Page, cluster: Option<String>) -> Self {
        let folders = |(kind, tables): (&str, &Vec<NamedTable>)| {
            Vec::from_iter(tables.iter().map(|table| format!("{kind}/{}", table.name)))
        };
        let tables = KINDS.into_iter().zip([&page.columns.sinks, &page.columns.state]).flat_map(folders).collect();
        let forked_at = page.status.parent.as_ref().map(|parent| parent.version);
        Self { id: page.status.id.clone(), uid: page.status.uid.clone(), tables, forked_at, cluster }
    }

    pub fn parse(text: &[u8]) -> Option<Self> {
        let is_table = |folder: &String| {
            folder.split_once('/').is_some_and(|(kind, name)| KINDS.contains(&kind) && is_single_name(name))
        };
        serde_json::from_slice(text).ok().filter(|owner: &Self| owner.tables.iter().all(is_table))
    }

    /// Each table's kind and name.
    pub fn tables(&self) -> impl Iterator<Item = (&str, &str)> {
        self.tables.iter().filter_map(|folder| folder.split_once('/'))
    }
}

/// How far past their last files the tables are known to have no rows. Nothing else says so, hence the checksum.
#[derive(Serialize, Deserialize)]
pub struct ProgressNote {
    tables: BTreeMap<String, Progress>,
    checksum: u32,
}

impl ProgressNote {
    pub fn new(owner: &Owner, tables: BTreeMap<String, Progress>) -> Self {
        Self { checksum: checksum(owner, &tables), tables }
    }

    /// A note that is damaged, or of another run, says nothing, and those versions are fetched again.
    pub fn parse(text: &[u8], owner: &Owner) -> BTreeMap<String, Progress> {
        let note =
            serde_json::from_slice(text).ok().filter(|note: &Self| note.checksum == checksum(owner, &note.tables));
        note.map(|note| note.tables).unwrap_or_default()
    }
}

fn checksum(owner: &Owner, tables: &BTreeMap<String, Progress>) -> u32 {
    crc32c::crc32c(serde_json::json!([owner.uid, tables]).to_string().as_bytes())
}
