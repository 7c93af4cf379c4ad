//! The seam between a worker and its machine: tasks, threads, sockets and disk.
//!
//! Code above this crate reaches the outside only through a [`Host`], and the clock only through `tokio::time`. So
//! the simulator can run the real worker, on one thread with a paused clock, and replay it from a seed. That also
//! needs `biased` in every `select!`, and no iteration over a randomly seeded hash map.

mod blocking;
mod build_id;
pub mod crash;
mod disk;
mod idle;
pub mod log;
mod naming;
mod pending_name;
mod pool;
mod port;
mod pulse;
mod reads;
mod real;
mod reserve;
mod resident;
mod shared;
mod spill;
mod tcp;
mod udp;
mod watched;

use std::{
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use baton_sandbox::{CancelOnDrop, Payer, Supervisor};
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

pub use crate::{
    blocking::{MANY_BYTES, in_place},
    disk::claim_folder,
    pool::while_others_compute,
    port::{PortLimits, Slot, accept_all, make_room_for_sockets, owner},
    pulse::Pulse,
    resident::resident_bytes,
    shared::Shared,
    tcp::listen,
    watched::{is_stall, stalled, watched},
};

/// The first byte on a connection between two nodes. No HTTP request or TLS handshake begins with it.
pub const PEER_BYTE: u8 = 0xB7;

/// The stack of every thread that may meet a plan, an expression or a type, if only to drop it: all of those are
/// recursive. It is a multiple of what a dry run has. Pages that are never touched cost nothing.
pub const STACK_BYTES: usize = 64 << 20;

/// Everything that a node can do to the world.
#[derive(Clone)]
pub struct Host {
    /// Tasks and threads.
    pub runtime: Arc<dyn Runtime>,
    /// Sockets.
    pub network: Arc<dyn Network>,
    /// The node's own folder, which is [`watched`].
    pub disk: Arc<dyn Disk>,
    /// Its fleet's.
    pub cipher: baton_security::Cipher,
}

impl Host {
    /// Runs a task until it ends or the node dies.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(Box::pin(task));
    }

    /// [`Runtime::wall_clock`], in milliseconds since 1970.
    pub fn now_ms(&self) -> u64 {
        self.runtime.wall_clock().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
    }

    /// Runs `work` on a compute thread, so that a busy node still answers its peers. This is the only way to those
    /// threads, and every job has a [`Supervisor`]: at each of its checks it gives way to other jobs, and it ends there if
    /// this future has been dropped. Its memory is charged to whoever pays for the caller's.
    pub async fn compute<T: Send + 'static>(&self, turn: Turn, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let (tag, payer, runtime) = (crash::current_tag(), Payer::current(), self.runtime.clone());
        let supervisor = Arc::new(Supervisor::new(0, None, move || runtime.give_way()));
        let _cancel = CancelOnDrop(supervisor.clone());
        let job = move || {
            if !sender.is_closed()
                && let Some(result) = crash::attribute(tag, || payer.charge(|| supervisor.run_while_wanted(work)))
            {
                let _ = sender.send(result);
            }
        };
        self.runtime.compute(turn, Box::new(job));
        match receiver.await {
            Ok(result) => result,
            // Jobs are dropped only when the node is going down, and this task with it.
            Err(_) => std::future::pending().await,
        }
    }

    /// Runs `work` with what the runs leave of the processor.
    pub async fn compute_when_idle<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.runtime.compute_when_idle(Box::new(move || drop(sender.send(work()))));
        match receiver.await {
            Ok(result) => result,
            Err(_) => std::future::pending().await,
        }
    }
}

/// A job's place in the queue for the compute threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    /// Whose job it is.
    pub analyst: u64,
    /// For which of their runs.
    pub run: u64,
    /// On how many workers the run is. It is taken to use as much time on each of them as here.
    pub workers: u32,
    /// Whether those are most of a large fleet. Shorter runs then always hold up one of them, and the others wait for that.
    pub is_fleet_wide: bool,
    /// The work that is left of the run and of its analyst's shorter ones. The least goes first. A job without one is
    /// expected to be over in moments, and goes by the time that its analyst's such jobs have lately taken.
    pub backlog: Option<Duration>,
    /// Among one run's jobs, the lowest goes first.
    pub rank: u64,
}

