//! The host of a real process.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use baton_security::Credentials;
use futures::{FutureExt, future::BoxFuture};
use tokio::{net::TcpListener, runtime::Handle, sync::mpsc};

use crate::{
    Host, Pulse, Runtime, Slot, Socket, Turn, build_id, crash, disk::Folder, idle, pool::Pool, resident, tcp::Tcp,
    watched,
};

/// The speed probe sorts this many numbers.
const SPEED_PROBE_NUMBERS: u32 = 12_000;

impl Host {
    /// This machine, with tasks on the current tokio runtime, files in `dir` and `threads` compute threads.
    ///
    /// One port serves nodes and clients. A connection that begins with [`PEER_BYTE`](crate::PEER_BYTE) comes out of
    /// [`Network::accept`](crate::Network::accept), and any other out of the receiver, with nothing read from either.
    /// With `credentials` all connections are TLS, and only machines of the fleet count as nodes.
    /// Fails if another process is using `dir`.
    pub fn real(
        dir: &Path,
        listener: TcpListener,
        threads: usize,
        credentials: Option<Arc<Credentials>>,
    ) -> io::Result<(Host, mpsc::Receiver<(Socket, Slot)>)> {
        let disk = Folder::open(dir)?;
        let runtime = Arc::new(Threads { tasks: Handle::current(), pool: Pool::start(threads.max(1)) });
        let cipher = credentials.as_deref().map(Credentials::cipher).unwrap_or_default();
        let (network, clients) = Tcp::start(listener, credentials);
        let disk = watched(Arc::new(disk), runtime.clone());
        Ok((Host { disk, runtime, network: Arc::new(network), cipher }, clients))
    }
}

struct Threads {
    tasks: Handle,
    pool: Pool,
}

impl Runtime for Threads {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        // Tokio would swallow a panic. A node that lacks a task yet answers its peers is worse than a dead one.
        self.tasks
            .spawn(AssertUnwindSafe(task).catch_unwind().map(|end| end.unwrap_or_else(|_| std::process::abort())));
    }

    fn compute(&self, turn: Turn, job: Box<dyn FnOnce() + Send>) {
        self.pool.push(turn, job);
    }

    fn compute_when_idle(&self, job: Box<dyn FnOnce() + Send>) {
        idle::spawn(job);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.tasks.spawn_blocking(|| catch_unwind(AssertUnwindSafe(job)).unwrap_or_else(|_| std::process::abort()));
    }

    fn build_id(&self) -> u128 {
        build_id::build_id()
    }

    fn give_way(&self) {
        self.pool.give_way();
    }

    fn has_waiting_jobs(&self) -> bool {
        self.pool.has_waiting_jobs()
    }

    fn job_time(&self) -> Duration {
        Pool::job_time()
    }

    fn is_at_work(&self, tag: u64) -> bool {
        crash::all_tags().contains(&tag)
    }

    fn speed_probe(&self) -> Duration {
        let began = std::time::Instant::now();
        let mut numbers =
            Vec::from_iter((0..std::hint::black_box(SPEED_PROBE_NUMBERS)).map(|n| (n * n).wrapping_mul(0x9E37_79B9)));
        numbers.sort_unstable();
        std::hint::black_box(numbers);
        began.elapsed()
    }

    fn pulse(&self) -> Pulse {
        self.pool.pulse()
    }

    fn threads(&self) -> usize {
        self.pool.threads()
    }

    fn resident_bytes(&self) -> Option<u64> {
        resident::resident_bytes()
    }

    fn release_program(&self) {
        resident::release_program();
    }

    #[cfg(target_os = "linux")]
    fn split_huge_pages(&self) {
        resident::split_huge_pages();
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn wall_clock(&self) -> SystemTime {
        SystemTime::now()
    }
}
