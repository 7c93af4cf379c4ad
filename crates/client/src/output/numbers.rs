//! Encodes a Parquet column of numbers, or of lists of numbers, a whole page at a time.
//!
//! The library goes through definition levels and values one by one, which took most of a large download's processor
//! time. Here the levels are bitmaps, and integers are in the `DELTA_BINARY_PACKED` encoding at widths of whole bytes.
//! That needs no shifts, and no compression afterwards. The library still writes the pages' headers and the footer.

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, ListArray},
    compute::{cast, filter},
    datatypes::DataType,
};
use baton_columns::{Int, simd};
use bytes::Bytes;
use parquet::{
    basic::{Compression, Encoding, Type},
    column::{
        page::{CompressedPage, Page, PageWriter},
        writer::ColumnCloseResult,
    },
    errors::Result,
    file::{
        metadata::ColumnChunkMetaData,
        statistics::Statistics,
        writer::{SerializedPageWriter, TrackedWrite},
    },
    schema::types::ColumnDescPtr,
};

const PAGE_ROWS: usize = 32 << 10;
/// The integers of a block share one least difference. The format divides it into miniblocks, which here have one width.
const BLOCK: usize = 256;
const MINIBLOCKS: usize = 4;
/// Definition levels in a column of lists. An item that is not NULL has the level 3.
const NULL_LIST: u8 = 0;
const EMPTY_LIST: u8 = 1;
const NULL_ITEM: u8 = 2;

/// One column of one row group.
pub struct NumberWriter {
    column: ColumnDescPtr,
    pages: TrackedWrite<Vec<u8>>,
    rows: usize,
    levels: usize,
}

impl NumberWriter {
    /// If `column`, which is the first that Parquet has for a field of this type, is one that this can write.
    pub fn new(data_type: &DataType, column: ColumnDescPtr) -> Option<Self> {
        use DataType::*;
        let (leaf, levels) = if let List(item) = data_type { (item.data_type(), (1, 3)) } else { (data_type, (0, 1)) };
        let is_number = matches!(leaf, Int8 | Int16 | Int32 | Int64 | Date32 | Timestamp(..) | Float64);
        let has_levels = (column.max_rep_level(), column.max_def_level()) == levels;
        (is_number && has_levels).then(|| Self { column, pages: TrackedWrite::new(Vec::new()), rows: 0, levels: 0 })
    }

    pub fn write(&mut self, array: &ArrayRef) -> Result<()> {
        let mut pages = (0..array.len()).step_by(PAGE_ROWS);
        pages.try_for_each(|first| self.write_page(array.slice(first, PAGE_ROWS.min(array.len() - first))))
    }

