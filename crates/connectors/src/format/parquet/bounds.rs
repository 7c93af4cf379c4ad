//! Measures the schema in a footer before the Parquet library builds it, and reads what the library passes over.
//!
//! The library recurses once for each level of a schema, and copies the names of all the groups above each column. A
//! small file can thus overflow the stack or fill the memory. This reads the same bytes, which are in Thrift's compact
//! encoding, without building anything. The verdict depends on the file alone.

use crate::format::columns::MAX_COLUMNS;

/// A list or a map takes two levels.
const MAX_LEVELS: usize = 100;
/// Of the full paths of all groups and columns together.
const MAX_PATH_BYTES: usize = 8 << 20;
/// What a name takes in memory besides its text.
const NAME_BYTES: usize = 32;
const MAX_THRIFT_DEPTH: usize = 16;

/// Thrift's types.
const STOP: u8 = 0;
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I32: u8 = 5;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;

/// The ids of the fields that matter: one of `FileMetaData`, and two of `SchemaElement`.
const SCHEMA: i16 = 2;
const NAME: i16 = 4;
const NUM_CHILDREN: i16 = 5;
/// The way from `FileMetaData` to the type of a chunk.
const ROW_GROUPS: i16 = 4;
const COLUMNS: i16 = 1;
const META_DATA: i16 = 3;
const TYPE: i16 = 1;

/// Why a schema is not read.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Unfit {
    #[error("its schema is nested more than {MAX_LEVELS} levels deep")]
    Deep,
    #[error("it has more than {MAX_COLUMNS} columns")]
    Wide,
    #[error("the full names of its columns take more than {} MiB", MAX_PATH_BYTES >> 20)]
    LongNames,
    #[error("its schema cannot be decoded")]
    Garbled,
}

type Result<T> = std::result::Result<T, Unfit>;

/// Checks the first schema in a footer, which is the one that the library's `decode_schema` reads.
pub(super) fn check_schema(footer: &[u8]) -> Result<()> {
    let (mut thrift, mut id) = (Thrift(footer), 0);
    loop {
        match thrift.field(&mut id)? {
            LIST if id == SCHEMA => break,
            _ if id == SCHEMA => return Err(Unfit::Garbled),
            other => thrift.skip(other, MAX_THRIFT_DEPTH)?,
        }
    }
    // The schema is a tree in pre-order. Each open group has its children still to come, and the size of its path.
    let (mut open, mut columns, mut all_path_bytes) = (Vec::<(u64, usize)>::new(), 0, 0);
    for _ in 0..thrift.list()?.1 {
        let (name_bytes, children) = thrift.schema_element()?;
        while open.pop_if(|(left, _)| *left == 0).is_some() {}
        let mut path_bytes = NAME_BYTES + name_bytes;
        if let Some((left, above)) = open.last_mut() {
            (*left, path_bytes) = (*left - 1, path_bytes + *above);
        }
        open.extend((children > 0).then_some((children, path_bytes)));
        (columns, all_path_bytes) = (columns + usize::from(children == 0), all_path_bytes + path_bytes);
        match () {
            _ if open.len() > MAX_LEVELS => return Err(Unfit::Deep),
            _ if columns > MAX_COLUMNS => return Err(Unfit::Wide),
            _ if all_path_bytes > MAX_PATH_BYTES => return Err(Unfit::LongNames),
            _ => {}
        }
    }
    Ok(())
}

/// The numbers of the physical types that the chunks of the first row group say they have. The library passes over those.
pub(super) fn first_chunk_types(footer: &[u8]) -> Option<Vec<i64>> {
    let mut thrift = Thrift(footer);
    thrift.seek(ROW_GROUPS, LIST)?;
    thrift.list().ok().filter(|&(_, groups)| groups > 0)?;
    thrift.seek(COLUMNS, LIST)?;
    let chunks = thrift.list().ok()?.1;
    let type_of_chunk = |_| {
        let mut inside = Thrift(thrift.0);
        thrift.skip(STRUCT, MAX_THRIFT_DEPTH).ok()?;
        inside.seek(META_DATA, STRUCT)?;
        inside.seek(TYPE, I32)?;
        inside.signed().ok()
    };
    (0..chunks).map(type_of_chunk).collect()
}

