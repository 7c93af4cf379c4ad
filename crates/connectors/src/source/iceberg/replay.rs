//! From a table's metadata to the data files and the delete files of one snapshot.

use std::{collections::HashMap, error::Error, sync::Arc};

use arrow::datatypes::Schema;
use bytes::Bytes;
use flate2::read::MultiGzDecoder;
use iceberg::spec::{
    self, DataContentType, DataFileFormat, Manifest, ManifestEntry, ManifestFile, ManifestList, ManifestMetadata,
    NameMapping, Snapshot, Struct, TableMetadata, Transform,
};
use serde::{Deserialize, Serialize};

use super::{
    columns,
    deletes::{DeleteFile, Deletes, Kind, Scope},
    equality::Key,
    is_metadata,
    places::Places,
};
use crate::{
    ColumnMapping, File, InputError, TableVersion,
    file::{Part, Partition, Revision, Selection},
    format::{Format, parquet::Parquet},
    parallel,
    root::inside,
    source::table::{Ask, MOST_FILE_BYTES, Needed, Replayed},
};

const MANIFESTS_AT_ONCE: usize = 16;
/// A manifest takes some thirty times its size once it is parsed.
const BYTES_AT_ONCE: i64 = 4 << 20;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

#[derive(Serialize, Deserialize)]
pub(super) struct Request {
    /// What messages call the table.
    pub path: String,
    pub metadata: Metadata,
    pub snapshot: Option<u64>,
    pub filter: baton_types::Filter,
    /// See [`Places::roots`].
    pub roots: Vec<String>,
    pub is_remote: bool,
}

/// Where a table's metadata is.
#[derive(Serialize, Deserialize)]
pub(super) enum Metadata {
    File(String),
    /// The file at this path names it.
    Hint(String),
    /// As a catalog has sent it.
    Given(Vec<u8>),
}

pub(super) fn replay(request: Request, ask: Ask) -> crate::error::Result<(Replayed, Deletes)> {
    let outcome = baton_sandbox::catch_panic(|| snapshot(&request, &ask).map_err(|error| error.to_string()));
    let refusal = |cause| format!("is an Iceberg table that cannot be read: {cause:.500}");
    outcome.flatten().map_err(|cause| InputError::unsupported(&request.path, refusal(cause)))
}

fn snapshot(request: &Request, ask: &Ask) -> Result<(Replayed, Deletes)> {
    let (path, table) = match &request.metadata {
        Metadata::Given(json) => (None, serde_json::from_slice(json)?),
        Metadata::File(path) => (Some(path), read_metadata(ask, path)?),
        Metadata::Hint(path) => (Some(path), read_metadata(ask, &follow_hint(ask, path)?)?),
    };
    if table.encryption_keys_iter().len() > 0 {
        return Err("it uses encryption, which is not supported".into());
    }
    let (snapshot, schema) = match request.snapshot {
        None => (table.current_snapshot(), table.current_schema().clone()),
        Some(id) => {
            let snapshot = table.snapshot_by_id(id as i64).ok_or(format!("it has no snapshot {id}, or no longer"))?;
            (Some(snapshot), snapshot.schema(&table)?)
        }
    };
    let names = table.properties().get("schema.name-mapping.default");
    let names = names.map(|json| serde_json::from_str::<NameMapping>(json)).transpose()?;
    let version = snapshot.map_or(0, |snapshot| snapshot.snapshot_id() as u64);
    let places = Places::new(table.location(), path.map(String::as_str), request.roots.clone())?;
    let (fields, mapping) = layout(schema.as_struct().fields().iter(), names.as_ref())?;
    let mut reading = Reading {
        table: &table,
        schema: &schema,
        fields: &fields,
        names: names.as_ref(),
        request,
        data: Vec::new(),
        deletes: Deletes { places, scopes: Vec::new(), files: Vec::new(), keys: Default::default() },
        partitions: HashMap::new(),
    };
    snapshot.map_or(Ok(()), |snapshot| reading.read(snapshot, ask))?;

    let Reading { mut data, mut deletes, .. } = reading;
    data.sort_unstable_by(|one, other| one.0.path.cmp(&other.0.path));
    if let Some([(file, _), _]) = data.array_windows().find(|[one, other]| one.0.path == other.0.path) {
        return Err(format!("it has `{}` twice", file.path).into());
    }
    let files;
    (files, deletes.scopes) = data.into_iter().unzip();
    let table = TableVersion { format: "iceberg".into(), id: table.uuid().to_string(), version };
    Ok((Replayed { table, schema: Arc::new(fields), mapping, files }, deletes))
}