    /// The column's bytes, and what the footer is to say of them.
    pub fn close(self, statistics: Option<Statistics>) -> Result<(Bytes, ColumnCloseResult)> {
        let (encodings, bytes) = (vec![self.encoding(), Encoding::RLE], self.pages.bytes_written());
        let mut metadata = ColumnChunkMetaData::builder(self.column)
            .set_compression(Compression::UNCOMPRESSED)
            .set_encodings(encodings)
            .set_num_values(self.levels as i64)
            .set_total_compressed_size(bytes as i64)
            .set_total_uncompressed_size(bytes as i64)
            .set_data_page_offset(0);
        if let Some(statistics) = statistics {
            metadata = metadata.set_statistics(statistics);
        }
        let result = ColumnCloseResult {
            bytes_written: bytes as u64,
            rows_written: self.rows as u64,
            metadata: metadata.build()?,
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        Ok((self.pages.into_inner()?.into(), result))
    }

    fn encoding(&self) -> Encoding {
        if self.column.physical_type() == Type::DOUBLE { Encoding::PLAIN } else { Encoding::DELTA_BINARY_PACKED }
    }

    fn write_page(&mut self, rows: ArrayRef) -> Result<()> {
        let mut page = Vec::with_capacity(9 * rows.len());
        let (levels, values) = match rows.as_list_opt::<i32>() {
            Some(lists) => list_levels(lists, &mut page)?,
            None => (rows.len(), flat_levels(&rows, &mut page)?),
        };
        let values = match values.data_type() {
            DataType::Int8 | DataType::Int16 => cast(&values, &DataType::Int32)?.to_data(),
            _ => values.to_data(),
        };
        match self.column.physical_type() {
            Type::INT32 => deltas(&values.buffer::<i32>(0)[..values.len()], &mut page),
            Type::INT64 => deltas(&values.buffer::<i64>(0)[..values.len()], &mut page),
            _ => page.extend_from_slice(&values.buffer::<u8>(0)[..8 * values.len()]),
        }
        (self.rows, self.levels) = (self.rows + rows.len(), self.levels + levels);
        let bytes = page.len();
        let page = Page::DataPage {
            buf: page.into(),
            num_values: levels as u32,
            encoding: self.encoding(),
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        SerializedPageWriter::new(&mut self.pages).write_page(CompressedPage::new(page, bytes)).map(drop)
    }
}

/// Writes the definition levels of a column that is no list, and gives its values that are not NULL.
fn flat_levels(array: &ArrayRef, page: &mut Vec<u8>) -> Result<ArrayRef> {
    let Some(nulls) = array.nulls().filter(|nulls| nulls.null_count() > 0) else {
        run_of_levels(array.len() << 1, &[1], page);
        return Ok(array.clone());
    };
    packed_levels(array.len(), &nulls.inner().sliced()[..array.len().div_ceil(8)], page);
    Ok(filter(array, &BooleanArray::new(nulls.inner().clone(), None))?)
}

/// Writes the repetition and definition levels of lists. Gives how many there are, and the items that are not NULL.
fn list_levels(lists: &ListArray, page: &mut Vec<u8>) -> Result<(usize, ArrayRef)> {
    let (offsets, first) = (lists.value_offsets(), lists.value_offsets()[0] as usize);
    let items = lists.values().slice(first, offsets[lists.len()] as usize - first);
    // Most levels are those of an item that is neither NULL nor the first of its list, and are all ones.
    let groups = (items.len() + lists.len()).div_ceil(8);
    let (mut repetitions, mut definitions, mut levels) = (vec![u8::MAX; groups], vec![u8::MAX; 2 * groups], 0);
    let mut define = |at: usize, level: u8| definitions[at / 4] ^= (3 ^ level) << (at % 4 * 2);
    let mut is_kept = (lists.null_count() + items.null_count() > 0).then(|| vec![false; items.len()]);
    for (row, ends) in offsets.windows(2).enumerate() {
        repetitions[levels / 8] ^= 1 << (levels % 8);
        let own = ends[0] as usize - first..ends[1] as usize - first;
        if own.is_empty() || lists.is_null(row) {
            define(levels, if lists.is_null(row) { NULL_LIST } else { EMPTY_LIST });
            levels += 1;
            continue;
        }
        if let Some(is_kept) = &mut is_kept {
            for (item, at) in own.clone().zip(levels..) {
                if items.is_null(item) { define(at, NULL_ITEM) } else { is_kept[item] = true }
            }
        }
        levels += own.len();
    }
    packed_levels(levels, &repetitions[..levels.div_ceil(8)], page);
    packed_levels(levels, &definitions[..2 * levels.div_ceil(8)], page);
    Ok((levels, is_kept.map_or_else(|| Ok(items.clone()), |is_kept| filter(&items, &is_kept.into()))?))
}

/// So many levels, packed into whole groups of eight.
fn packed_levels(count: usize, bits: &[u8], page: &mut Vec<u8>) {
    run_of_levels(count.div_ceil(8) << 1 | 1, bits, page);
}

/// All the levels of a page as one run of the hybrid of run-length encoding and bit packing, after its length.
fn run_of_levels(header: usize, body: &[u8], page: &mut Vec<u8>) {
    let mut head = Vec::new();
    varint(header as u64, &mut head);
    page.extend(((head.len() + body.len()) as u32).to_le_bytes());
    page.extend(head);
    page.extend_from_slice(body);
}

/// `DELTA_BINARY_PACKED`. As the format demands, differences wrap around in the type.
fn deltas<T: Int>(values: &[T], page: &mut Vec<u8>) {
    [BLOCK, MINIBLOCKS, values.len()].into_iter().for_each(|count| varint(count as u64, page));
    zigzag(values.first().map_or(0, |first| first.wide()), page);
    simd::vectorised(
        #[inline(always)]
        |_| {
            for first in (1..values.len()).step_by(BLOCK) {
                block(&values[first - 1..values.len().min(first + BLOCK)], page);
            }
        },
    );
}

/// The differences between these neighbours.
#[inline(always)]
fn block<T: Int>(values: &[T], page: &mut Vec<u8>) {
    // The padding repeats a difference, so that it widens nothing.
    let mut steps = [values[1].sub_wrapping(values[0]); BLOCK];
    for (step, (after, before)) in steps.iter_mut().zip(values[1..].iter().zip(values)) {
        *step = after.sub_wrapping(*before);
    }
    let (least, most) = steps.iter().fold((steps[0], steps[0]), |(least, most), &it| (least.min(it), most.max(it)));
    let (least, span) = (least.wide(), most.wide().abs_diff(least.wide()));
    let bytes = if span == 0 { 0 } else { (span.ilog2() as usize / 8 + 1).next_power_of_two() };
    let miniblocks = (values.len() - 1).div_ceil(BLOCK / MINIBLOCKS);
    zigzag(least, page);
    page.extend((0..MINIBLOCKS).map(|miniblock| if miniblock < miniblocks { 8 * bytes as u8 } else { 0 }));
    let end = page.len() + miniblocks * (BLOCK / MINIBLOCKS) * bytes;
    let above_least = |step: T| step.wide().wrapping_sub(least);
    match bytes {
        0 => {}
        1 => page.extend_from_slice(&steps.map(|step| above_least(step) as u8)),
        2 => page.extend_from_slice(steps.map(|step| (above_least(step) as u16).to_le_bytes()).as_flattened()),
        4 => page.extend_from_slice(steps.map(|step| (above_least(step) as u32).to_le_bytes()).as_flattened()),
        _ => page.extend_from_slice(steps.map(|step| above_least(step).to_le_bytes()).as_flattened()),
    }
    page.truncate(end);
}

fn zigzag(value: i64, out: &mut Vec<u8>) {
    varint((value << 1 ^ value >> 63) as u64, out);
}

fn varint(mut value: u64, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}
