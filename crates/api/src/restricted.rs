//! The restrictions by which this worker judges: its own, and those that any other member was started with.

use std::sync::Arc;

use baton_frontend::Worker;
use baton_host::Shared;
use baton_protocol::{access::Restrictions, view::Refusal};
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) struct Restricted {
    worker: Worker,
    own: Arc<Restrictions>,
    is_declared: Shared<bool>,
    /// With the moment at which their reading began.
    all: Mutex<Option<(Instant, Arc<Restrictions>)>>,
}

impl Restricted {
    pub fn new(worker: Worker, own: Restrictions) -> Self {
        Self { worker, own: own.into(), is_declared: Shared::default(), all: Mutex::default() }
    }

    /// As they were last read. Until then, they are only this worker's.
    pub fn in_force(&self) -> Arc<Restrictions> {
        self.all.lock().as_ref().map_or(&self.own, |(_, all)| all).clone()
    }

    pub fn has_read(&self) -> bool {
        self.all.lock().is_some()
    }

    /// Whether others have one that this worker lacks, as while one is being lifted.
    pub fn is_in_flux(&self) -> bool {
        self.in_force() != self.own
    }

    pub async fn declare(&self) -> Result<(), Refusal> {
        self.worker.declare_restrictions(&self.own).await?;
        self.is_declared.update(|is_declared| *is_declared = true);
        Ok(())
    }

    pub async fn until_declared(&self) {
        self.is_declared.until(|is_declared| *is_declared).await;
    }

    pub async fn refresh(&self) -> Result<(), Refusal> {
        let (began, mut all) = (Instant::now(), Restrictions::clone(&self.own));
        let mut stricter = self.worker.restrictions_of_others(&self.own).await?;
        stricter.retain(|(_, theirs)| all.add(theirs));
        let mut known = self.all.lock();
        match &mut *known {
            Some((at, last)) if *at > began || **last == all => *at = began.max(*at),
            _ => {
                for (worker, _) in stricter {
                    tracing::warn!(
                        worker,
                        "another worker has restrictions that this one lacks, and they hold here too"
                    );
                }
                self.worker.guard_links_into(&all);
                *known = Some((began, all.into()));
            }
        }
        Ok(())
    }
}
