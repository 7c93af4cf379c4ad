//! The messages of a join that fetches by key.

use baton_plan::StageId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A stage, and a position in its [`baton_plan::Stage::fetches`].
pub type FetchId = (StageId, usize);

/// In the order in which they are sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fetching {
    /// To every worker: the sender is ready for requests. The fields are those of [`baton_operators::Summary`].
    Holds {
        /// The join.
        fetch: FetchId,
        /// How many keys the sender has.
        keys: u64,
        /// The size of their rows.
        bytes: u64,
        /// Where those keys lie.
        ranges: Vec<(i64, i64)>,
    },
    /// Encoded keys, under a number of the asker's.
    Request(FetchId, u64, Bytes),
    /// The encoded counts and rows of the [`baton_operators::Answer`] to the request with that number.
    Response(u64, Bytes, Bytes),
    /// To every worker: the sender has had its last answer.
    Done(FetchId),
}
