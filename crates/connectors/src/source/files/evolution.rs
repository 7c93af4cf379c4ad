//! From the columns that a table had when a file was written to those that it has now. They may have been added, dropped,
//! renamed or widened since, and so may the fields of structs.

use arrow::{
    array::{Array, ArrayRef, Int32Array, make_array, new_null_array},
    compute::{CastOptions, cast_with_options, take},
    datatypes::{DataType, FieldRef},
    error::ArrowError,
};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use super::constants::parse_constant;
use crate::mapping::{StoredColumn, is_same_in_any_case};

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
    /// One for each child of the wanted type.
    children: Vec<Origin>,
}

/// Where the values of a column come from, or those of a child of one.
pub(super) enum Origin {
    File(Conversion),
    /// The file has none, so all of its rows have this one.
    Constant(ArrayRef),
}

impl Origin {
    /// An error completes the sentence "the column ...".
    pub fn of(stored: &StoredColumn, wanted: &DataType, found: Found) -> Result<Self, String> {
        let Some(position) = found.position(stored)? else {
            return Ok(Self::Constant(match &stored.default {
                Some(text) => parse_constant(text, wanted).ok_or("has a default that does not fit it")?,
                None => new_null_array(wanted, 1),
            }));
        };
        let (own, numbered) = (found.meant[position].data_type(), found.numbered[position].data_type());
        if own.is_null() {
            return Ok(Self::Constant(new_null_array(wanted, 1)));
        } else if !may_become(own, wanted) {
            return Err(format!("has {own}, not {wanted}"));
        }
        let found = Found { meant: children(own), numbered: children(numbered) };
        let children = stored.children.iter().zip(children(wanted));
        let children = children.map(|(stored, field)| Self::of(stored, field.data_type(), found));
        let children = children.collect::<Result<_, _>>()?;
        Ok(Self::File(Conversion { position, own: own.clone(), wanted: wanted.clone(), children }))
    }
}

impl Conversion {
    pub fn apply(&self, array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        if self.changes_nothing() {
            return Ok(array.clone());
        } else if self.children.is_empty() {
            return self.cast(array);
        }
        let data = array.to_data();
        let child = |origin: &Origin| match origin {
            Origin::File(it) => Ok(it.apply(&make_array(data.child_data()[it.position].clone()))?.to_data()),
            Origin::Constant(value) => {
                Ok(take(value, &Int32Array::from_value(0, data.child_data()[0].len()), None)?.to_data())
            }
        };
        let children = self.children.iter().map(child).collect::<Result<_, ArrowError>>()?;
        Ok(make_array(data.into_builder().data_type(self.wanted.clone()).child_data(children).build()?))
    }

    fn changes_nothing(&self) -> bool {
        let stays = |(position, child): (usize, &Origin)| matches!(child, Origin::File(child) if child.position == position && child.changes_nothing());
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
    fn position(&self, stored: &StoredColumn) -> Result<Option<usize>, String> {
        let mut ids = self.numbered.iter().map(|field| field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok());
        if stored.id.is_some() && ids.clone().any(|id| id.is_some()) {
            return Ok(ids.position(|id| id == stored.id));
        }
        let own = || stored.aliases.iter().chain([&stored.name]).filter(|name| !name.is_empty());
        let find = |is_same: fn(&str, &str) -> bool| {
            self.meant.iter().position(|field| own().any(|name| is_same(name, field.name())))
        };
        let exact = find(|one, other| one == other);
        if stored.has_namesake() || (exact.is_some() && !stored.name.is_empty()) {
            return Ok(exact);
        }
        let Some(similar) = find(is_same_in_any_case) else { return Ok(None) };
        let name = self.meant[similar].name();
        match stored.id {
            Some(_) => Err(format!(
                "may or may not be `{name}`, as the file has no field ids; name it in the table's `schema.name-mapping.default`"
            )),
            None if name.eq_ignore_ascii_case(&stored.name) => Ok(Some(similar)),
            None => Err(format!("is spelled `{name}` in this file; use one spelling")),
        }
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
