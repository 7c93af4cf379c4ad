//! Keeps the files of a run whose id was taken, on machines that were not its witnesses.
//!
//! Only a witness knows whether clients have seen the run, and so whether it [returns](crate::late_records) under a recovered
//! id. It may be the last to start. So every holder copies its files to that id in case, and removes the copies only when
//! every member has said that it knows of no such run.

use baton_protocol::{
    checkpoint::{FileName, RunKey},
    late_records::is_recovered_id,
};
use baton_store::LocalStores;
use bytes::Bytes;
use tokio::time::timeout;

use crate::{Cluster, Reply, Request, witness::WITNESS_TIMEOUT};

/// Answers a request to keep a file. Two runs of one id and one day name their files alike, so only a record on the same
/// disk says whose they are. The file is taken even if no record can be had, as a checkpoint should not fail for that.
pub(crate) async fn put(cluster: &Cluster, run: RunKey, file: FileName, contents: Bytes) -> baton_store::Reply {
    let reply = cluster.local_store.handle(baton_store::Request::Put(run.clone(), file, contents)).await;
    if file.group > 0 && matches!(reply, baton_store::Reply::Fsynced(_)) {
        cluster.registry.witness.keep_any_of(&run).await;
    }
    reply
}

/// For files of which this worker has seen no record: gives those that repair should spread.
pub(crate) async fn remove_unclaimed(cluster: &Cluster, run: &RunKey, files: Vec<FileName>) -> Vec<FileName> {
    if !is_recovered_id(&run.id) || files.iter().all(|file| file.group == 0) {
        return files;
    } else if is_unclaimed(cluster, &run.id).await {
        for file in &files {
            cluster.local_store.remove(run, file).await;
        }
        return Vec::new();
    }
    // A replica that has never heard of the absent witness would remove them, and be sent them again in every round.
    if cluster.fleet.is_draining() { files } else { Vec::new() }
}

async fn is_unclaimed(cluster: &Cluster, id: &str) -> bool {
    cluster.registry.witness.until_read().await;
    let (known, request) = (cluster.fleet.known(), Request::Remembers(id.into()));
    let mut members = Vec::from_iter(known.iter().filter(|member| !member.gone));
    // So that a round costs one call for as long as a member is away.
    members.sort_by_cached_key(|member| !cluster.fleet.is_suspect(member));
    for member in members {
        if !matches!(timeout(WITNESS_TIMEOUT, cluster.fleet.call(member, &request)).await, Ok(Ok(Reply::No))) {
            return false;
        }
    }
    cluster.fleet.refresh().await.is_ok_and(|listed| listed.len() == known.len())
        && cluster.registry.get(id).await.is_ok_and(|entry| entry.record.is_none())
}
