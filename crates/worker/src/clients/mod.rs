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
use crate::cluster::Entry;
pub(crate) use pages::Misses;

pub(crate) fn existing<'a>(entry: &'a Entry, id: &str) -> Result<&'a RunRecord, Refusal> {
    entry.live().ok_or_else(|| Refusal::NotFound(format!("there is no run {id}")))
}

pub(crate) fn unavailable(error: Unavailable) -> Refusal {
    Refusal::Unavailable(error.to_string())
}
