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
///
/// A file is checked for changes once more after its last batch, so what was read counts only once the end is reached.
pub struct Reader {
    root: Root,
    wanted: Wanted,
    pieces: vec::IntoIter<Piece>,
    current: Option<Current>,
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

struct Current {
    decoder: Box<dyn Decoder>,
    file: Option<Arc<OpenFile>>,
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
            if let Some(Current { decoder, file }) = &mut self.current {
                let next = decoder.next_batch();
                // A change also explains an error better than the decoder can.
                if let (Ok(None) | Err(_), Some(file)) = (&next, file) {
                    file.check_unchanged()?;
                }
                if let Some(batch) = next? {
                    return Ok(Some(batch));
                }
            }
            self.current = None;
            let Some(piece) = self.pieces.next() else { return Ok(None) };
            self.current = Some(self.open(&piece)?);
        }
    }

    fn open(&self, piece: &Piece) -> Result<Current> {
        inside(&piece.file.path)?;
        let wanted = self.wanted.clone();
        let storage = match &self.root {
            Root::Files(storage) => storage,
            Root::Synthetic(spec) => {
                return Ok(Current { decoder: Box::new(synthetic::Rows::new(spec, piece, wanted)?), file: None });
            }
        };
        let file = Arc::new(OpenFile::open(storage, &piece.file)?);
        let decoder: Box<dyn Decoder> = match piece.file.layout {
            Layout::Csv { .. } => Box::new(csv::Rows::new(file.clone(), piece, wanted)?),
            _ => Box::new(parquet::Rows::new(file.clone(), piece, wanted)?),
        };
        Ok(Current { decoder, file: Some(file) })
    }
}
