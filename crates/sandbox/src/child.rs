//! The inside of a sandbox. Its standard input is the socket to its parent.

use std::{
    io,
    mem::ManuallyDrop,
    os::{fd::FromRawFd, unix::net::UnixStream},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use crate::{Task, catch_panic, frame, meter};

/// The only argument of a program that is started as a sandbox.
pub(crate) const ARGUMENT: &str = "--sandbox";
/// As much as a worker's compute threads have. Pages that are never touched cost nothing.
const STACK_BYTES: usize = 64 << 20;

static IS_AVAILABLE: AtomicBool = AtomicBool::new(false);
/// The current job's limit of time, in microseconds. Zero is none.
static TIME_LIMIT: AtomicU64 = AtomicU64::new(0);

/// The first call of `main`. If this process was started as a sandbox, it serves the `tasks` and never returns.
pub fn init(tasks: &'static [Task]) {
    if std::env::args_os().nth(1).is_none_or(|argument| argument != ARGUMENT) {
        return IS_AVAILABLE.store(true, Relaxed);
    }
    confine();
    // Nobody would read the report of a panic, and its backtrace would count against the job's limits.
    std::panic::set_hook(Box::new(|_| {}));
    let serving = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(|| while serve(tasks).is_ok() {});
    _ = serving.map(|thread| thread.join());
    std::process::exit(0)
}

/// Whether this process can start sandboxes. One that has not called [`init`] cannot: a unit test, or the simulator.
/// Nor can a sandbox.
pub fn is_available() -> bool {
    IS_AVAILABLE.load(Relaxed)
}

/// Called by a task in a sandbox: sends an [`Event::Question`](crate::Event::Question), and waits for its answer.
pub fn ask(question: &[u8]) -> Vec<u8> {
    assert!(meter::is_in_job(), "only a task in a sandbox has a parent to ask");
    let answer =
        frame::write(&mut *socket(), frame::QUESTION, [0; 2], question).and_then(|()| frame::read(&mut *socket()));
    set_timer(TIME_LIMIT.load(Relaxed));
    answer.map_or_else(|_| std::process::exit(0), |answer| answer.body)
}

/// Called by a task: says what it is working on, in case that is what stops it. See
/// [`call_with_progress`](crate::call_with_progress). Outside a sandbox it does nothing.
pub fn report_progress(progress: &[u8]) {
    if meter::is_in_job() {
        _ = frame::write(&mut *socket(), frame::PROGRESS, [0; 2], progress);
    }
}

/// One job. An error means that the parent has gone.
fn serve(tasks: &[Task]) -> io::Result<()> {
    let start = frame::read(&mut *socket())?;
    let ([memory_bytes, time_limit], began) = (start.numbers, processor_microseconds());
    meter::begin_job(memory_bytes as usize);
    let request = frame::read(&mut *socket())?.body;
    TIME_LIMIT.store(time_limit, Relaxed);
    set_timer(time_limit);
    let reply = catch_panic(|| {
        let task = tasks.iter().find(|task| task.name.as_bytes() == start.body).expect("`init` is given every task");
        (task.run)(request)
    });
    set_timer(0);
    let taken = [meter::end_job() as u64, processor_microseconds() - began];
    match reply {
        Ok(reply) => frame::write(&mut *socket(), frame::DONE, taken, &reply),
        Err(message) => frame::write(&mut *socket(), frame::PANIC, taken, message.as_bytes()),
    }
}

fn socket() -> ManuallyDrop<UnixStream> {
    // SAFETY: the standard input stays open for as long as the process lives, and is never closed through this.
    ManuallyDrop::new(unsafe { UnixStream::from_raw_fd(libc::STDIN_FILENO) })
}

/// After so much processor time `SIGPROF` ends the process. Zero stops the timer.
fn set_timer(microseconds: u64) {
    let it_value = libc::timeval { tv_sec: (microseconds / 1_000_000) as _, tv_usec: (microseconds % 1_000_000) as _ };
    let timer = libc::itimerval { it_interval: libc::timeval { tv_sec: 0, tv_usec: 0 }, it_value };
    // SAFETY: the first pointer is to a live value, and the second may be null.
    unsafe { libc::setitimer(libc::ITIMER_PROF, &timer, std::ptr::null_mut()) };
}

fn processor_microseconds() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live value.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// Makes sure that this process does its parent no harm. Each step may fail without changing any result.
fn confine() {
    // SAFETY: the pointers are to live values, and nothing in this process uses the descriptors that are closed.
    unsafe {
        // A core file would hold claim data.
        libc::setrlimit(libc::RLIMIT_CORE, &libc::rlimit { rlim_cur: 0, rlim_max: 0 });
        // That may be sent to the whole group, and the parent still has work to finish.
        libc::signal(libc::SIGTERM, libc::SIG_IGN);
        // The parent's threads that answer its peers go first.
        let parent = libc::getpriority(libc::PRIO_PROCESS, libc::getppid() as libc::id_t);
        libc::setpriority(libc::PRIO_PROCESS, 0, parent + 5);
        #[cfg(target_os = "linux")]
        {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as libc::c_ulong);
            libc::prctl(libc::PR_SET_NAME, c"baton-sandbox".as_ptr());
            // The parent may have inherited a listening socket, which must close when the parent dies.
            libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0);
        }
    }
    // If the machine runs out of memory, the kernel kills this process and not its parent.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
}
