//! Makes a prepared shard quick to read: in large batches, and in the order that suits the loop.
//!
//! Its rows came in small pieces from many lanes, and the loop would pay for each piece in every iteration.

use std::sync::Arc;

use baton_columns::{BATCH_ROWS, Batch};
use baton_plan::{Placement, Scope, TableId};

use super::{Share, version::Opened};
use crate::{memory::Stash, message::Fault};

/// However little memory there is, a thread may use this much.
const LEAST_WORKING_BYTES: usize = 8 << 20;

impl Opened {
    /// The rows of one part of a table, which have just come.
    pub async fn arranged(&self, table: TableId, stashes: Vec<Arc<Stash>>) -> Result<Vec<Arc<Stash>>, Fault> {
        let (share, described) = (self.share.clone(), &self.share.plan.tables[table]);
        let is_prepared_shard = (described.scope, described.placement) == (Scope::Once, Placement::Sharded);
        let rows: usize = stashes.iter().map(|stash| stash.rows).sum();
        let is_in_pieces = stashes.len() > 1 + rows / (BATCH_ROWS / 4);
        if !(share.program.arranges(table) || (is_prepared_shard && is_in_pieces && self.is_read_by_the_loop(table))) {
            return Ok(stashes);
        }
        self.share.compute(self.version, None, move || arrange(&share, table, stashes)).await
    }
}

/// Takes all rows at once if there is room, and else a stretch at a time.
fn arrange(share: &Share, table: TableId, stashes: Vec<Arc<Stash>>) -> Result<Vec<Arc<Stash>>, Fault> {
    let (memory, keeping, threads) =
        (&share.node.memory, share.tables.keeping(table), share.node.host.runtime.threads());
    let working_bytes = |stash: &Arc<Stash>| 2 * stash.bytes + 32 * stash.rows;
    let room = match stashes.iter().map(working_bytes).sum::<usize>() {
        all if memory.has_room(all * threads, keeping) => all,
        _ => (memory.table_bytes() as usize / 4 / threads).max(LEAST_WORKING_BYTES),
    };
    let (mut stashes, mut arranged) = (stashes.into_iter().peekable(), Vec::new());
    while stashes.peek().is_some() {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while let Some(stash) = stashes.next_if(|_| bytes <= room) {
            bytes += working_bytes(&stash);
            batches.push(stash.load()?);
        }
        let batches =
            if share.program.arranges(table) { share.program.arrange(table, batches) } else { joined(batches) };
        arranged.extend(batches.into_iter().map(|batch| memory.stash(batch, keeping)));
    }
    Ok(arranged)
}

/// The same rows, in batches that are nearly full.
fn joined(batches: Vec<Batch>) -> Vec<Batch> {
    let (mut batches, mut joined) = (batches.into_iter().peekable(), Vec::new());
    while let Some(first) = batches.next() {
        let (mut rows, mut pieces) = (first.rows(), vec![first]);
        while let Some(piece) = batches.next_if(|piece| rows + piece.rows() <= BATCH_ROWS) {
            rows += piece.rows();
            pieces.push(piece);
        }
        joined.push(Batch::concat(&pieces).compact());
    }
    joined
}
