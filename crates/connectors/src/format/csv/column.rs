//! A column that is read from texts, and what a text that does not fit it is told.

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, Field},
};
use baton_types::Doubt;

use super::{
    evidence::Evidence,
    looks::{Look, advice},
    notation::Notation,
    numbers::is_digits,
    sheet::Sheet,
    values::Builder,
};
use crate::{InputError, InputSpec, error::Result, snapshot::ITERATION};

pub(crate) struct Column {
    name: String,
    data_type: DataType,
    is_declared: bool,
    builder: Builder,
}

impl Column {
    pub fn new(name: &str, data_type: &DataType, is_declared: bool) -> Self {
        Self { name: name.into(), data_type: data_type.clone(), is_declared, builder: Builder::new(data_type) }
    }

    /// Adds a field of the sheet's current row.
    #[inline]
    pub(super) fn read(&mut self, field: &str, sheet: &Sheet) -> Result<()> {
        let pushed = self.push(field, &sheet.notation).or_else(|| {
            // Once a column has a blank, pandas writes `5.0`.
            let whole = field
                .trim()
                .strip_suffix('0')?
                .strip_suffix(['.', ','])
                .filter(|it| is_digits(it.strip_prefix('-').unwrap_or(it)))?;
            (self.data_type.is_integer() && sheet.notation.fitting(field.trim()).1.is_some()).then_some(())?;
            self.builder.push(whole)
        });
        pushed.ok_or_else(|| self.misfit(field.trim(), sheet))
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

    #[inline]
    fn push(&mut self, field: &str, notation: &Notation) -> Option<()> {
        self.builder.push(&notation.plain(field, &self.data_type, self.is_declared)?)
    }

    fn misfit(&self, text: &str, sheet: &Sheet) -> InputError {
        let (Self { name, data_type, .. }, text) = (self, &text[..text.floor_char_boundary(60)]);
        let fitting = sheet.notation.fitting(text).0;
        let option = match fitting.data_type() != DataType::Utf8 || Look::of(text) == Look::ZeroPadded {
            true => format!("`{name}` another type under `columns`"),
            false => advice(name, text),
        };
        let (path, start) = (&sheet.records.text.file.path, sheet.records.start());
        let misfit = format!("the row at byte {start} has `{text}`; beside the input's `path`, give {option}");
        match self.is_declared {
            true => InputError::unsupported(path, format!("does not fit the type declared for `{name}`: {misfit}")),
            false => InputError::columns(path, format!("`{name}` is {data_type}, but {misfit}")),
        }
    }
}

/// The type that a CSV column would get, and any doubt about it. Each of its fields comes with the path that has it.
pub(crate) fn survey_texts(column: &str, fields: &[(&str, &str)], spec: &InputSpec) -> (DataType, Option<Doubt>) {
    let (mut evidence, notation) = (Evidence::default(), Notation::without_file(&spec.csv));
    // A program has written them, so their spellings count as those in quotes do.
    fields.iter().enumerate().for_each(|(at, (_, field))| evidence.observe(field, &notation, at, || true));
    let path_of = |at: usize| fields.get(at).map_or(&*spec.path, |(path, _)| path).into();
    (evidence.data_type(), evidence.doubt(column, path_of, spec.path.contains(ITERATION)))
}

/// The texts as a column of this declared type, or else the first that does not fit it.
pub(crate) fn parse_texts<'a>(texts: impl Iterator<Item = &'a str>, data_type: &DataType) -> Result<ArrayRef, &'a str> {
    let (mut column, notation) = (Column::new("", data_type, true), Notation::default());
    for text in texts {
        column.push(text, &notation).ok_or(text)?;
    }
    Ok(column.take())
}

/// One field as a value of an input's column, if it is one.
pub(crate) fn parse_text(text: &str, field: &Field, spec: &InputSpec) -> Option<ArrayRef> {
    let mut column = Column::new(field.name(), field.data_type(), spec.declared(field.name()).is_some());
    column.push(text, &Notation::without_file(&spec.csv)).map(|()| column.take())
}
