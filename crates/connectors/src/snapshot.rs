//! Pinning: fixing which files an input has, and what is in them.

use std::{convert::Infallible, sync::Arc};

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use baton_digest::{Digest, Digester};
use baton_types::{Bounds, ColumnBounds, CsvOptions, DeclaredColumn, Pruned, map_leaves};
use serde::{Deserialize, Serialize};

use crate::{
    ColumnMapping, File, InputError, InputSpec, PinnedTopic, block_bytes,
    error::Result,
    file::{Layout, Revision, fingerprint, identity},
    format::{
        self, Opener,
        sandboxed::{decode, encode},
    },
    is_bucket, metadata_cache, parallel,
    root::inside,
    source::{self, Survey},
    store::{Found, folder::on_one_helper},
};

/// In the path of a stream, this stands for the number of a batch.
pub(crate) const ITERATION: &str = "{iteration}";

/// Beyond these a preview would take longer than the work that it lets begin early.
const MOST_PREVIEWED_FILES: usize = 256;
const MOST_PREVIEWED_BYTES: u64 = 16 << 20;

/// A fixed input as it was at submission, or a stream's first batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Its manifest: its files, by name, with those that are pruned.
    pub files: Vec<File>,
    /// About how many rows are read of them.
    pub rows: u64,
    /// What is not read.
    #[serde(default)]
    pub pruned: Pruned,
    /// Of the partitions that are left, in the columns that its filter tests. Their paths tell as much.
    /// Each column that it was [pruned by](Self::pruned_by) is here too, with bounds that say nothing.
    #[serde(default)]
    pub partition_bounds: ColumnBounds,
    /// For each column, about the most different values that it has, if the files show that. It may be empty.
    pub variety: Vec<Option<u64>>,
    /// For each column of integers, decimals, dates or times, two numbers that its stored values seem to lie between.
    /// They are rounded outwards, and a submission keeps only what its workflow needs of them. The list may be empty.
    pub ranges: Vec<Option<(i64, i64)>>,
    /// The columns of integers that its files seem to be sorted by.
    pub sorted_columns: Vec<usize>,
    /// It is 0 in disk format 8.
    #[serde(default)]
    pub(crate) lineage: u128,
    /// The columns that are read as text, though their source compares them in a way of its own.
    #[serde(default)]
    pub unlike_text: Vec<baton_types::UnlikeText>,
    /// Inputs with the same affinity are likely to have most of their files in common, so they are best read by the same workers.
    #[serde(default)]
    pub affinity: u128,
    /// Tells the files that are read from any others by their paths and contents, but for what is in `column_fingerprints`.
    /// Both are set by [`Self::with_files`].
    pub fingerprint: u128,
    /// For each column, a digest of its own bytes. It is the same whichever other columns are pinned. The list is empty
    /// if the format does not store columns apart.
    pub column_fingerprints: Vec<u128>,
    /// Its metadata has the [`Self::noted_columns`] and what is [`Self::shadowed`].
    #[serde(with = "as_flatbuffer")]
    pub(crate) schema: SchemaRef,
    /// How its columns are found in its files.
    #[serde(default)]
    pub mapping: Arc<ColumnMapping>,
    /// If it is a table with a log.
    #[serde(default)]
    pub table: Option<TableVersion>,
    /// If it is a model. It then has no columns, and its file is never read again.
    #[serde(default)]
    pub model: Option<Arc<baton_models::Forest>>,
    /// If it is a Kafka topic. It then has no files.
    #[serde(default)]
    pub topic: Option<PinnedTopic>,
    /// The bytes of its file, if it has just been [captured](crate::Capture).
    #[serde(skip)]
    pub captured: Option<bytes::Bytes>,
}

/// Which version of which table a snapshot is of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableVersion {
    /// `delta`, `iceberg` or `run`.
    pub format: String,
    /// Tells the table from an earlier one at the same path.
    pub id: String,
    /// What a workflow's `version` would say.
    pub version: u64,
}

