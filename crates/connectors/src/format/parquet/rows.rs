//! Decodes a piece of a Parquet file.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use arrow::{
    array::RecordBatch,
    datatypes::{DataType, FieldRef, Schema},
};
use parquet::{
    arrow::{
        ProjectionMask,
        arrow_reader::{
            ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
        },
    },
    basic::Encoding,
    file::metadata::{ColumnChunkMetaData, ParquetStatisticsPolicy},
};
use serde::{Deserialize, Serialize};

use super::{
    chunks::Chunks,
    fetch::Fetch,
    footer::Footer,
    screen::{self, Screen},
    skip,
    values::convert,
};
use crate::{
    error::Result,
    format::{
        Sandboxed,
        columns::{self, check_type},
        guarded,
    },
    source::{Decoder, Wanted},
    split::{Piece, scale},
    store::OpenFile,
};

/// Later row groups are requested from a bucket until this much is on its way or waiting. It is about what one thread
/// decodes while a request is answered.
const AHEAD_BYTES: u64 = 8 << 20;

/// The rows of one piece.
pub(super) struct Rows {
    file: Arc<OpenFile>,
    footer: Footer,
    wanted: Wanted,
    /// The positions in the file of the columns to decode, ascending.
    decoded: Vec<usize>,
    /// For each wanted column, its place in `decoded`.
    order: Vec<usize>,
    spans: VecDeque<Span>,
    /// The spans that come before those, each with its reading unless it is for a sandbox.
    next: VecDeque<(Span, Option<Reading>)>,
    current: Option<Current>,
}

/// Some rows of a row group.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Span {
    group: usize,
    rows: Range<u64>,
}

/// How a span will be decoded in this process.
struct Reading {
    fields: Vec<FieldRef>,
    screen: Option<Screen>,
    fetch: Fetch,
}

enum Current {
    /// The span is what is left to decode.
    Here {
        batches: ParquetRecordBatchReader,
        chunks: Chunks,
        span: Span,
    },
    Sandboxed(Sandboxed),
}

impl Rows {
    pub fn new(file: Arc<OpenFile>, piece: &Piece, wanted: Wanted) -> Result<Self> {
        let mut rows = Self::without_spans(file, wanted)?;
        rows.spans = spans(&rows.footer, piece);
        rows.spans.retain(|span| skip::is_wanted(&rows.footer, span.group, &rows.wanted));
        guarded(&piece.file.path, || rows.fetch_ahead())?;
        Ok(rows)
    }

    pub fn of_span(file: Arc<OpenFile>, mut span: Span, skip: u64, wanted: Wanted) -> Result<Self> {
        span.rows.start += skip;
        Ok(Self { spans: [span].into(), ..Self::without_spans(file, wanted)? })
    }

    fn without_spans(file: Arc<OpenFile>, wanted: Wanted) -> Result<Self> {
        // Statistics that cannot be read are no reason to refuse the file.
        let with_statistics = |_| Footer::read_keeping(&file, ParquetStatisticsPolicy::KeepAll).ok();
        let footer = wanted.ranges.as_ref().and_then(with_statistics).map_or_else(|| Footer::read(&file), Ok)?;
        let positions =
            columns::positions(&file.path, &columns::names(&wanted.schema), &columns::names(&footer.schema))?;
        for (field, &position) in wanted.schema.fields().iter().zip(&positions) {
            check_type(&file.path, field, footer.schema.field(position).data_type())?;
        }
        let mut decoded: Vec<usize> = wanted.columns.iter().map(|&column| positions[column]).collect();
        decoded.sort_unstable();
        decoded.dedup();
        let order = wanted.columns.iter().map(|&column| decoded.partition_point(|&p| p < positions[column])).collect();
        Ok(Self { file, footer, wanted, decoded, order, spans: VecDeque::new(), next: VecDeque::new(), current: None })
    }

