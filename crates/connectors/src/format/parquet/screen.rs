//! Decides whether a row group may be decoded in the worker's own process.
//!
//! A few bytes of Parquet can stand for gigabytes, and the library believes what a file says. So only a plain subset of
//! the format is decoded in process, in which memory follows from the pages' headers, and each header is looked at before
//! the library acts on it. At the first thing outside that subset, the rest of the row group goes to a sandbox. Nothing
//! is refused here.

use std::{
    io::{self, Read},
    ops::Range,
};

use arrow::datatypes::DataType;
use parquet::{
    basic::{Compression, Type},
    file::metadata::ColumnChunkMetaData,
};

/// A batch has room for each of its columns, whatever their pages hold.
pub(super) const MOST_COLUMNS: usize = 512;
/// A batch of text keeps all its pages.
const MOST_BATCH_BYTES: u64 = 128 << 20;
/// Each column keeps its current page. This limits their number times the largest page.
const MOST_OPEN_BYTES: u64 = 1 << 30;
/// A dictionary's entry takes at most so much beside its bytes in the page.
const ENTRY_BYTES: u64 = 32;
/// Even an empty page takes time, and nothing can interrupt a batch. So every page counts for at least this.
const LEAST_PAGE_BYTES: u64 = 1 << 10;

const DICTIONARY_PAGE: u64 = 2;
const DATA_PAGE_V2: u64 = 3;
/// PLAIN_DICTIONARY and RLE_DICTIONARY.
const DICTIONARY_ENCODINGS: [u64; 2] = [2, 8];
/// PLAIN, RLE, DELTA_BINARY_PACKED and BYTE_STREAM_SPLIT, which are decoded a value at a time.
const STREAMING_ENCODINGS: [u64; 4] = [0, 3, 5, 9];

/// Whether a row of this column has a small size, or is a view of a page; and whether its codec stops at the size that
/// a page's header gives.
pub(super) fn is_plain(chunk: &ColumnChunkMetaData, decoded: &DataType) -> bool {
    use Compression::*;
    let is_small = match chunk.column_type() {
        Type::BYTE_ARRAY => decoded == &DataType::Utf8,
        Type::FIXED_LEN_BYTE_ARRAY => (0..=32).contains(&chunk.column_descr().type_length()),
        _ => true,
    };
    is_small && !decoded.is_nested() && matches!(chunk.compression(), UNCOMPRESSED | SNAPPY | ZSTD(_) | LZ4_RAW)
}

/// Looks at the pages of some plain columns.
pub(super) struct Screen {
    columns: u64,
    /// The chunks that are read as dictionaries. Any other page there makes the library copy an entry for each row.
    dictionaries: Vec<Range<u64>>,
    batch_bytes: u64,
    /// Whether a page has been turned away.
    pub has_refused: bool,
}

impl Screen {
    pub fn new(columns: usize, dictionaries: Vec<Range<u64>>) -> Self {
        Self { columns: columns as u64, dictionaries, batch_bytes: 0, has_refused: false }
    }

    pub fn begin_batch(&mut self) {
        self.batch_bytes = 0;
    }

    /// Whether the page whose header is at `offset` may be decoded here. `None` is a header that was not understood.
    pub fn admits(&mut self, offset: u64, header: Option<Header>) -> bool {
        self.has_refused |= !header.is_some_and(|header| self.is_harmless(offset, &header));
        !self.has_refused
    }

    fn is_harmless(&mut self, offset: u64, header: &Header) -> bool {
        let mut dictionaries = self.dictionaries.iter().filter(|chunk| chunk.contains(&offset));
        let (is_expected, entries) = match header.kind {
            DICTIONARY_PAGE => (dictionaries.all(|chunk| chunk.start == offset), header.values),
            _ if DICTIONARY_ENCODINGS.contains(&header.encoding) => (true, 0),
            _ => (STREAMING_ENCODINGS.contains(&header.encoding) && dictionaries.next().is_none(), 0),
        };
        let bytes =
            LEAST_PAGE_BYTES.max(header.uncompressed_bytes.max(header.compressed_bytes) + entries * ENTRY_BYTES);
        self.batch_bytes += bytes;
        is_expected && self.batch_bytes <= MOST_BATCH_BYTES && bytes * self.columns <= MOST_OPEN_BYTES
    }
}

