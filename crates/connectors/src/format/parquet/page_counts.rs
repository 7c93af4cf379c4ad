//! Checks the counts in the headers of a column chunk's pages against the footer.
//!
//! No checksum covers a page's header. With one wrong count there, all later values of the column go to other rows, and
//! a reader of only part of the row group never finds out. So whoever reads the group's last row adds up the counts.
//! That reader has come past the headers of all earlier pages, so this takes no further reads.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use parquet::{
    column::page::PageReader,
    errors::ParquetError,
    file::{metadata::ColumnChunkMetaData, serialized_reader::SerializedPageReader},
};

use super::{chunks::Chunks, page_layout::PageLayout, screen::Header};

/// What the first pages of a chunk say that they hold.
#[derive(Clone)]
pub(super) struct PageCounts {
    /// The bytes of the other pages.
    rest: Range<u64>,
    values: u64,
    /// `None` once there was a page of version 1, which does not count its rows.
    rows: Option<u64>,
    layout: PageLayout,
    /// Where the latest header ends, and what it says.
    latest: Option<(u64, Header)>,
}

impl PageCounts {
    pub fn new(chunk: &ColumnChunkMetaData, writer: &str) -> Self {
        let (start, length) = chunk.byte_range();
        Self {
            rest: start..start.saturating_add(length),
            values: 0,
            rows: Some(0),
            layout: PageLayout::new(chunk, writer),
            latest: None,
        }
    }

    /// Whether the first page that has not been counted begins there.
    pub fn is_next(&self, offset: u64) -> bool {
        self.rest.start == offset && !self.rest.is_empty()
    }

    /// Counts the next page, whose header ends at `offset`.
    pub fn add_page(&mut self, header: &Header, offset: u64) {
        self.rest.start = offset + header.compressed_bytes;
        self.latest = Some((offset, header.clone()));
        if header.is_data() {
            self.add(header.values, header.rows);
        }
    }

    /// Whether these bytes at `offset` are those of the latest page, and are not laid out as its header says.
    pub fn is_contradicted_by(&self, offset: u64, bytes: &Bytes) -> bool {
        self.latest.as_ref().is_some_and(|(start, header)| *start == offset && !self.layout.fits(header, bytes))
    }

    fn add(&mut self, values: u64, rows: Option<u64>) {
        self.values = self.values.saturating_add(values);
        self.rows = self.rows.zip(rows).map(|(sum, rows)| sum.saturating_add(rows));
    }

    /// Whether all the pages together hold what the footer says: the chunk's values, in so many `rows`.
    pub fn agree_with(mut self, chunks: &Chunks, chunk: &ColumnChunkMetaData, rows: u64) -> Result<bool, ParquetError> {
        // Only an unusual or a damaged chunk has pages left.
        if !self.rest.is_empty() {
            let rest = chunk.clone().into_builder().set_dictionary_page_offset(None);
            let rest = rest.set_data_page_offset(self.rest.start as i64);
            let rest = rest.set_total_compressed_size((self.rest.end - self.rest.start) as i64).build()?;
            let mut pages = SerializedPageReader::new(Arc::new(chunks.clone()), &rest, 0, None)?;
            while let Some(page) = pages.peek_next_page()? {
                if !page.is_dict {
                    self.add(page.num_levels.unwrap_or(0) as u64, page.num_rows.map(|rows| rows as u64));
                }
                pages.skip_next_page()?;
            }
        }
        let values = if chunk.column_descr().max_rep_level() == 0 { rows } else { chunk.num_values() as u64 };
        Ok(self.values == values && self.rows.is_none_or(|counted| counted == rows))
    }
}
