//! Decodes a column of integers straight into the narrowest type that holds its values.
//!
//! The Parquet library zeroes a buffer for each page and each batch, and writes 4 or 8 bytes for a value that the engine
//! then keeps in 1 or 2. This decoder handles the two usual encodings, and still has the library parse the pages' headers.
//! It reports no error: at anything that it does not expect it gives `None`, and the library reads the remaining rows.

mod narrow;
mod runs;

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, NullBufferBuilder},
    datatypes::DataType,
};
use parquet::{
    basic::{Compression, Encoding, Type},
    column::page::{Page, PageReader},
    file::{metadata::ColumnChunkMetaData, serialized_reader::SerializedPageReader},
};

use self::{
    narrow::Narrow,
    runs::{PADDING, Run, Runs},
};
use super::chunks::Chunks;

/// One column chunk.
pub(super) struct Integers {
    pages: SerializedPageReader<Chunks>,
    /// If so, the library is told that the pages are not compressed, and they are decompressed into one buffer here.
    is_snappy: bool,
    rows_to_skip: usize,
    most_page_bytes: usize,
    value_bytes: usize,
    is_nullable: bool,
    dictionary: Option<Narrow>,
    /// The current page, and then at least [`PADDING`] more bytes.
    page: Vec<u8>,
    rows_in_page: usize,
    /// For each row 1, or 0 if it is NULL.
    levels: Option<Runs>,
    values: Values,
    /// How wide the latest batch was.
    bits: u32,
}

enum Values {
    Plain(Range<usize>),
    Indices(Runs),
}

impl Integers {
    /// Whether it is worth trying for a chunk whose values mean just what the library would decode them as.
    pub fn suits(chunk: &ColumnChunkMetaData, data_type: &DataType) -> bool {
        use Encoding::*;
        #[allow(deprecated, reason = "old writers name it for levels that a flat column does not have")]
        let is_known = |encoding| matches!(encoding, PLAIN | PLAIN_DICTIONARY | RLE_DICTIONARY | RLE | BIT_PACKED);
        let is_integer = matches!(
            (chunk.column_type(), data_type),
            (Type::INT32, DataType::Int32 | DataType::Date32) | (Type::INT64, DataType::Int64)
        );
        is_integer && chunk.encodings().all(is_known)
    }

    /// It begins at `first_row`. No page may take more than `most_page_bytes`.
    pub fn new(chunks: &Chunks, chunk: &ColumnChunkMetaData, first_row: usize, most_page_bytes: usize) -> Option<Self> {
        let is_snappy = chunk.compression() == Compression::SNAPPY;
        let codec = if is_snappy { Compression::UNCOMPRESSED } else { chunk.compression() };
        let described = chunk.clone().into_builder().set_compression(codec).build().ok()?;
        Some(Self {
            pages: SerializedPageReader::new(Arc::new(chunks.clone()), &described, 0, None).ok()?,
            is_snappy,
            rows_to_skip: first_row,
            most_page_bytes: most_page_bytes.min(chunk.uncompressed_size().try_into().ok()?),
            value_bytes: if chunk.column_type() == Type::INT32 { 4 } else { 8 },
            is_nullable: chunk.column_descr().max_def_level() > 0,
            dictionary: None,
            page: Vec::new(),
            rows_in_page: 0,
            levels: None,
            values: Values::Plain(0..0),
            bits: 0,
        })
    }

    /// Passes over rows at the chunk's start.
    fn skip(&mut self, mut rows: usize) -> Option<()> {
        while rows > 0 {
            if self.rows_in_page == 0 {
                match self.pages.get_next_page().ok()?? {
                    page if page.is_data_page() && page.num_values() as usize <= rows => {
                        rows -= page.num_values() as usize;
                    }
                    page => self.open(page)?,
                }
            } else {
                rows -= self.read(rows.min(crate::BATCH_ROWS))?.len();
            }
        }
        Some(())
    }

