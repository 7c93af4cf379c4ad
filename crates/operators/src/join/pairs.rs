//! Pairs of a left and a right row, gathered until they fill a batch.

use std::ops::Range;

use baton_columns::{Batch, Ints, Selection, simd};

/// Each left row with a stretch of right rows.
#[derive(Default)]
pub(super) struct Pairs {
    stretches: Vec<(u32, Range<u32>)>,
    pub rows: usize,
}

impl Pairs {
    #[inline]
    pub fn push(&mut self, left: u32, right: Range<u32>) {
        self.rows += right.len();
        self.stretches.push((left, right));
    }

    /// The left row of each pair. There is at least one, and they ascend.
    pub fn left_rows(&self) -> Selection {
        let (first, last) = (self.stretches[0].0, self.stretches[self.stretches.len() - 1].0);
        let rows = self.expand(|left, _, _| left);
        Selection::from_ints(Ints::bounded(rows, first.into(), last.into()), None)
    }

    /// The right row of each pair.
    pub fn right_rows(&self) -> Selection {
        Selection::from_ints(Ints::new(self.expand(|_, first, step| first + step)), None)
    }

    /// Those rows of `right`. If both sides are in one order, as a table and its own groups are, that is a slice.
    pub fn take_right(&self, right: &Batch) -> Batch {
        match self.stretches.windows(2).all(|two| two[0].1.end == two[1].1.start) {
            true => right.slice(self.stretches[0].1.start as usize, self.rows),
            false => right.take(&self.right_rows()),
        }
    }

    /// Writes whole vectors, and lets the next stretch overwrite the excess, so that a short one costs no branch.
    #[inline(always)]
    fn expand(&self, row: impl Fn(u32, u32, u32) -> u32) -> Vec<i32> {
        const STRIDE: usize = 16;
        let mut rows = vec![0; self.rows + STRIDE];
        simd::vectorised(
            #[inline(always)]
            |_| {
                let mut start = 0;
                for (left, right) in &self.stretches {
                    let mut done = 0;
                    while done < right.len() {
                        let vector: [i32; STRIDE] =
                            std::array::from_fn(|at| row(*left, right.start, (done + at) as u32) as i32);
                        rows[start + done..][..STRIDE].copy_from_slice(&vector);
                        done += STRIDE;
                    }
                    start += right.len();
                }
            },
        );
        rows.truncate(self.rows);
        rows
    }
}
