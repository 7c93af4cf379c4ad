//! Tells a record that is dated ahead from one that follows a quiet spell. The first ends no batch, as all that is behind
//! it in its partition would wait for its time.
//!
//! A record is dated ahead if it was there over an hour before its timestamp. Kafka does not keep when it came. So the
//! evidence is that it is still so early, or else the records behind it that are dated so early. Those may as well have come
//! late, so the reading wins by which fewer records are out of place.

use std::{sync::Arc, time::Instant};

use rdkafka::{Offset, error::RDKafkaErrorCode as Code};

use super::{
    Cutting,
    connection::Client,
    native::{Cursor, GLANCE},
    now_ms,
    retries::PATIENCE,
};
use crate::error::Result;

const MOST_AHEAD_MS: i64 = 60 * 60 * 1000;
const TUNING: [(&str, &str); 2] = [("check.crcs", "true"), ("queued.max.messages.kbytes", "4096")];

/// A record's place, and its timestamp.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Dated {
    pub offset: i64,
    pub timestamp_ms: i64,
}

/// What the last search behind a record of one partition has found.
pub(super) enum Evidence {
    None,
    /// The first of enough records that were dated over an hour earlier.
    Earlier(Dated),
    NothingBehind(Dated),
}

impl Evidence {
    /// Whether a `record` that would end the batch of `until_ms` is dated ahead.
    pub fn is_ahead(&mut self, cutting: &Cutting, partition: usize, record: Dated, until_ms: i64) -> Result<bool> {
        let hour_before_ms = record.timestamp_ms - MOST_AHEAD_MS;
        // One that is dated before this batch has come late, so its date does not say when.
        let too_early = until_ms - cutting.topic.every_ms..hour_before_ms;
        let proves_it = |other: &Dated| other.offset > record.offset && too_early.contains(&other.timestamp_ms);
        // A run that had never been held up would have cut the batch at this time.
        if hour_before_ms <= until_ms.max(cutting.submitted_at_ms) {
            return Ok(false);
        }
        match self {
            _ if now_ms() < hour_before_ms => Ok(true),
            Self::Earlier(other) if proves_it(other) => Ok(true),
            Self::NothingBehind(searched) if *searched == record => Ok(false),
            _ => {
                let found = search(cutting, (partition, record.offset), proves_it)?;
                *self = found.map_or(Self::NothingBehind(record), Self::Earlier);
                Ok(found.is_some())
            }
        }
    }
}

/// The first such record from an offset on, if the partition has as many of them as there are others before that one.
/// A client has only one cursor for a partition, so this takes its own.
fn search(
    Cutting { topic, pinned, .. }: &Cutting,
    (partition, offset): (usize, i64),
    is_wanted: impl Fn(&Dated) -> bool,
) -> Result<Option<Dated>> {
    let client = Arc::new(Client::new(topic, &TUNING)?);
    let end = client.edges(partition + 1, Offset::End)?[partition];
    let mut cursor = Cursor::open(&client, partition, offset).map_err(|code| client.explain(code))?;
    let (mut moved_at, mut first, mut unmatched) = (Instant::now(), None, 0_i64);
    while cursor.position < end {
        let place = (partition, cursor.position);
        let next = cursor.peek(GLANCE).map_err(|code| client.explain_fetch(code, &pinned.id, place))?;
        match next.map(|record| Dated { offset: record.offset, timestamp_ms: record.timestamp_ms }) {
            Some(record) => {
                if is_wanted(&record) {
                    first.get_or_insert(record);
                    unmatched -= 1;
                    if unmatched <= 0 {
                        return Ok(first);
                    }
                } else if first.is_none() {
                    unmatched += 1;
                }
                cursor.advance();
                moved_at = Instant::now();
            }
            None if moved_at.elapsed() > PATIENCE => return Err(client.explain(Code::OperationTimedOut)),
            None => {}
        }
    }
    Ok(None)
}
