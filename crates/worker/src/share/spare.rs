//! A second copy of each prepared shard, on the worker that would inherit it. The copies are made while the loop runs.

use std::sync::Arc;

use baton_columns::Batch;
use baton_plan::{Placement, TableId};
use baton_protocol::BEFORE_LOOP;
use bytes::Bytes;

use super::{Share, memory::Stored};
use crate::message::{Fault, Request};

impl Share {
    pub(super) async fn send_spares(self: Arc<Self>, table: TableId) {
        if self.plan.tables[table].placement != Placement::Sharded {
            return;
        }
        for (&shard, part) in self.topology.shards.iter().zip(self.tables.get(table, BEFORE_LOOP).await) {
            let encode =
                move || part.stashes.iter().map(|stash| Ok(stash.load()?.encode())).collect::<Result<_, Fault>>();
            if let Ok(batches) = self.compute(BEFORE_LOOP, None, encode).await {
                let heir = &self.start.crew[self.start.heirs[shard]];
                let _ = self.node.fleet.call(heir, &Request::Spare(self.start.fence, table, shard, batches)).await;
            }
        }
    }

    pub async fn keep_spare(self: Arc<Self>, table: TableId, shard: usize, batches: Vec<Bytes>) -> Result<(), Fault> {
        let share = self.clone();
        let keep = move || {
            let memory = &share.node.memory;
            let stash =
                |bytes| Ok(memory.stash(Batch::decode(bytes).map_err(Fault::garbled)?, share.tables.keeping(table)));
            let stashes = batches.into_iter().map(stash).collect::<Result<_, Fault>>()?;
            let part = Stored::new(share.plan.tables[table].schema.clone(), stashes);
            memory.prepared.keep_shard(&share.plan, table, shard, &part);
            Ok(())
        };
        self.compute(BEFORE_LOOP, None, keep).await
    }
}
