//! The receiving end of a shuffle that a later epoch can resume.
//!
//! The input's splits are divided into a few waves, and each channel carries a marker after each wave. Once all channels
//! have ended a wave, a shard has exactly the rows of that wave's splits, whoever has read them. Those rows are then
//! kept, and a later epoch sends that shard only the other waves. The rows of an unfinished wave are dropped with their
//! epoch, so no row arrives twice.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use arrow::datatypes::Schema;
use baton_plan::Target;
use baton_protocol::frame::Data;
use parking_lot::Mutex;

use super::{
    Executor,
    inlet::{Rows, Taken},
    lane::Feed,
    version::Opened,
};
use crate::{
    memory::{Extent, Key, SpillBuffer, Stored, shuffle_fingerprint},
    message::Fault,
};

/// What one queue of an inlet has been given of the waves that are not whole yet.
pub(super) struct Arrivals {
    executor: Arc<Executor>,
    /// By wave and part, for each wave that the part awaits. One that has found no room is left out.
    open: BTreeMap<(usize, usize), OpenWave>,
}

type OpenWave = (Key, Vec<Arc<SpillBuffer>>);

impl Opened {
    /// Whether a shard wants the rows of a wave.
    pub fn wants_in_wave(&self, target: Target, shard: usize, wave: usize) -> bool {
        self.wants(target, shard) && self.work.waves.get(&target).is_none_or(|waves| !waves.is_kept(shard, wave))
    }

    /// Whether any shard does.
    pub fn wants_wave(&self, target: Target, wave: usize) -> bool {
        !self.work.waves.contains_key(&target)
            || (0..self.executor.plan.sizing.shards).any(|shard| self.wants_in_wave(target, shard, wave))
    }

    /// For these of the worker's parts, if the target's rows come in waves: the rows that earlier epochs have brought to
    /// each, and the account of those that are to come.
    pub fn resume(&self, target: Target, parts: impl Iterator<Item = usize>) -> Result<Option<Resumed>, Fault> {
        let (executor, Some(waves)) = (&self.executor, self.work.waves.get(&target)) else { return Ok(None) };
        let fingerprint = shuffle_fingerprint(&executor.start, target);
        let (mut kept, mut open) = (Vec::new(), BTreeMap::new());
        for (part, shard) in parts.map(|part| (part, executor.topology.shards[part])) {
            for wave in (0..waves.count).filter(|_| self.wants(target, shard)) {
                let key = Key { fingerprint, extent: Extent::Wave { waves: waves.digest, shard, wave } };
                if waves.is_kept(shard, wave) {
                    let parts = executor.pinned.lock().parts.remove(&key).ok_or_else(Fault::not_kept)?;
                    kept.extend(parts[0].spill_buffers.iter().map(|spill_buffer| (part, spill_buffer.clone())));
                } else {
                    open.insert((wave, part), (key, Vec::new()));
                }
            }
        }
        executor.memory.cache.resumed_rows.fetch_add(kept.iter().map(|(_, rows)| rows.rows as u64).sum(), Relaxed);
        Ok(Some(Resumed { kept, arrivals: Arrivals { executor: executor.clone(), open } }))
    }

    /// Drops the waves of one shard, or of all, because something else now stands for their rows.
    pub fn drop_waves(&self, target: Target, only: Option<usize>) {
        let goes = |extent| matches!(extent, Extent::Wave { shard, .. } if only.is_none_or(|only| only == shard));
        if self.work.waves.contains_key(&target) {
            self.executor.memory.cache.remove(shuffle_fingerprint(&self.executor.start, target), goes);
        }
    }
}

/// See [`Opened::resume`].
pub(super) struct Resumed {
    pub kept: Vec<(usize, Arc<SpillBuffer>)>,
    pub arrivals: Arrivals,
}

impl Arrivals {
    /// Notes the next rows of a wave, or that they have found no room.
    pub fn add(&mut self, wave: usize, part: usize, rows: Option<Arc<SpillBuffer>>) {
        match rows {
            Some(rows) => self.open.get_mut(&(wave, part)).into_iter().for_each(|(_, all)| all.push(rows.clone())),
            None => drop(self.open.remove(&(wave, part))),
        }
    }

    /// All rows of the first so many waves have been added.
    pub fn keep(&mut self, whole_waves: usize) {
        while let Some(first) = self.open.first_entry().filter(|first| first.key().0 < whole_waves) {
            let (key, rows) = first.remove();
            self.executor.memory.cache.keep(key, vec![Stored::new(Arc::new(Schema::empty()), rows)]);
        }
    }

    /// The rows for a lane, which uses them at once. They are kept besides, while there is memory to spare.
    pub fn feed(arrivals: &Arc<Mutex<Self>>, taken: Taken) -> Feed {
        let (adding, keeping) = (arrivals.clone(), arrivals.clone());
        let add = move |(data, wave): (Data<Rows>, usize)| {
            let (batch, mut arrivals) = (data.rows.decode()?, adding.lock());
            if arrivals.open.contains_key(&(wave, data.part)) {
                let rows = arrivals.executor.memory.buffer_if_spare(&batch);
                arrivals.add(wave, data.part, rows);
            }
            Ok(batch)
        };
        let keep = std::iter::once_with(move || keeping.lock().keep(taken.whole_waves)).filter_map(|()| None);
        Box::new(taken.rows.into_iter().zip(taken.waves).map(add).chain(keep))
    }
}
