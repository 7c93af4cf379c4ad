//! A listening port that a flood can neither swell nor fill.
//!
//! Every connection has a [`Slot`]. Those that have not signed in share one small pool, and those that have share
//! another, so the first kind can never displace the second. A full pool does not turn newcomers away, since idle
//! sockets could then lock everyone out. It closes the oldest connection of whoever has the most (`pool.rs`).

pub mod owner;
mod pool;

use std::{
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use self::pool::{Entry, Pool};

/// The most connections that have not signed in. Each can hold about 100 kB of TLS and HTTP buffers.
const MAX_ANONYMOUS: usize = 512;
/// Two workers have up to six sockets between them.
const EXPECTED_FILES: i32 = 8192;
/// How soon a full pool is looked at again.
const RETRY: Duration = Duration::from_millis(10);
/// Only so many refused connections are logged in each period.
const WARNINGS: (u32, Duration) = (10, Duration::from_secs(10));

/// The limits in which ports differ.
#[derive(Clone, Copy)]
pub struct PortLimits {
    /// The most connections that have signed in.
    pub signed_in: usize,
    /// The most that unfinished requests may hold, in each of the two pools.
    pub unfinished_bytes: usize,
}

/// A connection's place in its port's pools. Dropping it frees the place.
pub struct Slot {
    pools: Arc<Mutex<Pools>>,
    number: u64,
    caller: SocketAddr,
    evicted: CancellationToken,
}

struct Pools {
    limits: PortLimits,
    anonymous: Pool,
    signed_in: Pool,
    /// How many warnings there have been, and since when.
    warnings: (u32, Instant),
}

/// Runs `serve` for each connection that [may come in](owner), in a task that ends if the connection is evicted. It never returns.
pub async fn accept_all<F>(
    listener: TcpListener,
    limits: PortLimits,
    serve: impl Fn(TcpStream, Slot) -> F + Send + Sync + 'static,
) where
    F: Future<Output = ()> + Send + 'static,
{
    raise_open_file_limit();
    let serve = Arc::new(serve);
    let (anonymous, signed_in) = Default::default();
    let pools = Arc::new(Mutex::new(Pools { limits, anonymous, signed_in, warnings: (0, Instant::now()) }));
    for number in 0.. {
        let (mut stream, caller) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                if pools.lock().may_warn() {
                    tracing::warn!("cannot accept a connection: {error}");
                }
                sleep(5 * RETRY).await;
                continue;
            }
        };
        // Meanwhile further callers wait in the kernel's backlog, which costs this process nothing.
        while !pools.lock().anonymous.make_room_after_grace(MAX_ANONYMOUS, Instant::now()) {
            sleep(RETRY).await;
        }
        let evicted = CancellationToken::new();
        let holder = caller.ip().to_string().into();
        let entry = Entry { holder, since: Instant::now(), bytes: 0, evicted: evicted.clone() };
        pools.lock().anonymous.insert(number, entry);
        let (serve, slot) = (serve.clone(), Slot { pools: pools.clone(), number, caller, evicted: evicted.clone() });
        let work = async move {
            match owner::check_caller(&mut stream).await {
                Ok(()) => serve(stream, slot).await,
                Err(error) => slot.report(&error),
            }
        };
        tokio::spawn(evicted.run_until_cancelled_owned(work));
    }
}

/// Sends a last `answer`, whatever has been asked.
pub(crate) async fn turn_away(stream: &mut TcpStream, answer: &[u8]) -> io::Result<()> {
    stream.write_all(answer).await?;
    stream.shutdown().await?;
    // Closing with bytes unread would send a reset, which can overtake the answer.
    let _ = timeout(Duration::from_secs(2), tokio::io::copy(stream, &mut tokio::io::sink())).await;
    Ok(())
}

impl Slot {
    /// The other end.
    pub fn caller(&self) -> SocketAddr {
        self.caller
    }

    /// Returns when the connection must be closed, to make room for another.
    pub async fn evicted(&self) {
        self.evicted.cancelled().await;
    }

    /// Has the connection closed.
    pub fn evict(&self) {
        self.evicted.cancel();
    }

    /// Counts the connection as `name`'s from now on, and as just used.
    pub fn sign_in(&self, name: &str) {
        let pools = &mut *self.pools.lock();
        if let Some(entry) = pools.remove(self.number) {
            pools.signed_in.make_room(pools.limits.signed_in);
            pools.signed_in.insert(self.number, Entry { holder: name.into(), since: Instant::now(), ..entry });
        }
    }

    /// Notes how much the connection holds of a request that is not whole yet. This may evict it, or others.
    pub fn hold(&self, bytes: usize) {
        let Pools { limits, anonymous, signed_in, .. } = &mut *self.pools.lock();
        for pool in [anonymous, signed_in] {
            pool.hold(self.number, bytes, limits.unfinished_bytes);
        }
    }

    /// Logs a failed handshake, if it failed for a reason that an operator could fix, and not too many have.
    pub fn report(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData && self.pools.lock().may_warn() {
            tracing::warn!(caller = %self.caller, "refused a connection: {error}");
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.pools.lock().remove(self.number);
    }
}

impl Pools {
    fn remove(&mut self, number: u64) -> Option<Entry> {
        self.anonymous.remove(number).or_else(|| self.signed_in.remove(number))
    }

    fn may_warn(&mut self) -> bool {
        if self.warnings.1.elapsed() > WARNINGS.1 {
            self.warnings = (0, Instant::now());
        }
        self.warnings.0 = self.warnings.0.saturating_add(1);
        self.warnings.0 <= WARNINGS.0
    }
}

/// Call it before the process has a second thread. From then on, whenever Linux doubles the table of open files, the thread that opens
/// one stands still until every processor has been heard from. That takes tens of milliseconds.
pub fn make_room_for_sockets() {
    raise_open_file_limit();
    // SAFETY: no memory is involved, and only the copy is closed. The table never shrinks.
    unsafe { libc::close(libc::fcntl(libc::STDERR_FILENO, libc::F_DUPFD, EXPECTED_FILES - 1)) };
}

/// A shell's usual allowance of 1,024 files is less than the connections of a large cluster.
fn raise_open_file_limit() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both calls get a pointer to a live `rlimit`.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) == 0 {
            limit.rlim_cur = limit.rlim_max;
            libc::setrlimit(libc::RLIMIT_NOFILE, &limit);
        }
    }
}
