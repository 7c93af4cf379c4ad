//! Tells Loop End what this worker has long been waiting for. A deadline or a second opinion may end the wait, and the epoch
//! with it. But that must leave time for what is only slow, and users should not have to guess meanwhile.

use std::{pin::pin, sync::Arc, time::Duration};

use baton_cluster::Fleet;
use baton_connectors::LateRead;
use baton_protocol::{
    Rank,
    reasons::{Code, Reason},
};
use tokio::time::{sleep, timeout};

use super::{Executor, Feedback};
use crate::message::{Body, Hindrance, Message, Start};

const LOOK_GAP: Duration = Duration::from_millis(500);
const LONG_SILENCE: Duration = Duration::from_secs(4);

/// Waits for `planning`. That needs a compute thread, and other runs' requests to a silent bucket may hold them all.
pub(super) async fn report_while_planning<T>(
    fleet: &Fleet,
    start: &Start,
    from: Rank,
    loop_end: Option<&dyn Feedback>,
    planning: impl Future<Output = T>,
) -> T {
    let tell = |hindrance| match loop_end {
        Some(loop_end) => loop_end.hindrance(from, hindrance),
        None => {
            let message = Message { fence: start.fence, from, body: Body::Hindrance(hindrance) };
            let link = fleet.link(&start.worker_group[start.coordinator]);
            link.send(message.stream(start.coordinator), &[message.encode()]);
        }
    };
    let (mut planning, mut was_hindered) = (pin!(planning), false);
    loop {
        let planned = timeout(LOOK_GAP, &mut planning).await;
        let hindrance = planned.is_err().then(|| silent_bucket(fleet, start)).flatten();
        if std::mem::replace(&mut was_hindered, hindrance.is_some()) || was_hindered {
            tell(hindrance);
        }
        if let Ok(planned) = planned {
            return planned;
        }
    }
}

fn silent_bucket(fleet: &Fleet, start: &Start) -> Option<Hindrance> {
    let is_silent = baton_connectors::bucket_silence(&start.definition.data) >= LONG_SILENCE;
    let text = is_silent.then(|| format!("{} gets no answer from the object store", fleet.me.name))?;
    Some(Hindrance { reason: Reason::new(Code::ObjectStoreSilent, text), is_pause: false })
}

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
        let pause = self
            .stuck_connections()
            .map(|text| Hindrance { reason: Reason::new(Code::ConnectionsStuck, text), is_pause: true });
        let reads = !self.is_prepared.peek(|it| *it) || self.plan.graph.inputs.iter().any(|input| input.is_stream);
        let late = LateRead::of_run(self.start.crash_scope.tag).into_iter().next();
        // If the store has answered something else meanwhile, the trouble is with that read.
        let silence = baton_connectors::bucket_silence(&self.start.definition.data);
        let is_served = late.as_ref().is_some_and(|read| !read.is_cut_off() && silence + LONG_SILENCE < read.age());
        pause
            .or_else(|| (reads && !is_served).then(|| silent_bucket(&self.fleet, &self.start)).flatten())
            .or_else(|| late.map(|read| self.delayed_read(&read)))
    }

    fn delayed_read(&self, read: &LateRead) -> Hindrance {
        let me = &self.fleet.me.name;
        let reason = match read.error() {
            None => Reason::new(
                Code::ObjectStoreSilent,
                format!("{me} gets no answer from the object store in time for `{}`", read.path),
            ),
            Some(error) => Reason::new(Code::Retrying, format!("retrying: {me}: {}", error.summary())),
        };
        Hindrance { reason, is_pause: false }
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