impl Turn {
    /// For a short job of this analyst's run that only this worker does.
    pub fn brief(analyst: &str, id: &str) -> Self {
        let number = |name: &str| baton_digest::Digest::of(name.as_bytes()).0 as u64;
        Self { analyst: number(analyst), run: number(id), workers: 1, is_fleet_wide: false, backlog: None, rank: 0 }
    }
}

/// Tasks, threads, and what else differs between two runs of a program.
pub trait Runtime: Send + Sync {
    /// Starts a task.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Queues a job for the compute threads. Each caller waits for its job, which bounds the queue.
    fn compute(&self, turn: Turn, job: Box<dyn FnOnce() + Send>);
    /// Starts a job that has the lowest priority, and takes no compute thread.
    fn compute_when_idle(&self, job: Box<dyn FnOnce() + Send>) {
        self.compute(Turn::brief("", ""), job);
    }
    /// Starts a job that may block for ever, on a thread of its own. The simulator has none, and no job of its blocks.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }
    /// Whether a job may wait for a task. In the simulator they share one thread.
    fn may_jobs_wait(&self) -> bool {
        true
    }
    /// Called by a long job now and then, with no lock held. Returns when it is again the job's turn.
    fn give_way(&self);
    /// Whether some job may be waiting for a thread.
    fn has_waiting_jobs(&self) -> bool {
        true
    }
    /// Called by a job: for how long it has had its thread, not counting the time for which it gave way.
    fn job_time(&self) -> Duration;
    /// Whether some thread is doing work that is [marked](crash::attribute) with this tag.
    fn is_at_work(&self, tag: u64) -> bool;
    /// Times a piece of work that is the same on every machine, and takes about a tenth of a millisecond.
    fn speed_probe(&self) -> Duration;
    /// How much of the processor the process has lately got, and used.
    fn pulse(&self) -> Pulse {
        Pulse::default()
    }
    /// How many compute threads there are.
    fn threads(&self) -> usize;
    /// How much memory the process really has, if the system tells.
    fn resident_bytes(&self) -> Option<u64>;
    /// Stops holding on to the program's code. What is needed again comes back from the system's cache, or the disk.
    fn release_program(&self) {}

    /// Splits the heap's huge pages, so that the system can take back the parts of them that were never written.
    fn split_huge_pages(&self) {}
    /// Where this machine really has a data root. Inputs are real files even in the simulator, which shows a machine
    /// another folder to simulate a missing mount or a stale copy.
    fn locate(&self, data_root: &str) -> String {
        data_root.into()
    }
    /// It differs between any two builds of the program.
    fn build_id(&self) -> u128 {
        0
    }
    /// A random number.
    fn random(&self) -> u64;
    /// The time of day. It is shown to people, and no promise rests on it.
    fn wall_clock(&self) -> SystemTime;
}

/// An open connection.
pub type Socket = Box<dyn Stream>;

/// What a [`Socket`] can do.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Connections and datagrams, to and from other nodes.
#[async_trait]
pub trait Network: Send + Sync {
    /// Connects to `host:port`. `ConnectionRefused` means that no process listens there.
    async fn connect(&self, address: &str) -> io::Result<Socket>;
    /// The next connection from another node.
    async fn accept(&self) -> Socket;
    /// Sends a few hundred bytes at most to `host:port`. They may be lost, repeated or overtaken, and others may read them.
    fn send_datagram(&self, address: &str, contents: Bytes);
    /// The next datagram from another node.
    async fn receive_datagram(&self) -> Bytes;
}