impl Snapshot {
    /// Its columns, in the order of its first file, with a plan's types.
    pub fn schema(&self) -> SchemaRef {
        Arc::new(Schema::new(self.schema.fields().clone()))
    }

    /// Covers all that decides what rows a file gives, and no file. So it stays as files come and go.
    pub fn lineage(&self) -> u128 {
        if self.lineage == 0 { self.fingerprint } else { self.lineage }
    }

    /// The columns whose statistics may have excluded some of its rows.
    pub fn pruned_by(&self) -> Vec<usize> {
        self.partition_bounds.iter().filter(|(_, known)| **known == Bounds::default()).map(|(at, _)| *at).collect()
    }

    /// The columns that the names of its folders give, and that the `spec` does not declare.
    pub fn partition_types(&self, spec: &InputSpec) -> Vec<DeclaredColumn> {
        let first = self.files.first().filter(|_| self.table.is_none());
        let typed = |name: &str| {
            let data_type = self.schema.field_with_name(name).ok()?.data_type().clone();
            spec.declared(name).is_none().then(|| DeclaredColumn::new(name, data_type))
        };
        first.into_iter().flat_map(|file| file.part.partition_columns()).filter_map(typed).collect()
    }

    /// Whether there is an [objection](ColumnMapping::objections) to reading the column.
    pub fn is_refused(&self, column: &str) -> bool {
        self.mapping.objections.contains_key(column)
    }

    /// Takes the values of rows out of its objections.
    pub fn forget_cells(&mut self) {
        for (column, objections) in &mut Arc::make_mut(&mut self.mapping).objections {
            objections.iter_mut().for_each(|objection| objection.forget_cells(column));
        }
    }

    /// Puts its affinity in the place of its fingerprints.
    pub fn forget_contents(&mut self) {
        (self.lineage, self.fingerprint, self.column_fingerprints) = (self.lineage(), self.affinity, Vec::new());
    }

    /// With its `files` as [`digest`] has pinned them, and their fingerprints.
    pub fn with_files(self, files: Vec<File>) -> Self {
        let (read, mut columns) = (files.iter().filter(|file| !file.is_pruned()), Vec::new());
        for name in read.clone().filter_map(File::names_of_columns) {
            columns.resize_with(self.schema.fields().len(), Digester::default);
            for (column, field) in columns.iter_mut().zip(self.schema.fields()) {
                column.add(&name(field.name()).0.to_le_bytes());
            }
        }
        let column_fingerprints = columns.iter().map(|column| column.digest().0).collect();
        let fingerprint = fingerprint((self.lineage(), Vec::from_iter(read.map(File::name_of_rows))));
        Self { files, lineage: self.lineage(), fingerprint, column_fingerprints, ..self }
    }

    /// What users compare, to learn whether two runs had the same input. It has these `files`, below this data `root`.
    pub fn shown_digest(&self, root: &str, files: &[File]) -> Digest {
        // Two versions of a table may have the same files, with other rows deleted. An Iceberg table's columns can
        // change within a version.
        let table = self.table.as_ref().map(|table| {
            let columns = self.schema.fields().iter().map(|field| (field.name(), field.data_type().to_string()));
            let mapping = serde_json::json!({"optional": self.mapping.optional, "stored": self.mapping.stored});
            serde_json::json!([table.id, table.version, Vec::from_iter(columns), mapping]).to_string()
        });
        let topic = self.topic.as_ref().map(PinnedTopic::shown);
        Digest::of_parts([shown_digest(root, files).to_string(), table.or(topic).unwrap_or_default()])
    }
}

/// [`Snapshot::shown_digest`], of the `files` alone. Their place counts only if their rows are made from it.
pub fn shown_digest(root: &str, files: &[File]) -> Digest {
    let (own, is_made) = (Digest(identity(files)), files.iter().any(|file| file.revision == Revision::Synthetic));
    source::synthetic::digest(root).filter(|_| is_made).map_or(own, |settings| own.then(settings))
}

