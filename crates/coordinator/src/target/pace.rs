//! Times an epoch's loop and its workers, over one stretch of versions after another.

use std::time::Duration;

use baton_runtime::{Effort, fan_out};
use tokio::time::Instant;

use super::{Steering, shares::Rows};
use crate::start;

/// A stretch has at least so many versions.
const STRETCH_VERSIONS: u64 = 2;
/// Asking a wide worker group is not free, so a stretch is this part of the epoch's age, up to a bound.
const AGE_DIVISOR: u32 = 8;
const LONGEST_STRETCH: Duration = Duration::from_secs(2);
/// Each move for speed's sake doubles the stretch, at most so many times. Slowness that wanders then soon averages out.
const MOST_DOUBLINGS: u32 = 5;

/// See the module.
#[derive(Default)]
pub(super) struct Pace {
    /// When the last stretch ended, and what each worker had done by then.
    reading: Option<(Instant, Vec<Effort>)>,
    pub stretch: Option<Stretch>,
}

#[derive(Clone, Copy)]
pub(super) struct Stretch {
    pub length: Duration,
    pub iteration: Duration,
    /// The seconds for which a version with all rows would keep the median worker busy.
    pub seconds_for_all: f64,
    /// The median worker's other work in the loop, such as indexes and passes over a box. A new epoch may do that again.
    pub one_off: Duration,
}

impl Pace {
    /// Gives whether a stretch has ended. An epoch's first version is in none.
    pub async fn look(&mut self, steering: &Steering<'_>, age: Duration) -> bool {
        let Steering { executor, loop_end, course, .. } = steering;
        let (start, moves) = (&executor.start, course.0.lock().moves_for_speed);
        let versions = loop_end.ledger.peek(|ledger| ledger.complete_through()) + 1 - start.first;
        let length =
            (start.tuning.pace_time * (1 << moves.min(MOST_DOUBLINGS))).max(LONGEST_STRETCH.min(age / AGE_DIVISOR));
        let is_due = match &self.reading {
            Some((then, efforts)) => {
                then.elapsed() >= length && versions >= efforts[start.coordinator].versions + STRETCH_VERSIONS
            }
            None => versions > 0,
        };
        let fleet = &steering.setting.lease.service.fleet;
        let Some(mut efforts) = (if is_due { fan_out::efforts(fleet, start, start::asked(start)).await } else { None })
        else {
            return false;
        };
        efforts.sort_by_key(|(rank, _)| *rank);
        let newest = Vec::from_iter(efforts.into_iter().map(|(_, effort)| effort));
        let Some((then, older)) = self.reading.replace((Instant::now(), newest.clone())) else { return false };

        let rows = Rows::of(executor, &loop_end.split_pool);
        let shares = rows.shares(newest.len(), &rows.present_deal(), &start.owners);
        let seconds = |rank: usize| newest[rank].per_version_since(older[rank]);
        let telling = (0..newest.len()).filter(|&rank| rows.is_telling(shares[rank]));
        let costs = telling.map(|rank| (&*start.worker_group[rank].name, seconds(rank) / rows.load(shares[rank])));
        let Some(seconds_for_all) = course.0.lock().speeds.measure(&Vec::from_iter(costs)) else { return false };
        let mut one_off = Vec::from_iter((0..newest.len()).map(|rank| newest[rank].seconds_beyond(seconds(rank))));
        let one_off = Duration::from_secs_f64(*one_off.select_nth_unstable_by(newest.len() / 2, f64::total_cmp).1);
        let versions = (newest[start.coordinator].versions - older[start.coordinator].versions).max(1);
        let length = then.elapsed();
        self.stretch = Some(Stretch { length, iteration: length.div_f64(versions as f64), seconds_for_all, one_off });
        true
    }
}
