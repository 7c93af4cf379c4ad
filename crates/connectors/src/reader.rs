//! Reads a split, one piece after another.

use std::vec;

use arrow::{array::RecordBatch, datatypes::SchemaRef};

use crate::{
    BATCH_ROWS, InputError, Split,
    error::Result,
    root::inside,
    source::{self, Decoder, Source, Wanted},
    split::Piece,
};

/// The batches of a split. None is empty, and nothing follows an error.
pub struct Reader {
    source: Box<dyn Source>,
    wanted: Wanted,
    pieces: vec::IntoIter<Piece>,
    current: Option<Box<dyn Decoder>>,
}

/// Reads the `columns` of `schema`, in that order, from a split. Every file must have exactly the columns of `schema`.
/// Text may come as `Utf8`, `Utf8View` or a dictionary, and differently in each batch.
pub fn read(root: &str, split: &Split, schema: &SchemaRef, columns: &[usize]) -> Result<Reader, InputError> {
    let wanted = Wanted { schema: schema.clone(), columns: columns.into(), batch_rows: BATCH_ROWS };
    Ok(Reader { source: source::open(root)?, wanted, pieces: split.pieces.clone().into_iter(), current: None })
}

impl Iterator for Reader {
    type Item = Result<RecordBatch, InputError>;

    fn next(&mut self) -> Option<Self::Item> {
        let next = self.advance();
        if next.is_err() {
            (self.pieces, self.current) = Default::default();
        }
        next.transpose()
    }
}

impl Reader {
    fn advance(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(decoder) = &mut self.current
                && let Some(batch) = decoder.next_batch()?
            {
                return Ok(Some(batch));
            }
            self.current = None;
            let Some(piece) = self.pieces.next() else { return Ok(None) };
            inside(&piece.file.path)?;
            self.current = Some(self.source.decode(&piece, self.wanted.clone())?);
        }
    }
}