fn fetch(ask: &Ask, files: Vec<Needed>) -> Result<Vec<Bytes>> {
    Ok(ask(files).ok_or("nobody waits for it")?)
}

fn fetch_one(ask: &Ask, path: &str) -> Result<Bytes> {
    Ok(fetch(ask, vec![Needed { path: path.into(), bytes: None }])?.remove(0))
}

/// Spark writes a number there, and others the file's name, with or without its ending.
fn follow_hint(ask: &Ask, path: &str) -> Result<String> {
    let (hint, folder) = (fetch_one(ask, path)?, path.rsplit_once('/').map_or("", |(folder, _)| folder));
    Ok(inside(&match str::from_utf8(&hint)?.trim() {
        "" => return Err("its version hint is empty".into()),
        name if is_metadata(name) => format!("{folder}/{name}"),
        number if number.parse::<u64>().is_ok() => format!("{folder}/v{number}.metadata.json"),
        stem => format!("{folder}/{stem}.metadata.json"),
    })?)
}

fn read_metadata(ask: &Ask, path: &str) -> Result<TableMetadata> {
    let stored = fetch_one(ask, path)?;
    Ok(match path.ends_with(".gz") || path.ends_with(".gz.metadata.json") {
        true => serde_json::from_str(&std::io::read_to_string(MultiGzDecoder::new(&stored[..]))?)?,
        false => serde_json::from_slice(&stored)?,
    })
}

fn layout<'a>(
    fields: impl Iterator<Item = &'a spec::NestedFieldRef>,
    names: Option<&NameMapping>,
) -> Result<(Schema, ColumnMapping)> {
    let each = fields.map(|field| columns::column(field, names.map(|names| names.fields().iter().collect())));
    let (fields, stored): (Vec<_>, _) = each.collect::<std::result::Result<_, _>>()?;
    Ok((Schema::new(fields), ColumnMapping { stored: Some(stored), ..Default::default() }))
}

/// What the manifests have given so far.
struct Reading<'a> {
    table: &'a TableMetadata,
    schema: &'a spec::Schema,
    /// The same, with a plan's types.
    fields: &'a Schema,
    names: Option<&'a NameMapping>,
    request: &'a Request,
    data: Vec<(File, Scope)>,
    deletes: Deletes,
    /// The number of each partition, by its spec and its values.
    partitions: HashMap<(i32, Struct), usize>,
}

