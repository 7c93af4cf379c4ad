//! Which rows a reviewer asks about.

use arrow::{
    array::{Array, ArrayRef, BooleanArray, RecordBatch, Scalar},
    compute::{and, filter_record_batch, kernels::cmp::not_distinct},
    datatypes::{FieldRef, Schema},
    error::ArrowError,
};
use baton_types::parse_literal;

use super::equality::canonical;

/// Columns of a sink, and the values that they must have.
pub struct Key(Vec<Term>);

struct Term {
    column: String,
    position: usize,
    text: String,
    value: ArrayRef,
}

impl Key {
    /// Each term is `column=value`, or only the value of the column `unnamed`.
    pub fn parse(terms: &[String], columns: &Schema, unnamed: &str) -> Result<Self, String> {
        if terms.is_empty() {
            return Err(format!("give a key, such as `{unnamed}=7`"));
        }
        let term = |term: &String| {
            // A column's name may have an `=` too.
            let named = |field: &FieldRef| {
                let (column, rest) = term.split_at_checked(field.name().len())?;
                Some((column, rest.strip_prefix('=').filter(|_| column == field.name())?))
            };
            let named = columns.fields().iter().filter_map(named).max_by_key(|(column, _)| column.len());
            let (column, text) = named.or(term.split_once('=')).unwrap_or((unnamed, term));
            let (position, field) = columns.column_with_name(column).ok_or_else(|| {
                let names: Vec<_> = columns.fields().iter().map(|field| field.name().as_str()).collect();
                format!("the sink has no column `{column}`; it has: {}", names.join(", "))
            })?;
            if field.data_type().is_nested() {
                return Err(format!("`{column}` is a list or the like, and cannot be a key"));
            }
            let value = parse_literal(text, field.data_type())
                .ok_or_else(|| format!("`{text}` is no value of `{column}`, whose type is {}", field.data_type()))?;
            Ok(Term { column: column.into(), position, text: text.into(), value })
        };
        terms.iter().map(term).collect::<Result<_, _>>().map(Self)
    }

    pub fn terms(&self) -> Vec<(String, String)> {
        self.0.iter().map(|term| (term.column.clone(), term.text.clone())).collect()
    }

    /// Its values in SQL.
    pub fn constants(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|term| {
            let quoted = format!("'{}'", term.text.replace('\'', "''"));
            if term.value.data_type().is_binary() { format!("decode({quoted}, 'hex')") } else { quoted }
        })
    }

    /// Those of its columns.
    pub fn positions(&self) -> Vec<usize> {
        self.0.iter().map(|term| term.position).collect()
    }

    /// The rows that have the key.
    pub fn find(&self, batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
        let mut matches = BooleanArray::from(vec![true; batch.num_rows()]);
        for term in &self.0 {
            matches = and(&matches, &term.matches(batch.column(term.position))?)?;
        }
        filter_record_batch(batch, &matches)
    }
}

impl Term {
    fn matches(&self, column: &ArrayRef) -> Result<BooleanArray, ArrowError> {
        not_distinct(&canonical(column)?, &Scalar::new(canonical(&self.value)?))
    }
}
