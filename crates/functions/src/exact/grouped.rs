//! The exact sums of many groups, at the price of adding a pair of integers for each term.
//!
//! Terms come a step at a time, and are cut along a [`Grid`]. Their parts wait as integers, and reach a group's
//! [`FloatSum`] only when they might overflow, when a term is too large for the grid, or at the end.

use std::{
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use baton_columns::{
    Column, Int, Ints,
    simd::{self, Cuts, Cutter, Fit, MOST_PART_BITS, RunSum, STEP_ROWS, Simd},
    with_ints,
};

use super::{
    FloatSum,
    grid::{Grid, Parts, greatest_exponent, minus},
    parts::{MOST_SUMS, PartsTable, places_of},
};
use crate::{
    Grouping,
    grouping::{PLACES, runs},
};

/// A grid has room for terms that are 2 to this power times as large as any in the batch that it is made for.
const SLACK_BITS: u64 = 4;
/// Sums of parts have room for so many terms, and for so many of each group, before anyone looks at their sizes.
const LEAST_ROOM: usize = 1 << (62 - MOST_PART_BITS);
const ROOM_PER_GROUP: usize = 8;
/// If all are then less than 2 to this power, they have that room again.
const SMALL_BITS: u32 = 59;
/// A grid that leaves a remainder in more than one of so many terms is made anew instead.
const TERMS_PER_REMAINDER: usize = 16;
/// Without so many low bits, a float holds any sum of parts.
const ROUNDED_BITS: u32 = 11;
/// Runs are added up in registers if they have so many rows on average.
const LONG_RUN_ROWS: usize = 512;

#[derive(Default)]
pub(crate) struct GroupedSums {
    /// Less the parts that wait.
    pub sums: Vec<FloatSum>,
    waiting: Option<Waiting>,
    /// Where its parts wait, and its position among the sums that share that. Only one thread has them at a time.
    table: Option<(Arc<Mutex<PartsTable>>, usize)>,
}

struct Waiting {
    grid: Grid,
    cutter: Cutter,
    /// The greatest exponent that a term may have.
    exponent: u64,
    /// How many terms there is room for, how many have come, and how many of those had a remainder.
    room: usize,
    terms: usize,
    remainders: usize,
}

/// Where the terms of a batch go.
enum Targets<'a> {
    /// As [`Grouping::Runs`].
    Runs(&'a [u32], &'a [u32]),
    /// Each row's place in a [`PartsTable`], where each group has so many places.
    Places(&'a [u32], usize),
    /// The same where each has one. They are widened a step at a time, so that reading them overlaps with the rest.
    Numbers(&'a Ints),
}

/// Adds each column of floats to its sums.
pub(crate) fn add_together(grouping: &Grouping, sums: &mut [&mut GroupedSums], terms: &[&Column]) {
    let Some(groups) = sums.first().map(|first| first.sums.len()) else { return };
    let mut ids;
    let targets = match grouping {
        Grouping::Runs { groups, starts } if groups.len() * LONG_RUN_ROWS <= terms[0].rows() => {
            return add_long_runs(sums, terms, groups, starts);
        }
        Grouping::Runs { groups, starts } => Targets::Runs(groups, starts),
        Grouping::Numbers(numbers) if places_of(groups) == 1 => Targets::Numbers(numbers),
        _ => {
            ids = grouping.ids();
            if places_of(groups) > 1 {
                spread(ids.to_mut());
            }
            Targets::Places(&ids, places_of(groups))
        }
    };
    for new in Vec::from_iter(sums.iter_mut().filter(|sums| sums.table.is_none())).chunks_mut(MOST_SUMS) {
        let table = Arc::new(Mutex::new(PartsTable::new(new.len())));
        new.iter_mut().enumerate().for_each(|(at, sums)| sums.table = Some((table.clone(), at)));
    }
    let floats = terms.iter().map(|terms| &terms.floats().expect("they are floats")[..]);
    let mut members = Vec::from_iter(sums.iter_mut().zip(floats).filter_map(|(sums, terms)| {
        let (table, position) = sums.table.clone()?;
        Some((table, Member { position, sums, terms }))
    }));
    members.sort_by_key(|(table, _)| Arc::as_ptr(table));
    for members in members.chunk_by_mut(|one, other| Arc::ptr_eq(&one.0, &other.0)) {
        let shared = members[0].0.clone();
        let (table, mut members) = (&mut *lock(&shared), Vec::from_iter(members.iter_mut().map(|(_, member)| member)));
        table.resize(groups);
        simd::vectorised(
            #[inline(always)]
            |simd| add_steps(simd, table, &mut members, &targets),
        );
    }
}

fn add_long_runs(sums: &mut [&mut GroupedSums], terms: &[&Column], groups: &[u32], starts: &[u32]) {
    // A `sum` and an `avg` often have the same terms.
    for (first, own) in terms.iter().enumerate().filter(|(at, own)| !terms[..*at].iter().any(|other| other.ptr_eq(own)))
    {
        let (floats, mut sum, mut condensed) = (own.floats().expect("they are floats"), RunSum::default(), Vec::new());
        for (group, rows) in runs(groups, starts) {
            simd::vectorised(
                #[inline(always)]
                |simd| sum.add(simd, &floats[rows], &mut condensed),
            );
            sum.finish(&mut condensed);
            for (sums, _) in sums.iter_mut().zip(terms).skip(first).filter(|(_, other)| other.ptr_eq(own)) {
                condensed.iter().for_each(|&term| sums.sums[group].add(term));
            }
            condensed.clear();
        }
    }
}

/// One of the sums that share a table, with its terms.
struct Member<'a> {
    position: usize,
    sums: &'a mut GroupedSums,
    terms: &'a [f64],
}

#[inline(always)]
fn add_steps(simd: Simd, table: &mut PartsTable, members: &mut [&mut Member], targets: &Targets) {
    let (rows, mut cuts) = (members[0].terms.len(), <[Cuts; MOST_SUMS]>::default());
    match *targets {
        Targets::Places(..) | Targets::Numbers(_) => {
            let mut widened = [0; STEP_ROWS];
            for own in (0..rows).step_by(STEP_ROWS).map(|first| first..rows.min(first + STEP_ROWS)) {
                if let Targets::Numbers(numbers) = targets {
                    with_ints!(numbers, |numbers| {
                        for (place, number) in widened.iter_mut().zip(&numbers[own.clone()]) {
                            *place = number.wide() as u32;
                        }
                    })
                }
                let places =
                    if let Targets::Places(places, _) = targets { &places[own.clone()] } else { &widened[..own.len()] };
                table.ask_for(places);
                for member in &mut *members {
                    member.cut::<false>(simd, &mut cuts[member.position], table, targets, own.clone());
                }
                table.scatter(simd, &cuts, places);
            }
        }
        Targets::Runs(groups, starts) => {
            let (ends, mut run) = (&starts[1..], 0);
            for first in (0..rows).step_by(Cuts::accumulated_rows(simd)) {
                let (end, mut last) = (rows.min(first + Cuts::accumulated_rows(simd)), run);
                while (ends[last] as usize) < end {
                    last += 1;
                }
                for member in &mut *members {
                    member.cut::<true>(simd, &mut cuts[0], table, targets, first..end);
                    table.add_runs(simd, (member.position, &cuts[0]), &groups[run..=last], &ends[run..], [first, end]);
                }
                run = last;
            }
        }
    }
}

impl Member<'_> {
    /// Cuts the terms of these rows, makes room for their parts, and takes what those leave out.
    #[inline(always)]
    fn cut<const ADDS_UP: bool>(
        &mut self,
        simd: Simd,
        cuts: &mut Cuts,
        table: &mut PartsTable,
        targets: &Targets,
        rows: Range<usize>,
    ) {
        let (terms, mut is_admitted) = (&self.terms[rows.clone()], false);
        loop {
            if let Some(waiting) = self.sums.waiting.as_mut().filter(|it| it.terms + terms.len() <= it.room) {
                let Fit { are_small, has_remainders } = match ADDS_UP {
                    true => cuts.accumulate(simd, waiting.cutter, terms),
                    false => cuts.cut(simd, waiting.cutter, terms),
                };
                if are_small || is_admitted {
                    waiting.terms += terms.len();
                    if has_remainders {
                        cuts.remainders(terms.len(), |row, remainder| {
                            waiting.remainders += 1;
                            self.sums.sums[targets.group(rows.start + row)].add(remainder)
                        });
                    }
                    return;
                }
            }
            is_admitted = self.admit(table, rows.clone());
            if !is_admitted {
                rows.zip(terms).for_each(|(row, &term)| self.sums.sums[targets.group(row)].add(term));
                return cuts.clear();
            }
        }
    }

    /// Makes sure of a grid with room for the terms of these rows, unless one is too large for any.
    #[inline(never)]
    fn admit(&mut self, table: &mut PartsTable, rows: Range<usize>) -> bool {
        let exponent = greatest_exponent(&self.terms[rows.clone()]) + SLACK_BITS;
        if let Some(waiting) = self.sums.waiting.as_mut().filter(|waiting| exponent <= waiting.exponent) {
            if waiting.terms + rows.len() <= waiting.room {
                return true;
            } else if waiting.remainders * TERMS_PER_REMAINDER < waiting.terms
                && table.are_below(self.position, SMALL_BITS)
            {
                (waiting.terms, waiting.remainders) = (0, 0);
                return true;
            }
        }
        let room = LEAST_ROOM.max(ROOM_PER_GROUP * self.sums.sums.len()).next_power_of_two();
        let waiting = |exponent: u64| {
            let grid = Grid::new(exponent, 62 - u64::from(room.ilog2()))?;
            Some(Waiting { grid, cutter: grid.cutter(exponent), exponent, room, terms: 0, remainders: 0 })
        };
        let Some(enough) = waiting(exponent) else { return false };
        self.sums.drain(table);
        // Each new grid costs a pass over all groups, so it looks ahead.
        self.sums.waiting = waiting(greatest_exponent(&self.terms[rows.start..]) + SLACK_BITS).or(Some(enough));
        true
    }
}

