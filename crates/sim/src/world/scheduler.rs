//! Runs every task of every process on one thread, in an order that the seed decides.
//!
//! Tokio supplies only the clock, which jumps ahead whenever no task can run. The tasks are polled here, so that those
//! of one process can be frozen or dropped between any two steps.

use std::{
    collections::{BTreeMap, BTreeSet},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Moment, ProcessId, World};

/// So many steps without the clock moving mean that some task spins.
const MAX_STEPS_AT_ONE_TIME: u64 = 2_000_000;

type TaskId = u64;

/// Whose task it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    /// The simulator's own. It runs before any other, so that a fault lands at the very step it was meant for.
    Fate,
    /// A wire, a disk, the catalog or a client.
    Outside,
    Process(ProcessId),
}

#[derive(Default)]
pub struct Scheduler {
    tasks: Mutex<Tasks>,
    woken: Arc<Mutex<Woken>>,
}

#[derive(Default)]
struct Tasks {
    waiting: BTreeMap<TaskId, Task>,
    next_id: TaskId,
    /// For each frozen process, its tasks that have been woken since.
    frozen: BTreeMap<ProcessId, Vec<TaskId>>,
    dead: BTreeSet<ProcessId>,
    clock: (Option<Instant>, u64),
    trace: u64,
}

struct Task {
    owner: Owner,
    future: BoxFuture<'static, ()>,
    waker: Waker,
}

/// Sets, because the order in which some of Tokio's channels wake their waiters is random.
#[derive(Default)]
struct Woken {
    urgent: BTreeSet<TaskId>,
    others: BTreeSet<TaskId>,
    scheduler: Option<Waker>,
}

struct TaskWaker {
    id: TaskId,
    is_urgent: bool,
    woken: Arc<Mutex<Woken>>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        let mut woken = self.woken.lock();
        if self.is_urgent { &mut woken.urgent } else { &mut woken.others }.insert(self.id);
        if let Some(scheduler) = woken.scheduler.take() {
            scheduler.wake();
        }
    }
}

impl Scheduler {
    pub fn spawn(&self, owner: Owner, future: BoxFuture<'static, ()>) {
        let mut tasks = self.tasks.lock();
        if matches!(owner, Owner::Process(process) if tasks.dead.contains(&process)) {
            drop(tasks);
            return;
        }
        let id = tasks.next_id;
        tasks.next_id += 1;
        let waker = Waker::from(Arc::new(TaskWaker { id, is_urgent: owner == Owner::Fate, woken: self.woken.clone() }));
        waker.wake_by_ref();
        tasks.waiting.insert(id, Task { owner, future, waker });
    }

    pub fn freeze(&self, process: ProcessId) {
        self.tasks.lock().frozen.entry(process).or_default();
    }

    pub fn thaw(&self, process: ProcessId) {
        let tasks = &mut *self.tasks.lock();
        let woken = tasks.frozen.remove(&process).unwrap_or_default();
        woken.iter().filter_map(|id| tasks.waiting.get(id)).for_each(|task| task.waker.wake_by_ref());
    }

    /// Drops a process's tasks, and any that their destructors start.
    pub fn kill(&self, process: ProcessId) {
        let mut tasks = self.tasks.lock();
        tasks.dead.insert(process);
        let doomed: Vec<_> = tasks.waiting.extract_if(.., |_, task| task.owner == Owner::Process(process)).collect();
        drop(tasks);
        drop(doomed);
    }

    /// Drops every task, which frees the world that they refer to.
    pub fn clear(&self) {
        loop {
            let doomed = std::mem::take(&mut self.tasks.lock().waiting);
            if doomed.is_empty() {
                return;
            }
        }
    }

    /// A hash of which task ran when. Two histories with the same trace are the same.
    pub fn trace(&self) -> u64 {
        self.tasks.lock().trace
    }

    /// Runs tasks until the world has ended, or none can run.
    pub fn poll(&self, world: &World, context: &Context) -> Poll<()> {
        while !world.has_ended() {
            let Some(id) = self.choose(world, context) else { return Poll::Pending };
            let Some(mut task) = self.take(world, id) else { continue };
            let name = if let Owner::Process(process) = task.owner { Some(process.node) } else { None };
            let _span = name.map(|node| tracing::error_span!("on", w = node).entered());
            let step =
                catch_unwind(AssertUnwindSafe(|| task.future.as_mut().poll(&mut Context::from_waker(&task.waker))));
            if let Owner::Process(process) = task.owner {
                world.mark(Moment::Step, process.node);
            }
            match step {
                Ok(Poll::Ready(())) => {}
                Ok(Poll::Pending) => drop(self.tasks.lock().waiting.insert(id, task)),
                Err(panic) => {
                    let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                    world.violate("no panic", text.unwrap_or("a task panicked"));
                }
            }
        }
        Poll::Ready(())
    }

    fn choose(&self, world: &World, context: &Context) -> Option<TaskId> {
        let mut woken = self.woken.lock();
        if let Some(id) = woken.urgent.pop_first() {
            return Some(id);
        }
        if woken.others.is_empty() {
            woken.scheduler = Some(context.waker().clone());
            return None;
        }
        let id = *woken.others.iter().nth(world.chance.below(woken.others.len()))?;
        woken.others.take(&id)
    }

    fn take(&self, world: &World, id: TaskId) -> Option<Task> {
        let mut tasks = self.tasks.lock();
        if let Owner::Process(process) = tasks.waiting.get(&id)?.owner
            && let Some(woken) = tasks.frozen.get_mut(&process)
        {
            woken.push(id);
            return None;
        }
        let now = Some(Instant::now());
        tasks.clock = (now, if tasks.clock.0 == now { tasks.clock.1 + 1 } else { 0 });
        if tasks.clock.1 > MAX_STEPS_AT_ONE_TIME {
            world.violate("runs end", "tasks keep waking each other, and time stands still");
        }
        tasks.trace =
            (tasks.trace.rotate_left(5) ^ id ^ (world.now().as_millis() as u64) << 32).wrapping_mul(0x100_0193);
        tasks.waiting.remove(&id)
    }
}