    /// The next `rows` rows, as `Int8`, `Int16`, `Int32` or `Int64`.
    pub fn read(&mut self, rows: usize) -> Option<ArrayRef> {
        let skipped = std::mem::take(&mut self.rows_to_skip);
        self.skip(skipped)?;
        let (mut out, mut valid) = (Narrow::new(self.bits, rows), NullBufferBuilder::new(rows));
        while out.len() < rows {
            while self.rows_in_page == 0 {
                let page = self.pages.get_next_page().ok()??;
                self.open(page)?;
            }
            let (start, most) = (out.len(), self.rows_in_page.min(rows - out.len()));
            let levels = self.levels.as_mut().map_or(Some(Run::Repeated(1, most)), |it| it.next(&self.page, most))?;
            let mut add = |count| self.values.add(&self.page, self.value_bytes, &mut self.dictionary, count, &mut out);
            match levels {
                Run::Repeated(1, count) => add(count).map(|()| valid.append_n_non_nulls(count))?,
                Run::Repeated(0, count) => {
                    out.add_zeros(count);
                    valid.append_n_nulls(count);
                }
                Run::Repeated(..) => return None,
                Run::Values(levels) => {
                    add(levels.iter().sum::<u32>() as usize)?;
                    out.spread(start, levels);
                    levels.iter().for_each(|&level| valid.append(level == 1));
                }
            }
            self.rows_in_page -= out.len() - start;
        }
        self.bits = out.bits();
        Some(out.into_array(valid.finish()))
    }

    /// Whether the rows so far have ended with a page, as those of a whole chunk must.
    pub fn is_between_pages(&self) -> bool {
        self.rows_in_page == 0
    }

    fn open(&mut self, page: Page) -> Option<()> {
        let (rows, encoding) = (page.num_values() as usize, page.encoding());
        let (levels, end) = match page {
            Page::DictionaryPage { buf, encoding: Encoding::PLAIN | Encoding::PLAIN_DICTIONARY, .. } => {
                let end = self.load(&[], &buf, true).filter(|_| self.dictionary.is_none())?;
                let entries = self.page[..end].get(..rows * self.value_bytes)?;
                self.dictionary.insert(Narrow::new(0, rows)).add_plain(entries, self.value_bytes);
                return Some(());
            }
            Page::DataPage { buf, .. } if !self.is_nullable => (0..0, self.load(&[], &buf, true)?),
            Page::DataPage { buf, def_level_encoding: Encoding::RLE, .. } => {
                let end = self.load(&[], &buf, true)?;
                (4..4 + u32::from_le_bytes(*self.page[..end].first_chunk()?) as usize, end)
            }
            Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len: 0, is_compressed, .. } => {
                let (levels, values) = buf.split_at_checked(def_levels_byte_len as usize)?;
                (0..levels.len(), self.load(levels, values, is_compressed && !values.is_empty())?)
            }
            _ => return None,
        };
        self.values = match (encoding, self.page[..end].get(levels.end..)?) {
            (Encoding::PLAIN, _) => Values::Plain(levels.end..end),
            (Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY, [width, ..]) if self.dictionary.is_some() => {
                Values::Indices(Runs::new(levels.end + 1..end, usize::from(*width))?)
            }
            _ => return None,
        };
        (self.levels, self.rows_in_page) = (Runs::new(levels, 1).filter(|_| self.is_nullable), rows);
        Some(())
    }

    /// Puts `head` and then `body` into the buffer, and gives where they end.
    fn load(&mut self, head: &[u8], body: &[u8], is_compressed: bool) -> Option<usize> {
        let is_snappy = self.is_snappy && is_compressed;
        let end = head.len() + if is_snappy { snap::raw::decompress_len(body).ok()? } else { body.len() };
        (end <= self.most_page_bytes).then_some(())?;
        self.page.resize(self.page.len().max(end + PADDING), 0);
        let (to_head, to_body) = self.page[..end].split_at_mut(head.len());
        to_head.copy_from_slice(head);
        match is_snappy {
            true => _ = snap::raw::Decoder::new().decompress(body, to_body).ok()?,
            false => to_body.copy_from_slice(body),
        }
        Some(end)
    }
}

impl Values {
    /// Adds the next `count` values to `out`.
    fn add(
        &mut self,
        page: &[u8],
        value_bytes: usize,
        dictionary: &mut Option<Narrow>,
        mut count: usize,
        out: &mut Narrow,
    ) -> Option<()> {
        match self {
            Self::Plain(bytes) => {
                out.add_plain(page[bytes.clone()].get(..count * value_bytes)?, value_bytes);
                bytes.start += count * value_bytes;
            }
            Self::Indices(runs) => {
                while count > 0 {
                    let run = runs.next(page, count)?;
                    count -= run.len();
                    out.add_entries(dictionary.as_mut()?, run)?;
                }
            }
        }
        Some(())
    }
}
