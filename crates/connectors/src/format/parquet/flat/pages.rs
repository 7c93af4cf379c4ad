//! The pages of a flat column, taken apart.

use bytes::{Buf, Bytes};
use parquet::{
    basic::Encoding,
    column::page::{Page, PageReader},
};

use super::{super::pages::ChunkPages, runs::Runs};

pub(super) struct Pages {
    pub reader: ChunkPages,
    pub is_nullable: bool,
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
    /// Passes over the pages whose rows are all among the `rows_to_skip`, and counts those down.
    pub fn next(&mut self, rows_to_skip: &mut usize) -> Option<Contents> {
        while *rows_to_skip > 0
            && let next = self.reader.peek_next_page().ok()??
            && let Some(rows) = next.num_levels.filter(|rows| !next.is_dict && rows <= rows_to_skip)
        {
            *rows_to_skip -= rows;
            self.reader.skip_next_page().ok()?;
        }
        let page = self.reader.get_next_page().ok()??;
        let (rows, encoding) = (page.num_values() as usize, page.encoding());
        let (levels, mut values) = match page {
            Page::DictionaryPage { buf, encoding: Encoding::PLAIN | Encoding::PLAIN_DICTIONARY, .. } => {
                return Some(Contents::Dictionary { bytes: buf, entries: rows });
            }
            Page::DataPage { buf, .. } if !self.is_nullable => (Bytes::new(), buf),
            Page::DataPage { mut buf, def_level_encoding: Encoding::RLE, .. } => {
                let length = buf.try_get_u32_le().ok()?;
                split(buf, length)?
            }
            Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len: 0, .. } => {
                split(buf, def_levels_byte_len)?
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
}

fn split(mut bytes: Bytes, at: u32) -> Option<(Bytes, Bytes)> {
    (at as usize <= bytes.len()).then(|| (bytes.split_to(at as usize), bytes))
}
