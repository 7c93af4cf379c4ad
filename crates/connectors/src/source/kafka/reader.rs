//! Fetches one partition's slice of a batch, checks it against the cut, and makes rows of it.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray},
    datatypes::{DataType, Field, Schema, TimeUnit},
};
use baton_protocol::cuts::{Slice, TopicCut};
use baton_types::Topic;
use serde::{Deserialize, Serialize};

use super::{
    connection::Client,
    continuity::Approach,
    cutter::Entry,
    json::{Rows, Unreadable},
    native::Cursor,
    pool,
};
use crate::{
    File, InputError,
    error::Result,
    file::{Layout, Revision},
    source::{Decoder, Wanted},
};

/// About so much is fetched before it is decoded.
const CHUNK_BYTES: usize = 8 << 20;
/// Each record costs about as much as so many bytes of a value.
const RECORD_BYTES: u64 = 32;

/// What stands for a file, in a batch of a topic.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct PinnedSlice {
    topic_id: String,
    partition: usize,
    until_ms: i64,
    pub slice: Slice,
}

/// The parts of a batch: one for each partition that has a record in it.
pub fn files_of_cut(topic: &Topic, cut: &TopicCut) -> Vec<File> {
    let file = |(partition, &slice): (usize, &Slice)| {
        let pinned = PinnedSlice { topic_id: cut.topic_id.clone(), partition, until_ms: cut.until_ms, slice };
        let (path, bytes) = (format!("{topic}/{partition}"), slice.bytes + RECORD_BYTES * slice.records);
        File::new(path, bytes, Revision::Slice(pinned.into()), Layout::Records { cuts: Vec::new() })
    };
    cut.partitions.iter().enumerate().filter(|(_, slice)| slice.records > 0).map(file).collect()
}

pub(super) fn rejects_schema() -> Schema {
    let columns = [
        ("partition", DataType::Int32),
        ("offset", DataType::Int64),
        ("timestamp", DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))),
        ("value", DataType::Utf8),
        ("error", DataType::Utf8),
    ];
    Schema::new(columns.map(|(name, data_type)| Field::new(name, data_type, true)).to_vec())
}

pub(crate) fn decode(pinned: &PinnedSlice, wanted: Wanted) -> Result<Box<dyn Decoder>> {
    let topic = wanted.spec.topic().ok_or_else(|| InputError::path(&wanted.spec.path, "is no topic"))?.clone();
    let (client, slice) = (pool::take(&topic, &pinned.topic_id)?, pinned.slice);
    let cursor = Approach::new(&client, pinned.partition, &slice)?.finish(&pinned.topic_id)?;
    let seen = Slice { end: slice.end, ..Slice::empty(slice.start, slice.after) };
    Ok(Box::new(SliceReader { topic, pinned: pinned.clone(), wanted, fetching: Some((cursor, client)), seen }))
}

struct SliceReader {
    topic: Topic,
    pinned: PinnedSlice,
    wanted: Wanted,
    /// Until all has been fetched.
    fetching: Option<(Cursor, Arc<Client>)>,
    seen: Slice,
}

/// A record whose value is in a buffer.
struct Fetched {
    offset: i64,
    timestamp_ms: i64,
    value: Option<Range<usize>>,
}

impl Decoder for SliceReader {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        while let Some(fetching) = self.fetching.take() {
            let (records, values) = self.fetch(fetching)?;
            let batch = self.rows_of(&records, &values)?.project(&self.wanted.columns).expect("they are its columns");
            if batch.num_rows() > 0 {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }
}

impl SliceReader {
    /// The next records. The last come only once the whole slice has matched its digest, so no version is complete before that.
    fn fetch(&mut self, (mut cursor, client): (Cursor, Arc<Client>)) -> Result<(Vec<Fetched>, Vec<u8>)> {
        let PinnedSlice { ref topic_id, partition, until_ms, slice } = self.pinned;
        let mut values = Vec::with_capacity(CHUNK_BYTES.min(slice.bytes.saturating_sub(self.seen.bytes) as usize));
        let mut records = Vec::new();
        while self.seen.records < slice.records {
            if records.len() == self.wanted.batch_rows || values.len() >= CHUNK_BYTES {
                self.fetching = Some((cursor, client));
                return Ok((records, values));
            }
            let place = (partition, cursor.position);
            let next = cursor.peek_before(slice.end).map_err(|code| client.explain_fetch(code, topic_id, place))?;
            let Some(record) = next else { break };
            Entry::of(&record).add_to(&mut self.seen, until_ms);
            let value = record.value.map(|value| {
                values.extend_from_slice(value);
                values.len() - value.len()..values.len()
            });
            records.push(Fetched { offset: record.offset, timestamp_ms: record.timestamp_ms, value });
            cursor.advance();
        }
        drop(cursor);
        if self.seen != slice {
            client.partitions_of(topic_id)?;
            let Slice { start, end, .. } = slice;
            let how =
                format!("partition {partition} has other records from offset {start} to {end}, as after a compaction");
            return Err(InputError::changed(&client.path, 0, how));
        }
        pool::put_back(client, topic_id);
        Ok((records, values))
    }

    /// With all columns. Whether a record can be read must not depend on which of them a plan wants.
    fn rows_of(&self, records: &[Fetched], values: &[u8]) -> Result<RecordBatch> {
        let (mut rows, mut rejects) = (Rows::new(&self.wanted.spec.columns), Vec::new());
        for record in records {
            let value = record.value.clone().map(|range| &values[range]);
            let read = value.ok_or(Unreadable::NoValue).and_then(|value| rows.add(value));
            match read {
                Ok(()) => {}
                Err(cause) if self.topic.has_rejects => rejects.push((record, value, cause)),
                Err(cause) => {
                    // A list of runs shows only the path.
                    let path = format!("{}, partition {}, offset {}", self.topic, self.pinned.partition, record.offset);
                    let advice = "with `rejects: NAME` on the input, such records go to a table of that name";
                    return Err(InputError::unsupported(&path, format!("cannot be read: {cause}; {advice}")));
                }
            }
        }
        if self.topic.rejects_of.is_none() {
            return Ok(rows.finish());
        }
        let times = rejects.iter().map(|(record, ..)| record.timestamp_ms.checked_mul(1000).filter(|time| *time >= 0));
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int32Array::from_value(self.pinned.partition as i32, rejects.len())),
            Arc::new(Int64Array::from_iter_values(rejects.iter().map(|(record, ..)| record.offset))),
            Arc::new(TimestampMicrosecondArray::from_iter(times).with_timezone("UTC")),
            Arc::new(StringArray::from_iter(rejects.iter().map(|(_, value, _)| value.map(as_text)))),
            Arc::new(StringArray::from_iter_values(rejects.iter().map(|(.., cause)| cause.to_string()))),
        ];
        Ok(RecordBatch::try_new(rejects_schema().into(), columns).expect("they are its columns"))
    }
}

/// No text in PostgreSQL may have U+0000, and a reject must not stop the run that delivers it there.
fn as_text(value: &[u8]) -> String {
    String::from_utf8_lossy(value).replace('\0', "\u{fffd}")
}
