//! Reads a split, one piece after another.

use std::{sync::Arc, vec};

use arrow::{array::RecordBatch, datatypes::SchemaRef};

use crate::{
    InputError, Split, csv,
    error::Result,
    file::Layout,
    parquet,
    root::{Root, inside},
    split::Piece,
    storage::OpenFile,
    synthetic,
};

/// The batches of a split. None is empty, and nothing follows an error.
pub struct Reader {
    root: Root,
    wanted: Wanted,
    pieces: vec::IntoIter<Piece>,
    current: Option<Box<dyn Decoder>>,
}

/// The columns to read: positions in the input's schema.
#[derive(Clone)]
pub(crate) struct Wanted {
    pub schema: SchemaRef,
    pub columns: Arc<[usize]>,
}

/// Turns one piece into batches.
pub(crate) trait Decoder: Send {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>>;
}

/// Reads the `columns` of `schema`, in that order, from a split. Every file must have exactly the columns of `schema`.
/// Text may come as `Utf8`, `Utf8View` or a dictionary, and differently in each batch.
pub fn read(root: &str, split: &Split, schema: &SchemaRef, columns: &[usize]) -> Result<Reader, InputError> {
    let wanted = Wanted { schema: schema.clone(), columns: columns.into() };
    Ok(Reader { root: Root::parse(root)?, wanted, pieces: split.pieces.clone().into_iter(), current: None })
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
            self.current = Some(self.open(&piece)?);
        }
    }

    fn open(&self, piece: &Piece) -> Result<Box<dyn Decoder>> {
        inside(&piece.file.path)?;
        let wanted = self.wanted.clone();
        let storage = match &self.root {
            Root::Files(storage) => storage,
            Root::Synthetic(spec) => return Ok(Box::new(synthetic::Rows::new(spec, piece, wanted)?)),
        };
        let file = Arc::new(OpenFile::open(storage, &piece.file)?);
        Ok(match piece.file.layout {
            Layout::Csv { .. } => Box::new(csv::Rows::new(file, piece, wanted)?),
            _ => Box::new(parquet::Rows::new(file, piece, wanted)?),
        })
    }
}
