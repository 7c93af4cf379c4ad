//! An operator's limits on one run's time and stored output.
//!
//! What a run has used is counted in its record, in the same writes that save its versions. So the count survives any
//! change of coordinator, and a run is always paused at a saved version.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The limits. One that is `None` does not apply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// On [`Usage::time`].
    pub time: Option<Duration>,
    /// On [`Usage::output_bytes`].
    pub output_bytes: Option<u64>,
}

/// What can be limited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resource {
    /// See [`Usage::time`].
    Time,
    /// See [`Usage::output_bytes`].
    Output,
}

/// What a run has used so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// For how long it has been running, by its coordinators' monotonic clocks. Time in the queue or paused is left
    /// out.
    pub time: Duration,
    /// The state and the sinks' rows of its saved versions, as one copy of them is stored.
    pub output_bytes: u64,
    /// The limits that an admin has lifted for this run.
    pub lifted: Vec<Resource>,
}

impl Usage {
    /// A limit that the run has passed, if any, and what its status says of that.
    pub fn excess(&self, quota: &Quota) -> Option<(Resource, String)> {
        let time = quota.time.filter(|&limit| self.time > limit).map(|limit| {
            (Resource::Time, format!("it has run for {:.1?}, and --max-run-time is {limit:?}", self.time))
        });
        let output = quota.output_bytes.filter(|&limit| self.output_bytes > limit).map(|limit| {
            let stored = self.output_bytes;
            (Resource::Output, format!("it has stored {stored} bytes of output, and --max-run-output is {limit}"))
        });
        let (resource, excess) = time.into_iter().chain(output).find(|(it, _)| !self.lifted.contains(it))?;
        Some((resource, format!("over its quota: {excess}. An admin's `baton resume` lifts that limit for this run")))
    }
}

#[test]
fn lifting_one_limit_leaves_the_other() {
    let quota = Quota { time: Some(Duration::from_secs(5)), output_bytes: Some(100) };
    let passed = |usage: &Usage| usage.excess(&quota).map(|(resource, _)| resource);
    let mut usage = Usage { time: Duration::from_secs(6), output_bytes: 100, lifted: Vec::new() };
    assert_eq!((passed(&usage), usage.excess(&Quota::default())), (Some(Resource::Time), None));
    usage.lifted.push(Resource::Time);
    assert_eq!(passed(&usage), None);
    usage.output_bytes += 1;
    assert_eq!(passed(&usage), Some(Resource::Output));
}
