//! A column of floats that is known by how it is computed, and that nobody has read yet.
//!
//! A batch of floats is a quarter of a megabyte, so a few steps of arithmetic would fill the second-level cache with
//! values that are read once. A formula puts its step off, and [`super::tiles`] runs all steps for a few rows at a time.

use std::{ops::Range, sync::OnceLock};

use arrow::{buffer::NullBuffer, datatypes::DataType};

use super::{Column, Form, Recipe, Stored, tiles};
use crate::simd::{self, Side};

/// A longer formula is written out. That bounds the depth of the stack, and the columns that it keeps alive.
const MOST_STEPS: usize = 96;

/// Is given its first and its last argument for some rows. Appends their values, or gives the one value that all have.
type Kernel = dyn Fn(Side<f64>, Side<f64>, Range<usize>, &mut Vec<f64>) -> Option<f64> + Send + Sync;

pub(super) struct Formula {
    pub kernel: Box<Kernel>,
    /// At most two, each of floats.
    pub arguments: Vec<Column>,
    /// About how many additions its own step is worth.
    pub effort: usize,
    pub nulls: Option<NullBuffer>,
    steps: usize,
}

impl Column {
    /// `kernel` of the `arguments`, once it is read.
    pub(crate) fn formula(
        arguments: &[&Column],
        nulls: Option<NullBuffer>,
        effort: usize,
        kernel: impl Fn(Side<f64>, Side<f64>, Range<usize>, &mut Vec<f64>) -> Option<f64> + Send + Sync + 'static,
    ) -> Self {
        let (rows, nulls) = (arguments[0].rows(), nulls.filter(|nulls| nulls.null_count() > 0));
        let unread = arguments.iter().filter_map(|argument| argument.as_unread_formula());
        let steps = 1 + unread.map(|(formula, _)| formula.steps).sum::<usize>();
        let arguments = arguments.iter().map(|argument| argument.without_spent_formula()).collect();
        let formula = Formula { kernel: Box::new(kernel), arguments, effort, nulls, steps };
        let mut column = [Self::deferred(DataType::Float64, rows, Recipe::Formula(Box::new(formula)))];
        if steps > MOST_STEPS {
            Self::write_out(&mut column);
        }
        let [column] = column;
        column
    }

    /// `f` of each of its floats, once that is read. `effort` is about how many additions `f` is worth.
    #[inline(always)]
    pub(crate) fn map_floats(&self, effort: usize, f: impl Fn(f64) -> f64 + Copy + Send + Sync + 'static) -> Self {
        Self::formula(&[self], self.nulls().cloned(), effort, move |x, _, _, out| match x {
            Side::Constant(x) => Some(f(x)),
            Side::Slots(x) => {
                simd::extend(out, x, f);
                None
            }
        })
    }

    /// Replaces each formula by its values. The steps that they have in common are computed once.
    pub(crate) fn write_out(columns: &mut [Column]) {
        let formulas =
            columns.iter_mut().filter(|column| matches!(column.0.form, Form::Deferred(Recipe::Formula(_), _)));
        let (unread, spent): (Vec<_>, Vec<_>) = formulas.partition(|column| column.is_unread_formula());
        spent.into_iter().for_each(|column| *column = column.without_spent_formula());
        if unread.is_empty() {
            return;
        }

        let values = tiles::collect(&Vec::from_iter(unread.iter().map(|column| [&**column])));
        for (column, values) in unread.into_iter().zip(values) {
            *column = Self::from_floats(values, column.nulls().cloned());
        }
    }

    pub(crate) fn is_unread_formula(&self) -> bool {
        self.as_unread_formula().is_some()
    }

    /// With the place for its values.
    pub(super) fn as_unread_formula(&self) -> Option<(&Formula, &OnceLock<Box<Stored>>)> {
        match &self.0.form {
            Form::Deferred(Recipe::Formula(formula), stored) if stored.get().is_none() => Some((formula, stored)),
            _ => None,
        }
    }

    /// A formula that has been read need not keep its arguments alive.
    fn without_spent_formula(&self) -> Self {
        match &self.0.form {
            Form::Deferred(Recipe::Formula(_), stored) if let Some(stored) = stored.get() => {
                Self::of_form(DataType::Float64, self.rows(), Form::Stored(Stored::clone(stored)))
            }
            _ => self.clone(),
        }
    }
}
