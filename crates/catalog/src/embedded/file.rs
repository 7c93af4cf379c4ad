//! The embedded catalog's file. redb makes each transaction atomic and durable, and checksums its pages.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::ErrorKind,
    path::Path,
};

use anyhow::Context;
use redb::{Database, Error, ReadableTable, TableDefinition};

use crate::{Revision, etcd::record::unseal};

pub(super) const FILE: &str = "catalog.redb";
/// The values have checksums of their own, as redb gives a damaged page a new one when it rewrites it.
pub(super) const ENTRIES: TableDefinition<&str, &[u8]> = TableDefinition::new("entries");

/// Checks the whole file, and starts an empty one if it is damaged. Gives the revision of every key too.
pub(super) fn open(dir: &Path) -> anyhow::Result<(Database, BTreeMap<String, Revision>)> {
    let path = dir.join(FILE);
    let opened = match read(&path) {
        Err(error) if is_damage(&error) => {
            let aside = path.with_extension("damaged");
            tracing::warn!("starting empty, as the catalog's file is damaged ({error}); it is now {}", aside.display());
            fs::rename(&path, aside)?;
            read(&path)
        }
        outcome => outcome,
    };
    File::open(dir)?.sync_all()?;
    opened.with_context(|| format!("cannot open {}", path.display()))
}

fn read(path: &Path) -> Result<(Database, BTreeMap<String, Revision>), Error> {
    let database = Database::builder().set_cache_size(64 << 20).set_check_integrity_on_open(true).create(path)?;
    let (transaction, mut revisions) = (database.begin_write()?, BTreeMap::new());
    for row in transaction.open_table(ENTRIES)?.iter()? {
        let (key, record) = row?;
        let sealed = unseal(key.value().as_bytes(), record.value());
        let (revision, _) = sealed.ok_or_else(|| Error::Corrupted("a record fails its checksum".into()))?;
        revisions.insert(key.value().into(), revision);
    }
    transaction.abort()?;
    Ok((database, revisions))
}

fn is_damage(error: &Error) -> bool {
    match error {
        Error::Io(error) => matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof),
        Error::Corrupted(_) | Error::UpgradeRequired(_) => true,
        _ => false,
    }
}
