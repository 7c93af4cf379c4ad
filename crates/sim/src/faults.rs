//! What goes wrong, and when.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{
    backup::Backup,
    cluster::{Cluster, Role},
    long_after::lose_catalog,
    world::{CATALOG, CatalogHealth, DriveHealth, Files, MachineId, Moment, NodeId, Owner, Wires},
};

/// The longest that a fault of a storm lasts.
const LONGEST_MS: u64 = 12_000;
/// After a blackout, every node has started within this time.
pub const SLOWEST_START: Duration = Duration::from_secs(3);
/// The next fault comes after this long, even if the moment that it was aimed at does not.
const LONGEST_WAIT: Duration = Duration::from_secs(4);

/// No larger packet outlives a [`Fault::WrongMtu`].
const SMALL_PACKET_BYTES: usize = 1300;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    Pause,
    PowerCut,
    /// Every machine loses power, the catalog's too.
    Blackout,
    /// A node dies for good, with its disk.
    Loss,
    Join,
    Drain,
    /// A machine is cut off from the others, and perhaps from the catalog.
    Isolation,
    Partition,
    /// A machine is not heard, or hears nothing.
    OneWayPartition,
    /// Two machines cannot reach each other, though a third reaches both.
    BrokenPath,
    /// A machine's large packets vanish, one way or both, and its small ones get through.
    WrongMtu,
    SlowNetwork,
    ConnectionsReset,
    SlowProcessor,
    CatalogOutOfReach,
    CatalogDown,
    CatalogFlaky,
    CatalogSlow,
    /// After a blackout or an outage, the catalog has what it had some time before, or nothing.
    CatalogGoesBack,
    EmptyDisk,
    OldDisk,
    DamagedDisk,
    /// Files are spoiled or vanish under a running worker.
    RottingDisk,
    FullDisk,
    SlowDisk,
    FlakyDisk,
    /// No call of the disk returns.
    StalledDisk,
}

use Fault::*;

impl Fault {
    /// Those that destroy nothing that was fsynced.
    #[rustfmt::skip]
    pub const HARMLESS: [Fault; 22] = [
        Crash, Pause, PowerCut, Blackout, Join, Drain, Isolation, Partition, OneWayPartition, BrokenPath, SlowNetwork,
        ConnectionsReset, SlowProcessor, CatalogOutOfReach, CatalogDown, CatalogFlaky, CatalogSlow, FullDisk, SlowDisk,
        FlakyDisk, StalledDisk, WrongMtu,
    ];
    /// Those that destroy what workers fsynced. The catalog must then keep what it has: with both gone, nothing is
    /// left.
    pub const LOSING_FILES: [Fault; 5] = [Loss, EmptyDisk, OldDisk, DamagedDisk, RottingDisk];
    /// Those of one machine, which a cluster must work around for as long as they last.
    pub const LASTING: [Fault; 11] = [
        Crash,
        Pause,
        PowerCut,
        Isolation,
        OneWayPartition,
        BrokenPath,
        CatalogOutOfReach,
        FullDisk,
        SlowDisk,
        StalledDisk,
        WrongMtu,
    ];
}

/// Ends a fault.
pub type Remedy = Box<dyn FnOnce(&Cluster) + Send>;

/// Deals out faults.
pub struct Saboteur {
    cluster: Arc<Cluster>,
    backups: Vec<Backup>,
}

