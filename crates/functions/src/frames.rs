//! The frames of a window, and the ways to aggregate over them.

use std::ops::Range;

use arrow::buffer::NullBuffer;
use baton_columns::{
    Column, Kernels,
    simd::{self, Side},
};

use crate::Result;

/// Which rows one aggregate sees from each row of a window. Rows are numbered in the window's order.
pub struct Frames<'a> {
    /// The first row of each frame.
    pub starts: &'a [u32],
    /// The first row past each frame. A frame may be empty, but it never ends before it starts.
    pub ends: &'a [u32],
    /// The rows to skip, because an argument is NULL.
    pub nulls: Option<&'a NullBuffer>,
    /// For `DISTINCT`, an id for each row's arguments, and how many ids there are.
    pub distinct: Option<(Vec<u32>, usize)>,
    /// Only for a function whose [`crate::Decomposition`] is a sum or a mean.
    pub earlier: Option<Earlier<'a>>,
    /// Gives numbers that sort as a column's values do, descending if asked. NULLs come last, and -0.0 is less than
    /// 0.0.
    pub sort_keys: &'a dyn Fn(&Column, bool) -> Result<Vec<u64>>,
    /// Whether shortcuts may be taken.
    pub kernels: Kernels,
}

/// For each row, the values of its frame that another shard holds. Neither column has NULLs.
pub struct Earlier<'a> {
    /// Their exact sum.
    pub sums: &'a Column,
    /// How many they are.
    pub counts: &'a Column,
}

impl Frames<'_> {
    /// The rows of each frame, including those to skip.
    pub fn iter(&self) -> impl Iterator<Item = Range<u32>> {
        self.starts.iter().zip(self.ends).map(|(&start, &end)| start..end)
    }

    /// How many rows of each frame count.
    pub fn counts(&self) -> Vec<i64> {
        match (self.nulls, &self.distinct) {
            (None, None) => zip(self.starts, self.ends, |start, end| i64::from(end - start)),
            _ => self.sums(|_| 1),
        }
    }

    /// The sum of `term` of each frame's values. No sum of them may overflow.
    pub fn sums(&self, term: impl Fn(usize) -> i64) -> Vec<i64> {
        if self.distinct.is_some() {
            return self.slide(0, |sum, row, sign| *sum += sign * term(row), |&sum| sum);
        }
        let (mut totals, mut total) = (vec![0; self.starts.len() + 1], 0);
        for (row, slot) in totals[1..].iter_mut().enumerate() {
            total += term(row) * i64::from(self.nulls.is_none_or(|nulls| nulls.is_valid(row)));
            *slot = total;
        }
        self.between(&totals, |start, end| end - start)
    }

    /// For each frame, `difference` of the running totals at its start and at its end.
    #[inline(always)]
    pub(crate) fn between<T: Copy, R>(&self, totals: &[T], difference: impl Fn(T, T) -> R) -> Vec<R> {
        let frames = self.starts.iter().zip(self.ends);
        frames.map(move |(&start, &end)| difference(totals[start as usize], totals[end as usize])).collect()
    }

    /// Moves a state from each frame to the next, which takes linear time, as frames hardly ever move backwards. It
    /// calls `step` with 1 for each row that enters and with -1 for each that leaves, and `read` for each frame.
    pub fn slide<S, R: Copy>(
        &self,
        mut total: S,
        mut step: impl FnMut(&mut S, usize, i64),
        read: impl Fn(&S) -> R,
    ) -> Vec<R> {
        let mut copies = vec![0; self.distinct.as_ref().map_or(0, |(_, count)| *count)];
        let mut apply = |total: &mut S, rows: Range<u32>, sign: i64| {
            for row in rows.map(|row| row as usize).filter(|&row| self.nulls.is_none_or(|nulls| nulls.is_valid(row))) {
                if let Some((ids, _)) = &self.distinct {
                    let copies = &mut copies[ids[row] as usize];
                    *copies += sign;
                    if *copies != sign.max(0) {
                        continue;
                    }
                }
                step(total, row, sign);
            }
        };
        let (mut held, mut result) = (0..0, read(&total));
        let advance = |frame: Range<u32>| {
            if frame != held {
                apply(&mut total, held.end..frame.end, 1);
                apply(&mut total, frame.start..held.start, 1);
                apply(&mut total, held.start..frame.start, -1);
                apply(&mut total, frame.end..held.end, -1);
                (held, result) = (frame, read(&total));
            }
            result
        };
        self.iter().map(advance).collect()
    }
}

/// The values at these positions.
pub fn look_up<T: Copy>(values: &[T], positions: &[u32]) -> Vec<T> {
    simd::gather(values, positions, |at| at)
}

/// `f` of each row's pair.
#[inline(always)]
pub fn zip<A: Copy, R: Copy>(left: &[A], right: &[A], f: impl Fn(A, A) -> R) -> Vec<R> {
    simd::zip(Side::Slots(left), Side::Slots(right), left.len(), f)
}
