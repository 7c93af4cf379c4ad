//! A stage that reads from a bucket asks for its first splits while it still waits for the tables that it joins them to.
//!
//! Large ones wait until this worker has read the earlier inputs. Those would otherwise queue behind them, and the store
//! still be idle while all workers build their tables. See journal/a-head-start-for-the-load.md.

use std::{convert::Infallible, future::pending, sync::Arc};

use baton_plan::{EdgeId, Source, StageId};
use parking_lot::Mutex;

use super::{
    lane::{Feed, Slot},
    scan,
    stage::awaits_bucket,
    version::Opened,
};
use crate::message::Piece;

/// So much holds up no other read for long.
const FEW_BYTES: u64 = 16 << 20;

/// The splits that are on their way, each with the edges for which its rows are not wanted.
#[derive(Default)]
pub(super) struct HeadStart(Mutex<Vec<(Piece, Vec<EdgeId>, Feed)>>);

impl HeadStart {
    /// Opens a split for each of so many lanes. A later epoch has kept some rows, and its lanes would want other columns.
    pub async fn open(&self, opened: &Arc<Opened>, id: StageId, lanes: usize) -> Infallible {
        let Opened { executor, work, read_stages, .. } = &**opened;
        let (plan, start) = (&executor.plan, &executor.start);
        if awaits_bucket(executor, id) && start.epoch == 1 && !start.is_standby {
            let is_reader = |stage: &&StageId| matches!(plan.stages[**stage].source, Source::Inputs { .. });
            let earlier = Vec::from_iter(work.stages.keys().filter(|&&stage| stage < id).filter(is_reader));
            let first = work.stages[&id].iter().take(lanes).take_while(|piece| **piece != Piece::EndOfWave);
            let first = Vec::from_iter(first);
            let bytes = |piece: &&Piece| if let Piece::Split(_, split) = piece { split.bytes() } else { 0 };
            if first.iter().map(bytes).sum::<u64>() > FEW_BYTES {
                read_stages.until(|read| earlier.iter().all(|stage| read.contains(stage))).await;
            }
            let live = opened.live_edges(id);
            let is_unwanted = |edge: &EdgeId| plan.edges[*edge].from == id && !live.contains(edge);
            let unwanted = Vec::from_iter((0..plan.edges.len()).filter(is_unwanted));
            for piece in first {
                let feed = scan::open(executor, id, piece.clone(), &unwanted).await;
                self.0.lock().push((piece.clone(), unwanted.clone(), feed));
            }
        }
        pending().await
    }
}

impl Slot {
    /// The rows of a split, for one of its lanes.
    pub async fn open_split(&self, piece: Piece) -> Feed {
        let unwanted = self.unwanted_edges();
        let begun = self.head_start.0.lock().extract_if(.., |it| it.0 == piece).next();
        match begun.filter(|(_, then, _)| *then == unwanted) {
            Some((.., feed)) => feed,
            None => scan::open(&self.opened.executor, self.stage, piece, &unwanted).await,
        }
    }
}
