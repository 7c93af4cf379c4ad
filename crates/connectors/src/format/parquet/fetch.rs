//! Decides how the column chunks of a row group are read, and requests them ahead where a read waits for a network.
//!
//! Small chunks are read whole, and neighbours together. Large ones are decoded side by side, so each is read a part at a
//! time. From a bucket, every needed byte is requested once and before the decoder comes to it.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;

use crate::{
    error::Result,
    store::{OpenFile, Pending},
};

/// About the most that is in memory of one row group.
const GROUP_BYTES: u64 = 16 << 20;
/// A request should be worth its fixed cost, and yet leave others to run beside it.
const REQUEST_BYTES: Range<u64> = 128 << 10..4 << 20;
/// A smaller chunk has too few pages to skip any.
const PAGED_BYTES: u64 = 1 << 20;
/// So many parts of a large chunk are requested ahead.
const PARTS_AHEAD: u64 = 2;

/// Parts of a file, in order and with their offsets.
pub(super) type Fetched = Vec<(u64, Bytes)>;

/// The reading of one row group's chunks.
pub(super) struct Fetch {
    whole: Vec<(Range<u64>, Option<Pending>)>,
    streams: Vec<Stream>,
}

/// A large chunk in a bucket, which is read from its start to its end.
pub(super) struct Stream {
    pub range: Range<u64>,
    part_bytes: u64,
    /// The bytes that have arrived and may still be needed, and where they begin.
    arrived: (u64, Bytes),
    pending: VecDeque<Pending>,
    /// Where the next request will begin.
    requested: u64,
}

impl Fetch {
    /// Does not wait. In a folder it does not read either, and unless `is_most` of the rows are wanted, it leaves large chunks
    /// to be read by the page.
    pub fn start(file: &OpenFile, mut chunks: Vec<Range<u64>>, is_most: bool) -> Result<Self> {
        chunks.iter().try_for_each(|chunk| file.check_range(chunk.start, chunk.end - chunk.start))?;
        chunks.sort_unstable_by_key(|chunk| chunk.start);
        if !file.is_remote() {
            chunks.retain(|chunk| is_most || length(chunk) < PAGED_BYTES);
            let mut whole = coalesced(chunks, file.gap_bytes(), u64::MAX);
            if whole.iter().map(length).sum::<u64>() > GROUP_BYTES {
                whole.clear();
            }
            return Ok(Self { whole: whole.into_iter().map(|range| (range, None)).collect(), streams: Vec::new() });
        }
        let share = GROUP_BYTES / chunks.len().max(1) as u64;
        let part_bytes = (share / PARTS_AHEAD).clamp(REQUEST_BYTES.start, REQUEST_BYTES.end);
        let (small, large): (_, Vec<_>) = chunks.into_iter().partition(|it| length(it) <= PARTS_AHEAD * part_bytes);
        let whole = coalesced(small, file.gap_bytes(), REQUEST_BYTES.end);
        Ok(Self {
            whole: whole.into_iter().map(|range| (range.clone(), file.request(range))).collect(),
            streams: large.into_iter().map(|range| Stream::start(file, range, part_bytes)).collect(),
        })
    }

    /// What has been requested so far.
    pub fn bytes(&self) -> u64 {
        let of_streams = self.streams.iter().map(|stream| stream.requested - stream.range.start);
        self.whole.iter().map(|(range, _)| length(range)).chain(of_streams).sum()
    }

    /// The chunks that are read whole, and the large ones.
    pub fn finish(self, file: &OpenFile) -> Result<(Fetched, Vec<Stream>)> {
        let read = |(range, pending): (Range<u64>, Option<Pending>)| {
            Ok((range.start, pending.map_or_else(|| file.read(range.start, length(&range)), Pending::wait)?))
        };
        Ok((self.whole.into_iter().map(read).collect::<Result<_>>()?, self.streams))
    }
}

impl Stream {
    fn start(file: &OpenFile, range: Range<u64>, part_bytes: u64) -> Self {
        let (arrived, requested) = ((range.start, Bytes::new()), range.start);
        let mut stream = Self { range, part_bytes, arrived, pending: VecDeque::new(), requested };
        stream.request_more(file);
        stream
    }

    fn request_more(&mut self, file: &OpenFile) {
        while self.requested < self.range.end && (self.pending.len() as u64) < PARTS_AHEAD {
            let part = self.requested..self.range.end.min(self.requested + self.part_bytes);
            self.requested = part.end;
            self.pending.push_back(file.request(part).expect("a remote file takes requests"));
        }
    }

    /// The bytes of `wanted`, unless they have been passed already or reach beyond the chunk.
    pub fn read(&mut self, file: &OpenFile, wanted: Range<u64>) -> Result<Option<Bytes>> {
        if wanted.start < self.arrived.0 || wanted.end > self.range.end {
            return Ok(None);
        }
        let mut end = self.arrived.0 + self.arrived.1.len() as u64;
        if end < wanted.end {
            let start = wanted.start.min(end);
            let mut parts = vec![self.arrived.1.slice((start - self.arrived.0) as usize..)];
            // If a request fails, what follows it must never be taken for the missing bytes.
            self.arrived = (self.range.end, Bytes::new());
            while end < wanted.end {
                let part = self.pending.pop_front().expect("the rest of the chunk is requested in turn").wait()?;
                end += part.len() as u64;
                parts.push(part);
                self.request_more(file);
            }
            self.arrived = (start, parts.concat().into());
        }
        let (start, bytes) = &self.arrived;
        Ok(Some(bytes.slice((wanted.start - start) as usize..(wanted.end - start) as usize)))
    }
}

/// Joins sorted ranges that are at most `gap_bytes` apart, into ranges of up to `most_bytes`.
pub(super) fn coalesced(mut ranges: Vec<Range<u64>>, gap_bytes: u64, most_bytes: u64) -> Vec<Range<u64>> {
    ranges.dedup_by(|next, last| {
        let joins = next.start <= last.end + gap_bytes && next.end - last.start <= most_bytes;
        last.end = if joins { last.end.max(next.end) } else { last.end };
        joins
    });
    ranges
}

fn length(range: &Range<u64>) -> u64 {
    range.end - range.start
}
