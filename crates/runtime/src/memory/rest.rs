//! A worker that has had no run for a while gives back all that it can, but for its cache.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use baton_columns::Allocator;

use crate::Executors;

/// Longer than an analyst's script takes between two runs, and than an idle compute thread lives.
const REST_AFTER: Duration = Duration::from_secs(5);
/// Answering clients makes it grow too.
const GROWTH_BYTES: u64 = 4 << 20;
/// Huge pages hold some 15 MB that were never written. A larger worker keeps them, as they speed up its cached tables.
const MOST_BYTES_TO_SPLIT: u64 = 128 << 20;

pub(crate) async fn rest_when_idle(executors: Arc<Executors>) {
    let runtime = &executors.host.runtime;
    let Some(mut rested_bytes) = runtime.resident_bytes() else { return };
    // How many epochs it had joined at the last look, if it was in none.
    let mut idle_at = None;
    loop {
        tokio::time::sleep_until(executors.fleet.tick(REST_AFTER)).await;
        let now = (executors.count() == 0).then(|| executors.memory.epochs.load(Relaxed));
        let has_been_idle = std::mem::replace(&mut idle_at, now) == now && now.is_some();
        if has_been_idle {
            executors.memory.left_rules.lock().take();
        }
        let resident_bytes = runtime.resident_bytes().unwrap_or(0);
        rested_bytes = rested_bytes.min(resident_bytes);
        if has_been_idle && resident_bytes > rested_bytes + GROWTH_BYTES {
            Allocator::set_frugal(true);
            Allocator::trim_between_blocks();
            runtime.release_program();
            if runtime.resident_bytes().is_some_and(|bytes| bytes <= MOST_BYTES_TO_SPLIT) {
                runtime.split_huge_pages();
            }
            rested_bytes = runtime.resident_bytes().unwrap_or(0);
        }
    }
}
