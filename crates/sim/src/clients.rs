//! How analysts and operators ask the cluster: each request goes to any node.

use std::{sync::Arc, time::Duration};

use baton_frontend::Worker;
use baton_protocol::view::Refusal;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

use crate::{
    cluster::{Cluster, Role, name},
    world::{NodeId, Owner},
};

/// How long a client waits for one node.
const TIMEOUT: Duration = Duration::from_secs(20);
/// How long a node has a request for a batch of rows to itself, as with the real client.
const HEDGE_DELAY: Duration = Duration::from_millis(700);

/// Asks one node. Gives `None` if no answer comes, though the node may go on with the request.
pub async fn ask<T: Send + 'static, F: Future<Output = Result<T, Refusal>> + Send + 'static>(
    cluster: &Cluster,
    node: NodeId,
    request: impl FnOnce(Worker) -> F,
) -> Option<Result<T, Refusal>> {
    timeout(TIMEOUT, cluster.request(node, |worker| request(worker).boxed())).await.ok().flatten()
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
            Some(Err(Refusal::Unavailable(reason))) => {
                tracing::debug!("w{node} is unavailable: {reason}");
                crate::operator::note_reason(cluster, &reason);
            }
            Some(answer) => return answer,
            None => {}
        }
        sleep(chance.millis(1..=300)).await;
    }
}

/// The same, but one more node is asked whenever those asked so far are slow. A reader makes hundreds of requests for the
/// batches of a large sink, and cannot wait out a frozen node for each.
pub async fn insist_hedged<T: Send + 'static, F: Future<Output = Result<T, Refusal>> + Send + 'static>(
    cluster: &Cluster,
    request: impl Fn(Worker) -> F,
) -> Result<T, Refusal> {
    let (chance, mut attempts) = (&cluster.world.chance, FuturesUnordered::new());
    loop {
        attempts.push(ask(cluster, chance.pick(&cluster.nodes()), &request));
        match timeout(HEDGE_DELAY, attempts.next()).await.map(Option::flatten) {
            Ok(Some(Err(Refusal::Unavailable(_))) | None) => sleep(chance.millis(1..=300)).await,
            Ok(Some(answer)) => return answer,
            Err(_) => {}
        }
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
        cluster.drained.lock().push(node);
        cluster.world.drives.lock()[node].retire();
        cluster.world.report(cluster.world.auditor.lock().check_saved(&cluster.world));
    });
}

/// Declares a worker gone that is down.
pub async fn forget(cluster: &Cluster, node: NodeId) {
    insist(cluster, |worker| async move { worker.forget(&name(node)).await }).await.expect("the worker is down");
}
