//! Makes sure that a partition goes on from what has been read of it.
//!
//! Brokers may lose the end of a log, and give its offsets to other records. Whoever went on at the old end would pass those over.
//! So reading begins at the last record that is known, which must be the same, and the only one before the new offsets.

use std::sync::Arc;

use baton_protocol::{
    Digest,
    cuts::{Landmark, Slice},
};
use rdkafka::{Offset, error::RDKafkaErrorCode as Code};

use super::{
    connection::Client,
    native::{Cursor, Record},
};
use crate::{InputError, error::Result};

pub(super) fn landmark(&Record { offset, timestamp_ms, value }: &Record) -> Landmark {
    let header = [offset, timestamp_ms, value.map_or(-1, |value| value.len() as i64)].map(i64::to_le_bytes);
    Landmark { offset, digest: Digest::of_parts([value.unwrap_or_default(), header.as_flattened()]) }
}

/// A cursor on its way to the start of a slice. Several can fetch at once.
pub(super) struct Approach {
    cursor: Cursor,
    client: Arc<Client>,
    partition: usize,
    start: i64,
    expected: Option<Landmark>,
}

impl Approach {
    pub fn new(client: &Arc<Client>, partition: usize, slice: &Slice) -> Result<Self> {
        let expected = slice.after;
        let from = expected.map_or(slice.start, |after| after.offset);
        let cursor = Cursor::open(client, partition, from).map_err(|code| client.explain(code))?;
        Ok(Self { cursor, client: client.clone(), partition, start: slice.start, expected })
    }

    /// Gives a cursor whose next record is the first from the slice's start on.
    pub fn finish(self, topic_id: &str) -> Result<Cursor> {
        let Self { mut cursor, client, partition, start, mut expected } = self;
        loop {
            let position = cursor.position;
            match cursor.peek_before(start) {
                Ok(Some(record)) if expected.take() == Some(landmark(&record)) => cursor.advance(),
                Ok(_) => break,
                Err(Code::OperationTimedOut) => return Err(client.explain(Code::OperationTimedOut)),
                Err(code) => {
                    // What has been read may expire.
                    client.partitions_of(topic_id)?;
                    let oldest = client.edges(partition + 1, Offset::Beginning)?[partition];
                    if oldest <= position {
                        return Err(client.explain_fetch(code, topic_id, (partition, position)));
                    }
                    drop(cursor);
                    cursor =
                        Cursor::open(&client, partition, oldest.min(start)).map_err(|code| client.explain(code))?;
                    expected = None;
                }
            }
        }
        if cursor.position < start || expected.is_some() {
            client.partitions_of(topic_id).and_then(|_| client.check_uncompacted())?;
            let how = format!(
                "the brokers have lost records before offset {start} of partition {partition}, and others have their place"
            );
            return Err(InputError::changed(&client.path, 0, how));
        }
        Ok(cursor)
    }
}
