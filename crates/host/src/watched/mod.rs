//! Gives every call of a [`Disk`] a deadline.
//!
//! A system call on a stalled disk cannot be interrupted. So its caller is given [`ErrorKind::TimedOut`], the call goes
//! on by itself, and further ones like it are refused at once until it has returned. That error says nothing about the
//! file: it may be there, and a write or a removal may still take effect.

mod calls;

use std::{
    io::{self, ErrorKind},
    sync::{Arc, Weak, mpsc},
    time::Duration,
};

use async_trait::async_trait;
use baton_digest::Digest;
use baton_sandbox::Payer;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};

use self::calls::{Admission, Call, Calls, Kind, TICK};
use crate::{Disk, Runtime, Shared, Space, Spilled};

const PROBE_GAP: Duration = Duration::from_secs(1);

/// The error of a call that was given up or refused.
pub fn stalled() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "its disk does not answer")
}

/// Whether the error is that one. A network file system's own timeouts have the same kind, and are failures.
pub fn is_stall(error: &io::Error) -> bool {
    error.kind() == ErrorKind::TimedOut && error.raw_os_error().is_none()
}

/// `disk`, with deadlines.
pub fn watched(disk: Arc<dyn Disk>, runtime: Arc<dyn Runtime>) -> Arc<dyn Disk> {
    let (calls, dropped) = Default::default();
    let watch = Arc::new(Watch { disk, runtime, calls, ticked_at: Mutex::new(Instant::now()), dropped });
    watch.runtime.spawn(Box::pin(keep_time(Arc::downgrade(&watch), watch.calls.clone())));
    watch.runtime.spawn(Box::pin(keep_probing(Arc::downgrade(&watch))));
    Arc::new(Watched(watch))
}

struct Watched(Arc<Watch>);

struct Watch {
    disk: Arc<dyn Disk>,
    runtime: Arc<dyn Runtime>,
    calls: Arc<Shared<Calls>>,
    ticked_at: Mutex<Instant>,
    /// Spilled bytes whose room has yet to be given back. It is set while a thread is doing that.
    dropped: Mutex<Option<Vec<Arc<dyn Spilled>>>>,
}

/// No time need pass while there is no call.
async fn keep_time(watch: Weak<Watch>, calls: Arc<Shared<Calls>>) {
    loop {
        calls.until(|calls| !calls.is_idle()).await;
        if timeout(TICK, calls.until(Calls::is_idle)).await.is_err() {
            let Some(watch) = watch.upgrade() else { return };
            watch.tick();
        }
    }
}

/// Otherwise a stall would show only once something had to be saved.
async fn keep_probing(watch: Weak<Watch>) {
    let mut beat = interval_at(Instant::now() + PROBE_GAP, PROBE_GAP);
    beat.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        beat.tick().await;
        let Some(watch) = watch.upgrade() else { return };
        let _ = watch.call((Kind::Probe, ".probe", 0), async |disk, _| disk.probe().map(Ok).await).await;
    }
}

impl Watch {
    fn tick(&self) {
        let mut ticked_at = self.ticked_at.lock();
        if ticked_at.elapsed() >= TICK {
            *ticked_at = Instant::now();
            self.calls.update(|calls| calls.tick(|path| self.disk.bytes_read(path)));
        }
    }

    /// Makes a call that writes so many `bytes`. It is followed to its end, even if this future is dropped.
    async fn call<T: Send + 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        (kind, path, bytes): (Kind, &str, usize),
        call: impl FnOnce(Arc<dyn Disk>, String) -> F,
    ) -> io::Result<T> {
        let (answer, mut answers) = tokio::sync::mpsc::unbounded_channel();
        let begin = |calls: &mut Calls| match calls.admission(kind, Some(path)) {
            Admission::Begin => {
                let answer = answer.clone();
                Some(
                    Ok(calls.begin(Call::new(kind, Some(path.into()), bytes, move || _ = answer.send(Err(stalled()))))),
                )
            }
            Admission::Wait => None,
            Admission::Refuse => Some(Err(stalled())),
        };
        let id = self.calls.wait(begin).await?;
        // That has not woken `keep_time`.
        self.calls.update(|_| ());
        let (this, call) = (self.clone(), call(self.disk.clone(), path.into()));
        self.runtime.spawn(Box::pin(async move {
            let outcome = call.await;
            // That a file is absent is an answer, and the usual one before it is written.
            let is_absent = |error: &io::Error| kind == Kind::Read && error.kind() == ErrorKind::NotFound;
            this.calls.update(|calls| calls.end(id, outcome.as_ref().is_err_and(|error| !is_absent(error))));
            let _ = answer.send(outcome);
        }));
        answers.recv().await.unwrap_or_else(|| Err(stalled()))
    }

    /// The same, for a caller that blocks. It has a thread to itself, so there are few such calls.
    ///
    /// The caller should allocate and free the buffers. Each thread keeps free memory for itself, and `call` may run on
    /// any of many, which are idle when the worker asks for that memory back.
    fn call_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        (kind, bytes): (Kind, usize),
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (answer, answers) = mpsc::channel();
        let (this, late, payer) = (self.clone(), answer.clone(), Payer::current());
        let begun = Call::new(kind, None, bytes, move || _ = late.send(Err(stalled())));
        let begin = |calls: &mut Calls| (calls.admission(kind, None) != Admission::Refuse).then(|| calls.begin(begun));
        let id = self.calls.update(begin).ok_or_else(stalled)?;
        self.runtime.spawn_blocking(Box::new(move || {
            let outcome = payer.charge(call);
            this.calls.update(|calls| calls.end(id, outcome.is_err()));
            let _ = answer.send(outcome);
        }));
        loop {
            match answers.recv_timeout(TICK) {
                Ok(outcome) => return outcome,
                // This may be the very thread that would keep the time.
                Err(_) => self.tick(),
            }
        }
    }

    /// Dropping spilled bytes asks the disk to take their room back, which nobody should wait for.
    fn drop_later(self: &Arc<Self>, spilled: Arc<dyn Spilled>) {
        let mut dropped = self.dropped.lock();
        if let Some(dropped) = &mut *dropped {
            return dropped.push(spilled);
        }
        *dropped = Some(vec![spilled]);
        drop(dropped);
        let this = self.clone();
        let next = move || {
            let mut dropped = this.dropped.lock();
            dropped.take_if(|dropped| dropped.is_empty());
            dropped.as_mut()?.pop()
        };
        self.runtime.spawn_blocking(Box::new(move || std::iter::from_fn(next).for_each(drop)));
    }
}

