//! A key that is one integer, and has each value of a range exactly once. It is its own row number, and needs no table.

use std::ops::RangeInclusive;

use baton_columns::{BATCH_ROWS, Batch, Column, Int, Ints, Selection, is_stored_as_ints, simd, with_ints};

use crate::keys::{Id, MISSING};

/// A table of up to so many rows is copied, so that its keys can serve as places with nothing subtracted.
const MOST_PADDED_ROWS: usize = 64 << 10;

/// The id of a key is its distance from the least.
pub(crate) struct Consecutive {
    range: RangeInclusive<i64>,
    /// The key of the first place: the least, or zero if that wastes little.
    base: i64,
}

impl Consecutive {
    /// If the key is such; and the rows in the order of their keys, unless they are so already.
    pub fn of(key: &Column) -> Option<(Self, Option<Selection>)> {
        let is_whole = key.nulls().is_none() && key.rows() > 0 && is_stored_as_ints(key.data_type());
        let ints = key.ints().filter(|_| is_whole)?.narrowed();
        let (least, rows) = (ints.min(), key.rows());
        if ints.max().abs_diff(least) != rows as u64 - 1 {
            return None;
        }
        let order = with_ints!(ints, |keys| if keys.is_sorted_by(|a, b| a < b) {
            None
        } else {
            let mut order = vec![MISSING; rows];
            for (keys, first) in keys.chunks(BATCH_ROWS).zip((0..).step_by(BATCH_ROWS)) {
                let ids = simd::map(keys, move |key| (key.wide() - least) as Id);
                simd::asking_ahead(&order, &ids).zip(first..).for_each(|(id, row)| order[id] = row);
            }
            if order.contains(&MISSING) {
                return None;
            }
            Some(Selection::new(order))
        });
        let base = if rows <= MOST_PADDED_ROWS && (0..=rows as i64 / 8 + 16).contains(&least) { 0 } else { least };
        Some((Self { range: least..=ints.max(), base }, order))
    }

    pub fn count(&self) -> usize {
        self.range.end().abs_diff(*self.range.start()) as usize + 1
    }

    /// The row at each place, given the rows in the order of their keys.
    pub fn pad(&self, rows: &Batch) -> Batch {
        match (self.range.start() - self.base) as usize {
            0 => rows.clone(),
            spare => {
                let order = std::iter::repeat_n(0, spare).chain(0..rows.rows() as u32).collect();
                rows.take(&Selection::new(order)).materialise()
            }
        }
    }

    /// Each row's place, if the bounds of `key` show that all have one.
    pub fn places(&self, key: &Column) -> Option<Selection> {
        let is_within = |ints: &&Ints| self.range.contains(&ints.min()) && self.range.contains(&ints.max());
        let (ints, base) = (key.ints().filter(is_within).filter(|_| key.nulls().is_none())?, self.base);
        if base == 0 {
            return key.as_positions().cloned();
        }
        let places = with_ints!(ints, |keys| simd::map(keys, move |key| (key.wide() - base) as i32));
        Some(Selection::from_ints(Ints::bounded(places, ints.min() - base, ints.max() - base), None))
    }

    /// The id of each row's key, or [`MISSING`].
    pub fn find(&self, key: &Column) -> Vec<Id> {
        let (least, count) = (*self.range.start(), self.count() as u64);
        let id = move |key: i64| match key.wrapping_sub(least) as u64 {
            distance if distance < count => distance as Id,
            _ => MISSING,
        };
        let keys = key.ints().expect("both sides of a key have one type");
        let mut ids = with_ints!(keys, |keys| simd::map(keys, move |key| id(key.wide())));
        if let Some(nulls) = key.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| ids[row] = MISSING);
        }
        ids
    }
}
