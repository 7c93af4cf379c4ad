//! How fast each worker is beside the others, going by its time for the rows that it has.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_protocol::{Rank, copies::Member};
use baton_runtime::{SlowRanks, Start};

use super::prospect::ODD_DIVISOR;

/// A worker within this factor of the median counts as being the median. So the layouts of sound machines stay alike, and
/// later runs find their shards.
const USUAL: f64 = 0.8;
/// A machine is slow if none of its workers is faster than this.
const SLOW: f64 = 0.6;
/// A worker within this factor of its machine's median counts as being the machine's mean. A host takes now one core and now
/// another, so that says more of what is to come.
const ALIKE: f64 = 2.0;
/// A worker that is awake for less than this part of the median's time is held still.
const HELD_STILL: f64 = 0.25;
/// What later runs are told is the mean of at least the first of these times, and of about the second at most.
const LASTING: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(10)];

/// By name. The median is 1.
#[derive(Default)]
pub(super) struct Speeds {
    known: BTreeMap<String, Speed>,
    pub held_still: BTreeSet<String>,
}

struct Speed {
    believed: f64,
    newest: f64,
    /// Its time against the median's, on average over so long.
    lasting: (f64, Duration),
}

impl Speed {
    fn new(speed: f64) -> Self {
        Self { believed: speed, newest: speed, lasting: (1.0, Duration::ZERO) }
    }
}

impl Speeds {
    /// For a worker that has not been measured, this is what an earlier coordinator has believed.
    pub fn assume(&mut self, name: &str, speed: f64) {
        self.known.entry(name.into()).or_insert(Speed::new(speed));
    }

    /// Takes in one stretch of the loop: for some workers, the seconds that a version would have taken with all rows. A
    /// belief changes only as far as two stretches in a row agree. Gives the median's seconds.
    pub fn measure(&mut self, costs: &[(&str, f64)], length: Duration) -> Option<f64> {
        let mut sorted = Vec::from_iter(costs.iter().map(|(_, cost)| *cost));
        sorted.sort_by(f64::total_cmp);
        let median = *sorted.get(sorted.len().checked_sub(1)? / 2).filter(|median| **median > 0.0)?;
        for &(name, cost) in costs.iter().filter(|(_, cost)| *cost > 0.0) {
            let (known, now) = (self.known.entry(name.into()).or_insert(Speed::new(1.0)), median / cost);
            let (mean, over) = (known.lasting.0, LASTING[1].min(known.lasting.1 + length));
            let lasting = (mean + (1.0 / now - mean) * length.div_duration_f64(over).min(1.0), over);
            let believed = known.believed.clamp(known.newest.min(now), known.newest.max(now));
            *known = Speed { believed, newest: now, lasting };
        }
        Some(median)
    }

    pub fn of(&self, name: &str) -> f64 {
        let believed = self.known.get(name).map(|speed| speed.believed);
        let speed = believed.filter(|it| !(USUAL..=1.0 / USUAL).contains(it)).unwrap_or(1.0);
        if self.held_still.contains(name) { speed.min(HELD_STILL) } else { speed }
    }

    /// The workers that have been slow on average, if any has been measured for long enough. The coordinator is busy for
    /// another reason.
    pub fn lastingly_slow(&self, Start { worker_group, coordinator, .. }: &Start) -> Option<SlowRanks> {
        let speed = |(rank, member): (Rank, &Member)| {
            let (mean, over) = self.known.get(&member.name)?.lasting;
            let most = if self.held_still.contains(&member.name) { HELD_STILL } else { f64::MAX };
            (over >= LASTING[0]).then(|| (rank, most.min(1.0 / mean)))
        };
        let speeds = Vec::from_iter(worker_group.iter().enumerate().filter_map(speed));
        (!speeds.is_empty())
            .then(|| speeds.into_iter().filter(|(rank, speed)| *speed < USUAL && rank != coordinator).collect())
    }

    /// The slowest first.
    pub fn slow_machines<'a>(&self, worker_group: &'a [Member]) -> Vec<&'a str> {
        let mut fastest = BTreeMap::<&str, f64>::new();
        for Member { name, machine, .. } in worker_group {
            fastest.entry(machine).and_modify(|it| *it = it.max(self.of(name))).or_insert(self.of(name));
        }
        let mut slow = Vec::from_iter(fastest.into_iter().filter(|(_, speed)| *speed <= SLOW));
        slow.sort_by(|a, b| a.1.total_cmp(&b.1));
        slow.into_iter().map(|(machine, _)| machine).collect()
    }
}

