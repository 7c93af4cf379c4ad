//! The pages of a column chunk. Each is decompressed once, and [checked](super::nesting) on its way to a decoder.

use std::sync::Arc;

use bytes::Bytes;
use parquet::{
    arrow::arrow_reader::RowGroups,
    basic::Compression,
    column::page::{Page, PageIterator, PageMetadata, PageReader},
    errors::{ParquetError, Result},
    file::{
        metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData},
        serialized_reader::SerializedPageReader,
    },
};

use super::{
    chunks::Chunks,
    nesting::{self, Padding, Verdict},
};

/// One row group, as the source of its columns' pages.
pub(super) struct GroupPages<'a> {
    pub chunks: &'a Chunks,
    pub file: &'a ParquetMetaData,
    pub group: &'a RowGroupMetaData,
}

pub(super) struct ChunkPages {
    reader: SerializedPageReader<Chunks>,
    /// Set if the library is told that the pages are not compressed, and they are decompressed here.
    snappy: Option<Chunks>,
    padding: Padding,
    /// The chunk, until one of its pages has told whether it is nested as the footer says.
    unproven: Option<ColumnChunkMetaData>,
}

impl GroupPages<'_> {
    /// If it is read `in_turns`, no header of another column may be read between a page's header and that page.
    pub fn of(&self, leaf: usize, in_turns: bool) -> Result<ChunkPages> {
        let chunk = self.group.column(leaf);
        let snappy = (in_turns && chunk.compression() == Compression::SNAPPY).then(|| self.chunks.clone());
        let codec = if snappy.is_some() { Compression::UNCOMPRESSED } else { chunk.compression() };
        let described = chunk.clone().into_builder().set_compression(codec).build()?;
        Ok(ChunkPages {
            reader: SerializedPageReader::new(Arc::new(self.chunks.clone()), &described, 0, None)?,
            snappy,
            padding: Padding::of(self.file.file_metadata().created_by().unwrap_or_default()),
            unproven: Some(chunk.clone()),
        })
    }
}

impl PageReader for ChunkPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let Some(mut page) = self.reader.get_next_page()? else { return Ok(None) };
        if let Some(chunks) = &self.snappy {
            let whole = chunks.latest_page_bytes().and_then(|bytes| decompress(&mut page, bytes as usize));
            whole.ok_or_else(|| ParquetError::General("a page cannot be decompressed".into()))?;
        }
        if let Some(chunk) = self.unproven.as_ref().filter(|_| page.is_data_page()) {
            match nesting::judge(chunk, &page, self.padding) {
                Verdict::Contradicted => {
                    let cause = format!("a page of {} has other levels than the footer says", chunk.column_path());
                    return Err(ParquetError::General(cause));
                }
                Verdict::Undecided => {}
                Verdict::Believed => self.unproven = None,
            }
        }
        Ok(Some(page))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.reader.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.reader.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.reader.at_record_boundary()
    }
}

/// The screen has gone by the `length` in the page's header, and the library would insist on it too.
fn decompress(page: &mut Page, length: usize) -> Option<()> {
    let (stored, level_bytes) = match page {
        Page::DataPageV2 { is_compressed: false, .. } => return Some(()),
        Page::DataPageV2 { buf, def_levels_byte_len: second, rep_levels_byte_len: first, .. } => {
            (buf, *first as usize + *second as usize)
        }
        Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0),
    };
    let ((levels, values), value_bytes) = (stored.split_at_checked(level_bytes)?, length.checked_sub(level_bytes)?);
    (value_bytes == 0 || snap::raw::decompress_len(values) == Ok(value_bytes)).then_some(())?;
    let mut whole = Vec::<u8>::with_capacity(length);
    whole.extend_from_slice(levels);
    if value_bytes > 0 {
        // SAFETY: the vector has room for the slice. The decoder takes the value of no byte that it has not written, and
        // it has written all that it counts. Zeroing them first took a sixth of the time for long texts.
        unsafe {
            let room = std::slice::from_raw_parts_mut(whole.as_mut_ptr().add(level_bytes), value_bytes);
            whole.set_len(level_bytes + snap::raw::Decoder::new().decompress(values, room).ok()?);
        }
    }
    *stored = Bytes::from(whole);
    Some(())
}

impl Iterator for ChunkPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

impl RowGroups for GroupPages<'_> {
    fn num_rows(&self) -> usize {
        self.group.num_rows() as usize
    }

    fn column_chunks(&self, leaf: usize) -> Result<Box<dyn PageIterator>> {
        Ok(Box::new(OneChunk(Some(self.of(leaf, false)?))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new([self.group].into_iter())
    }

    fn metadata(&self) -> &ParquetMetaData {
        self.file
    }
}

struct OneChunk(Option<ChunkPages>);

impl PageIterator for OneChunk {}

impl Iterator for OneChunk {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(Ok(Box::new(self.0.take()?)))
    }
}
