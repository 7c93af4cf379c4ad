//! Keeps a mount that hangs from holding up the threads that touch it.
//!
//! A system call on such a mount cannot be interrupted. So it is made on a helper thread, which is abandoned if the call
//! takes too long, and the caller gets a transient error. A circuit breaker then refuses further calls below that data
//! root at once. The limit decides only where a read is tried: it never fails a run.
//!
//! Waking a helper costs more than most system calls. So calls may be nested: the inner ones are made on the helper of the
//! outer one, and each of them starts the time limit afresh.

use std::{
    cell::{OnceCell, RefCell},
    collections::BTreeMap,
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use baton_host::crash;
use parking_lot::Mutex;

use crate::{InputError, error::Result};

/// Waiting is counted in ticks, so that a process that was paused does not blame its mount.
const TICK: Duration = Duration::from_millis(500);
const TIMEOUT_TICKS: u32 = 20;
/// A call gets one more tick for so many bytes that it reads.
const BYTES_PER_TICK: u64 = 1 << 20;
/// If the abandoned calls return after all, the mount may only be slow. Its timeout then doubles, so many times at
/// most.
const MOST_DOUBLINGS: u32 = 5;
/// A call that is stuck may stay so after the folder has been mounted anew. So a short trial call is made this often.
const TRIAL_GAP: Duration = Duration::from_secs(30);
const TRIAL_TICKS: u32 = 2;
/// With so many abandoned threads, no call is made until one returns.
const MOST_STUCK: usize = 1024;
const MOST_ROOTS: usize = 2 * MOST_STUCK;

static IS_WATCHED: AtomicBool = AtomicBool::new(false);
static BREAKERS: Mutex<BTreeMap<PathBuf, Breaker>> = Mutex::new(BTreeMap::new());

thread_local! {
    /// This thread's helper, which ends when this is dropped.
    static HELPER: RefCell<Option<Helper>> = const { RefCell::new(None) };
    /// Set if this thread is a helper. See [`Helper::ticks_left`].
    static OWN_TICKS_LEFT: OnceCell<Arc<AtomicU32>> = const { OnceCell::new() };
}

struct Helper {
    jobs: mpsc::Sender<Job>,
    /// Until it is abandoned. Its caller counts this down.
    ticks_left: Arc<AtomicU32>,
}

type Job = Box<dyn FnOnce() + Send>;

/// Of a data root below which a call has been abandoned.
struct Breaker {
    stuck_calls: usize,
    doublings: u32,
    next_trial: Instant,
}

/// From now on, this process gives up on a mount that hangs. The simulator does without, as it has no real time.
pub fn watch_mounts() {
    IS_WATCHED.store(true, Relaxed);
}

/// Whether the machines and their mounts are those of the simulator.
pub(super) fn are_simulated() -> bool {
    !IS_WATCHED.load(Relaxed)
}

/// Does `work`, which reads about `bytes` at `path` in `root`, unless the mount hangs.
pub(crate) fn call<T: Send + 'static>(
    root: &Path,
    path: &str,
    bytes: u64,
    work: impl FnOnce(&Path, &str) -> Result<T> + Send + 'static,
) -> Result<T> {
    if !IS_WATCHED.load(Relaxed) {
        return work(root, path);
    }
    let hangs = || InputError::unsettled(path, format!("{} does not answer; does its mount hang?", root.display()));
    let ticks = time_limit(root, bytes).ok_or_else(hangs)?;
    if OWN_TICKS_LEFT.with(|own| own.get().map(|ticks_left| ticks_left.store(ticks, Relaxed))).is_some() {
        return work(root, path);
    }
    // Without a buffer, the result is either received or known to have come too late.
    let ((sender, receiver), own_root, own_path) = (mpsc::sync_channel(0), root.to_owned(), path.to_owned());
    let (tag, payer) = (crash::current_tag(), baton_sandbox::Payer::current());
    let job = move || {
        if sender.send(crash::attribute(tag, || payer.charge(|| work(&own_root, &own_path)))).is_err() {
            note_return(&own_root);
        }
    };
    let helper = HELPER.take().map_or_else(start_helper, Ok).map_err(|error| InputError::unsettled(path, error))?;
    helper.ticks_left.store(ticks, Relaxed);
    helper.jobs.send(Box::new(job)).expect("a helper lives as long as its sender");
    loop {
        match receiver.recv_timeout(TICK) {
            Ok(result) => {
                HELPER.set(Some(helper));
                return result;
            }
            Err(RecvTimeoutError::Timeout) if helper.ticks_left.fetch_sub(1, Relaxed) <= 1 => break,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => panic!("a look at {path} has panicked"),
        }
    }
    note_stuck(root);
    Err(hangs())
}

