//! A column that is read from texts.

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, Field},
};

use super::{
    dates::DateFormat,
    evidence::{Cell, Evidence, Subject},
    notation::Notation,
    signs::Signs,
    twins::Twins,
    values::Builder,
};
use crate::{InputSpec, error::Result, objection::Objection};

pub(crate) struct Column {
    data_type: DataType,
    /// See [`InputSpec::is_lenient`].
    is_lenient: bool,
    /// The one that its dates were found to be in.
    date_format: Option<DateFormat>,
    builder: Builder,
}

impl Column {
    pub fn new(_name: &str, data_type: &DataType, is_lenient: bool) -> Self {
        Self { data_type: data_type.clone(), is_lenient, date_format: None, builder: Builder::new(data_type) }
    }

    pub(super) fn with_date_format(self, format: Option<&String>) -> Self {
        Self { date_format: format.map(|format| DateFormat::new(format)), ..self }
    }

    /// Adds a value from a source that has another way to write NULL, so that an empty text stays one.
    #[inline]
    pub fn push_value(&mut self, text: &str) -> Option<()> {
        if let Builder::Text(texts) = &mut self.builder {
            texts.append_value(text);
            return Some(());
        }
        self.builder.push(text).or_else(|| self.push(text, &Notation::default()))
    }

    pub fn push_null(&mut self) {
        self.builder.push("");
    }

    /// The values so far. It is then empty again.
    pub fn take(&mut self) -> ArrayRef {
        std::mem::replace(&mut self.builder, Builder::new(&self.data_type)).finish()
    }

    /// Adds a field, if it fits.
    #[inline]
    pub(super) fn push(&mut self, field: &str, notation: &Notation) -> Option<()> {
        self.builder.push(&notation.plain(field, &self.data_type, self.is_lenient, self.date_format.as_ref())?)
    }
}

/// The type that a CSV column would get, and the format of its dates. Each of its fields comes with the path that has it.
pub(crate) fn survey_texts(
    column: &str,
    fields: &[(&str, &str)],
    spec: &InputSpec,
) -> Result<(DataType, Option<String>), Box<Objection>> {
    let (mut evidence, mut twins, notation) =
        (Evidence::default(), Twins::default(), Notation::without_file(&spec.csv, column));
    for (at, (_, field)) in fields.iter().enumerate() {
        evidence.observe(field, &notation, (at, 0));
        twins.observe(|| Cell::new((at, 0), field), &notation.decimals.plain(field).unwrap_or_default(), usize::MAX);
    }
    let subject = Subject { column, path_of: &|at| fields[at].0.into() };
    let data_type = evidence.data_type(subject, &Signs::default())?;
    match twins.objection(subject).filter(|_| data_type.is_floating()) {
        Some(objection) => Err(objection.into()),
        None => Ok((data_type, evidence.date_format().map(Into::into))),
    }
}

/// Why a folder's name, which is in this `path`, is no value of the column.
pub(crate) fn misfit_of_text(path: &str, text: &str, field: &Field, spec: &InputSpec) -> Objection {
    let (mut evidence, subject) = (Evidence::default(), Subject { column: field.name(), path_of: &|_| path.into() });
    evidence.observe(text, &Notation::without_file(&spec.csv, field.name()), (0, 0));
    evidence.misfit(subject, field.data_type(), &Cell::new((0, 0), text), &Signs::default())
}

/// The texts as a column of this declared type, or else the first that does not fit it.
pub(crate) fn parse_texts<'a>(texts: impl Iterator<Item = &'a str>, data_type: &DataType) -> Result<ArrayRef, &'a str> {
    let (mut column, notation) = (Column::new("", data_type, true), Notation::default());
    for text in texts {
        column.push(text, &notation).ok_or(text)?;
    }
    Ok(column.take())
}

/// One field as a value of an input's column, if it is one. Its dates may have been found to be in a `date_format`.
pub(crate) fn parse_text(
    text: &str,
    field: &Field,
    spec: &InputSpec,
    date_format: Option<&String>,
) -> Option<ArrayRef> {
    let column = Column::new(field.name(), field.data_type(), spec.is_lenient(field.name()));
    let mut column = column.with_date_format(date_format);
    column.push(text, &Notation::without_file(&spec.csv, field.name())).map(|()| column.take())
}
