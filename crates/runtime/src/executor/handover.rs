//! Copies a part of a prepared table from another worker: a shard or a split that changes hands or is to have a second holder, or
//! a replicated table for a worker that has joined without it.

use std::sync::Arc;

use baton_columns::Batch;
use baton_plan::TableId;
use baton_protocol::{BEFORE_LOOP, Rank};
use bytes::Bytes;

use super::{Executor, effort::Purpose};
use crate::{
    memory::{Extent, Keeping, Key, SplitKey, Stored},
    message::{Donor, Fault, Haste, Reply, Request, RetryableFailure},
};

/// About this part of a worker's memory is given at a time, within these bounds. Each chunk waits for a thread on two
/// workers, which may be busy with shorter runs.
const CHUNK_DIVISOR: u64 = 192;
const LEAST_CHUNK_BYTES: u64 = 2 << 20;
const MOST_CHUNK_BYTES: u64 = 16 << 20;

impl Executor {
    /// Fetches the rows, and holds them as if it had had them when it joined. Later epochs find them in the cache.
    pub(crate) async fn adopt(self: Arc<Self>, part: Key, donor: Donor) -> Result<(), Fault> {
        // Plans have not been compared yet, so only its contents can name the table.
        let table = part.tables_in(&self.plan).next().filter(|_| self.may_use_cache).ok_or_else(not_given)?;
        let cache = &self.memory.cache;
        let parts = match cache.get(part) {
            Some(parts) => parts,
            None => {
                let parts = vec![self.copy_rows(&donor, table, part).await?];
                // A lane may have read the split meanwhile.
                cache.get(part).unwrap_or_else(|| {
                    cache.keep_table(part, &self.start.run, self.start.fence, parts.clone());
                    parts
                })
            }
        };
        self.pinned.lock().parts.insert(part, parts);
        Ok(())
    }

    /// Copies a replicated table from this worker of the epoch.
    pub(super) async fn replicate(self: Arc<Self>, table: TableId, from: Rank) -> Result<(), Fault> {
        let member = self.start.worker_group.get(from).ok_or_else(not_given)?.clone();
        let (part, fence) = (Key::whole(&self.plan, table, &[]), self.start.fence);
        self.adopt(part, Donor { member, fence, haste: Haste::Urgent }).await
    }

    /// Writes the rows to a file of the cache as they come, without decoding them. A worker does so for one part at a time.
    pub(crate) async fn shelve(self: Arc<Self>, part: Key, donor: Donor) -> Option<()> {
        part.tables_in(&self.plan).next().filter(|_| self.may_use_cache)?;
        let files = &self.memory.cache.files;
        let (_turn, mut batches, mut bytes) = (files.shelving.lock().await, Vec::new(), 0);
        let mut counted = Vec::new();
        while files.wants(part, bytes as u64 + 1) && self.memory.has_room(0, Keeping::PASSING) {
            let next = self.next_batches(&donor, part, batches.len()).await.ok()?;
            if next.is_empty() {
                return self.memory.cache.shelve(&*self.host.disk, part, &self.start.run, batches).await;
            }
            let more_bytes = next.iter().map(Bytes::len).sum::<usize>();
            // They are copied once more, into the file.
            counted.push(self.memory.count(2 * more_bytes));
            bytes += more_bytes;
            batches.extend(next);
        }
        files.size(part).map(drop)
    }

    /// There are none after the last.
    async fn next_batches(&self, donor: &Donor, part: Key, from_batch: usize) -> Result<Vec<Bytes>, Fault> {
        let request = Request::Rows { fence: donor.fence, part, from_batch, haste: donor.haste };
        match self.fleet.call(&donor.member, &request).await {
            Ok(Reply::Rows(batches)) => Ok(batches),
            Err(error)
                if let Some(rank) = self.start.worker_group.iter().position(|it| it.name == donor.member.name) =>
            {
                Err(Fault::RetryableFailure(RetryableFailure::lost(rank, &error)))
            }
            // The next epoch finds out anew who has what.
            _ => Err(Fault::RetryableFailure(RetryableFailure::Regroup)),
        }
    }

