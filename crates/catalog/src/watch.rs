//! A copy of a range of the catalog, which follows it without polling.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Catalog, Change, Entry, Range, Unavailable};

/// The mean wait before a watch begins again. It doubles with each that does not last.
const FIRST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// Keeps a [`Catalog::watch`] going, and applies its changes.
pub struct Watch {
    catalog: Arc<dyn Catalog>,
    range: Range,
    entries: BTreeMap<String, Entry>,
    /// The lock only makes this `Sync`.
    stream: Mutex<BoxStream<'static, Result<Vec<Change>, Unavailable>>>,
    has_begun: bool,
    begins_at: Instant,
    wait: Duration,
}

impl Watch {
    /// Nothing is read until [`Watch::changed`].
    pub fn new(catalog: Arc<dyn Catalog>, range: Range) -> Self {
        let (stream, entries) = (catalog.clone().watch(range.clone()).into(), BTreeMap::new());
        Self { catalog, range, entries, stream, has_begun: false, begins_at: Instant::now(), wait: FIRST_WAIT }
    }

    /// The range, as it was last heard of.
    pub fn entries(&self) -> &BTreeMap<String, Entry> {
        &self.entries
    }

    /// Returns once the entries have changed, or have been read anew: at first, and after each error. The end of an incarnation
    /// is an error too. It backs off by itself, so call it again at once. Dropping the call loses nothing.
    pub async fn changed(&mut self) -> Result<(), Unavailable> {
        if self.begins_at > Instant::now() {
            sleep_until(self.begins_at).await;
        }
        let next = self.stream.get_mut().next().await;
        let changes = next.unwrap_or_else(|| Err(Unavailable::Other("a watch of the catalog has ended".into())));
        let changes = changes.inspect_err(|_| self.begin_again())?;
        if !std::mem::replace(&mut self.has_begun, true) {
            self.entries.clear();
        }
        changes.into_iter().for_each(|change| drop(change.apply(&mut self.entries)));
        Ok(())
    }

    /// Returns once the entries are as wanted, or at the first error.
    pub async fn until(&mut self, is_wanted: impl Fn(&BTreeMap<String, Entry>) -> bool) -> Result<(), Unavailable> {
        while !(self.has_begun && is_wanted(&self.entries)) {
            self.changed().await?;
        }
        Ok(())
    }

    fn begin_again(&mut self) {
        let has_lasted = self.has_begun && self.begins_at.elapsed() > 10 * LONGEST_WAIT;
        self.wait = if has_lasted { FIRST_WAIT } else { LONGEST_WAIT.min(2 * self.wait) };
        // All workers lose the catalog at the same moment, and should not all come back at another.
        let percent = 50 + (self.catalog.new_revision() % 100) as u32;
        (self.begins_at, self.has_begun) = (Instant::now() + self.wait * percent / 100, false);
        self.stream = self.catalog.clone().watch(self.range.clone()).into();
    }
}
