//! The sum of each run of integers. No sum of neighbouring terms may overflow.

use baton_columns::{Int, Ints, simd, with_ints};

/// The running totals of so many rows stay in the nearest cache. Long runs are added up in pieces of this size too.
const BLOCK_ROWS: usize = 1024;

/// Adds each run to the sum of its `group`. The difference of two running totals is a run's sum, without a branch that
/// its length decides.
#[inline(always)]
pub(crate) fn add_short(sums: &mut [i64], terms: &Ints, starts: &[u32], group: impl Fn(usize) -> usize) {
    let (mut totals, ends) = ([0; BLOCK_ROWS + 1], &starts[1..]);
    let (mut run, mut before) = (0, 0);
    for first in (0..terms.len()).step_by(BLOCK_ROWS) {
        totals[0] = totals[BLOCK_ROWS];
        with_ints!(terms, |terms| accumulate(&mut totals, &terms[first..]));
        while let Some(&total) = ends.get(run).and_then(|&end| totals.get(end as usize - first)) {
            sums[group(run)] += total - before;
            (run, before) = (run + 1, total);
        }
    }
}

/// Goes on from the first total, for as long as there are terms.
#[inline(never)]
fn accumulate(totals: &mut [i64; BLOCK_ROWS + 1], terms: &[impl Int]) {
    let mut total = totals[0];
    for (slot, term) in totals[1..].iter_mut().zip(terms) {
        total += term.wide();
        *slot = total;
    }
}

/// Adds each run to the sum of its group, in the narrowest width that holds the sum of a block.
pub(crate) fn add_long(sums: &mut [i64], terms: &Ints, starts: &[u32], groups: &[u32]) {
    let add = match terms.min().unsigned_abs().max(terms.max().unsigned_abs()).saturating_mul(BLOCK_ROWS as u64) {
        ..0x8000 => add_in_width::<i16>,
        0x8000..0x8000_0000 => add_in_width::<i32>,
        _ => add_in_width::<i64>,
    };
    add(sums, terms, starts, groups)
}

fn add_in_width<T: Int>(sums: &mut [i64], terms: &Ints, starts: &[u32], groups: &[u32]) {
    with_ints!(terms, |terms| simd::vectorised(
        #[inline(always)]
        |_| {
            for (group, rows) in crate::grouping::runs(groups, starts) {
                for block in terms[rows].chunks(BLOCK_ROWS) {
                    let mut sum = T::ZERO;
                    for term in block {
                        sum = sum.add_wrapping(T::wrap(term.wide()));
                    }
                    sums[group] += sum.wide();
                }
            }
        },
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_of_any_length_add_up_at_the_limits_of_each_width() {
        let lengths = [0, 0, 1, 1023, 0, 1024, 5, 0, 3000, 67, 0];
        for runs in 1..=lengths.len() {
            let starts = Vec::from_iter((0..=runs).map(|run| lengths[..run].iter().sum::<u32>()));
            let groups = Vec::from_iter((0..runs as u32).map(|run| run % 4));
            for limit in [1, 31, 32, -32, -33, 40_000, (1 << 21) - 1, 1 << 21, -(1 << 21) - 1, 1i64 << 40] {
                let terms = Vec::from_iter((0..starts[runs]).map(|row| if row % 2500 == 7 { 0 } else { limit }));
                let mut want = [9; 4];
                for (group, rows) in crate::grouping::runs(&groups, &starts) {
                    want[group] += terms[rows].iter().sum::<i64>();
                }
                let (terms, mut short, mut long) = (Ints::new(terms).narrowed(), [9; 4], [9; 4]);
                add_short(&mut short, &terms, &starts, |run| run % 4);
                add_long(&mut long, &terms, &starts, &groups);
                assert_eq!((short, long), (want, want), "{runs} runs of {limit}");
            }
        }
    }
}
