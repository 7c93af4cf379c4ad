//! The files that a checkpoint is made of.
//!
//! ```text
//! record (in the catalog) ──► Head ──► segments: the state and the sinks' rows of every saved version
//!                                 └──► carried: a snapshot of the carried tables, and the changes since
//! ```
//!
//! A file never changes, and its name holds its digest. So a worker with an old, empty or damaged disk can fail to
//! supply a file, but cannot supply a wrong one.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, Epoch, Version};

/// Carried tables are saved whole this often, so that the changes before can be removed.
const SNAPSHOT_EVERY: Version = 16;

/// Whether the checkpoint of `version` holds all the rows of the carried tables, and not only those that changed.
pub fn is_snapshot(version: Version) -> bool {
    version % SNAPSHOT_EVERY == 1
}

/// Groups items, in order, into lists that each fit a file. An item that is larger than a file has a list of its own.
pub fn pack<T>(items: Vec<T>, file_bytes: usize, bytes_of: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut lists, mut bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        bytes += bytes_of(&item);
        match lists.last_mut() {
            Some(list) if bytes <= file_bytes => list.push(item),
            _ => {
                bytes = bytes_of(&item);
                lists.push(vec![item]);
            }
        }
    }
    lists
}

/// Names a run for good: an id can be used again after a delete, with a later generation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunKey {
    /// The run's id.
    pub id: String,
    /// Above that of every earlier run with that id. See [`crate::horizon::Horizon::generation`].
    pub generation: u64,
}

/// What [`is_valid_id`] asks for, in words.
pub const ID_RULE: &str = "a run's id is 1 to 128 letters, digits, `-`, `_` or `.`, and does not begin with `.`";

/// Whether `id` can be a run's id. It becomes part of a path.
pub fn is_valid_id(id: &str) -> bool {
    (1..=128).contains(&id.len())
        && !id.starts_with('.')
        && id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

/// The name of one of a run's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileName {
    /// Files with the same number are kept on the same machines. Loop End's have 0, and each worker has its own.
    pub group: usize,
    /// The epoch that wrote it.
    pub epoch: Epoch,
    /// The newest version that it covers.
    pub version: Version,
    /// The digest of its contents.
    pub digest: Digest,
}

/// The root of a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The newest version that it saves.
    pub version: Version,
    /// The states of the next `in_flight` versions: for each state table, an Arrow IPC stream.
    pub pending: Vec<Vec<Bytes>>,
    /// The output of versions 1 to `version`, in order.
    pub segments: Vec<Segment>,
    /// Files that each hold a list of [`CarriedBatch`].
    pub carried: Vec<FileName>,
}

/// The output of consecutive versions: a list of [`VersionOutput`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The first version in it.
    pub first: Version,
    /// The last version in it.
    pub last: Version,
    /// Its bytes, cut into files of bounded size.
    pub files: Vec<FileName>,
}

/// What clients get of one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionOutput {
    /// The state that it used. Each table is an Arrow IPC stream.
    pub state: Vec<Bytes>,
    /// Each sink's batches, in their wire form. That is a fraction of the size of Arrow, and each byte is written
    /// thrice.
    pub sinks: Vec<Vec<Bytes>>,
    /// About the size of those rows in Arrow.
    pub sink_bytes: usize,
}

/// Rows of a carried table, as an iteration left them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedBatch {
    /// Which carried table.
    pub table: usize,
    /// That iteration. Of two rows with one key, the later counts.
    pub version: Version,
    /// The rows.
    pub rows: Bytes,
}

/// A worker's share of a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CarriedRows {
    /// A few rows, which Loop End saves with everyone else's.
    Inline(CarriedBatch),
    /// Many rows, which the worker has made durable itself.
    Stored(FileName),
}

impl CarriedRows {
    /// How much of Loop End's memory it takes.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Inline(batch) => batch.rows.len(),
            Self::Stored(_) => size_of::<FileName>(),
        }
    }
}

impl VersionOutput {
    /// How many bytes one copy of it takes on disk, but for a few of framing.
    pub fn stored_bytes(&self) -> u64 {
        self.state.iter().chain(self.sinks.iter().flatten()).map(|bytes| bytes.len() as u64).sum()
    }

    /// About how many bytes a client gets.
    pub fn bytes(&self) -> usize {
        self.state.iter().map(Bytes::len).sum::<usize>() + self.sink_bytes
    }
}

impl Head {
    /// The files that it names.
    pub fn files(&self) -> BTreeSet<FileName> {
        self.segments.iter().flat_map(|segment| &segment.files).chain(&self.carried).copied().collect()
    }
}

impl FileName {
    /// Whether a head that is committed after `head` might be the first to name this file.
    pub fn is_after(&self, head: &FileName) -> bool {
        (self.epoch, self.version) > (head.epoch, head.version)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec;

    proptest! {
        #[test]
        fn no_bytes_make_a_decoder_panic(bytes in prop::collection::vec(prop_oneof![0u8..4, any::<u8>()], 0..200)) {
            let _ = codec::decode::<Head>(&bytes);
            let _ = codec::decode::<Vec<VersionOutput>>(&bytes);
            let _ = codec::decode::<Vec<CarriedBatch>>(&bytes);
        }
    }
}
