//! Writes a node's log on a thread of its own.
//!
//! A write to stderr blocks for as long as its reader or its disk stalls, and the threads that log also answer probes.
//! So they wait for their line only briefly, and not at all while the log is behind.

use std::{
    io::{self, Write},
    sync::{LazyLock, Once},
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex};
use tokio::time::timeout;

use crate::Shared;

/// How long a thread waits for its line. A sound log takes microseconds, so a kill or an abort loses nothing.
const MAX_WAIT: Duration = Duration::from_millis(100);
/// The same for [`confirmed`], which holds no thread.
const MAX_CONFIRMING: Duration = Duration::from_secs(3);
/// Beyond this, lines are only counted.
const MAX_BACKLOG_BYTES: usize = 4 << 20;

static LOG: LazyLock<Log> = LazyLock::new(Log::default);

#[derive(Default)]
struct Log {
    backlog: Mutex<Backlog>,
    has_lines: Condvar,
    has_written: Condvar,
    /// [`Backlog::written`], for tasks.
    written: Shared<u64>,
}

/// The counts are of lines, since the process began.
#[derive(Default)]
struct Backlog {
    text: String,
    queued: u64,
    written: u64,
    dropped: u64,
    /// From a wait in vain until all is written.
    is_behind: bool,
    /// Whether the last write gave an error.
    is_failing: bool,
}

/// Writes a line, which has its line break, to stderr.
pub fn write(line: &str) {
    static WRITER: Once = Once::new();
    WRITER.call_once(|| drop(thread::Builder::new().name("baton-log".into()).spawn(|| LOG.drain(io::stderr()))));
    LOG.write(line);
}

/// Does `work`, and waits for what it has logged. Gives `None` if the log is stalled or gives errors.
pub async fn confirmed<T>(work: impl FnOnce() -> T) -> Option<T> {
    LOG.confirmed(work).await
}

impl Log {
    fn write(&self, line: &str) {
        let mut backlog = self.backlog.lock();
        if backlog.text.len() > MAX_BACKLOG_BYTES {
            (backlog.dropped, backlog.is_behind) = (backlog.dropped + 1, true);
            return;
        }
        backlog.text.push_str(line);
        backlog.queued += 1;
        self.has_lines.notify_one();
        let number = backlog.queued;
        self.has_written.wait_while_for(&mut backlog, |it| it.written < number && !it.is_behind, MAX_WAIT);
        backlog.is_behind |= backlog.written < number;
    }

    async fn confirmed<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let dropped = self.backlog.lock().dropped;
        let result = work();
        let number = Some(self.backlog.lock()).filter(|backlog| backlog.dropped == dropped)?.queued;
        timeout(MAX_CONFIRMING, self.written.until(|written| *written >= number)).await.ok()?;
        let backlog = self.backlog.lock();
        // `work` may have logged nothing, as it counts on an earlier line.
        (backlog.dropped == dropped && !backlog.is_failing).then_some(result)
    }

    fn drain(&self, mut sink: impl Write) {
        let mut reported = 0;
        loop {
            let mut backlog = self.backlog.lock();
            self.has_lines.wait_while(&mut backlog, |backlog| backlog.text.is_empty());
            let (text, number) = (std::mem::take(&mut backlog.text), backlog.queued);
            drop(backlog);
            let is_written = sink.write_all(text.as_bytes()).is_ok();
            let mut backlog = self.backlog.lock();
            backlog.dropped += if is_written { 0 } else { number - backlog.written };
            (backlog.written, backlog.is_failing) = (number, !is_written);
            backlog.is_behind &= !backlog.text.is_empty();
            let dropped = backlog.dropped;
            drop(backlog);
            self.has_written.notify_all();
            self.written.update(|written| *written = number);
            if is_written && dropped > reported {
                tracing::warn!(lines = dropped - reported, "lines were lost while the log was stalled or gave errors");
                reported = dropped;
            }
        }
    }
}

#[tokio::test]
async fn a_stalled_log_keeps_a_bounded_backlog_and_confirms_nothing() {
    let (log, (mut reader, writer)) = (std::sync::Arc::new(Log::default()), io::pipe().unwrap());
    let drained = log.clone();
    thread::spawn(move || drained.drain(writer));
    let line = "x".repeat(1 << 20);
    (0..20).for_each(|_| log.write(&line));
    assert!(log.backlog.lock().text.len() <= MAX_BACKLOG_BYTES + line.len());
    assert_eq!(log.confirmed(|| log.write(&line)).await, None);

    thread::spawn(move || io::copy(&mut reader, &mut io::sink()));
    while log.confirmed(|| log.write("y\n")).await.is_none() {
        tokio::task::yield_now().await;
    }
}