/// So many bytes of an open file, or `None` if it ends before them.
pub(crate) fn read(
    root: &Path,
    path: &str,
    file: &Arc<fs::File>,
    offset: u64,
    bytes: usize,
) -> Result<Option<Vec<u8>>> {
    let mut buffer = read_cached(file, bytes, offset);
    let done = buffer.len();
    if done == bytes {
        return Ok(Some(buffer));
    }
    buffer.resize(bytes, 0);
    let file = file.clone();
    call(root, path, bytes as u64, move |_, path| match file.read_exact_at(&mut buffer[done..], offset + done as u64) {
        Ok(()) => Ok(Some(buffer)),
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        Err(error) => Err(InputError::io(path, error)),
    })
}

/// Reads as much as the system can give without waiting, which needs no helper.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn read_cached(file: &fs::File, bytes: usize, offset: u64) -> Vec<u8> {
    use std::os::fd::AsRawFd;
    let mut buffer = Vec::<u8>::with_capacity(bytes);
    let into = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: bytes };
    // SAFETY: the descriptor is open, `into` describes the buffer's room, and the call has filled as much as it says.
    unsafe {
        let read = libc::preadv2(file.as_raw_fd(), &into, 1, offset as libc::off_t, libc::RWF_NOWAIT);
        buffer.set_len(read.max(0) as usize);
    }
    buffer
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn read_cached(_: &fs::File, _: usize, _: u64) -> Vec<u8> {
    Vec::new()
}

fn start_helper() -> io::Result<Helper> {
    let ((jobs, received), ticks_left) = (mpsc::channel::<Job>(), Arc::new(AtomicU32::new(0)));
    let own = ticks_left.clone();
    thread::Builder::new().name("mount".into()).spawn(move || {
        OWN_TICKS_LEFT.with(|cell| cell.set(own)).expect("the thread is new");
        received.into_iter().for_each(|job| job());
    })?;
    Ok(Helper { jobs, ticks_left })
}

/// For how many ticks to wait for a call, if it may be made.
fn time_limit(root: &Path, bytes: u64) -> Option<u32> {
    let (breakers, for_bytes) = (BREAKERS.lock(), (bytes / BYTES_PER_TICK) as u32);
    if breakers.values().map(|breaker| breaker.stuck_calls).sum::<usize>() >= MOST_STUCK {
        return None;
    }
    match breakers.get(root) {
        None => Some(TIMEOUT_TICKS + for_bytes),
        Some(Breaker { stuck_calls: 0, doublings, .. }) => Some((TIMEOUT_TICKS + for_bytes) << doublings),
        Some(breaker) => (Instant::now() >= breaker.next_trial).then_some(TRIAL_TICKS + for_bytes),
    }
}

fn note_stuck(root: &Path) {
    let (mut breakers, next_trial) = (BREAKERS.lock(), Instant::now() + TRIAL_GAP);
    if breakers.len() >= MOST_ROOTS {
        breakers.retain(|_, breaker| breaker.stuck_calls > 0);
    }
    let breaker = breakers.entry(root.into()).or_insert(Breaker { stuck_calls: 0, doublings: 0, next_trial });
    (breaker.stuck_calls, breaker.next_trial) = (breaker.stuck_calls + 1, next_trial);
}

fn note_return(root: &Path) {
    let mut breakers = BREAKERS.lock();
    let breaker = breakers.get_mut(root).expect("a call is noted before it is abandoned");
    breaker.stuck_calls -= 1;
    breaker.doublings = MOST_DOUBLINGS.min(breaker.doublings + u32::from(breaker.stuck_calls == 0));
}
