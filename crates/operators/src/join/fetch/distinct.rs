//! The distinct keys of a window. Each is asked for once, so a hot key costs no more than a rare one.
//!
//! A window is larger than the caches. So integer keys are first dealt into buckets by their leading bits, and each
//! bucket is then sorted in the cache. Nothing is ever written at a random place to undo that: to find a row's key
//! again, the deal is repeated.

use baton_columns::{Batch, Column, Int, Ints, Kernels, Selection, with_ints};

use crate::{
    Result,
    keys::{Id, KeyTable, MISSING, read_ahead},
    order::radix,
};

/// A bucket has at least about so many rows, and there are at most so many buckets.
const BUCKET_ROWS: usize = 2048;
const MOST_BUCKETS: usize = 512;

/// For each row of a window, in order, the position of its key among the distinct ones.
pub(super) struct KeyIds {
    /// Bucket by bucket, and within each in the order of the rows.
    ids: Vec<Id>,
    /// How the rows were dealt. Without it there is one bucket, which has the rows with a NULL key too.
    deal: Option<Deal>,
    /// For each bucket, the position in `ids` of its next row.
    next: Vec<u32>,
}

/// A key's bucket is its distance from `min`, without its `low_bits`.
#[derive(Clone, Copy)]
struct Deal {
    min: i64,
    low_bits: u32,
}

impl KeyIds {
    /// For any key: the distinct ones, in no particular order.
    pub fn hashed(key: &Batch, kernels: Kernels) -> Result<(Batch, Self)> {
        let (table, ids) = KeyTable::of(key.columns(), key.rows(), kernels)?;
        let mut rows = vec![0; table.len()];
        ids.iter().zip(0..).for_each(|(&id, row)| rows[id as usize] = row);
        Ok((key.take(&Selection::new(rows)).materialise(), Self { ids, deal: None, next: vec![0] }))
    }

