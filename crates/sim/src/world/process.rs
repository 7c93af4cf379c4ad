//! One life of a node: what its worker is given in place of a real machine.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use baton_catalog::Era;
use baton_host::{Host, Runtime, Socket, Turn, crash::current_tag, watched};
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::{Mutex, mpsc};

use super::{MachineId, NodeId, Owner, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessId {
    pub node: NodeId,
    /// How often the node has been started.
    pub life: u64,
}

/// The runtime, network, disk and catalog client of one process.
pub struct Process {
    pub id: ProcessId,
    pub(super) world: Arc<World>,
    pub(super) machine: MachineId,
    pub(super) incoming: Mutex<mpsc::Receiver<Socket>>,
    pub(super) datagrams: Mutex<mpsc::Receiver<Bytes>>,
    pub(super) era: parking_lot::Mutex<Era>,
    threads: usize,
    /// How long the job that is running now was made to wait, which stands for its time on a thread.
    job_time: Arc<parking_lot::Mutex<Duration>>,
    /// Wall clocks disagree, by up to an hour.
    clock_skew: Duration,
}

impl Process {
    /// A process that listens at `address`.
    pub fn start(world: &Arc<World>, id: ProcessId, machine: MachineId, address: &str) -> Arc<Self> {
        let incoming = Mutex::new(world.wires.lock().listen(address, machine));
        let (threads, clock_skew) = (1 + world.chance.below(3), world.chance.millis(0..=3_600_000));
        Arc::new(Self {
            id,
            world: world.clone(),
            machine,
            incoming,
            datagrams: Mutex::new(world.wires.lock().open_mailbox(address)),
            era: Default::default(),
            threads,
            job_time: Arc::default(),
            clock_skew,
        })
    }

    pub fn host(self: &Arc<Self>) -> Host {
        Host {
            runtime: self.clone(),
            network: self.clone(),
            disk: watched(self.clone(), self.clone()),
            cipher: Default::default(),
        }
    }
}

impl Runtime for Process {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.world.scheduler.spawn(Owner::Process(self.id), task);
    }

    // Jobs end in any order, as they may on several threads.
    fn compute(&self, turn: Turn, job: Box<dyn FnOnce() + Send>) {
        let (world, job_time) = (self.world.clone(), self.job_time.clone());
        if let Some(runaway) = world.runaway.lock().as_mut().filter(|runaway| runaway.run == current_tag()) {
            runaway.on = Some(self.id.node);
            return;
        }
        *world.jobs.lock() += u64::from(turn.workers > 1);
        let slowness = world.wires.lock().slow_processors.get(&self.machine).copied().unwrap_or(0);
        self.world.spawn(Owner::Process(self.id), async move {
            let began = world.now();
            world.dawdle(world.pace.compute + slowness).await;
            *job_time.lock() = world.now() - began;
            job();
        });
    }

    fn may_jobs_wait(&self) -> bool {
        false
    }

    // A job takes no simulated time.
    fn give_way(&self) {}

    fn job_time(&self) -> Duration {
        *self.job_time.lock()
    }

    fn is_at_work(&self, tag: u64) -> bool {
        self.world.runaway.lock().is_some_and(|runaway| runaway.run == tag && runaway.on == Some(self.id.node))
    }

    fn speed_probe(&self) -> Duration {
        self.world.chance.millis(1..=3)
    }

    fn threads(&self) -> usize {
        self.threads
    }

    fn resident_bytes(&self) -> Option<u64> {
        None
    }

    fn locate(&self, data_root: &str) -> String {
        self.world.mounts.lock().get(&self.machine).map_or(data_root, String::as_str).into()
    }

    fn random(&self) -> u64 {
        self.world.chance.bits()
    }

    fn wall_clock(&self) -> SystemTime {
        let passed = self.world.now() + *self.world.leapt.lock();
        SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000) + self.clock_skew + passed
    }
}
