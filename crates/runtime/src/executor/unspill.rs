//! Brings the loop's prepared rows back from disk once there is room. They may have gone there for tables that only the work
//! before the loop needed, for a lost worker's share, or for another run. While any is there, no row of its stage is skipped.

use std::{sync::Arc, time::Duration};

use baton_plan::{EvalError, Scope, TableId};
use baton_protocol::BEFORE_LOOP;
use tokio::time::sleep;

use super::Executor;

/// It doubles whenever rows have been brought back, in case they do not stay.
const FIRST_GAP: Duration = Duration::from_millis(500);
/// So many batches are read in one job.
const BATCHES_AT_ONCE: usize = 16;

impl Executor {
    pub(super) async fn keep_unspilling(self: Arc<Self>) {
        self.until_prepared().await;
        let mut tables = Vec::from_iter(self.plan.tables_read_in_loop());
        tables.retain(|&table| self.plan.tables[table].scope == Scope::Once);
        tables.sort_unstable();
        tables.dedup();
        let mut gap = FIRST_GAP;
        loop {
            let mut has_read = false;
            for &table in &tables {
                has_read |= self.unspill(table).await;
            }
            gap = gap.saturating_mul(1 + u32::from(has_read));
            sleep(gap).await;
        }
    }

    /// Gives whether it has tried to. Damage is left for a lane to find.
    async fn unspill(&self, table: TableId) -> bool {
        let (parts, keeping) = (self.tables.peek(table, self.start.first), self.tables.keeping(table));
        let buffers = parts.iter().filter(|part| part.resident().is_none()).flat_map(|part| &part.spill_buffers);
        let spilled = Vec::from_iter(buffers.filter(|buffer| buffer.batch().is_none()).cloned());
        let (bytes, all_bytes) = (spilled.iter().map(|it| it.bytes).sum(), parts.iter().map(|it| it.bytes()).sum());
        let memory = self.memory.clone();
        let make_room = move || Ok::<_, EvalError>(memory.make_room_to_unspill(bytes, all_bytes, keeping));
        let has_room = !spilled.is_empty() && matches!(self.compute(BEFORE_LOOP, None, make_room).await, Ok(true));
        for some in spilled.chunks(BATCHES_AT_ONCE).filter(|_| has_room).map(Vec::from) {
            let memory = self.memory.clone();
            let read = move || Ok::<_, EvalError>(some.iter().try_for_each(|buffer| memory.unspill(buffer, keeping)));
            if !matches!(self.compute(BEFORE_LOOP, None, read).await, Ok(Some(()))) {
                return true;
            }
        }
        parts.iter().for_each(|part| part.reassemble());
        if has_room {
            self.movable.lock().values().for_each(|part| part.reassemble());
            tracing::info!(run = self.start.run.id, table, bytes, "spilled rows are back in memory");
        }
        has_room
    }
}
