//! Where a file comes from, if a worker has written it and not Loop End.
//!
//! That is packed into the group of the file's name. So anyone can tell from a name alone which worker has the first copy,
//! and whether the file was written by the epoch that saved its version.

use crate::{Digest, Fence};

const KIND_BITS: u32 = 2;
const TAG_BITS: u32 = 31;

/// What a file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A list of [`CarriedBatch`](crate::checkpoint::CarriedBatch).
    Carried = 1,
    /// The rows of one [`SinkBatch`](crate::checkpoint::SinkBatch).
    Sink = 2,
}

/// A short hash. If two happen to be equal, a copy is looked for in the wrong place first, or garbage is kept until its
/// run is deleted. Nothing is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(usize);

/// See the module.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// What the file holds.
    pub kind: Kind,
    /// Of the name of the worker that wrote it.
    pub writer: Tag,
    /// Of the fence of the epoch in which it did.
    pub fence: Tag,
}

impl Tag {
    /// Of a worker's name.
    pub fn of_worker(name: &str) -> Self {
        Self::of_low_bits(Digest::of(name.as_bytes()).0 as usize)
    }

    /// Of a fence, which is a random number already.
    pub fn of_fence(fence: Fence) -> Self {
        Self::of_low_bits(fence as usize)
    }

    fn of_low_bits(bits: usize) -> Self {
        Self(bits % (1 << TAG_BITS))
    }
}

impl Origin {
    /// For a file that the worker with this name writes.
    pub fn new(kind: Kind, writer: &str, fence: Fence) -> Self {
        Self { kind, writer: Tag::of_worker(writer), fence: Tag::of_fence(fence) }
    }

    /// That of a group's files, unless they are Loop End's.
    pub fn of(group: usize) -> Option<Self> {
        let kind = [Kind::Carried, Kind::Sink].into_iter().find(|&kind| group % (1 << KIND_BITS) == kind as usize)?;
        let [writer, fence] = [KIND_BITS, KIND_BITS + TAG_BITS].map(|shift| Tag::of_low_bits(group >> shift));
        Some(Self { kind, writer, fence })
    }

    /// The group of files with this origin. It is never 0.
    pub fn group(self) -> usize {
        (self.fence.0 << TAG_BITS | self.writer.0) << KIND_BITS | self.kind as usize
    }
}

#[test]
fn an_origin_is_read_back_from_its_group() {
    let origin = Origin::new(Kind::Sink, "worker-7", u64::MAX);
    assert_eq!((Origin::of(origin.group()), Origin::of(0)), (Some(origin), None));
}
