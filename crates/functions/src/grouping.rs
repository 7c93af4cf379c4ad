//! Which group each row of a batch belongs to, and the loops that take rows to their groups.

use std::{borrow::Cow, ops::Range, sync::Arc};

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_columns::{
    Column, Int, Ints, Selection,
    simd::{self, Side},
    with_ints,
};

use crate::run_sums::{add_long, add_short};

type Id = u32;

/// A step in memory must wait for the last one at the same place, so few groups get so many places each.
pub(crate) const PLACES: usize = 4;

/// The group of each row of a batch, in whichever form was cheapest to find.
#[allow(missing_docs)]
pub enum Grouping {
    /// Stretches of rows: the group of each, and where each starts, and then the number of rows.
    Runs { groups: Vec<Id>, starts: Vec<u32> },
    /// The group of each row.
    Ids(Vec<Id>),
    /// The same, as narrow as it was kept from an earlier version.
    Numbers(Ints),
    /// Stretches of rows that are the groups from zero on, in order: where each starts and then the number of rows, and
    /// also the group of each row. They may be very short.
    Segments { starts: Vec<u32>, ids: Vec<Id> },
    /// The code of each row, and for each code its group and its number of rows.
    Coded { codes: Ints, groups: Vec<Id>, tally: Arc<[u32]> },
}

