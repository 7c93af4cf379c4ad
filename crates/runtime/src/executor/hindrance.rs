//! Tells Loop End what this worker has long been waiting for. A deadline will end the wait, and the epoch with it. But
//! that must leave time for what is only slow, and users should not have to guess meanwhile.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::Executor;
use crate::message::{Body, Hindrance};

const LOOK_GAP: Duration = Duration::from_millis(500);
const LONG_SILENCE: Duration = Duration::from_secs(4);

impl Executor {
    /// It is said again and again, as the coordinator may not have joined the epoch yet.
    pub(super) async fn report_hindrances(self: Arc<Self>) {
        let mut was_hindered = false;
        loop {
            sleep(LOOK_GAP).await;
            let hindrance = self.hindrance();
            if std::mem::replace(&mut was_hindered, hindrance.is_some()) || was_hindered {
                self.send(self.start.coordinator, Body::Hindrance(hindrance));
            }
        }
    }

    fn hindrance(&self) -> Option<Hindrance> {
        let pause = self.stuck_connections().map(|reason| Hindrance { reason, is_pause: true });
        pause.or_else(|| self.silent_bucket().map(|reason| Hindrance { reason, is_pause: false }))
    }

    fn silent_bucket(&self) -> Option<String> {
        let reads = !self.is_prepared.peek(|it| *it) || self.plan.graph.inputs.iter().any(|input| input.is_stream);
        let is_silent = reads && baton_connectors::bucket_silence(&self.start.definition.data) >= LONG_SILENCE;
        is_silent.then(|| format!("{} gets no answer from the object store", self.fleet.me.name))
    }

    /// Either end of a connection may be at fault, so both are named.
    fn stuck_connections(&self) -> Option<String> {
        let mut stuck = self.start.worker_group.iter().filter(|member| self.fleet.is_stuck(member));
        let me = &self.fleet.me.name;
        let others = match (&stuck.next()?.name, stuck.count()) {
            (only, 0) => only.clone(),
            (first, more) => format!("{first} and {more} more"),
        };
        Some(format!(
            "connections are stuck between {me} and {others}, though they answer probes; a firewall or a wrong MTU does that"
        ))
    }
}
