//! What a worker's process does about its own crash, and about that of the process before it.

use std::{
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use baton_host::crash::Note;
use baton_node::Config;
use baton_protocol::crashes::Crash;
use baton_security::Credentials;

/// If the catalog takes longer, the report is left to the next process.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The crash that a note of this worker tells of.
pub fn describe(note: &Note, config: &Config) -> Crash {
    Crash {
        id: note.id,
        worker: config.name.clone(),
        machine: config.machine.clone(),
        cause: note.cause().into(),
        at_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        runs: note.tags.clone(),
    }
}

/// Writes a crash to the catalog at `spec`.
pub fn report(crash: &Crash, spec: &str, credentials: Option<&Credentials>, dir: &Path) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let catalog = baton_catalog::connect_worker(spec, credentials, dir)?;
        Ok(tokio::time::timeout(REPORT_TIMEOUT, baton_node::report_crash(&*catalog, crash)).await??)
    })
}
