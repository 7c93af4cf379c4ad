//! The simulated outside of a worker: tasks, wires, disks and the catalog. It knows how things fail, not when.

mod catalog;
mod chance;
mod disk;
mod network;
mod process;
mod scheduler;

use std::{
    collections::BTreeMap,
    fmt::Display,
    sync::{Arc, OnceLock},
    time::Duration,
};

pub use catalog::{CatalogHealth, Entries};
pub use chance::Chance;
pub use disk::{Drive, DriveHealth, Files};
pub use network::{CATALOG, Wires};
use parking_lot::Mutex;
pub use process::{Process, ProcessId};
pub use scheduler::Owner;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep},
};

use crate::{Violation, checks::Auditor};

/// A worker's place in the cluster. It keeps its name, machine and disk from one process to the next.
pub type NodeId = usize;
/// Nodes on one machine lose power together, and share a network cable.
pub type MachineId = usize;

pub struct World {
    pub chance: Chance,
    pub pace: Pace,
    pub scheduler: scheduler::Scheduler,
    pub wires: Mutex<Wires>,
    /// By node.
    pub drives: Mutex<Vec<Drive>>,
    /// The machines that see another folder in place of the data root.
    pub mounts: Mutex<BTreeMap<MachineId, String>>,
    pub runaway: Mutex<Option<Runaway>>,
    /// How many jobs have been begun for runs on several workers. Those of a submission or of the cache are not among them.
    pub jobs: Mutex<u64>,
    pub catalog: Mutex<catalog::Server>,
    pub auditor: Mutex<Auditor>,
    /// How often each thing worth counting has happened, to show what the seeds cover.
    pub counts: Mutex<BTreeMap<String, u64>>,
    /// How far all wall clocks have been put forward.
    pub leapt: Mutex<Duration>,
    began: Instant,
    mended: Notify,
    alarm: Mutex<Option<Alarm>>,
    end: OnceLock<Option<Violation>>,
}

/// A run whose jobs never end, but take more and more memory.
#[derive(Clone, Copy)]
pub struct Runaway {
    /// Its tag.
    pub run: u64,
    /// The node that has last begun one of them.
    pub on: Option<NodeId>,
}

/// The most milliseconds that things take while nothing is wrong.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub network: u64,
    pub compute: u64,
    pub disk: u64,
    pub catalog: u64,
}

/// Points in a node's work at which a fault can be aimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// One of its tasks has run.
    Step,
    /// It has written a file, and not yet fsynced it.
    Written,
    /// Its disk has fsynced a file, and it has not been told.
    Fsynced,
    /// It has sent a write to the catalog.
    Proposed,
    /// Its write has made a version saved, and it has not been told.
    Committed,
    /// Its write has begun an epoch.
    Claimed,
}

struct Alarm {
    moment: Moment,
    skip: u64,
    ring: oneshot::Sender<NodeId>,
}

impl World {
    pub fn new(chance: Chance, pace: Pace) -> Arc<Self> {
        let (scheduler, wires, drives, catalog, auditor, counts, mended, alarm, end) = Default::default();
        let (leapt, began) = (Mutex::default(), Instant::now());
        Arc::new(Self {
            chance,
            pace,
            scheduler,
            wires,
            drives,
            mounts: Mutex::default(),
            runaway: Mutex::default(),
            jobs: Mutex::default(),
            catalog,
            auditor,
            counts,
            leapt,
            began,
            mended,
            alarm,
            end,
        })
    }

    /// Runs until `story` has ended or something is violated.
    pub async fn run(self: &Arc<Self>, story: impl Future<Output = ()> + Send + 'static) -> Option<Violation> {
        let world = self.clone();
        self.spawn(Owner::Fate, async move {
            story.await;
            let _ = world.end.set(None);
        });
        // Tokio would otherwise count all tasks' work against the one budget of the scheduler.
        tokio::task::unconstrained(std::future::poll_fn(|context| self.scheduler.poll(self, context))).await;
        self.end.get().cloned().flatten()
    }

    pub fn spawn(&self, owner: Owner, task: impl Future<Output = ()> + Send + 'static) {
        self.scheduler.spawn(owner, Box::pin(task));
    }

    /// Starts a task at once, and gives its result, or `None` if its owner dies first.
    pub fn start<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        owner: Owner,
        task: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        self.spawn(owner, async move { drop(sender.send(task.await)) });
        async { receiver.await.ok() }
    }

    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    /// Lets up to `most_ms` go by.
    pub async fn dawdle(&self, most_ms: u64) {
        let time = self.chance.millis(0..=most_ms);
        if !time.is_zero() {
            sleep(time).await;
        }
    }

    /// Waits for something that only the end of a fault can bring about.
    pub async fn until(&self, is_met: impl Fn(&World) -> bool) {
        while !is_met(self) {
            self.mended.notified().await;
        }
    }

    /// Tells those who wait that a fault has ended.
    pub fn mended(&self) {
        self.mended.notify_waiters();
    }

    /// Lets `skip` such moments pass, and gives the node of the next, before anything else happens.
    pub async fn await_moment(&self, moment: Moment, skip: u64) -> Option<NodeId> {
        let (ring, rung) = oneshot::channel();
        *self.alarm.lock() = Some(Alarm { moment, skip, ring });
        rung.await.ok()
    }

    pub fn mark(&self, moment: Moment, node: NodeId) {
        let mut slot = self.alarm.lock();
        let Some(alarm) = slot.as_mut().filter(|alarm| alarm.moment == moment) else { return };
        match alarm.skip.checked_sub(1) {
            Some(skip) => alarm.skip = skip,
            None => drop(slot.take().map(|alarm| alarm.ring.send(node))),
        }
    }

    pub fn count(&self, what: impl Display) {
        *self.counts.lock().entry(what.to_string()).or_default() += 1;
    }

    /// Ends the simulation, unless it has ended.
    pub fn violate(&self, rule: &'static str, evidence: impl Display) {
        self.report(Err(Violation::new(rule, evidence)));
    }

    pub fn report(&self, verdict: Result<(), Violation>) {
        if let Err(violation) = verdict {
            tracing::error!("VIOLATED {violation}");
            let _ = self.end.set(Some(violation));
        }
    }

    fn has_ended(&self) -> bool {
        self.end.get().is_some()
    }
}
