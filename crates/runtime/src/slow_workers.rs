//! Which workers the newest long loop has found slow. Its coordinator tells all of its workers, as any of them may
//! coordinate the next run.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::{Rank, copies::Member};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Which machines are slow changes within minutes.
const LIFETIME: Duration = Duration::from_secs(60);

/// Some workers of an epoch, each with its speed. The median is 1.
pub type SlowRanks = Vec<(Rank, f64)>;

/// By name: the speed, and when it was heard of.
#[derive(Default)]
pub struct SlowWorkers(Mutex<BTreeMap<String, (f64, Instant)>>);

impl SlowWorkers {
    /// The others of this worker group are sound.
    pub(crate) fn hear(&self, worker_group: &[Member], slow: &SlowRanks) {
        let mut known = self.0.lock();
        let is_measured = |name: &String| worker_group.binary_search_by(|member| member.name.cmp(name)).is_ok();
        known.retain(|name, (_, since)| since.elapsed() < LIFETIME && !is_measured(name));
        let named =
            |&(rank, speed): &(Rank, f64)| Some((worker_group.get(rank)?.name.clone(), (speed, Instant::now())));
        known.extend(slow.iter().filter_map(named));
    }

    /// Gives nothing for a worker that is not known to be slow.
    pub fn speed_of(&self, name: &str) -> Option<f64> {
        self.0.lock().get(name).filter(|(_, since)| since.elapsed() < LIFETIME).map(|(speed, _)| *speed)
    }
}
