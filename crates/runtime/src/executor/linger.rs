//! Before the loop, lets the messages that go through gateways wait for each other, so that they leave in full packets.
//!
//! The answers to a fetch and the rows of a shuffle come to a gateway at different moments, so it would pass them on one by
//! one. Each then costs three writes, three wake-ups and a packet, while all workers have other rows to work on.
//!
//! Messages wait only while this worker is computing for the run, and never for long. So they wait for no other message,
//! and cannot be part of a deadlock. See journal/the-load-at-its-limit.md.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_host::Shared;
use baton_protocol::Rank;
use bytes::Bytes;
use tokio::time::{Instant, timeout};

use super::Executor;

/// So much for one link is worth a write by itself.
const ENOUGH_BYTES: usize = 256 << 10;
/// A request and its answer take six hops, as rows and their credit do. With waits of this part of the epoch's age, a short load loses little.
const AGE_DIVISOR: u32 = 64;
/// Six of these are less than the work on a fetch's window, or on the rows that a worker has credit for.
const LONGEST_WAIT: Duration = Duration::from_millis(32);

pub(super) struct Lingering {
    began: Instant,
    state: Shared<State>,
}

#[derive(Default)]
struct State {
    /// The jobs before the loop that are waiting or running.
    jobs: usize,
    by_hop: BTreeMap<Rank, Queue>,
}

#[derive(Default)]
struct Queue {
    /// Each with its stream, and in parts.
    messages: Vec<(u64, Vec<Bytes>)>,
    bytes: usize,
}

/// Counts a job until it is dropped.
pub(super) struct Job<'a>(&'a Lingering);

impl Lingering {
    pub fn new() -> Self {
        Self { began: Instant::now(), state: Shared::default() }
    }

    pub fn begin_job(&self) -> Job<'_> {
        self.state.update(|state| state.jobs += 1);
        Job(self)
    }

    fn is_at_rest(&self) -> bool {
        self.state.peek(|state| state.jobs == 0 && state.by_hop.is_empty())
    }

    /// `send` is called under the lock, here and in [`Self::release`], which keeps each hop's messages in order.
    fn add(&self, hop: Rank, stream: u64, parts: Vec<Bytes>, send: impl FnOnce(Rank, Queue)) {
        self.state.update(|state| {
            let mut queue = state.by_hop.remove(&hop).unwrap_or_default();
            queue.bytes += parts.iter().map(Bytes::len).sum::<usize>();
            queue.messages.push((stream, parts));
            match state.jobs > 0 && queue.bytes < ENOUGH_BYTES {
                true => _ = state.by_hop.insert(hop, queue),
                false => send(hop, queue),
            }
        });
    }

    /// Waits until there are messages and their time is up, and sends them all.
    async fn release(&self, mut send: impl FnMut(Rank, Queue)) {
        self.state.until(|state| !state.by_hop.is_empty()).await;
        let wait = (self.began.elapsed() / AGE_DIVISOR).min(LONGEST_WAIT);
        _ = timeout(wait, self.state.until(|state| state.jobs == 0)).await;
        self.state.update(|state| std::mem::take(&mut state.by_hop).into_iter().for_each(|(hop, all)| send(hop, all)));
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        self.0.state.update(|state| state.jobs -= 1);
    }
}

impl Executor {
    /// Puts a message on the link to `hop`, perhaps in a while.
    pub(super) fn send_unhurried(self: &Arc<Self>, hop: Rank, stream: u64, parts: Vec<Bytes>) {
        match self.lingering.as_ref().filter(|lingering| !lingering.is_at_rest()) {
            Some(lingering) => lingering.add(hop, stream, parts, |hop, queue| self.send_queue(hop, queue)),
            None => self.link(hop).send(stream, &parts),
        }
    }

    pub(super) async fn release_lingering(self: Arc<Self>) {
        while let Some(lingering) = &self.lingering {
            lingering.release(|hop, queue| self.send_queue(hop, queue)).await;
        }
    }

    fn send_queue(self: &Arc<Self>, hop: Rank, queue: Queue) {
        queue.messages.iter().for_each(|(stream, parts)| self.link(hop).send(*stream, parts));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn messages_keep_their_order_and_wait_only_while_few_and_while_a_job_runs_and_never_for_long() {
        let (lingering, writes) = (Lingering::new(), RefCell::new(Vec::new()));
        let send =
            |hop, all: Queue| writes.borrow_mut().push((hop, Vec::from_iter(all.messages.iter().map(|it| it.0))));
        let add = |hop, stream, bytes| lingering.add(hop, stream, vec![vec![0; bytes].into()], send);
        tokio::time::sleep(Duration::from_secs(60)).await;
        let began = Instant::now();

        add(1, 0, 10);
        let job = lingering.begin_job();
        [(1, 1, 10), (2, 2, 10), (1, 3, ENOUGH_BYTES), (2, 4, 10)].into_iter().for_each(|it| add(it.0, it.1, it.2));
        assert_eq!(writes.take(), [(1, vec![0]), (1, vec![1, 3])]);
        lingering.release(send).await;
        assert_eq!((writes.take(), began.elapsed()), (vec![(2, vec![2, 4])], LONGEST_WAIT));

        [(1, 5), (2, 6)].into_iter().for_each(|(hop, stream)| add(hop, stream, 10));
        drop(job);
        add(1, 7, 10);
        lingering.release(send).await;
        assert_eq!((writes.take(), began.elapsed()), (vec![(1, vec![5, 7]), (2, vec![6])], LONGEST_WAIT));
    }
}
