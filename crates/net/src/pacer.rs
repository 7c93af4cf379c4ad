//! Bounds the bulk bytes that one node has in the network, over all its links together.
//!
//! TCP paces each connection by itself, and lets each begin with ten packets. In an all-to-all exchange hundreds of
//! connections begin at once, which fills every queue on the way, and signs of life wait in those queues too. So links
//! take turns here. All nodes do, and each spreads its turns over all receivers, so none of those is flooded either.
//!
//! The earliest deadline goes first. A long run's messages get later ones, so a short run's pass them, but not for ever.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

/// For each compute thread. It fills a path of 30 ms at 70 MB/s, which is more than a thread makes of rows.
const BYTES_PER_THREAD: isize = 2 << 20;

/// A message is due so much later for each doubling of its run's backlog, counted in seconds, and at most for so many.
const DELAY_PER_DOUBLING: Duration = Duration::from_millis(200);
const MOST_DOUBLINGS: u32 = 12;

/// When a message is due that is sent now, by a run with this backlog.
pub(crate) fn deadline(backlog: Duration) -> Instant {
    Instant::now() + DELAY_PER_DOUBLING * backlog.as_secs().saturating_add(1).ilog2().min(MOST_DOUBLINGS)
}

pub(crate) struct Pacer {
    budget_bytes: isize,
    state: Mutex<State>,
}

struct State {
    /// The last turn may take more than is left.
    free_bytes: isize,
    /// The links that want a turn, by their deadlines and then in the order of their coming.
    queue: BTreeMap<(Instant, u64), Arc<Notify>>,
    arrivals: u64,
}

impl State {
    fn wake_first(&self) {
        self.queue.values().next().filter(|_| self.free_bytes > 0).into_iter().for_each(|first| first.notify_one());
    }
}

/// A link's place in the queue, until this is dropped.
struct Ticket<'a>(&'a Pacer, (Instant, u64));

/// Bytes that count as being in the network, until this is dropped.
pub(crate) struct Permit {
    pacer: Arc<Pacer>,
    bytes: isize,
}

impl Pacer {
    pub fn new(threads: usize) -> Arc<Self> {
        let budget_bytes = BYTES_PER_THREAD * threads as isize;
        let state = Mutex::new(State { free_bytes: budget_bytes, queue: BTreeMap::new(), arrivals: 0 });
        Arc::new(Self { budget_bytes, state })
    }

    /// Waits for a turn, which lasts until the result is dropped.
    pub async fn turn(&self, deadline: Instant) -> impl Sized {
        let called = Arc::new(Notify::new());
        let ticket = {
            let state = &mut *self.state.lock();
            state.arrivals += 1;
            state.queue.insert((deadline, state.arrivals), called.clone());
            Ticket(self, (deadline, state.arrivals))
        };
        let is_due = |state: &State| state.free_bytes > 0 && state.queue.keys().next() == Some(&ticket.1);
        while !is_due(&self.state.lock()) {
            called.notified().await;
        }
        ticket
    }

    /// Counts what is sent in a turn.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Permit {
        self.state.lock().free_bytes -= bytes as isize;
        Permit { pacer: self.clone(), bytes: bytes as isize }
    }

    /// Whether it is worth a packet to have bytes acknowledged at once.
    pub fn is_running_short(&self) -> bool {
        self.state.lock().free_bytes < self.budget_bytes / 2
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.queue.remove(&self.1);
        state.wake_first();
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.pacer.state.lock();
        state.free_bytes += self.bytes;
        state.wake_first();
    }
}