/// Pins the input, or its first batch if it is a stream, on this machine alone.
pub fn pin(root: &str, spec: &InputSpec) -> Result<Snapshot, InputError> {
    let snapshot = look_at(root, spec)?;
    let files = digest(root, &snapshot.files, block_bytes(&snapshot.files), &[])?;
    Ok(snapshot.with_files(files))
}

/// The [`survey`] of the input on this machine alone.
pub fn look_at(root: &str, spec: &InputSpec) -> Result<Snapshot, InputError> {
    survey_listed(root, spec, list(root, spec)?)
}

fn survey_listed(root: &str, spec: &InputSpec, listed: Vec<File>) -> Result<Snapshot> {
    match listed.iter().any(File::needs_early_digest) {
        true => survey(root, spec, digest(root, &listed, block_bytes(&listed), &[])?),
        false => survey(root, spec, listed),
    }
}

/// [`look_at`], without the files. It gives `None` where that would read much more than a few footers, or on any error.
pub fn preview(root: &str, spec: &InputSpec) -> Option<Snapshot> {
    (!is_bucket(root) && spec.service.is_none()).then_some(())?;
    let listed = list(root, spec).ok().filter(|listed| (1..=MOST_PREVIEWED_FILES).contains(&listed.len()))?;
    let read_whole = listed.iter().filter(|file| file.needs_early_digest());
    (read_whole.map(|file| file.bytes).sum::<u64>() <= MOST_PREVIEWED_BYTES).then_some(())?;
    Some(Snapshot { files: Vec::new(), ..survey_listed(root, spec, listed).ok()? })
}

/// The files of the input, or of its first batch if it is a stream. Those of a table with a log are found by its
/// [`survey`], so this gives none, or those of the log.
pub fn list(root: &str, spec: &InputSpec) -> Result<Vec<File>, InputError> {
    if spec.service.is_some() {
        return Ok(Vec::new());
    }
    let own = spec.clone();
    let list = move |root: &str, _: &str| match own.is_model {
        true => source::model::list(root, &own),
        false => source::open(root)?.list(&own),
    };
    on_one_helper(root, &spec.path, list)
}

/// The files that a stream has for `iteration`, or `None` if its `_SUCCESS` file is not there yet. A later batch is
/// not surveyed, so one with other columns is found out when it is read.
pub fn list_batch(root: &str, path: &str, iteration: u64) -> Result<Option<Vec<File>>, InputError> {
    source::open(root)?.list_batch(path, iteration)
}

/// [`list_batch`] for each of several streams. In a folder this costs much less than a call for each.
pub fn list_batches(root: &str, paths: &[String], iteration: u64) -> Vec<Result<Option<Vec<File>>, InputError>> {
    let own = paths.to_vec();
    let list_all = move |root: &str, _: &str| {
        let (mut bytes, mut listings) = (crate::ListedBytes::default(), Vec::new());
        for path in &own {
            let listing = list_batch(root, path, iteration);
            if let Ok(Some(files)) = &listing {
                bytes.add(path, files)?;
            }
            listings.push(listing);
        }
        Ok(listings)
    };
    on_one_helper(root, root, list_all).unwrap_or_else(|error| vec![Err(error); paths.len()])
}

/// Tells the `_SUCCESS` file of a batch in a folder from its copies, as a listing does for the data files.
pub fn batch_stamp(root: &str, path: &str, iteration: u64) -> Option<u128> {
    (!is_bucket(root)).then_some(())?;
    let batch = inside(&path.replace(ITERATION, &iteration.to_string())).ok()?;
    let stats = source::open(root).ok()?.store()?.stat(&batch, &[source::join(&batch, "_SUCCESS")]).ok()?;
    Some(fingerprint(&stats.first()?.revision))
}

/// Tells an input's folder from its copies, also from those whose files are links to its own. For a stream it is the folder
/// in which the batches arrive. There is none in a bucket.
pub fn folder_id(root: &str, path: &str) -> Option<u128> {
    source::open(root).ok()?.store()?.folder_id(&stream_folder(path).or_else(|| inside(path).ok())?)
}

