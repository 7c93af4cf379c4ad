//! Repeats a run's failed reads within its epoch, as the end of that would undo the work of all its workers.
//!
//! That is done only while the store serves this worker otherwise. One that is cut off must soon give way to others.

use std::{
    collections::BTreeMap,
    ops::Range,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::future::{maybe_done, select_all};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::object::Pin;
use crate::{InputError, error::Result};

/// A read that has failed for so long ends the epoch after all. Another worker may have a better way to its object.
pub const READ_PATIENCE: Duration = Duration::from_secs(60);
/// After this the store is probed, and it gets as long to answer. Both together take as long as a read that times out.
const OVERDUE: Duration = Duration::from_secs(10);
/// Probes get lost as reads do, so so many are sent, one after each gap. The first that ends decides.
const PROBES: u32 = 4;
const PROBE_GAP: Duration = Duration::from_secs(2);
const RETRY_GAP: Duration = Duration::from_millis(500);

/// By the tag of their run.
static RUNS: Mutex<BTreeMap<u64, Weak<ReadRetries>>> = Mutex::new(BTreeMap::new());

/// Why a read has not ended.
#[derive(Clone, Debug)]
pub enum ReadDelay {
    /// That of the file with this path takes long.
    Overdue(String),
    /// It has failed, and is being repeated.
    Failed(InputError),
}

type DelayNote = Mutex<Option<ReadDelay>>;

/// Stands for one epoch on this worker. Any other read, such as a submission's, gives its caller the error instead.
#[derive(Default)]
pub struct ReadRetries {
    is_over: watch::Sender<bool>,
    delays: Mutex<Vec<Weak<DelayNote>>>,
}

impl ReadRetries {
    /// For the objects that the run with this [tag](baton_host::crash::current_tag) opens from here on.
    pub fn begin(tag: u64) -> Arc<Self> {
        let (retries, mut runs) = (Arc::new(Self::default()), RUNS.lock());
        runs.retain(|_, other| other.strong_count() > 0);
        runs.insert(tag, Arc::downgrade(&retries));
        retries
    }

    /// Breaks off the reads of those objects, which frees their threads and their places in the window.
    pub fn end(&self) {
        self.is_over.send_replace(true);
    }

    /// That of the read which has been delayed longest.
    pub fn delay(&self) -> Option<ReadDelay> {
        self.delays.lock().iter().find_map(|note| note.upgrade()?.lock().clone())
    }

    pub(super) fn of(tag: u64) -> Option<Arc<Self>> {
        RUNS.lock().get(&tag)?.upgrade().filter(|retries| !*retries.is_over.borrow())
    }

    pub(super) async fn insist(&self, object: &Pin, range: Range<u64>) -> Result<Bytes> {
        let mut is_over = self.is_over.subscribe();
        tokio::select! {
            biased;
            outcome = self.repeat(object, range) => outcome,
            _ = is_over.wait_for(|is_over| *is_over) => Err(InputError::unsettled(&object.path, "its epoch is over")),
        }
    }

    async fn repeat(&self, object: &Pin, range: Range<u64>) -> Result<Bytes> {
        let (mut began, own_note) = (None, Arc::new(DelayNote::default()));
        let note = |delay| {
            if own_note.lock().replace(delay).is_none() {
                let mut delays = self.delays.lock();
                delays.retain(|other| other.strong_count() > 0);
                delays.push(Arc::downgrade(&own_note));
            }
        };
        loop {
            let mut attempt = pin!(object.attempt(object.admit(&range).await, range.clone()));
            let began = *began.get_or_insert_with(Instant::now);
            let mut probing = pin!(maybe_done(is_served(object)));
            let outcome = match timeout(OVERDUE, &mut attempt).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    note(ReadDelay::Overdue(object.path.clone()));
                    tokio::select! {
                        outcome = &mut attempt => outcome,
                        () = &mut probing => attempt.await,
                    }
                }
            };
            let Err(error @ InputError::Io { transient: true, .. }) = outcome else { return outcome };
            note(ReadDelay::Failed(error.clone()));
            probing.as_mut().await;
            if probing.take_output() != Some(true) || began.elapsed() >= READ_PATIENCE {
                return Err(error);
            }
            sleep(RETRY_GAP).await;
        }
    }
}

async fn is_served(object: &Pin) -> bool {
    let probe = |number| {
        Box::pin(async move {
            sleep(PROBE_GAP * number).await;
            object.can_list_beside().await
        })
    };
    let first = timeout(OVERDUE, select_all((0..PROBES).map(probe))).await;
    first.inspect_err(|_| object.silence.note_cut_off()).is_ok_and(|(is_served, ..)| is_served)
}
