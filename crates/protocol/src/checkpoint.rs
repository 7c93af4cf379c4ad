//! The files that a checkpoint is made of.
//!
//! ```text
//! record (in the catalog) ──► Head ──► segments: the state and the sinks' rows of every saved version
//!                                 │        └──► the batches of large sinks, which the workers have written
//!                                 └──► carried: a snapshot of the carried tables, and the changes since
//! ```
//!
//! A file never changes, and its name holds its digest. So a worker with an old, empty or damaged disk can fail to
//! supply a file, but cannot supply a wrong one.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    str::FromStr,
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Epoch, Fence, Rank, Version,
    copies::Member,
    cuts::TopicCut,
    origin::{Kind, Origin, Tag},
    stored::{Stored, format8},
};

/// The group of Loop End's files in a run with a Kafka topic. A cut cannot be computed again once a record has come late, so they
/// are on as many machines as [irreplaceable](FileName::irreplaceable) files. No [`Origin`] has this number.
pub const GROUP_WITH_CUTS: usize = 3;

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
    /// Above that of every earlier run with that id.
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
    /// Files with the same number are kept on the same machines. Loop End's have 0 or [`GROUP_WITH_CUTS`].
    /// See [`Origin`] for the others.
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
    /// If those are too large for one file: their bytes, cut into files of bounded size. `pending` is then saved empty.
    pub pending_files: Vec<FileName>,
    /// The output of the run's versions up to `version`, in order.
    pub segments: Vec<Segment>,
    /// Files that each hold a list of [`CarriedBatch`].
    pub carried: Vec<FileName>,
    /// If it is known, the version from which on those hold the tables after any version. It is mostly that of the snapshot that they begin with.
    #[serde(default)]
    pub snapshot: Option<Version>,
    /// For a run with a stream: the snapshot before that, with its files. A question about the newest version may need the
    /// tables that it began with, and the batches to compute those again may be gone.
    #[serde(default)]
    pub earlier: Option<(Version, Vec<FileName>)>,
    /// Where a fork begins: the tables that its parent lacks.
    #[serde(default)]
    pub new_tables: NewTables,
    /// Those of `version`, from which the next batches of Kafka topics go on.
    #[serde(default)]
    pub cuts: Vec<TopicCut>,
    /// For a run with `retain`: the checkpoints that are to be its oldest one day, in order.
    #[serde(default)]
    pub retained: Vec<Retained>,
}

/// An earlier checkpoint, without its output. A segment ends at its version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retained {
    /// Its head.
    pub head: FileName,
    /// The files which that names.
    pub files: Vec<FileName>,
    /// See [`Saved::history`](crate::record::Saved::history).
    pub history: Digest,
    /// The output since the one before, as it counts towards the quota.
    pub output_bytes: u64,
    /// When it was made, in milliseconds since 1970.
    pub at_ms: u64,
}

/// The positions of the tables whose `start` has yet to run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewTables {
    /// Among the state tables.
    pub state: Vec<usize>,
    /// Among the carried tables.
    pub carried: Vec<usize>,
}

/// The output of consecutive versions: a list of [`VersionOutput`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The first version in it.
    pub first: Version,
    /// The last version in it.
    pub last: Version,
    /// That of the epoch which saved it. Unlike an epoch's number, it is not used again if the catalog loses writes.
    pub fence: Fence,
    /// Its bytes, cut into files of bounded size.
    pub files: Vec<FileName>,
    /// Whether it names files of large sinks. If not, no one need read it to know what the checkpoint consists of.
    pub has_sink_files: bool,
}

/// What clients get of one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionOutput {
    /// The state that it used. Each table is an Arrow IPC stream.
    pub state: Vec<Bytes>,
    /// Each sink's batches, in order.
    pub sinks: Vec<Vec<SinkBatch>>,
    /// The digest of the streams' batches that it read. Disk format 8 lacks it.
    #[serde(default)]
    pub batches: Option<Digest>,
    /// That of each stream of files, in the order of the inputs. Disk formats 8 and 9 lack them.
    #[serde(default)]
    pub streams: Vec<crate::batch_digests::BatchDigest>,
    /// Those of the batches that it read of Kafka topics.
    #[serde(default)]
    pub cuts: Vec<TopicCut>,
}

/// Consecutive rows of one version of a sink. How the rows are cut into batches is no part of the output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SinkBatch {
    /// How many rows the sink has before them, in that version.
    pub offset: u64,
    /// How many they are.
    pub rows: u64,
    /// Where they are.
    pub place: Place,
}

