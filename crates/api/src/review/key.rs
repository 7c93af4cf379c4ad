//! Which rows a reviewer asks about.

use arrow::{
    array::{ArrayRef, BooleanArray, RecordBatch, Scalar, StringArray},
    compute::{CastOptions, and, cast_with_options, filter_record_batch, kernels::cmp::not_distinct},
    datatypes::Schema,
    error::ArrowError,
};

/// Columns of a sink, and the values that they must have.
pub struct Key(Vec<Term>);

struct Term {
    column: String,
    position: usize,
    text: String,
    value: Scalar<ArrayRef>,
}

impl Key {
    /// Each term is `column=value`, or only the value of the column `unnamed`.
    pub fn parse(terms: &[String], columns: &Schema, unnamed: &str) -> Result<Self, String> {
        if terms.is_empty() {
            return Err(format!("give a key, such as `{unnamed}=7`"));
        }
        let term = |term: &String| {
            let (column, text) = term.split_once('=').unwrap_or((unnamed, term));
            let (position, field) = columns.column_with_name(column).ok_or_else(|| {
                let names: Vec<_> = columns.fields().iter().map(|field| field.name().as_str()).collect();
                format!("the sink has no column `{column}`; it has: {}", names.join(", "))
            })?;
            if field.data_type().is_nested() {
                return Err(format!("`{column}` is a list or the like, and cannot be a key"));
            }
            let strictly = CastOptions { safe: false, ..CastOptions::default() };
            let value = cast_with_options(&StringArray::from(vec![text]), field.data_type(), &strictly)
                .map_err(|_| format!("`{text}` is no value of `{column}`, whose type is {}", field.data_type()))?;
            Ok(Term { column: column.into(), position, text: text.into(), value: Scalar::new(value) })
        };
        terms.iter().map(term).collect::<Result<_, _>>().map(Self)
    }

    pub fn terms(&self) -> Vec<(String, String)> {
        self.0.iter().map(|term| (term.column.clone(), term.text.clone())).collect()
    }

    /// The rows that have the key.
    pub fn find(&self, batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
        let mut matches = BooleanArray::from(vec![true; batch.num_rows()]);
        for term in &self.0 {
            matches = and(&matches, &not_distinct(batch.column(term.position), &term.value)?)?;
        }
        filter_record_batch(batch, &matches)
    }
}
