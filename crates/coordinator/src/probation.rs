//! The first epoch of a run after a crash that names it. It is short, and has the coordinator as its only worker.
//!
//! Every worker does the same with its share of the rows, so a run that crashes one may well crash all at once.

use std::time::Duration;

use baton_cluster::Fleet;
use baton_protocol::{copies::Member, crashes::CrashLog, record::RunRecord};
use baton_runtime::RetryableFailure;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Request,
    lease::{Deposed, Lease},
    worker_group::Gathered,
};

/// This is what a crash can cost an innocent run, beside preparing its tables again.
const PROBATION_TIME: Duration = Duration::from_secs(10);
/// How long a worker that has died gets to be started again, and to report that it was killed for its memory.
pub(crate) const RESTART_TIME: Duration = Duration::from_secs(5);
/// How long the jobs of the last epoch get to end.
const DRAIN_TIME: Duration = Duration::from_secs(60);
const LOOK_GAP: Duration = Duration::from_millis(200);

/// Waits until it is known what the run's last epoch has done to its workers.
///
/// A kill for lack of memory is reported only after a restart. By then another epoch has begun, whose jobs may be
/// killing a second worker. That is the second trial, and a third must not begin beside it.
pub(crate) async fn await_last_epoch(fleet: &Fleet, record: &RunRecord, log: &CrashLog) {
    let (members, question) = (fleet.known(), Request::IsAtWork { tag: record.tag() });
    let crashes = log.against(record.tag()).map(|evidence| evidence.crashes).unwrap_or_default();
    let await_worker = async |member: &Member| {
        // One that has reported its crash and has not been restarted has nothing more to tell.
        let mut is_accounted_for = crashes.iter().any(|crash| crash.worker == member.name);
        let mut answered_at = Instant::now();
        loop {
            match fleet.call(member, &question).await {
                Ok(true) => (answered_at, is_accounted_for) = (Instant::now(), false),
                Err(_) if !is_accounted_for && answered_at.elapsed() < RESTART_TIME => {}
                _ => return,
            }
            sleep(LOOK_GAP).await;
        }
    };
    let workers = members.iter().filter(|member| record.workers.contains(&member.name));
    let _ = timeout(DRAIN_TIME, join_all(Vec::from_iter(workers.map(await_worker)))).await;
}

/// Leaves only this worker in the epoch. If the crash was on its machine, which may be faulty, another should
/// coordinate.
pub(crate) fn narrow(fleet: &Fleet, gathered: &mut Gathered, crashed_machine: &str) {
    let me = &fleet.me;
    let elsewhere = gathered.worker_group.iter().find(|member| member.machine != crashed_machine);
    gathered.successor = elsewhere.filter(|_| me.machine == crashed_machine).cloned();
    gathered.worker_group.retain(|member| member.name == me.name);
    gathered.leavers.clear();
    gathered.needs_another_coordinator = false;
}

/// Returns when the run has survived for long enough to get its workers back.
pub(crate) async fn serve(lease: &Lease) -> Result<(), Deposed> {
    sleep(PROBATION_TIME).await;
    lease.write(|record| record.suspicion.probation = None).await
}

/// A run that is too large for one worker cannot be tried on one, and that is no reason to pause it.
pub(crate) async fn excuse(lease: &Lease, cause: RetryableFailure) -> RetryableFailure {
    if lease.record().suspicion.probation.is_none()
        || !matches!(cause, RetryableFailure::NoRoom(_) | RetryableFailure::CannotSpill(_))
    {
        return cause;
    }
    let _ = lease.write(|record| record.suspicion.probation = None).await;
    RetryableFailure::Regroup
}
