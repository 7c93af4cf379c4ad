//! Decodes some rows of one row group in this process: most integers and texts by our own decoder, and all else by the library.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, FieldRef},
};
use parquet::{
    arrow::{
        ProjectionMask,
        arrow_reader::{ParquetRecordBatchReader, RowSelector},
        parquet_to_arrow_field_levels,
    },
    basic::Encoding,
    file::metadata::ColumnChunkMetaData,
};
use serde::{Deserialize, Serialize};

use super::{
    chunks::Chunks,
    fetch::Fetch,
    flat::{self, FlatColumn},
    footer::Footer,
    page_counts::PageCounts,
    pages::GroupPages,
    screen::{self, Screen},
};
use crate::{BATCH_ROWS, InputError, error::Result, store::OpenFile};

/// Some rows of a row group.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Span {
    pub group: usize,
    pub rows: Range<u64>,
}

/// How a row group will be decoded. Its bytes have been requested.
pub(super) struct Reading {
    fields: Vec<FieldRef>,
    /// For each decoded column, its position in the file, and its leaf if it is for a [`FlatColumn`].
    columns: Vec<(usize, Option<usize>)>,
    /// All the leaves of those columns.
    leaves: Vec<usize>,
    screen: Option<Screen>,
    pub fetch: Fetch,
}

/// A span that is being decoded.
pub(super) struct Group {
    /// What is left of it.
    pub span: Span,
    /// If the span ends with its row group, the chunks that are decoded.
    ending_chunks: Option<Vec<ColumnChunkMetaData>>,
    chunks: Chunks,
    library: ParquetRecordBatchReader,
    /// For each decoded column. The library has those that are `None`.
    flat: Vec<Option<Box<dyn FlatColumn>>>,
}

pub(super) enum Decoded {
    /// So many rows, in an array for each decoded column, with whether that is final. The others may need converting.
    Rows(usize, Vec<(ArrayRef, bool)>),
    /// The rest must be decoded by the library alone.
    Unusual,
    /// The rest must be decoded in a sandbox.
    Refused,
}

impl Reading {
    /// Of the columns at these ascending `positions`. Gives `None` for a row group that needs a sandbox.
    pub fn begin(
        file: &OpenFile,
        footer: &Footer,
        span: &Span,
        positions: &[usize],
        may_be_flat: bool,
    ) -> Result<Option<Self>> {
        let schema = footer.metadata.file_metadata().schema_descr();
        let mut fields: Vec<FieldRef> = footer.decoded.fields().to_vec();
        let mut columns = Vec::from_iter(positions.iter().map(|&position| (position, None)));
        let (mut leaves, mut ranges, mut dictionaries) = (Vec::new(), Vec::new(), Vec::new());
        let mut is_plain = positions.len() <= screen::MOST_COLUMNS;
        let group = footer.metadata.row_group(span.group);
        for (leaf, chunk) in group.columns().iter().enumerate() {
            let position = schema.get_column_root_idx(leaf);
            let Ok(place) = positions.binary_search(&position) else { continue };
            let ((start, length), decoded) = (chunk.byte_range(), footer.decoded.field(position).data_type());
            leaves.push(leaf);
            ranges.push(start..start.saturating_add(length));
            is_plain &= screen::is_plain(chunk, decoded);
            if decoded == &DataType::Utf8 {
                let data_type = text_type(chunk);
                dictionaries.extend(ranges.last().filter(|_| data_type != DataType::Utf8View).cloned());
                fields[position] = Arc::new(fields[position].as_ref().clone().with_data_type(data_type));
            }
            let is_rebased = footer.calendar.is_some() && decoded == &DataType::Date32;
            if may_be_flat && !is_rebased && decoded == footer.schema.field(position).data_type() {
                columns[place].1 = flat::suits(chunk, fields[position].data_type()).then_some(leaf);
            }
        }
        let screen = baton_sandbox::is_available().then(|| Screen::new(ranges.len(), dictionaries));
        if screen.is_some() && !is_plain {
            return Ok(None);
        }
        let is_most = 2 * (span.rows.end - span.rows.start) > group.num_rows() as u64;
        Ok(Some(Self { fields, columns, leaves, screen, fetch: Fetch::start(file, ranges, is_most)? }))
    }

