//! Checks what a page's header says about the parts of the page against the page itself.
//!
//! A page of version 2 begins with its levels, and only the header says how long they are. With a wrong length there,
//! the values would be decoded from the wrong byte on, although the page's checksum is right.

use bytes::Bytes;
use parquet::{basic::Compression, file::metadata::ColumnChunkMetaData};

use super::{flat::runs::Runs, screen::Header};

/// These always fill the last group of eight levels, as the format demands. Some others cut it short.
const EXACT_WRITERS: [&str; 3] = ["parquet-cpp", "parquet-mr", "parquet-rs"];

/// What the footer says about all the pages of a chunk.
#[derive(Clone, Copy)]
pub(super) struct PageLayout {
    is_compressed: bool,
    has_whole_groups: bool,
    highest_repetition: u32,
    highest_definition: u32,
}

impl PageLayout {
    pub fn new(chunk: &ColumnChunkMetaData, writer: &str) -> Self {
        Self {
            has_whole_groups: EXACT_WRITERS.iter().any(|name| writer.starts_with(name)),
            is_compressed: chunk.compression() != Compression::UNCOMPRESSED,
            highest_repetition: chunk.column_descr().max_rep_level() as u32,
            highest_definition: chunk.column_descr().max_def_level() as u32,
        }
    }

    /// `page` is as it is stored, without its header.
    pub fn fits(&self, header: &Header, page: &Bytes) -> bool {
        let has_its_size = self.is_compressed || header.compressed_bytes == header.uncompressed_bytes;
        let Some(levels) = &header.levels else { return has_its_size };
        let (middle, end) = (levels.repetition_bytes, levels.repetition_bytes + levels.definition_bytes);
        let count = |bytes, highest| self.count_below(page.slice(bytes), highest, header.values as usize);
        has_its_size
            && end <= page.len()
            && count(0..middle, self.highest_repetition).is_some()
            // Some writers do not count an empty list as a NULL.
            && count(middle..end, self.highest_definition).is_some_and(|nulls| levels.nulls <= nulls)
    }

    /// How many levels are below the `highest`, if `bytes` hold so many `levels` and nothing else.
    fn count_below(&self, bytes: Bytes, highest: u32, levels: usize) -> Option<usize> {
        if highest == 0 && bytes.is_empty() {
            return Some(0);
        }
        let mut runs = Runs::new(bytes, (u32::BITS - highest.leading_zeros()) as usize)?;
        let below = runs.count_below(highest, levels)?;
        let length = runs.compare_length();
        (length.is_eq() || (length.is_lt() && !self.has_whole_groups)).then_some(below)
    }
}
