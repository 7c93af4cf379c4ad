//! Newline-delimited JSON: one object on each line. An input's files must agree on its columns and their types.

use std::{
    io::{self, BufReader, Read},
    sync::Arc,
};

use arrow::{
    array::RecordBatch,
    datatypes::{Field, Schema},
    error::ArrowError,
    json::{Reader, ReaderBuilder, reader::infer_json_schema},
};

use super::{Format, Opener, columns, survey::FileSurvey, survey_each};
use crate::{
    File, InputError,
    error::Result,
    file::Layout,
    source::{Decoder, Survey, Wanted},
    split::Piece,
    store::OpenFile,
};

pub(super) struct Json;

impl Format for Json {
    fn name(&self) -> &'static str {
        "JSON"
    }

    fn extensions(&self) -> &'static [&'static str] {
        &[".ndjson", ".jsonl"]
    }

    fn layout(&self) -> Layout {
        Layout::Records { cuts: Vec::new() }
    }

    fn survey(&self, opener: &Opener, files: &mut [File]) -> Result<Survey> {
        survey_each(opener, files, 1, |file| {
            let inferred = infer_json_schema(from_start(opener.open(file)?), None);
            let (schema, rows) = inferred.map_err(|error| explain(&file.path, error))?;
            let typed = |field: &Arc<Field>| Field::new(field.name(), baton_types::in_plan(field.data_type()), true);
            let schema = Schema::new(Vec::from_iter(schema.fields().iter().map(typed)));
            Ok(FileSurvey { schema: schema.into(), rows: rows as u64, layout: self.layout() })
        })
    }

    /// A file has no cuts, so a piece is all of it.
    fn decode(&self, file: Arc<OpenFile>, _: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
        let path = file.path.clone();
        let builder = ReaderBuilder::new(wanted.schema.clone()).with_strict_mode(true);
        let batches = builder.with_batch_size(wanted.batch_rows).build(from_start(file));
        Ok(Box::new(Rows { batches: batches.map_err(|error| explain(&path, error))?, path, wanted }))
    }
}

struct Rows {
    batches: Reader<BufReader<Cursor>>,
    path: String,
    wanted: Wanted,
}

impl Decoder for Rows {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let batch = self.batches.next().transpose().map_err(|error| explain(&self.path, error))?;
        let Wanted { schema, columns: wanted, .. } = &self.wanted;
        Ok(batch.map(|batch| {
            let arrays = wanted.iter().map(|&column| batch.column(column).clone()).collect();
            columns::batch(schema, wanted, arrays, batch.num_rows())
        }))
    }
}

struct Cursor {
    file: Arc<OpenFile>,
    offset: u64,
}

fn from_start(file: Arc<OpenFile>) -> BufReader<Cursor> {
    BufReader::with_capacity(128 << 10, Cursor { file, offset: 0 })
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.file.bytes - self.offset).min(buffer.len() as u64);
        let bytes = self.file.read(self.offset, length).map_err(io::Error::other)?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        self.offset += length;
        Ok(bytes.len())
    }
}

/// An error of the store is passed on as it is.
fn explain(path: &str, error: ArrowError) -> InputError {
    let of_store = match &error {
        ArrowError::IoError(_, cause) => cause.get_ref().and_then(|cause| cause.downcast_ref().cloned()),
        _ => None,
    };
    of_store.unwrap_or_else(|| InputError::damaged(path, error))
}
