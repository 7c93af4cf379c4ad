//! Lets a run that has paused for full disks go on once one of them has room again.
//!
//! A run that fills the disks itself finds room as soon as it has paused. So each further attempt that saves nothing
//! waits twice as long.

use std::time::Duration;

use baton_catalog::Unavailable;
use baton_cluster::Entry;
use baton_protocol::record::RunRecord;
use baton_runtime::{Reply, Request};
use futures::future::join_all;
use tokio::time::timeout;

use crate::CoordinatorService;

const FIRST_WAIT: Duration = Duration::from_secs(5);
/// The wait is then about a day.
const MOST_DOUBLINGS: u32 = 14;
const TRIAL_TIMEOUT: Duration = Duration::from_secs(10);

/// Lifts the pause if that is worth a try. Gives whether the record should be read again.
pub(crate) async fn try_again(
    service: &CoordinatorService,
    entry: &Entry,
    mut record: RunRecord,
) -> Result<bool, Unavailable> {
    let members = service.fleet.known();
    let were_full = members.iter().filter(|member| record.retry_status.full_disks.contains(&member.name));
    let asked = were_full.map(|member| timeout(TRIAL_TIMEOUT, service.fleet.call(member, &Request::CanSpill)));
    if !join_all(Vec::from_iter(asked)).await.iter().any(|reply| matches!(reply, Ok(Ok(Reply::Yes)))) {
        return Ok(false);
    }
    let wait = FIRST_WAIT * (1 << record.retry_status.disk_retries.min(MOST_DOUBLINGS));
    if timeout(wait, service.registry.witness.watch(&record.run.id, record.sequence)).await.is_err() {
        record.retry_with_freed_disks();
        service.registry.swap(entry, record).await?;
    }
    Ok(true)
}