    /// Waits for the first bytes.
    pub fn open(self, file: &Arc<OpenFile>, footer: &Footer, span: Span, batch_rows: usize) -> Result<Group> {
        let (metadata, group) = (&footer.metadata, footer.metadata.row_group(span.group));
        let decoded = self.leaves.iter().map(|&leaf| group.column(leaf));
        let writer = metadata.file_metadata().created_by().unwrap_or_default();
        let counts = decoded.clone().map(|chunk| PageCounts::new(chunk, writer)).collect();
        let chunks = Chunks::new(file.clone(), self.fetch, self.screen, counts)?;
        let pages = GroupPages { chunks: &chunks, file: metadata, group };
        let open = |leaf| flat::open(&pages, leaf, span.rows.start as usize);
        let flat = Vec::from_iter(self.columns.iter().map(|(_, leaf)| leaf.and_then(open)));
        let others = self.columns.iter().zip(&flat).filter(|(_, own)| own.is_none()).map(|(column, _)| column.0);

        let (rows, ends_group) = (span.rows.end - span.rows.start, span.rows.end == group.num_rows() as u64);
        // At the group's end more rows are asked for, so that a column which has too many shows it.
        let selected = RowSelector::select(rows as usize + if ends_group { BATCH_ROWS } else { 0 });
        let selection = (rows < group.num_rows() as u64)
            .then(|| vec![RowSelector::skip(span.rows.start as usize), selected].into());
        let (schema, batch_rows) = (metadata.file_metadata().schema_descr(), batch_rows.min(rows as usize + 1));
        let library =
            parquet_to_arrow_field_levels(schema, ProjectionMask::roots(schema, others), Some(&self.fields.into()))
                .and_then(|levels| {
                    ParquetRecordBatchReader::try_new_with_row_groups(&levels, &pages, batch_rows, selection)
                })
                .map_err(|error| chunks.explain(error))?;
        let ending_chunks = ends_group.then(|| decoded.cloned().collect());
        Ok(Group { span, ending_chunks, chunks, library, flat })
    }
}

impl Group {
    /// The span must have rows left.
    pub fn decode(&mut self) -> Result<Decoded> {
        let chunks = self.chunks.clone();
        let decoded = chunks.screened(|| self.next_rows()).unwrap_or(Ok(Decoded::Refused))?;
        match decoded {
            Decoded::Rows(rows, _) => self.span.rows.start += rows as u64,
            _ if chunks.has_failed() => return Err(self.explain("a read has failed")),
            Decoded::Unusual | Decoded::Refused => {}
        }
        Ok(decoded)
    }

    fn next_rows(&mut self) -> Result<Decoded> {
        let batch = self.library.next().transpose().map_err(|error| self.explain(error))?;
        let rows_left = self.span.rows.end - self.span.rows.start;
        let batch = batch.filter(|batch| (1..=rows_left).contains(&(batch.num_rows() as u64)));
        let batch = batch.ok_or_else(|| self.other_rows())?;
        let (rows, mut others) = (batch.num_rows(), batch.columns().iter());
        let is_last = self.ending_chunks.is_some() && rows as u64 == rows_left;
        let column = |own: &mut Option<Box<dyn FlatColumn>>| match own {
            Some(own) => own.read(rows).filter(|_| !is_last || own.is_between_pages()).map(|array| (array, true)),
            None => Some((others.next().expect("the library has the other columns").clone(), false)),
        };
        let columns: Option<_> = self.flat.iter_mut().map(column).collect();
        let Some(columns) = columns else { return Ok(Decoded::Unusual) };
        if is_last {
            self.check_end()?;
        }
        Ok(Decoded::Rows(rows, columns))
    }

    /// The row group's last row has been decoded, so every column must end here.
    fn check_end(&mut self) -> Result<()> {
        if self.library.next().transpose().map_err(|error| self.explain(error))?.is_some() {
            return Err(self.other_rows());
        }
        for (chunk, counts) in self.ending_chunks.iter().flatten().zip(self.chunks.page_counts()) {
            if !counts.agree_with(&self.chunks, chunk, self.span.rows.end).map_err(|error| self.explain(error))? {
                let (column, group) = (chunk.column_path().string(), self.span.group);
                return Err(self.explain(format!(
                    "in row group {group}, the pages of `{column}` have other counts than the footer"
                )));
            }
        }
        Ok(())
    }

    fn other_rows(&self) -> InputError {
        self.explain(format!("row group {} has other rows than the footer says", self.span.group))
    }

    /// See [`Chunks::explain`].
    pub fn explain(&self, error: impl std::fmt::Display) -> InputError {
        self.chunks.explain(error)
    }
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
