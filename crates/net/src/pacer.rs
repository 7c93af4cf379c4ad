//! Bounds the bulk bytes that one node has in the network, over all its links together.
//!
//! TCP paces each connection by itself, and lets each begin with ten packets. In an all-to-all exchange hundreds of
//! connections begin at once, which fills every queue on the way, and signs of life wait in those queues too. So links
//! take turns here. All nodes do, and each spreads its turns over all receivers, so none of those is flooded either.

use std::sync::Arc;

use baton_host::Shared;

/// For each compute thread. It fills a path of 30 ms at 70 MB/s, which is more than a thread makes of rows.
const BYTES_PER_THREAD: isize = 2 << 20;

pub(crate) struct Pacer {
    budget_bytes: isize,
    /// The last turn may take more than is left.
    free_bytes: Shared<isize>,
    /// The links that wait, in the order of their coming.
    queue: tokio::sync::Mutex<()>,
}

/// Bytes that count as being in the network, until this is dropped.
pub(crate) struct Permit {
    pacer: Arc<Pacer>,
    bytes: isize,
}

impl Pacer {
    pub fn new(threads: usize) -> Arc<Self> {
        let budget_bytes = BYTES_PER_THREAD * threads as isize;
        Arc::new(Self { budget_bytes, free_bytes: Shared::new(budget_bytes), queue: Default::default() })
    }

    /// Waits for a turn, which lasts until the result is dropped.
    pub async fn turn(&self) -> impl Sized {
        let turn = self.queue.lock().await;
        self.free_bytes.until(|&free_bytes| free_bytes > 0).await;
        turn
    }

    /// Counts what is sent in a turn.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Permit {
        self.free_bytes.update(|free_bytes| *free_bytes -= bytes as isize);
        Permit { pacer: self.clone(), bytes: bytes as isize }
    }

    /// Whether it is worth a packet to have bytes acknowledged at once.
    pub fn is_running_short(&self) -> bool {
        self.free_bytes.peek(|&free_bytes| free_bytes < self.budget_bytes / 2)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.pacer.free_bytes.update(|free_bytes| *free_bytes += self.bytes);
    }
}
