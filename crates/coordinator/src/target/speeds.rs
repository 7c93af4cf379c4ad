//! How fast each worker is beside the others, going by its time for the rows that it has.

use std::collections::BTreeMap;

use baton_protocol::copies::Member;

/// A worker within this factor of the median counts as being the median. So the layouts of sound machines stay alike, and
/// later runs find their shards.
const USUAL: f64 = 0.8;
/// A machine is slow if none of its workers is faster than this.
const SLOW: f64 = 0.6;
/// A worker within this factor of its machine's median counts as being the machine's mean. A host takes now one core and now
/// another, so that says more of what is to come.
const ALIKE: f64 = 2.0;

/// By name. The median is 1.
#[derive(Default)]
pub(super) struct Speeds(BTreeMap<String, Speed>);

struct Speed {
    believed: f64,
    newest: f64,
}

impl Speeds {
    /// For a worker that has not been measured, this is what an earlier coordinator has believed.
    pub fn assume(&mut self, name: &str, speed: f64) {
        self.0.entry(name.into()).or_insert(Speed { believed: speed, newest: speed });
    }

    /// Takes in one stretch of the loop: for some workers, the seconds that a version would have taken with all rows. A
    /// belief changes only as far as two stretches in a row agree. Gives the median's seconds.
    pub fn measure(&mut self, costs: &[(&str, f64)]) -> Option<f64> {
        let mut sorted = Vec::from_iter(costs.iter().map(|(_, cost)| *cost));
        sorted.sort_by(f64::total_cmp);
        let median = *sorted.get(sorted.len().checked_sub(1)? / 2).filter(|median| **median > 0.0)?;
        for &(name, cost) in costs.iter().filter(|(_, cost)| *cost > 0.0) {
            let (known, now) =
                (self.0.entry(name.into()).or_insert(Speed { believed: 1.0, newest: 1.0 }), median / cost);
            *known =
                Speed { believed: known.believed.clamp(known.newest.min(now), known.newest.max(now)), newest: now };
        }
        Some(median)
    }

    pub fn of(&self, name: &str) -> f64 {
        self.0.get(name).map(|speed| speed.believed).filter(|it| !(USUAL..=1.0 / USUAL).contains(it)).unwrap_or(1.0)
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
        assert_eq!(speeds.measure(&[("a", 1.0), ("b", 1.0), ("c", cost)]), Some(1.0));
        speeds.of("c")
    });
    assert_eq!(believed, [1.0, 1.0, 1.0, 1.0, 0.5, 0.5, 1.0]);
}
