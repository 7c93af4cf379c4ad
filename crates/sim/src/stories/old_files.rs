//! The files that workers had before the catalog's present term go in the end, and no sooner than is safe.

use std::{sync::Arc, time::Duration};

use baton_cluster::CatalogState;
use baton_protocol::record::RunRecord;
use tokio::time::{sleep, timeout};

use super::{start_machines, stream_up_to};
use crate::{
    backup::Backup,
    checks::durable,
    clients::{drain, forget, insist},
    cluster::{Cluster, name},
    faults::start_one_by_one,
    long_after::lose_catalog,
    operator::is_listed,
    run::Run,
    scenario::{in_time, settle},
    workflows,
    world::{DriveHealth, NodeId},
};

const LAST_DAY: u64 = 8;
const LOOK_GAP: Duration = Duration::from_millis(5);
const AT_REST: Duration = Duration::from_secs(5);

/// After ordinary faults a delete frees the disks and a drain ends, with no help from an operator.
pub async fn after_ordinary_faults(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[5, 6])).await;
    let (_stream, run) = stream_up_to(&cluster, seed, 3).await;
    sleep(AT_REST).await;
    let dead = chance.pick(&cluster.nodes());
    cluster.lose(dead);
    let has_retired = chance.one_in(2);
    sleep(if has_retired { Duration::from_secs(45) } else { chance.millis(0..=3000) }).await;
    for _ in 0..chance.within(1..=3) {
        if has_retired {
            cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
            start_one_by_one(&cluster);
        }
        world.catalog.lock().restart();
        sleep(chance.millis(0..=3000)).await;
    }
    in_time(&cluster, "the delete", run.delete()).await;
    drain(&cluster, chance.pick(&cluster.nodes()));
    settle(&cluster).await;
    world.count("fleets that freed their disks beside a dead machine");
}

/// A worker is lost as soon as the catalog lists it. No file waits for it, neither on one that joins later nor after a restart.
pub async fn beside_a_lost_newcomer(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 4).await;
    let (_stream, run) = stream_up_to(&cluster, seed, 3).await;
    sleep(AT_REST).await;
    let newcomer = cluster.add(4);
    while !world.catalog.lock().entries.contains_key(&format!("workers/{}", name(newcomer))) {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.lose(newcomer);
    cluster.add(5);
    sleep(chance.pick(&[AT_REST, 9 * AT_REST])).await;
    world.catalog.lock().restart();
    sleep(AT_REST).await;
    in_time(&cluster, "the delete", run.delete()).await;
    settle(&cluster).await;
    world.count("fleets that freed their disks beside a lost newcomer");
}

/// A worker is lost and retired, and then the catalog loses everything, with that worker's note.
pub async fn after_a_lost_note(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 5).await;
    let (_stream, run) = stream_up_to(&cluster, seed, 3).await;
    sleep(AT_REST).await;
    cluster.lose(chance.pick(&cluster.nodes()));
    sleep(9 * AT_REST).await;
    lose_catalog(world);
    sleep(AT_REST).await;
    in_time(&cluster, "the delete", run.delete()).await;
    settle(&cluster).await;
    world.count("fleets that freed their disks without a retired worker's note");
}

/// A worker is lost as soon as it has reported, and then others join. The files that those are given do not wait for it.
pub async fn beside_an_unheard_member(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 4).await;
    sleep(AT_REST).await;
    world.catalog.lock().restart();
    while !has_reported(&cluster, 3) {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.lose(3);
    sleep(2 * AT_REST).await;
    let (_stream, run) = stream_up_to(&cluster, seed, 3).await;
    (4..12).for_each(|machine| _ = cluster.add(machine));
    sleep(2 * AT_REST).await;
    in_time(&cluster, "the delete", run.delete()).await;
    settle(&cluster).await;
    world.count("newcomers that freed their disks beside an unheard member");
}

