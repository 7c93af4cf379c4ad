//! The kinds of data root. A source finds the inputs in a root, and turns their pieces into rows.

pub(crate) mod captured;
pub(crate) mod delta;
mod files;
pub(crate) mod iceberg;
pub(crate) mod kafka;
pub(crate) mod model;
pub(crate) mod synthetic;
pub(crate) mod table;

use arrow::{
    array::RecordBatch,
    datatypes::{Schema, SchemaRef},
};

pub(crate) use self::files::{constant_in, decode, join, parse_constant, position_in};
use crate::{
    ColumnMapping, File, InputError, InputSpec, TableVersion, confine,
    error::Result,
    split::Piece,
    store::{Store, folder, s3},
};

/// Gives `None` for a data root of another kind.
type Parse = fn(root: &str) -> Option<Result<Box<dyn Source>>>;

/// Every kind of data root. The first that knows a root takes it.
const SOURCES: &[Parse] = &[
    synthetic::parse,
    |root| files::in_store(s3::Prefix::parse(root)?),
    |root| files::in_store(folder::Folder::parse(root)?),
];

/// One data root. Every worker must get the same rows from a [`Piece`], or an error, for as long as a run lasts.
pub(crate) trait Source: Send + Sync {
    /// The parts of the input, or of its first batch if it is a stream. If only a survey can tell, this is what that begins with.
    fn list(&self, spec: &InputSpec) -> Result<Vec<File>>;

    /// The parts that a stream has for `iteration`, or `None` if they are not complete yet.
    fn list_batch(&self, path: &str, iteration: u64) -> Result<Option<Vec<File>>>;

    /// Finds the columns and rows of the pinned `files`, and notes in each where it can be cut.
    fn survey(&self, spec: &InputSpec, files: &mut Vec<File>) -> Result<Survey>;

    /// The rows of a piece.
    fn decode(&self, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>>;

    /// Where its bytes are kept, if it has any.
    fn store(&self) -> Option<&dyn Store>;
}

/// What an input holds.
pub(crate) struct Survey {
    /// With a plan's types. A column whose type nothing shows is `Null`.
    pub schema: Schema,
    pub rows: u64,
    /// See [`crate::Snapshot::unlike_text`].
    pub unlike_text: Vec<baton_types::UnlikeText>,
    /// See [`crate::Snapshot::variety`].
    pub variety: Vec<Option<u64>>,
    /// See [`crate::Snapshot::ranges`].
    pub ranges: Vec<Option<(i64, i64)>>,
    /// See [`crate::Snapshot::sorted_columns`].
    pub sorted_columns: Vec<usize>,
    /// See [`crate::Snapshot::shadowed`].
    pub shadowed: std::collections::BTreeMap<String, String>,
    pub mapping: ColumnMapping,
    pub table: Option<TableVersion>,
    pub progress: Option<table::Progress>,
    pub model: Option<std::sync::Arc<baton_models::Forest>>,
}

impl Survey {
    /// Of an input of which nothing else is known.
    pub fn new(schema: Schema, rows: u64) -> Self {
        let (variety, ranges, sorted_columns, shadowed, mapping, table, model) = Default::default();
        Self {
            schema,
            rows,
            unlike_text: Vec::new(),
            variety,
            ranges,
            sorted_columns,
            shadowed,
            mapping,
            table,
            progress: None,
            model,
        }
    }
}

/// What to read of an input.
#[derive(Clone)]
pub(crate) struct Wanted {
    pub spec: std::sync::Arc<InputSpec>,
    /// All of the input's columns.
    pub schema: SchemaRef,
    /// Positions in `schema`, in the order in which a batch must have them.
    pub columns: std::sync::Arc<[usize]>,
    /// The places in a batch of the columns that the input was [pruned by](crate::Snapshot::pruned_by).
    pub pruned_by: Vec<usize>,
    pub mapping: std::sync::Arc<ColumnMapping>,
    /// The most rows in a batch.
    pub batch_rows: usize,
}

/// Turns one piece into batches, none of which is empty or has more than [`Wanted::batch_rows`] rows.
///
/// A batch has the [`Wanted::columns`], with their types in [`Wanted::schema`], except that text may stay a `Utf8View`
/// or a dictionary, and an `Int32`, `Int64`, `Date32` or decimal may come as any signed integers that hold its units.
/// If no column is wanted, it must still have its number of rows. The rows must come in the same order
/// each time, because after a sandbox has run out of memory, the next skips as many rows as were already given.
pub(crate) trait Decoder: Send {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>>;
}

/// The source of a data root, if the operator allows that root.
pub(crate) fn open(root: &str) -> Result<Box<dyn Source>> {
    confine::check_root(root)?;
    let unknown = || Err(InputError::path(root, "is not a data root; give a folder, or s3://bucket/prefix"));
    SOURCES.iter().find_map(|parse| parse(root)).unwrap_or_else(unknown)
}

/// [`Source::survey`], by the source that has the input.
pub(crate) fn survey(root: &str, spec: &InputSpec, files: &mut Vec<File>) -> Result<Survey> {
    match &spec.service {
        None if spec.is_model => model::survey(root, spec, files),
        None => open(root)?.survey(spec, files),
        Some(baton_types::Service::Iceberg(table)) => iceberg::survey_in_catalog(table, spec, files),
        Some(_) => Err(InputError::path(&spec.path, "can be read only by a cluster; name one with --cluster")),
    }
}
