//! The two calls that confirm a write.

use std::collections::BTreeSet;

use baton_catalog::Revision;
use baton_mirror::{Header, Position, Term};
use baton_net::Traffic;
use serde::{Deserialize, Serialize};

use super::layout::{Changes, bytes_of};
use crate::{LaterField, rpc::Rpc};

/// A commit waits for a batch, so one that is no larger does not queue behind files.
const SMALL_BYTES: usize = 256 << 10;

/// A call about the catalog's mirrors.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "a variant's comment says what its fields are")]
pub enum MirrorRequest {
    /// To the worker that cuts the batches. Gets [`MirrorReply::Confirmed`].
    Confirm { need: Need },
    /// From that worker. Gets [`MirrorReply::Synced`] or [`MirrorReply::Behind`].
    Sync(Box<Batch>),
}

/// The revisions of the staged writes that someone waits for. With none, it waits for any batch that is cut from now on.
pub type Need = BTreeSet<Revision>;

/// What brings a copy up to a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub(crate) header: Header<String>,
    /// A batch that was confirmed or loaded.
    pub(crate) since: Position,
    /// Every key that has changed since that.
    pub(crate) changes: Changes,
    /// The sender has no earlier changes, so a mirror that lacks some takes a snapshot of the catalog.
    pub(crate) is_all_known: bool,
    #[serde(skip_deserializing, skip_serializing_if = "LaterField::is_absent")]
    pub(crate) later: LaterField,
}

/// Whether the changes `since` one batch, as sent in this term, are all that a `copy` lacks. An unconfirmed batch of an earlier
/// term may have had others.
pub(crate) fn bridges(since: Position, term: Term, copy: Position) -> bool {
    copy == since || (copy.term == term && copy > since)
}

/// The answer to a [`MirrorRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MirrorReply {
    /// All that was staged in this term before the call is confirmed. With no term, just the writes that were named are.
    Confirmed(Option<Term>),
    /// The batch is on the disk of the machine with this label.
    Synced(String),
    /// The mirror needs all changes since this batch, or since the first.
    Behind(Option<Position>),
    /// Its disk has not taken the batch.
    Unsynced,
    /// The same, and the disk has said why.
    DiskFailed(String),
    /// Why there is no other answer.
    Failed(String),
    /// It has got further with a large snapshot. The batch is to be sent again.
    Copying,
}

impl Rpc for MirrorRequest {
    const SERVICE: u8 = 16;
    type Reply = MirrorReply;

    fn failed(cause: String) -> MirrorReply {
        MirrorReply::Failed(cause)
    }

    fn traffic(&self) -> Traffic {
        match self {
            Self::Sync(batch) if bytes_of(&batch.changes) > SMALL_BYTES => Traffic::Bulk,
            _ => Traffic::Control,
        }
    }
}
