//! The compute threads.
//!
//! Only so many jobs run at once. One that gives way keeps its thread, asleep, and another thread takes its place.
//! Some jobs cannot give way for a second or more, so one that outranks them begins beside them, and they stop when they can.

mod queue;

use std::{
    cell::{Cell, RefCell},
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};

use self::queue::JobQueue;
use crate::{
    Pulse, STACK_BYTES, Turn,
    pulse::{Meter, ThreadTimes},
};

/// So many threads are kept beyond those that may run, for when jobs give way.
const SPARE_THREADS: usize = 4;
/// A thread without a job ends after this, which frees its stack and what the allocator keeps for it.
const IDLE_TIME: Duration = Duration::from_secs(3);

/// While jobs wait, those that run look this often whether it is still their turn.
const REVIEW_GAP: Duration = Duration::from_millis(2);
const NEVER: u64 = u64::MAX;

type Job = Box<dyn FnOnce() + Send>;
/// A job, its thread and its pool.
type Running = (Turn, Arc<Mailbox>, Arc<Shared>);

thread_local! {
    /// The job that this thread is running.
    static CURRENT: RefCell<Option<Running>> = const { RefCell::new(None) };
    /// When that job would have begun, had it never given way.
    static BEGAN: Cell<Instant> = Cell::new(Instant::now());
}

/// The threads end when this is dropped.
pub(crate) struct Pool {
    shared: Arc<Shared>,
}

struct Shared {
    state: Mutex<State>,
    /// When a running job should next look at the queue, in microseconds from `started`. Each asks often, and must not
    /// wait for the lock to hear a no.
    review_at_us: AtomicU64,
    threads: usize,
    started: Instant,
    meter: Arc<Meter>,
}

struct State {
    queue: JobQueue<Waiting>,
    /// The threads that have no job. The last to fall asleep is woken first, as its caches are the warmest.
    sleepers: Vec<Arc<Mailbox>>,
    stopped: bool,
}

enum Waiting {
    New(Job),
    GaveWay(Arc<Mailbox>),
}

/// Wakes one thread.
#[derive(Default)]
struct Mailbox {
    command: Mutex<Option<Command>>,
    ready: Condvar,
}

enum Command {
    Run(Turn, Job),
    /// To a thread that gave way: go on. To one without a job: end.
    Continue,
}

impl Pool {
    pub fn start(threads: usize) -> Pool {
        let state = Mutex::new(State { queue: JobQueue::new(threads), sleepers: Vec::new(), stopped: false });
        let (review_at_us, meter) = (NEVER.into(), Arc::default());
        let shared = Arc::new(Shared { state, review_at_us, threads, started: Instant::now(), meter });
        let pool = Arc::downgrade(&shared);
        shared.meter.start(move || pool.upgrade().map_or(0.0, |pool| pool.state.lock().queue.load()));
        Pool { shared }
    }

    pub fn pulse(&self) -> Pulse {
        self.shared.meter.pulse()
    }

    pub fn threads(&self) -> usize {
        self.shared.threads
    }

    pub fn push(&self, turn: Turn, job: Job) {
        self.shared.update(|queue| queue.push(turn, Waiting::New(job)));
    }

    /// See [`Runtime::give_way`](crate::Runtime::give_way).
    pub fn give_way(&self) {
        let Shared { state, review_at_us, started, .. } = &*self.shared;
        if !self.has_waiting_jobs() || (started.elapsed().as_micros() as u64) < review_at_us.load(Relaxed) {
            return;
        }
        let Some((turn, mailbox, _)) = CURRENT.with_borrow(Clone::clone) else { return };
        // It will ask again soon.
        let Some(mut state) = state.try_lock() else { return };
        state.queue.advance(started.elapsed());
        let commands = state.begin_jobs();
        let is_outranked = state.queue.is_outranked(turn);
        if is_outranked {
            state.queue.suspend(turn, Waiting::GaveWay(mailbox.clone()));
        }
        self.shared.wake(state, commands);
        if is_outranked {
            let had = Self::job_time();
            mailbox.wait();
            BEGAN.set(Instant::now() - had);
        }
    }