    /// For a key that is one integer and comes in these pieces: the distinct ones, ascending and without NULL.
    pub fn sorted(pieces: &[&Column]) -> (Batch, Self) {
        let bounds = pieces.iter().map(|piece| ints_of(piece)).map(|ints| (ints.min(), ints.max()));
        let (min, max) = bounds.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).expect("a window has rows");
        let rows: usize = pieces.iter().map(|piece| piece.rows()).sum();
        let bucket_bits = (rows / BUCKET_ROWS).clamp(2, MOST_BUCKETS).ilog2();
        let low_bits = (u64::BITS - max.abs_diff(min).leading_zeros()).saturating_sub(bucket_bits);
        let deal = Deal { min, low_bits };
        let (keys, ids) = match i32::try_from(min).and(i32::try_from(max)) {
            _ if low_bits > u32::BITS => Self::compared(pieces, rows),
            Ok(_) => Self::dealt::<i32>(pieces, deal, 1 << bucket_bits, max),
            Err(_) => Self::dealt::<i64>(pieces, deal, 1 << bucket_bits, max),
        };
        let count = keys.len();
        (Batch::new(vec![Column::from_ints(pieces[0].data_type().clone(), keys, None)], count), ids)
    }

    /// Replaces each id by the entry at that position.
    pub fn translate(&mut self, table: &[Id]) {
        self.ids.iter_mut().for_each(|id| *id = table.get(*id as usize).copied().unwrap_or(MISSING));
    }

    /// The ids of the window's next rows, which have this key. Those that cannot match may have [`MISSING`].
    pub fn take(&mut self, key: &Batch) -> Vec<Id> {
        let Self { ids, deal, next } = self;
        let Some(deal) = *deal else {
            let first = next[0] as usize;
            next[0] += key.rows() as u32;
            return ids[first..first + key.rows()].to_vec();
        };
        let mut taken = vec![MISSING; key.rows()];
        let (ids, next, slots) = (&ids[..], &mut next[..], &mut taken[..]);
        for_each_valid(key.column(0), move |row, key| slots[row] = ids[advance(&mut next[deal.bucket(key)], ids)]);
        taken
    }

    fn dealt<T: Int>(pieces: &[&Column], deal: Deal, buckets: usize, max: i64) -> (Ints, Self) {
        let mut starts = vec![0; buckets];
        for piece in pieces {
            let counts = &mut starts[..];
            for_each_valid(piece, move |_, key| counts[deal.bucket(key)] += 1);
        }
        let rows = starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start)) as usize;
        // Each entry is first the low bits of a row's key, and then its id.
        let (mut entries, mut ends) = (vec![0; rows], starts.clone());
        for piece in pieces {
            let (entries, ends) = (&mut entries[..], &mut ends[..]);
            for_each_valid(piece, move |_, key| entries[advance(&mut ends[deal.bucket(key)], entries)] = deal.low(key));
        }
        let (mut keys, mut words, mut spare) = (Vec::with_capacity(rows), Vec::new(), Vec::new());
        for (bucket, (&start, &end)) in starts.iter().zip(&ends).enumerate() {
            let entries = &mut entries[start as usize..end as usize];
            words.clear();
            words.extend(entries.iter().zip(0..).map(|(&low, at): (_, u64)| u64::from(low) << 32 | at));
            radix::sort(&mut words, &mut spare, 32, deal.low_bits);
            let (first, mut previous) = (deal.min.wrapping_add((bucket as i64) << deal.low_bits), u64::MAX);
            // Memory is touched only as far as there are distinct keys, and just before it is needed.
            let mut count = keys.len();
            keys.resize(count + words.len(), T::wrap(0));
            let slots = &mut keys[..];
            for &word in &words {
                count += usize::from(std::mem::replace(&mut previous, word >> 32) != word >> 32);
                slots[count - 1] = T::wrap(first + (word >> 32) as i64);
                entries[word as u32 as usize] = count as Id - 1;
            }
            keys.truncate(count);
        }
        (Ints::bounded(keys, deal.min, max), Self { ids: entries, deal: Some(deal), next: starts })
    }

    /// For keys that are too far apart to be dealt.
    fn compared(pieces: &[&Column], rows: usize) -> (Ints, Self) {
        let (mut pairs, mut first) = (Vec::with_capacity(rows), 0);
        for piece in pieces {
            for_each_valid(piece, |row, key| pairs.push((key, first + row)));
            first += piece.rows();
        }
        pairs.sort_unstable_by_key(|(key, _)| *key);
        let (mut keys, mut ids) = (Vec::new(), vec![MISSING; rows]);
        for equal in pairs.chunk_by(|a, b| a.0 == b.0) {
            equal.iter().for_each(|&(_, row)| ids[row] = keys.len() as Id);
            keys.push(equal[0].0);
        }
        (Ints::new(keys), Self { ids, deal: None, next: vec![0] })
    }
}

impl Deal {
    #[inline(always)]
    fn bucket(self, key: i64) -> usize {
        (key.wrapping_sub(self.min) as u64 >> self.low_bits) as usize
    }

    #[inline(always)]
    fn low(self, key: i64) -> u32 {
        (key.wrapping_sub(self.min) as u64 & ((1 << self.low_bits) - 1)) as u32
    }
}

pub(super) fn ints_of(key: &Column) -> &Ints {
    key.ints().expect("a sorted key is stored as integers")
}

/// The next position of a bucket in `entries`. There are more buckets than the processor can follow by itself, so the
/// line after that is prefetched.
#[inline(always)]
fn advance(position: &mut u32, entries: &[u32]) -> usize {
    let next = std::mem::replace(position, *position + 1) as usize;
    entries.get(next + 16).into_iter().for_each(read_ahead);
    next
}

/// Visits each row whose key is not NULL.
#[inline(always)]
fn for_each_valid(key: &Column, mut visit: impl FnMut(usize, i64)) {
    with_ints!(ints_of(key), |slots| match key.nulls() {
        None => slots.iter().enumerate().for_each(|(row, slot)| visit(row, slot.wide())),
        Some(nulls) => nulls.valid_indices().for_each(|row| visit(row, slots[row].wide())),
    });
}
