//! Decodes a stream's batch before the version that reads it has opened, on threads that would be idle.
//!
//! The coordinator's word of what is to come is only a hint. What a version reads is what its `Open` says, and a
//! failure waits with the rows, for the lane that would have met it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use baton_columns::Batch;
use baton_plan::{Source, StageId};
use baton_protocol::Version;
use parking_lot::Mutex;

use super::{Executor, allowance::contain, lane::Feed, stage::read_split};
use crate::{
    message::{Fault, Piece, Work},
    meter::Tally,
};

/// The rows that wait for one version take at most about this part of a worker's memory.
const MEMORY_PART: u64 = 32;

/// The splits that are being read for versions that have not opened here.
#[derive(Default)]
pub(super) struct ReadAhead(Mutex<Coming>);

#[derive(Default)]
struct Coming {
    opened: Version,
    splits: BTreeMap<Version, Begun>,
}

/// One version's splits, each with the stage that reads it.
#[derive(Default)]
pub(super) struct Begun(Vec<(StageId, Piece, Arc<Mutex<Reading>>)>);

struct Reading {
    decoded: VecDeque<Result<Batch, Fault>>,
    /// `None` once a lane has taken over.
    rest: Option<Feed>,
}

impl ReadAhead {
    /// What has been begun for a version that now opens.
    pub fn open(&self, version: Version) -> Begun {
        let mut coming = self.0.lock();
        coming.opened = version;
        coming.splits.remove(&version).unwrap_or_default()
    }
}

impl Begun {
    /// All rows of a split, if it is among these.
    pub fn take(&self, stage: StageId, piece: &Piece) -> Option<Feed> {
        let (.., reading) = self.0.iter().find(|begun| begun.0 == stage && begun.1 == *piece)?;
        let mut reading = reading.lock();
        let rest = reading.rest.take()?;
        Some(Box::new(std::mem::take(&mut reading.decoded).into_iter().chain(rest)))
    }
}

impl Executor {
    /// The newest version that has opened on this worker.
    pub fn newest_opened(&self) -> Version {
        self.ahead.0.lock().opened
    }

    pub(super) fn read_ahead(self: &Arc<Self>, version: Version, work: Work) {
        let mut coming = self.ahead.0.lock();
        // A single thread is never idle while another of its worker's is busy.
        if version <= coming.opened || self.start.is_tight || self.host.runtime.threads() == 1 {
            return;
        }
        let count: usize = work.stages.values().map(Vec::len).sum();
        let most_bytes = (self.memory.budget_bytes / MEMORY_PART) as usize / count.max(1);
        let lanes = self.host.runtime.threads().min(self.memory.readers());
        let mut begun = Begun::default();
        for (stage, pieces) in work.stages {
            let Some(Source::Inputs { columns, .. }) = self.plan.stages.get(stage).map(|stage| &stage.source) else {
                continue;
            };
            // A split that is left half read holds on to its pages.
            for piece in pieces.into_iter().take(2 * lanes) {
                let rest = Some(read_split(self, piece.clone(), columns));
                let reading = Arc::new(Mutex::new(Reading { decoded: VecDeque::new(), rest }));
                self.spawn(self.clone().decode(version, stage, reading.clone(), most_bytes));
                begun.0.push((stage, piece, reading));
            }
        }
        coming.splits.insert(version, begun);
    }

    /// A batch at a time, so that the versions that are open have the thread back soon.
    async fn decode(
        self: Arc<Self>,
        version: Version,
        stage: StageId,
        reading: Arc<Mutex<Reading>>,
        most_bytes: usize,
    ) {
        let mut bytes = 0;
        while bytes < most_bytes {
            let (executor, reading) = (self.clone(), reading.clone());
            let step = move || {
                let (mut reading, mut tally) = (reading.lock(), Tally::default());
                let next = tally
                    .read_early(|| contain(|| reading.rest.as_mut().and_then(Iterator::next).transpose()).transpose());
                executor.meter.add_step(stage, version, tally);
                let bytes = next.as_ref().and_then(|batch| batch.as_ref().ok()).map(Batch::bytes);
                reading.decoded.extend(next);
                Ok::<_, Fault>(bytes)
            };
            let Ok(Some(more)) = self.compute(version, Some(stage), step).await else { return };
            bytes += more;
        }
    }
}
