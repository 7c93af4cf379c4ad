//! An owner's table, cut into lots; and its answers to the helpers that copy those.
//!
//! A piece is one batch. Its name is given once, and no other rows get it. So a copy is right for as long as anyone has
//! it, and a later epoch or run that has the same batches finds their copies.

use std::sync::Arc;

use baton_plan::{Source, StageId};
use baton_protocol::{BEFORE_LOOP, Digest, sharing::Balance};
use bytes::Bytes;

use super::SharedStage;
use crate::{executor::Executor, memory::SpillBuffer, message::Fault};

/// About so much is copied at a time for each thread, up to so many. A lane may have to wait for that on both workers.
const CHUNK_BYTES: usize = 1 << 20;
const MOST_CHUNK_THREADS: usize = 4;
/// A larger batch is not copied.
const MOST_PIECE_BYTES: usize = 8 << 20;

/// They stay the same for an epoch.
pub(super) struct Lots {
    /// By lot, each piece with its name.
    pub pieces: Vec<Vec<(u128, Arc<SpillBuffer>)>>,
    /// With all of them owned, and none run.
    pub balance: Balance,
}

impl Lots {
    /// The stage's table must be complete. A name ends in the position that its piece had when it was given, and that
    /// decides its lot.
    pub fn new(executor: &Executor, stage: StageId) -> Arc<Self> {
        let Source::Table(table) = executor.plan.stages[stage].source else { unreachable!("only a table is shared") };
        let (count, mut balance) = (executor.sharing.partners.helpers.len(), Balance::default());
        let (parts, mut pieces) = (executor.tables.peek(table, executor.start.first), vec![Vec::new(); count]);
        for (position, piece) in parts.iter().flat_map(|part| &part.spill_buffers).enumerate() {
            let unique = (executor.start.fence, executor.topology.rank, stage, position);
            let name = *piece.name.get_or_init(|| Digest::of_value(unique).0 << 32 | u128::from(position as u32));
            balance.own(name);
            pieces[name as u32 as usize % count].push((name, piece.clone()));
        }
        // A later epoch has the table's parts in another order.
        pieces.iter_mut().for_each(|lot| lot.sort_by_key(|(name, _)| (*name as u32, *name)));
        Arc::new(Self { pieces, balance })
    }
}

impl Executor {
    /// Unless the stage's newest version shares no rows.
    fn lots_on_offer(&self, id: StageId) -> Option<Arc<Lots>> {
        let SharedStage { is_on_offer, lots, .. } = &mut *self.sharing.stage(id)?.lock();
        is_on_offer.then(|| lots.get_or_insert_with(|| Lots::new(self, id)).clone())
    }

    /// The names of a lot's pieces, in the order in which they are granted.
    pub(crate) fn offer_lot(&self, stage: StageId, lot: usize) -> Option<Vec<Digest>> {
        Some(self.lots_on_offer(stage)?.pieces.get(lot)?.iter().map(|(name, _)| Digest(*name)).collect())
    }

    pub(super) fn chunk_bytes(&self) -> usize {
        CHUNK_BYTES * self.host.runtime.threads().min(MOST_CHUNK_THREADS)
    }

    /// The first few of the pieces at these positions. That goes ahead of the loop's work, or the worker that most needs
    /// help, which is never idle, would never get to it.
    pub(crate) async fn encode_pieces(&self, stage: StageId, lot: usize, positions: Vec<usize>) -> Option<Vec<Bytes>> {
        let (lots, chunk_bytes) = (self.lots_on_offer(stage)?, self.chunk_bytes());
        let encode = move || {
            let (mut encoded, mut all_bytes) = (Vec::new(), 0);
            for (_, piece) in positions.into_iter().map_while(|position| lots.pieces.get(lot)?.get(position)) {
                if piece.bytes > MOST_PIECE_BYTES || all_bytes >= chunk_bytes {
                    break;
                }
                all_bytes += piece.bytes;
                encoded.push(piece.load()?.encode_sized(piece.bytes));
            }
            Ok::<_, Fault>(encoded)
        };
        self.compute(BEFORE_LOOP, None, encode).await.ok()
    }
}