impl Grouping {
    /// The group of each row.
    pub fn ids(&self) -> Cow<'_, [Id]> {
        match self {
            Self::Runs { groups, starts } => simd::fill_runs(groups, starts).into(),
            Self::Ids(ids) | Self::Segments { ids, .. } => ids.into(),
            Self::Numbers(numbers) => with_ints!(numbers, |numbers| simd::map(numbers, |it| it.wide() as Id)).into(),
            Self::Coded { codes, groups, .. } => codes.look_up(groups).into(),
        }
    }

    /// The same for the rows that a filter keeps.
    pub fn take(&self, rows: &Selection) -> Self {
        let take = |all: &Ints| {
            let kept = Column::from_ints(DataType::Int64, all.clone(), None).take(rows);
            kept.ints().expect("they are integers").clone()
        };
        match self {
            Self::Runs { groups, starts } => {
                Self::Runs { groups: groups.clone(), starts: set_before(rows.mask().expect("it is a filter"), starts) }
            }
            Self::Ids(ids) | Self::Segments { ids, .. } => Self::Ids(rows.positions().look_up(ids)),
            Self::Numbers(numbers) => Self::Numbers(take(numbers)),
            Self::Coded { codes, groups, .. } if rows.rows() < PLACES * groups.len() => {
                Self::Ids(take(codes).look_up(groups))
            }
            Self::Coded { codes, groups, .. } => {
                let codes = take(codes);
                Self::Coded { tally: codes.tally(groups.len()), codes, groups: groups.clone() }
            }
        }
    }

    /// Calls `step` for each row, with its group's slot and its value.
    #[inline(always)]
    pub fn each<S, V>(&self, slots: &mut [S], values: impl IntoIterator<Item = V>, mut step: impl FnMut(&mut S, V)) {
        match self {
            Self::Runs { groups, starts } => {
                let mut values = values.into_iter();
                for (group, rows) in runs(groups, starts) {
                    values.by_ref().take(rows.len()).for_each(|value| step(&mut slots[group], value));
                }
            }
            Self::Ids(_) | Self::Segments { .. } | Self::Numbers(..) => {
                simd::asking_ahead(slots, &self.ids()).zip(values).for_each(|(id, value)| step(&mut slots[id], value))
            }
            Self::Coded { codes, groups, .. } => with_ints!(codes, |codes| {
                let groups = codes.iter().map(|code| groups[code.wide() as usize]);
                groups.zip(values).for_each(|(group, value)| step(&mut slots[group as usize], value));
            }),
        }
    }

    /// As [`Self::each`], for a `step` that gives the least or the greatest of two integers, so that it can be vectorised.
    #[inline(always)]
    pub fn reduce(&self, slots: &mut [i64], values: &Ints, step: impl Fn(i64, i64) -> i64 + Copy) {
        let (Self::Runs { groups, starts }, true) = (self, self.has_long_runs()) else {
            return self.fold(slots, values, step, |slot| slot);
        };
        with_ints!(values, |values| simd::vectorised(
            #[inline(always)]
            |_| {
                for (group, rows) in runs(groups, starts) {
                    let Some(mut best) = values[rows.clone()].first().copied() else { continue };
                    for value in &values[rows] {
                        best = Int::wrap(step(best.wide(), value.wide()));
                    }
                    slots[group] = step(slots[group], best.wide());
                }
            },
        ))
    }

    /// The same for any `step` whose order does not matter. Of a few values that fit in 32 bits, its result must fit too.
    /// `neutral` gives a value that would leave a slot as it is.
    fn fold(&self, slots: &mut [i64], values: &Ints, step: impl Fn(i64, i64) -> i64 + Copy, neutral: fn(i64) -> i64) {
        with_ints!(values, |values| match self {
            Self::Coded { codes, groups, tally } if 4 * PLACES * groups.len() <= values.len() => {
                let used = || groups.iter().enumerate().filter(|(code, _)| tally[*code] > 0);
                let mut places = vec![[0; PLACES]; groups.len()];
                used().for_each(|(code, &group)| places[code].fill(neutral(slots[group as usize])));
                with_ints!(codes, |codes| scatter(&mut places, codes, values, step));
                for (code, &group) in used() {
                    slots[group as usize] = places[code].into_iter().fold(slots[group as usize], step);
                }
            }
            Self::Segments { starts, ids } if size_of_val(values) <= 4 * values.len() => {
                reduce_segments(slots, &simd::map(values, |value| value.wide() as i32), starts, ids, step)
            }
            Self::Numbers(numbers) =>
                with_ints!(numbers, |numbers| scatter(slots.as_chunks_mut::<1>().0, numbers, values, step)),
            _ => scatter(slots.as_chunks_mut::<1>().0, &self.ids(), values, step),
        })
    }

    /// Adds each row's term to its group's sum. No sum may overflow.
    pub fn add(&self, sums: &mut [i64], terms: &Ints) {
        match self {
            Self::Runs { groups, starts } if self.has_long_runs() => return add_long(sums, terms, starts, groups),
            Self::Runs { groups, starts } => return add_short(sums, terms, starts, |run| groups[run] as usize),
            Self::Segments { .. }
                if terms.min().unsigned_abs().max(terms.max().unsigned_abs())
                    <= i32::MAX as u64 / WINDOW_ROWS as u64 =>
            {
                return self.fold(sums, terms, std::ops::Add::add, |_| 0);
            }
            Self::Segments { starts, .. } => return add_short(sums, terms, starts, |run| run),
            _ => {}
        }
        match self.few_nonzero(terms) {
            Some(mask) => {
                let rows = Selection::from_mask(&mask);
                let terms = Column::from_ints(DataType::Int64, terms.clone(), None).take(&rows);
                self.take(&rows).fold(sums, terms.ints().expect("they are integers"), std::ops::Add::add, |_| 0)
            }
            None => self.fold(sums, terms, std::ops::Add::add, |_| 0),
        }
    }

    /// Whether a vectorised loop for each run pays.
    pub fn has_long_runs(&self) -> bool {
        matches!(self, Self::Runs { groups, starts } if starts[groups.len()] as usize >= 64 * groups.len())
    }

    /// A conditional sum has mostly zeros, and finding the other terms is far cheaper than adding them all.
    fn few_nonzero(&self, terms: &Ints) -> Option<BooleanBuffer> {
        const SAMPLE_ROWS: usize = 256;
        if matches!(self, Self::Runs { .. }) || terms.len() < 4 * SAMPLE_ROWS {
            return None;
        }
        with_ints!(terms, |terms| {
            let in_sample = terms[..SAMPLE_ROWS].iter().filter(|term| term.wide() != 0).count();
            (in_sample <= SAMPLE_ROWS / 4).then(|| simd::bits(terms, |term| term.wide() != 0))
        })
    }

    /// Calls `step` with slots and numbers of rows, so that all the rows of each group are counted once.
    #[inline(always)]
    pub fn count<S>(&self, slots: &mut [S], step: impl Fn(&mut S, i64)) {
        match self {
            Self::Runs { groups, starts } => {
                runs(groups, starts).for_each(|(group, rows)| step(&mut slots[group], rows.len() as i64))
            }
            Self::Segments { starts, .. } => {
                between(slots, starts, |slot, start, end| step(slot, (end - start).into()))
            }
            Self::Ids(_) | Self::Numbers(_) if simd::is_far(slots) => {
                simd::asking_ahead(slots, &self.ids()).for_each(|id| step(&mut slots[id], 1))
            }
            Self::Ids(ids) => ids.iter().for_each(|&id| step(&mut slots[id as usize], 1)),
            Self::Numbers(numbers) => {
                with_ints!(numbers, |numbers| numbers.iter().for_each(|it| step(&mut slots[it.wide() as usize], 1)))
            }
            Self::Coded { groups, tally, .. } => {
                let used = groups.iter().zip(tally.iter()).filter(|(_, rows)| **rows > 0);
                used.for_each(|(&group, &rows)| step(&mut slots[group as usize], rows.into()));
            }
        }
    }
}

