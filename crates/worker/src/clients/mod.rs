//! What clients ask of a worker: the public methods of [`Worker`](crate::Worker). Any worker can answer any of it.

mod deliveries;
mod outline;
mod pages;
mod runs;
mod submit;
mod vitals;
mod workers;

use baton_catalog::Unavailable;
use baton_protocol::{access::Clearance, record::RunRecord, view::Refusal};

pub use self::{runs::Terms, vitals::Vitals};
use crate::{Worker, cluster::Entry};
pub(crate) use pages::Misses;

impl Worker {
    /// The same worker, showing only the runs that `clearance` lets a client read, and accepting only such runs.
    pub fn with_clearance(&self, clearance: Clearance) -> Self {
        Self(self.0.clone(), clearance)
    }

    /// The run's record, if the client may read the run. Every answer about one run starts from here. A client may take
    /// "there is no run" for the answer to its delete, so that must be confirmed too.
    pub(crate) async fn existing<'a>(&self, entry: &'a Entry, id: &str) -> Result<&'a RunRecord, Refusal> {
        if let Some(tombstone) = entry.record.as_ref().filter(|record| record.is_deleted()) {
            self.0.registry.confirm(tombstone).await.map_err(unavailable)?;
        }
        let record = entry.live().ok_or_else(|| Refusal::NotFound(format!("there is no run {id}")))?;
        self.check_access(record).map(|()| record)
    }

    fn may_read(&self, record: &RunRecord) -> bool {
        self.1.may_read(&record.facts.sources)
    }

    /// The refusal tells only that the id is taken, which a submission would show too.
    fn check_access(&self, record: &RunRecord) -> Result<(), Refusal> {
        let refusal = || format!("run {} reads data that is restricted to groups that you are not in", record.run.id);
        if self.may_read(record) { Ok(()) } else { Err(Refusal::Forbidden(refusal())) }
    }
}

pub(crate) fn unavailable(error: Unavailable) -> Refusal {
    Refusal::Unavailable(error.to_string())
}
