//! A run's scans wait for a bucket for as long as it takes. This finds out when it is the worker that is at fault, and not the store.
//!
//! The evidence is that another worker has done the very same read, and that this one still cannot. An object that nobody can
//! read ends no epoch: the next would be no luckier, and would lack what this worker has read.

use std::{sync::Arc, time::Duration};

use baton_connectors::{FRESH_READ_TIME, LateRead, Probe, ScanReads, Split};
use baton_inputs::another_can_read;
use tokio::time::{Instant, sleep};

use super::Executor;
use crate::{
    memory::SplitKey,
    message::{Fault, RetryableFailure},
};

const LOOK_GAP: Duration = Duration::from_millis(500);
/// Another worker is asked once a read is so old, and again as long after each time that it could not either.
const ASKING_GAP: Duration = Duration::from_secs(10);

impl Executor {
    pub(super) fn awaits_store(&self) -> bool {
        self.start.awaits_store && !self.start.is_standby && baton_connectors::is_bucket(&self.start.definition.data)
    }

    /// How some columns of an input's split are read, and what to call at its end. One that `has_copy` turns to that in time.
    pub(super) fn scan_reads(
        &self,
        (input, split, columns): (usize, &Split, &[usize]),
        has_copy: bool,
    ) -> (ScanReads, impl FnOnce() + Send + use<>) {
        let (memory, over, start) = (self.memory.clone(), self.over.clone(), &self.start);
        let is_wanted_later = !self.is_prepared() && !self.plan.graph.inputs[input].is_stream;
        let is_kept = self.awaits_store() && is_wanted_later && self.may_use_cache && !start.is_frugal;
        let answers = is_kept.then(|| memory.begin_split(start, input, SplitKey::of(split), columns));
        if self.over.is_cancelled() {
            memory.begun_splits.release(start.fence);
        }
        let is_patient = self.awaits_store() && !has_copy;
        let reads = ScanReads { epoch: self.read_retries.clone(), is_patient, answers: answers.clone() };
        (reads, move || answers.iter().filter(|_| !over.is_cancelled()).for_each(|it| memory.begun_splits.finish(it)))
    }

    /// Fails once this worker alone cannot do some read.
    pub(super) async fn judge_late_reads(self: Arc<Self>) -> Result<(), Fault> {
        loop {
            sleep(LOOK_GAP).await;
            let late = LateRead::of_run(self.start.crash_scope.tag).into_iter();
            let mut due = late.filter(|read| read.age() >= ASKING_GAP);
            // Only the read itself may keep its note alive.
            let Some((probe, read)) = due.find_map(|read| Some((question(&read)?, Arc::downgrade(&read)))) else {
                continue;
            };
            drop(due);
            if !another_can_read(self.data_root(), &probe).await {
                sleep(ASKING_GAP).await;
                continue;
            }
            // The store may only just have recovered. So a fresh request gets its chance; or a probe, if nothing at all is answered here.
            let proven = Instant::now();
            while let Some((is_cut_off, error)) = read.upgrade().map(|read| (read.is_cut_off(), read.error())) {
                if proven.elapsed() >= if is_cut_off { ASKING_GAP } else { FRESH_READ_TIME } {
                    let cause = error.map_or_else(
                        || format!("`{}`: the object store: operation timed out", probe.path()),
                        |error| error.summary(),
                    );
                    let cause = format!("{cause}, though another worker can read it");
                    return Err(Fault::RetryableFailure(RetryableFailure::Unreadable(cause)));
                }
                sleep(LOOK_GAP).await;
            }
        }
    }
}

/// What another worker is to try. If nothing at all is answered here, any answer there is proof, and a slow store might
/// not give the whole range in time.
fn question(read: &LateRead) -> Option<Probe> {
    read.probe.clone().map(|probe| if read.is_cut_off() { probe.shortened() } else { probe })
}
