//! Pinning: fixing which files an input has, and what is in them.

use std::{hash::Hash, sync::Arc};

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    File, InputError, csv,
    error::Result,
    file::Layout,
    parquet,
    root::{Root, inside},
    synthetic,
};

const ITERATION: &str = "{iteration}";

/// A fixed input as it was at submission, or a stream's first batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Its files, by name.
    pub files: Vec<File>,
    /// How many rows they have.
    pub rows: u64,
    /// For each column, about the most different values that it has, if the files show that. It may be empty.
    pub variety: Vec<Option<u64>>,
    /// Tells these files from any others. It stays the same for as long as they do.
    pub fingerprint: u128,
    #[serde(with = "as_flatbuffer")]
    schema: SchemaRef,
}

impl Snapshot {
    /// Its columns, in the order of its first file, with a plan's types.
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

/// Pins the input at `path`, or its first batch if it is a stream. Every Parquet footer is read, and all of a CSV file.
pub fn pin(root: &str, path: &str) -> Result<Snapshot, InputError> {
    let mut variety = Vec::new();
    let (files, schema, rows) = match Root::parse(root)? {
        Root::Synthetic(spec) => synthetic::pin(&spec, &inside(path)?)?,
        Root::Files(storage) => {
            let first = path.replace(ITERATION, "1");
            let mut files = if path.contains(ITERATION) {
                let missing = "has no _SUCCESS file; a stream's first batch must be there at submission";
                pin_batch(root, path, 1)?.ok_or_else(|| InputError::path(&first, missing))?
            } else {
                storage.list(&inside(path)?)?
            };
            let (schema, rows) = match files.first().map(|file| &file.layout) {
                None => {
                    return Err(InputError::path(&first, "holds no .parquet or .csv file to take the columns from"));
                }
                Some(Layout::Csv { .. }) => csv::survey(&storage, &mut files)?,
                Some(_) => {
                    let (schema, rows) = parquet::survey(&storage, &mut files)?;
                    variety = parquet::variety(&storage, &files, &schema);
                    (schema, rows)
                }
            };
            (files, schema, rows)
        }
    };
    // A column that no file gives a type is text, which any later value of a CSV stream fits.
    let typed = |field: &Arc<Field>| match field.data_type() {
        DataType::Null => Arc::new(Field::new(field.name(), DataType::Utf8, true)),
        _ => field.clone(),
    };
    let schema = Arc::new(Schema::new(schema.fields().iter().map(typed).collect::<Vec<_>>()));
    let mut hasher = Xxh3::new();
    (root, path.contains(ITERATION).then_some(path), &files).hash(&mut hasher);
    Ok(Snapshot { files, rows, variety, fingerprint: hasher.digest128(), schema })
}

/// Pins the batch that a stream has for `iteration`, or gives `None` if its `_SUCCESS` file is not there yet. No file
/// is opened, so a batch with other columns is found out when it is read.
pub fn pin_batch(root: &str, path: &str, iteration: u64) -> Result<Option<Vec<File>>, InputError> {
    let Root::Files(storage) = Root::parse(root)? else {
        return Err(InputError::path(path, "is a stream, and synthetic data has none"));
    };
    let batch = inside(&path.replace(ITERATION, &iteration.to_string()))?;
    storage.is_complete(&batch)?.then(|| storage.list(&batch)).transpose()
}

/// A schema in Arrow's own encoding, which holds any type.
mod as_flatbuffer {
    use arrow::{
        datatypes::SchemaRef,
        ipc::{reader::StreamReader, writer::StreamWriter},
    };
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(schema: &SchemaRef, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = StreamWriter::try_new(Vec::new(), schema).and_then(StreamWriter::into_inner);
        encoded.map_err(ser::Error::custom)?.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SchemaRef, D::Error> {
        let encoded = Vec::<u8>::deserialize(deserializer)?;
        // Arrow panics on some schemas that are well formed but make no sense.
        let decoded =
            std::panic::catch_unwind(|| StreamReader::try_new(&encoded[..], None).map(|reader| reader.schema()));
        decoded.map_err(|_| de::Error::custom("an impossible schema"))?.map_err(de::Error::custom)
    }
}
