//! The outside of a sandbox: gives it a job, waits for it, and finds out why it has died.

use std::{
    io::{self, ErrorKind, Read, Write},
    os::unix::{net::UnixStream, process::ExitStatusExt},
    time::{Duration, Instant},
};

use crate::{
    Limits, Retries, Stop, Supervisor, Task, catch_panic, frame, is_available,
    meter::OUT_OF_MEMORY,
    pool::{self, Process},
    total::{self, Counted},
};

/// A sandbox whose job took more is not used again, so that the memory goes back to the system at once.
const MOST_KEPT_BYTES: u64 = 64 << 20;

/// What a job gave.
#[derive(Debug)]
pub struct Reply {
    /// What its task returned.
    pub bytes: Vec<u8>,
    /// What it took.
    pub processor_time: Duration,
}

/// What a job does next.
#[derive(Debug)]
pub enum Event {
    /// Its task has called [`ask`](crate::ask), and waits for [`Job::answer`].
    Question(Vec<u8>),
    /// Its task has returned.
    Done(Reply),
}

/// Does a task that asks no questions, and blocks until it is done. Where no sandbox [`is_available`], the task runs on
/// this thread and without limits.
pub fn call(task: Task, limits: Limits, request: &[u8]) -> Result<Reply, Stop> {
    call_with_progress(task, limits, request, &mut drop)
}

/// The same. It calls `progress` with whatever the task gives to [`report_progress`](crate::report_progress).
pub fn call_with_progress(
    task: Task,
    limits: Limits,
    request: &[u8],
    progress: &mut dyn FnMut(Vec<u8>),
) -> Result<Reply, Stop> {
    if !is_available() {
        let bytes = catch_panic(|| (task.run)(request.to_vec())).map_err(Stop::Crash)?;
        return Ok(Reply { bytes, processor_time: Duration::ZERO });
    }
    let mut retries = Retries::default();
    loop {
        match retries.start(task, limits, request).and_then(|mut job| job.wait_with_progress(progress)) {
            Ok(Event::Done(reply)) => return Ok(reply),
            Ok(Event::Question(_)) => panic!("the task `{}` needs a `Job`", task.name),
            Err(stop) => retries.wait_after(stop, limits.may_yield)?,
        }
    }
}

/// A task that is under way in a sandbox. Its methods block. Dropping it before its end kills the sandbox.
pub struct Job {
    /// It is dropped before the process. Both are `None` once the job is done.
    counted: Option<Counted>,
    process: Option<Process>,
    limits: Limits,
}

impl Job {
    /// Begins the task.
    pub fn start(task: Task, limits: Limits, request: &[u8]) -> Result<Self, Stop> {
        Self::start_ranked(task, limits, request, false)
    }

    /// The same. One that `goes_first` is spared by the common limit.
    pub(crate) fn start_ranked(task: Task, limits: Limits, request: &[u8], goes_first: bool) -> Result<Self, Stop> {
        if !is_available() {
            return Err(Stop::Unavailable("this program starts none".into()));
        }
        let process = pool::take().map_err(|error| Stop::Unavailable(error.to_string()))?;
        let mut job =
            Self { counted: Some(Counted::new(process.child.id(), goes_first)), process: Some(process), limits };
        if total::is_shared() {
            pool::wake_launcher();
        }
        let time = limits.processor_time.map_or(0, |time| (time.as_micros() as u64).max(1));
        job.talk(|socket| {
            frame::write(socket, frame::START, [limits.memory_bytes as u64, time], task.name.as_bytes())
        })?;
        job.answer(request).map(|()| job)
    }

    /// Waits for its next question, or its end.
    pub fn wait(&mut self) -> Result<Event, Stop> {
        self.wait_with_progress(&mut drop)
    }

    fn wait_with_progress(&mut self, progress: &mut dyn FnMut(Vec<u8>)) -> Result<Event, Stop> {
        let frame::Frame { kind, numbers: [peak_bytes, microseconds], body } = self.talk(|socket| {
            let mut yielded_at = Instant::now();
            loop {
                match frame::read(socket)? {
                    frame if frame.kind == frame::PROGRESS => progress(frame.body),
                    frame => return Ok(frame),
                }
                // A job that reports often never lets a read time out.
                if yielded_at.elapsed() > pool::POLL_GAP {
                    socket.offer_thread();
                    yielded_at = Instant::now();
                }
            }
        })?;
        match kind {
            frame::QUESTION => Ok(Event::Question(body)),
            frame::DONE => {
                let is_alive = self.counted.take().and_then(Counted::cause_of_death).is_none();
                self.process
                    .take()
                    .filter(|_| is_alive && peak_bytes <= MOST_KEPT_BYTES)
                    .into_iter()
                    .for_each(pool::put_back);
                Ok(Event::Done(Reply { bytes: body, processor_time: Duration::from_micros(microseconds) }))
            }
            _ => Err(Stop::Crash(String::from_utf8_lossy(&body).into())),
        }
    }

    /// Answers its last question.
    pub fn answer(&mut self, answer: &[u8]) -> Result<(), Stop> {
        self.talk(|socket| frame::write(socket, frame::INPUT, [0; 2], answer))
    }

    fn talk<T>(&mut self, exchange: impl FnOnce(&mut Supervised) -> io::Result<T>) -> Result<T, Stop> {
        let process = self.process.as_mut().expect("a job that is done is not used");
        exchange(&mut Supervised { process, may_yield: self.limits.may_yield }).map_err(|_| {
            // A process that has begun to die keeps its own cause of death.
            _ = process.child.kill();
            let crowding = self.counted.take().and_then(Counted::cause_of_death);
            match process.child.wait() {
                _ if Supervisor::is_cancelled() => Stop::Cancelled,
                Ok(end) if end.code() == Some(OUT_OF_MEMORY) => Stop::Memory(self.limits.memory_bytes),
                Ok(end) => match end.signal() {
                    Some(libc::SIGPROF) => Stop::Time,
                    Some(libc::SIGABRT | libc::SIGSEGV | libc::SIGILL | libc::SIGFPE | libc::SIGTRAP) => {
                        Stop::Crash(format!("a stack overflow or a like fault, {end}"))
                    }
                    _ => crowding.unwrap_or_else(|| Stop::Unavailable(format!("it ended with {end}"))),
                },
                Err(error) => Stop::Unavailable(error.to_string()),
            }
        })
    }
}

/// A sandbox's socket, which heeds the thread's [`Supervisor`] while it waits.
struct Supervised<'a> {
    process: &'a Process,
    may_yield: bool,
}

impl Supervised<'_> {
    fn retry(&self, mut transfer: impl FnMut(&UnixStream) -> io::Result<usize>) -> io::Result<usize> {
        while !Supervisor::is_cancelled() {
            match transfer(&self.process.socket) {
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                outcome => return outcome,
            }
            self.offer_thread();
        }
        Err(io::Error::other("cancelled"))
    }

    fn offer_thread(&self) {
        if self.may_yield {
            // The sandbox runs in this thread's place, so it must stand still while another job has that place.
            self.signal(libc::SIGSTOP);
            Supervisor::yield_thread();
            self.signal(libc::SIGCONT);
        }
    }

    fn signal(&self, signal: i32) {
        // SAFETY: it takes no pointer. The child has not been waited for, so its id is still its own.
        unsafe { libc::kill(self.process.child.id() as libc::pid_t, signal) };
    }
}

impl Read for Supervised<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry(|mut socket| socket.read(buffer))
    }
}

impl Write for Supervised<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry(|mut socket| socket.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