    pub fn has_waiting_jobs(&self) -> bool {
        self.shared.review_at_us.load(Relaxed) != NEVER
    }

    /// See [`Runtime::job_time`](crate::Runtime::job_time).
    pub fn job_time() -> Duration {
        BEGAN.get().elapsed()
    }
}

/// Does `wait`, which blocks without using the processor. If this thread is running a job, another may run meanwhile.
///
/// The job goes on as soon as the wait is over, since it may hold a lock that the other wants. One of them then gives way.
pub fn while_others_compute<T>(wait: impl FnOnce() -> T) -> T {
    let Some((turn, _, shared)) = CURRENT.with_borrow(Clone::clone) else { return wait() };
    let had = Pool::job_time();
    shared.update(|queue| queue.end(turn));
    let outcome = catch_unwind(AssertUnwindSafe(wait));
    shared.update(|queue| queue.resume(turn));
    BEGAN.set(Instant::now() - had);
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}

impl Drop for Pool {
    fn drop(&mut self) {
        let state = &mut *self.shared.state.lock();
        state.stopped = true;
        state.sleepers.drain(..).for_each(|sleeper| sleeper.send(Command::Continue));
    }
}

impl State {
    /// Takes the jobs whose turn it is, each with its thread if there is one.
    fn begin_jobs(&mut self) -> Vec<(Option<Arc<Mailbox>>, Command)> {
        let command = |(turn, waiting)| match waiting {
            Waiting::GaveWay(mailbox) => (Some(mailbox), Command::Continue),
            Waiting::New(job) => (self.sleepers.pop(), Command::Run(turn, job)),
        };
        std::iter::from_fn(|| self.queue.begin()).map(command).collect()
    }
}

impl Shared {
    fn update(self: &Arc<Self>, change: impl FnOnce(&mut JobQueue<Waiting>)) {
        let mut state = self.state.lock();
        state.queue.advance(self.started.elapsed());
        change(&mut state.queue);
        self.dispatch(state);
    }

    fn dispatch(self: &Arc<Self>, mut state: MutexGuard<State>) {
        let commands = state.begin_jobs();
        self.wake(state, commands);
    }

    /// Waking a thread is a system call, in which the caller may lose its processor. So the lock is given up first.
    fn wake(self: &Arc<Self>, state: MutexGuard<State>, commands: Vec<(Option<Arc<Mailbox>>, Command)>) {
        let review_at_us = match (state.queue.is_overfull(), state.queue.has_waiting()) {
            (true, _) => 0,
            (false, true) => (self.started.elapsed() + REVIEW_GAP).as_micros() as u64,
            (false, false) => NEVER,
        };
        self.review_at_us.store(review_at_us, Relaxed);
        drop(state);
        commands.into_iter().for_each(|(mailbox, command)| mailbox.unwrap_or_else(|| self.spawn()).send(command));
    }

    fn spawn(self: &Arc<Self>) -> Arc<Mailbox> {
        let mailbox = Arc::new(Mailbox::default());
        let (shared, own) = (self.clone(), mailbox.clone());
        let thread = thread::Builder::new().name("compute".into()).stack_size(STACK_BYTES);
        thread.spawn(move || shared.work(&own)).expect("the system has a thread to spare");
        mailbox
    }

    fn sleep(&self, mailbox: &Arc<Mailbox>) -> Command {
        if mailbox.ready.wait_while_for(&mut mailbox.command.lock(), |command| command.is_none(), IDLE_TIME).timed_out()
        {
            let sleepers = &mut self.state.lock().sleepers;
            // If it is no longer among them, it has just been given a job.
            if let Some(position) = sleepers.iter().position(|sleeper| Arc::ptr_eq(sleeper, mailbox)) {
                sleepers.remove(position);
                return Command::Continue;
            }
        }
        mailbox.wait()
    }

