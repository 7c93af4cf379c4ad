//! Recognizes a column, and what was taken from it, without keeping its values alive.

use std::sync::{Arc, Weak};

use super::{Column, Form, Inner, Recipe, Selection};

/// No other column can get the same address while this exists.
pub(crate) struct WeakColumn(Weak<Inner>);

impl WeakColumn {
    pub fn new(column: &Column) -> Self {
        Self(Arc::downgrade(&column.0))
    }

    /// The selections that make `column` of this one, in the order in which they apply, if it was made so.
    pub fn selections_to<'a>(&self, mut column: &'a Column) -> Option<Vec<&'a Selection>> {
        let mut selections = Vec::new();
        while Arc::as_ptr(&column.0) != self.0.as_ptr() {
            let Form::Deferred(Recipe::Taken(from, selection), _) = &column.0.form else { return None };
            selections.push(selection);
            column = from;
        }
        selections.reverse();
        Some(selections)
    }
}
