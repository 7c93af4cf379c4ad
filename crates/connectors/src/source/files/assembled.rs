//! Makes an input's rows of what a file holds and of what the manifest says about it.

use std::sync::Arc;

use arrow::{
    array::{
        ArrayRef, BooleanArray, BooleanBufferBuilder, DictionaryArray, Int32Array, RecordBatch, StringArray,
        new_null_array,
    },
    compute::{filter_record_batch, take},
    datatypes::{DataType, Field, Schema},
};
use roaring::RoaringTreemap;

use super::{
    constants::parse_constant,
    evolution::{Conversion, Found, Origin},
    names, partitions, shadowed,
};
use crate::{
    ColumnMapping, File, InputError, InputSpec,
    error::Result,
    file::Deleted,
    format::{
        self,
        parquet::{Footer, Rows},
    },
    mapping::StoredColumn,
    source::{Decoder, Wanted},
    split::Piece,
    store::OpenFile,
};

/// Where the values of a wanted column come from.
enum Column {
    /// This column of the format's batches.
    Decoded(usize, Option<Conversion>),
    /// One value, or as many of it as a batch has needed so far.
    Constant(ArrayRef),
}

struct Assembled {
    path: String,
    rows: Box<dyn Decoder>,
    columns: Vec<Column>,
    wanted: Wanted,
}

/// The rows of a table's file, without those at the `deleted` positions.
struct Live {
    path: String,
    rows: Rows,
    deleted: RoaringTreemap,
}

/// The rows of a piece.
pub(crate) fn decode(file: OpenFile, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
    match &wanted.mapping.clone().stored {
        Some(stored) => of_table(file, piece, stored, wanted),
        None => of_folder(file.into(), piece, wanted),
    }
}

fn of_folder(file: Arc<OpenFile>, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
    let (format, part) = (names::format_of(&piece.file.path)?, &piece.file.part);
    if part.partition.is_empty() && wanted.mapping.objections.is_empty() && wanted.spec.unread.is_empty() {
        return format::decode(format, file, piece, wanted);
    } else if part.rows.is_none() {
        shadowed::check(&piece.file, &file, &wanted)?;
    }
    let (mut stored, mut places) = (Vec::new(), Vec::new());
    for field in wanted.schema.fields() {
        let value =
            match wanted.mapping.objections.contains_key(field.name()) || wanted.spec.unread.contains(field.name()) {
                true => Some(new_null_array(field.data_type(), 1)),
                false => constant_in(&piece.file, field, &wanted.spec, &wanted.mapping)?,
            };
        places.push(value.ok_or_else(|| {
            stored.push(field.clone());
            stored.len() - 1
        }));
    }
    let mut decoded = Vec::new();
    let column = |&column: &usize| match &places[column] {
        Ok(value) => Column::Constant(value.clone()),
        Err(position) => {
            decoded.push(*position);
            Column::Decoded(decoded.len() - 1, None)
        }
    };
    let columns = Vec::from_iter(wanted.columns.iter().map(column));
    let pruned_by = decoded_places(&columns, &wanted.pruned_by);
    let of_file = Wanted { schema: Schema::new(stored).into(), columns: decoded.into(), pruned_by, ..wanted.clone() };
    let rows = format::decode(format, file, piece, of_file)?;
    Ok(Box::new(Assembled { path: piece.file.path.clone(), rows, columns, wanted }))
}

fn of_table(file: OpenFile, piece: &Piece, stored: &[StoredColumn], wanted: Wanted) -> Result<Box<dyn Decoder>> {
    let (File { path, part, .. }, footer) = (&piece.file, Footer::read_for(&file, &wanted)?);
    let deleted = part.deleted.as_ref().map_or(Some(RoaringTreemap::new()), Deleted::positions);
    let fits = |deleted: &RoaringTreemap| {
        part.rows.is_none_or(|rows| rows == footer.rows) && deleted.max() < Some(footer.rows)
    };
    let deleted =
        deleted.filter(fits).ok_or_else(|| InputError::damaged(path, "it has other rows than its table's log says"))?;

    // Those that are not wanted are checked too, so that no plan decides whether a run fails.
    let found = Found { meant: footer.schema.fields(), numbered: footer.decoded.fields() };
    let source = |column: usize| {
        let field = wanted.schema.field(column);
        if let Some(value) = constant_in(&piece.file, field, &wanted.spec, &wanted.mapping)? {
            return Ok(Column::Constant(value));
        }
        match Origin::of(&stored[column], field.data_type(), found) {
            Ok(Origin::File(conversion)) => Ok(Column::Decoded(conversion.position, Some(conversion))),
            Ok(Origin::Constant(value)) => Ok(Column::Constant(value)),
            Err(why) => Err(InputError::columns(path, format!("`{}` {why}", field.name()))),
        }
    };
    (0..stored.len()).try_for_each(|column| source(column).map(drop))?;
    let (mut columns, mut decoded) =
        (wanted.columns.iter().map(|&it| source(it)).collect::<Result<Vec<_>>>()?, Vec::new());
    for column in &mut columns {
        if let Column::Decoded(place, _) = column {
            decoded.push(std::mem::replace(place, decoded.len()));
        }
    }
    let (schema, mapping) = (footer.schema.clone().into(), Arc::default());
    let pruned_by = decoded_places(&columns, &wanted.pruned_by);
    let of_file = Wanted { schema, mapping, columns: decoded.into(), pruned_by, ..wanted.clone() };
    let rows = Live { path: path.clone(), rows: Rows::new(file.into(), footer, piece, of_file)?, deleted };
    Ok(Box::new(Assembled { path: path.clone(), rows: Box::new(rows), columns, wanted }))
}