/// Whether a stream's folder holds anything that may be a batch, complete or not. If not, its mount may be missing.
pub fn has_stream(root: &str, path: &str) -> bool {
    let has_name = || {
        let (folder, source) = (stream_folder(path)?, source::open(root).ok()?);
        let (store, pattern) = (source.store()?, path.split('/').find(|part| part.contains(ITERATION))?);
        let Found::Folder(entries) = store.find(&folder).ok()? else { return None };
        // A mount point may hold a stray file, of any name.
        Some(entries.iter().any(|entry| entry.is_folder && is_batch_name(&entry.name, pattern)))
    };
    // A folder from which no batch is removed grows long, and need not be listed.
    batch_stamp(root, path, 1).is_some() || has_name() == Some(true)
}

/// Whether `pattern`, one part of a stream's path, gives `name` for some iteration.
fn is_batch_name(name: &str, pattern: &str) -> bool {
    let rest = pattern.find(ITERATION).and_then(|start| name.get(start..)).unwrap_or_default();
    let mut iterations = (1..=rest.len()).map_while(|digits| rest.get(..digits)?.parse::<u64>().ok());
    iterations.any(|iteration| pattern.replace(ITERATION, &iteration.to_string()) == name)
}

fn stream_folder(path: &str) -> Option<String> {
    inside(path.split_once(ITERATION)?.0.rsplit_once('/').map_or("", |(folder, _)| folder)).ok()
}

/// The columns that can be left out of the pins of these listed files. It is only a hint: there are none if the files are
/// small, or if the largest cannot be read.
pub fn omissible_columns(root: &str, listed: &[File]) -> Vec<String> {
    let columns = || {
        let largest = listed.iter().max_by_key(|file| file.bytes).filter(|file| file.may_omit_columns())?;
        let file = Opener::Store(source::open(root).ok()?.store()?).open(largest).ok()?;
        format::of(&largest.path)?.omissible_columns(&file).ok()
    };
    columns().unwrap_or_default()
}

/// Reads the listed `files`, and gives them pinned. It is an error if this machine sees other files than those that were
/// listed, be they copies. Objects in a bucket are pinned by their listing, and are not read.
///
/// Bytes that belong only to the `omitted` columns may be left out. Reading those columns is then an error.
pub fn digest(root: &str, files: &[File], block_bytes: u64, omitted: &[String]) -> Result<Vec<File>, InputError> {
    let source = source::open(root)?;
    let Some(store) = source.store() else { return Ok(files.into()) };
    let coverage = |file: &File| {
        let format = file.may_omit_columns().then(|| format::of(&file.path))??;
        format.coverage(&*Opener::Store(store).open(file).ok()?, omitted, file.part.kept_groups(), block_bytes)
    };
    let listed = Vec::from_iter(files.iter().filter(|file| file.needs_digest()));
    let covered = parallel::map(&listed, 32, |&file| (file.clone(), coverage(file)));
    let mut pinned = store.digest(&covered, block_bytes)?.into_iter();
    Ok(files.iter().filter_map(|file| if file.needs_digest() { pinned.next() } else { Some(file.clone()) }).collect())
}

/// Finds the columns and rows of an input with these `files`, of which none [needs a digest](File::needs_early_digest) for that.
/// Every Parquet footer is read, and all of a CSV file.
pub fn survey(root: &str, spec: &InputSpec, files: Vec<File>) -> Result<Snapshot, InputError> {
    // Every cell of such files is parsed for its type, which takes far longer than their digests have.
    let is_pinned_text = |file: &File| file.has_header_row() && file.digests().is_some();
    if files.is_empty() || spec.is_model || spec.service.is_some() || !files.iter().all(is_pinned_text) {
        return survey_anew(root, spec, files);
    }
    let key = fingerprint(("survey", root, spec, &files));
    let surveyed = metadata_cache::get_or_make(key, || Ok(encode(&survey_anew(root, spec, files)?).into()))?;
    Ok(decode(&surveyed))
}

