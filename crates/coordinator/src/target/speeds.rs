//! How fast each worker is beside the others, going by its time for the rows that it has.

use std::collections::BTreeMap;

/// A worker within this factor of the median counts as being the median. So the layouts of sound machines stay alike, and
/// later runs find their shards.
const USUAL: f64 = 0.8;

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
