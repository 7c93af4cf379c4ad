//! Spreads the work of pinning over the cores. Threads last for one call, so that an idle worker holds none.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use baton_host::while_others_compute;
use parking_lot::Mutex;

const MAX_THREADS: usize = 16;

/// `work` of each item, in order. A thread is started only for every `grain` items.
pub(crate) fn map<T: Sync, R: Send>(items: &[T], grain: usize, work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    if items.len() < 2 * grain {
        return items.iter().map(work).collect();
    }
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS).min(items.len() / grain);
    map_on(threads, items, work)
}

/// Does `work`, and meanwhile the `other` on a thread of its own.
pub(crate) fn beside<R>(other: impl FnOnce() + Send, work: impl FnOnce() -> R) -> R {
    let other = Mutex::new(Some(other));
    let do_other = || {
        let other = other.lock().take();
        other.into_iter().for_each(|other| other());
    };
    thread::scope(|scope| {
        let (helper, result) = (thread::Builder::new().spawn_scoped(scope, do_other), work());
        match helper {
            Ok(helper) => while_others_compute(|| helper.join()).unwrap_or_else(|it| std::panic::resume_unwind(it)),
            Err(_) => do_other(),
        }
        result
    })
}

/// As [`map`], on so many threads.
pub(crate) fn map_on<T: Sync, R: Send>(threads: usize, items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let next = AtomicUsize::new(0);
    let take_turns = || -> Vec<(usize, R)> {
        let turns = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        turns.map_while(|index| Some((index, work(items.get(index)?)))).collect()
    };
    let mut results = thread::scope(|scope| {
        // If the system has no thread to spare, the others do its work.
        let others: Vec<_> =
            (1..threads).flat_map(|_| thread::Builder::new().spawn_scoped(scope, take_turns)).collect();
        let mut results = take_turns();
        for other in others {
            results
                .extend(while_others_compute(|| other.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        results
    });
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
