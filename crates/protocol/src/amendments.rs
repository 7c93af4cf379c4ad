//! A run's amendments: new rows for one of its state tables, from one version on.
//!
//! The write that records one also picks its version, from the same record. No checkpoint holds anything that was made from
//! that version, and an epoch that began without the amendment commits nothing that has read it. See journal/amendments.md.

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Version,
    record::RunRecord,
    stored::{Never, Stored},
    text::Name,
};

/// A record has no more amendments than these. It is written at every checkpoint, so older ones move to a file.
pub const MAX_RECENT_AMENDMENTS: usize = 8;

/// So many amendments of one table may have an iteration begin again. That leaves room to correct a mistake.
const MOST_RESTARTS: usize = 3;
/// The same where the version may be the run's last. It is more, as a further amendment can only be refused.
pub const MOST_LAST_RESTARTS: usize = 8;

/// All of a run's amendments. Each digest names an [irreplaceable](crate::checkpoint::FileName::irreplaceable) file of the run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendments {
    /// A file with the [`Amendments`] that came before these.
    pub earlier: Option<Digest>,
    /// The oldest first. Of two for one table and version, the later counts.
    pub recent: Vec<Amendment>,
}

/// One amendment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// Chosen by the client, so that a retry amends nothing.
    pub id: String,
    /// The version that has the rows.
    pub version: Version,
    /// The state table's position in the workflow.
    pub table: usize,
    /// A file with the rows, as an Arrow IPC stream.
    pub rows: Digest,
    /// Who gave them.
    pub by: Name,
    /// When, in milliseconds since 1970.
    pub at_ms: u64,
}

impl Stored for Amendments {
    type Format8 = Never;
}

impl RunRecord {
    /// The first version that can still be amended: the newest on the checkpoint's back edge. Each earlier one has been read
    /// by the `next` of a saved iteration.
    pub fn amendable_version(&self, in_flight: u64) -> Version {
        self.reached_version().max(1) + in_flight
    }

    /// The version for a new amendment of `table`, after `all` that the run has. If the next iteration `is_under_way`, and
    /// has too often been begun again, it is the first version which that does not read, unless only that may be beyond the run's end. It is
    /// never before the table's last. There is none if a version that may be the last has too often been amended.
    pub fn version_to_amend(
        &self,
        all: &[Amendment],
        table: usize,
        in_flight: u64,
        has_until: bool,
        is_under_way: bool,
    ) -> Option<Version> {
        let first = self.amendable_version(in_flight);
        let unread = all.iter().filter(|it| it.table == table && it.version >= first).map(|it| it.version);
        let next = self.reached_version() + 1 + in_flight;
        let would_be_lost = first < next && (has_until || first == self.last_version());
        // Each restart is an epoch. Amendments that were made in a pause have restarted nothing.
        let epochs = self.epoch.saturating_sub(self.saved.map_or(1, |saved| saved.head.epoch));
        let restarts = if is_under_way { unread.clone().count().min(epochs as usize) } else { 0 };
        let is_spared = restarts >= MOST_RESTARTS && !would_be_lost;
        let is_refused = restarts >= MOST_LAST_RESTARTS && would_be_lost;
        (!is_refused).then(|| unread.fold(if is_spared { next } else { first }, Version::max))
    }
}