impl Saboteur {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        let mut saboteur = Self { cluster, backups: Vec::new() };
        saboteur.back_up();
        saboteur
    }

    /// Deals `count` faults, which overlap, and returns when the last is over. It calls `prepare` before each.
    pub async fn storm(&mut self, kinds: &[Fault], count: u64, prepare: impl Fn()) {
        let world = self.cluster.world.clone();
        let mut remedies = Vec::new();
        for _ in 0..count {
            prepare();
            let (victim, fault) = (self.aim().await, world.chance.pick(kinds));
            world.auditor.lock().may_have_forgotten |= fault == CatalogGoesBack;
            let remedy = self.strike(fault, victim);
            let most_ms = world.chance.pick(&[50, 2000, LONGEST_MS]);
            let (cluster, length) = (self.cluster.clone(), world.chance.millis(0..=most_ms));
            remedies.push(world.start(Owner::Fate, async move {
                sleep(length).await;
                remedy(&cluster);
            }));
        }
        join_all(remedies).await;
    }

    /// Waits for a telling moment. The victim is often the node that it belongs to.
    pub async fn aim(&mut self) -> NodeId {
        let world = self.cluster.world.clone();
        let chance = &world.chance;
        let (moment, skip) = match chance.below(9) {
            0 => (Moment::Written, chance.any_scale(8)),
            1 => (Moment::Fsynced, chance.any_scale(8)),
            2 => (Moment::Proposed, chance.any_scale(2)),
            3 => (Moment::Committed, chance.any_scale(2)),
            4 => (Moment::Claimed, 0),
            5 => (Moment::Step, chance.any_scale(100)),
            _ => (Moment::Step, chance.below(4000) as u64),
        };
        let node = timeout(LONGEST_WAIT, world.await_moment(moment, skip)).await.ok().flatten();
        // A second failure during the recovery from the first.
        if moment == Moment::Claimed {
            let _ = timeout(LONGEST_WAIT, world.await_moment(Moment::Step, chance.any_scale(500))).await;
        }
        let nodes = self.cluster.nodes();
        node.filter(|node| nodes.contains(node) && !chance.one_in(3)).unwrap_or_else(|| chance.pick(&nodes))
    }

    /// Begins a fault.
    pub fn strike(&mut self, fault: Fault, node: NodeId) -> Remedy {
        let cluster = &self.cluster.clone();
        let machine = cluster.machine(node);
        tracing::info!("FAULT {fault:?} at w{node} on m{machine}");
        cluster.world.count(format!("faults: {fault:?}"));
        let remedy = match fault {
            Crash | Pause | PowerCut | Blackout | Loss | Join | Drain => strike_nodes(cluster, fault, node),
            Isolation | Partition | OneWayPartition | BrokenPath | CatalogOutOfReach => cut(cluster, fault, machine),
            WrongMtu => drop_large_packets(cluster, machine),
            SlowNetwork | ConnectionsReset | SlowProcessor => hinder(cluster, fault, machine),
            CatalogDown | CatalogFlaky | CatalogSlow | CatalogGoesBack => self.strike_catalog(fault, node),
            EmptyDisk | OldDisk | DamagedDisk | RottingDisk | FullDisk | SlowDisk | FlakyDisk | StalledDisk => {
                self.strike_disk(fault, node)
            }
        };
        self.back_up();
        Box::new(move |cluster| {
            tracing::info!("OVER {fault:?} at w{node} on m{machine}");
            remedy(cluster);
            cluster.world.mended();
        })
    }

    fn strike_catalog(&self, fault: Fault, node: NodeId) -> Remedy {
        let world = &self.cluster.world;
        if fault == CatalogGoesBack {
            let remedy = match world.chance.one_in(3) {
                true => self.strike_catalog(CatalogDown, node),
                false => strike_nodes(&self.cluster, Blackout, node),
            };
            let backup = &self.backups[world.chance.below(self.backups.len())];
            if world.chance.one_in(3) {
                lose_catalog(world)
            } else {
                backup.restore_catalog(world)
            }
            return remedy;
        }
        world.catalog.lock().health = match fault {
            CatalogDown => CatalogHealth::Down,
            CatalogFlaky => CatalogHealth::Flaky,
            _ => CatalogHealth::Slow(world.chance.any_scale(3000)),
        };
        Box::new(|cluster| cluster.world.catalog.lock().health = CatalogHealth::Sound)
    }

    fn strike_disk(&self, fault: Fault, node: NodeId) -> Remedy {
        let world = &self.cluster.world;
        let health = match fault {
            FullDisk => DriveHealth::Full,
            SlowDisk => DriveHealth::Slow(world.chance.any_scale(5000)),
            FlakyDisk => DriveHealth::Flaky,
            StalledDisk => DriveHealth::Stalled,
            RottingDisk => {
                match &mut world.drives.lock()[node] {
                    drive if world.chance.one_in(3) => drive.replace(Files::new()),
                    drive => drive.damage(1 + world.chance.below(4), &world.chance),
                }
                return Box::new(|_| {});
            }
            _ => {
                let remedy = strike_nodes(&self.cluster, Crash, node);
                let backup = &self.backups[world.chance.below(self.backups.len())];
                match fault {
                    DamagedDisk => world.drives.lock()[node].damage(1 + world.chance.below(4), &world.chance),
                    OldDisk => backup.restore_disk(world, node),
                    _ => world.drives.lock()[node].replace(Files::new()),
                }
                return remedy;
            }
        };
        world.drives.lock()[node].health = health;
        Box::new(move |cluster| cluster.world.drives.lock()[node].health = DriveHealth::Sound)
    }

    fn back_up(&mut self) {
        self.backups.push(Backup::take(&self.cluster.world));
    }
}

