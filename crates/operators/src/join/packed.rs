//! A large table of numbers with a dense integer key, as one word for each key.
//!
//! An ordinary look-up gathers each column by itself, and in a table that outgrows the caches each of those is a miss.
//! Here a row costs one miss, and its columns are cut out of the word. The words are written straight from the table's
//! batches, and take less memory than an index, which copies them.

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_columns::{Batch, Column, Int, Ints, is_stored_as_ints, simd, with_ints};

/// A smaller table stays in the caches.
const LEAST_ROWS: usize = 1 << 17;
/// The keys' range may have so many values for each row.
const MOST_KEYS_PER_ROW: u64 = 2;
/// Set in the word of each key that has a row.
const IS_PRESENT: i64 = 1;

pub(crate) struct PackedRows {
    least_key: i64,
    /// By the key's distance from the least. One more is at the end, for all keys outside the range. They are as narrow as
    /// the columns allow, so that more of them are in the caches.
    words: Ints,
    /// One for each column but the key.
    fields: Vec<Option<Field>>,
}

/// Where a column is in a word.
struct Field {
    data_type: DataType,
    min: i64,
    max: i64,
    /// The lowest bit of the value's distance from `min`.
    shift: u32,
    /// The bit that says whether it is valid, if any row is NULL.
    valid_bit: Option<u32>,
}

impl PackedRows {
    /// The rows of `batches` by their column `key`, if that is unique and dense, and if two or more other columns, which
    /// are all that they have, fit a word.
    pub fn of(batches: &[Batch], key: usize) -> Option<Self> {
        let (rows, width) = (batches.iter().map(Batch::rows).sum::<usize>(), batches.first()?.columns().len());
        let is_number = |it: &Column| is_stored_as_ints(it.data_type()) || it.data_type() == &DataType::Boolean;
        (rows >= LEAST_ROWS && width > 2 && batches[0].columns().iter().all(is_number)).then_some(())?;
        let keys = Field::of(batches, key, &mut 0).filter(|keys| is_stored_as_ints(&keys.data_type))?;
        let span = keys.max.abs_diff(keys.min);
        (keys.valid_bit.is_none() && span < (MOST_KEYS_PER_ROW * rows as u64).min(i32::MAX as u64)).then_some(())?;
        let mut used_bits = 1;
        let field = |at| if at == key { Some(None) } else { Field::of(batches, at, &mut used_bits).map(Some) };
        let fields = (0..width).map(field).collect::<Option<Vec<_>>>()?;

        let words = match used_bits {
            ..8 => Self::words::<i8>,
            8..16 => Self::words::<i16>,
            16..32 => Self::words::<i32>,
            _ => Self::words::<i64>,
        };
        Some(Self { least_key: keys.min, words: words(batches, (key, &keys), &fields)?, fields })
    }

    /// Gives `None` if a key is repeated.
    fn words<T: Int>(batches: &[Batch], (key, keys): (usize, &Field), fields: &[Option<Field>]) -> Option<Ints> {
        let (mut words, mut earlier) = (vec![T::wrap(0); keys.max.abs_diff(keys.min) as usize + 2], 0);
        for batch in batches {
            let mut packed = vec![IS_PRESENT; batch.rows()];
            for (field, column) in fields.iter().zip(batch.columns()) {
                field.iter().for_each(|field| field.pack(column, &mut packed));
            }
            with_ints!(batch.column(key).ints()?, |slots| for (slot, word) in slots.iter().zip(packed) {
                earlier |= std::mem::replace(&mut words[(slot.wide() - keys.min) as usize], T::wrap(word)).wide();
            });
            (earlier == 0).then_some(())?;
        }
        Some(Ints::bounded(words, 0, i64::MAX))
    }

    /// Which rows of `key` have a match, and the matches beside them. The others get NULL.
    pub fn find(&self, key: &Column) -> (BooleanBuffer, Batch) {
        let (keys, least) = (key.ints().expect("both sides of a key have one type"), self.least_key);
        let found = with_ints!(self.words, |words| {
            let last = words.len() as u64 - 1;
            let place = move |key: i64| (key.wrapping_sub(least) as u64).min(last) as u32;
            let places = with_ints!(keys, |keys| simd::map(keys, move |key| place(key.wide())));
            Vec::from_iter(simd::asking_ahead(words, &places).map(|place| words[place].wide()))
        });
        let present = NullBuffer::new(simd::bits(&found, |word| word & IS_PRESENT != 0));
        let matched = NullBuffer::union(Some(&present), key.nulls()).unwrap_or(present);
        let column = |field: &Option<Field>| match field {
            Some(field) => field.unpack(&found, &matched),
            None => Column::from_ints(key.data_type().clone(), keys.clone(), Some(matched.clone())),
        };
        let rows = Batch::new(self.fields.iter().map(column).collect(), key.rows());
        (matched.into_inner(), rows)
    }
}

impl Field {
    /// Takes its bits after the `used_bits`, if there are enough.
    fn of(batches: &[Batch], position: usize, used_bits: &mut u32) -> Option<Self> {
        let columns = || batches.iter().map(|batch| batch.column(position));
        let bounds = columns().map(|column| column.ints().map_or((0, 1), |ints| (ints.min(), ints.max())));
        let (min, max) = bounds.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))?;
        let valid_bit = columns().any(|column| column.nulls().is_some()).then_some(*used_bits);
        let shift = *used_bits + u32::from(valid_bit.is_some());
        *used_bits = shift + u64::BITS - max.abs_diff(min).leading_zeros();
        let data_type = batches[0].column(position).data_type().clone();
        (*used_bits < u64::BITS).then_some(Self { data_type, min, max, shift, valid_bit })
    }

    fn pack(&self, column: &Column, words: &mut [i64]) {
        let set = |words: &mut [i64], rows: &BooleanBuffer, bit: u32| {
            rows.set_indices().for_each(|row| words[row] |= 1 << bit);
        };
        match (column.ints(), column.bools()) {
            (Some(ints), _) => with_ints!(ints, |slots| {
                words.iter_mut().zip(slots).for_each(|(word, slot)| *word |= (slot.wide() - self.min) << self.shift);
            }),
            (None, bools) => set(words, bools.expect("it is a number"), self.shift),
        }
        match (self.valid_bit, column.nulls()) {
            (Some(bit), Some(valid)) => set(words, valid.inner(), bit),
            (Some(bit), None) => words.iter_mut().for_each(|word| *word |= 1 << bit),
            (None, _) => {}
        }
    }

    fn unpack(&self, words: &[i64], matched: &NullBuffer) -> Column {
        let Self { min, max, shift, .. } = *self;
        let valid = self.valid_bit.map(|bit| NullBuffer::new(simd::bits(words, move |word| word >> bit & 1 != 0)));
        let nulls = NullBuffer::union(Some(matched), valid.as_ref());
        if self.data_type == DataType::Boolean {
            return Column::from_bools(simd::bits(words, move |word| word >> shift & 1 != 0), nulls);
        }
        let mask = u64::MAX.unbounded_shr(max.abs_diff(min).leading_zeros()) as i64;
        Column::from_ints(
            self.data_type.clone(),
            Ints::of_each(words, min, max, move |word| min + (word >> shift & mask)),
            nulls,
        )
    }
}
