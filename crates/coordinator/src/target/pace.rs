//! Times an epoch's loop and its workers, over one stretch of versions after another.

use std::time::Duration;

use baton_runtime::{Effort, fan_out};
use tokio::time::Instant;

use super::{
    Steering,
    prospect::{ODD_DIVISOR, is_wide},
    shares::Rows,
    speeds,
};
use crate::start;

/// A stretch has at least so many versions.
const STRETCH_VERSIONS: u64 = 2;
/// Asking a wide worker group is not free, so a stretch is this part of the epoch's age, up to a bound.
const AGE_DIVISOR: u32 = 8;
const LONGEST_STRETCH: Duration = Duration::from_secs(2);
/// Each move for speed's sake doubles the stretch, at most so many times. Slowness that wanders then soon averages out.
const MOST_DOUBLINGS: u32 = 5;
/// Work that is done once makes the loop wait as a version's does, but for no more than so many times its length.
const MOST_WAITING_FACTOR: f64 = 4.0;

/// See the module.
#[derive(Default)]
pub(super) struct Pace {
    /// When the last stretch ended, and what each worker had done by then.
    reading: Option<(Instant, Vec<Effort>)>,
    pub stretch: Option<Stretch>,
}

pub(super) struct Stretch {
    pub length: Duration,
    pub iteration: Duration,
    /// The seconds for which a version with all rows would keep the median worker busy.
    pub seconds_for_all: f64,
    /// For how long the median worker's other work, such as indexes and passes over a box, has held the loop up. A new epoch
    /// may do that again.
    pub one_off: Duration,
    /// How many versions a switch must end, and its next epoch begin again.
    pub unfinished: u32,
    /// For each of the newest versions, the seconds for which it kept each worker busy. In a wide run it is the mean of
    /// those in flight, as the others make up for one that takes longer.
    pub versions: Vec<Vec<f64>>,
}

impl Stretch {
    /// By how many seconds the busiest worker of a version would have been less busy on average, had each had so many times its
    /// rows. Where slowness wanders, there is always another that is nearly as slow.
    pub fn replay(&self, factors: &[f64]) -> Option<f64> {
        let gain = |seconds: &Vec<f64>| {
            let scaled = seconds.iter().zip(factors).map(|(seconds, factor)| seconds * factor);
            seconds.iter().copied().fold(0.0, f64::max) - scaled.fold(0.0, f64::max)
        };
        (!self.versions.is_empty()).then(|| self.versions.iter().map(gain).sum::<f64>() / self.versions.len() as f64)
    }
}

