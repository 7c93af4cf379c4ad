//! For how much of the loop this worker is busy. Rows are copied only by one that waits, so never in a calm or short run.

use std::{collections::BTreeMap, time::Duration};

use baton_host::Shared;
use baton_plan::StageId;
use baton_protocol::Version;
use tokio::time::Instant;

use crate::message::Effort;

/// The loop is judged over stretches of at least so many versions and so much time.
const STRETCH_VERSIONS: u64 = 2;
const STRETCH_TIME: Duration = Duration::from_millis(250);
/// A worker that is busy for less than this part of a stretch copies the rows of those who are behind it.
const HELPING_BELOW: f64 = 0.8;
/// And below this, also rows of those who may yet be.
const INSURING_BELOW: f64 = 0.67;
/// One that is busy for less holds up no one, however far it is behind some helper.
const NEEDY_FROM: f64 = 0.5;
/// A stage matters if it is under way for this part of a stretch, and for several round trips in each version.
const SCAN_PART: f64 = 0.2;
const LEAST_SCAN_TIME: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct Waiting(Shared<State>);

#[derive(Default)]
struct State {
    /// The newest that has ended here.
    version: Version,
    /// When this stretch began. An epoch's first version is in none.
    since: Option<(Instant, Effort)>,
    scans: BTreeMap<StageId, Duration>,
    /// Of the last stretch: the stages that have mattered, the part for which the worker was busy, and what a version took.
    mattering: Vec<StageId>,
    busy_part: f64,
    iteration: Duration,
}

impl Waiting {
    pub fn add_scan(&self, stage: StageId, time: Duration) {
        self.0.update(|state| *state.scans.entry(stage).or_default() += time);
    }

    pub fn end_version(&self, version: Version, effort: Effort) {
        self.0.update(|state| {
            state.version = state.version.max(version);
            if let Some((began, before)) = state.since {
                let (length, versions) = (began.elapsed(), effort.versions - before.versions.min(effort.versions));
                if length < STRETCH_TIME || versions < STRETCH_VERSIONS {
                    return;
                }
                let busy = (effort.busy + effort.settling).saturating_sub(before.busy + before.settling);
                let least = length.mul_f64(SCAN_PART).max(LEAST_SCAN_TIME * versions as u32);
                state.mattering = state.scans.iter().filter(|(_, time)| **time >= least).map(|(&it, _)| it).collect();
                (state.busy_part, state.iteration) = (busy.div_duration_f64(length), length.div_f64(versions as f64));
            }
            state.scans.clear();
            state.since = Some((Instant::now(), effort));
        });
    }

    pub fn version(&self) -> Version {
        self.0.peek(|state| state.version)
    }

    /// Waits until this version has ended here, or a later one. Gives the newest.
    pub async fn after(&self, version: Version) -> Version {
        self.0.wait(|state| (state.version >= version).then_some(state.version)).await
    }

    pub fn has_time_to_help(&self, stage: StageId) -> bool {
        self.0.peek(|state| state.busy_part < HELPING_BELOW && state.mattering.contains(&stage))
    }

    pub fn has_time_to_insure(&self) -> bool {
        self.0.peek(|state| state.busy_part < INSURING_BELOW)
    }

    pub fn may_hold_up_others(&self) -> bool {
        self.0.peek(|state| state.busy_part >= NEEDY_FROM)
    }

    pub fn iteration(&self) -> Duration {
        self.0.peek(|state| state.iteration)
    }
}
