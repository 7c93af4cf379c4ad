//! Says that a run cannot save for stalled disks, before it has anything to save: it may be long at work on one version,
//! or waiting for its stream.

use std::{convert::Infallible, time::Duration};

use baton_cluster::{Fleet, machines};
use baton_host::stalled;
use baton_protocol::copies::{DURABLE_COPIES, Member};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{lease::Lease, loop_end::LoopEnd};

const LOOK_GAP: Duration = Duration::from_secs(1);
/// Members are asked in waves, each so many times as large as the one before, until enough have sound disks.
const WAVE_GROWTH: usize = 8;
const WAVE_GAP: Duration = Duration::from_millis(200);

pub(crate) async fn watch(lease: &Lease, loop_end: &LoopEnd, worker_group: &[Member]) -> Infallible {
    loop {
        let before = lease.record().saved_version();
        sleep(LOOK_GAP).await;
        let has_saved = lease.record().saved_version() > before;
        let reason = if has_saved { None } else { reason(&lease.service.fleet, worker_group).await };
        *loop_end.stalled_disks.lock() = reason;
    }
}

/// Members that do not answer at all are for the failure detector to judge, so they alone give no reason.
async fn reason(fleet: &Fleet, worker_group: &[Member]) -> Option<String> {
    let (me, members) = (&fleet.me, fleet.known());
    let other = worker_group.iter().find(|member| member.machine != me.machine)?;
    let _ = timeout_at(Instant::now() + WAVE_GAP, fleet.health_check(other)).await;
    let culprit = [me, other].into_iter().find(|member| fleet.has_stalled_disk(member))?;

    let ask = async |member| fleet.health_check(member).await.map(|_| member);
    let (mut untried, mut asked) = (members.iter(), FuturesUnordered::new());
    let (mut sound, mut wave) = (Vec::new(), WAVE_GROWTH);
    while untried.len() > 0 {
        asked.extend(untried.by_ref().take(wave).filter(|member| !member.gone).map(ask));
        wave *= WAVE_GROWTH;
        let until = Instant::now() + if untried.len() > 0 { WAVE_GAP } else { LOOK_GAP };
        while let Ok(Some(answer)) = timeout_at(until, asked.next()).await {
            sound.extend(answer);
            if machines(sound.iter().copied()) >= DURABLE_COPIES {
                return None;
            }
        }
    }
    let (sound, name, cause) = (machines(sound), &culprit.name, stalled());
    Some(format!("a checkpoint needs {DURABLE_COPIES} machines, and only {sound} could keep it ({name}: {cause})"))
}
