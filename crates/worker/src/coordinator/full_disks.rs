//! Lets a run that has paused for full disks go on once one of them has room again.
//!
//! A run that fills the disks itself finds room as soon as it has paused. So each further attempt that saves nothing
//! waits twice as long.

use std::time::Duration;

use baton_catalog::Unavailable;
use baton_protocol::record::RunRecord;
use futures::future::join_all;
use tokio::time::timeout;

use crate::{
    admission,
    cluster::Entry,
    message::{Reply, Request},
    node::Node,
};

const FIRST_WAIT: Duration = Duration::from_secs(5);
/// The wait is then about a day.
const MOST_DOUBLINGS: u32 = 14;
const TRIAL_BYTES: usize = 1 << 20;
const TRIAL_TIMEOUT: Duration = Duration::from_secs(10);

/// Lifts the pause if that is worth a try. Gives whether the record should be read again.
pub(super) async fn try_again(node: &Node, entry: &Entry, mut record: RunRecord) -> Result<bool, Unavailable> {
    let members = node.fleet.known();
    let were_full = members.iter().filter(|member| record.retry_status.full_disks.contains(&member.name));
    let asked = were_full.map(|member| timeout(TRIAL_TIMEOUT, node.fleet.call(member, &Request::CanSpill)));
    if !join_all(Vec::from_iter(asked)).await.iter().any(|reply| matches!(reply, Ok(Ok(Reply::Yes)))) {
        return Ok(false);
    }
    let wait = FIRST_WAIT * (1 << record.retry_status.disk_retries.min(MOST_DOUBLINGS));
    if timeout(wait, node.witness.watch(&record.run.id, record.sequence)).await.is_err() {
        record.retry_with_freed_disks();
        node.registry.swap(entry, record).await?;
    }
    Ok(true)
}

/// Whether this worker's disk takes spilled rows just now.
pub(crate) async fn can_spill(node: &Node) -> bool {
    let disk = node.host.disk.clone();
    node.host.compute(admission::turn("", ""), move || disk.spill(&vec![0; TRIAL_BYTES]).is_ok()).await
}
