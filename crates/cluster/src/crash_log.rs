//! The log of workers' crashes in the catalog. What follows from it is decided in [`baton_protocol::crashes`].

use baton_catalog::{Catalog, Revision, Unavailable};
use baton_protocol::crashes::{CRASH_LOG, Crash, CrashLog};

use crate::Registry;

/// Adds a crash to the catalog's log.
pub async fn report_crash(catalog: &dyn Catalog, crash: &Crash) -> Result<(), Unavailable> {
    loop {
        let (before, revision) = read_entry(catalog).await?;
        let mut log = before.clone();
        log.add(crash.clone());
        let value = serde_json::to_vec(&log).expect("the log is plain data");
        if log == before || catalog.swap(CRASH_LOG, revision, value.into()).await?.is_some() {
            return Ok(());
        }
    }
}

impl Registry {
    /// The crashes that have been reported lately.
    pub async fn crash_log(&self) -> Result<CrashLog, Unavailable> {
        Ok(read_entry(&*self.fleet.catalog).await?.0)
    }

    /// See [`report_crash`].
    pub async fn report_crash(&self, crash: &Crash) -> Result<(), Unavailable> {
        report_crash(&*self.fleet.catalog, crash).await
    }
}

async fn read_entry(catalog: &dyn Catalog) -> Result<(CrashLog, Option<Revision>), Unavailable> {
    let Some(entry) = catalog.get(CRASH_LOG).await? else { return Ok(Default::default()) };
    Ok((serde_json::from_slice(&entry.value).unwrap_or_default(), Some(entry.revision)))
}