/// What matters of a page's header. The library does not give its own reading of it until the page is in memory.
#[derive(Clone)]
pub(super) struct Header {
    kind: u64,
    pub uncompressed_bytes: u64,
    pub compressed_bytes: u64,
    pub values: u64,
    /// Only a data page of version 2 says.
    pub rows: Option<u64>,
    /// Only such a page has its levels apart from its values.
    pub levels: Option<Levels>,
    encoding: u64,
}

#[derive(Clone)]
pub(super) struct Levels {
    pub nulls: usize,
    pub definition_bytes: usize,
    pub repetition_bytes: usize,
}

/// The type of a field in Thrift's compact protocol. A struct's fields are numbered from 1.
enum Field {
    Bool,
    I32,
    I64,
    Binary,
    Struct(&'static [Field]),
}

use Field::*;

const STATISTICS: Field = Struct(&[Binary, Binary, I64, I64, Binary, Binary, Bool, Bool, I64]);
const HEADER: &[Field] = &[
    I32,
    I32,
    I32,
    I32,
    Struct(&[I32, I32, I32, I32, STATISTICS]),
    Struct(&[]),
    Struct(&[I32, I32, Bool]),
    Struct(&[I32, I32, I32, I32, I32, I32, Bool, STATISTICS]),
];

impl Header {
    /// Accepts only the usual spelling of a header, so that the library cannot read the same bytes in another way.
    pub fn read(input: &mut impl Read) -> Option<Self> {
        let mut numbers = Vec::new();
        read_struct(input, HEADER, 0, &mut numbers)?;
        // A number is zigzag-encoded, so a negative one is odd.
        let number =
            |path: u32| numbers.iter().find(|&&(at, n)| at == path && n % 2 == 0 && n >> 32 == 0).map(|it| it.1 / 2);
        let kind = number(1)?;
        let (values, encoding) = match kind {
            0 => (51, 52),
            DICTIONARY_PAGE => (71, 72),
            DATA_PAGE_V2 => (81, 84),
            _ => return None,
        };
        let (uncompressed_bytes, compressed_bytes) = (number(2)?, number(3)?);
        let size = |path| number(path).map(|it| it as usize);
        let levels = || Some(Levels { nulls: size(82)?, definition_bytes: size(85)?, repetition_bytes: size(86)? });
        let (rows, levels) = if kind == DATA_PAGE_V2 { (Some(number(83)?), Some(levels()?)) } else { (None, None) };
        Some(Self {
            kind,
            uncompressed_bytes,
            compressed_bytes,
            values: number(values)?,
            rows,
            levels,
            encoding: number(encoding)?,
        })
    }

    /// Whether its values are those of rows, and not the entries of a dictionary.
    pub fn is_data(&self) -> bool {
        self.kind != DICTIONARY_PAGE
    }
}

/// Notes each `I32` with its path, which has a decimal digit for each field on the way to it.
fn read_struct(input: &mut impl Read, fields: &[Field], path: u32, numbers: &mut Vec<(u32, u64)>) -> Option<()> {
    let mut id = 0;
    loop {
        let (step, wire_type) = match byte(input)? {
            0 => return Some(()),
            head => (u32::from(head >> 4), head & 15),
        };
        id += Some(step).filter(|&step| step > 0)?;
        match (fields.get(id as usize - 1)?, wire_type) {
            (Bool, 1 | 2) => {}
            (I32, 5) => numbers.push((10 * path + id, varint(input)?)),
            (I64, 6) => _ = varint(input)?,
            (Binary, 8) => {
                let length = varint(input).filter(|&length| length <= 1 << 20)?;
                io::copy(&mut input.take(length), &mut io::sink()).ok()?;
            }
            (Struct(fields), 12) => read_struct(input, fields, 10 * path + id, numbers)?,
            _ => return None,
        }
    }
}

pub(super) fn varint(input: &mut impl Read) -> Option<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = byte(input)?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

fn byte(input: &mut impl Read) -> Option<u8> {
    let mut byte = [0];
    input.read_exact(&mut byte).ok().map(|()| byte[0])
}

#[test]
fn a_batch_of_endless_empty_pages_goes_to_a_sandbox() {
    let mut screen = Screen::new(1, Vec::new());
    let empty = || {
        Some(Header {
            kind: 0,
            uncompressed_bytes: 0,
            compressed_bytes: 0,
            values: 0,
            rows: None,
            levels: None,
            encoding: 0,
        })
    };
    assert!(screen.admits(0, empty()));
    assert!(!(1..1_000_000).all(|offset| screen.admits(offset, empty())));
}
