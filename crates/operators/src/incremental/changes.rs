//! Which keys of a join's table have other rows than they had in another version, and which rows have such a key.
//!
//! All of this may take something for changed that is not, but never the reverse.

use std::sync::Arc;

use arrow::{buffer::BooleanBuffer, compute::kernels::cmp::distinct};
use baton_columns::{
    Batch, Column, Int, Ints, Kernels, Selection, Values,
    simd::{self, Side},
    with_ints,
};

use super::spec::Lookup;
use crate::{
    Result,
    join::{Found, Index},
    keys::MISSING,
};

/// A key of one integer gets a bit for each value of its range, if those are at most so many for each row of the table.
const MOST_BITS_PER_ROW: u64 = 256;
const FEW_BITS: u64 = 1 << 16;

pub(super) enum Changes {
    None,
    /// A boolean for each value from the least on, and then one that is false.
    Bits {
        least: i64,
        bits: Column,
    },
    Keys(Box<Index>),
    /// Any row may find something else.
    All,
}

impl Changes {
    pub fn between(old: &Arc<Index>, new: &Arc<Index>, lookup: &Lookup) -> Result<Self> {
        let Some((_, key)) = &lookup.key else {
            let [old, new] = [old, new].map(|index| index.rows.project(&lookup.read));
            return Ok(if old.rows() == new.rows() && !differing(&old, &new).has_true() {
                Self::None
            } else {
                Self::All
            });
        };
        let Some(keys) = changed_keys(old, new, key, &lookup.read)? else { return Ok(Self::All) };
        if keys.rows() == 0 {
            return Ok(Self::None);
        }
        let most_bits = (MOST_BITS_PER_ROW * new.rows.rows() as u64).clamp(FEW_BITS, 1 << 30);
        if let [key] = keys.columns()
            && let Some(ints) = key.ints().filter(|_| key.nulls().is_none())
            && ints.max().abs_diff(ints.min()) < most_bits
        {
            let (least, count) = (ints.min(), ints.max().abs_diff(ints.min()) as usize + 2);
            let mut words = vec![0u64; count.div_ceil(64)];
            with_ints!(ints, |keys| for key in keys {
                let place = key.wide().abs_diff(least) as usize;
                words[place / 64] |= 1 << (place % 64);
            });
            return Ok(Self::Bits {
                least,
                bits: Column::from_bools(BooleanBuffer::new(words.into(), 0, count), None),
            });
        }
        Ok(Self::Keys(Index::build(&keys, keys.columns(), Kernels::Fast)?.into()))
    }

    /// The rows whose `key` is among them.
    pub fn rows_with(&self, key: &Batch) -> Result<BooleanBuffer> {
        Ok(match self {
            Self::None => BooleanBuffer::new_unset(key.rows()),
            Self::All => BooleanBuffer::new_set(key.rows()),
            Self::Bits { least, bits } => {
                let (least, last) = (*least, bits.rows() as u64 - 1);
                let place = move |key: i64| (key.wrapping_sub(least) as u64).min(last) as i32;
                let keys = key.column(0).ints().expect("both sides of a key have one type");
                let places = with_ints!(keys, |keys| simd::map(keys, move |key| place(key.wide())));
                bits.take(&Selection::from_ints(Ints::bounded(places, 0, last as i64), None)).true_rows()
            }
            Self::Keys(index) => {
                match index.find(key.columns(), key.rows(), true, Kernels::Fast, |own| Ok(own.columns().to_vec()))? {
                    Found::One(..) => BooleanBuffer::new_set(key.rows()),
                    Found::Ids(ids) => simd::bits(&ids, |id| id != MISSING),
                }
            }
        })
    }
}

/// The keys that have come or gone, or whose rows differ in the columns that are `read`. `None` if that is hard to tell.
fn changed_keys(old: &Index, new: &Index, key: &[usize], read: &[usize]) -> Result<Option<Batch>> {
    let keys = [old, new].map(|index| index.rows.project(key));
    let [old_values, new_values] = [old, new].map(|index| index.rows.project(read));
    let common = old.rows.rows().min(new.rows.rows());
    let front = |rows: &Batch| rows.slice(0, common);
    // Fixed keys, and those of a carried table, keep their places.
    let changed = if !differing(&front(&keys[0]), &front(&keys[1])).has_true() {
        let [gone, come] = keys.each_ref().map(|keys| keys.slice(common, keys.rows() - common));
        vec![gone, come, front(&keys[1]).filter(&differing(&front(&old_values), &front(&new_values)))]
    } else if read.is_empty() || (old.keys.is_unique() && new.keys.is_unique()) {
        let find = |index: &Index, keys: &Batch| index.keys.find(keys.columns(), keys.rows(), true);
        let (in_new, in_old) = (find(new, &keys[0])?, find(old, &keys[1])?);
        let before = Selection::new(simd::map(&in_old, |id| if id == MISSING { 0 } else { id }));
        let is_other = &simd::bits(&in_old, |id| id == MISSING) | &differing(&old_values.take(&before), &new_values);
        vec![keys[0].filter(&simd::bits(&in_new, |id| id == MISSING)), keys[1].filter(&is_other)]
    } else {
        return Ok(None);
    };
    let changed = Vec::from_iter(changed.into_iter().filter(|keys| keys.rows() > 0));
    Ok(Some(if changed.is_empty() { keys[0].slice(0, 0) } else { Batch::concat(&changed) }))
}

/// The rows in which two batches of one size differ, to the last bit.
pub(super) fn differing(old: &Batch, new: &Batch) -> BooleanBuffer {
    let pairs = old.columns().iter().zip(new.columns()).filter(|(old, new)| !old.ptr_eq(new) && old.rows() > 0);
    let any = pairs.map(|(old, new)| differing_values(old, new)).reduce(|one, other| &one | &other);
    any.unwrap_or_else(|| BooleanBuffer::new_unset(old.rows()))
}

/// The same for two columns. It may name rows that are equal, if their type has no quick comparison.
pub fn differing_values(old: &Column, new: &Column) -> BooleanBuffer {
    fn unequal<T: Copy + PartialEq>(old: &[T], new: &[T]) -> BooleanBuffer {
        simd::zip_bits(Side::Slots(old), Side::Slots(new), old.len(), |old, new| old != new)
    }
    let slots = match (old.values(), new.values()) {
        (Values::Int(old), Values::Int(new)) => {
            match i32::try_from(old.min().min(new.min())).and(i32::try_from(old.max().max(new.max()))) {
                Ok(_) => unequal(&old.to_buffer::<i32>(), &new.to_buffer::<i32>()),
                Err(_) => unequal(&old.to_buffer::<i64>(), &new.to_buffer::<i64>()),
            }
        }
        (Values::Float(old), Values::Float(new)) => unequal::<i64>(old.inner().typed_data(), new.inner().typed_data()),
        (Values::Bool(old), Values::Bool(new)) => old ^ new,
        _ => {
            let arrays = old.to_arrow().ok().zip(new.to_arrow().ok());
            let compared = arrays.and_then(|(old, new)| distinct(&old, &new).ok());
            return compared.map_or_else(|| BooleanBuffer::new_set(old.rows()), |it| it.values().clone());
        }
    };
    if old.nulls().is_none() && new.nulls().is_none() {
        return slots;
    }
    let valid = |of: &Column| of.nulls().map_or_else(|| BooleanBuffer::new_set(of.rows()), |it| it.inner().clone());
    &(&slots & &valid(old)) | &(&valid(old) ^ &valid(new))
}