/// Eight rows at a time, because the loop itself would be a third of the instructions.
#[inline(never)]
fn scatter<I: Copy + Into<i64>, const N: usize>(
    slots: &mut [[i64; N]],
    ids: &[I],
    values: &[impl Int],
    step: impl Fn(i64, i64) -> i64,
) {
    if simd::is_far(slots) {
        return simd::asking_ahead(slots, ids).zip(values).for_each(|(id, value)| {
            let slot = &mut slots[id][0];
            *slot = step(*slot, value.wide());
        });
    }
    let mut take = |id: I, place: usize, value: i64| {
        let slot = &mut slots[id.into() as usize][place];
        *slot = step(*slot, value);
    };
    let rows = ids.len().min(values.len());
    let (ids, values) = (ids[..rows].as_chunks::<8>(), values[..rows].as_chunks::<8>());
    for (&ids, values) in ids.0.iter().zip(values.0) {
        (0..8).for_each(|at| take(ids[at], at % N, values[at].wide()));
    }
    ids.1.iter().zip(values.1).for_each(|(&id, value)| take(id, 0, value.wide()));
}

/// For each of `places`, how many bits of `mask` are set before it.
fn set_before(mask: &BooleanBuffer, places: &[u32]) -> Vec<u32> {
    // For each 32 bits: those, and above them how many are set before.
    let (mut ranks, mut before) = (Vec::with_capacity(mask.len() / 32 + 2), 0);
    for bits in mask.bit_chunks().iter_padded().flat_map(|word| [word as u32, (word >> 32) as u32]) {
        ranks.push(u64::from(before) << 32 | u64::from(bits));
        before += bits.count_ones();
    }
    let (ranks, last) = (ranks.as_slice(), ranks.len() - 1);
    simd::map(places, move |place| {
        let rank = ranks[(place as usize / 32).min(last)];
        (rank >> 32) as u32 + (rank as u32 & ((1 << (place % 32)) - 1)).count_ones()
    })
}

/// How many rows [`reduce_segments`] combines in 32 bits.
const WINDOW_ROWS: usize = 8;

/// Combines each value with the next of its segment, then that with the one two further on, and so forth. Those passes are
/// in vector instructions, and leave the result of a short segment in its first row. `step` of [`WINDOW_ROWS`] values must
/// fit in 32 bits.
#[inline(always)]
fn reduce_segments(
    slots: &mut [i64],
    values: &[i32],
    starts: &[u32],
    ids: &[Id],
    step: impl Fn(i64, i64) -> i64 + Copy,
) {
    let pass = |values: &[i32], distance: usize| {
        let (mut out, paired) = (Vec::with_capacity(values.len()), values.len().saturating_sub(distance));
        let (later, later_ids) = (&values[values.len() - paired..], &ids[values.len() - paired..]);
        let spare = &mut out.spare_capacity_mut()[..paired];
        simd::vectorised(
            #[inline(always)]
            move |_| {
                for ((out, (&value, &later)), (id, later_id)) in
                    spare.iter_mut().zip(values.iter().zip(later)).zip(ids.iter().zip(later_ids))
                {
                    out.write(if id == later_id { step(value.into(), later.into()) as i32 } else { value });
                }
            },
        );
        // SAFETY: the loop wrote that many values.
        unsafe { out.set_len(paired) };
        out.extend_from_slice(&values[paired..]);
        out
    };
    let windows = pass(&pass(&pass(values, 1), 2), 4);
    let (windows, last) = (windows.as_slice(), windows.len().checked_sub(1).expect("a batch has a row"));
    let firsts = simd::map(starts, move |start| windows[(start as usize).min(last)]);
    between(slots, &firsts, |slot, first, _| *slot = step(*slot, first.into()));
    let (begins, ends) = (Side::Slots(&starts[..starts.len() - 1]), Side::Slots(&starts[1..]));
    for long in
        simd::zip_bits(begins, ends, starts.len() - 1, |start, end| end - start > WINDOW_ROWS as u32).set_indices()
    {
        let rest = windows[starts[long] as usize..starts[long + 1] as usize].iter().step_by(WINDOW_ROWS).skip(1);
        slots[long] = rest.fold(slots[long], |slot, &window| step(slot, window.into()));
    }
}

/// Calls `step` with each slot, the bound at its position, and the next bound.
#[inline(always)]
fn between<S, T: Copy>(slots: &mut [S], bounds: &[T], step: impl Fn(&mut S, T, T)) {
    simd::vectorised(
        #[inline(always)]
        |_| {
            for ((slot, &start), &end) in slots.iter_mut().zip(bounds).zip(&bounds[1..]) {
                step(slot, start, end);
            }
        },
    )
}

/// Each run's group and rows.
#[inline(always)]
pub(crate) fn runs<'a>(groups: &'a [Id], starts: &'a [u32]) -> impl Iterator<Item = (usize, Range<usize>)> + 'a {
    groups.iter().zip(starts.windows(2)).map(|(&group, ends)| (group as usize, ends[0] as usize..ends[1] as usize))
}
