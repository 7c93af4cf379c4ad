//! Which batches the catalog's contents descend from.

use std::collections::{BTreeMap, BTreeSet};

use baton_catalog::{Entry, Range, Unavailable};
use baton_mirror::{Position, Term};
use baton_protocol::stored::{Never, Stored};
use serde::{Deserialize, Serialize};

use super::{
    copy::Head,
    layout::{LINEAGE, overlay, staged_key},
    state::unpack,
};

/// Within the rule's fault model it covers every confirmed batch. So a worker that knows of another can tell that more has failed.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// What each opening has gone on from.
    pub opened_at: BTreeSet<Position>,
    /// By name, the last term that opened without a worker, on an operator's word.
    pub forgotten: BTreeMap<String, Term>,
    /// The copies whose runs have been [rescued](crate::rescue).
    pub rescued: BTreeSet<Position>,
    /// The mirrors that those copies name. One that has not enrolled may have a newer copy.
    #[serde(default)]
    pub lost_mirrors: BTreeSet<String>,
}

impl Stored for Lineage {
    type Format8 = Never;
}

impl Lineage {
    pub fn ranges() -> [Range; 2] {
        [Range::key(LINEAGE), Range::key(&staged_key(LINEAGE))]
    }

    /// A batch of an earlier term that this worker's disk knows of, and that was wrongly left behind. An opening that it could
    /// have taken part in leaves only unconfirmed batches behind.
    pub fn overlooks(&self, worker: &str, head: &Head, term: Term) -> Option<Position> {
        let confirmed = head.confirmed.max(head.report.noted)?;
        let was_forgotten = self.forgotten.get(worker).is_some_and(|&since| confirmed.term < since);
        let known = head.report.position().filter(|_| was_forgotten).max(Some(confirmed))?;
        (known.term != term && !covers(&self.opened_at, known)).then_some(known)
    }

    /// From what its ranges hold.
    pub fn of([confirmed, staged]: &[Vec<Entry>; 2]) -> Result<Self, Unavailable> {
        overlay(confirmed, staged).get(LINEAGE).map_or_else(|| Ok(Self::default()), |value| unpack(value))
    }
}

/// Whether one of these copies has all of `batch`.
pub(crate) fn covers(copies: &BTreeSet<Position>, batch: Position) -> bool {
    copies.iter().any(|copy| copy.covers(batch))
}
