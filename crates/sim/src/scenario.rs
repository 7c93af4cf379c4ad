//! The story of one seed: a cluster, some analysts, a storm of faults, and then calm, in which everything must end
//! well.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_node::{Replanning, Tuning};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    Violation,
    checks::{Auditor, RUNS_END, pauses, queue, require, same_output},
    clients,
    cluster::{Cluster, Role},
    data,
    faults::{Fault, SLOWEST_START, Saboteur},
    flapping::{self, FIRST_FLAPPING_SEED},
    long_after,
    office::Office,
    operator,
    run::Run,
    stories,
    tuning::{tuning, with_many_shards},
    workflows::{Answer, WORKFLOWS, Workflow},
    world::{Chance, Owner, Pace, World},
};

/// How long anything may take once the faults have stopped. Without faults a run takes about a second.
const DEADLINE: Duration = Duration::from_secs(300);
/// How long a cluster has to notice that it cannot save.
const TIME_TO_NOTICE: Duration = Duration::from_secs(20);

/// From this seed on, workers have many shards each, and one machine is slow throughout, so that shards move.
pub const FIRST_UNEVEN_SEED: u64 = 1_000_000_000;
/// From this seed on, a run takes any plan that is cheaper for the rows it has counted. Every second seed is uneven.
pub const FIRST_REPLANNING_SEED: u64 = 2_000_000_000;

/// What came of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The first thing that went wrong.
    pub violation: Option<Violation>,
    /// A hash of which task ran when, from the first step to the last.
    pub trace: u64,
    /// How long it took, in simulated time.
    pub simulated: Duration,
    /// How often each kind of fault and of recovery occurred.
    pub counts: BTreeMap<String, u64>,
}

/// Simulates one seed, on this thread.
pub fn simulate(seed: u64) -> Outcome {
    if let Some(failed) = WORKFLOWS.iter().find_map(learn_answer) {
        return failed;
    }
    if (FIRST_FLAPPING_SEED..FIRST_FLAPPING_SEED + 1_000_000_000).contains(&seed) {
        return flapping::simulate(seed);
    }
    let chance = Chance::new(seed);
    let [network, compute, disk, catalog] = [10, 60, 30, 30].map(|most_ms| 1 + chance.any_scale(most_ms));
    let mut tuning = if is_uneven(seed) { with_many_shards(&chance, tuning(&chance)) } else { tuning(&chance) };
    if seed >= FIRST_REPLANNING_SEED {
        tuning.replanning = Replanning::Eagerly;
    }
    tracing::info!(seed, network, compute, disk, catalog, ?tuning);
    let pace = Pace { network, compute, disk, catalog };
    match stories::of_seed(seed) {
        Some(story) => enact(chance, pace, tuning, |cluster| {
            *cluster.spare_machines.lock() = stories::spare_machines(seed);
            story(cluster, seed)
        }),
        None => enact(chance, pace, tuning, |cluster| stormy_story(cluster, seed, false)),
    }
}

fn is_uneven(seed: u64) -> bool {
    seed >= FIRST_UNEVEN_SEED && (seed < FIRST_REPLANNING_SEED || seed.is_multiple_of(2))
}

/// Runs a workflow on two workers without faults, unless that has been done. Gives the outcome if it failed.
fn learn_answer(workflow: &'static Workflow) -> Option<Outcome> {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    workflow.answer.get().is_none().then_some(())?;
    let story = |cluster: Arc<Cluster>| async move {
        (0..2).for_each(|machine| _ = cluster.add(machine));
        let run = Run::new(&cluster, "calm".into(), workflow, data::complete(), None);
        let what = format!("{} without faults", workflow.name);
        let versions = in_time(&cluster, &what, async {
            run.submit().await;
            run.follow().await
        });
        let versions = versions.await;
        let status = run.last_status().expect("it has been followed");
        cluster.world.report(same_output::check_full_message(&status));
        let _ = workflow.answer.set(Answer { versions, reason: status.reason });
    };
    let pace = Pace { network: 1, compute: 1, disk: 1, catalog: 1 };
    let quietly = || enact(Chance::new(0), pace, Tuning::default(), story);
    let outcome = tracing::subscriber::with_default(tracing::subscriber::NoSubscriber::new(), quietly);
    outcome.violation.is_some().then_some(outcome)
}