    fn advance(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            match &mut self.current {
                Some(Current::Here { batches, chunks, span }) if !span.rows.is_empty() => {
                    let Some(batch) = chunks.screened(|| batches.next()) else {
                        let rest = span.clone();
                        self.current = Some(self.in_sandbox(rest));
                        continue;
                    };
                    let batch = batch.transpose().map_err(|error| chunks.explain(error))?;
                    let rows_left = span.rows.end - span.rows.start;
                    let batch = batch.filter(|batch| (1..=rows_left).contains(&(batch.num_rows() as u64)));
                    let batch =
                        batch.ok_or_else(|| chunks.explain("a row group has other rows than the footer says"))?;
                    span.rows.start += batch.num_rows() as u64;
                    let arrays = self.order.iter().zip(self.wanted.columns.iter()).map(|(&place, &column)| {
                        convert(batch.column(place), self.wanted.schema.field(column).data_type())
                    });
                    let arrays = arrays.collect::<Result<_, _>>().map_err(|error| chunks.explain(error))?;
                    return Ok(Some(columns::batch(
                        &self.wanted.schema,
                        &self.wanted.columns,
                        arrays,
                        batch.num_rows(),
                    )));
                }
                Some(Current::Sandboxed(rows)) => {
                    if let Some(batch) = rows.next_batch()? {
                        return Ok(Some(batch));
                    }
                }
                _ => {}
            }
            self.current = None;
            self.fetch_ahead()?;
            let Some((span, reading)) = self.next.pop_front() else { return Ok(None) };
            self.fetch_ahead()?;
            self.current = Some(match reading {
                Some(reading) => self.open(span, reading)?,
                None => self.in_sandbox(span),
            });
        }
    }

    fn fetch_ahead(&mut self) -> Result<()> {
        // Even a row group of few bytes takes a request.
        const LEAST_BYTES: u64 = AHEAD_BYTES / 16;
        let bytes = |(_, reading): &(Span, Option<Reading>)| match reading {
            Some(reading) if self.file.is_remote() => reading.fetch.bytes().max(LEAST_BYTES),
            _ => AHEAD_BYTES,
        };
        while self.next.iter().map(bytes).sum::<u64>() < AHEAD_BYTES
            && let Some(span) = self.spans.pop_front()
        {
            let reading = self.begin(span.group)?;
            self.next.push_back((span, reading));
        }
        Ok(())
    }

    fn in_sandbox(&self, span: Span) -> Current {
        Current::Sandboxed(Sandboxed::new(self.file.clone(), self.wanted.clone(), &span))
    }

    /// Gives `None` for a row group that needs a sandbox.
    fn begin(&self, group: usize) -> Result<Option<Reading>> {
        let metadata = &self.footer.metadata;
        let leaves = metadata.file_metadata().schema_descr();
        let mut fields: Vec<FieldRef> = self.footer.decoded.fields().to_vec();
        let (mut ranges, mut dictionaries) = (Vec::new(), Vec::new());
        let mut is_plain = self.decoded.len() <= screen::MOST_COLUMNS;
        for (leaf, chunk) in metadata.row_group(group).columns().iter().enumerate() {
            let position = leaves.get_column_root_idx(leaf);
            if self.decoded.binary_search(&position).is_err() {
                continue;
            }
            let (start, length) = chunk.byte_range();
            ranges.push(start..start.saturating_add(length));
            is_plain &= screen::is_plain(chunk, fields[position].data_type());
            if fields[position].data_type() == &DataType::Utf8 {
                let data_type = text_type(chunk);
                dictionaries.extend(ranges.last().filter(|_| data_type != DataType::Utf8View).cloned());
                fields[position] = Arc::new(fields[position].as_ref().clone().with_data_type(data_type));
            }
        }
        let screen = baton_sandbox::is_available().then(|| Screen::new(ranges.len(), dictionaries));
        if screen.is_some() && !is_plain {
            return Ok(None);
        }
        Ok(Some(Reading { fields, screen, fetch: Fetch::start(&self.file, ranges)? }))
    }

    fn open(&self, span: Span, Reading { fields, screen, fetch }: Reading) -> Result<Current> {
        let (Span { group, rows }, metadata) = (span.clone(), &self.footer.metadata);
        let leaves = metadata.file_metadata().schema_descr();
        let chunks = Chunks::new(self.file.clone(), fetch, screen)?;
        let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
        let typed = ArrowReaderMetadata::try_new(metadata.clone(), options).map_err(|error| chunks.explain(error))?;
        let mut builder = ParquetRecordBatchReaderBuilder::new_with_metadata(chunks.clone(), typed)
            .with_projection(ProjectionMask::roots(leaves, self.decoded.iter().copied()))
            .with_row_groups(vec![group])
            .with_batch_size(self.wanted.batch_rows);
        let rows_left = rows.end - rows.start;
        if rows_left < metadata.row_group(group).num_rows() as u64 {
            builder = builder.with_offset(rows.start as usize).with_limit(rows_left as usize);
        }
        Ok(Current::Here { batches: builder.build().map_err(|error| chunks.explain(error))?, chunks, span })
    }
}

impl Decoder for Rows {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let file = self.file.clone();
        guarded(&file.path, || self.advance())
    }
}

/// The rows of a piece. A boundary between pieces moves to the edge of a row group, unless the group is much larger
/// than a piece. It depends on the boundary and the file alone, so that two pieces agree on the one between them.
fn spans(footer: &Footer, piece: &Piece) -> VecDeque<Span> {
    let piece_rows = footer.rows.div_ceil(piece.count.max(1)).max(1);
    let ours = scale(footer.rows, piece.start, piece.file.bytes)..scale(footer.rows, piece.end, piece.file.bytes);
    let (mut spans, mut first) = (VecDeque::new(), 0);
    for (group, metadata) in footer.metadata.row_groups().iter().enumerate() {
        let rows = metadata.num_rows() as u64;
        let slices = if piece.file.is_object() { 1 } else { ((rows + piece_rows / 4) / piece_rows).max(1) };
        let mut slices = (0..slices)
            .map(|slice| scale(rows, slice, slices)..scale(rows, slice + 1, slices))
            .filter(|slice| !slice.is_empty() && ours.contains(&(first + slice.start.midpoint(slice.end))));
        if let Some(slice) = slices.next() {
            spans.push_back(Span { group, rows: slice.start..slices.next_back().unwrap_or(slice).end });
        }
        first += rows;
    }
    spans
}

/// Text with few values stays a dictionary. Other text is viewed where it lies in its page. Neither is copied.
fn text_type(chunk: &ColumnChunkMetaData) -> DataType {
    let is_dictionary = |encoding| matches!(encoding, Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY);
    let is_all_dictionary = match chunk.page_encoding_stats_mask() {
        Some(pages) => pages.encodings().all(is_dictionary),
        None => chunk.encodings().any(is_dictionary),
    };
    // A key takes up to two bytes, so with more than twice that for each row, values seldom repeat.
    if is_all_dictionary && chunk.uncompressed_size() / 4 < chunk.num_values() {
        DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8))
    } else {
        DataType::Utf8View
    }
}
