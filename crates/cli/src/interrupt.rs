//! Ctrl-C and SIGTERM, for the commands that have something to clear up.

use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// While this lives the signals no longer end the process, but the next [`Interrupt::unless`].
pub struct Interrupt {
    ctrl_c: Signal,
    terminate: Signal,
}

impl Interrupt {
    pub fn catch() -> Result<Self> {
        Ok(Self { ctrl_c: signal(SignalKind::interrupt())?, terminate: signal(SignalKind::terminate())? })
    }

    /// What `work` gives, or [`Interrupted`].
    pub async fn unless<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            _ = self.ctrl_c.recv() => Err(Interrupted(libc::SIGINT).into()),
            _ = self.terminate.recv() => Err(Interrupted(libc::SIGTERM).into()),
            outcome = work => outcome,
        }
    }
}

/// The signal that ended a command.
#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted(i32);

impl Interrupted {
    /// What a shell would report.
    pub fn exit_code(&self) -> i32 {
        128 + self.0
    }
}