#[async_trait]
impl Disk for Watched {
    fn is_stalled(&self) -> bool {
        self.0.calls.peek(Calls::is_stalled)
    }

    fn is_full(&self) -> bool {
        self.0.disk.is_full()
    }

    fn unseen_errors(&self) -> u64 {
        self.0.calls.peek(|calls| calls.unseen_errors)
    }

    async fn write(&self, path: &str, contents: Bytes) -> io::Result<()> {
        let call = (Kind::Change, path, contents.len());
        self.0.call(call, async |disk, path| disk.write(&path, contents).await).await
    }

    /// A busy machine may starve such a write, so its time says nothing about the disk. It ends with a stall of others.
    async fn write_when_idle(&self, path: &str, contents: Bytes) -> io::Result<()> {
        tokio::select! {
            biased;
            () = self.0.calls.until(Calls::is_stalled) => Err(stalled()),
            outcome = self.0.disk.write_when_idle(path, contents) => outcome,
        }
    }

    async fn write_durably(&self, path: &str, contents: Bytes) -> io::Result<()> {
        let call = (Kind::Sync, path, contents.len());
        self.0.call(call, async |disk, path| disk.write_durably(&path, contents).await).await
    }

    async fn write_record(&self, path: &str, contents: Bytes) -> io::Result<()> {
        let call = (Kind::Sync, path, contents.len());
        self.0.call(call, async |disk, path| disk.write_record(&path, contents).await).await
    }

    async fn space(&self) -> Option<Space> {
        self.0.call((Kind::Look, ".", 0), async |disk, _| Ok(disk.space().await)).await.ok()?
    }

    async fn sync(&self, path: &str) -> io::Result<()> {
        self.0.call((Kind::Sync, path, 0), async |disk, path| disk.sync(&path).await).await
    }

    async fn read(&self, path: &str) -> io::Result<Bytes> {
        self.0.call((Kind::Read, path, 0), async |disk, path| disk.read(&path).await).await
    }

    async fn digest(&self, path: &str) -> io::Result<(Digest, usize)> {
        self.0.call((Kind::Read, path, 0), async |disk, path| disk.digest(&path).await).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.0.call((Kind::Change, path, 0), async |disk, path| disk.remove(&path).await).await
    }

    async fn sync_removals(&self) -> io::Result<()> {
        self.0.call((Kind::Sync, "", 0), async |disk, _| disk.sync_removals().await).await
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.call((Kind::Look, folder, 0), async |disk, folder| disk.list(&folder).await).await
    }

    async fn children(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.call((Kind::Look, folder, 0), async |disk, folder| disk.children(&folder).await).await
    }

    fn spill(&self, contents: Bytes) -> io::Result<Box<dyn Spilled>> {
        let (disk, lent) = (self.0.disk.clone(), contents.clone());
        let spilled = self.0.call_blocking((Kind::Spill, contents.len()), move || disk.spill(lent))?;
        Ok(Box::new(WatchedSpill { watch: self.0.clone(), spilled: Some(spilled.into()), bytes: contents.len() }))
    }
}

struct WatchedSpill {
    watch: Arc<Watch>,
    /// It is there until this is dropped.
    spilled: Option<Arc<dyn Spilled>>,
    bytes: usize,
}

impl Spilled for WatchedSpill {
    fn read_into(&self, mut buffer: Vec<u8>) -> io::Result<Bytes> {
        let spilled = self.spilled.clone().expect("it has not been dropped");
        buffer.reserve_exact(self.bytes);
        self.watch.call_blocking((Kind::ReadSpilled, 0), move || spilled.read_into(buffer))
    }
}

impl Drop for WatchedSpill {
    fn drop(&mut self) {
        self.spilled.take().into_iter().for_each(|spilled| self.watch.drop_later(spilled));
    }
}
