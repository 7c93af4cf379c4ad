//! Repeats a run's failed reads within its epoch, as the end of that would undo the work of all its workers.
//!
//! A scan's read is *patient*: it goes on unless the store refuses this worker altogether. Whether the worker is at fault for a
//! [late](super::late) one cannot be told here, but only by another that tries the same. Any other read has nobody to ask, so it
//! gives up once the store is silent, or after [`READ_PATIENCE`].

use std::{
    cell::RefCell,
    collections::BTreeMap,
    ops::ControlFlow,
    pin::pin,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use futures::future::{maybe_done, select_all};
use object_store::{
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{
    Answers, Bucket, LateRead, cause_of_type, hedge::LONGEST_GAP, overdue::vouch_for, refusal::Refusal,
    silence::Silence,
};
use crate::{InputError, Probe, error::Result};

/// A read that is not patient gives up after this. Another worker may have a better way to its object.
pub const READ_PATIENCE: Duration = Duration::from_secs(60);
/// Within this time a late read has sent a fresh request, and a store that serves it has answered.
pub const FRESH_READ_TIME: Duration = LONGEST_GAP.saturating_add(Duration::from_secs(10));
/// After this the store is probed, and it gets as long to answer. Both together take as long as a read that times out.
const OVERDUE: Duration = Duration::from_secs(10);
/// Probes get lost as reads do, so so many are sent, one after each gap. The first that ends decides.
const PROBES: u32 = 4;
const PROBE_GAP: Duration = Duration::from_secs(2);
const RETRY_GAP: Duration = Duration::from_millis(500);

/// By the tag of their run.
static RUNS: Mutex<BTreeMap<u64, Weak<ReadRetries>>> = Mutex::new(BTreeMap::new());

thread_local! {
    static SCAN: RefCell<Option<ScanReads>> = const { RefCell::new(None) };
}

/// Stands for one epoch on this worker. Any other read, such as a submission's, gives its caller the error instead.
#[derive(Default)]
pub struct ReadRetries {
    is_over: watch::Sender<bool>,
}

impl ReadRetries {
    /// For the objects that the run with this [tag](baton_host::crash::current_tag) opens from here on.
    pub fn begin(tag: u64) -> Arc<Self> {
        let (retries, mut runs) = (Arc::new(Self::default()), RUNS.lock());
        runs.retain(|_, other| other.strong_count() > 0);
        runs.insert(tag, Arc::downgrade(&retries));
        retries
    }

    /// Frees the threads that wait for those objects. Only the requests that [`Answers`] has go on.
    pub fn end(&self) {
        self.is_over.send_replace(true);
    }
}

/// How one split's objects are read.
#[derive(Clone)]
pub struct ScanReads {
    /// The epoch that reads it.
    pub epoch: Arc<ReadRetries>,
    /// Whether a late read goes on without end. Somebody must then look after its [`LateRead`].
    pub is_patient: bool,
    /// Where its requests are kept, if they are to outlive the epoch.
    pub answers: Option<Arc<Answers>>,
}

impl ScanReads {
    /// The `reads` hold for the objects that this thread opens in `work`, and for those of a [reader](crate::read) that it makes.
    pub fn apply<T>(reads: Option<Self>, work: impl FnOnce() -> T) -> T {
        struct Outer(Option<ScanReads>);
        impl Drop for Outer {
            fn drop(&mut self) {
                SCAN.set(self.0.take());
            }
        }
        let _outer = Outer(SCAN.replace(reads));
        work()
    }

    pub(crate) fn current() -> Option<Self> {
        SCAN.with_borrow(Clone::clone)
    }
}

/// Makes the requests for one object, on behalf of the run that this thread is working for, if any.
pub(super) struct Retrier {
    store: Arc<AmazonS3>,
    silence: Arc<Silence>,
    /// What a probe lists.
    folder: String,
    path: String,
    run: u64,
    retries: Option<Arc<ReadRetries>>,
    is_patient: bool,
}

/// What a probe has found out.
#[derive(Clone, Copy, PartialEq)]
enum Service {
    /// The store has answered, if only that it is overloaded.
    Given,
    Refused,
    Silent,
}

impl Retrier {
    pub fn new((store, silence, _): Bucket, key: &str, path: &str, scan: Option<&ScanReads>) -> Self {
        let run = baton_host::crash::current_tag();
        let of_run = || RUNS.lock().get(&run)?.upgrade().filter(|retries| !*retries.is_over.borrow());
        let retries = scan.map(|scan| scan.epoch.clone()).or_else(of_run);
        let (folder, is_patient) = (key.trim_end_matches(|it| it != '/').into(), scan.is_some_and(|it| it.is_patient));
        Self { store, silence, folder, path: path.into(), run, retries, is_patient }
    }

    /// Stands for the run.
    pub fn reader(&self) -> u64 {
        self.run
    }

    /// Waits for the `read`, unless the epoch ends first.
    pub async fn within_epoch<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        let Some(retries) = &self.retries else { return read.await };
        let mut is_over = retries.is_over.subscribe();
        tokio::select! {
            biased;
            _ = is_over.wait_for(|is_over| *is_over) => Err(InputError::unsettled(&self.path, "its epoch is over")),
            outcome = read => outcome,
        }
    }

    /// Each `attempt` first waits for its `turn`. The `probe` is the same read, for another worker.
    pub async fn insist<P, T, W, A>(
        &self,
        turn: impl Fn() -> W,
        attempt: impl Fn(P) -> A,
        probe: impl Fn() -> Option<Probe>,
    ) -> Result<T>
    where
        W: Future<Output = P>,
        A: Future<Output = Result<T>>,
    {
        if self.retries.is_none() {
            return attempt(turn().await).await;
        }
        let (mut began, late) = (None, OnceLock::new());
        loop {
            let attempt = attempt(turn().await);
            let began = *began.get_or_insert_with(Instant::now);
            let list = || {
                let (path, silence, error) = (self.path.clone(), self.silence.clone(), Mutex::default());
                LateRead { path, probe: self.is_patient.then(&probe).flatten(), run: self.run, began, silence, error }
                    .listed()
            };
            match self.try_once(attempt, |error| *late.get_or_init(list).error.lock() = error, began).await {
                ControlFlow::Break(outcome) => return outcome,
                ControlFlow::Continue(error) if !self.is_patient && began.elapsed() >= READ_PATIENCE => {
                    return Err(error);
                }
                ControlFlow::Continue(_) => sleep(RETRY_GAP).await,
            }
        }
    }

    /// Continues if the error may pass, and the store's service gives reason to go on.
    async fn try_once<T>(
        &self,
        attempt: impl Future<Output = Result<T>>,
        note: impl Fn(Option<InputError>),
        began: Instant,
    ) -> ControlFlow<Result<T>, InputError> {
        let (voucher, attempt) = vouch_for(attempt);
        let (mut attempt, mut probing) = (pin!(attempt), pin!(maybe_done(self.service())));
        let outcome = match timeout(OVERDUE, &mut attempt).await {
            Ok(outcome) => outcome,
            Err(_) => {
                note(None);
                let vouching = async {
                    if self.is_patient {
                        match self.watch_silence().await {}
                    }
                    probing.as_mut().await;
                    let mut service = probing.as_mut().output_mut().copied();
                    while service == Some(Service::Given) && began.elapsed() < READ_PATIENCE {
                        sleep(OVERDUE).await;
                        service = Some(self.service().await);
                    }
                    drop(voucher);
                };
                tokio::select! {
                    outcome = &mut attempt => outcome,
                    () = vouching => attempt.await,
                }
            }
        };
        let Err(error @ InputError::Io { transient: true, .. }) = outcome else { return ControlFlow::Break(outcome) };
        note(Some(error.clone()));
        probing.as_mut().await;
        match probing.take_output() {
            Some(Service::Given) => ControlFlow::Continue(error),
            Some(Service::Silent) if self.is_patient => ControlFlow::Continue(error),
            _ => ControlFlow::Break(Err(error)),
        }
    }

    /// Finds out when this worker is cut off, and when it no longer is. While answers come, that takes no request.
    async fn watch_silence(&self) -> std::convert::Infallible {
        loop {
            if self.silence.length() >= OVERDUE {
                self.service().await;
            }
            sleep(RETRY_GAP).await;
        }
    }

    /// Asks for the first name in the folder. No page of a gateway passes for that.
    async fn service(&self) -> Service {
        let probe = async |number| {
            sleep(PROBE_GAP * number).await;
            let options = PaginatedListOptions { delimiter: Some("/".into()), max_keys: Some(1), ..Default::default() };
            match self.store.list_paginated(Some(&self.folder), options).await {
                Ok(_) => Service::Given,
                Err(error) if cause_of_type(&error).is_some_and(Refusal::is_throttling) => Service::Given,
                Err(_) if self.silence.is_cut_off() => Service::Silent,
                Err(_) => Service::Refused,
            }
        };
        let probes = Vec::from_iter((0..PROBES).map(|number| Box::pin(probe(number))));
        let first = timeout(OVERDUE, select_all(probes)).await;
        first.inspect_err(|_| self.silence.note_silent_probe(OVERDUE)).map_or(Service::Silent, |(service, ..)| service)
    }
}