impl Pace {
    /// Gives whether a stretch has ended. An epoch's first version is in none.
    pub async fn look(&mut self, steering: &Steering<'_>, age: Duration) -> bool {
        let Steering { executor, loop_end, course, .. } = steering;
        let (start, moves) = (&executor.start, course.0.lock().moves_for_speed);
        let versions = loop_end.ledger.peek(|ledger| ledger.complete_through()) + 1 - start.first;
        let length =
            (start.tuning.pace_time * (1 << moves.min(MOST_DOUBLINGS))).max(LONGEST_STRETCH.min(age / AGE_DIVISOR));
        // With few shards each, all that can be done is to leave out a machine that is held still.
        let is_fine = steering.setting.lease.record().layout.is_fine();
        if !is_fine && (start.worker_group.len() < ODD_DIVISOR || age < LONGEST_STRETCH) {
            return false;
        }
        let length = if is_fine { length } else { length.max(LONGEST_STRETCH) };
        let is_due = match &self.reading {
            Some((then, efforts)) => {
                then.elapsed() >= length && versions >= efforts[start.coordinator].versions + STRETCH_VERSIONS
            }
            None => versions > 0,
        };
        let fleet = &steering.setting.lease.service.fleet;
        if !is_due {
            return false;
        }
        // A shard with a hot key makes its worker seem slow, which is nothing for another run to go by.
        let [splits, shards] = executor.movable_bytes();
        let slow = course.0.lock().speeds.lastingly_slow(start).filter(|_| is_fine && splits > shards);
        let Some(mut efforts) = fan_out::efforts(fleet, start, start::asked(start), slow.clone()).await else {
            return false;
        };
        tracing::debug!(run = start.run.id, ?slow, "the workers know who is slow");
        efforts.sort_by_key(|(rank, _)| *rank);
        let newest = Vec::from_iter(efforts.into_iter().map(|(_, effort)| effort));
        let Some((then, older)) = self.reading.replace((Instant::now(), newest.clone())) else { return false };
        let held_still = speeds::held_still(&Vec::from_iter(newest.iter().map(|effort| 1.0 - effort.held_still)));
        course.0.lock().speeds.held_still =
            held_still.iter().map(|&rank| start.worker_group[rank].name.clone()).collect();
        if !is_fine && held_still.is_empty() {
            return false;
        }

        let rows = Rows::of(executor, &loop_end.split_pool);
        let shares = rows.shares(newest.len(), &rows.present_deal(), &start.owners);
        let seconds = |rank: usize| newest[rank].per_version_since(older[rank]);
        let telling = Vec::from_iter((0..newest.len()).filter(|&rank| rows.is_telling(shares[rank])));
        let cost = |&rank: &usize| (&*start.worker_group[rank].machine, seconds(rank) / rows.load(shares[rank]));
        let costs = speeds::pooled(&Vec::from_iter(telling.iter().map(cost)));
        let costs = telling.iter().map(|&rank| &*start.worker_group[rank].name).zip(costs);
        let Some(seconds_for_all) = course.0.lock().speeds.measure(&Vec::from_iter(costs), then.elapsed()) else {
            return false;
        };
        let (ended, length) = (newest[start.coordinator].versions, then.elapsed());
        let iteration = length.div_f64((ended - older[start.coordinator].versions).max(1) as f64);
        let median = |of: &dyn Fn(usize) -> f64| {
            *Vec::from_iter((0..newest.len()).map(of)).select_nth_unstable_by(newest.len() / 2, f64::total_cmp).1
        };
        let (waiting_factor, in_flight, unfinished) = match is_wide(start) {
            true => (
                (iteration.as_secs_f64() / median(&seconds).max(1e-9)).clamp(1.0, MOST_WAITING_FACTOR),
                executor.plan.graph.in_flight as usize,
                executor.newest_opened().saturating_sub(loop_end.ledger.peek(|ledger| ledger.complete_through()))
                    as u32,
            ),
            false => (1.0, 1, 1),
        };
        let one_off =
            Duration::from_secs_f64(waiting_factor * median(&|rank| newest[rank].seconds_beyond(seconds(rank))));
        let of_all = |earlier| newest.iter().map(|effort| effort.seconds_of(earlier)).collect();
        let versions = Vec::from_iter((ended.saturating_sub(Effort::RECENT).max(1)..ended).filter_map(of_all));
        let versions = moving_means(&versions, in_flight);
        self.stretch = Some(Stretch { length, iteration, seconds_for_all, one_off, unfinished, versions });
        true
    }
}

/// Each worker's mean, for any so many versions in a row.
fn moving_means(versions: &[Vec<f64>], count: usize) -> Vec<Vec<f64>> {
    let means = |some: &[Vec<f64>]| {
        (0..some[0].len())
            .map(|rank| some.iter().map(|seconds| seconds[rank]).sum::<f64>() / some.len() as f64)
            .collect()
    };
    versions.windows(count.min(versions.len()).max(1)).map(means).collect()
}

#[test]
fn versions_in_flight_hide_a_slowness_that_wanders() {
    let versions = [vec![3.0, 1.0], vec![1.0, 3.0], vec![3.0, 1.0]];
    assert_eq!((moving_means(&versions, 1), moving_means(&versions, 2)), (versions.to_vec(), vec![vec![2.0; 2]; 2]));
    assert!(moving_means(&[], 3).is_empty() && moving_means(&versions, 600).len() == 1);
}

#[test]
fn relieving_one_worker_gains_little_if_others_take_turns_at_being_as_slow() {
    let gain = |hiccup: f64| {
        let version = |turn: usize| Vec::from_iter((0..5).map(|rank| [1.0, hiccup][usize::from(rank == turn)]));
        let versions = (1..5).map(|turn| [&[2.0], &version(turn)[1..]].concat()).collect();
        let (length, iteration, one_off, unfinished) = Default::default();
        Stretch { length, iteration, seconds_for_all: 5.0, one_off, unfinished, versions }
            .replay(&[0.5, 1.125, 1.125, 1.125, 1.125])
    };
    assert_eq!([gain(1.0), gain(2.0)], [Some(0.875), Some(-0.25)]);
}
