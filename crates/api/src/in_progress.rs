//! Bounds the requests that one caller has in progress. They outlive their connections, so the port's cap does not.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::view::Refusal;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A request counts as one unit for each so many bytes of its body, and as at least one.
const UNIT_BYTES: usize = 32 << 10;
const UNITS_OF_A_NAME: usize = 512;
/// A cluster that is not secured cannot tell its callers apart.
const UNITS_OF_EVERYONE: usize = 2048;

/// By name, of which there are only as many as the operator has made tokens for.
#[derive(Default)]
pub(crate) struct InProgress(Mutex<BTreeMap<Option<String>, Arc<Semaphore>>>);

impl InProgress {
    /// The request counts until the permit is dropped.
    pub fn begin(&self, name: Option<&str>, body_bytes: usize) -> Result<OwnedSemaphorePermit, Refusal> {
        let fresh = || Arc::new(Semaphore::new(if name.is_some() { UNITS_OF_A_NAME } else { UNITS_OF_EVERYONE }));
        let units = self.0.lock().entry(name.map(str::to_owned)).or_insert_with(fresh).clone();
        let permit = units.try_acquire_many_owned(body_bytes.div_ceil(UNIT_BYTES).max(1) as u32);
        permit.map_err(|_| Refusal::Unavailable("you have too many requests in progress at this worker".into()))
    }
}