/// A worker is lost as soon as it has reported to a catalog that has restarted. No file waits for it.
pub async fn after_a_member_has_reported(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    let has_drain = seed.is_multiple_of(2);
    start_machines(&cluster, chance.pick(&[3, 4]) + usize::from(has_drain)).await;
    let (_stream, run) = stream_up_to(&cluster, seed, 3).await;
    sleep(AT_REST).await;
    world.catalog.lock().restart();
    while !has_reported(&cluster, 2) {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.lose(2);
    sleep(2 * AT_REST).await;
    if has_drain {
        drain(&cluster, 1);
    } else {
        in_time(&cluster, "the delete", run.delete()).await;
    }
    settle(&cluster).await;
    world.count("fleets that freed their disks without an operator");
}

/// After a power cut all are heard, and the catalog has lost nothing. Then a worker is lost. A deleted
/// run's files should go, and a drain should end, without an operator.
pub async fn after_a_member_was_heard(cluster: Arc<Cluster>, seed: u64) {
    let (world, has_drain) = (&cluster.world, seed.is_multiple_of(2));
    start_machines(&cluster, 3 + usize::from(has_drain)).await;
    let (_stream, run) = stream_up_to(&cluster, seed, 3).await;
    sleep(AT_REST).await;
    cluster.nodes().into_iter().for_each(|node| cluster.kill(node));
    world.catalog.lock().restart();
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    while !world.catalog.lock().is_answering() {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.lose(2);
    sleep(2 * AT_REST).await;
    if has_drain {
        drain(&cluster, 1);
    } else {
        in_time(&cluster, "the delete", run.delete()).await;
    }
    settle(&cluster).await;
}

/// A run returns under a recovered id, with a witness that has the files of its last version but an earlier record. The other
/// witness brings the last record, and dies.
pub async fn of_a_record_that_advances(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 2).await;
    sleep(AT_REST).await;
    let backup = Backup::take(world);
    let [stale, fresh] = join_two_and_lose_a_founder(&cluster).await;
    let (stream, run) = stream_up_to(&cluster, seed, 2).await;
    sleep(AT_REST).await;
    // It keeps every file that it has ever had, and its earliest records.
    let mut files = world.drives.lock()[stale].files().clone();
    for day in 3..=LAST_DAY {
        stream.deliver(day).expect("/tmp can be written");
        while in_time(&cluster, "a status", run.status()).await.saved_version < day {
            sleep(AT_REST / 5).await;
        }
        sleep(AT_REST).await;
        let now = world.drives.lock()[stale].files().clone();
        files = now.into_iter().chain(files).collect();
    }

    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    world.drives.lock()[stale].replace(files);
    restore_founders(&cluster, &backup);
    let other = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the second submission", other.submit()).await;

    let set = |health| world.drives.lock()[stale].health = health;
    let has_checked_in = |node| world.catalog.lock().entries.contains_key(&format!("enrolled/{}", name(node)));
    // So it makes its copies after it has listed its old files.
    set(DriveHealth::Slow(200));
    cluster.start(stale);
    in_time(&cluster, "a check-in", until(|| has_checked_in(stale))).await;
    // So its round of repair waits, with the earlier record in hand, for its disk to take the cancel.
    set(DriveHealth::Stalled);
    let _ = timeout(chance.millis(1000..=2000), other.try_to_cancel_at(0)).await;
    sleep(chance.millis(0..=1500)).await;
    cluster.start(fresh);
    in_time(&cluster, "a check-in", until(|| has_checked_in(fresh))).await;
    cluster.lose(fresh);
    sleep(chance.millis(0..=1000)).await;
    set(DriveHealth::Slow(chance.pick(&[500, 1000, 2000])));
    sleep(6 * AT_REST).await;
    set(DriveHealth::Sound);
    sleep(2 * AT_REST).await;

    let record = recovered(&cluster).expect("no one has deleted it");
    let (head, drives) = (record.saved.expect("it has saved versions").head, world.drives.lock());
    let files = durable::files_of(&drives, &record.run, head).expect("a head names its files");
    let lost = files.iter().find(|file| durable::any_copy(&drives, &record.run, file).is_none());
    if head.version < LAST_DAY || lost.is_some() {
        world.violate(durable::RULE, format!("the recovered run is at {head}, and lacks {lost:?}"));
    }
    world.count("recovered runs whose records advanced");
}

/// A holder is down while others join, and while the only other witness that it knows of is drained. Then the cluster goes back to
/// its founders. The drained worker returns, and dies as soon as the catalog lists it. The holder must keep its files, under either id.
pub async fn beside_a_drained_witness(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 2).await;
    sleep(AT_REST).await;
    let backup = Backup::take(world);
    let [holder, drained] = join_two_and_lose_a_founder(&cluster).await;
    let (stream, _run) = stream_up_to(&cluster, seed, 3).await;
    sleep(AT_REST).await;
    if cluster.has_spares() {
        in_time(&cluster, "the operator's command", forget(&cluster, 1)).await;
    }
    cluster.cut_power(cluster.machine(holder));
    (4..7).for_each(|machine| _ = cluster.add(machine));
    sleep(2 * AT_REST).await;
    let is_gone = || !is_listed(&cluster, drained);
    let _ = insist(&cluster, |worker| async move { worker.drain(&name(drained)).await }).await;
    in_time(&cluster, "the drain", until(is_gone)).await;
    sleep(AT_REST).await;

    let record: RunRecord =
        serde_json::from_slice(&world.catalog.lock().entries["runs/run"].value).expect("it is a record");
    let head = record.saved.expect("it has saved versions").head;
    let files = durable::files_of(&world.drives.lock(), &record.run, head).expect("a head names its files");
    let count_held = || {
        let (runs, drives) =
            (Vec::from_iter(recovered(&cluster).into_iter().chain([record.clone()])), world.drives.lock());
        let is_held =
            |file: &&_| runs.iter().any(|it| durable::any_copy(&drives[holder..=holder], &it.run, file).is_some());
        files.iter().filter(is_held).count()
    };
    let held = count_held();
    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    restore_founders(&cluster, &backup);
    let other = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the second submission", other.submit()).await;
    cluster.start(holder);
    sleep(2 * AT_REST).await;
    cluster.start(drained);
    in_time(&cluster, "its entry", until(|| is_listed(&cluster, drained))).await;
    cluster.cut_power(cluster.machine(drained));
    sleep(4 * AT_REST).await;
    let left = count_held();
    if left < held {
        world.violate(durable::RULE, format!("{left} of {held} old files are left, and three witnesses are unheard"));
    }
    if held > 0 {
        world.count("holders that waited for the members that a drained worker knew of");
    }
}

