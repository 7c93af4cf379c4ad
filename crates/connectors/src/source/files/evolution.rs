//! From the columns that a table had when a file was written to those that it has now. They may have been added, dropped,
//! renamed or widened since, and so may the fields of structs.

use arrow::{
    array::{Array, ArrayRef, make_array, new_null_array},
    compute::{CastOptions, cast_with_options},
    datatypes::{DataType, FieldRef},
    error::ArrowError,
};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use crate::mapping::StoredColumn;

/// The columns of a file, or the children of one of them.
#[derive(Clone, Copy)]
pub(super) struct Found<'a> {
    /// With a plan's types.
    pub meant: &'a [FieldRef],
    /// The same, with their Parquet ids.
    pub numbered: &'a [FieldRef],
}

/// Where a column is in a file, and how it gets its present type.
pub(super) struct Conversion {
    pub position: usize,
    own: DataType,
    wanted: DataType,
    /// One for each child of the wanted type. Those that the file lacks are `None`.
    children: Vec<Option<Conversion>>,
}

impl Conversion {
    /// Gives `None` if the file lacks the column. An error has the type in the file, and that which it cannot become.
    pub fn new(stored: &StoredColumn, wanted: &DataType, found: Found) -> Result<Option<Self>, (DataType, DataType)> {
        let Some(position) = found.position(stored) else { return Ok(None) };
        let (own, numbered) = (found.meant[position].data_type(), found.numbered[position].data_type());
        if own.is_null() {
            return Ok(None);
        } else if !may_become(own, wanted) {
            return Err((own.clone(), wanted.clone()));
        }
        let found = Found { meant: children(own), numbered: children(numbered) };
        let children = stored.children.iter().zip(children(wanted));
        let children = children.map(|(stored, field)| Self::new(stored, field.data_type(), found));
        Ok(Some(Self {
            position,
            own: own.clone(),
            wanted: wanted.clone(),
            children: children.collect::<Result<_, _>>()?,
        }))
    }

    pub fn apply(&self, array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        if self.changes_nothing() {
            return Ok(array.clone());
        } else if self.children.is_empty() {
            return self.cast(array);
        }
        let data = array.to_data();
        let child = |(conversion, field): (&Option<Self>, &FieldRef)| match conversion {
            Some(it) => Ok(it.apply(&make_array(data.child_data()[it.position].clone()))?.to_data()),
            None => Ok(new_null_array(field.data_type(), data.child_data()[0].len()).to_data()),
        };
        let children =
            self.children.iter().zip(children(&self.wanted)).map(child).collect::<Result<_, ArrowError>>()?;
        Ok(make_array(data.into_builder().data_type(self.wanted.clone()).child_data(children).build()?))
    }

    fn changes_nothing(&self) -> bool {
        let stays = |(position, child): (usize, &Option<Self>)| {
            child.as_ref().is_some_and(|child| child.position == position && child.changes_nothing())
        };
        self.own == self.wanted && self.children.iter().enumerate().all(stays)
    }

    fn cast(&self, array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        let exactly = CastOptions { safe: false, ..CastOptions::default() };
        // A decoder may give a date's days and a decimal's digits as integers of any width.
        let ticks = match self.own {
            DataType::Date32 => DataType::Int32,
            DataType::Decimal128(..) if array.data_type().is_integer() => DataType::Decimal128(38, 0),
            _ => self.own.clone(),
        };
        // The log says whether a time is an instant, which an INT96 does not. A cast might shift it.
        let meant = match (&self.own, &self.wanted) {
            (DataType::Timestamp(unit, _), DataType::Timestamp(_, zone)) => DataType::Timestamp(*unit, zone.clone()),
            _ => self.own.clone(),
        };
        let values = cast_with_options(array, &ticks, &exactly)?.to_data().into_builder().data_type(meant).build()?;
        cast_with_options(&make_array(values), &self.wanted, &exactly)
    }
}

impl Found<'_> {
    fn position(&self, stored: &StoredColumn) -> Option<usize> {
        let mut ids = self.numbered.iter().map(|field| field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok());
        if stored.id.is_some() && ids.clone().any(|id| id.is_some()) {
            return ids.position(|id| id == stored.id);
        }
        // A table's names are the same in any case.
        let mut names = self.meant.iter().map(|field| field.name());
        names
            .clone()
            .position(|name| *name == stored.name || stored.aliases.contains(name))
            .or_else(|| names.position(|it| it.eq_ignore_ascii_case(&stored.name)))
    }
}

fn children(data_type: &DataType) -> &[FieldRef] {
    match data_type {
        DataType::List(child) | DataType::Map(child, _) => std::slice::from_ref(child),
        DataType::Struct(fields) => fields,
        _ => &[],
    }
}

/// Whether the table's type holds the file's values. This does not look at children.
fn may_become(own: &DataType, wanted: &DataType) -> bool {
    use DataType::*;
    match (own, wanted) {
        (List(_), List(_)) | (Map(..), Map(..)) | (Struct(_), Struct(_)) => true,
        (Timestamp(..), Timestamp(..)) | (Date32, Timestamp(_, None)) | (Binary, Utf8) => true,
        (Float32 | Int8 | Int16 | Int32, Float64) => true,
        (Decimal32(_, own) | Decimal64(_, own) | Decimal128(_, own), Decimal128(_, wanted)) => own <= wanted,
        (_, Int8 | Int16 | Int32 | Int64 | Decimal128(..)) => own.is_integer(),
        _ => own == wanted,
    }
}