/// Where the format's batches have those of the `columns` that are at these `places`.
fn decoded_places(columns: &[Column], places: &[usize]) -> Vec<usize> {
    places
        .iter()
        .filter_map(|&at| if let Column::Decoded(place, _) = columns[at] { Some(place) } else { None })
        .collect()
}

/// Where a file has the input's `field`, which is at position `column` there.
pub(crate) fn position_in(footer: &Footer, field: &Field, column: usize, mapping: &ColumnMapping) -> Option<usize> {
    let Some(stored) = &mapping.stored else { return footer.schema.index_of(field.name()).ok() };
    let found = Found { meant: footer.schema.fields(), numbered: footer.decoded.fields() };
    match Origin::of(stored.get(column)?, field.data_type(), found).ok()? {
        Origin::File(conversion) => Some(conversion.position),
        Origin::Constant(_) => None,
    }
}

/// The column's one value, if the file is partitioned by it.
pub(crate) fn constant_in(
    file: &File,
    field: &Field,
    spec: &InputSpec,
    mapping: &ColumnMapping,
) -> Result<Option<ArrayRef>> {
    let parse = |text: &str| match mapping.stored {
        Some(_) => parse_constant(text, field.data_type()),
        None => parse_folder(text, field, spec, mapping),
    };
    let value = |(_, text): &(String, Option<String>)| match text {
        None => Ok(new_null_array(field.data_type(), 1)),
        Some(text) => parse(text).ok_or_else(|| partitions::misfit(&file.path, field, text)),
    };
    file.part.partition.iter().find(|(name, _)| name == field.name()).map(value).transpose()
}

/// Unlike a CSV file, a folder can tell an empty text from NULL.
fn parse_folder(text: &str, field: &Field, spec: &InputSpec, mapping: &ColumnMapping) -> Option<ArrayRef> {
    match field.data_type() {
        DataType::Utf8 if text.is_empty() => Some(Arc::new(StringArray::from(vec![text]))),
        _ => format::parse_text(text, field, spec, mapping.date_formats.get(field.name())),
    }
}

impl Decoder for Live {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        while let Some(batch) = self.rows.next_batch()? {
            let (first, mut deleted) = (self.rows.end_row - batch.num_rows() as u64, self.deleted.iter());
            deleted.advance_to(first);
            let deleted = Vec::from_iter(deleted.take_while(|&row| row < self.rows.end_row));
            if deleted.is_empty() {
                return Ok(Some(batch));
            } else if deleted.len() < batch.num_rows() {
                let mut live = BooleanBufferBuilder::new(batch.num_rows());
                live.append_n(batch.num_rows(), true);
                deleted.iter().for_each(|row| live.set_bit((row - first) as usize, false));
                let live = filter_record_batch(&batch, &BooleanArray::new(live.finish(), None));
                return live.map(Some).map_err(|error| InputError::damaged(&self.path, error));
            }
        }
        Ok(None)
    }
}

impl Decoder for Assembled {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let Some(batch) = self.rows.next_batch()? else { return Ok(None) };
        let rows = batch.num_rows();
        let array = |column: &mut Column| match column {
            Column::Decoded(place, None) => Ok(batch.column(*place).clone()),
            Column::Decoded(place, Some(conversion)) => conversion.apply(batch.column(*place)),
            Column::Constant(values) => {
                if values.len() < rows {
                    *values = repeated(values, rows);
                }
                Ok(values.slice(0, rows))
            }
        };
        let arrays = self.columns.iter_mut().map(array).collect::<Result<_, _>>();
        let arrays = arrays.map_err(|error| InputError::damaged(&self.path, error))?;
        Ok(Some(format::batch(&self.wanted.schema, &self.wanted.columns, arrays, rows)))
    }
}

/// The first of the `values`, so many times.
fn repeated(values: &ArrayRef, rows: usize) -> ArrayRef {
    let zeros = Int32Array::from_value(0, rows);
    match values.data_type() {
        data_type if values.is_null(0) => new_null_array(data_type, rows),
        DataType::Utf8 => Arc::new(DictionaryArray::new(zeros, values.slice(0, 1))),
        _ => take(values, &zeros, None).expect("there is a first value"),
    }
}
