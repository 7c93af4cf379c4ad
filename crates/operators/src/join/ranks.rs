//! A key that is one integer, and has many of the values of a range, as the ids in one shard do. Two bits for each value
//! of the range tell which are there, and how many come before. That stays in the cache where a table of ids would not.

use baton_columns::{Column, Int, is_stored_as_ints, simd, with_ints};

use crate::keys::{Id, MISSING};

/// For a smaller range, an array of ids is in the cache too, and quicker.
const LEAST_SPAN: u64 = 1 << 16;
/// With this many values in the range for each row, it is as large as a hash table.
const MOST_SPAN_PER_ROW: u64 = 128;

/// The id of a key is the number of lesser keys.
pub(crate) struct Ranks {
    least: i64,
    /// For each 32 values: a bit for each, and above those the number of keys before them. The last has no bit set.
    words: Vec<u64>,
}

impl Ranks {
    /// If the key is such. It may repeat.
    pub fn of(key: &Column) -> Option<Self> {
        let ints = key.ints().filter(|_| key.nulls().is_none() && is_stored_as_ints(key.data_type()))?;
        let (least, span) = (ints.min(), ints.max().abs_diff(ints.min()));
        if !(LEAST_SPAN..MOST_SPAN_PER_ROW * key.rows() as u64).contains(&span) {
            return None;
        }
        let mut words = vec![0u64; span as usize / 32 + 2];
        with_ints!(ints, |keys| for key in keys {
            let place = key.wide().abs_diff(least) as usize;
            words[place / 32] |= 1 << (place % 32);
        });
        simd::vectorised(
            #[inline(always)]
            |_| {
                let mut before = 0;
                for word in &mut words {
                    (*word, before) = (*word | before << 32, before + u64::from(word.count_ones()));
                }
            },
        );
        Some(Self { least, words })
    }

    pub fn count(&self) -> usize {
        (self.words[self.words.len() - 1] >> 32) as usize
    }

    /// The id of each row's key, or [`MISSING`].
    pub fn find(&self, key: &Column) -> Vec<Id> {
        let (least, words) = (self.least, self.words.as_slice());
        let last = words.len().checked_sub(1).expect("there is a last word");
        let id = move |key: i64| {
            let place = key.wrapping_sub(least) as u64;
            let (word, bit) = (words[((place / 32) as usize).min(last)], 1u32 << (place % 32));
            let rank = (word >> 32) as Id + (word as u32 & (bit - 1)).count_ones();
            if word as u32 & bit == 0 { MISSING } else { rank }
        };
        let keys = key.ints().expect("both sides of a key have one type");
        let mut ids = with_ints!(keys, |keys| simd::map(keys, move |key| id(key.wide())));
        key.nulls().iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| ids[row] = MISSING));
        ids
    }
}
