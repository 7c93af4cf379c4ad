//! Keeps a backup that removes blobs apart from any other, which may count on those.
//!
//! Each writes a file of its own and then looks for others, so of two at least one sees the other. Ages go by the place's clock.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

use crate::Place;

const LOCKS: &str = "locks";
const EXCLUSIVE: &str = "exclusive";
const RENEWAL_GAP: Duration = Duration::from_secs(5);
/// A lock that has not been renewed for so long is that of a backup which was killed.
const LEASE_S: i64 = 120;

/// It is held for as long as its file is there, and is renewed in time.
pub(crate) struct Lock<'a> {
    place: &'a Place,
    path: Path,
    /// A renewal that took longer than the lease may have put back a file which another had removed. So it does not count.
    renewed_at: Mutex<SystemTime>,
}

impl<'a> Lock<'a> {
    pub fn new(place: &'a Place, is_exclusive: bool) -> Self {
        let kind = if is_exclusive { EXCLUSIVE } else { "shared" };
        Self {
            place,
            path: format!("{LOCKS}/{:016x}.{kind}", rand::random::<u64>()).into(),
            renewed_at: SystemTime::now().into(),
        }
    }

    pub async fn hold_during<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.place.put(&self.path, Vec::new()).await?;
        let done = Notify::new();
        let work = async {
            let outcome = async { self.look_for_others().await.map(|()| work)?.await }.await;
            done.notify_one();
            outcome
        };
        let renew = async {
            while timeout(RENEWAL_GAP, done.notified()).await.is_err() {
                let began = SystemTime::now();
                if self.check().await.is_ok()
                    && self.place.put(&self.path, Vec::new()).await.is_ok()
                    && self.is_in_time()
                {
                    *self.renewed_at.lock() = began;
                }
            }
        };
        let (outcome, ()) = tokio::join!(work, renew);
        let _ = self.place.remove(&self.path).await;
        outcome
    }

    /// Comes before each step that needs the lock.
    pub async fn check(&self) -> Result<()> {
        let lost = "this backup has lost its lock, as it does if it stands still for minutes; make it again";
        self.place.get(&self.path).await.context(lost)?;
        ensure!(self.is_in_time(), lost);
        Ok(())
    }

    /// The wall clock also counts the time for which the machine was suspended.
    fn is_in_time(&self) -> bool {
        self.renewed_at.lock().elapsed().unwrap_or_default().as_secs() < LEASE_S.unsigned_abs()
    }

    async fn look_for_others(&self) -> Result<()> {
        let locks = self.place.list(LOCKS, |it| Some((it.location.clone(), it.last_modified.timestamp()))).await?;
        let (_, now_s) = locks.iter().find(|(path, _)| *path == self.path).context("the lock has been removed")?;
        for (other, renewed_at_s) in locks.iter().filter(|(path, _)| *path != self.path) {
            if [other, &self.path].iter().any(|path| path.extension() == Some(EXCLUSIVE)) {
                ensure!(
                    now_s - renewed_at_s > LEASE_S,
                    "another backup is using {}, or was killed in the last {LEASE_S} s, and one with --keep must be alone; \
                     try again later",
                    self.place.name
                );
                self.place.remove(other).await?;
            }
        }
        Ok(())
    }
}
