//! A Kafka topic as a stream. See journal/kafka.md.
//!
//! The coordinator follows all partitions, and cuts them into batches by their timestamps. A cut pins its records by a digest.
//! Any worker can then fetch any partition's slice of the batch, and gets those records or an error.
//!
//! | file | what it holds |
//! | --- | --- |
//! | `connection`, `pool` | the operator's settings, and the clients that are kept between uses |
//! | `native` | the calls into librdkafka that `rdkafka` does not wrap |
//! | `listener` | what is taken from the library's log |
//! | `canvass` | how many brokers must be heard before a leader's word counts |
//! | `retries`, `silence` | how long the brokers are waited for |
//! | `survey`, `start`, `resumption` | what a submission fixes, and the offsets at which a run or a fork begins |
//! | `continuity` | going on in a partition only if it still has the last record that was read |
//! | `gaps` | whether offsets without a committed record are those of transactions |
//! | `cutter` | finding the end of each batch |
//! | `reader`, `json` | a slice's records, and the rows that they make |
//! | `producer`, `group`, `ends`, `overheard` | the clients by which `baton-delivery` writes to topics |

mod canvass;
mod connection;
mod continuity;
mod cutter;
mod detours;
mod ends;
mod gaps;
mod group;
mod held_back;
mod json;
mod listener;
mod native;
mod overheard;
mod pool;
mod producer;
mod reader;
mod resumption;
mod retries;
mod silence;
mod start;
mod survey;

use std::time::{SystemTime, UNIX_EPOCH};

pub use self::{
    connection::{KAFKA_VARIABLES, kafka_connections, use_kafka_clusters},
    cutter::{Cutter, Cutting},
    detours::{hear_of_brokers, known_brokers},
    ends::{End, TopicEnds},
    group::GroupReader,
    producer::{GroupOffset, Message, Producer, ProducerError},
    reader::files_of_cut,
    resumption::resume,
    survey::PinnedTopic,
};
pub(crate) use self::{
    reader::{PinnedSlice, decode},
    survey::survey,
};

/// Whether a date is further ahead of another than two sound clocks would be.
fn is_ahead(date_ms: i64, of_ms: i64) -> bool {
    const MOST_SKEW_MS: i64 = 60_000;
    date_ms > of_ms.saturating_add(MOST_SKEW_MS)
}

fn now_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as i64)
}