/// Where the rows of a [`SinkBatch`] are. They are in their wire form, which is a fraction of the size of Arrow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    /// Right here, as the sink is small.
    Inline(Bytes),
    /// In a file of so many bytes, which the worker that sorted them has made durable.
    Stored(FileName, u64),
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
    /// Whether that iteration has deleted them, which it did before its update.
    #[serde(default)]
    pub are_deleted: bool,
}

impl Stored for Head {
    type Format8 = format8::Head;
}

/// What [`Head::pending_files`] hold.
impl Stored for Vec<Vec<Bytes>> {
    type Format8 = Self;
}

impl Stored for Vec<VersionOutput> {
    type Format8 = Vec<format8::VersionOutput>;
}

impl Stored for Vec<CarriedBatch> {
    type Format8 = Vec<format8::CarriedBatch>;
}

/// A worker's share of a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CarriedRows {
    /// A few rows, which Loop End saves with everyone else's.
    Inline(CarriedBatch),
    /// Many rows, which the worker has made durable itself.
    Stored(FileName),
}

/// What the `Checkpoint` markers of some workers bring.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoints {
    /// How many workers they stand for.
    pub workers: usize,
    /// How many of those have saved all their carried rows, and not only the changed ones.
    pub snapshots: usize,
    /// Those rows, or the files that have them.
    pub carried: Vec<CarriedRows>,
    /// Whether one of them has [put off](crate::saving) its rows, so that no checkpoint can end at this version.
    #[serde(default)]
    pub is_put_off: bool,
    /// If one of them asks for a snapshot: how long the slowest expects that to take.
    #[serde(default)]
    pub snapshot_cost: Option<Duration>,
    /// Of the rows that have a second holder.
    #[serde(default)]
    pub balance: crate::sharing::Balance,
}

impl Checkpoints {
    /// Adds those of other workers.
    pub fn merge(&mut self, other: Self) {
        self.workers += other.workers;
        self.snapshots += other.snapshots;
        self.carried.extend(other.carried);
        self.is_put_off |= other.is_put_off;
        self.snapshot_cost = self.snapshot_cost.max(other.snapshot_cost);
        self.balance.merge(other.balance);
    }

    /// How much of Loop End's memory they take.
    pub fn bytes(&self) -> usize {
        self.carried.iter().map(CarriedRows::bytes).sum()
    }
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

impl SinkBatch {
    /// The size of its rows.
    pub fn stored_bytes(&self) -> u64 {
        match &self.place {
            Place::Inline(rows) => rows.len() as u64,
            Place::Stored(_, bytes) => *bytes,
        }
    }

    /// Its file, if it has one.
    pub fn file(&self) -> Option<FileName> {
        if let Place::Stored(file, _) = self.place { Some(file) } else { None }
    }

    /// How much it takes in a segment, in a page or in memory.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + if let Place::Inline(rows) = &self.place { rows.len() } else { 0 }
    }
}

impl VersionOutput {
    /// The files of its large sinks.
    pub fn files(&self) -> impl Iterator<Item = FileName> {
        self.sinks.iter().flatten().filter_map(SinkBatch::file)
    }

    /// How many bytes one copy of it takes on disk, with its sinks' files, but for a few of framing.
    pub fn stored_bytes(&self) -> u64 {
        let state = self.state.iter().map(|table| table.len() as u64);
        state.chain(self.sinks.iter().flatten().map(SinkBatch::stored_bytes)).sum()
    }

    /// How much it takes in a segment, in a page or in memory.
    pub fn bytes(&self) -> usize {
        let tables = self.state.iter().map(Bytes::len).chain(self.sinks.iter().flatten().map(SinkBatch::bytes));
        tables.chain(self.cuts.iter().map(TopicCut::bytes)).sum::<usize>() + size_of_val(&self.streams[..])
    }
}

impl Head {
    /// The files that it names. Its segments name further ones.
    pub fn files(&self) -> BTreeSet<FileName> {
        let of_segments = self.segments.iter().flat_map(|segment| &segment.files);
        let earlier = self.earlier.iter().flat_map(|(_, files)| files);
        let retained = self.retained.iter().flat_map(|retained| retained.files.iter().chain([&retained.head]));
        of_segments.chain(earlier).chain(retained).chain(&self.carried).chain(&self.pending_files).copied().collect()
    }

