//! Finds the rows that equality deletes remove, by reading the compared columns of the files that they apply to.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, make_array},
    compute::{cast, is_null, nullif},
    datatypes::{DataType, SchemaRef},
    error::ArrowError,
    row::{RowConverter, Rows, SortField},
};
use iceberg::spec::{NestedField, NestedFieldRef, StructType, Type};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::deletes::{DeleteFile, Deletes, Kind, Positions, each_batch};
use crate::{
    ColumnMapping, File, InputError, error::Result, mapping::StoredColumn, parallel, snapshot::as_flatbuffer,
    store::Store,
};

/// One worker does this during a submission. It holds the keys of one partition at a time.
const MOST_KEYS: u64 = 2_000_000;
const MOST_ROWS: u64 = 200_000_000;

/// Some of a table's columns.
#[derive(Serialize, Deserialize)]
pub(super) struct Key {
    #[serde(with = "as_flatbuffer")]
    pub schema: SchemaRef,
    pub mapping: Arc<ColumnMapping>,
}

/// How many of the fields with these `ids` the column is or has, and the column with no others.
pub(super) fn compared_part(column: &NestedFieldRef, ids: &[i32]) -> Option<(usize, NestedFieldRef)> {
    if ids.contains(&column.id) {
        return Some((1, column.clone()));
    }
    let Type::Struct(all) = &*column.field_type else { return None };
    let (counts, parts): (Vec<_>, _) = all.fields().iter().filter_map(|field| compared_part(field, ids)).unzip();
    let part = NestedField { field_type: Type::Struct(StructType::new(parts)).into(), ..NestedField::clone(column) };
    (!counts.is_empty()).then(|| (counts.into_iter().sum(), part.into()))
}

/// The deletes of one partition by one key, and the positions of the data files that are older than any of them.
struct Group<'a> {
    key: &'a Key,
    ids: &'a [i32],
    deletes: Vec<&'a DeleteFile>,
    data: Vec<usize>,
}

pub(super) fn positions(all: &Deletes, store: &dyn Store, path: &str, files: &[File]) -> Result<Positions> {
    let groups = groups(all);
    let rows = |file: &File| u128::from(file.part.rows.unwrap_or(0));
    let keys = groups.iter().map(|group| group.deletes.iter().map(|it| rows(&it.file)).sum::<u128>());
    let data = groups.iter().flat_map(|group| &group.data).map(|&file| rows(&files[file]));
    if keys.clone().any(|keys| keys > MOST_KEYS.into()) || data.chain(keys).sum::<u128>() > MOST_ROWS.into() {
        let problem = format!(
            "has over {MOST_KEYS} equality deletes in a partition, or they apply to over {MOST_ROWS} rows; compact it, \
             as `rewrite_data_files` does"
        );
        return Err(InputError::unsupported(path, problem));
    }
    let mut deleted = Positions::new();
    for group in &groups {
        let newest = group.newest_deletes(store)?;
        let search = |&file: &usize| {
            let (mut found, mut numbers) = (RoaringTreemap::new(), 0..);
            let is_deleted = |key: &[u8]| newest.get(key).is_some_and(|&at| all.scopes[file].sequence < at);
            each_batch(store, &files[file], group.key, |batch| {
                let keys = comparable(&batch, group)?;
                found.extend(keys.iter().zip(&mut numbers).filter(|(key, _)| is_deleted(key.data())).map(|it| it.1));
                Ok(())
            })
            .map(|()| found)
        };
        for (&file, found) in group.data.iter().zip(parallel::map(&group.data, 1, search)) {
            *deleted.entry(file).or_default() |= found?;
        }
    }
    Ok(deleted)
}

fn groups(all: &Deletes) -> Vec<Group<'_>> {
    let (mut deletes, mut data) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for file in &all.files {
        if let Kind::Equality(ids) = &file.kind {
            deletes.entry((file.scope.partition, ids)).or_default().push(file);
        }
    }
    all.scopes.iter().enumerate().for_each(|(file, scope)| data.entry(scope.partition).or_default().push(file));
    // A delete without a partition applies to all.
    data.insert(None, (0..all.scopes.len()).collect());
    let group = |((partition, ids), deletes): ((_, &Vec<i32>), Vec<_>)| {
        let newest = deletes.iter().map(|it: &&DeleteFile| it.scope.sequence).max();
        let older = data.get(&partition).into_iter().flatten().filter(|&&it| Some(all.scopes[it].sequence) < newest);
        let (ids, key) = all.keys.get_key_value(ids).expect("each delete has its key");
        Group { key, ids, data: older.copied().collect(), deletes }
    };
    deletes.into_iter().map(group).filter(|group| !group.data.is_empty()).collect()
}

impl Group<'_> {
    /// For each key, the sequence number of the last delete.
    fn newest_deletes(&self, store: &dyn Store) -> Result<HashMap<Box<[u8]>, i64>> {
        let mut newest = HashMap::new();
        for DeleteFile { file, scope, .. } in &self.deletes {
            each_batch(store, file, self.key, |batch| {
                for key in &comparable(&batch, self)? {
                    let at = newest.entry(key.data().into()).or_insert(scope.sequence);
                    *at = scope.sequence.max(*at);
                }
                Ok(())
            })?;
        }
        Ok(newest)
    }
}

/// Bytes that are equal if the rows are, in whichever form a decoder has given their values.
fn comparable(batch: &RecordBatch, Group { key, ids, .. }: &Group) -> Result<Rows, ArrowError> {
    const UNITS: DataType = DataType::Decimal128(38, 0);
    let plain = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8View | DataType::Dictionary(..) => cast(column, &DataType::Utf8),
        DataType::Date32 => cast(&cast(column, &DataType::Int32)?, &UNITS),
        DataType::Decimal128(..) => Ok(make_array(column.to_data().into_builder().data_type(UNITS).build()?)),
        integers if integers.is_integer() => cast(column, &UNITS),
        _ => Ok(column.clone()),
    };
    let compared = compared(batch.columns(), key.mapping.stored.as_deref().unwrap_or_default(), ids)?;
    let columns = compared.iter().map(plain).collect::<Result<Vec<_>, _>>()?;
    RowConverter::new(columns.iter().map(|it| SortField::new(it.data_type().clone())).collect())?
        .convert_columns(&columns)
}

/// The values of the fields with these `ids`. Those in a struct that is NULL are NULL too.
fn compared(columns: &[ArrayRef], stored: &[StoredColumn], ids: &[i32]) -> Result<Vec<ArrayRef>, ArrowError> {
    let mut all = Vec::new();
    for (column, stored) in columns.iter().zip(stored) {
        match column.as_struct_opt().filter(|_| ids.iter().all(|&id| stored.id != Some(id.into()))) {
            None => all.push(column.clone()),
            Some(outer) => {
                let absent = is_null(column)?;
                let fields = outer.columns().iter().map(|field| nullif(field, &absent));
                all.extend(compared(&fields.collect::<Result<Vec<_>, _>>()?, &stored.children, ids)?);
            }
        }
    }
    Ok(all)
}
