//! How analysts and operators ask the cluster: each request goes to any node.

use std::{sync::Arc, time::Duration};

use baton_frontend::Worker;
use baton_protocol::view::Refusal;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

use crate::{
    cluster::{Cluster, Role, name},
    faults::Fault,
    world::{NodeId, Owner},
};

/// How long a client waits for one node.
const TIMEOUT: Duration = Duration::from_secs(20);
/// How long a node has a request for a batch of rows to itself, as with the real client.
const HEDGE_DELAY: Duration = Duration::from_millis(700);
/// How long runs wait for the catalog's recovery before an operator looks into it.
const OPERATOR_DELAY: Duration = Duration::from_secs(20);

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
            Some(Err(Refusal::Unavailable(reason))) => tracing::debug!("w{node} is unavailable: {reason}"),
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
        cluster.world.drives.lock()[node].retire();
        cluster.world.report(cluster.world.auditor.lock().check_saved(&cluster.world));
    });
}

/// Declares a worker gone that is down.
pub async fn forget(cluster: &Cluster, node: NodeId) {
    insist(cluster, |worker| async move { worker.forget(&name(node)).await }).await.expect("the worker is down");
}

/// What an operator does when a recovery or a new worker waits: declare gone the workers that have lost their
/// disks for good. Any other is declared gone only where the rule itself cannot be met, so a recovery that hangs by
/// mistake is not hidden.
pub async fn forget_lost_workers(cluster: Arc<Cluster>) {
    let (world, mut waiting_since) = (&cluster.world, Duration::ZERO);
    loop {
        sleep(Duration::from_secs(1)).await;
        let is_recovered = world.catalog.lock().recovered_term().is_some();
        if is_recovered && cluster.machines_with_new_disks().is_empty() {
            waiting_since = world.now();
        } else if world.now() > waiting_since + OPERATOR_DELAY {
            let (nodes, count) = (cluster.nodes(), world.drives.lock().len());
            let is_in_the_way = |node| {
                (!is_recovered && is_second_loss(&cluster, node))
                    || is_last_witness(&cluster, node)
                    || is_one_of_two(&cluster, node)
            };
            for node in (0..count).filter(|&node| !nodes.contains(&node) || is_in_the_way(node)) {
                let forget = async move |worker: Worker| worker.forget(&name(node)).await;
                if let Some(Ok(())) = ask(&cluster, world.chance.pick(&nodes), forget).await {
                    world.count("workers that an operator declared gone");
                }
            }
        }
    }
}

/// Whether this node is away for as long as the runs last, while another machine has not caught up. Its disk may be an
/// old one, for all that a recovery can tell.
fn is_second_loss(cluster: &Cluster, node: NodeId) -> bool {
    let Some((fault, victim)) = *cluster.lasting_fault.lock() else { return false };
    let machine = cluster.machine(node);
    // Either end of a broken path may be the one that is not heard.
    let is_away = machine == victim || fault == Fault::BrokenPath;
    is_away && cluster.machines_that_lag().iter().any(|&other| other != machine)
}

/// Whether this node is away for as long as the runs last, while every other machine has an empty disk. None of those
/// can become a witness, because this one might come back to an emptied catalog and recover it without knowing of them.
fn is_last_witness(cluster: &Cluster, node: NodeId) -> bool {
    let (machine, blank) = (cluster.machine(node), cluster.machines_with_new_disks());
    let is_away = cluster.lasting_fault.lock().is_some_and(|(_, victim)| victim == machine);
    is_away && cluster.machines().iter().all(|other| *other == machine || blank.contains(other))
}

/// Whether this node is away for as long as the runs last, and only one other machine is known to have enrolled. A new
/// worker's name would be on that one's disk alone.
fn is_one_of_two(cluster: &Cluster, node: NodeId) -> bool {
    let machine = cluster.machine(node);
    let is_away = cluster.lasting_fault.lock().is_some_and(|(_, victim)| victim == machine);
    let has_enrolled = |other| cluster.world.catalog.lock().entries.contains_key(&format!("enrolled/{}", name(other)));
    let known = cluster.staying_machines(|other| cluster.machine(other) != machine && has_enrolled(other));
    is_away && known.len() < 2 && cluster.world.catalog.lock().recovered_term().is_some()
}