    /// Each file of carried rows, with the worker that is to restore it. That is its writer if possible, which has a
    /// copy on its disk, and still owns the shards of most of its rows.
    pub fn carried_readers(&self, workers: &[Member]) -> Vec<(FileName, Rank)> {
        let writers = BTreeMap::from_iter(workers.iter().map(|member| Tag::of_worker(&member.name)).zip(0..));
        let mut anyone = (0..workers.len()).cycle();
        let writer = |file: &FileName| writers.get(&Origin::of(file.group)?.writer).copied();
        let reader = |file: &FileName| Some((*file, writer(file).or_else(|| anyone.next())?));
        self.carried.iter().filter_map(reader).collect()
    }

    /// The segment that has `version`.
    pub fn segment_of(&self, version: Version) -> Option<&Segment> {
        let segment = self.segments.get(self.segments.partition_point(|segment| segment.last < version))?;
        (segment.first <= version).then_some(segment)
    }

    /// Whether `file` holds rows of a sink, and one of the segments names it.
    ///
    /// There may be a million such files, and every worker that has one needs to know this. No list is needed: an epoch
    /// sorts each version once, so a file is named if the epoch that wrote it also wrote the segment of its version.
    pub fn has_sink_file(&self, file: &FileName) -> bool {
        let origin_and_segment = Origin::of(file.group).zip(self.segment_of(file.version));
        origin_and_segment
            .is_some_and(|(origin, segment)| origin.kind == Kind::Sink && origin.fence == Tag::of_fence(segment.fence))
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}-{}", self.group, self.epoch, self.version, self.digest)
    }
}

impl FromStr for FileName {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.splitn(4, '-');
        let mut next = || parts.next().unwrap_or_default();
        Ok(Self { group: next().parse()?, epoch: next().parse()?, version: next().parse()?, digest: next().parse()? })
    }
}

impl FileName {
    /// Of a submission in a backup, or of its spare copy in disk format 8.
    pub fn of_submission(digest: Digest) -> Self {
        Self { group: 0, epoch: 0, version: 0, digest }
    }

    /// Of a file that cannot be computed again: a large submission, a copied input, an amendment, or where a fork begins.
    /// It stays for as long as its run, on [more machines](crate::copies::irreplaceable_copies) than other files.
    pub fn irreplaceable(digest: Digest) -> Self {
        Self { group: 0, epoch: 0, version: 1, digest }
    }

    /// The same, for a file that stays only until the run's oldest checkpoint is of a later `version`. With 1, it stays for good.
    pub fn kept_until(version: Version, digest: Digest) -> Self {
        Self { version, ..Self::irreplaceable(digest) }
    }

    /// See [`Self::irreplaceable`] and [`Self::kept_until`].
    pub fn is_irreplaceable(&self) -> bool {
        self.version > 0 && *self == Self::kept_until(self.version, self.digest)
    }

    /// Whether it is irreplaceable, and of no more use to a run that can go back only to this version.
    pub fn has_expired(&self, base: Version) -> bool {
        self.is_irreplaceable() && (2..base).contains(&self.version)
    }

    /// Whether a head that is committed after `head` might be the first to name this file.
    pub fn is_after(&self, head: &FileName) -> bool {
        (self.epoch, self.version) > (head.epoch, head.version)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::stored;

    #[test]
    fn a_sink_file_is_kept_only_if_its_epoch_saved_its_version() {
        // Both epochs have the number 1, as after the catalog has gone back in time.
        let file = |group, version| FileName { group, epoch: 1, version, digest: Digest(7) };
        let segment =
            |fence, first, last| Segment { first, last, fence, files: vec![file(0, last)], has_sink_files: true };
        let head = Head { version: 9, segments: vec![segment(1, 1, 4), segment(3, 5, 9)], ..Head::default() };
        let has = |kind, fence, version| head.has_sink_file(&file(Origin::new(kind, "w1", fence).group(), version));
        assert!(has(Kind::Sink, 1, 4) && has(Kind::Sink, 3, 5));
        assert!(!has(Kind::Sink, 1, 5) && !has(Kind::Sink, 2, 5) && !has(Kind::Sink, 3, 10) && !has(Kind::Sink, 1, 0));
        assert!(!has(Kind::Carried, 1, 4));
    }

    proptest! {
        #[test]
        fn no_bytes_make_a_decoder_panic(bytes in prop::collection::vec(prop_oneof![0u8..4, any::<u8>()], 0..200)) {
            let _ = stored::decode::<Head>(&bytes);
            let _ = stored::decode::<Vec<VersionOutput>>(&bytes);
            let _ = stored::decode::<Vec<CarriedBatch>>(&bytes);
        }
    }
}
