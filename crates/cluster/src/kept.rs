//! The records on a witness's own disk. Two files take turns for each, as a power cut may tear the one that is being
//! written.

use std::{collections::BTreeMap, io, sync::Arc};

use baton_host::Disk;
use baton_protocol::{record::RunRecord, stored};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::read_back::ReadBack;
use crate::witness::{is_behind, is_news};

const FOLDER: &str = "records-4";
const READS_AT_ONCE: usize = 16;
/// How many records are read back in one round.
const SCRUB_RECORDS: usize = 16;

pub(crate) struct KeptRecords {
    disk: Arc<dyn Disk>,
    /// By id. Each is locked for the whole of a write.
    files: Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<Kept>>>>,
}

#[derive(Default)]
struct Kept {
    record: Option<RunRecord>,
    is_in_second_file: bool,
    /// Whether the other file is as good.
    is_in_both: bool,
}

impl KeptRecords {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, files: Mutex::default() }
    }

    /// Shows `see` each record that an earlier process kept. This comes before any write.
    pub async fn read(&self, read_back: &ReadBack, see: impl Fn(RunRecord)) {
        let read = async |path: String| {
            let Some(record) = stored::unseal::<RunRecord>(&read_back.insist(&path, || self.disk.read(&path)).await?)
            else {
                // If its run is long gone, nothing else would ever write over a damaged file, or remove it.
                let _ = self.disk.remove(&path).await;
                let _ = self.disk.sync_removals().await;
                return None;
            };
            // The earlier process may have died before its fsync, and the other file is written over next.
            Some((record, path.ends_with("@1"), self.disk.sync(&path).await.is_ok()))
        };
        let paths = read_back.insist(FOLDER, || self.disk.list(FOLDER)).await.unwrap_or_default();
        let mut files = stream::iter(paths.into_iter().map(read).collect::<Vec<_>>()).buffered(READS_AT_ONCE);
        while let Some(file) = files.next().await {
            let Some((record, is_in_second_file, is_fsynced)) = file else { continue };
            see(record.clone());
            let mut kept = self.of(&record.run.id).lock_owned().await;
            if is_fsynced && (is_behind(kept.record.as_ref(), &record) || is_news(kept.record.as_ref(), &record)) {
                let is_in_both = !is_news(kept.record.as_ref(), &record);
                *kept = Kept { record: Some(record), is_in_second_file, is_in_both };
            } else if is_fsynced {
                kept.is_in_both = kept.record.as_ref().is_some_and(|newer| !is_news(Some(&record), newer));
            }
        }
    }

    /// Returns once `record` or a newer one is fsynced. After waiting for its turn it writes what `newer` gives, so
    /// that one write serves all that have been waiting. If that gives nothing, the files must stay as they are.
    pub async fn write(
        &self,
        record: RunRecord,
        wants_both: bool,
        newer: impl FnOnce() -> Option<RunRecord>,
    ) -> io::Result<()> {
        let mut kept = self.of(&record.run.id).lock_owned().await;
        if !is_news(kept.record.as_ref(), &record) && (kept.is_in_both || !wants_both) {
            return Ok(());
        }
        let newest = newer().ok_or_else(|| io::Error::other("the catalog has yet to take what the disk has"))?;
        let (is_in_second_file, is_in_both) = (!kept.is_in_second_file, !is_news(kept.record.as_ref(), &newest));
        let path = path(&newest.run.id, is_in_second_file);
        self.disk.write_durably(&path, stored::seal(&newest)).await?;
        *kept = Kept { record: Some(newest), is_in_second_file, is_in_both };
        Ok(())
    }

    /// Reads back the next few records after the first `position`, and writes again those that the disk has spoilt.
    /// Otherwise the copies of a run that has ended could rot one after another, unseen.
    pub async fn scrub(&self, position: &mut usize) {
        let next: Vec<_> = self.files.lock().values().skip(*position).take(SCRUB_RECORDS).map(Arc::downgrade).collect();
        *position = if next.len() < SCRUB_RECORDS { 0 } else { *position + SCRUB_RECORDS };
        for lock in next {
            let Some(kept) = lock.upgrade().and_then(|lock| lock.try_lock_owned().ok()) else { continue };
            // A run that is going is soon written again, and its clients should not wait for this.
            let Some(record) = kept.record.as_ref().filter(|record| record.coordinator.is_none()) else { continue };
            let other = kept.is_in_both.then_some(!kept.is_in_second_file);
            for path in
                [kept.is_in_second_file].into_iter().chain(other).map(|is_second| path(&record.run.id, is_second))
            {
                let is_spoilt = match self.disk.read(&path).await {
                    Ok(bytes) => stored::unseal::<RunRecord>(&bytes).is_none(),
                    // After any other error the file may be sound, and a write could tear it.
                    Err(error) => error.kind() == io::ErrorKind::NotFound,
                };
                if is_spoilt {
                    let _ = self.disk.write_durably(&path, stored::seal(record)).await;
                }
            }
        }
    }

    /// Whether either file may have an older record than this. While that is being written to, it is taken not to.
    pub fn has_older(&self, record: &RunRecord) -> bool {
        let Some(lock) = self.files.lock().get(&record.run.id).cloned() else { return false };
        // Even if no write is known to have succeeded: one that has failed or was given up may have left a file.
        lock.try_lock().is_ok_and(|kept| !kept.is_in_both || is_news(kept.record.as_ref(), record))
    }

    /// The ids that it has a record of, or is writing one of.
    pub fn ids(&self) -> Vec<String> {
        self.files.lock().keys().cloned().collect()
    }

    fn of(&self, id: &str) -> Arc<tokio::sync::Mutex<Kept>> {
        self.files.lock().entry(id.into()).or_default().clone()
    }
}

fn path(id: &str, is_second: bool) -> String {
    format!("{FOLDER}/{id}@{}", u8::from(is_second))
}

#[cfg(test)]
mod tests {
    use std::{env, fs, process};

    use baton_host::{Host, listen};
    use baton_protocol::{Digest, record::Facts};

    use super::*;

    #[tokio::test]
    async fn a_first_write_that_has_failed_may_have_left_a_record() {
        let root = env::temp_dir().join(format!("baton-kept-{}", process::id()));
        fs::create_dir_all(&root).unwrap();
        let (host, _) = Host::real(&root, listen("127.0.0.1:0").await.unwrap(), 1, None).unwrap();
        let kept = KeptRecords::new(host.disk.clone());
        fs::write(root.join(FOLDER), "in the way").unwrap();
        let (name, owner, destinations, sources) = Default::default();
        let facts = Facts {
            name,
            owner,
            iterations: 9,
            submitted_at_ms: 0,
            submission: Digest(1),
            request: Digest(2),
            destinations,
            sources,
            settings: "".into(),
            parent: None,
            stops_after: None,
        };
        let mut record = RunRecord::new("run".into(), facts, None);
        assert!(!kept.has_older(&record));
        let written = kept.write(record.clone(), false, || Some(record.clone())).await;
        let _ = fs::remove_dir_all(root);
        record.delete(1);
        assert!(written.is_err() && kept.has_older(&record));
    }
}
