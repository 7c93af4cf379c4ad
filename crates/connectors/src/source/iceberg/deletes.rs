//! Turns a snapshot's delete files into the positions of each data file's deleted rows.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{AsArray, RecordBatch},
    compute::cast,
    datatypes::{DataType, Field, Int64Type, Schema},
    error::ArrowError,
};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::{
    equality::{self, Key},
    places::Places,
};
use crate::{
    BATCH_ROWS, ColumnMapping, File, InputError,
    error::Result,
    file::Deleted,
    mapping::StoredColumn,
    parallel,
    source::{self, Wanted},
    split,
    store::{OpenFile, Store},
};

const FILES_AT_ONCE: usize = 16;
const VECTOR_MAGIC: [u8; 4] = [0xD1, 0xD3, 0x39, 0x64];
const MOST_VECTOR_BYTES: u64 = 64 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct Deletes {
    pub places: Places,
    /// One for each data file.
    pub scopes: Vec<Scope>,
    pub files: Vec<DeleteFile>,
    /// The columns that equality deletes compare, by their ids.
    pub keys: BTreeMap<Vec<i32>, Key>,
}

/// What decides which deletes apply to which data files.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Scope {
    pub sequence: i64,
    /// A number for its partition, unless its spec has none.
    pub partition: Option<usize>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct DeleteFile {
    pub file: File,
    pub scope: Scope,
    pub kind: Kind,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Kind {
    Positions,
    /// A part of the file holds the deleted positions `of` one data file.
    Vector {
        of: String,
        offset: u64,
        bytes: u64,
    },
    /// With the ids of its columns.
    Equality(Vec<i32>),
}

/// Deleted rows, by the position of their file in the manifest.
pub(super) type Positions = BTreeMap<usize, RoaringTreemap>;

impl Deletes {
    /// Notes the deleted rows in the data `files` of the table at `path`, which are in the order of their paths.
    pub fn apply(&self, store: &dyn Store, path: &str, files: &mut [File]) -> Result<()> {
        let mut deleted = equality::positions(self, store, path, files)?;
        // A vector has all of its file's earlier positions too, so nothing need take precedence.
        for group in self.files.chunks(16 * FILES_AT_ONCE) {
            for found in parallel::map_on(FILES_AT_ONCE.min(group.len()), group, |it| self.positions(store, it, files))
            {
                found?.into_iter().for_each(|(file, rows)| *deleted.entry(file).or_default() |= rows);
            }
        }
        for (file, mut rows) in deleted {
            rows.remove_range(files[file].part.rows.unwrap_or(u64::MAX)..);
            files[file].part.deleted = (!rows.is_empty()).then(|| Deleted::new(rows));
        }
        Ok(())
    }

    fn positions(&self, store: &dyn Store, deletes: &DeleteFile, files: &[File]) -> Result<Positions> {
        // Deletes may outlive their data file.
        let find = |path: &str| {
            let found = files.binary_search_by(|file| file.path.as_str().cmp(path)).ok();
            found.filter(|&file| self.scopes[file].sequence <= deletes.scope.sequence)
        };
        let mut found = Positions::new();
        match &deletes.kind {
            Kind::Equality(_) => {}
            Kind::Vector { of, offset, bytes } => {
                if let Some(file) = find(of) {
                    found.insert(file, read_vector(store, &deletes.file, *offset, *bytes)?);
                }
            }
            Kind::Positions => each_batch(store, &deletes.file, &position_columns(), |batch| {
                let (uris, rows) =
                    (cast(batch.column(0), &DataType::Utf8View)?, cast(batch.column(1), &DataType::Int64)?);
                let mut last = None;
                for (uri, row) in uris.as_string_view().iter().zip(rows.as_primitive::<Int64Type>()) {
                    let (uri, row) =
                        uri.zip(row).ok_or_else(|| ArrowError::ParseError("a delete has no position".into()))?;
                    let known = last.filter(|(last, _)| *last == uri);
                    last = known.or_else(|| Some((uri, self.places.path(uri).ok().and_then(|path| find(&path)))));
                    if let Some((_, Some(file))) = last {
                        found.entry(file).or_default().insert(row as u64);
                    }
                }
                Ok(())
            })?,
        }
        Ok(found)
    }
}

/// Reads these `columns` of a whole file.
pub(super) fn each_batch(
    store: &dyn Store,
    file: &File,
    columns: &Key,
    mut take: impl FnMut(RecordBatch) -> Result<(), ArrowError>,
) -> Result<()> {
    let (schema, mapping) = (columns.schema.clone(), columns.mapping.clone());
    let columns = (0..schema.fields().len()).collect();
    let wanted =
        Wanted { spec: Arc::default(), schema, mapping, columns, pruned_by: Vec::new(), batch_rows: BATCH_ROWS };
    for piece in split(std::slice::from_ref(file), file.bytes).iter().flat_map(|split| &split.pieces) {
        let mut rows = source::decode(OpenFile::open(store, file)?, piece, wanted.clone())?;
        while let Some(batch) = rows.next_batch()? {
            take(batch).map_err(|error| InputError::damaged(&file.path, error))?;
        }
    }
    Ok(())
}

fn position_columns() -> Key {
    let column = |name: &str, id, data_type| {
        (Field::new(name, data_type, true), StoredColumn { name: name.into(), id: Some(id), ..StoredColumn::default() })
    };
    let columns = [column("file_path", 2_147_483_546, DataType::Utf8), column("pos", 2_147_483_545, DataType::Int64)];
    let (fields, stored): (Vec<_>, _) = columns.into_iter().unzip();
    let mapping = ColumnMapping { stored: Some(stored), ..Default::default() };
    Key { schema: Schema::new(fields).into(), mapping: mapping.into() }
}

/// The blob is a length, a magic number, a bitmap, and a CRC-32 of the last two.
fn read_vector(store: &dyn Store, file: &File, offset: u64, bytes: u64) -> Result<RoaringTreemap> {
    if bytes > MOST_VECTOR_BYTES {
        return Err(InputError::unsupported(&file.path, "has a deletion vector of over 64 MiB; compact the table"));
    }
    let blob = OpenFile::open(store, file)?.read(offset, bytes)?;
    let parse = || {
        let (checked, checksum) = blob.get(4..)?.split_last_chunk()?;
        let mut crc = flate2::Crc::new();
        crc.update(checked);
        let bitmap = checked.strip_prefix(&VECTOR_MAGIC).filter(|_| crc.sum() == u32::from_be_bytes(*checksum))?;
        RoaringTreemap::deserialize_from(bitmap).ok().filter(|rows| Some(rows.len()) == file.part.rows)
    };
    parse().ok_or_else(|| InputError::damaged(&file.path, "a deletion vector is not as its manifest says"))
}
