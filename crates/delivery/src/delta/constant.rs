//! A column of a Parquet file that has one text in every row. The library would hash and compare each of them.

use std::io::Write;

use bytes::Bytes;
use parquet::{
    basic::Encoding,
    column::{
        page::{CompressedPage, Page, PageWriter},
        writer::ColumnCloseResult,
    },
    errors::Result,
    file::{
        metadata::ColumnChunkMetaData,
        statistics::Statistics,
        writer::{SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite},
    },
    schema::types::ColumnDescPtr,
};

/// Adds a chunk of a `column` that is never NULL: a dictionary of one entry, and one run of its index.
pub fn append<W: Write + Send>(
    group: &mut SerializedRowGroupWriter<W>,
    column: ColumnDescPtr,
    text: &str,
    rows: usize,
) -> Result<()> {
    let entry = Bytes::from([&(text.len() as u32).to_le_bytes(), text.as_bytes()].concat());
    // The width of an index in bits, the run's header as a varint, and the index.
    let (mut run, mut header) = (vec![1], rows << 1);
    while header >= 0x80 {
        run.push(header as u8 | 0x80);
        header >>= 7;
    }
    run.extend([header as u8, 0]);
    let dictionary = Page::DictionaryPage { buf: entry, num_values: 1, encoding: Encoding::PLAIN, is_sorted: false };
    let indices = Page::DataPage {
        buf: run.into(),
        num_values: rows as u32,
        encoding: Encoding::RLE_DICTIONARY,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    };
    let mut chunk = TrackedWrite::new(Vec::new());
    let mut write = |page: Page| {
        let bytes = page.buffer().len();
        SerializedPageWriter::new(&mut chunk).write_page(CompressedPage::new(page, bytes)).map(|written| written.offset)
    };
    let (dictionary_at, indices_at) = (write(dictionary)?, write(indices)?);
    let chunk = Bytes::from(chunk.into_inner()?);
    let metadata = ColumnChunkMetaData::builder(column)
        .set_encodings(vec![Encoding::PLAIN, Encoding::RLE, Encoding::RLE_DICTIONARY])
        .set_num_values(rows as i64)
        .set_total_compressed_size(chunk.len() as i64)
        .set_total_uncompressed_size(chunk.len() as i64)
        .set_dictionary_page_offset(Some(dictionary_at as i64))
        .set_data_page_offset(indices_at as i64)
        .set_statistics(Statistics::byte_array(Some(text.into()), Some(text.into()), None, Some(0), false))
        .build()?;
    let (bytes_written, rows_written) = (chunk.len() as u64, rows as u64);
    let (bloom_filter, column_index, offset_index) = Default::default();
    group.append_column(
        &chunk,
        ColumnCloseResult { bytes_written, rows_written, metadata, bloom_filter, column_index, offset_index },
    )
}
