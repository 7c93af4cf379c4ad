//! A key of integers as one word, for rows that are all at hand, so that the bounds of each column are known.

use arrow::{buffer::NullBuffer, datatypes::DataType};
use baton_columns::{Batch, Column, Int, Ints, is_stored_as_ints, simd, with_ints};

use super::Id;

/// Where each column is in the word.
pub(crate) struct Words {
    fields: Vec<Field>,
}

/// A value is written as its distance from the least, and NULL as one more than the greatest distance.
struct Field {
    data_type: DataType,
    least: i64,
    greatest: i64,
    has_nulls: bool,
    shift: u32,
    bits: u32,
}

impl Words {
    /// For the first `width` columns of these batches, if they are integers and fit.
    pub fn of(batches: &[Batch], width: usize) -> Option<Self> {
        let (mut fields, mut shift) = (Vec::new(), 0);
        for at in 0..width {
            let columns = || batches.iter().map(|batch| batch.column(at));
            let data_type = columns().next().map(Column::data_type).filter(|of| is_stored_as_ints(of))?.clone();
            let least = columns().map(|column| ints(column).min()).min()?;
            let greatest = columns().map(|column| ints(column).max()).max()?;
            let has_nulls = columns().any(|column| column.nulls().is_some());
            let bits = u64::BITS - greatest.abs_diff(least).checked_add(has_nulls.into())?.leading_zeros();
            fields.push(Field { data_type, least, greatest, has_nulls, shift, bits });
            shift += bits;
        }
        (shift < u64::BITS).then_some(Self { fields })
    }

    /// How many bits a word has.
    pub fn bits(&self) -> u32 {
        self.fields.iter().map(|field| field.bits).sum()
    }

    /// The word of each row, as a column.
    pub fn pack(&self, key: &[Column], rows: usize) -> Column {
        Column::from_ints(DataType::Int64, Ints::bounded(self.words(key, rows), 0, i64::MAX), None)
    }

    /// The word of each row.
    pub fn words(&self, key: &[Column], rows: usize) -> Vec<i64> {
        let mut words = vec![0i64; rows];
        for (&Field { least, greatest, shift, bits, .. }, column) in self.fields.iter().zip(key) {
            with_ints!(ints(column), |values| simd::vectorised(
                #[inline(always)]
                |_| words.iter_mut().zip(values).for_each(|(word, value)| *word |= (value.wide() - least) << shift)
            ));
            if let Some(nulls) = column.nulls() {
                let (others, null) = (!(mask(bits) << shift), (greatest - least + 1) << shift);
                (!nulls.inner()).set_indices().for_each(|row| words[row] = words[row] & others | null);
            }
        }
        words
    }

    /// The key that each word stands for.
    pub fn unpack(&self, words: &[i64]) -> Vec<Column> {
        let column = |field: &Field| {
            let Field { least, greatest, shift, bits, .. } = *field;
            let distance = move |word: i64| word >> shift & mask(bits);
            let value = move |word: i64| least + distance(word).min(greatest - least);
            let values = match i32::try_from(least).and(i32::try_from(greatest)) {
                Ok(_) => Ints::bounded(simd::map(words, move |word| value(word) as i32), least, greatest),
                Err(_) => Ints::bounded(simd::map(words, value), least, greatest),
            };
            let valid = field.has_nulls.then(|| simd::bits(words, move |word| distance(word) <= greatest - least));
            Column::from_ints(field.data_type.clone(), values, valid.map(NullBuffer::new))
        };
        self.fields.iter().map(column).collect()
    }
}

#[inline(always)]
fn mask(bits: u32) -> i64 {
    ((1u64 << bits) - 1) as i64
}

fn ints(column: &Column) -> &Ints {
    column.ints().expect("a word is made of integers")
}

/// The id of each word, and the word of each id. They should be few enough for the cache.
///
/// A hash table would branch on whether a word is new, and on each collision, and the processor would often guess wrong.
/// Here every row writes its number at its hash, and then reads who has won. The rows that lost to another word try again.
pub(crate) fn number_words(words: &[i64]) -> (Vec<Id>, Vec<i64>) {
    if words.is_sorted() {
        return number_runs(words);
    }
    let mut firsts = vec![0u32; words.len()];
    let mut winners = vec![0u32; (4 * words.len()).next_power_of_two()];
    let (mut rows, mut waiting) = (Vec::from_iter(0..words.len() as u32), words.to_vec());
    let mut factor = 0x9e37_79b9_7f4a_7c15u64;
    while !rows.is_empty() {
        let shift = u64::BITS - (4 * rows.len()).next_power_of_two().ilog2();
        let homes = simd::map(&waiting, move |word| {
            let mixed = (word as u64).wrapping_mul(factor);
            ((mixed ^ mixed >> 32).wrapping_mul(factor) >> shift) as u32
        });
        homes.iter().zip(&rows).rev().for_each(|(&home, &row)| winners[home as usize] = row);
        let mut losers = 0;
        for (at, &home) in homes.iter().enumerate() {
            let (row, word, winner) = (rows[at], waiting[at], winners[home as usize]);
            firsts[row as usize] = winner;
            (rows[losers], waiting[losers]) = (row, word);
            losers += usize::from(words[winner as usize] != word);
        }
        rows.truncate(losers);
        waiting.truncate(losers);
        factor = factor.wrapping_mul(0xd6e8_feb8_6659_fd93);
    }
    let (mut ids, mut distinct, mut count) = (vec![0; words.len()], vec![0; words.len()], 0);
    for (row, (&first, &word)) in firsts.iter().zip(words).enumerate() {
        (ids[row], distinct[count]) = (count as Id, word);
        ids[row] = ids[first as usize];
        count += usize::from(first as usize == row);
    }
    distinct.truncate(count);
    (ids, distinct)
}

fn number_runs(words: &[i64]) -> (Vec<Id>, Vec<i64>) {
    let (mut ids, mut distinct) = (vec![0; words.len()], words.to_vec());
    let mut latest = 0;
    for (id, two) in ids.iter_mut().skip(1).zip(words.windows(2)) {
        latest += usize::from(two[0] != two[1]);
        (*id, distinct[latest]) = (latest as Id, two[1]);
    }
    distinct.truncate(latest + 1);
    (ids, distinct)
}
