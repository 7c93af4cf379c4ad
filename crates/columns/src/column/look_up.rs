//! Sees a column as a look-up in another, whether or not it has been read since.

use arrow::buffer::BooleanBuffer;

use super::{Column, Form, Recipe, Selection};

/// A column that was taken from a small one, and perhaps taken again since, as a join and then a filter do.
pub struct LookUp<'a> {
    /// What it was first taken from.
    pub table: &'a Column,
    /// The first applies to the table, and each other to the result of the one before.
    selections: Vec<&'a Selection>,
}

impl Column {
    /// How it comes from at most `most_rows` neighbouring rows of another column, if it does.
    pub(crate) fn as_look_up(&self, most_rows: usize) -> Option<LookUp<'_>> {
        let Form::Deferred(Recipe::Taken(from, selection), _) = &self.0.form else { return None };
        let direct = LookUp { table: from, selections: vec![selection] };
        if !selection.is_filter() && direct.rows().len() <= most_rows {
            return Some(direct);
        }
        let mut earlier = from.as_look_up(most_rows)?;
        earlier.selections.push(selection);
        Some(earlier)
    }

    /// If it was taken by a [`Selection::cycle`]: from what, and that selection.
    pub fn as_cycle(&self) -> Option<(&Column, &Selection)> {
        let Form::Deferred(Recipe::Taken(from, selection), _) = &self.0.form else { return None };
        selection.period().map(|_| (from, selection))
    }

    /// If it is a filter of a column that is not itself taken from another: that column, and the rows that were kept.
    pub fn as_filtered(&self) -> Option<(&Column, &BooleanBuffer)> {
        let Form::Deferred(Recipe::Taken(from, selection), _) = &self.0.form else { return None };
        from.is_original().then_some((from, selection.mask()?))
    }

    /// How it comes from a stored column of any size, if the first step from there was more than a filter.
    pub fn as_joined(&self) -> Option<LookUp<'_>> {
        let (mut table, mut selections) = (self, Vec::new());
        while let Form::Deferred(Recipe::Taken(from, selection), _) = &table.0.form {
            table = from;
            selections.push(selection);
        }
        selections.reverse();
        (!selections.first()?.is_filter()).then_some(LookUp { table, selections })
    }
}

impl LookUp<'_> {
    /// The rows of the table that may be chosen. There is at least one.
    pub fn rows(&self) -> std::ops::Range<usize> {
        if let Some(period) = self.selections[0].period() {
            return 0..period;
        }
        let (positions, last) = (self.selections[0].positions(), self.table.rows() as i64 - 1);
        positions.min().clamp(0, last) as usize..positions.max().clamp(0, last) as usize + 1
    }

    /// Whether some may have found no row.
    pub fn may_miss(&self) -> bool {
        self.selections.iter().any(|selection| selection.nulls().is_some())
    }

    /// Whether both choose the same rows, as the columns of one joined table do.
    pub fn goes_with(&self, other: &Self) -> bool {
        self.rows() == other.rows()
            && self.selections.len() == other.selections.len()
            && self.selections.iter().zip(&other.selections).all(|(own, other)| own.ptr_eq(other))
    }

    /// The row of the table that each chooses.
    pub fn selection(&self) -> Selection {
        self.selections[1..].iter().fold(self.selections[0].clone(), |earlier, later| later.after(&earlier))
    }
}