/// The cluster goes back to its founders, and another run takes the id. The first copy of the catalog to return is too old to have the
/// lost run. The holders of its files come with that one, and start once more before any newer copy is back. One machine never is.
pub async fn beside_a_stale_copy(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 2).await;
    sleep(AT_REST).await;
    let backup = Backup::take(world);
    let [stale, _] = join_two_and_lose_a_founder(&cluster).await;
    let mut joined =
        Vec::from_iter([3].into_iter().chain((4..10 + seed as usize % 6).map(|machine| cluster.add(machine))));
    sleep(2 * AT_REST).await;
    let dead = joined.pop().expect("some have joined");
    cluster.lose(dead);
    cluster.kill(stale);
    let (stream, _run) = stream_up_to(&cluster, seed, 3).await;
    sleep(AT_REST).await;

    let value = |key: &str| world.catalog.lock().entries[key].value.clone();
    let record: RunRecord = serde_json::from_slice(&value("runs/run")).expect("it is a record");
    let mirrors = CatalogState::decode(&value(CatalogState::KEY)).expect("it is the state").holders;
    let (late, early): (Vec<_>, Vec<_>) = joined.into_iter().partition(|&node| mirrors.contains(&name(node)));
    let head = record.saved.expect("it has saved versions").head;
    let holders_under = |run| {
        let drives = world.drives.lock();
        early.iter().filter(|&&node| durable::any_copy(&drives[node..=node], run, &head).is_some()).count()
    };
    let holders = holders_under(&record.run);
    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    restore_founders(&cluster, &backup);
    let other = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the second submission", other.submit()).await;
    in_time(&cluster, "its delete", other.delete()).await;

    cluster.start(stale);
    for _ in 0..2 {
        early.iter().for_each(|&node| cluster.kill(node));
        early.iter().for_each(|&node| cluster.start(node));
        sleep(2 * AT_REST).await;
    }
    late.into_iter().for_each(|node| cluster.start(node));
    sleep(2 * AT_REST).await;
    let recovered = recovered(&cluster).expect("a mirror has put it back");
    if holders_under(&recovered.run) < holders {
        world.violate(durable::RULE, "old files were removed while newer copies of the catalog were unheard");
    }
    let forgotten = insist(&cluster, |worker| async move { worker.forget(&name(dead)).await }).await;
    forgotten.expect("the holders wait for it");
    in_time(&cluster, "the originals' removal", until(|| holders_under(&record.run) == 0)).await;
    if holders > 0 {
        world.count("runs whose holders waited for the newest copy of the catalog");
    }
}

/// So the two that join are witnesses of every run, beside the first founder.
async fn join_two_and_lose_a_founder(cluster: &Cluster) -> [NodeId; 2] {
    let joined = [2, 3].map(|machine| cluster.add(machine));
    in_time(cluster, "the new witnesses", until(|| cluster.machines_with_new_disks().is_empty())).await;
    cluster.kill(1);
    joined
}

/// Takes the catalog and both founders back, so that no disk which a recovery hears has the names of those that joined.
pub fn restore_founders(cluster: &Cluster, backup: &Backup) {
    backup.restore_catalog(&cluster.world);
    for founder in [0, 1] {
        cluster.kill(founder);
        backup.restore_disk(&cluster.world, founder);
        cluster.start(founder);
    }
}

fn has_reported(cluster: &Cluster, node: NodeId) -> bool {
    let catalog = cluster.world.catalog.lock();
    catalog.is_answering() || catalog.written_since_restart.contains(&format!("mirrors/reports/{}", name(node)))
}

fn recovered(cluster: &Cluster) -> Option<RunRecord> {
    let catalog = cluster.world.catalog.lock();
    let entry = catalog.entries.values().find(|entry| entry.key.starts_with("runs/run-recovered-"))?;
    Some(serde_json::from_slice(&entry.value).expect("a run's entry holds its record"))
}

async fn until(is_met: impl Fn() -> bool) {
    while !is_met() {
        sleep(LOOK_GAP).await;
    }
}