pub(crate) fn enact<F>(chance: Chance, pace: Pace, tuning: Tuning, story: impl FnOnce(Arc<Cluster>) -> F) -> Outcome
where
    F: Future<Output = ()> + Send + 'static,
{
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime without threads or sockets needs nothing").block_on(async {
        crate::log::start_clock();
        let world = World::new(chance, pace);
        let cluster = Cluster::new(world.clone(), tuning);
        let violation = world.run(story(cluster.clone())).await;
        let counts = world.counts.lock().clone();
        let outcome = Outcome { violation, trace: world.scheduler.trace(), simulated: world.now(), counts };
        cluster.nodes().into_iter().for_each(|node| cluster.kill(node));
        world.scheduler.clear();
        outcome
    })
}

/// If `is_catalog_failing`, every way in which the catalog can lose its data is part of the story.
pub async fn stormy_story(cluster: Arc<Cluster>, seed: u64, is_catalog_failing: bool) {
    let world = &cluster.world;
    let chance = &world.chance;
    for machine in 0..chance.pick(&[2, 2, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 8]) {
        (0..chance.pick(&[1, 1, 1, 2])).for_each(|_| _ = cluster.add(machine));
    }
    join_all(
        cluster
            .nodes()
            .into_iter()
            .map(|node| cluster.request(node, |worker| Box::pin(async move { worker.ready().await }))),
    )
    .await;
    if is_uneven(seed) {
        world.wires.lock().slow_processors.insert(0, 4 * world.pace.compute);
    }
    world.spawn(Owner::Outside, operator::forget_lost_workers(cluster.clone()));
    world.spawn(Owner::Outside, operator::restore_majority(cluster.clone()));
    let office = Office::open(&cluster, seed);
    let analysts: Vec<_> =
        (0..chance.pick(&[1, 1, 1, 2, 2, 4])).map(|_| world.start(Owner::Outside, office.clone().work())).collect();

    let mut saboteur = Saboteur::new(cluster.clone());
    match if is_catalog_failing { 1 + chance.below(2) } else { chance.below(6) } {
        0 => stall(&office, &mut saboteur).await,
        1 => turn_back(&office, &mut saboteur).await,
        _ => {}
    }
    saboteur.storm(&fault_kinds(chance, is_catalog_failing), chance.within(1..=14), || office.want_a_run()).await;

    // Sometimes one machine's trouble outlasts the runs.
    office.want_a_run();
    let victim = saboteur.aim().await;
    let can_do_without = cluster.staying_machines(|node| cluster.machine(node) != cluster.machine(victim)).len() >= 2;
    let lasting = (can_do_without && chance.one_in(2)).then(|| chance.pick(&Fault::LASTING));
    let remedy = lasting.map(|fault| saboteur.strike(fault, victim));
    *cluster.lasting_fault.lock() = lasting.map(|fault| (fault, cluster.machine(victim)));
    tracing::info!("CALM, but for {lasting:?}");
    office.demand.close();
    world.auditor.lock().recovery = Some((world.now(), Duration::ZERO));
    in_time(&cluster, &format!("the runs, with {lasting:?} lasting"), join_all(analysts)).await;
    if let (Some((_, longest)), None) = (world.auditor.lock().recovery.take(), &office.arriving) {
        let seconds = longest.as_secs().saturating_add(1).next_power_of_two();
        world.count(format!("recoveries in under {seconds:2} s"));
    }
    remedy.into_iter().for_each(|remedy| remedy(&cluster));
    *cluster.lasting_fault.lock() = None;
    aftermath(&office, is_catalog_failing).await;
}

/// A few kinds, because all of them together would seldom let the rarer combinations happen.
fn fault_kinds(chance: &Chance, is_catalog_failing: bool) -> Vec<Fault> {
    let mut kinds: Vec<Fault> = (0..chance.within(1..=8)).map(|_| chance.pick(&Fault::HARMLESS)).collect();
    match if is_catalog_failing { 0 } else { chance.below(6) } {
        0 => kinds.push(Fault::CatalogGoesBack),
        1..=3 => kinds.extend((0..chance.within(1..=4)).map(|_| chance.pick(&Fault::LOSING_FILES))),
        _ => kinds.push(Fault::Crash),
    }
    kinds
}