    fn work(self: Arc<Self>, mailbox: &Arc<Mailbox>) {
        lower_priority();
        let mut times = ThreadTimes::new();
        while let Command::Run(turn, job) = self.sleep(mailbox) {
            CURRENT.set(Some((turn, mailbox.clone(), self.clone())));
            BEGAN.set(Instant::now());
            // Whoever waits for a job that has panicked would wait for ever.
            if catch_unwind(AssertUnwindSafe(job)).is_err() {
                std::process::abort();
            }
            let mut state = self.state.lock();
            CURRENT.set(None);
            state.queue.advance(self.started.elapsed());
            state.queue.end(turn);
            if state.stopped || state.sleepers.len() >= self.threads + SPARE_THREADS {
                mailbox.send(Command::Continue);
            } else {
                state.sleepers.push(mailbox.clone());
            }
            self.dispatch(state);
            times.report(&self.meter);
        }
    }
}

impl Mailbox {
    fn send(&self, command: Command) {
        *self.command.lock() = Some(command);
        self.ready.notify_one();
    }

    fn wait(&self) -> Command {
        let mut command = self.command.lock();
        self.ready.wait_while(&mut command, |command| command.is_none());
        command.take().expect("a command has been sent")
    }
}

/// Lets the threads that answer peers go first, so that a busy worker is not taken for dead.
fn lower_priority() {
    // Only on Linux does a thread have a niceness of its own. It begins with that of the thread that started it.
    if cfg!(target_os = "linux") {
        // SAFETY: the calls take no pointer, and a failure changes nothing.
        unsafe {
            let main = libc::getpriority(libc::PRIO_PROCESS, libc::getpid() as libc::id_t);
            libc::setpriority(libc::PRIO_PROCESS, 0, main + 5);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn every_thread_takes_a_job() {
        let pool = Pool::start(4);
        let (barrier, (done, finished)) = (Arc::new(Barrier::new(4)), mpsc::channel());
        for _ in 0..200 {
            for rank in 0..4 {
                let (barrier, done) = (barrier.clone(), done.clone());
                pool.push(
                    Turn { analyst: 1, run: 1, workers: 1, is_fleet_wide: false, backlog: None, rank },
                    Box::new(move || done.send(barrier.wait()).unwrap()),
                );
            }
            assert_eq!(finished.iter().take(4).count(), 4);
        }
    }

    #[test]
    fn a_brief_job_does_not_wait_for_one_that_cannot_give_way() {
        let pool = Pool::start(1);
        let ((stop, stopped), (done, finished)) = (mpsc::channel(), mpsc::channel());
        let turn = |analyst, backlog| Turn { analyst, run: 1, workers: 1, is_fleet_wide: false, backlog, rank: 0 };
        pool.push(turn(1, Some(Duration::from_secs(1))), Box::new(move || done.send(stopped.recv()).unwrap()));
        pool.push(turn(2, None), Box::new(move || stop.send(()).unwrap()));
        finished.recv().unwrap().unwrap();
    }

    #[test]
    fn a_job_that_waits_leaves_its_thread_to_its_own_runs_next() {
        let pool = Pool::start(1);
        let ((answer, answered), (done, finished)) = (mpsc::channel(), mpsc::channel());
        let turn = Turn {
            analyst: 1,
            run: 1,
            workers: 1,
            is_fleet_wide: false,
            backlog: Some(Duration::from_secs(1)),
            rank: 0,
        };
        pool.push(turn, Box::new(move || done.send(while_others_compute(|| answered.recv())).unwrap()));
        pool.push(turn, Box::new(move || answer.send(()).unwrap()));
        finished.recv().unwrap().unwrap();
    }

    #[test]
    fn an_endless_job_gives_way_and_then_goes_on() {
        let pool = Arc::new(Pool::start(1));
        let ((stop, stopped), (done, finished), inside) = (mpsc::channel(), mpsc::channel(), pool.clone());
        let endless = move || {
            while stopped.try_recv().is_err() {
                inside.give_way();
            }
            done.send(()).unwrap();
        };
        pool.push(
            Turn { analyst: 1, run: 1, workers: 1, is_fleet_wide: false, backlog: None, rank: 0 },
            Box::new(endless),
        );
        pool.push(
            Turn { analyst: 2, run: 2, workers: 1, is_fleet_wide: false, backlog: None, rank: 0 },
            Box::new(move || stop.send(()).unwrap()),
        );
        finished.recv().unwrap();
    }
}
