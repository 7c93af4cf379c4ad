//! The pages of a flat column, decompressed and taken apart.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use parquet::{
    basic::{Compression, Encoding},
    column::page::{Page, PageReader},
    file::{metadata::ColumnChunkMetaData, serialized_reader::SerializedPageReader},
};

use super::{Chunks, runs::Runs};

pub(super) struct Pages {
    reader: SerializedPageReader<Chunks>,
    chunks: Chunks,
    /// If so, the library is told that the pages are not compressed, and they are decompressed here.
    is_snappy: bool,
    is_nullable: bool,
}

pub(super) enum Contents {
    Dictionary { bytes: Bytes, entries: usize },
    Rows { rows: usize, levels: Option<Runs>, encoded: Encoded },
}

/// The values of a page's rows that are not NULL.
pub(super) enum Encoded {
    Plain(Bytes),
    /// Positions in the dictionary.
    Indices(Runs),
}

impl Pages {
    pub fn new(chunks: &Chunks, chunk: &ColumnChunkMetaData) -> Option<Self> {
        let is_snappy = chunk.compression() == Compression::SNAPPY;
        let codec = if is_snappy { Compression::UNCOMPRESSED } else { chunk.compression() };
        let described = chunk.clone().into_builder().set_compression(codec).build().ok()?;
        Some(Self {
            reader: SerializedPageReader::new(Arc::new(chunks.clone()), &described, 0, None).ok()?,
            chunks: chunks.clone(),
            is_snappy,
            is_nullable: chunk.column_descr().max_def_level() > 0,
        })
    }

    /// Passes over the pages whose rows are all among the `rows_to_skip`, and counts those down.
    pub fn next(&mut self, rows_to_skip: &mut usize) -> Option<Contents> {
        let mut page = self.reader.get_next_page().ok()??;
        while page.is_data_page() && page.num_values() as usize <= *rows_to_skip {
            *rows_to_skip -= page.num_values() as usize;
            page = self.reader.get_next_page().ok()??;
        }
        let (rows, encoding) = (page.num_values() as usize, page.encoding());
        let (levels, mut values) = match page {
            Page::DictionaryPage { buf, encoding: Encoding::PLAIN | Encoding::PLAIN_DICTIONARY, .. } => {
                return Some(Contents::Dictionary { bytes: self.decompressed(buf, 0)?, entries: rows });
            }
            Page::DataPage { buf, .. } if !self.is_nullable => (Bytes::new(), self.decompressed(buf, 0)?),
            Page::DataPage { buf, def_level_encoding: Encoding::RLE, .. } => {
                let mut bytes = self.decompressed(buf, 0)?;
                let length = bytes.try_get_u32_le().ok()?;
                split(bytes, length)?
            }
            Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len: 0, is_compressed, .. } => {
                let (levels, values) = split(buf, def_levels_byte_len)?;
                (levels, if is_compressed { self.decompressed(values, def_levels_byte_len)? } else { values })
            }
            _ => return None,
        };
        let encoded = match encoding {
            Encoding::PLAIN => Encoded::Plain(values),
            Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY => {
                let width = values.try_get_u8().ok()?;
                Encoded::Indices(Runs::new(values, width.into())?)
            }
            _ => return None,
        };
        Some(Contents::Rows { rows, levels: if self.is_nullable { Runs::new(levels, 1) } else { None }, encoded })
    }

    /// The part of a page that comes after its first `plain_bytes`.
    fn decompressed(&self, bytes: Bytes, plain_bytes: u32) -> Option<Bytes> {
        if !self.is_snappy {
            return Some(bytes);
        }
        // The screen has gone by the size in the page's header, and the library would insist on it too.
        let length = self.chunks.latest_page_bytes()?.checked_sub(plain_bytes.into())? as usize;
        if length == 0 {
            return Some(Bytes::new());
        }
        (snap::raw::decompress_len(&bytes) == Ok(length)).then_some(())?;
        let mut page = Vec::<u8>::with_capacity(length);
        // SAFETY: the vector has room for the slice. The decoder takes the value of no byte that it has not written, and
        // it has written all that it counts. Zeroing them first took a sixth of the time for long texts.
        unsafe {
            let room = std::slice::from_raw_parts_mut(page.as_mut_ptr(), length);
            page.set_len(snap::raw::Decoder::new().decompress(&bytes, room).ok()?);
        }
        Some(page.into())
    }
}

fn split(mut bytes: Bytes, at: u32) -> Option<(Bytes, Bytes)> {
    (at as usize <= bytes.len()).then(|| (bytes.split_to(at as usize), bytes))
}
