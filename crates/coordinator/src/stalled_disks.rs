//! Says that a run cannot save for stalled disks, before it has anything to save: it may be long at work on one version,
//! or waiting for its stream.

use std::{convert::Infallible, time::Duration};

use baton_cluster::Fleet;
use baton_protocol::{copies::Member, reasons::Reason};
use tokio::time::sleep;

use crate::{lease::Lease, loop_end::LoopEnd};

const LOOK_GAP: Duration = Duration::from_secs(1);

/// The first look, before the epoch is claimed. It calls no one, unless a stalled disk has been found in the
/// `worker_group` while that was gathered.
pub(crate) async fn first_look(fleet: &Fleet, worker_group: &[Member]) -> Option<Reason> {
    let other = other_machine(fleet, worker_group)?;
    [&fleet.me, other].into_iter().find(|member| fleet.has_stalled_disk(member))?;
    fleet.lack_of_disks(other).await
}

pub(crate) async fn watch(lease: &Lease, loop_end: &LoopEnd, worker_group: &[Member]) -> Infallible {
    let fleet = &lease.service.fleet;
    let other = other_machine(fleet, worker_group);
    loop {
        let before = lease.record().saved_version();
        sleep(LOOK_GAP).await;
        let has_saved = lease.record().saved_version() > before;
        let reason = match other {
            Some(other) if !has_saved => fleet.lack_of_disks(other).await,
            _ => None,
        };
        *loop_end.stalled_disks.lock() = reason;
    }
}

fn other_machine<'a>(fleet: &Fleet, worker_group: &'a [Member]) -> Option<&'a Member> {
    worker_group.iter().find(|member| member.machine != fleet.me.machine)
}
