//! What clients ask of a worker: the public methods of [`Worker`](crate::Worker). Any worker can answer any of it.

mod deliveries;
mod outline;
mod pages;
mod runs;
mod submit;
mod vitals;
mod workers;

use baton_catalog::Unavailable;
use baton_protocol::{record::RunRecord, view::Refusal};

pub use self::{runs::Terms, vitals::Vitals};
use crate::{cluster::Entry, node::Node};
pub(crate) use pages::Misses;

/// The run's record. A client may take "there is no run" for the answer to its delete, so that must be confirmed too.
pub(crate) async fn existing<'a>(node: &Node, entry: &'a Entry, id: &str) -> Result<&'a RunRecord, Refusal> {
    if let Some(tombstone) = entry.record.as_ref().filter(|record| record.is_deleted()) {
        node.registry.confirm(tombstone).await.map_err(unavailable)?;
    }
    entry.live().ok_or_else(|| Refusal::NotFound(format!("there is no run {id}")))
}

pub(crate) fn unavailable(error: Unavailable) -> Refusal {
    Refusal::Unavailable(error.to_string())
}
