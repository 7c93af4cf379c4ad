//! This worker's copy of the cluster's restrictions, which can be read without waiting.

use std::sync::Arc;

use baton_frontend::Worker;
use baton_host::Shared;
use baton_protocol::{restrictions::Restrictions, view::Refusal};
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) struct Restricted {
    worker: Worker,
    is_imposed: Shared<bool>,
    /// With the moment at which their reading began.
    all: Mutex<(Option<Instant>, Arc<Restrictions>)>,
}

impl Restricted {
    pub fn new(worker: Worker, own: Restrictions) -> Self {
        worker.start_with_restrictions(own.clone());
        Self { worker, is_imposed: Shared::default(), all: Mutex::new((None, own.into())) }
    }

    /// As they were last read. Until then, they are only this worker's.
    pub fn known(&self) -> Arc<Restrictions> {
        self.all.lock().1.clone()
    }

    pub fn has_read(&self) -> bool {
        self.all.lock().0.is_some()
    }

    pub async fn impose(&self) -> Result<(), Refusal> {
        self.worker.impose_restrictions().await?;
        self.is_imposed.update(|is_imposed| *is_imposed = true);
        Ok(())
    }

    pub async fn until_imposed(&self) {
        self.is_imposed.until(|is_imposed| *is_imposed).await;
    }

    pub async fn refresh(&self) -> Result<(), Refusal> {
        let began = Some(Instant::now());
        let all = self.worker.restrictions().await?;
        let mut known = self.all.lock();
        if known.0 <= began {
            self.worker.guard_links_into(&all);
            *known = (began, all.into());
        }
        Ok(())
    }
}
