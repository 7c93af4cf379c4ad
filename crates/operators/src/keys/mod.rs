//! Gives each distinct key a small number, its id. Groups, joins, partitions and carried tables all start here.
//!
//! Each column of a key is numbered by itself, in the way that suits its type. The ids of two columns are then packed
//! into one integer, which is numbered in turn. So there is one fast table, for integers, and any key ends up in it.
//! An integer in a later column can often be packed as it is.

mod bytes;
mod codes;
mod column;
mod ints;
mod looked_up;
mod pairs;
mod runs;
mod seconds;
mod set;
mod shared;
mod sorting;
#[cfg(test)]
mod tests;
mod text;
mod words;

use arrow::datatypes::DataType;
use baton_columns::{Column, Kernels, Selection};
use baton_sandbox::ensure_memory;

pub(crate) use self::{
    codes::{Codes, possible_values},
    column::ColumnIds,
    runs::run_starts,
    set::KeySet,
    shared::SharedDictionary,
    sorting::PackedKeys,
    words::{Words, number_words},
};
use self::{looked_up::LookedUpIds, pairs::PairIds, seconds::Seconds};
use crate::Result;

/// Ids count from zero, in the order in which keys are first seen.
pub(crate) type Id = u32;

/// The answer for a key that is not there.
pub(crate) const MISSING: Id = Id::MAX;

/// A hash table of more slots than this has left the fast caches, so it is kept fuller.
const CACHED_SLOTS: usize = 1 << 15;
/// A row's slot is fetched this many rows before it is needed.
const READ_AHEAD_ROWS: usize = 16;
/// Rows are looked up so many at a time, so that their slots are still in the cache for a second look.
const STEP_ROWS: usize = 256;

