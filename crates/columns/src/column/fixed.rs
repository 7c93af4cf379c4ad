//! Fixed columns, and the way from some rows back to them.
//!
//! A column is **fixed** if the same values are expected again in later versions, as those of a prepared table are.
//! That is only a hint. Whatever is remembered about a fixed column is kept under a digest of its values, so a wrong
//! hint costs time and cannot change an answer.

use std::sync::{
    OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use arrow::{
    array::BooleanBufferBuilder,
    buffer::{BooleanBuffer, Buffer},
};
use baton_digest::{Digest, Digester};

use super::{Column, Form, Int, Recipe, Selection, Values};
use crate::with_ints;

/// Rows are dense if they are at least one in so many of the rows that they were selected from.
const MOST_ROWS_PER_SELECTED: usize = 8;

#[derive(Default)]
pub(super) struct Fixedness {
    is_fixed: AtomicBool,
    digest: OnceLock<u128>,
    /// The fixed column of which it is a slice, and where it starts in that. Slices are made anew in each version.
    whole: OnceLock<(Column, usize)>,
}

impl Column {
    /// Marks it and all its clones as fixed, if its values are stored in one of this crate's own forms.
    pub fn fix(&self) {
        if self.is_original() && (self.as_unread_counting().is_some() || !matches!(self.values(), Values::Arrow(_))) {
            self.0.fixedness.is_fixed.store(true, Relaxed);
        }
    }

    /// Marks a slice of the fixed column `whole`, from this `offset` on.
    pub(super) fn fix_as_part(&self, whole: &Self, offset: usize) {
        self.fix();
        let (whole, start) = whole.0.fixedness.whole.get().map_or((whole, 0), |(whole, start)| (whole, *start));
        self.0.fixedness.whole.get_or_init(|| (whole.clone(), start + offset));
    }

    /// Whether it has been marked as fixed, or is a slice of a column that has.
    pub fn is_fixed(&self) -> bool {
        self.0.fixedness.is_fixed.load(Relaxed)
    }

    /// Of a fixed or a constant column. Equal digests mean equal types and values, but equal values that are stored
    /// differently have different digests.
    fn digest(&self) -> u128 {
        *self.0.fixedness.digest.get_or_init(|| {
            if let Some((whole, offset)) = self.0.fixedness.whole.get() {
                return Digest::of_value((whole.digest(), offset, self.rows())).0;
            }
            if let Form::Deferred(Recipe::Counting(counting), _) = self.0.form {
                return Digest::of(format!("{counting:?} {:?} {}", self.data_type(), self.rows()).as_bytes()).0;
            }
            let mut digester = Digester::default();
            let mut add = |bytes: &[u8]| digester.add(bytes);
            add(format!("{:?} {} {}", self.data_type(), self.rows(), self.as_constant().is_some()).as_bytes());
            // One row says all about a constant.
            let stored = if self.as_constant().is_some() { self.slice(0, self.rows().min(1)) } else { self.clone() };
            add(&stored.nulls().map_or_else(Buffer::default, |nulls| nulls.inner().sliced()));
            match stored.values() {
                Values::Int(ints) => add(ints.buffer()),
                Values::Float(floats) => add(floats.inner()),
                Values::Bool(bools) => add(&bools.sliced()),
                Values::Dictionary(codes, dictionary) => {
                    add(b"codes");
                    add(codes.buffer());
                    add(&dictionary.id().to_le_bytes());
                }
                Values::Text(text) => {
                    add(b"texts");
                    text.bytes_iter().for_each(add);
                }
                Values::Arrow(_) => unreachable!("no lineage leads to an array"),
            }
            digester.digest().0
        })
    }

    /// The fixed column that it was taken from, and the selections on the way from there, in their order.
    fn origin(&self) -> Option<(&Column, Vec<&Selection>)> {
        let (mut column, mut selections) = (self, Vec::new());
        while !column.is_fixed() {
            let Form::Deferred(Recipe::Taken(from, selection), _) = &column.0.form else { return None };
            selections.insert(0, Some(selection).filter(|selection| selection.nulls().is_none())?);
            column = from;
        }
        Some((column, selections))
    }

    fn is_simple_constant(&self) -> bool {
        self.as_constant().is_some() && !matches!(self.slice(0, self.rows().min(1)).values(), Values::Arrow(_))
    }
}

/// How some columns were all selected, in the same way, from fixed columns.
pub struct Lineage {
    bases: Vec<Column>,
    selections: Vec<Selection>,
    rows: usize,
}

impl Lineage {
    /// `None` unless all of `columns` have one lineage. Some may be constants, but not all.
    pub fn of(columns: &[Column]) -> Option<Self> {
        let (positions, mut lineage) = Self::among(columns)?;
        let base_rows = lineage.base_rows();
        for (position, column) in columns.iter().enumerate().filter(|(at, _)| !positions.contains(at)) {
            let value = column.as_constant().filter(|_| column.is_simple_constant())?;
            lineage.bases.insert(position, Column::constant(value.clone(), base_rows));
        }
        Some(lineage)
    }

    /// The first of `columns` that has a lineage and all others that have the same: their positions, and the lineage.
    pub fn among(columns: &[Column]) -> Option<(Vec<usize>, Self)> {
        let mut origins = columns.iter().enumerate().filter_map(|(at, column)| Some((at, column.origin()?)));
        let (first, (base, selections)) = origins.next()?;
        let (mut positions, mut bases) = (vec![first], vec![base.clone()]);
        for (position, (other_base, others)) in origins {
            let is_alike = others.len() == selections.len() && others.iter().zip(&selections).all(|(a, b)| a.ptr_eq(b));
            if is_alike && other_base.rows() == base.rows() {
                positions.push(position);
                bases.push(other_base.clone());
            }
        }
        let selections = selections.into_iter().cloned().collect();
        Some((positions, Self { bases, selections, rows: columns[first].rows() }))
    }

    /// The fixed columns.
    pub fn bases(&self) -> &[Column] {
        &self.bases
    }

    /// How many rows those have.
    pub fn base_rows(&self) -> usize {
        self.bases[0].rows()
    }

    /// A digest of their types and values.
    pub fn digest(&self) -> u128 {
        Digest::of_parts(self.bases.iter().map(|base| base.digest().to_le_bytes())).0
    }

    /// Whether the columns are the fixed ones themselves.
    pub fn is_whole(&self) -> bool {
        self.selections.is_empty()
    }

    /// Whether so many rows were selected that it pays to do something once for all the fixed ones.
    pub fn is_dense(&self) -> bool {
        self.rows * MOST_ROWS_PER_SELECTED >= self.base_rows()
    }

    /// Whether rows were only dropped, so that [`Self::mask`] says all about the selections.
    pub fn is_filter(&self) -> bool {
        self.selections.iter().all(Selection::is_filter)
    }

    /// Selects the same rows from a column that has a value for each fixed row.
    pub fn follow(&self, column: &Column) -> Column {
        self.selections.iter().fold(column.clone(), |column, selection| column.take(selection))
    }

    /// Which of the fixed rows were selected, or `None` if the lineage is whole.
    pub fn mask(&self) -> Option<BooleanBuffer> {
        let (first, later) = self.selections.split_first()?;
        if let Some(mask) = first.mask().filter(|_| later.is_empty()) {
            return Some(mask.clone());
        }
        let selection = later.iter().fold(first.clone(), |earlier, selection| selection.after(&earlier));
        let mut mask = BooleanBufferBuilder::new(self.base_rows());
        mask.append_n(self.base_rows(), false);
        with_ints!(selection.positions(), |rows| rows.iter().for_each(|row| mask.set_bit(row.wide() as usize, true)));
        Some(mask.finish())
    }
}
