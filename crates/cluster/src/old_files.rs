//! The files that a worker had when it found that the catalog [has lost runs](crate::rescue).
//!
//! Only a few machines have the newest copy of the catalog, and an older one may be rescued first. So no record shows that these files
//! are garbage, until every mirror that the rescued copies name has returned or is forgotten.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use baton_host::Disk;
use baton_protocol::{
    checkpoint::{FileName, RunKey},
    stored::{Never, Stored, seal},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::mirrors::copy::read_sealed;

const PATH: &str = "rescue/old-files";

pub(crate) type Files = BTreeMap<RunKey, BTreeSet<FileName>>;

#[derive(Serialize, Deserialize)]
struct List(Vec<(RunKey, BTreeSet<FileName>)>);

impl Stored for List {
    type Format8 = Never;
}

/// None until the disk has been read.
#[derive(Default)]
pub(crate) struct OldFiles(Mutex<Option<Files>>);

impl OldFiles {
    pub fn may_include(&self, run: &RunKey, file: &FileName) -> bool {
        self.0.lock().as_ref().is_none_or(|old| old.get(run).is_some_and(|files| files.contains(file)))
    }

    pub async fn get(&self, disk: &dyn Disk) -> io::Result<Files> {
        if let Some(files) = &*self.0.lock() {
            return Ok(files.clone());
        }
        let list = read_sealed::<List>(disk, PATH).await?;
        Ok(self.0.lock().insert(list.into_iter().flat_map(|list| list.0).collect()).clone())
    }

    pub async fn set(&self, disk: &dyn Disk, files: Files) -> io::Result<()> {
        if self.0.lock().as_ref() != Some(&files) {
            disk.write_record(PATH, seal(&List(files.clone().into_iter().collect()))).await?;
            *self.0.lock() = Some(files);
        }
        Ok(())
    }
}
