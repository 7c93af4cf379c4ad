//! Several columns of integers in one, for a table that is read at random.
//!
//! To take a row from a table that is larger than the caches costs a cache miss for each column. Most integers need far
//! fewer than 64 bits, so several can share a word, and a row then costs one miss.

use arrow::datatypes::DataType;

use crate::{
    Batch, Column, Int, Ints,
    column::{Width, is_stored_as_ints, with_width},
    simd, with_ints,
};

/// A word's sign bit is left alone.
const WORD_BITS: u32 = 63;

/// How the columns of some rows were packed.
pub struct RowPacking(Vec<Place>);

/// Where a column is in the packed rows.
enum Place {
    /// At this position, as it was.
    Own(usize),
    Shared(Field),
}

/// Some bits of a column of words. They hold each value's distance from the least.
struct Field {
    word: usize,
    shift: u32,
    min: i64,
    max: i64,
    data_type: DataType,
}

impl RowPacking {
    /// The rows of all `pieces` in one batch, in which integers without NULLs share columns. There is at least one piece.
    pub fn pack(pieces: &[Batch]) -> (Self, Batch) {
        let of_column = |at: usize| pieces.iter().map(move |piece| piece.column(at));
        let count = pieces[0].columns().len();
        let mut bounds: Vec<_> = (0..count).map(|at| bounds(of_column(at))).collect();
        if bounds.iter().flatten().count() < 2 {
            bounds.fill(None);
        }
        let (mut places, mut columns, mut words) = (Vec::new(), Vec::new(), Vec::<(usize, u32)>::new());
        for (at, bounds) in bounds.into_iter().enumerate() {
            let Some((min, max)) = bounds else {
                places.push(Place::Own(columns.len()));
                columns.push(Some(Column::concat(&Vec::from_iter(of_column(at).cloned()))));
                continue;
            };
            let roomy = words.iter().position(|(_, used)| used + bits(min, max) <= WORD_BITS).unwrap_or_else(|| {
                words.push((columns.len(), 0));
                columns.push(None);
                words.len() - 1
            });
            let (word, shift) = words[roomy];
            words[roomy].1 += bits(min, max);
            places.push(Place::Shared(Field {
                word,
                shift,
                min,
                max,
                data_type: pieces[0].column(at).data_type().clone(),
            }));
        }
        let packing = Self(places);
        for (word, used) in words {
            columns[word] = Some(packing.words(pieces, word, i64::MAX >> (WORD_BITS - used)));
        }
        (packing, Batch::new(columns.into_iter().flatten().collect(), pieces.iter().map(Batch::rows).sum()))
    }

    /// The columns as they were, of any rows that have been taken from the packed ones.
    pub fn unpack(&self, packed: &Batch) -> Batch {
        let column = |place: &Place| match place {
            Place::Own(at) => packed.column(*at).clone(),
            Place::Shared(field) => field.read(packed.column(field.word)),
        };
        Batch::new(self.0.iter().map(column).collect(), packed.rows())
    }

    /// One column of words, none of which is over `most`.
    fn words(&self, pieces: &[Batch], word: usize, most: i64) -> Column {
        let ints = with_width!(Width::holding(0, most), |T| {
            let mut all = Vec::<T>::with_capacity(pieces.iter().map(Batch::rows).sum());
            for piece in pieces.iter().filter(|piece| piece.rows() > 0) {
                let mut words = vec![0; piece.rows()];
                for (place, column) in self.0.iter().zip(piece.columns()) {
                    if let Place::Shared(field) = place
                        && field.word == word
                    {
                        field.write(column, &mut words);
                    }
                }
                simd::extend(&mut all, &words, T::wrap);
            }
            Ints::bounded(all, 0, most)
        });
        Column::from_ints(DataType::Int64, ints, None)
    }
}

impl Field {
    fn write(&self, column: &Column, words: &mut [i64]) {
        let (min, shift) = (self.min, self.shift);
        with_ints!(column.ints().expect("only integers are packed"), |slots| simd::vectorised(
            #[inline(always)]
            |_| words.iter_mut().zip(slots).for_each(|(word, slot)| *word |= (slot.wide() - min) << shift)
        ));
    }

    fn read(&self, words: &Column) -> Column {
        let Self { shift, min, max, .. } = *self;
        let (mask, span) = (i64::MAX >> (WORD_BITS - bits(min, max)), max - min);
        // The word under a NULL may be anything, and the slot under one must still be within the bounds.
        let value = move |word: i64| min + (word >> shift & mask).min(span);
        let ints = with_width!(Width::holding(min, max), |T| {
            let slots = with_ints!(words.ints().expect("words are integers"), |words| {
                simd::map(words, move |word| T::wrap(value(word.wide())))
            });
            Ints::bounded(slots, min, max)
        });
        Column::from_ints(self.data_type.clone(), ints, words.nulls().cloned())
    }
}

/// The bounds of a column that comes in pieces, if it can share a word.
fn bounds<'a>(pieces: impl Iterator<Item = &'a Column>) -> Option<(i64, i64)> {
    let mut bounds = None;
    for piece in pieces.filter(|piece| piece.rows() > 0) {
        let ints = (is_stored_as_ints(piece.data_type()) && piece.nulls().is_none()).then(|| piece.ints())??;
        let (min, max) = bounds.unwrap_or((i64::MAX, i64::MIN));
        bounds = Some((min.min(ints.min()), max.max(ints.max())));
    }
    bounds.filter(|&(min, max)| bits(min, max) < WORD_BITS)
}

fn bits(min: i64, max: i64) -> u32 {
    u64::BITS - max.abs_diff(min).leading_zeros()
}
