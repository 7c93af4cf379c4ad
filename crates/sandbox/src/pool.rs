//! Starts sandboxes, and keeps those without a job for a while.

use std::{
    io,
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream, process::CommandExt},
    },
    process::{Child, Command, Stdio},
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::{child::ARGUMENT, total};

/// A wait on a sandbox is broken this often, to see whether its job is still wanted.
pub(crate) const POLL_GAP: Duration = Duration::from_millis(20);
const IDLE_TIME: Duration = Duration::from_secs(3);
/// One is kept for longer, so that an analyst who edits a workflow and submits it again does not wait for a new one.
const LAST_IDLE_TIME: Duration = Duration::from_secs(600);

/// Where a new sandbox is wanted. `None` only wakes the launcher.
type Order = Option<SyncSender<io::Result<Process>>>;

/// The last one has the warmest caches. There are no more than there have been jobs at once.
static IDLE: Mutex<Vec<(Process, Instant)>> = Mutex::new(Vec::new());
static LAUNCHER: Mutex<Option<SyncSender<Order>>> = Mutex::new(None);

/// A sandbox. It is killed when this is dropped.
pub(crate) struct Process {
    pub child: Child,
    pub socket: UnixStream,
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// A sandbox without a job.
pub(crate) fn take() -> io::Result<Process> {
    while let Some((mut process, _)) = IDLE.lock().pop() {
        if process.child.try_wait()?.is_none() {
            return Ok(process);
        }
    }
    let (order, started) = mpsc::sync_channel(1);
    launcher()?.send(Some(order)).map_err(io::Error::other)?;
    started.recv().map_err(io::Error::other)?
}

/// Has the launcher look at the sandboxes' sizes often, as several are at work now.
pub(crate) fn wake_launcher() {
    _ = launcher().map(|orders| orders.try_send(None));
}

pub(crate) fn put_back(process: Process) {
    IDLE.lock().push((process, Instant::now()));
}

/// Linux kills a sandbox when the *thread* that started it ends, so all are started by one thread that never does.
fn launcher() -> io::Result<SyncSender<Order>> {
    let mut launcher = LAUNCHER.lock();
    if let Some(orders) = &*launcher {
        return Ok(orders.clone());
    }
    let (orders, received) = mpsc::sync_channel(1);
    thread::Builder::new().name("sandboxes".into()).spawn(move || launch(&received))?;
    Ok(launcher.insert(orders).clone())
}

fn launch(orders: &Receiver<Order>) {
    loop {
        if let Ok(Some(order)) = orders.recv_timeout(if total::is_shared() { POLL_GAP } else { IDLE_TIME / 3 }) {
            _ = order.send(start());
        }
        if total::is_shared() {
            total::enforce();
        }
        drop(take_expired());
    }
}

fn take_expired() -> Vec<(Process, Instant)> {
    let mut idle = IDLE.lock();
    let is_spared = idle.last().is_some_and(|(_, since)| since.elapsed() < LAST_IDLE_TIME);
    let others = idle.len() - usize::from(is_spared);
    idle.extract_if(..others, |(_, since)| since.elapsed() > IDLE_TIME).collect()
}

fn start() -> io::Result<Process> {
    let (socket, theirs) = UnixStream::pair()?;
    socket.set_read_timeout(Some(POLL_GAP))?;
    socket.set_write_timeout(Some(POLL_GAP))?;
    // This path is the running program even after an upgrade has replaced its file.
    let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut command = Command::new(program);
    // What a library prints as it fails may quote claim data, which must stay out of the log.
    command.arg0("baton").arg(ARGUMENT).stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::null());
    Ok(Process { child: command.spawn()?, socket })
}