impl Reading<'_> {
    fn read(&mut self, snapshot: &Snapshot, ask: &Ask) -> Result<()> {
        let list = fetch_one(ask, &self.deletes.places.path(snapshot.manifest_list())?)?;
        let list = ManifestList::parse_with_version(&list, self.table.format_version())?;
        let mut rest = list.entries();
        while !rest.is_empty() {
            let mut bytes = 0_i64;
            let has_room = |next: &&ManifestFile| {
                bytes = bytes.saturating_add(next.manifest_length);
                bytes <= BYTES_AT_ONCE
            };
            let group;
            (group, rest) = rest.split_at(rest.iter().take(MANIFESTS_AT_ONCE).take_while(has_room).count().max(1));
            let needed = |listed: &ManifestFile| {
                let path = self.deletes.places.path(&listed.manifest_path)?;
                Ok(Needed { path, bytes: Some(listed.manifest_length.try_into()?) })
            };
            let contents = fetch(ask, group.iter().map(needed).collect::<Result<_>>()?)?;
            for (listed, manifest) in group.iter().zip(parallel::map(&contents, 1, |it| Manifest::parse_avro(it))) {
                let manifest = manifest?;
                let mut live = manifest.entries().iter().filter(|entry| entry.is_alive());
                live.try_for_each(|entry| self.add(listed, manifest.metadata(), entry))?;
            }
        }
        Ok(())
    }

    fn add(&mut self, listed: &ManifestFile, manifest: &ManifestMetadata, entry: &ManifestEntry) -> Result<()> {
        let (stored, path) = (entry.data_file(), self.deletes.places.path(entry.file_path())?);
        let bytes = Some(stored.file_size_in_bytes()).filter(|bytes| (1..MOST_FILE_BYTES).contains(bytes));
        let bytes = bytes.ok_or_else(|| format!("it gives `{path}` an impossible size"))?;
        let sequence = entry.sequence_number().unwrap_or(listed.sequence_number);
        // It stands in for a time: it orders the files, and is another if a file of that name is added again.
        let modified_ms = entry.file_sequence_number.unwrap_or(sequence);
        let mut file = File::new(
            path,
            bytes,
            Revision::Logged { modified_ms, is_object: self.request.is_remote },
            Parquet.layout(),
        );
        file.part.rows = Some(stored.record_count());

        let (next, values) = (self.partitions.len(), stored.partition().iter().map(|it| it.cloned().map(widened)));
        let partition = *self.partitions.entry((listed.partition_spec_id, values.collect())).or_insert(next);
        let scope = Scope { sequence, partition: (!manifest.partition_spec().is_unpartitioned()).then_some(partition) };
        let kind = match (stored.content_type(), stored.file_format()) {
            _ if stored.key_metadata().is_some_and(|key| !key.is_empty()) => {
                return Err("it uses encryption, which is not supported".into());
            }
            (DataContentType::Data, DataFileFormat::Parquet) => {
                let is_read = super::statistics::may_pass(stored, &self.request.filter, self.schema);
                let selection = if is_read { Selection::All } else { Selection::Nothing };
                let part =
                    Part { selection, partition: self.identity_values(manifest, stored.partition()), ..file.part };
                self.data.push((File { part, ..file }, scope));
                return Ok(());
            }
            (DataContentType::PositionDeletes, DataFileFormat::Parquet) => Kind::Positions,
            (DataContentType::PositionDeletes, DataFileFormat::Puffin) => {
                let parts =
                    stored.referenced_data_file().zip(stored.content_offset().zip(stored.content_size_in_bytes()));
                let (of, (offset, bytes)) = parts.ok_or("a deletion vector has no place")?;
                Kind::Vector {
                    of: self.deletes.places.path(&of)?,
                    offset: offset.try_into()?,
                    bytes: bytes.try_into()?,
                }
            }
            (DataContentType::EqualityDeletes, DataFileFormat::Parquet) => {
                let ids =
                    stored.equality_ids().filter(|ids| !ids.is_empty()).ok_or("an equality delete has no columns")?;
                if !self.deletes.keys.contains_key(&ids) {
                    self.deletes.keys.insert(ids.clone(), self.key(&ids)?);
                }
                Kind::Equality(ids)
            }
            (_, format) => return Err(format!("it has {format} files, and only Parquet is supported").into()),
        };
        self.deletes.files.push(DeleteFile { file, scope, kind });
        Ok(())
    }

    /// A column that has been dropped since still decides which rows were deleted.
    fn key(&self, ids: &[i32]) -> Result<Key> {
        let newest = |id: &i32| {
            let having =
                self.table.schemas_iter().filter_map(|it| Some((it.schema_id(), it.as_struct().field_by_id(*id)?)));
            let refusal = "it has equality deletes by a nested field, which are not supported";
            Ok(having.max_by_key(|(schema, _)| *schema).ok_or(refusal)?.1)
        };
        let (schema, mapping) = layout(ids.iter().map(newest).collect::<Result<Vec<_>>>()?.into_iter(), self.names)?;
        Ok(Key { schema: Arc::new(schema), mapping: Arc::new(mapping) })
    }

    /// Files that came from Hive lack these columns. A value that a manifest cannot keep is left to the file.
    fn identity_values(&self, manifest: &ManifestMetadata, values: &Struct) -> Partition {
        let value = |(by, value): (&spec::PartitionField, Option<&spec::Literal>)| {
            (by.transform == Transform::Identity).then_some(())?;
            let field =
                self.fields.field(self.schema.as_struct().fields().iter().position(|it| it.id == by.source_id)?);
            let own = &manifest.schema().field_by_id(by.source_id)?.field_type;
            let text = value.map_or(Some(None), |value| columns::text(value, own, field.data_type()).map(Some))?;
            Some((field.name().clone(), text))
        };
        manifest.partition_spec().fields().iter().zip(values.iter()).filter_map(value).collect()
    }
}

/// A partition stays the same when the type of its column is promoted.
fn widened(value: spec::Literal) -> spec::Literal {
    match value {
        spec::Literal::Primitive(spec::PrimitiveLiteral::Int(value)) => spec::Literal::long(value),
        spec::Literal::Primitive(spec::PrimitiveLiteral::Float(value)) => spec::Literal::double(value.0),
        value => value,
    }
}
