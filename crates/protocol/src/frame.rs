//! What travels on a channel: one edge, from one worker to one worker.
//!
//! ```text
//! Open(v)  Data ...  Close(v)  Checkpoint(v)  Open(v + 1)  Data ...
//! ```
//!
//! Rows carry no version. Their place between the markers is their version.

use serde::{Deserialize, Serialize};

use crate::{Digest, Version};

/// A marker, or rows of type `R`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame<R> {
    /// What follows was made with this version of the state. The state's bytes reach each worker once, in the `Open`
    /// that comes round the back edge; here their digest stands for them.
    Open(Version, Digest),
    /// Rows.
    Data(Data<R>),
    /// Before the loop, in a shuffle that can be resumed: the sender has no more rows from this wave of splits.
    EndOfWave,
    /// The version has no more rows on this channel.
    Close(Version),
    /// Everything ahead of this belongs to the version's checkpoint, and nothing behind it does.
    Checkpoint(Version),
}

/// Rows on their way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Data<R> {
    /// Which of the receiver's parts they are for: one of its shards, or one of its splits.
    pub part: usize,
    /// How much credit they take.
    pub bytes: usize,
    /// The rows.
    pub rows: R,
}

impl<R> Data<R> {
    /// The same rows, in another form.
    pub fn map<T>(self, change: impl FnOnce(R) -> T) -> Data<T> {
        Data { part: self.part, bytes: self.bytes, rows: change(self.rows) }
    }
}

impl<R> Frame<R> {
    /// The same frame, with its rows in another form.
    pub fn map<T>(self, change: impl FnOnce(R) -> T) -> Frame<T> {
        match self {
            Self::Open(version, digest) => Frame::Open(version, digest),
            Self::Data(data) => Frame::Data(data.map(change)),
            Self::EndOfWave => Frame::EndOfWave,
            Self::Close(version) => Frame::Close(version),
            Self::Checkpoint(version) => Frame::Checkpoint(version),
        }
    }

    /// The name and version of a marker.
    pub fn marker(&self) -> Option<(&'static str, Version)> {
        match *self {
            Self::Open(version, _) => Some(("open", version)),
            Self::Data(_) | Self::EndOfWave => None,
            Self::Close(version) => Some(("close", version)),
            Self::Checkpoint(version) => Some(("checkpoint", version)),
        }
    }
}
