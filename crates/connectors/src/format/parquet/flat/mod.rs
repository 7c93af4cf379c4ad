//! Decodes a flat column of integers or texts straight into the form in which the engine keeps it.
//!
//! The Parquet library zeroes a buffer for each page and each batch, and writes 4 or 8 bytes for an integer that then needs
//! 1 or 2. This decoder handles the two usual encodings, and still has the library parse the pages' headers. It reports no
//! error: at anything that it does not expect it gives `None`, and the library reads the remaining rows.

mod narrow;
mod pages;
pub(super) mod runs;
mod spread;
mod unpack;
mod views;

use arrow::{
    array::{ArrayRef, BooleanBufferBuilder},
    buffer::NullBuffer,
    datatypes::{DataType, ToByteSlice},
};
use bytes::Bytes;
use parquet::{
    basic::{Encoding, Type},
    file::metadata::ColumnChunkMetaData,
};

use self::{
    narrow::Narrow,
    pages::{Contents, Encoded, Pages},
    runs::Runs,
    spread::spread,
    views::Views,
};
use super::pages::GroupPages;

/// One column chunk.
pub(super) trait FlatColumn: Send {
    /// The next `rows` rows: texts as `Utf8View`, and integers, or the units of decimals, in the narrowest signed type.
    fn read(&mut self, rows: usize) -> Option<ArrayRef>;

    /// Whether the rows so far have ended with a page, as those of a whole chunk must.
    fn is_between_pages(&self) -> bool;
}

/// Whether it is worth trying for a chunk that the library would decode as `data_type`, with nothing left to convert.
pub(super) fn suits(chunk: &ColumnChunkMetaData, data_type: &DataType) -> bool {
    use Encoding::*;
    #[allow(deprecated, reason = "old writers name it for levels that a flat column does not have")]
    let is_known = |encoding| matches!(encoding, PLAIN | PLAIN_DICTIONARY | RLE_DICTIONARY | RLE | BIT_PACKED);
    let is_handled = matches!(
        (chunk.column_type(), data_type),
        (Type::INT32, DataType::Int32 | DataType::Date32 | DataType::Decimal128(..))
            | (Type::INT64, DataType::Int64 | DataType::Decimal128(..))
            | (Type::BYTE_ARRAY, DataType::Utf8View)
    );
    is_handled && chunk.encodings().all(is_known)
}

/// A chunk that [`suits`], from its row `first_row` on.
pub(super) fn open(group: &GroupPages, leaf: usize, first_row: usize) -> Option<Box<dyn FlatColumn>> {
    let chunk = group.group.column(leaf);
    let pages = Pages { reader: group.of(leaf, true).ok()?, is_nullable: chunk.column_descr().max_def_level() > 0 };
    Some(match chunk.column_type() {
        Type::INT32 => Box::new(Decoder::new(pages, first_row, Narrow::of_plain_bytes(4))),
        Type::INT64 => Box::new(Decoder::new(pages, first_row, Narrow::of_plain_bytes(8))),
        _ => Box::new(Decoder::new(pages, first_row, Views::default())),
    })
}

/// A bit for each of so many rows, and then zeros.
type Levels<'a> = (&'a [u64], usize);

/// The values of one batch, or the entries of a dictionary.
trait Values: Send + Sized {
    /// An empty list for values like these.
    fn empty_like(&self, capacity: usize) -> Self;

    fn len(&self) -> usize;

    /// Takes so many values in Parquet's plain encoding from the front of `bytes`.
    fn add_plain(&mut self, bytes: &mut Bytes, count: usize) -> Option<()>;

    /// Adds the entries at the next so many `positions`.
    fn add_entries(&mut self, dictionary: &mut Self, positions: &mut Runs, count: usize) -> Option<()>;

    /// The values from `start` on are those of the rows whose level is 1. Moves each to its row, and fills the others.
    fn spread(&mut self, start: usize, levels: Levels);

    fn into_array(self, nulls: Option<NullBuffer>) -> ArrayRef;
}

struct Decoder<V> {
    pages: Pages,
    rows_to_skip: usize,
    dictionary: Option<V>,
    rows_in_page: usize,
    /// For each row of the page 1, or 0 if it is NULL.
    levels: Option<Runs>,
    encoded: Encoded,
    /// It has no values, and is like the latest batch.
    model: V,
}

impl<V: Values> FlatColumn for Decoder<V> {
    fn read(&mut self, rows: usize) -> Option<ArrayRef> {
        while self.rows_to_skip > 0 {
            self.next_page()?;
            let rows = self.rows_to_skip.min(self.rows_in_page).min(crate::BATCH_ROWS);
            self.rows_to_skip -= self.decode(rows)?.len();
        }
        self.decode(rows)
    }

    fn is_between_pages(&self) -> bool {
        self.rows_in_page == 0
    }
}

impl<V: Values> Decoder<V> {
    fn new(pages: Pages, rows_to_skip: usize, model: V) -> Self {
        let encoded = Encoded::Plain(Bytes::new());
        Self { pages, rows_to_skip, dictionary: None, rows_in_page: 0, levels: None, encoded, model }
    }

    fn decode(&mut self, rows: usize) -> Option<ArrayRef> {
        let (mut out, mut valid) = (self.model.empty_like(rows), BooleanBufferBuilder::new(rows));
        while out.len() < rows {
            self.next_page()?;
            let (start, most) = (out.len(), self.rows_in_page.min(rows - out.len()));
            let words = self.levels.as_mut().map_or(Some(Vec::new()), |levels| levels.bits(most))?;
            let present =
                if words.is_empty() { most } else { words.iter().map(|word| word.count_ones() as usize).sum() };
            match &mut self.encoded {
                Encoded::Plain(bytes) => out.add_plain(bytes, present)?,
                Encoded::Indices(_) if present == 0 => {}
                Encoded::Indices(indices) => out.add_entries(self.dictionary.as_mut()?, indices, present)?,
            }
            if present == most {
                valid.append_n(most, true);
            } else {
                valid.append_packed_range(0..most, words.to_byte_slice());
                out.spread(start, (&words, most));
            }
            self.rows_in_page -= out.len() - start;
        }
        self.model = out.empty_like(0);
        Some(out.into_array(Some(NullBuffer::new(valid.finish())).filter(|nulls| nulls.null_count() > 0)))
    }

    /// Goes on to a page that has rows left, unless the current one has.
    fn next_page(&mut self) -> Option<()> {
        while self.rows_in_page == 0 {
            match self.pages.next(&mut self.rows_to_skip)? {
                Contents::Dictionary { mut bytes, entries } if self.dictionary.is_none() && entries <= bytes.len() => {
                    self.dictionary.insert(self.model.empty_like(entries)).add_plain(&mut bytes, entries)?;
                }
                Contents::Dictionary { .. } => return None,
                Contents::Rows { rows, levels, encoded } => {
                    (self.rows_in_page, self.levels, self.encoded) = (rows, levels, encoded);
                }
            }
        }
        Some(())
    }
}

/// Runs `kernel` compiled for AVX2, if the processor has that. Only what is inlined gains.
#[inline(always)]
fn vectorised<R>(kernel: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    if has_avx2() {
        #[target_feature(enable = "avx2,popcnt")]
        fn with_avx2<R>(kernel: impl FnOnce() -> R) -> R {
            kernel()
        }
        // SAFETY: the processor has both.
        return unsafe { with_avx2(kernel) };
    }
    kernel()
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn has_avx2() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt")
}