/// For workers of these speeds, which have these `parts` of a usual share: the parts that they are to keep. Only the slowest
/// few give rows away, and only until they are about as busy as the slowest of the others. None gets any back.
pub(super) fn parts_to_keep(speeds: &[f64], parts: &[f64]) -> Vec<f64> {
    let mut slow = Vec::from_iter((0..speeds.len()).filter(|&rank| speeds[rank] <= SLOW));
    slow.sort_by(|&one, &other| speeds[one].total_cmp(&speeds[other]));
    let mut kept = Vec::from_iter(parts.iter().map(|part| part.min(1.0)));
    for &rank in slow.iter().take(speeds.len() / ODD_DIVISOR) {
        kept[rank] = kept[rank].min(speeds[rank] / USUAL);
    }
    kept
}

/// The workers that are [held still](HELD_STILL), going by the part of the time for which each is awake.
pub(super) fn held_still(awake: &[f64]) -> Vec<Rank> {
    let median = *Vec::from(awake).select_nth_unstable_by(awake.len() / 2, f64::total_cmp).1;
    (0..awake.len()).filter(|&rank| awake[rank] < HELD_STILL * median).collect()
}

/// The costs of workers on these machines, with those that are [alike](ALIKE) made equal.
pub(super) fn pooled(costs: &[(&str, f64)]) -> Vec<f64> {
    let mut by_machine = BTreeMap::<&str, Vec<f64>>::new();
    costs.iter().for_each(|&(machine, cost)| by_machine.entry(machine).or_default().push(cost));
    by_machine.values_mut().for_each(|costs| costs.sort_by(f64::total_cmp));
    let pool = |&(machine, cost): &(&str, f64)| {
        let all = &by_machine[machine];
        let median = all[(all.len() - 1) / 2];
        let is_alike = |cost: &f64| (median / ALIKE..=median * ALIKE).contains(cost);
        let alike = || all.iter().copied().filter(is_alike);
        if is_alike(&cost) { alike().sum::<f64>() / alike().count() as f64 } else { cost }
    };
    costs.iter().map(pool).collect()
}

#[test]
fn the_workers_of_a_machine_count_as_one_unless_one_is_far_slower() {
    let costs = [("a", 1.0), ("a", 1.5), ("a", 2.0), ("b", 1.0), ("b", 9.0)];
    assert_eq!(pooled(&costs), [1.5, 1.5, 1.5, 1.0, 9.0]);
}

#[test]
fn a_worker_is_slow_or_sound_again_only_after_two_stretches() {
    let mut speeds = Speeds::default();
    let believed = [3.0, 1.1, 1.1, 4.0, 2.0, 1.0, 1.0].map(|cost| {
        assert_eq!(speeds.measure(&[("a", 1.0), ("b", 1.0), ("c", cost)], Duration::from_secs(1)), Some(1.0));
        speeds.of("c")
    });
    assert_eq!(believed, [1.0, 1.0, 1.0, 1.0, 0.5, 0.5, 1.0]);
    assert!((speeds.known["c"].lasting.0 - 13.2 / 7.0).abs() < 1e-9);
}

#[test]
fn only_the_slowest_few_give_rows_away() {
    let speeds = [&[0.5, 0.2, 0.4, 0.7, 1.5, 1.0][..], &[1.0; 10]].concat();
    let parts = [&[1.0, 1.0, 1.0, 1.0, 1.125, 0.5][..], &[1.0; 10]].concat();
    assert_eq!(parts_to_keep(&speeds, &parts), [&[1.0, 0.25, 0.5, 1.0, 1.0, 0.5][..], &[1.0; 10]].concat());
}

#[test]
fn where_all_are_held_up_none_counts_as_held_still() {
    assert_eq!([held_still(&[1.0, 0.1, 0.4, 0.9, 1.0]), held_still(&[0.3, 0.1, 0.4, 0.2, 0.3])], [vec![1], vec![]]);
}
