//! Keeps two suspects from being at work on one worker at the same moment, so that a further crash names only one.
//!
//! They take turns job by job, and keep all their workers. Runs that are not suspects never wait here.

use std::{sync::Arc, time::Duration};

use baton_host::{Runtime, Shared};
use baton_protocol::{
    crashes::{CrashLog, RunTag},
    record::RunRecord,
};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

const LOOK_GAP: Duration = Duration::from_millis(10);

/// How the work of one run is marked, and kept apart from that of others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CrashScope {
    /// What a crash in the run's work is reported under.
    pub tag: RunTag,
    is_suspect: bool,
    /// During its probation, the suspects of the same crashes. They may still have jobs under way that began before
    /// those were reported, and so have no permits.
    fellow_suspects: Vec<RunTag>,
}

impl CrashScope {
    /// For the epoch that this record is about to have.
    pub fn of_epoch(record: &RunRecord, log: &CrashLog) -> Self {
        let (tag, evidence) = (record.tag(), log.against(record.tag()));
        let on_probation = evidence.as_ref().filter(|_| record.suspicion.probation.is_some());
        let fellow_suspects = on_probation.map(|evidence| evidence.fellow_suspects(tag)).unwrap_or_default();
        Self { tag, is_suspect: evidence.is_some(), fellow_suspects }
    }

    /// For work on the run's behalf, such as delivering its rows.
    pub fn outside_epochs(tag: RunTag, log: &CrashLog) -> Self {
        Self { tag, is_suspect: log.against(tag).is_some(), fellow_suspects: Vec::new() }
    }
}

#[derive(Default)]
pub(crate) struct Isolation {
    /// Those who wait pass this in order, so that no suspect keeps the worker to itself.
    queue: tokio::sync::Mutex<()>,
    /// The suspect whose turn it is, and how many permits it has.
    at_work: Arc<Shared<(RunTag, usize)>>,
}

/// Held for as long as one piece of a suspect's work lasts.
pub struct Permit(Arc<Shared<(RunTag, usize)>>);

impl Isolation {
    /// If the run is a suspect, waits until no other suspect is at work.
    pub async fn admit(&self, runtime: &dyn Runtime, crash_scope: &CrashScope) -> Option<Permit> {
        if !crash_scope.is_suspect {
            return None;
        }
        let permit = self.take_turn(crash_scope.tag).await;
        while crash_scope.fellow_suspects.iter().any(|&other| runtime.is_at_work(other)) {
            sleep(LOOK_GAP).await;
        }
        Some(permit)
    }

    async fn take_turn(&self, run: RunTag) -> Permit {
        let _first_in_line = self.queue.lock().await;
        let enter = |(current, permits): &mut (RunTag, usize)| {
            (*permits == 0 || *current == run).then(|| (*current, *permits) = (run, *permits + 1))
        };
        self.at_work.wait(enter).await;
        Permit(self.at_work.clone())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.update(|(_, permits)| *permits -= 1);
    }
}

#[test]
fn suspects_take_turns() {
    use futures::FutureExt;

    let isolation = Isolation::default();
    let admit = |run| isolation.take_turn(run).now_or_never();
    let permits = [admit(1), admit(1)];
    assert!(permits.iter().all(Option::is_some) && admit(3).is_none());
    drop(permits);
    assert!(admit(3).is_some());
}