fn strike_nodes(cluster: &Arc<Cluster>, fault: Fault, node: NodeId) -> Remedy {
    let world = &cluster.world;
    let is_spare = cluster.role(node) == Role::Staying && cluster.staying_machines(|other| other != node).len() >= 2;
    match fault {
        PowerCut => {
            let machine = cluster.machine(node);
            cluster.cut_power(machine);
            return Box::new(move |cluster| cluster.nodes_on(machine).into_iter().for_each(|node| cluster.start(node)));
        }
        Blackout => {
            cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
            world.catalog.lock().restart();
            let cluster = cluster.clone();
            return Box::new(move |_| start_one_by_one(&cluster));
        }
        Pause => {
            let process = cluster.process(node);
            world.scheduler.freeze(process);
            return Box::new(move |cluster| cluster.world.scheduler.thaw(process));
        }
        Loss if is_spare => cluster.lose(node),
        Drain if is_spare => crate::clients::drain(cluster, node),
        Join | Drain => {
            cluster.add(if world.chance.one_in(3) { cluster.machine(node) } else { cluster.new_machine() });
        }
        _ => cluster.kill(node),
    }
    Box::new(move |cluster| cluster.start(node))
}

pub fn start_one_by_one(cluster: &Arc<Cluster>) {
    let most_ms = cluster.world.chance.pick(&[0, 100, SLOWEST_START.as_millis() as u64]);
    for node in cluster.nodes() {
        let this = cluster.clone();
        cluster.world.spawn(Owner::Fate, async move {
            this.world.dawdle(most_ms).await;
            this.start(node);
        });
    }
}

fn cut(cluster: &Cluster, fault: Fault, machine: MachineId) -> Remedy {
    let chance = &cluster.world.chance;
    let (mut near, mut far) = (vec![machine], cluster.machines());
    far.retain(|&other| other != machine);
    match fault {
        CatalogOutOfReach => far = vec![CATALOG],
        BrokenPath => far = vec![chance.pick(&far)],
        _ => {
            far.extend(chance.one_in(2).then_some(CATALOG));
            near.extend(far.extract_if(1.., |_| fault == Partition && chance.one_in(2)));
        }
    }
    let (outward, inward) =
        if fault == OneWayPartition { chance.pick(&[(true, false), (false, true)]) } else { (true, true) };
    tracing::info!(?near, ?far, outward, inward, "cut");
    let pairs = near.iter().flat_map(|&a| far.iter().map(move |&b| (a, b)));
    let cuts: Vec<_> =
        pairs.flat_map(|(a, b)| [outward.then_some((a, b)), inward.then_some((b, a))]).flatten().collect();
    cluster.world.wires.lock().cuts.extend(&cuts);
    Box::new(move |cluster| cluster.world.wires.lock().cuts.retain(|cut| !cuts.contains(cut)))
}

fn drop_large_packets(cluster: &Cluster, machine: MachineId) -> Remedy {
    let (outward, inward) = cluster.world.chance.pick(&[(true, true), (true, false), (false, true)]);
    tracing::info!(outward, inward, "large packets vanish");
    let others = cluster.machines().into_iter().filter(|&other| other != machine);
    let paths = others.flat_map(|other| [outward.then_some((machine, other)), inward.then_some((other, machine))]);
    let paths = Vec::from_iter(paths.flatten());
    cluster.world.wires.lock().largest_packets.extend(paths.iter().map(|&path| (path, SMALL_PACKET_BYTES)));
    Box::new(move |cluster| cluster.world.wires.lock().largest_packets.retain(|path, _| !paths.contains(path)))
}

fn hinder(cluster: &Cluster, fault: Fault, machine: MachineId) -> Remedy {
    let set = move |wires: &mut Wires, most_ms| {
        if fault == SlowNetwork { &mut wires.delays } else { &mut wires.slow_processors }.insert(machine, most_ms);
    };
    let mut wires = cluster.world.wires.lock();
    if fault == ConnectionsReset {
        wires.reset_connections(machine);
        return Box::new(|_| {});
    }
    set(&mut wires, cluster.world.chance.any_scale(3000));
    Box::new(move |cluster| set(&mut cluster.world.wires.lock(), 0))
}
