//! Wraps every client of the catalog, so that no write fails in silence.
//!
//! Callers repeat a failed write, as the usual cause is a quorum that will be back. Some causes last, such as a full
//! etcd, so failures are logged here whatever the caller does with them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use async_trait::async_trait;
use baton_protocol::bounds::MAX_ENTRY_BYTES;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Catalog, Change, Condition, Entry, Era, MAX_OPERATIONS, MAX_TRANSACTION_BYTES, Range, Unavailable, Write};

/// The least time between two lines of the log.
const LOG_GAP: Duration = Duration::from_secs(10);
/// A refusal comes at once and lasts, so a caller that repeats its write would otherwise spin.
const REST_AFTER_REFUSAL: Duration = Duration::from_millis(500);

pub(crate) struct Checked<C> {
    client: Arc<C>,
    logged_at: Mutex<Option<Instant>>,
}

impl<C: Catalog + 'static> Checked<C> {
    pub fn wrap(client: C) -> Arc<dyn Catalog> {
        Arc::new(Self { client: Arc::new(client), logged_at: Mutex::default() })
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
    async fn read(&self, ranges: &[Range]) -> Result<Vec<Vec<Entry>>, Unavailable> {
        assert!(ranges.len() <= MAX_OPERATIONS, "a read has too many ranges");
        tracing::trace!(key = ranges.first().map(|range| &range.start), ranges = ranges.len(), "reading the catalog");
        self.client.read(ranges).await
    }

    fn watch(self: Arc<Self>, range: Range) -> BoxStream<'static, Result<Vec<Change>, Unavailable>> {
        self.client.clone().watch(Range { limit: None, ..range })
    }

    async fn used_bytes(&self) -> Result<u64, Unavailable> {
        self.client.used_bytes().await
    }

    async fn transact(&self, conditions: &[Condition], writes: &[Write]) -> Result<bool, Unavailable> {
        let keys = BTreeSet::from_iter(writes.iter().map(Write::key));
        assert_eq!(keys.len(), writes.len(), "a transaction writes a key twice");
        for Entry { key, value, .. } in writes.iter().filter_map(Write::entry) {
            tracing::trace!(key, bytes = value.len(), "writing to the catalog");
        }
        let outcome = match check_size(conditions, writes) {
            Ok(()) => self.client.transact(conditions, writes).await,
            Err(refusal) => Err(refusal),
        };
        if outcome.as_ref().is_err_and(Unavailable::is_refusal) {
            sleep(REST_AFTER_REFUSAL).await;
        }
        outcome.inspect_err(|error| self.log(writes.first().map_or("", Write::key), error))
    }

    fn era(&self) -> Era {
        self.client.era()
    }
}

fn check_size(conditions: &[Condition], writes: &[Write]) -> Result<(), Unavailable> {
    let check = |what: &str, count: usize, unit: &str, most: usize| match count <= most {
        true => Ok(()),
        false => Err(Unavailable::Refused(format!("{what} has {count} {unit}, and the catalog takes {most} at most"))),
    };
    for entry in writes.iter().filter_map(Write::entry) {
        check(&entry.key, entry.value.len(), "bytes", MAX_ENTRY_BYTES)?;
    }
    let bytes = writes.iter().map(|write| write.key().len() + write.entry().map_or(0, |entry| entry.value.len()));
    check("a transaction", bytes.sum(), "bytes", MAX_TRANSACTION_BYTES)?;
    check("a transaction", writes.len().max(conditions.len()), "operations", MAX_OPERATIONS)
}
