//! Wraps every client of the catalog, so that no write fails in silence.
//!
//! Callers repeat a failed write, as the usual cause is a quorum that will be back. Some causes last, such as a full
//! etcd, so failures are logged here whatever the caller does with them.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use baton_protocol::bounds::MAX_ENTRY_BYTES;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Catalog, Entry, Era, Revision, Unavailable};

/// The least time between two lines of the log.
const LOG_GAP: Duration = Duration::from_secs(10);
/// A refusal comes at once and lasts, so a caller that repeats its write would otherwise spin.
const REST_AFTER_REFUSAL: Duration = Duration::from_millis(500);

pub(crate) struct Checked<C> {
    client: C,
    logged_at: Mutex<Option<Instant>>,
}

impl<C: Catalog + 'static> Checked<C> {
    pub fn wrap(client: C) -> Arc<dyn Catalog> {
        Arc::new(Self { client, logged_at: Mutex::default() })
    }

    fn log(&self, key: &str, error: &Unavailable) {
        let mut logged_at = self.logged_at.lock();
        if logged_at.is_none_or(|at| at.elapsed() > LOG_GAP) {
            *logged_at = Some(Instant::now());
            tracing::warn!(key, %error, "a write to the catalog has failed");
        }
    }
}

#[async_trait]
impl<C: Catalog + 'static> Catalog for Checked<C> {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Unavailable> {
        self.client.get(key).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Entry>, Unavailable> {
        self.client.list(prefix).await
    }

    async fn revisions(&self, prefix: &str) -> Result<Vec<(String, Revision)>, Unavailable> {
        self.client.revisions(prefix).await
    }

    async fn used_bytes(&self) -> Result<u64, Unavailable> {
        self.client.used_bytes().await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Bytes) -> Result<Option<Revision>, Unavailable> {
        tracing::trace!(key, bytes = value.len(), "writing to the catalog");
        let outcome = match value.len() {
            ..=MAX_ENTRY_BYTES => self.client.swap(key, expected, value).await,
            bytes => Err(Unavailable::refused(&format!(
                "{key} has {bytes} bytes, and the catalog takes {MAX_ENTRY_BYTES} at most"
            ))),
        };
        if outcome.as_ref().is_err_and(Unavailable::is_refusal) {
            sleep(REST_AFTER_REFUSAL).await;
        }
        outcome.inspect_err(|error| self.log(key, error))
    }

    async fn remove(&self, key: &str) -> Result<(), Unavailable> {
        self.client.remove(key).await.inspect_err(|error| self.log(key, error))
    }

    async fn remove_if(&self, key: &str, expected: &[(&str, Revision)]) -> Result<(), Unavailable> {
        self.client.remove_if(key, expected).await.inspect_err(|error| self.log(key, error))
    }

    fn era(&self) -> Era {
        self.client.era()
    }
}
