//! A Kafka topic as a stream. See journal/kafka.md.
//!
//! The coordinator follows all partitions, and cuts them into batches by their timestamps. A cut pins its records by a digest.
//! Any worker can then fetch any partition's slice of the batch, and gets those records or an error.
//!
//! | file | what it holds |
//! | --- | --- |
//! | `connection`, `pool` | the operator's settings, and the clients that are kept between uses |
//! | `native` | the calls into librdkafka that `rdkafka` does not wrap |
//! | `canvass` | how many brokers must be heard before a leader's word counts |
//! | `retries` | how long the brokers are waited for |
//! | `survey` | what a submission fixes |
//! | `continuity` | going on in a partition only if it still has the last record that was read |
//! | `gaps` | whether offsets without a committed record are those of transactions |
//! | `cutter`, `ahead` | finding the end of each batch, and the records that are dated too far ahead to be one |
//! | `reader`, `json` | a slice's records, and the rows that they make |

mod ahead;
mod canvass;
mod connection;
mod continuity;
mod cutter;
mod gaps;
mod json;
mod native;
mod pool;
mod reader;
mod resumption;
mod retries;
mod survey;

use std::time::{SystemTime, UNIX_EPOCH};

pub use self::{
    connection::{KAFKA_VARIABLES, use_kafka_clusters},
    cutter::{Cutter, Cutting},
    reader::files_of_cut,
    resumption::rest_of_cut,
    survey::PinnedTopic,
};
pub(crate) use self::{
    reader::{PinnedSlice, decode},
    survey::survey,
};

fn now_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as i64)
}