fn survey_anew(root: &str, spec: &InputSpec, mut files: Vec<File>) -> Result<Snapshot, InputError> {
    if let Some(topic) = spec.topic() {
        let (survey, topic) = source::kafka::survey(topic, spec)?;
        // Its name and its times tell it from the run's other topics, as their files would.
        let snapshot = Snapshot { topic, lineage: fingerprint(spec), ..assemble(root, spec, Vec::new(), survey) };
        return Ok(snapshot.with_files(Vec::new()));
    }
    let mut survey = source::survey(root, spec, &mut files)?;
    let has_texts = |file: &File| matches!(file.layout, Layout::Records { .. }) || !file.part.partition.is_empty();
    if spec.csv != CsvOptions::default() && !spec.path.contains(ITERATION) && !files.iter().any(has_texts) {
        return Err(InputError::path(&spec.path, "has no CSV file; remove `csv`"));
    }
    format::declare(&mut survey, spec)?;
    survey.mapping.hold_to(spec, &survey.schema, &files);
    Ok(assemble(root, spec, files, survey))
}

pub(crate) fn assemble(root: &str, spec: &InputSpec, files: Vec<File>, survey: Survey) -> Snapshot {
    let Survey { schema, rows, variety, ranges, sorted_columns, mapping, table, model, .. } = survey;
    // What no file gives a type is text.
    let mut or_text = |leaf: &DataType| Ok::<_, Infallible>(if leaf.is_null() { DataType::Utf8 } else { leaf.clone() });
    let typed = |field: &Arc<Field>| {
        let Ok(data_type) = map_leaves(field.data_type(), &mut or_text);
        field.as_ref().clone().with_data_type(data_type)
    };
    let schema = Arc::new(Schema::new(schema.fields().iter().map(typed).collect::<Vec<_>>()));
    let InputSpec {
        path,
        columns,
        csv,
        optional: _,
        is_refreshed: _,
        unread: _,
        version: _,
        service: _,
        is_model: _,
        filter: _,
    } = spec;
    let (stream, table_id) = (path.contains(ITERATION).then_some(path), table.as_ref().map(|table| &table.id));
    let lineage = fingerprint((root, stream, columns, csv, &schema, &mapping, table_id));
    Snapshot {
        files,
        rows,
        pruned: Pruned::default(),
        partition_bounds: ColumnBounds::new(),
        variety,
        ranges,
        sorted_columns,
        lineage,
        unlike_text: survey.unlike_text,
        affinity: fingerprint((lineage, path.trim_end_matches('/'))),
        fingerprint: 0,
        column_fingerprints: Vec::new(),
        schema: format::kept::with_notes(schema.fields().to_vec(), &survey.shadowed, survey.progress),
        mapping: mapping.into(),
        table,
        model,
        topic: None,
        captured: None,
    }
}

/// A schema in Arrow's own encoding, which holds any type.
pub(crate) mod as_flatbuffer {
    use arrow::{
        datatypes::SchemaRef,
        ipc::{reader::StreamReader, writer::StreamWriter},
    };
    use serde::{Deserialize, Deserializer, Serializer, de, ser};

    pub fn serialize<S: Serializer>(schema: &SchemaRef, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = StreamWriter::try_new(Vec::new(), schema).and_then(StreamWriter::into_inner);
        serializer.serialize_bytes(&encoded.map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SchemaRef, D::Error> {
        let encoded = Vec::from(bytes::Bytes::deserialize(deserializer)?);
        // Arrow panics on some schemas that are well formed but make no sense.
        let decoded =
            std::panic::catch_unwind(|| StreamReader::try_new(&encoded[..], None).map(|reader| reader.schema()));
        decoded.map_err(|_| de::Error::custom("an impossible schema"))?.map_err(de::Error::custom)
    }
}
