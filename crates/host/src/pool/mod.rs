//! The compute threads.

mod queue;

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread,
    time::Instant,
};

use parking_lot::{Condvar, Mutex, MutexGuard};

use self::queue::FairQueue;
use crate::Turn;

/// Planning and evaluation recurse over expressions. Pages that are never touched cost nothing.
const STACK_BYTES: usize = 64 << 20;

type Job = Box<dyn FnOnce() + Send>;

/// The threads end when this is dropped.
pub(crate) struct Pool {
    shared: Arc<Shared>,
}

struct Shared {
    state: Mutex<State>,
    /// One for each thread, so that a chosen thread can be woken.
    alarms: Vec<Condvar>,
    started: Instant,
}

struct State {
    queue: FairQueue<Job>,
    /// The threads that sleep. The last to fall asleep is woken first, as its caches are the warmest.
    sleepers: Vec<usize>,
    stopped: bool,
}

impl Pool {
    pub fn start(threads: usize) -> io::Result<Pool> {
        let state = Mutex::new(State { queue: FairQueue::new(), sleepers: Vec::new(), stopped: false });
        let alarms = (0..threads).map(|_| Condvar::new()).collect();
        let pool = Pool { shared: Arc::new(Shared { state, alarms, started: Instant::now() }) };
        for index in 0..threads {
            let shared = pool.shared.clone();
            thread::Builder::new().name("compute".into()).stack_size(STACK_BYTES).spawn(move || shared.work(index))?;
        }
        Ok(pool)
    }

    pub fn threads(&self) -> usize {
        self.shared.alarms.len()
    }

    pub fn push(&self, turn: Turn, job: Job) {
        let mut state = self.shared.state.lock();
        state.queue.push(turn, job);
        let sleeper = state.sleepers.pop();
        drop(state);
        if let Some(index) = sleeper {
            self.shared.alarms[index].notify_one();
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.state.lock().stopped = true;
        for alarm in &self.shared.alarms {
            alarm.notify_one();
        }
    }
}

impl Shared {
    fn work(&self, index: usize) {
        lower_priority();
        let mut state = self.state.lock();
        while !state.stopped {
            let Some((owner, job)) = state.queue.begin(self.started.elapsed()) else {
                state.sleepers.push(index);
                self.alarms[index].wait(&mut state);
                continue;
            };
            // Whoever waits for a job that has panicked would wait for ever.
            if MutexGuard::unlocked(&mut state, || catch_unwind(AssertUnwindSafe(job))).is_err() {
                std::process::abort();
            }
            state.queue.end(owner, self.started.elapsed());
        }
    }
}

/// Lets the threads that answer peers go first, so that a busy worker is not taken for dead.
fn lower_priority() {
    // Only on Linux does a thread have a niceness of its own.
    if cfg!(target_os = "linux") {
        // SAFETY: the call takes no pointer, and a failure changes nothing.
        unsafe { libc::nice(5) };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn every_thread_takes_a_job() {
        let pool = Pool::start(4).unwrap();
        let (barrier, (done, finished)) = (Arc::new(Barrier::new(4)), mpsc::channel());
        for _ in 0..200 {
            for rank in 0..4 {
                let (barrier, done) = (barrier.clone(), done.clone());
                pool.push(Turn { owner: 1, rank }, Box::new(move || done.send(barrier.wait()).unwrap()));
            }
            assert_eq!(finished.iter().take(4).count(), 4);
        }
    }
}
