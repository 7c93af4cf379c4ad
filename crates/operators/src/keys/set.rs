//! The distinct keys so far, for a reader that wants no ids. One bit for each possible key is then often enough.

use arrow::datatypes::DataType;
use baton_columns::{Column, Kernels};

use super::{Id, KeyTable, first_rows, pairs::PairIds, seconds::Seconds};
use crate::Result;

/// Bits are used while there are at most so many, or so many for each key: about what a hash table would take.
const FEW_BITS: usize = 1 << 20;
const BITS_PER_KEY: usize = 256;

/// Keys are equal as in a [`KeyTable`].
pub(crate) struct KeySet {
    /// All columns but the last.
    firsts: KeyTable,
    seconds: Seconds,
    pairs: Pairs,
    len: usize,
    expected: usize,
    /// So many keys may be counted on, to judge whether bits will do.
    expected_in_bits: usize,
}

enum Pairs {
    /// A bit for each `first << second_bits | second`.
    Bits {
        words: Vec<u64>,
        second_bits: u32,
    },
    Ids(PairIds),
}

impl KeySet {
    /// A set for about `expected` keys of these types, of which there is at least one. They may be known to be
    /// dense.
    pub fn new(types: &[DataType], expected: usize, is_dense: bool) -> Self {
        let (last, others) = types.split_last().expect("a key has a column");
        let (firsts, seconds) = (KeyTable::new(others, Kernels::Fast), Seconds::new(last, Kernels::Fast));
        Self {
            firsts,
            seconds,
            pairs: Pairs::none(),
            len: 0,
            expected,
            expected_in_bits: if is_dense { expected } else { 0 },
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether its keys have come in no order, and bits would not spare it a table with about as many entries.
    pub fn is_scattered(&self) -> bool {
        let is_sparse = matches!(&self.pairs, Pairs::Ids(pairs) if !pairs.is_in_order()) && !self.is_dense();
        is_sparse || (2 * self.firsts.len() > self.len && !self.firsts.is_in_order())
    }

    /// Whether bits would do for its keys, though they may not have seemed to at first.
    pub fn is_dense(&self) -> bool {
        self.suits_bits(self.len)
    }

    fn suits_bits(&self, keys: usize) -> bool {
        self.firsts.len() * self.seconds.count().next_power_of_two() <= FEW_BITS.max(BITS_PER_KEY * keys)
    }

    /// The bytes of its bits, if it keeps bits; and how many values it has in tables.
    pub fn size(&self) -> (usize, usize) {
        let in_tables = self.firsts.len() * self.firsts.width() + self.seconds.numbered();
        match &self.pairs {
            Pairs::Bits { words, .. } => (8 * words.capacity(), in_tables),
            Pairs::Ids(pairs) => (0, in_tables + pairs.len()),
        }
    }

    /// Adds each row's key, and gives the rows that brought a new one.
    pub fn insert(&mut self, key: &[Column], rows: usize) -> Result<Vec<u32>> {
        let (last, others) = key.split_last().expect("a key has a column");
        if self.seconds.is_outgrown_by(last) {
            let (firsts, seconds) = self.pairs.take_halves();
            let seconds = self.seconds.renumber(seconds)?;
            self.add(firsts, &seconds, 0);
        }
        let (firsts, seconds) = (self.firsts.insert(others, rows)?, self.seconds.insert(last)?);
        let new = self.add(firsts, &seconds, rows);
        self.len += new.len();
        Ok(new)
    }

    /// `coming` is how many keys may soon be new.
    fn add(&mut self, firsts: Vec<Id>, seconds: &[Id], coming: usize) -> Vec<u32> {
        let (count, bits) = (self.seconds.count(), self.seconds.count().next_power_of_two().ilog2());
        if let Pairs::Bits { second_bits, .. } = self.pairs {
            let is_dense = self.suits_bits(self.expected_in_bits.max(self.len + coming));
            if !is_dense || bits != second_bits {
                let (known_firsts, known_seconds) = self.pairs.take_halves();
                self.pairs = match is_dense {
                    true => Pairs::Bits { words: Vec::new(), second_bits: bits },
                    false => Pairs::Ids(PairIds::expecting(self.expected)),
                };
                self.pairs.add(known_firsts, &known_seconds, self.firsts.len(), count);
            }
        }
        self.pairs.add(firsts, seconds, self.firsts.len(), count)
    }
}

impl Pairs {
    fn none() -> Self {
        Self::Bits { words: Vec::new(), second_bits: 0 }
    }

    /// Gives the positions of the pairs that are new.
    fn add(&mut self, mut firsts: Vec<Id>, seconds: &[Id], first_count: usize, second_count: usize) -> Vec<u32> {
        let (words, second_bits) = match self {
            Self::Bits { words, second_bits } => (words, *second_bits),
            Self::Ids(pairs) => {
                let known = pairs.len();
                pairs.insert(&mut firsts, seconds, second_count);
                return first_rows(&firsts, known);
            }
        };
        words.resize((first_count << second_bits).div_ceil(64), 0);
        // There is no branch on whether a pair is new, which the processor could not guess.
        let (words, mut new, mut count) = (words.as_mut_slice(), vec![0; firsts.len()], 0);
        for ((&first, &second), row) in firsts.iter().zip(seconds).zip(0..) {
            let place = (first as usize) << second_bits | second as usize;
            let (word, bit) = (&mut words[place / 64], 1 << (place % 64));
            new[count] = row;
            count += usize::from(*word & bit == 0);
            *word |= bit;
        }
        new.truncate(count);
        new
    }

    /// Empties it.
    fn take_halves(&mut self) -> (Vec<Id>, Vec<Id>) {
        match std::mem::replace(self, Self::none()) {
            Self::Ids(pairs) => pairs.into_halves(),
            Self::Bits { words, second_bits } => {
                let (bits, mask) = (64 * words.len(), (1 << second_bits) - 1);
                let bits = arrow::buffer::BooleanBuffer::new(words.into(), 0, bits);
                bits.set_indices().map(|place| ((place >> second_bits) as Id, (place & mask) as Id)).unzip()
            }
        }
    }
}
