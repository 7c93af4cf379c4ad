//! Finds the rows of a block that go left at each split, with one search for each row and feature.

use std::array::from_fn;

use crate::{
    Forest, Split, Test,
    predict::{NONE, Rows},
};

/// All splits on one feature.
#[derive(Clone, Default)]
pub(crate) struct Splits {
    /// Those that any of them names, ascending.
    thresholds: Vec<f64>,
    codes: Vec<u32>,
    /// The position of each in the forest, and those of its threshold or its codes here.
    own: Vec<(usize, Vec<u32>)>,
}

impl Splits {
    pub fn by_feature(forest: &Forest) -> Vec<Self> {
        let mut all = vec![Self::default(); forest.features.len()];
        let threshold = |bits: &u64| Some(f64::from_bits(*bits)).filter(|it| !it.is_nan());
        for Split { feature, test, .. } in &forest.splits {
            match test {
                Test::AtMost(bits) => all[*feature as usize].thresholds.extend(threshold(bits)),
                Test::Among(codes) => all[*feature as usize].codes.extend(codes),
            }
        }
        for Self { thresholds, codes, .. } in &mut all {
            thresholds.sort_unstable_by(f64::total_cmp);
            thresholds.dedup();
            codes.sort_unstable();
            codes.dedup();
        }
        for (position, split) in forest.splits.iter().enumerate() {
            let Self { thresholds, codes, own } = &mut all[split.feature as usize];
            let places = match &split.test {
                Test::AtMost(bits) => Vec::from_iter(threshold(bits).map(|most| place(thresholds, most) as u32)),
                Test::Among(named) => named.iter().map(|&code| place(codes, code) as u32).collect(),
            };
            own.push((position, places));
        }
        all
    }

    /// Fills in the `lefts` of its splits. `sets` is only room to work in.
    pub fn find_lefts(&self, splits: &[Split], values: &[f64], sets: &mut Vec<Rows>, lefts: &mut [Rows]) {
        sets.clear();
        sets.resize(self.codes.len() + self.thresholds.len() + 1, NONE);
        let ((with_code, at_most), mut nans, mut zeros) = (sets.split_at_mut(self.codes.len()), NONE, NONE);
        for (row, &value) in values.iter().enumerate() {
            let (word, bit) = (row / 64, row % 64);
            nans[word] |= u64::from(value.is_nan()) << bit;
            zeros[word] |= u64::from(value == 0.0) << bit;
            at_most[place(&self.thresholds, value)][word] |= 1 << bit;
            if let Ok(place) = self.codes.binary_search(&(value as u32)) {
                with_code[place][word] |= u64::from(value > -1.0) << bit;
            }
        }
        for place in 1..at_most.len() {
            at_most[place] = either(at_most[place], at_most[place - 1]);
        }
        for (position, places) in &self.own {
            let Split { test, takes_missing, is_zero_missing, .. } = &splits[*position];
            let sets = if let Test::AtMost(_) = test { &*at_most } else { &*with_code };
            let holds = places.iter().map(|&place| sets[place as usize]).fold(NONE, either);
            let missing = either(nans, if *is_zero_missing { zeros } else { NONE });
            let taken = if *takes_missing { u64::MAX } else { 0 };
            lefts[*position] = from_fn(|word| holds[word] & !missing[word] | taken & missing[word]);
        }
    }
}

/// How many of `all` are below the value.
fn place<T: PartialOrd>(all: &[T], value: T) -> usize {
    all.partition_point(|it| *it < value)
}

fn either(one: Rows, other: Rows) -> Rows {
    from_fn(|word| one[word] | other[word])
}
