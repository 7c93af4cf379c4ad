//! A kept column of integers that count up by one, as row ids often do. It takes no memory until all of it is read.
//!
//! Mostly only a few of its rows are taken. Fresh memory is the dearest part of a load, and such ids would be the widest
//! column. It is still charged in full, as any operator may have it written out.

use super::{Column, Form, Int, Ints, Recipe, Selection, Stored, Values, Width, with_width};
use crate::{simd, with_ints};

/// Fewer rows take too little memory to matter.
const LEAST_ROWS: usize = 1024;

/// The value of the first row.
#[derive(Clone, Copy, Debug)]
pub(super) struct Counting(i64);

impl Column {
    /// The same rows without their slots, if they count up.
    pub(super) fn as_counting(&self) -> Option<Self> {
        let may_count = self.rows() >= LEAST_ROWS && self.as_constant().is_none() && self.nulls().is_none();
        let ints = may_count.then(|| self.ints())??;
        let counts =
            ints.max().abs_diff(ints.min()) == self.rows() as u64 - 1 && with_ints!(ints, |slots| ascend(slots));
        counts.then(|| self.counting_from(Counting(ints.min()), self.rows()))
    }

    /// If it counts up, and nobody has read it yet.
    pub(super) fn as_unread_counting(&self) -> Option<Counting> {
        match &self.0.form {
            Form::Deferred(Recipe::Counting(counting), stored) if stored.get().is_none() => Some(*counting),
            _ => None,
        }
    }

    /// Whether it is stored, or stands for a column that was.
    pub(super) fn is_original(&self) -> bool {
        matches!(self.0.form, Form::Stored(_) | Form::Deferred(Recipe::Counting(_), _))
    }

    pub(super) fn counting_from(&self, counting: Counting, rows: usize) -> Self {
        Self::deferred(self.data_type().clone(), rows, Recipe::Counting(counting))
    }
}

impl Counting {
    pub fn skip(self, rows: usize) -> Self {
        Self(self.0 + rows as i64)
    }

    /// What so many rows take once they are written out. There is at least one, here and below.
    pub fn bytes(self, rows: usize) -> usize {
        rows * Width::holding(self.0, self.last(rows)) as usize
    }

    pub fn write_out(self, rows: usize) -> Stored {
        let ints = with_width!(Width::holding(self.0, self.last(rows)), |T| {
            Ints::bounded(Vec::from_iter((0..rows as i64).map(|row| T::wrap(self.0 + row))), self.0, self.last(rows))
        });
        Stored::new(Values::Int(ints), None)
    }

    /// Some of its `rows`. The position under a NULL may be anything.
    pub fn take(self, rows: usize, selection: &Selection) -> Stored {
        let value = move |position: i64| self.0 + position.clamp(0, rows as i64 - 1);
        let ints = with_ints!(selection.positions(), |positions| {
            Ints::of_each(positions, self.0, self.last(rows), move |position| value(position.wide()))
        });
        Stored::new(Values::Int(ints), selection.nulls().cloned())
    }

    fn last(self, rows: usize) -> i64 {
        self.skip(rows - 1).0
    }
}

fn ascend<T: Int>(slots: &[T]) -> bool {
    let (earlier, later) = (simd::Side::Slots(&slots[..slots.len() - 1]), simd::Side::Slots(&slots[1..]));
    !simd::zip_bits(earlier, later, slots.len() - 1, |earlier, later| earlier >= later).has_true()
}

#[cfg(test)]
mod tests {
    use arrow::{buffer::BooleanBuffer, datatypes::DataType};

    use super::*;

    #[test]
    fn it_gives_what_the_stored_column_gives_and_stays_unread_until_all_is_read() {
        let rows = 2000;
        let selections = [
            Selection::from_mask(&BooleanBuffer::collect_bool(rows, |row| row % 3 == 1)),
            Selection::from_mask(&BooleanBuffer::new_unset(rows)),
            Selection::with_nulls(vec![1999, 0, u32::MAX, 7, 7], Some(vec![true, true, false, true, true].into())),
            Selection::cycle(rows, 2),
        ];
        for first in [i64::MIN, -1000, 0, 32_000, (1 << 31) - 5, i64::MAX - 1999] {
            let mut values = Vec::from_iter((0..rows as i64).map(|row| first + row));
            let column = |values: &[i64]| Column::from_ints(DataType::Int64, Ints::new(values.to_vec()), None);
            let (stored, kept) = (column(&values), column(&values).shareable(drop));
            let assert_same = |of: &dyn Fn(&Column) -> Column| {
                assert_eq!(&of(&kept).to_arrow().unwrap(), &of(&stored).to_arrow().unwrap());
            };
            selections.iter().for_each(|selection| assert_same(&|column| column.take(selection)));
            for (offset, rows) in [(0, 0), (0, 1), (5, 1500), (1999, 1), (2000, 0)] {
                assert_same(&|column| column.slice(offset, rows));
            }
            assert_eq!(kept.bytes(), stored.compact().bytes());
            assert!(kept.nulls().is_none() && kept.compact().as_unread_counting().is_some());
            assert_same(&Column::clone);
            assert!(kept.as_unread_counting().is_none() && kept.bytes() == stored.compact().bytes());

            let fresh = column(&values).shareable(drop);
            fresh.fix();
            assert!(fresh.slice(3, 9).is_fixed() && fresh.as_unread_counting().is_some());

            values.swap(900, 901);
            assert!(column(&values).as_counting().is_none());
        }
    }
}
