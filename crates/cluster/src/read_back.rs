//! Reads back what an earlier process of this worker has kept as a witness.
//!
//! A file that cannot be read just now may have an acknowledged change, so an error must not pass for an empty disk.

use std::{
    io,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use tokio::time::sleep;

const FIRST_RETRY: Duration = Duration::from_millis(10);
const LONGEST_RETRY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct ReadBack {
    failing: AtomicUsize,
}

impl ReadBack {
    /// Repeats `read` for as long as it fails. Gives `None` if there certainly is no such file.
    pub async fn insist<T, F: Future<Output = io::Result<T>>>(&self, path: &str, read: impl Fn() -> F) -> Option<T> {
        let mut retry = FIRST_RETRY;
        loop {
            match read().await {
                Ok(found) => return Some(found),
                Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
                Err(error) => tracing::warn!(path, %error, "this worker takes no work until it can read its records"),
            }
            self.failing.fetch_add(1, Relaxed);
            sleep(retry).await;
            self.failing.fetch_sub(1, Relaxed);
            retry = LONGEST_RETRY.min(retry * 2);
        }
    }

    /// Whether a read is waiting to be repeated.
    pub fn is_failing(&self) -> bool {
        self.failing.load(Relaxed) > 0
    }
}
