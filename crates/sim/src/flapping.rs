//! One machine fails again and again, for as long as a run lasts. The run must take at most twice as long as it does if
//! that machine stays dead, and its status must say what is wrong.
//!
//! Processors are slow here, so that the work before the loop outlasts the time between two failures. In the other
//! stories a run takes about a second, and so fits between any two.

use std::{sync::Arc, time::Duration};

use baton_node::Tuning;
use baton_protocol::view::Phase;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    checks::RUNS_END,
    cluster::{Cluster, name},
    data,
    faults::{Fault, Saboteur},
    run::Run,
    scenario::{Outcome, enact},
    tuning::tuning,
    workflows::WORKFLOWS,
    world::{Chance, MachineId, Pace},
};

/// From this seed on, one machine keeps failing.
pub const FIRST_FLAPPING_SEED: u64 = 5_000_000_000;
/// From this one on, every worker also has so little memory that it spills.
pub const FIRST_SPILLING_FLAPPING_SEED: u64 = 5_500_000_000;

const RULE: &str = "a machine that keeps failing at most doubles a run's time, and the status says so";
const SLOWEST_JOB_MS: u64 = 2000;
/// A run takes a minute or two here.
const DEADLINE: Duration = Duration::from_secs(1200);

/// Simulates the seed twice: first the machine stays dead, and then it keeps coming back.
pub fn simulate(seed: u64) -> Outcome {
    let time_if_dead = Arc::new(Mutex::new(None));
    let once = |comes_back| {
        let chance = Chance::new(seed);
        // With a worker for every 40 rows, a run wants all machines.
        let tuning = Tuning { rows_per_worker: 40, admission: Default::default(), ..tuning(&chance) };
        let pace = Pace { network: 2, compute: 1, disk: 5, catalog: 5 };
        enact(chance, pace, tuning, |cluster| story(cluster, seed, comes_back, time_if_dead.clone()))
    };
    Some(once(false)).filter(|outcome| outcome.violation.is_some()).unwrap_or_else(|| once(true))
}

async fn story(cluster: Arc<Cluster>, seed: u64, comes_back: bool, time_if_dead: Arc<Mutex<Option<Duration>>>) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    let (machines, workers_each) = (chance.pick(&[2, 3, 4, 4, 6]), chance.pick(&[1, 1, 2]));
    if machines == 2 && !comes_back {
        // Nothing can be saved on one machine, so there is no time to compare with. The run must only end.
        return;
    }
    // A run goes by its coordinator's budget, so unequal ones would make its time depend on who takes over.
    if seed < FIRST_SPILLING_FLAPPING_SEED {
        *cluster.least_memory_bytes.lock() = 1 << 30;
    } else {
        *cluster.has_little_memory.lock() = true;
    }
    let nodes = Vec::from_iter((0..machines * workers_each).map(|node| cluster.add(node % machines)));
    let ready = |&node: &usize| cluster.request(node, |worker| Box::pin(async move { worker.ready().await }));
    join_all(nodes.iter().map(ready)).await;
    world.wires.lock().slow_processors.extend((0..machines).map(|machine| (machine, SLOWEST_JOB_MS)));

    let run = Run::new(&cluster, "run".into(), &WORKFLOWS[0], data::complete(), Some(nodes.len()));
    run.submit().await;
    let began = world.now();
    sleep(chance.millis(500..=10_000)).await;
    let coordinator = run
        .status()
        .await
        .coordinator
        .and_then(|coordinator| nodes.iter().copied().find(|&node| name(node) == coordinator));
    // The run's coordinator, the scheduler, or any.
    let victim = cluster.machine(chance.pick(&[coordinator.unwrap_or(0), 0, chance.pick(&nodes)]));
    let fault = chance.pick(&[Fault::Crash, Fault::Crash, Fault::PowerCut, Fault::Pause, Fault::Isolation]);
    let period = Duration::from_secs(chance.pick(&[3, 10, 10, 30]));

    let mut has_given_reason = false;
    let watch = async {
        loop {
            let status = run.status().await;
            has_given_reason |= status.phase != Phase::Queued && status.reason.is_some();
            if status.phase.has_ended() {
                return status.epoch.expect("a run's end is confirmed together with its epoch");
            }
            sleep(Duration::from_millis(500)).await;
        }
    };
    let ended = tokio::select! {
        biased;
        () = keep_failing(&cluster, victim, fault, period, comes_back) => unreachable!("it outlasts the run"),
        ended = timeout(DEADLINE, join(watch, run.follow())) => ended,
    };
    let Ok((epochs, _)) = ended else {
        return world.violate(RUNS_END, format!("no end after {DEADLINE:?}, with a {fault:?} every {period:?}"));
    };
    let (time, time_if_dead) = (world.now() - began, &mut *time_if_dead.lock());
    tracing::info!(?time, ?time_if_dead, epochs, "the run has ended");
    if !comes_back {
        *time_if_dead = Some(time);
        return;
    }
    if let Some(time_if_dead) = *time_if_dead {
        let ratio = time.as_secs_f64() / time_if_dead.as_secs_f64();
        world.count(format!(
            "runs that took at most {:.2} times as long as with a dead machine",
            (ratio * 4.0).ceil() / 4.0
        ));
        if ratio > 2.0 {
            world.violate(RULE, format!("{time:?} with a {fault:?} every {period:?}, and {time_if_dead:?} if dead"));
        }
    }
    // A pause that is shorter than the coordinator's lease ends no epoch, and then there is nothing to explain.
    if epochs > 1 && !has_given_reason {
        world.violate(RULE, format!("no reason was given in {epochs} epochs, with a {fault:?} every {period:?}"));
    }
}

/// Never returns.
async fn keep_failing(cluster: &Arc<Cluster>, victim: MachineId, fault: Fault, period: Duration, comes_back: bool) {
    let chance = &cluster.world.chance;
    let (mut saboteur, nodes) = (Saboteur::new(cluster.clone()), cluster.nodes_on(victim));
    if !comes_back {
        cluster.cut_power(victim);
        return std::future::pending().await;
    }
    let takes_turns = matches!(fault, Fault::Crash | Fault::Pause) && chance.one_in(3);
    // A shorter silence would not be noticed.
    let downtime = if fault == Fault::Crash { chance.millis(0..=2000) } else { chance.millis(2000..=2500) };
    for turn in 0.. {
        let struck = match fault {
            Fault::Crash | Fault::Pause if !takes_turns => &nodes[..],
            _ => &nodes[turn % nodes.len()..][..1],
        };
        let remedies = Vec::from_iter(struck.iter().map(|&node| saboteur.strike(fault, node)));
        sleep(downtime).await;
        remedies.into_iter().for_each(|remedy| remedy(cluster));
        sleep(period - downtime).await;
    }
}