/// Whole files in one folder. A path has `/` between its parts, and folders come and go with their files.
#[async_trait]
pub trait Disk: Send + Sync {
    /// Whether a call has passed its deadline, and has still not returned. Only a [`watched`] disk tells.
    fn is_stalled(&self) -> bool {
        false
    }
    /// Whether the last [`Disk::write_record`] needed the room that other files must leave free.
    fn is_full(&self) -> bool {
        false
    }
    /// How many calls have failed after they were given up, so that their callers never saw the errors.
    fn unseen_errors(&self) -> u64 {
        0
    }
    /// How far the read of this file that is under way has come, so that a slow one is not taken for a stalled one.
    fn bytes_read(&self, _path: &str) -> u64 {
        0
    }
    /// Creates or replaces a file, whole or not at all. A power cut may undo or damage it.
    async fn write(&self, path: &str, contents: Bytes) -> io::Result<()>;
    /// The same, with the lowest priority, and in steps so small that no `sync` has to wait long for it.
    async fn write_when_idle(&self, path: &str, contents: Bytes) -> io::Result<()> {
        self.write(path, contents).await
    }
    /// Creates or replaces a file so that it survives a power cut, or leaves it as it was. The bytes get their name only
    /// once they are fsynced, so no one, and no later process, can read back bytes that the disk has failed to take.
    /// After [`stalled`] it may be either.
    async fn write_durably(&self, path: &str, contents: Bytes) -> io::Result<()>;
    /// The same, for the few records that it takes to delete a run. They may use room that other files must leave free.
    async fn write_record(&self, path: &str, contents: Bytes) -> io::Result<()> {
        self.write_durably(path, contents).await
    }
    /// Has the device take a byte, only to see whether it answers.
    async fn probe(&self) {}
    /// How large and how full the file system is, if it tells.
    async fn space(&self) -> Option<Space> {
        None
    }
    /// Makes a file and its name survive a power cut, in case their writer died before it had. Once this has failed, a
    /// second call may succeed and write nothing, so the file must be written again.
    async fn sync(&self, path: &str) -> io::Result<()>;
    /// All of a file.
    async fn read(&self, path: &str) -> io::Result<Bytes>;
    /// A file's digest and size. A real disk never holds the file whole for this.
    async fn digest(&self, path: &str) -> io::Result<(baton_digest::Digest, usize)> {
        self.read(path).await.map(|contents| (baton_digest::Digest::of(&contents), contents.len()))
    }
    /// Removes a file, if it is there. A power cut may bring it back until `sync_removals` has returned.
    async fn remove(&self, path: &str) -> io::Result<()>;
    /// Makes the removals so far survive a power cut: those of a top folder's own files, and of all the files of one
    /// of its folders.
    async fn sync_removals(&self) -> io::Result<()>;
    /// The paths of all files below `folder`, in order.
    async fn list(&self, folder: &str) -> io::Result<Vec<String>>;
    /// The names of the folders in `folder`. One without files may be left out.
    async fn children(&self, folder: &str) -> io::Result<Vec<String>> {
        let child = |path: &String| Some(path[folder.len() + 1..].split_once('/')?.0.to_owned());
        let mut names = Vec::from_iter(self.list(folder).await?.iter().filter_map(child));
        names.dedup();
        Ok(names)
    }
    /// Sets bytes aside until the result is dropped, or the node dies. This blocks, so it is for compute threads.
    fn spill(&self, contents: Bytes) -> io::Result<Box<dyn Spilled>>;
}

/// The room on a file system, which other nodes and programs may share.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// What is in use, and what is free for this user.
    pub size_bytes: u64,
    /// What this user may still write.
    pub free_bytes: u64,
}

/// Bytes that were set aside on disk.
pub trait Spilled: Send + Sync {
    /// Reads them back, unchecked. This blocks.
    fn read(&self) -> io::Result<Bytes> {
        self.read_into(Vec::new())
    }
    /// The same, into an empty `buffer` that may have room for them already.
    fn read_into(&self, buffer: Vec<u8>) -> io::Result<Bytes>;
}
