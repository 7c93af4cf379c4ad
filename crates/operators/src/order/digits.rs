//! Turns a column of any type into unsigned integers that sort as its rows should.

use std::cmp::Ordering;

use arrow::{
    array::{Array, ArrayRef, make_comparator},
    compute::{SortOptions, sort_to_indices},
    datatypes::DataType,
};
use baton_columns::{Column, Int, Ints, Kernels, Selection, Values, simd, with_ints};
use baton_functions::ordering::{canonical, fixed_ordinals};
use baton_plan::SortKey;

use crate::{Result, keys::KeyTable};

/// Texts that are longer on average are compared where they lie. A table of the distinct ones would copy them twice.
const LONG_TEXT_BYTES: usize = 256;

/// How one column is compared.
#[derive(Clone, Copy)]
pub(crate) struct Direction {
    pub descending: bool,
    pub nulls_first: bool,
    /// Whether -0.0 is less than 0.0. In SQL it is not, but a reader can tell them apart.
    pub splits_zeros: bool,
}

impl Direction {
    pub const ASCENDING: Self = Self { descending: false, nulls_first: false, splits_zeros: false };
    pub const BY_BITS: Self = Self { splits_zeros: true, ..Self::ASCENDING };

    pub fn of(key: &SortKey) -> Self {
        Self { descending: key.descending, nulls_first: key.nulls_first, splits_zeros: false }
    }
}

/// One number for each row, less than 2^`bits`.
pub(crate) struct Digits {
    pub values: Vec<u64>,
    pub bits: u32,
}

impl Digits {
    pub fn new(column: &Column, direction: Direction, kernels: Kernels) -> Result<Self> {
        let has_nulls = column.nulls().is_some();
        let ordinals = match fixed_ordinals(column, direction.splits_zeros).filter(|_| kernels == Kernels::Fast) {
            Some(ints) if !has_nulls || ints.max().abs_diff(ints.min()) < u64::MAX => ints,
            _ if kernels == Kernels::Fast && matches!(column.values(), Values::Text(_) | Values::Dictionary(..)) => {
                text_ranks(column)?
            }
            _ => ranks(&column.to_arrow()?, direction)?,
        };
        let span = ordinals.max().abs_diff(ordinals.min());
        let (flip, first) = if direction.descending { (-1, !ordinals.max()) } else { (0, ordinals.min()) };
        let first = first.wrapping_sub((has_nulls && direction.nulls_first).into());
        let digit = move |ordinal: i64| (ordinal ^ flip).wrapping_sub(first) as u64;
        let mut values: Vec<u64> = with_ints!(ordinals, |slots| simd::map(slots, move |slot| digit(slot.wide())));
        if let Some(nulls) = column.nulls() {
            let null = if direction.nulls_first { 0 } else { span + 1 };
            (!nulls.inner()).set_indices().for_each(|row| values[row] = null);
        }
        Ok(Self { values, bits: u64::BITS - (span + u64::from(has_nulls)).leading_zeros() })
    }

    /// Lets `less_significant` decide between equal values. Both must fit in 64 bits together.
    pub fn append(&mut self, less_significant: &Self) {
        for (value, low) in self.values.iter_mut().zip(&less_significant.values) {
            *value = *value << less_significant.bits | low;
        }
        self.bits += less_significant.bits;
    }
}

/// [`fixed_ordinals`], or the ranks of texts with a small dictionary, which mean nothing in another batch.
pub(crate) fn batch_ordinals(column: &Column, splits_zeros: bool) -> Option<Ints> {
    const ROWS_PER_TEXT: usize = 16;
    let Values::Dictionary(codes, dictionary) = column.values() else { return fixed_ordinals(column, splits_zeros) };
    let texts = Some(dictionary.values()).filter(|texts| (1..=codes.len() / ROWS_PER_TEXT).contains(&texts.len()))?;
    let ranks = ranks_by(texts.len(), |a, b| texts.value(a).cmp(texts.value(b)));
    let rows = Selection::from_ints(codes.clone(), column.nulls().cloned());
    Column::from_ints(DataType::Int32, ranks, None).take(&rows).ints().cloned()
}

/// Compares each distinct text only once, unless they are long.
fn text_ranks(column: &Column) -> Result<Ints> {
    if let Values::Text(texts) = column.values()
        && column.bytes() > LONG_TEXT_BYTES * column.rows()
    {
        return Ok(ranks_by(texts.len(), |a, b| texts.value(a).cmp(texts.value(b))));
    }
    let (table, ids) = KeyTable::of(std::slice::from_ref(column), column.rows(), Kernels::Fast)?;
    let Some(texts) = table.into_keys()?[0].text() else { unreachable!("the keys of a text column are texts") };
    let mut rank_of = vec![0; texts.len()];
    for (rank, &id) in sort_to_indices(&texts, None, None)?.values().iter().enumerate() {
        rank_of[id as usize] = rank as i32;
    }
    Ok(Ints::new(ids.iter().map(|&id| rank_of[id as usize]).collect::<Vec<_>>()))
}

/// For each row, how many distinct values are less. Inside a list, NULLs come last.
fn ranks(array: &ArrayRef, direction: Direction) -> Result<Ints> {
    let comparator = |array: &ArrayRef| make_comparator(array, array, SortOptions::default().nulls_last());
    let (by_value, by_bits) = (comparator(&canonical(array))?, comparator(array)?);
    Ok(ranks_by(array.len(), |a, b| match by_value(a, b) {
        Ordering::Equal if direction.splits_zeros => by_bits(a, b),
        order => order,
    }))
}

fn ranks_by(rows: usize, compare: impl Fn(usize, usize) -> Ordering) -> Ints {
    let mut order: Vec<usize> = (0..rows).collect();
    order.sort_unstable_by(|&a, &b| compare(a, b));
    let mut ranks = vec![0i32; rows];
    for pair in order.windows(2) {
        ranks[pair[1]] = ranks[pair[0]] + i32::from(compare(pair[0], pair[1]).is_ne());
    }
    Ints::new(ranks)
}
