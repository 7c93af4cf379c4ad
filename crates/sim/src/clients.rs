//! How analysts and operators ask the cluster: each request goes to any node.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::Refusal;
use baton_worker::Worker;
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use crate::{
    cluster::{Cluster, Role, name},
    world::{NodeId, Owner},
};

/// How long a client waits for one node.
const PATIENCE: Duration = Duration::from_secs(20);

/// Asks one node. Gives `None` if no answer comes, though the node may go on with the request.
pub async fn ask<T: Send + 'static, F: Future<Output = Result<T, Refusal>> + Send + 'static>(
    cluster: &Cluster,
    node: NodeId,
    request: impl FnOnce(Worker) -> F,
) -> Option<Result<T, Refusal>> {
    timeout(PATIENCE, cluster.request(node, |worker| request(worker).boxed())).await.ok().flatten()
}

/// Asks nodes until one gives an answer that is final.
pub async fn insist<T: Send + 'static, F: Future<Output = Result<T, Refusal>> + Send + 'static>(
    cluster: &Cluster,
    request: impl Fn(Worker) -> F,
) -> Result<T, Refusal> {
    let chance = &cluster.world.chance;
    loop {
        let node = chance.pick(&cluster.nodes());
        match ask(cluster, node, &request).await {
            Some(Err(Refusal::Unavailable(reason))) => tracing::debug!("w{node} is unavailable: {reason}"),
            Some(answer) => return answer,
            None => {}
        }
        sleep(chance.millis(1..=300)).await;
    }
}

/// Drains a node, and takes it and its disk away as soon as the cluster says that it may be.
pub fn drain(cluster: &Arc<Cluster>, node: NodeId) {
    cluster.set_role(node, Role::Draining);
    let (world, cluster) = (&cluster.world, cluster.clone());
    world.spawn(Owner::Fate, async move {
        loop {
            let _ = insist(&cluster, |worker| async move { worker.drain(&name(node)).await }).await;
            let workers = insist(&cluster, |worker| async move { worker.workers().await }).await.unwrap_or_default();
            if workers.iter().any(|worker| worker.name == name(node) && worker.drained) {
                break;
            }
            sleep(cluster.world.chance.millis(1..=2000)).await;
        }
        tracing::info!("w{node} is drained, and taken away");
        cluster.kill(node);
        cluster.set_role(node, Role::Gone);
        cluster.world.drives.lock()[node].retire();
        cluster.world.report(cluster.world.auditor.lock().check_saved(&cluster.world));
    });
}