/// The type that Parquet's specification gives the field at this path of ids below a `SchemaElement`.
///
/// The library reads a field that it knows by that type, whatever the bytes say. If they could say otherwise, it might
/// find a schema in what we had skipped as text.
fn specified_type(path: &[i16]) -> Option<u8> {
    match path {
        [NAME] | [10, 17 | 18, 1] => Some(BINARY),
        [1..=9] | [10, 5, 1 | 2] | [10, 18, 2] => Some(I32),
        [10] | [10, _] | [10, 7 | 8, 2] | [10, 7 | 8, 2, _] => Some(STRUCT),
        [10, 7 | 8, 1] | [10, 10, 2] => Some(TRUE),
        [10, 10 | 16, 1] => Some(BYTE),
        _ => None,
    }
}

/// The bytes that have not been read yet.
struct Thrift<'a>(&'a [u8]);

impl Thrift<'_> {
    /// The length of the element's name, and how many children it has.
    fn schema_element(&mut self) -> Result<(usize, u64)> {
        let (mut path, mut name_bytes, mut children) = (vec![0], 0, 0);
        while let Some(id) = path.last_mut() {
            let found = self.field(id)?;
            match (found, specified_type(&path), &path[..]) {
                (STOP, ..) => _ = path.pop(),
                (_, None, _) => self.skip(found, MAX_THRIFT_DEPTH)?,
                (_, Some(specified), _) if specified != found => return Err(Unfit::Garbled),
                (STRUCT, ..) => path.push(0),
                (.., [NAME]) => name_bytes = self.binary()?,
                (.., [NUM_CHILDREN]) => {
                    let count = i32::try_from(self.signed()?).ok().and_then(|count| u64::try_from(count).ok());
                    children = count.ok_or(Unfit::Garbled)?;
                }
                _ => self.skip(found, 1)?,
            }
        }
        Ok((name_bytes, children))
    }

    /// The next field's type, where [`TRUE`] stands for either boolean. It moves `id` on from the last field's.
    fn field(&mut self, id: &mut i16) -> Result<u8> {
        let header = self.take(1)?[0];
        let next = match (header >> 4, header & 15) {
            (_, STOP) => return Ok(STOP),
            (0, _) => i16::try_from(self.signed()?).ok(),
            (step, _) => id.checked_add(step.into()),
        };
        *id = next.ok_or(Unfit::Garbled)?;
        Ok(if header & 15 == FALSE { TRUE } else { header & 15 })
    }

    /// Goes from the start of a struct to the value of one of its fields.
    fn seek(&mut self, wanted: i16, of_type: u8) -> Option<()> {
        let mut id = 0;
        loop {
            let found = self.field(&mut id).ok()?;
            if id == wanted {
                return (found == of_type).then_some(());
            }
            self.skip(found, MAX_THRIFT_DEPTH).ok()?;
        }
    }

    /// The type of a list's items, and their number.
    fn list(&mut self) -> Result<(u8, u64)> {
        let header = self.take(1)?[0];
        Ok((header & 15, if header >> 4 == 15 { self.unsigned()? } else { (header >> 4).into() }))
    }

    /// Parquet uses no sets and no maps.
    fn skip(&mut self, of_type: u8, depth: usize) -> Result<()> {
        let depth = depth.checked_sub(1).ok_or(Unfit::Garbled)?;
        match of_type {
            TRUE => Ok(()),
            BYTE => self.take(1).map(drop),
            I16 | I32 | I64 => self.unsigned().map(drop),
            DOUBLE => self.take(8).map(drop),
            BINARY => self.binary().map(drop),
            LIST => match self.list()? {
                (TRUE | FALSE, length) => self.take(length).map(drop),
                (item, length) => (0..length).try_for_each(|_| self.skip(item, depth)),
            },
            STRUCT => loop {
                match self.field(&mut 0)? {
                    STOP => return Ok(()),
                    field => self.skip(field, depth)?,
                }
            },
            _ => Err(Unfit::Garbled),
        }
    }

    /// Skips a text, and gives its length.
    fn binary(&mut self) -> Result<usize> {
        let length = self.unsigned()?;
        Ok(self.take(length)?.len())
    }

    fn signed(&mut self) -> Result<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    fn unsigned(&mut self) -> Result<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.take(1)?[0];
            value |= u64::from(byte & 127) << shift;
            if byte < 128 {
                return Ok(value);
            }
        }
        Err(Unfit::Garbled)
    }

    fn take(&mut self, bytes: u64) -> Result<&[u8]> {
        self.0.split_off(..bytes as usize).ok_or(Unfit::Garbled)
    }
}
