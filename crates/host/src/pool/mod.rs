//! The compute threads.
//!
//! Only so many jobs run at once. One that gives way keeps its thread, asleep, and another thread takes its place.
//! Some jobs cannot give way for a second or more, so a brief one begins beside them, and they stop when they can.

mod queue;

use std::{
    cell::{Cell, RefCell},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};

use self::queue::FairQueue;
use crate::{STACK_BYTES, Turn};

/// So many threads are kept beyond those that may run, for when jobs give way.
const SPARE_THREADS: usize = 4;
/// A thread without a job ends after this, which frees its stack and what the allocator keeps for it.
const IDLE_TIME: Duration = Duration::from_secs(3);

type Job = Box<dyn FnOnce() + Send>;

thread_local! {
    /// The job that this thread is running.
    static CURRENT: RefCell<Option<(Turn, Arc<Mailbox>)>> = const { RefCell::new(None) };
    /// When that job would have begun, had it never given way.
    static BEGAN: Cell<Instant> = Cell::new(Instant::now());
}

/// The threads end when this is dropped.
pub(crate) struct Pool {
    shared: Arc<Shared>,
}

struct Shared {
    state: Mutex<State>,
    /// Whether a job is queued, or runs beside the others. Each asks often, and must not wait for the lock to hear a no.
    has_waiting: AtomicBool,
    threads: usize,
    started: Instant,
}

struct State {
    queue: FairQueue<Waiting>,
    running: usize,
    /// How many of those are brief.
    running_brief: usize,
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
        let state = Mutex::new(State {
            queue: FairQueue::new(),
            running: 0,
            running_brief: 0,
            sleepers: Vec::new(),
            stopped: false,
        });
        Pool { shared: Arc::new(Shared { state, has_waiting: false.into(), threads, started: Instant::now() }) }
    }

    pub fn threads(&self) -> usize {
        self.shared.threads
    }

    pub fn push(&self, turn: Turn, job: Job) {
        let mut state = self.shared.state.lock();
        let turn = state.queue.granted(turn, self.shared.threads, self.shared.started.elapsed());
        state.queue.push(turn, Waiting::New(job));
        self.shared.dispatch(state);
    }

    /// See [`Runtime::give_way`](crate::Runtime::give_way).
    pub fn give_way(&self) {
        let Some((turn, mailbox)) = CURRENT.with_borrow(Clone::clone) else { return };
        // It will ask again soon.
        let Some(mut state) = self.has_waiting_jobs().then(|| self.shared.state.try_lock()).flatten() else { return };
        let now = self.shared.started.elapsed();
        let granted = state.queue.granted(turn, self.shared.threads, now);
        let is_in_the_way = !turn.is_brief && state.running > self.shared.threads;
        if is_in_the_way || granted != turn || state.queue.is_outranked(turn, now) {
            state.end(turn, now);
            CURRENT.set(Some((granted, mailbox.clone())));
            // It goes ahead of its run's other jobs, so that no more of them are half done than there are threads.
            state.queue.push(Turn { rank: 0, ..granted }, Waiting::GaveWay(mailbox.clone()));
            self.shared.dispatch(state);
            let had = Self::job_time();
            mailbox.wait();
            BEGAN.set(Instant::now() - had);
        }
    }

    pub fn has_waiting_jobs(&self) -> bool {
        self.shared.has_waiting.load(Relaxed)
    }

    /// See [`Runtime::job_time`](crate::Runtime::job_time).
    pub fn job_time() -> Duration {
        BEGAN.get().elapsed()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let state = &mut *self.shared.state.lock();
        state.stopped = true;
        state.sleepers.drain(..).for_each(|sleeper| sleeper.send(Command::Continue));
    }
}

impl State {
    /// The next job, if there is room for it.
    fn begin(&mut self, threads: usize, now: Duration) -> Option<(Turn, Waiting)> {
        let kinds = [(true, self.running_brief), (false, self.running)].into_iter();
        let mut with_room = kinds.filter(|(_, running)| *running < threads);
        let (turn, waiting) = with_room.find_map(|(is_brief, _)| self.queue.begin(is_brief, now))?;
        self.running += 1;
        self.running_brief += usize::from(turn.is_brief);
        Some((turn, waiting))
    }

    fn end(&mut self, turn: Turn, now: Duration) {
        self.queue.end(turn, now);
        self.running -= 1;
        self.running_brief -= usize::from(turn.is_brief);
    }
}

impl Shared {
    /// Waking a thread is a system call, in which the caller may lose its processor. So the lock is given up first.
    fn dispatch(self: &Arc<Self>, mut state: MutexGuard<State>) {
        let mut commands = Vec::new();
        while let Some((turn, waiting)) = state.begin(self.threads, self.started.elapsed()) {
            commands.push(match waiting {
                Waiting::GaveWay(mailbox) => (Some(mailbox), Command::Continue),
                Waiting::New(job) => (state.sleepers.pop(), Command::Run(turn, job)),
            });
        }
        self.has_waiting.store(!state.queue.is_empty() || state.running > self.threads, Relaxed);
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
        while let Command::Run(turn, job) = self.sleep(mailbox) {
            CURRENT.set(Some((turn, mailbox.clone())));
            BEGAN.set(Instant::now());
            // Whoever waits for a job that has panicked would wait for ever.
            if catch_unwind(AssertUnwindSafe(job)).is_err() {
                std::process::abort();
            }
            let mut state = self.state.lock();
            let (turn, _) = CURRENT.take().expect("it was set");
            state.end(turn, self.started.elapsed());
            if state.stopped || state.sleepers.len() >= self.threads + SPARE_THREADS {
                mailbox.send(Command::Continue);
            } else {
                state.sleepers.push(mailbox.clone());
            }
            self.dispatch(state);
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
                    Turn { analyst: 1, run: 1, workers: 1, is_brief: false, rank },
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
        let turn = |analyst, is_brief| Turn { analyst, run: 1, workers: 1, is_brief, rank: 0 };
        pool.push(turn(1, false), Box::new(move || done.send(stopped.recv()).unwrap()));
        pool.push(turn(2, true), Box::new(move || stop.send(()).unwrap()));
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
        pool.push(Turn { analyst: 1, run: 1, workers: 1, is_brief: false, rank: 0 }, Box::new(endless));
        pool.push(
            Turn { analyst: 2, run: 2, workers: 1, is_brief: false, rank: 0 },
            Box::new(move || stop.send(()).unwrap()),
        );
        finished.recv().unwrap();
    }
}
