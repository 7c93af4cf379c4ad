//! Measures what an epoch has left to do. The scheduler ranks the run by that, and its status says when it should end.

use std::{collections::VecDeque, convert::Infallible, time::Duration};

use baton_protocol::admission::{Capacity, Horizon, Work};
use baton_runtime::Executor;
use tokio::time::{Instant, sleep};

use crate::{
    lease::{Lease, RENEWAL_GAP},
    loop_end::LoopEnd,
};

/// A wrong guess should soon be put right. Later looks are rarer.
const FIRST_GAP: Duration = Duration::from_millis(100);
/// The pace is that since so many looks at which the loop had moved.
const PACE_LOOKS: usize = 12;
/// A loop that stands still is taken to have used this part of its threads' time, and to need as much again. A job is
/// measured only when it ends, and some never do.
const STANDSTILL_DIVISOR: u32 = 8;
/// A run's size is believed after so many looks at which the loop had moved. Other workers may have this part more.
const SIZE_LOOKS: usize = 4;
const MARGIN_DIVISOR: u64 = 4;
/// About what an iteration takes beside its work.
const ROUND_OF_MARKERS: Duration = Duration::from_millis(1);

pub(crate) async fn report(lease: &Lease, loop_end: &LoopEnd, executor: &Executor) -> Infallible {
    let (start, iterations, began) = (&executor.start, lease.record().last_version(), Instant::now());
    let capacity = Capacity::of(&start.worker_group);
    let guess = start.demand.work;
    // When the loop was seen to have moved, and the version that was then complete.
    let (mut moves, mut newest) = (VecDeque::new(), (began, start.first - 1));
    let mut stretch_from = if guess.horizon == Horizon::Batch { newest.1 } else { 0 };
    // A stream's next batch may have any size. A run that has lacked room has been told what it needs.
    let has_steady_size = guess.horizon != Horizon::Batch && lease.record().needed_bytes.is_none();
    let mut most_bytes = 0;
    loop {
        sleep(began.elapsed().clamp(FIRST_GAP, RENEWAL_GAP)).await;
        let complete = loop_end.ledger.peek(|ledger| ledger.complete_through());
        if loop_end.batches.absent.lock().as_ref().is_some_and(|batch| batch.version == complete + 1) {
            (newest, stretch_from) = ((Instant::now(), complete), complete);
        } else if complete > newest.1 {
            newest = (Instant::now(), complete);
            moves.truncate(PACE_LOOKS);
            moves.push_front(newest);
        }
        if loop_end.turns.awaited().is_some() {
            newest.0 = Instant::now();
        }
        let preparing = if executor.is_prepared() { Duration::ZERO } else { guess.preparing };
        let work = Work {
            preparing: preparing.max(capacity.work_in(newest.0.elapsed()) / STANDSTILL_DIVISOR),
            iteration: executor.time_per_version().map_or(guess.iteration, |time| capacity.work_in(time)),
            ..guess.after(complete.saturating_sub(stretch_from), iterations.saturating_sub(complete))
        };
        lease.reservation.note_work(work);
        if has_steady_size && !moves.is_empty() {
            most_bytes = executor.needed_bytes().max(most_bytes);
            if moves.len() >= SIZE_LOOKS {
                lease
                    .reservation
                    .note_size((most_bytes + most_bytes / MARGIN_DIVISOR) * start.worker_group.len() as u64);
            }
        }
        let outlook = lease.reservation.outlook();
        executor.set_backlog(outlook.backlog);

        // The pace includes the waits for markers. But while other runs have the threads, it says little of what is to come.
        let at_pace = |iteration| Work { iteration, preparing: Duration::ZERO, ..work }.total();
        let alone = capacity.time_for(work.total()) + at_pace(ROUND_OF_MARKERS);
        let oldest = moves.back().filter(|(_, version)| *version < newest.1);
        let time_left = match oldest.map(|(then, version)| at_pace(then.elapsed().div_f64((newest.1 - version) as f64)))
        {
            Some(paced) if outlook.delay < alone / 4 => paced,
            paced => paced.unwrap_or(Duration::MAX).min(outlook.delay + alone),
        };
        *lease.expected_end_ms.lock() = work.end_ms(lease.service.fleet.host.now_ms(), time_left);
    }
}