#[inline(always)]
pub(crate) fn read_ahead<T>(slot: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch has no effect on memory, and every x86-64 processor has the instruction.
    unsafe {
        std::arch::x86_64::_mm_prefetch(std::ptr::from_ref(slot).cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = slot;
}

#[inline(always)]
fn next_id(count: usize) -> Id {
    assert!(count < i32::MAX as usize, "one lane has fewer than 2^31 keys");
    count as Id
}

/// The distinct keys so far. NULL is a value, all NaNs are one, and so are the two zeros.
pub(crate) struct KeyTable {
    first: Option<ColumnIds>,
    /// `others[i]` numbers the key's first `i + 2` columns.
    others: Vec<(Seconds, PairIds)>,
    /// Only the fast kernels have it.
    looked_up: Option<Box<LookedUpIds>>,
}

impl KeyTable {
    /// A table for keys of these types. With no column there is one key, which is there from the start.
    pub fn new<'a>(types: impl IntoIterator<Item = &'a DataType>, kernels: Kernels) -> Self {
        let mut types = types.into_iter();
        let first = types.next().map(|data_type| ColumnIds::new(data_type, kernels));
        let others = types.map(|data_type| (Seconds::new(data_type, kernels), PairIds::default())).collect();
        Self { first, others, looked_up: (kernels == Kernels::Fast).then(Box::default) }
    }

    /// A table of these keys, and the id of each row.
    pub fn of(key: &[Column], rows: usize, kernels: Kernels) -> Result<(Self, Vec<Id>)> {
        let mut table = Self::new(key.iter().map(Column::data_type), kernels);
        let ids = table.insert(key, rows)?;
        Ok((table, ids))
    }

    pub fn len(&self) -> usize {
        self.others.last().map(|(_, pairs)| pairs.len()).or(self.first.as_ref().map(ColumnIds::len)).unwrap_or(1)
    }

    /// Whether the keys have come in the order of their first column, so that only the latest are ever looked at.
    pub fn is_in_order(&self) -> bool {
        let Some(first) = &self.first else { return true };
        // The ids of values that are nearly all new ascend too, in whatever order those come.
        let has_runs = |(_, pairs): &(Seconds, PairIds)| pairs.is_in_order() && 2 * first.len() <= pairs.len();
        first.is_in_order() || self.others.last().is_some_and(has_runs)
    }

    /// How many columns a key has.
    fn width(&self) -> usize {
        usize::from(self.first.is_some()) + self.others.len()
    }

    /// Prepares for about this many keys in all, so that the table need not grow step by step.
    pub fn expect(&mut self, keys: usize) {
        match self.others.last_mut() {
            Some((_, pairs)) => pairs.expect(keys),
            None => self.first.iter_mut().for_each(|column| column.expect(keys)),
        }
    }

    /// The id of each row's key. New keys are added.
    pub fn insert(&mut self, key: &[Column], rows: usize) -> Result<Vec<Id>> {
        let Some(first) = self.first.as_mut().filter(|_| rows > 0) else { return Ok(vec![0; rows]) };
        let insert = |start: &[Column]| extend(first.insert(&start[0])?, &mut self.others, &start[1..]);
        let known = self.looked_up.as_mut().map_or(Ok(None), |looked_up| looked_up.insert(key, insert))?;
        let (width, ids) = match known {
            Some(known) => known,
            None => (1, first.insert(&key[0])?),
        };
        extend(ids, &mut self.others[width - 1..], &key[width..])
    }

    /// Must be called between the last insertion and [`Self::find`].
    pub fn prepare_to_find(&mut self) {
        self.first.iter_mut().for_each(ColumnIds::prepare_to_find);
        for (seconds, pairs) in &mut self.others {
            seconds.prepare_to_find();
            pairs.prepare_to_find(seconds.count());
        }
    }

    /// The id of each row's key, or [`MISSING`]. Unless `nulls_match`, a key with a NULL in it is always missing.
    pub fn find(&self, key: &[Column], rows: usize, nulls_match: bool) -> Result<Vec<Id>> {
        let Some(first) = self.first.as_ref().filter(|_| rows > 0) else { return Ok(vec![0; rows]) };
        let mut ids = first.find(&key[0], nulls_match)?;
        for ((seconds, pairs), column) in self.others.iter().zip(&key[1..]) {
            pairs.find(&mut ids, &seconds.find(column, nulls_match)?);
        }
        Ok(ids)
    }

    /// The keys, in the order of their ids.
    pub fn into_keys(self) -> Result<Vec<Column>> {
        let mut keys = self.first.iter().map(ColumnIds::values).collect::<Result<Vec<_>>>()?;
        for (seconds, pairs) in self.others {
            let (firsts, halves) = pairs.into_halves();
            let firsts = Selection::new(firsts);
            keys.iter_mut().for_each(|key| *key = key.take(&firsts));
            keys.push(seconds.values(halves)?);
        }
        Ok(keys)
    }
}

/// From the ids of a key's first columns, those with the next `columns` too. `tables` starts with the first of those.
fn extend(mut ids: Vec<Id>, tables: &mut [(Seconds, PairIds)], columns: &[Column]) -> Result<Vec<Id>> {
    for ((seconds, pairs), column) in tables.iter_mut().zip(columns) {
        // A key may have many columns, and a whole table comes at once.
        ensure_memory(ids.len() * size_of::<i64>());
        if seconds.is_outgrown_by(column) {
            let (mut firsts, known) = std::mem::take(pairs).into_halves();
            pairs.insert(&mut firsts, &seconds.renumber(known)?, seconds.count());
        }
        pairs.insert(&mut ids, &seconds.insert(column)?, seconds.count());
    }
    Ok(ids)
}

/// The selection, without NULLs, of which all columns of `key` are takes that nobody has read yet.
fn shared_selection(key: &[Column]) -> Option<&Selection> {
    let (_, selection) = key.first()?.as_unread_take()?;
    let is_shared = |column: &Column| column.as_unread_take().is_some_and(|(_, other)| other.ptr_eq(selection));
    (selection.nulls().is_none() && key.iter().all(is_shared)).then_some(selection)
}

/// The rows that brought a new key, given their ids and how many keys there were before.
pub(crate) fn first_rows(ids: &[Id], known: usize) -> Vec<u32> {
    let (mut rows, mut count) = (vec![0; ids.len()], 0);
    for (&id, row) in ids.iter().zip(0..) {
        rows[count] = row;
        count += usize::from(id as usize == known + count);
    }
    rows.truncate(count);
    rows
}