fn lock(table: &Mutex<PartsTable>) -> MutexGuard<'_, PartsTable> {
    table.lock().expect("a lane that has panicked is not used again")
}

/// Turns groups into places, such that neighbours never have the same.
fn spread(ids: &mut [u32]) {
    simd::vectorised(
        #[inline(always)]
        |_| {
            for (row, id) in ids.iter_mut().enumerate() {
                *id = *id * PLACES as u32 + row as u32 % PLACES as u32;
            }
        },
    );
}

impl Targets<'_> {
    fn group(&self, row: usize) -> usize {
        match self {
            Self::Runs(groups, starts) => groups[starts.partition_point(|&start| start as usize <= row) - 1] as usize,
            Self::Numbers(numbers) => numbers.get(row) as usize,
            Self::Places(positions, places) => positions[row] as usize >> places.ilog2(),
        }
    }
}

impl GroupedSums {
    /// The whole sums.
    pub fn settle(&mut self) -> &[FloatSum] {
        if let Some((table, _)) = self.table.clone() {
            self.drain(&mut lock(&table));
        }
        &self.sums
    }

    /// Takes the parts that wait in its table, and forgets their grid.
    fn drain(&mut self, table: &mut PartsTable) {
        let Some((Waiting { grid, .. }, (_, position))) = self.waiting.take().zip(self.table.as_ref()) else { return };
        table.drain(*position, &mut self.sums, |sum, total: Parts| {
            let rounded = total.map(|part| part >> ROUNDED_BITS << ROUNDED_BITS);
            if total.iter().all(|part| part.unsigned_abs() < 1 << f64::MANTISSA_DIGITS) {
                sum.add_pair(grid.values(total));
            } else {
                sum.add_pair(grid.values(rounded));
                sum.add_pair(grid.values(minus(total, rounded)));
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn sums_that_share_a_table_may_come_and_go() {
        let mut random = StdRng::seed_from_u64(2);
        for count in 1..=9 {
            let mut all = Vec::from_iter((0..count).map(|_| (GroupedSums::default(), vec![FloatSum::default(); 200])));
            for groups in [1, 3, 3, 64, 64, 65, 65, 200, 200, 200] {
                let (rows, run_rows) = (random.random_range(1..3000), [1, 1, 6, 700][random.random_range(0..4)]);
                let starts = Vec::from_iter((0..rows).step_by(run_rows).chain([rows]));
                let ids = starts[1..].iter().map(|_| random.random_range(0..groups)).collect();
                let grouping = match Vec::<u32>::into_iter(ids) {
                    ids if run_rows > 1 => Grouping::Runs { groups: ids.collect(), starts },
                    ids if rows % 2 == 0 => Grouping::Ids(ids.collect()),
                    ids => Grouping::Numbers(Ints::new(Vec::from_iter(ids.map(i64::from))).narrowed()),
                };
                let (mut present, mut columns) = (Vec::new(), Vec::new());
                for (sums, want) in &mut all {
                    sums.sums.resize_with(groups as usize, FloatSum::default);
                    if random.random_bool(0.8) {
                        let scale = [1.0, 1.0, 1.0, 1e-12, 1e9, f64::MAX][random.random_range(0..6)];
                        let terms = Vec::from_iter((0..rows).map(|_| (random.random::<f64>() - 0.3) * scale));
                        grouping.each(want, &terms, |sum, &term| sum.add(term));
                        present.push(sums);
                        columns.push(Column::from_floats(terms, None));
                    }
                }
                add_together(&grouping, &mut present, &Vec::from_iter(&columns));
            }
            for (sums, want) in &mut all {
                assert!(sums.settle().iter().map(FloatSum::round).eq(want.iter().map(FloatSum::round)), "{count} sums");
            }
        }
    }

    #[test]
    fn terms_of_any_size_in_any_grouping_lose_nothing() {
        let mut random = StdRng::seed_from_u64(1);
        for exponent in [0, 1, 40, 75, 76, 77, 89, 90, 91, 1023, 2023, 2024, 2029, 2030] {
            for (spread, signs) in [(0, 0), (0, 1), (30, 1), (2000, 1)] {
                let mut sums = GroupedSums::default();
                let mut added = Vec::new();
                // More than a grid has room for, in runs and scattered, while the groups become many.
                for (groups, run_rows) in
                    [(1, 40_000), (1, 40_000), (3, 1), (3, 300), (3, 1), (3, 1), (100, 5), (100, 1)]
                {
                    let mut term = |row: u64| {
                        let greatest: u64 = exponent - if row < 1024 { SLACK_BITS.min(exponent) } else { 0 };
                        let exponent = greatest - random.random_range(0..=spread.min(greatest));
                        let fraction = !(random.random::<u64>() >> random.random_range(0..64)) & ((1 << 52) - 1);
                        f64::from_bits(random.random_range(0..=signs) << 63 | exponent << 52 | fraction)
                    };
                    let terms = Vec::from_iter((0..1 << 15).map(&mut term));
                    let starts = Vec::from_iter((0..1 << 15).step_by(run_rows).chain([1 << 15]));
                    let ids = starts[1..].iter().map(|_| random.random_range(0..groups)).collect();
                    let grouping =
                        if run_rows == 1 { Grouping::Ids(ids) } else { Grouping::Runs { groups: ids, starts } };
                    added.extend(grouping.ids().iter().copied().zip(terms.clone()));
                    sums.sums.resize_with(groups as usize, FloatSum::default);
                    add_together(&grouping, &mut [&mut sums], &[&Column::from_floats(terms, None)]);
                }
                let mut differences = sums.settle().to_vec();
                added.into_iter().for_each(|(group, term)| differences[group as usize].remove(term));
                assert!(differences.iter().all(|it| it.round() == 0.0), "exponent {exponent}, spread {spread}");
            }
        }
        let grid = |term| Grid::new(greatest_exponent(&[1.0, term]), 46);
        assert!([f64::MAX, f64::INFINITY, -f64::NAN].into_iter().all(|term| grid(term).is_none()));
    }
}
