//! The task that copies the cache's entries to disk, and keeps its files within their bounds.
//!
//! It stays out of the way of runs: it writes while the worker has none, and otherwise only what has waited long or is
//! about to be dropped from memory. It leaves part of the disk free, and removes files when others take of that part.
//! It also removes the files of deleted runs.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_cluster::Registry;
use baton_columns::Batch;
use baton_host::{Disk, Space};
use baton_protocol::checkpoint::RunKey;
use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Cache, Key, format, key::fingerprint_of_parts};
use crate::Executors;

/// How often it looks for entries to write, and at the room on the disk.
const LOOK_GAP: Duration = Duration::from_millis(500);
/// On a worker that is never idle, an entry is written once it has waited so long.
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// Once an entry has been dropped before it was written, the others do not wait for so long.
const HURRY_TIME: Duration = Duration::from_secs(5);
/// After a failed write, none is tried for so long.
const FAILURE_PAUSE: Duration = Duration::from_secs(10);
/// This part of the disk is left for checkpoints and spills, up to so many bytes. Spills leave half of it at most.
const RESERVE_DIVISOR: u64 = 4;
const MOST_RESERVE_BYTES: u64 = 16 << 30;

pub(crate) async fn write_when_idle(executors: Arc<Executors>, registry: Arc<Registry>) {
    let (memory, disk) = (&executors.memory, &*executors.host.disk);
    let cache = &memory.cache;
    while cache.files.list().await.is_err() {
        sleep(FAILURE_PAUSE).await;
    }
    let (mut paused_until, mut hurried_until) = (Instant::now(), Instant::now());
    loop {
        if cache.files.bytes() > 0 {
            // The margin keeps it from removing what it has just written.
            cache.files.evict(cache.lacking_bytes(disk, 0, |reserve| reserve / 4 * 3).await, None);
        }
        cache.files.remove_garbage().await;
        if cache.files.budget_bytes == 0 {
            return;
        }
        let now = Instant::now();
        if std::mem::take(&mut cache.entries.lock().has_lost_unwritten) {
            hurried_until = now + HURRY_TIME;
        }
        let wait = if executors.count() == 0 || now < hurried_until { Duration::ZERO } else { LONGEST_WAIT };
        let Some(key) = cache.next_to_write(wait).filter(|_| now >= paused_until) else {
            let _ = timeout(LOOK_GAP, registry.follow_deletions(cache.files.runs())).await;
            forget_deleted_runs(&executors, &registry);
            let _ = timeout_at(executors.fleet.tick(LOOK_GAP), memory.spilling.notified()).await;
            continue;
        };
        if let Err(error) = cache.write(disk, key).await {
            tracing::warn!(%error, "the cache cannot write to disk, and will try again later");
            paused_until = Instant::now() + FAILURE_PAUSE;
        }
        cache.entries.lock().unwritten.remove(&key);
    }
}

/// A file that another run's plan has a use for stays until that epoch ends, as its coordinator may count on it.
fn forget_deleted_runs(executors: &Executors, registry: &Registry) {
    let files = &executors.memory.cache.files;
    for run in files.runs() {
        let record = registry.seen.newest(&run.id);
        if record.is_some_and(|record| record.run > run || (record.run == run && record.is_deleted())) {
            let running = executors.all();
            let tables = running.iter().flat_map(|executor| &executor.plan.tables);
            let in_use = BTreeSet::from_iter(tables.map(fingerprint_of_parts));
            let unused = files.keys_of_run(&run).into_iter().filter(|key| !in_use.contains(&key.fingerprint));
            unused.for_each(|key| files.forget(key));
        }
    }
}

impl Cache {
    /// Columns come first, as the disk may not have room for all.
    fn next_to_write(&self, wait: Duration) -> Option<Key> {
        let entries = self.entries.lock();
        let due = || entries.unwritten.iter().filter(|(_, since)| since.elapsed() >= wait).map(|(key, _)| *key);
        due().find(Key::is_column).or_else(|| due().next())
    }

    /// Leaves out an entry that finds no room, or whose rows have been spilled.
    async fn write(&self, disk: &dyn Disk, key: Key) -> std::io::Result<()> {
        let Some((batches, bytes, run, last_use)) = self.batches_of(key) else { return Ok(()) };
        if self.make_room(disk, (key, last_use), bytes).await {
            self.files.write(key, run, move |maker| format::encode(maker, key, &batches), last_use).await?;
        }
        Ok(())
    }

    /// Writes a part that is not in memory, from its `batches` in their wire form. Gives nothing if that fails.
    pub async fn shelve(&self, disk: &dyn Disk, key: Key, run: &RunKey, batches: Vec<Bytes>) -> Option<()> {
        let (bytes, clock) = (batches.iter().map(|batch| batch.len() + 64).sum(), self.entries.lock().clock);
        (!disk.is_stalled() && self.make_room(disk, (key, clock), bytes as u64).await).then_some(())?;
        let encode = move |maker| format::assemble(maker, key, bytes, batches.into_iter());
        self.files.write(key, Some(run.clone()), encode, clock).await.ok()
    }

    /// For a file of so many `bytes`, whose entry was last used then.
    async fn make_room(&self, disk: &dyn Disk, newcomer: (Key, u64), bytes: u64) -> bool {
        let has_room = self.files.evict(self.lacking_bytes(disk, bytes, |reserve| reserve).await, Some(newcomer));
        self.files.remove_garbage().await;
        has_room
    }

    fn batches_of(&self, key: Key) -> Option<(Vec<Batch>, u64, Option<RunKey>, u64)> {
        let entries = self.entries.lock();
        let entry = entries.by_key.get(&key).filter(|entry| entry.parts.len() == 1)?;
        let batches = entry.parts[0].spill_buffers.iter().map(|buffer| buffer.batch()).collect::<Option<_>>()?;
        Some((batches, entry.bytes, entry.run.clone(), entry.last_use))
    }

    /// How much must go, so that `more_bytes` fit in the budget and leave free what `kept` makes of the reserve.
    async fn lacking_bytes(&self, disk: &dyn Disk, more_bytes: u64, kept: fn(u64) -> u64) -> u64 {
        let on_disk = disk.space().await.map_or(0, |Space { size_bytes, free_bytes }| {
            (kept((size_bytes / RESERVE_DIVISOR).min(MOST_RESERVE_BYTES)) + more_bytes).saturating_sub(free_bytes)
        });
        on_disk.max((self.files.bytes() + more_bytes).saturating_sub(self.files.budget_bytes))
    }
}
