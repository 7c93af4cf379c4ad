//! The outcome of an operation for each row of a batch, when it fails for some of them.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, StringArray},
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_expr::EvalError;

use crate::{Batch, Column, Selection, column::conform};

/// An error for each row that has one. It may be empty if none has.
type Errors = Vec<Option<Arc<EvalError>>>;

/// The outcome of an expression for each row of a batch.
#[derive(Clone)]
pub(crate) struct Attempt {
    /// NULL where there is an error.
    pub values: Column,
    pub errors: Errors,
}

impl Attempt {
    pub fn clean(values: Column) -> Self {
        Self { values, errors: Errors::new() }
    }

    /// The message of each row's error, which names `origin` unless it comes from an earlier operator.
    pub fn messages(&self, origin: &str) -> Column {
        if self.errors.is_empty() {
            return Column::null(&DataType::Utf8, self.values.rows());
        }
        let message = |error: &Arc<EvalError>| EvalError::clone(error).within(origin).to_string();
        let messages: StringArray = self.errors.iter().map(|error| error.as_ref().map(message)).collect();
        Column::from_arrow(&(Arc::new(messages) as ArrayRef))
    }

    /// `values` with the errors that a column of `messages` holds.
    pub fn carried(values: Column, messages: &Column) -> Result<Self, EvalError> {
        if messages.nulls().is_some_and(|nulls| nulls.null_count() == nulls.len()) {
            return Ok(Self::clean(values));
        }
        let messages = conform(messages.to_arrow()?, &DataType::Utf8)?;
        let error = |message: &str| Arc::new(EvalError::Carried(message.into()));
        Ok(Self { values, errors: messages.as_string::<i32>().iter().map(|message| message.map(error)).collect() })
    }

    /// The values, if no row has an error.
    pub fn or_fail(self) -> Result<Column, EvalError> {
        self.errors.iter().flatten().next().map_or(Ok(self.values), |error| Err(EvalError::clone(error)))
    }

    pub fn filter(&self, mask: &BooleanBuffer) -> Self {
        let errors = self.errors.iter().zip(mask).filter(|(_, is_kept)| *is_kept).map(|(error, _)| error.clone());
        Self { values: self.values.take(&Selection::from_mask(mask)), errors: errors.collect() }
    }

    /// The reverse of [`Attempt::filter`]. The other rows are NULL.
    pub fn spread(self, mask: &BooleanBuffer) -> Self {
        let (mut positions, mut errors) = (vec![0; mask.len()], vec![None; mask.len()]);
        mask.set_indices().zip(0..).for_each(|(row, position)| positions[row] = position);
        mask.set_indices().zip(self.errors).for_each(|(row, error)| errors[row] = error);
        let selection = Selection::with_nulls(positions, Some(NullBuffer::new(mask.clone())));
        Self { values: self.values.take(&selection), errors }
    }
}

/// The outcome of an operation for each row, as two columns: its value, and the message of its error.
pub(super) fn values_and_errors(
    arguments: &Batch,
    data_type: &DataType,
    operation: &impl Fn(&Batch) -> Result<Column, EvalError>,
) -> Result<[Column; 2], EvalError> {
    let Attempt { values, errors } = by_halves(arguments, data_type, operation)?;
    let messages: StringArray = errors.iter().map(|error| error.as_ref().map(ToString::to_string)).collect();
    Ok([values, Column::from_arrow(&(Arc::new(messages) as ArrayRef))])
}

/// Finds the rows for which an operation fails by halving the batch. That depends on each row alone.
pub(crate) fn by_halves(
    arguments: &Batch,
    data_type: &DataType,
    operation: &impl Fn(&Batch) -> Result<Column, EvalError>,
) -> Result<Attempt, EvalError> {
    let (mut pending, mut pieces, mut errors) = (vec![arguments.clone()], Vec::new(), Errors::new());
    while let Some(piece) = pending.pop() {
        let (rows, half) = (piece.rows(), piece.rows() / 2);
        match operation(&piece) {
            Ok(values) => {
                pieces.push(values);
                errors.resize(errors.len() + rows, None);
            }
            Err(error) if !error.is_of_workflow() => return Err(error),
            Err(error) if rows == 1 => {
                pieces.push(Column::null(data_type, 1));
                errors.push(Some(error.into()));
            }
            Err(_) => pending.extend([piece.slice(half, rows - half), piece.slice(0, half)]),
        }
    }
    Ok(Attempt { values: Column::concat(&pieces), errors })
}

pub(crate) fn first_errors(lists: impl IntoIterator<Item = Errors>, rows: usize) -> Errors {
    let mut first = vec![None; rows];
    for errors in lists {
        first.iter_mut().zip(errors).filter(|(first, _)| first.is_none()).for_each(|(first, error)| *first = error);
    }
    first
}

pub(crate) fn failed_rows(errors: &Errors, rows: usize) -> BooleanBuffer {
    BooleanBuffer::collect_bool(rows, |row| errors.get(row).is_some_and(Option::is_some))
}
