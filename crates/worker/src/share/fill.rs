//! Fills a version's tables: with the rows that their edges bring, and with what this worker has kept.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use baton_plan::{Placement, TableId, Target};
use baton_protocol::{Digest, frame::Data};
use futures::future::try_join_all;

use super::{
    Share,
    allowance::contain,
    inlet::{Rows, Taken},
    version::Opened,
};
use crate::{
    memory::{Keeping, Parts, Stash, Stored, split_key},
    message::{Fault, Piece, Supply},
};

/// Less than this is decoded on the spot, which is quicker than the way to a compute thread and back.
const INLINE_BYTES: usize = 64 << 10;

impl Opened {
    /// Collects a table's rows until all its channels have closed the version.
    pub async fn fill(&self, table: TableId) -> Result<(), Fault> {
        let (share, version) = (&self.share, self.version);
        let splits = self.splits_read_into(table);
        let count = splits.as_ref().map_or(share.topology.parts(Target::Table(table)), Vec::len);
        let mut arrived = vec![Vec::new(); count];
        for (part, stash) in
            self.gather(Target::Table(table), 0, share.tables.keeping(table), &AtomicU64::new(0)).await?
        {
            arrived[part % count].push(stash);
        }
        let arrived =
            try_join_all(arrived.into_iter().map(|stashes| self.arranged(table, stashes)).collect::<Vec<_>>()).await?;
        let schema = &share.plan.tables[table].schema;
        let built = arrived.into_iter().map(|stashes| Stored::new(schema.clone(), stashes)).collect();
        self.keep(table, splits, &built);
        share.tables.set(table, version, self.with_kept_parts(table, built)?);
        Ok(())
    }

    /// Puts all rows of one queue of an inlet to rest. Gives each batch with its part. All queues of the inlet add to
    /// `gathered_bytes`.
    pub async fn gather(
        &self,
        target: Target,
        queue: usize,
        keeping: Keeping,
        gathered_bytes: &AtomicU64,
    ) -> Result<Vec<(usize, Arc<Stash>)>, Fault> {
        let mut gathered = Vec::new();
        loop {
            let Taken { rows, is_last } = self.share.take(target, self.version, queue).await;
            let (node, bytes) = (self.share.node.clone(), rows.iter().map(|data| data.bytes).sum());
            let is_quick = bytes < INLINE_BYTES && node.memory.has_room(bytes, keeping);
            let stash = move |data: Data<Rows>| match data.rows {
                Rows::Stashed(stash) => Ok::<_, Fault>((data.part, stash)),
                rows => Ok((data.part, node.memory.stash(rows.decode()?, keeping))),
            };
            let stash_all = || rows.into_iter().map(stash).collect::<Result<Vec<_>, _>>();
            let stashes =
                if is_quick { contain(stash_all) } else { self.share.compute(self.version, None, stash_all).await }?;
            let bytes = stashes.iter().map(|(_, stash)| stash.bytes as u64).sum::<u64>();
            self.share.check_table(gathered_bytes.fetch_add(bytes, Relaxed) + bytes)?;
            gathered.extend(stashes);
            if is_last {
                return Ok(gathered);
            }
        }
    }

    /// For a table that is kept split by split: the splits that its stage reads here.
    pub fn splits_read_into(&self, table: TableId) -> Option<Vec<Digest>> {
        let Some(Supply::Splits(_)) = self.work.tables.get(&table) else { return None };
        let key = |piece: &Piece| match piece {
            Piece::Split(input, split) => Some(split_key(&self.share.plan, *input, split)),
            Piece::Saved(_) => None,
        };
        Some(self.work.stages.get(&self.senders(Target::Table(table)).next()?)?.iter().filter_map(key).collect())
    }

    /// Completes what has been built of a table with what this worker has kept of it.
    pub fn with_kept_parts(&self, table: TableId, built: Parts) -> Result<Parts, Fault> {
        let (plan, topology) = (&self.share.plan, &self.share.topology);
        let pinned = self.share.pinned.lock();
        let shard = |(part, shard): (usize, &usize), needed: &BTreeSet<usize>| match () {
            () if self.wants(Target::Table(table), *shard) => built.get(part).cloned(),
            () if needed.contains(shard) => pinned.shard(table, plan.sizing.shards, *shard),
            // No lane of this shard runs, so it is never read.
            () => Some(Stored::new(plan.tables[table].schema.clone(), Vec::new())),
        };
        let parts = match self.work.tables.get(&table) {
            Some(Supply::Held) => pinned.whole(table),
            Some(Supply::Splits(splits)) => pinned.splits(table, splits).map(|kept| [built, kept].concat()),
            Some(Supply::Shards(needed)) => topology.shards.iter().enumerate().map(|own| shard(own, needed)).collect(),
            Some(Supply::Build) | None => Some(built),
        };
        parts.ok_or_else(|| Fault::garbled("the lead counts on a prepared table that this worker never had"))
    }

    fn keep(&self, table: TableId, splits: Option<Vec<Digest>>, built: &Parts) {
        let Share { node, plan, start, topology, .. } = &*self.share;
        if let Some(splits) = splits {
            node.memory.prepared.keep_splits(plan, table, &splits, built);
        } else if plan.tables[table].placement == Placement::Sharded {
            let shards =
                topology.shards.iter().zip(built).filter(|(shard, _)| self.wants(Target::Table(table), **shard));
            shards.for_each(|(&shard, part)| node.memory.prepared.keep_shard(plan, table, shard, part));
        } else {
            node.memory.prepared.keep_whole(plan, table, &start.crew, start.fence, built);
        }
    }
}
