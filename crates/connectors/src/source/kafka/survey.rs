//! What a submission fixes of a topic: which one it is, and where its records begin.

use arrow::datatypes::{Field, Schema};
use baton_protocol::cuts::Timetable;
use baton_types::Topic;
use rdkafka::{Offset, error::RDKafkaErrorCode as Code};
use serde::{Deserialize, Serialize};

use super::{connection::Client, now_ms, reader::rejects_schema, retries::patiently};
use crate::{InputError, InputSpec, error::Result, source::Survey};

/// A topic that is quiet now may not stay so, and a plan for no rows would suit it badly then.
const LEAST_EXPECTED_ROWS: u64 = 25_000;
const EXPECTED_REJECTS: u64 = 100;
/// The present rate is that over so long.
const RECENT_MS: i64 = 10_000;

/// A topic as it was at submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedTopic {
    /// See [`baton_protocol::cuts::TopicCut::topic_id`].
    pub(super) id: String,
    /// For each partition, the first offset with a timestamp of at least `from`, or else its end. For a fork that goes on
    /// with what is left, it is the end. No record from there on may be missed.
    pub(super) first: Vec<i64>,
    /// When its batches end.
    pub timetable: Timetable,
}

/// The table of an input's rejects has no pin of its own.
pub(crate) fn survey(topic: &Topic, spec: &InputSpec) -> Result<(Survey, Option<PinnedTopic>)> {
    if topic.rejects_of.is_some() {
        return Ok((Survey::new(rejects_schema(), EXPECTED_REJECTS), None));
    }
    let (client, now_ms) = (Client::new(topic, &[])?, now_ms());
    let (id, partitions) = client.describe()?;
    client.check_uncompacted()?;
    // This comes first, so that no record which arrives meanwhile is passed over.
    let ends = client.edges(partitions, Offset::End)?;
    let offsets_at = |time_ms: i64| -> Result<Vec<i64>> {
        let found = client.offsets(partitions, Offset::Offset(time_ms))?;
        Ok(found.into_iter().zip(&ends).map(|(found, end)| found.unwrap_or(*end)).collect())
    };
    let first = offsets_at(topic.from_ms)?;
    if !topic.begins_later
        && let Some((partition, oldest)) = first_incomplete(topic, partitions)?
    {
        let problem = format!(
            "may no longer have all records since `from`: those before offset {oldest} of partition {partition} have expired; \
             give a later `from`: after that partition's oldest record, or one that has yet to come"
        );
        return Err(InputError::path(&client.path, problem));
    }

    let per_batch = |starts: &[i64], ends: &[i64], span_ms: i64| {
        let records: i64 = starts.iter().zip(ends).map(|(start, end)| end - start).sum();
        (records as f64 * topic.every_ms as f64 / span_ms as f64) as u64
    };
    let recent_ms = RECENT_MS.max(topic.every_ms);
    let rows = per_batch(&first, &offsets_at(topic.until_ms(1))?, topic.every_ms)
        .max(per_batch(&first, &ends, topic.every_ms.max(now_ms - topic.from_ms)))
        .max(per_batch(&offsets_at(now_ms - recent_ms)?, &ends, recent_ms));
    let first = if topic.begins_later { ends } else { first };
    let timetable = Timetable { every_ms: topic.every_ms as u64, from_ms: topic.from_ms as u64 };
    let fields = Vec::from_iter(spec.columns.iter().map(|it| Field::new(&it.name, it.data_type.clone(), true)));
    Ok((Survey::new(Schema::new(fields), rows.max(LEAST_EXPECTED_ROWS)), Some(PinnedTopic { id, first, timetable })))
}

/// A partition whose removed records are not known to be older than `from`, and its oldest offset.
///
/// The topic's retention proves nothing: it may have been shorter, and records can be deleted on request.
fn first_incomplete(topic: &Topic, partitions: usize) -> Result<Option<(usize, i64)>> {
    if now_ms() <= topic.from_ms {
        return Ok(None);
    }
    let (client, from) = (Client::inquirer(topic)?, Offset::Offset(topic.from_ms));
    let (first, oldest) = (client.offsets(partitions, from)?, client.edges(partitions, Offset::Beginning)?);
    let ends = client.edges(partitions, Offset::End)?;
    for partition in (0..partitions).filter(|&it| oldest[it] > 0) {
        let follows_older = |first: Option<i64>| first > Some(oldest[partition]);
        let is_whole = match first[partition] {
            found @ Some(_) => follows_older(found),
            // The brokers know the dates of deleted records for as long as they keep the segment. Their search ends in
            // that segment, so it may find nothing although later ones have such records.
            None => match patiently(|limit| client.handle.newest_ms(partition, limit)) {
                Ok(Some(newest_ms)) if newest_ms < topic.from_ms => true,
                // It may only just have come.
                Ok(Some(_)) => follows_older(client.offsets(partitions, from)?[partition]),
                Ok(None) | Err(Code::UnsupportedFeature | Code::UnsupportedVersion) => {
                    oldest[partition] < ends[partition]
                }
                Err(code) => return Err(client.explain(code)),
            },
        };
        if !is_whole {
            return Ok(Some((partition, oldest[partition])));
        }
    }
    Ok(None)
}