/// Leaves only one machine, or no quorum, for long enough that every run must say so.
async fn stall(office: &Office, saboteur: &mut Saboteur) {
    let cluster = &office.cluster;
    let chance = &cluster.world.chance;
    office.want_a_run();
    let survivor = saboteur.aim().await;
    let has_quorum = chance.one_in(2);
    let mut remedies = Vec::new();
    if has_quorum {
        let fault = chance.pick(&[Fault::Crash, Fault::Pause, Fault::PowerCut]);
        let others = cluster.nodes().into_iter().filter(|&node| cluster.machine(node) != cluster.machine(survivor));
        remedies.extend(others.map(|node| saboteur.strike(fault, node)));
    } else {
        remedies.push(saboteur.strike(Fault::CatalogDown, survivor));
    }
    sleep(TIME_TO_NOTICE).await;
    let accepted: Vec<_> =
        office.runs.lock().iter().filter(|run| !run.may_be_deleted()).filter_map(|run| run.last_status()).collect();
    for status in accepted {
        let answer = clients::ask(cluster, survivor, |worker| async move { worker.status(&status.id).await }).await;
        cluster.world.report(pauses::check_stalled(answer.as_ref(), has_quorum));
    }
    remedies.into_iter().for_each(|remedy| remedy(cluster));
}

/// Turns the catalog back while nothing else is wrong. Clients may notice nothing but the delay.
async fn turn_back(office: &Office, saboteur: &mut Saboteur) {
    let cluster = &office.cluster;
    for _ in 0..cluster.world.chance.within(1..=3) {
        office.want_a_run();
        let victim = saboteur.aim().await;
        let remedy = saboteur.strike(Fault::CatalogGoesBack, victim);
        // An outage may be so short that no worker notices it.
        sleep(cluster.world.chance.pick(&[Duration::ZERO, Duration::from_millis(300), TIME_TO_NOTICE])).await;
        remedy(cluster);
        sleep(SLOWEST_START).await;
    }
    // By then each witness has compared what it kept with the catalog.
    sleep(TIME_TO_NOTICE).await;
}

/// With every fault over: all output can still be read, drains finish, and lost copies are made again.
async fn aftermath(office: &Office, is_catalog_failing: bool) {
    let cluster = &office.cluster;
    let world = &cluster.world;
    let runs = office.runs.lock().clone();
    read_again(cluster, &runs).await;
    let Some(old) = runs.first() else { return };
    if is_catalog_failing || world.chance.one_in(12) {
        sleep(TIME_TO_NOTICE).await;
        in_time(cluster, "a deleted run's files to go", long_after::outlive(cluster, old)).await;
        read_again(cluster, &runs).await;
    }
    if world.chance.one_in(8) {
        // Requests that clients have given up on have this long to end.
        sleep(TIME_TO_NOTICE).await;
        let new = office.prepare(old.submit.id.clone());
        in_time(cluster, "a run with a deleted run's id", async {
            old.delete().await;
            new.submit().await;
            world.report(queue::check_alone(&new.status().await));
            new.follow().await;
        })
        .await;
        settle(cluster).await;
    }
    for run in &runs {
        if run.last_status().is_some_and(|last| Auditor::has_full_message(world, &last.uid)) {
            let status = in_time(cluster, "the message of an error", run.status()).await;
            world.report(same_output::check_full_message(&status));
        }
    }
}

async fn read_again(cluster: &Cluster, runs: &[Arc<Run>]) {
    for run in runs {
        in_time(cluster, &format!("reading {} again", run.submit.id), run.unless_gone(run.follow())).await;
    }
    settle(cluster).await;
}

/// Waits until drains have finished and the disks are in order.
pub async fn settle(cluster: &Cluster) {
    let world = &cluster.world;
    let check = || {
        let draining = cluster.nodes().into_iter().find(|&node| cluster.role(node) == Role::Draining);
        require!(RUNS_END, draining.is_none(), "the drain of {draining:?} does not finish");
        Auditor::check_tidy(world)
    };
    let deadline = world.now() + DEADLINE;
    while check().is_err() && world.now() < deadline {
        sleep(Duration::from_secs(1)).await;
    }
    world.report(check());
}

pub async fn in_time<T>(cluster: &Cluster, what: &str, work: impl Future<Output = T>) -> T {
    match timeout(DEADLINE, work).await {
        Ok(result) => result,
        Err(_) => {
            cluster.world.violate(RUNS_END, format!("still waiting for {what} after {DEADLINE:?}"));
            std::future::pending().await
        }
    }
}