    async fn copy_rows(&self, donor: &Donor, table: TableId, part: Key) -> Result<Arc<Stored>, Fault> {
        self.fleet.learn(std::slice::from_ref(&donor.member));
        let mut spill_buffers = Vec::new();
        loop {
            let batches = self.next_batches(donor, part, spill_buffers.len()).await?;
            if batches.is_empty() {
                return Ok(Stored::new(self.plan.tables[table].schema.clone(), spill_buffers));
            }
            let (memory, keeping) = (self.memory.clone(), self.tables.keeping(table));
            let spill_buffer = move |bytes| Ok(memory.buffer(Batch::decode(bytes).map_err(Fault::garbled)?, keeping));
            let buffer_all = || batches.into_iter().map(spill_buffer).collect::<Result<Vec<_>, Fault>>();
            let purpose = if donor.haste == Haste::Urgent { Purpose::Moving } else { Purpose::Preparing };
            spill_buffers.extend(self.compute_for(purpose, BEFORE_LOOP, None, buffer_all).await?);
        }
    }

    /// What a split's rows take in a table, if this worker has brought them into the epoch in its memory.
    pub fn kept_bytes(&self, table: TableId, split: SplitKey) -> Option<u64> {
        Some(self.pinned.lock().parts.get(&Key::split(&self.plan, table, split))?.first()?.bytes() as u64)
    }

    /// The size of its splits, and of its shards, of the prepared tables that the loop reads.
    pub fn movable_bytes(&self) -> [u64; 2] {
        let movable = self.movable.lock();
        let bytes = |is_it: fn(&Extent) -> bool| {
            movable.iter().filter(|(key, _)| is_it(&key.extent)).map(|(_, part)| part.bytes() as u64).sum()
        };
        [bytes(|extent| matches!(extent, Extent::Split(_))), bytes(|extent| matches!(extent, Extent::Shard(..)))]
    }

    /// The next batches of rows that this worker has. There are none after the last.
    pub(crate) async fn rows_of(self: &Arc<Self>, key: Key, from_batch: usize, haste: Haste) -> Option<Vec<Bytes>> {
        let part = self.lent(key).await?;
        if from_batch >= part.spill_buffers.len() {
            return Some(Vec::new());
        }
        let chunk_bytes =
            (self.memory.budget_bytes / CHUNK_DIVISOR).clamp(LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES) as usize;
        let encode = move || {
            let (mut batches, mut bytes) = (Vec::new(), 0);
            for spill_buffer in part.spill_buffers.iter().skip(from_batch) {
                if bytes >= chunk_bytes {
                    break;
                }
                let batch = spill_buffer.load()?.encode_sized(spill_buffer.bytes);
                bytes += batch.len();
                batches.push(batch);
            }
            Ok::<_, Fault>(batches)
        };
        let purpose = if haste == Haste::Urgent { Purpose::Moving } else { Purpose::Giving };
        self.compute_for(purpose, BEFORE_LOOP, None, encode).await.ok()
    }

    /// The cache's entry may be replaced between two calls, by another run's with the same rows in other batches. So the
    /// epoch gives the rows that it has first found, or none.
    async fn lent(self: &Arc<Self>, key: Key) -> Option<Arc<Stored>> {
        if let Some(part) = self.lent.lock().get(&key) {
            return part.upgrade();
        }
        let movable = self.movable.lock().get(&key).filter(|_| key.extent != Extent::Whole).map(|it| vec![it.clone()]);
        let found = movable.or_else(|| self.pinned.lock().parts.get(&key).cloned());
        let found = match found.or_else(|| self.memory.cache.get(key).filter(|_| self.may_use_cache)) {
            Some(found) => found,
            None if self.may_use_cache && self.start.may_restore && self.memory.cache.files.size(key).is_some() => {
                self.read_back(key.tables_in(&self.plan).next()?, key).await.ok()?
            }
            None => return None,
        };
        self.lent.lock().entry(key).or_insert(Arc::downgrade(found.first()?)).upgrade()
    }
}

fn not_given() -> Fault {
    Fault::RetryableFailure(RetryableFailure::Local("it cannot take a table from another worker".into()))
}
