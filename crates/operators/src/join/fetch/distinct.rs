//! The distinct keys of a window. Each is asked for once, so a hot key costs no more than a rare one.

use baton_columns::{Batch, Column, Int, Ints, Kernels, Selection, with_ints};

use crate::{
    Result,
    keys::{Id, KeyTable, MISSING},
    order::radix,
};

pub(super) struct Distinct {
    pub keys: Batch,
    /// For each row, the position of its key in `keys`; or [`MISSING`] if it cannot match.
    pub ids: Vec<Id>,
}

impl Distinct {
    /// For any key, in no particular order.
    pub fn hashed(key: &Batch, kernels: Kernels) -> Result<Self> {
        let (table, ids) = KeyTable::of(key.columns(), key.rows(), kernels)?;
        let mut rows = vec![0; table.len()];
        ids.iter().zip(0..).for_each(|(&id, row)| rows[id as usize] = row);
        Ok(Self { keys: key.take(&Selection::new(rows)).materialise(), ids })
    }

    /// For a key that is one integer and comes in these pieces: ascending, and without NULL.
    pub fn sorted(pieces: &[Batch]) -> Self {
        let bounds = pieces.iter().map(|piece| ints_of(piece.column(0))).map(|ints| (ints.min(), ints.max()));
        let (min, max) = bounds.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).expect("a window has rows");
        let rows: usize = pieces.iter().map(Batch::rows).sum();
        let (key_bits, row_bits) = (bits_of(max.abs_diff(min)), bits_of(rows as u64));
        let (keys, ids) = if key_bits + row_bits <= u64::BITS {
            let mut words = valid_rows(pieces, rows, |key, row| key.abs_diff(min) << row_bits | u64::from(row));
            radix::sort(&mut words, &mut Vec::new(), row_bits, key_bits);
            let parts =
                |word: u64| (min.wrapping_add_unsigned(word >> row_bits), (word & ((1 << row_bits) - 1)) as u32);
            number(words.into_iter().map(parts), rows)
        } else {
            let mut pairs = valid_rows(pieces, rows, |key, row| (key, row));
            pairs.sort_unstable();
            number(pairs.into_iter(), rows)
        };
        let (count, data_type) = (keys.len(), pieces[0].column(0).data_type().clone());
        Self { keys: Batch::new(vec![Column::from_ints(data_type, Ints::bounded(keys, min, max), None)], count), ids }
    }
}

pub(super) fn ints_of(key: &Column) -> &Ints {
    key.ints().expect("a sorted key is stored as integers")
}

fn bits_of(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// An item for each key that is not NULL, made of it and its row.
fn valid_rows<T>(pieces: &[Batch], rows: usize, item: impl Fn(i64, u32) -> T) -> Vec<T> {
    let (mut items, mut first) = (Vec::with_capacity(rows), 0);
    for key in pieces.iter().map(|piece| piece.column(0)) {
        with_ints!(ints_of(key), |slots| {
            let at = |row: usize| item(slots[row].wide(), first + row as u32);
            match key.nulls() {
                None => items.extend((0..slots.len()).map(at)),
                Some(nulls) => items.extend(nulls.valid_indices().map(at)),
            }
        });
        first += key.rows() as u32;
    }
    items
}

/// Numbers ascending keys, each of which comes with its row. Gives each key once, and the number for each row.
fn number(sorted: impl ExactSizeIterator<Item = (i64, u32)>, rows: usize) -> (Vec<i64>, Vec<Id>) {
    let (mut keys, mut ids) = (vec![0; sorted.len()], vec![MISSING; rows]);
    let (mut count, mut previous) = (0, None);
    for (key, row) in sorted {
        count += usize::from(previous.replace(key) != Some(key));
        (keys[count - 1], ids[row as usize]) = (key, count as Id - 1);
    }
    keys.truncate(count);
    (keys, ids)
}
