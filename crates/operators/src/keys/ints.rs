//! Numbers integers in the order in which they are first seen.

use baton_columns::simd;
use baton_sandbox::ensure_memory;

use super::{CACHED_SLOTS, Id, MISSING, READ_AHEAD_ROWS, STEP_ROWS, next_id, read_ahead};

/// An array indexed by the value is used while it has at most this many places, or this many for each value.
const DIRECT_PLACES: u64 = 1 << 14;
const DIRECT_PLACES_PER_VALUE: u64 = 24;

/// The distinct integers so far. While they come in ascending order it needs no table. After that it moves between a
/// direct array and a hash table as their spread changes.
#[derive(Default)]
pub(super) struct IntIds {
    /// The value of each id.
    values: Vec<i64>,
    /// An id that no value finds.
    blank: Option<Id>,
    /// The id of `base + i`. Empty while `slots` is in use.
    direct: Vec<Id>,
    base: i64,
    /// Whether nearly all values of the last batch were known.
    finds_few_new: bool,
    /// Open addressing with linear probing; the length is a power of two.
    slots: Vec<Slot>,
    /// How many values fit in `slots`.
    room: usize,
    /// How many values there will probably be.
    expected: usize,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Slot {
    value: i64,
    id: Id,
}

/// Whether so many values, so far apart, are best found in an array.
pub(super) fn is_dense(span: u64, values: usize) -> bool {
    span < DIRECT_PLACES.max(DIRECT_PLACES_PER_VALUE * values as u64)
}

/// Two rounds, because the values of one shard, and pairs of ids, are far from random.
#[inline(always)]
fn home(value: i64, slots: usize) -> usize {
    let mixed = (value as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32) as usize & (slots - 1)
}

/// The slot that holds `value`, or else the empty one in which it belongs.
#[inline(always)]
fn probe(slots: &[Slot], value: i64) -> usize {
    let mut at = home(value, slots.len());
    while { slots[at].value } != value && slots[at].id != MISSING {
        at = (at + 1) & (slots.len() - 1);
    }
    at
}

impl IntIds {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn values(&self) -> &[i64] {
        &self.values
    }

    /// Prepares for about this many values in all, so that the table need not grow step by step.
    pub fn expect(&mut self, values: usize) {
        self.values.reserve(values.saturating_sub(self.values.len()));
        self.expected = values;
    }

    /// An id that no value finds, for NULL.
    pub fn insert_blank(&mut self) -> Id {
        self.values.push(0);
        *self.blank.insert(next_id(self.values.len() - 1))
    }

    /// Writes the id of each value, or [`MISSING`].
    pub fn find<T: Copy>(&self, values: &[T], widen: impl Fn(T) -> i64 + Copy, ids: &mut [Id]) {
        assert!(
            !self.has_no_table() || self.values.len() == usize::from(self.blank.is_some()),
            "the table is prepared"
        );
        if self.slots.is_empty() {
            for (id, &value) in ids.iter_mut().zip(values) {
                *id = self.direct.get(widen(value).wrapping_sub(self.base) as usize).copied().unwrap_or(MISSING);
            }
            return;
        }
        for (values, ids) in values.chunks(STEP_ROWS).zip(ids.chunks_mut(STEP_ROWS)) {
            let is_settled = |slot: Slot, value| ({ slot.value } == value) | (slot.id == MISSING);
            for &row in &self.try_homes(values, widen, ids, is_settled) {
                ids[row as usize] = self.slots[probe(&self.slots, widen(values[row as usize]))].id;
            }
        }
    }

    /// Writes the id at each value's home, and gives the rows for which that does not settle it. With no branch to guess,
    /// the processor waits for many slots at once.
    #[inline(always)]
    fn try_homes<T: Copy>(
        &self,
        values: &[T],
        widen: impl Fn(T) -> i64 + Copy,
        ids: &mut [Id],
        is_settled: impl Fn(Slot, i64) -> bool,
    ) -> Vec<u32> {
        let (slots, places) = (self.slots.as_slice(), self.slots.len());
        let mut rows = simd::map(values, move |value| home(widen(value), places) as u32);
        simd::ask_for_all(slots, rows.iter().map(|&home| home as usize));
        let mut count = 0;
        for (row, (id, &value)) in ids.iter_mut().zip(values).enumerate() {
            let slot = slots[rows[row] as usize];
            *id = slot.id;
            rows[count] = row as u32;
            count += usize::from(!is_settled(slot, widen(value)));
        }
        rows.truncate(count);
        rows
    }

    /// Writes the id of each value, and gives new values the next ids.
    pub fn insert<T: Copy>(&mut self, values: &[T], widen: impl Fn(T) -> i64 + Copy, ids: &mut [Id]) {
        if self.has_no_table() && self.insert_ascending(values, widen, ids) {
            return;
        }
        let (mut done, mut bounds) = (0, None);
        loop {
            done += if self.slots.is_empty() {
                self.insert_direct(&values[done..], widen, &mut ids[done..])
            } else {
                self.insert_hashed(&values[done..], widen, &mut ids[done..])
            };
            if done == values.len() {
                return;
            }
            let rest = values[done..].iter().map(|&value| widen(value));
            let widest = |(low, high): (i64, i64), value: i64| (low.min(value), high.max(value));
            self.grow(*bounds.get_or_insert_with(|| rest.fold((i64::MAX, i64::MIN), widest)), values.len() - done);
        }
    }

    /// Must be called between the last insertion and [`Self::find`].
    pub fn prepare_to_find(&mut self) {
        if self.has_no_table() && self.values.len() > usize::from(self.blank.is_some()) {
            self.grow((i64::MAX, i64::MIN), 0);
        }
    }

    pub fn has_no_table(&self) -> bool {
        self.direct.is_empty() && self.slots.is_empty()
    }

    /// Succeeds if no value is less than one before it, so that each is either the latest or new.
    fn insert_ascending<T: Copy>(&mut self, values: &[T], widen: impl Fn(T) -> i64, ids: &mut [Id]) -> bool {
        let Some(first) = values.first().map(|&value| widen(value)) else { return true };
        let latest = self.values.last().copied();
        if self.blank.is_some() || latest > Some(first) || !values.is_sorted_by_key(|&value| widen(value)) {
            return false;
        }
        if latest != Some(first) {
            self.values.push(first);
        }
        let (latest_id, mut count, mut previous) = (self.values.len() - 1, 0, first);
        let mut fresh = vec![0; values.len() + 1];
        next_id(latest_id + values.len());
        for (id, &value) in ids.iter_mut().zip(values) {
            fresh[count] = widen(value);
            count += usize::from(std::mem::replace(&mut previous, widen(value)) != widen(value));
            *id = (latest_id + count) as Id;
        }
        self.values.extend_from_slice(&fresh[..count]);
        true
    }

    /// Stops at the first value that has no place, and returns how many it has done.
    fn insert_direct<T: Copy>(&mut self, values: &[T], widen: impl Fn(T) -> i64, ids: &mut [Id]) -> usize {
        let known = self.values.len();
        let done = if self.finds_few_new {
            self.insert_seldom(values, widen, ids)
        } else {
            self.insert_often(values, widen, ids)
        };
        self.finds_few_new = (self.values.len() - known) * 32 < done;
        done
    }

    /// Has no branch on whether a value is new, which the processor could not guess.
    fn insert_often<T: Copy>(&mut self, values: &[T], widen: impl Fn(T) -> i64, ids: &mut [Id]) -> usize {
        let (direct, base, known) = (self.direct.as_mut_slice(), self.base, self.values.len());
        let mut fresh = vec![0; values.len().min(direct.len()) + 1];
        let (mut count, mut done) = (0, 0);
        next_id(known + fresh.len());
        for (id, &value) in ids.iter_mut().zip(values) {
            let Some(place) = direct.get_mut(widen(value).wrapping_sub(base) as usize) else { break };
            *id = (*place).min((known + count) as Id);
            fresh[count] = widen(value);
            count += usize::from(std::mem::replace(place, *id) == MISSING);
            done += 1;
        }
        self.values.extend_from_slice(&fresh[..count]);
        done
    }

    fn insert_seldom<T: Copy>(&mut self, values: &[T], widen: impl Fn(T) -> i64, ids: &mut [Id]) -> usize {
        let (direct, base) = (self.direct.as_mut_slice(), self.base);
        for (row, (id, &value)) in ids.iter_mut().zip(values).enumerate() {
            let Some(place) = direct.get_mut(widen(value).wrapping_sub(base) as usize) else { return row };
            if *place == MISSING {
                *place = push(&mut self.values, widen(value));
            }
            *id = *place;
        }
        values.len()
    }

    /// Stops when the table is full, and returns how many it has done.
    fn insert_hashed<T: Copy>(&mut self, values: &[T], widen: impl Fn(T) -> i64 + Copy, ids: &mut [Id]) -> usize {
        for (step, (values, ids)) in values.chunks(STEP_ROWS).zip(ids.chunks_mut(STEP_ROWS)).enumerate() {
            let is_settled = |slot: Slot, value| ({ slot.value } == value) & (slot.id != MISSING);
            for row in self.try_homes(values, widen, ids, is_settled) {
                let value = widen(values[row as usize]);
                let at = probe(&self.slots, value);
                if self.slots[at].id == MISSING {
                    if self.values.len() >= self.room {
                        return step * STEP_ROWS + row as usize;
                    }
                    self.slots[at] = Slot { value, id: push(&mut self.values, value) };
                }
                ids[row as usize] = self.slots[at].id;
            }
        }
        values.len()
    }

    /// Makes room for more: `rows` values are waiting, all within `bounds`.
    fn grow(&mut self, bounds: (i64, i64), rows: usize) {
        let blank = self.blank;
        let known = self.values.iter().copied().zip(0..).filter(|&(_, id)| Some(id) != blank);
        let (low, high) = known.clone().fold(bounds, |(low, high), (value, _)| (low.min(value), high.max(value)));
        let span = high.abs_diff(low);
        if is_dense(span, self.expected.max(self.values.len() + rows)) {
            // Values that keep rising, or falling, must not cost a new array in each batch. Nor must the few that lie
            // just beyond a first batch in no order.
            let margin = match () {
                () if rows == 0 => 0,
                () if self.values.is_empty() => span as i64 / 64,
                () => span as i64 / 2,
            };
            ensure_memory(span as usize * size_of::<Id>());
            if !self.direct.is_empty() && low >= self.base {
                return self.direct.resize(high.saturating_add(margin).abs_diff(self.base) as usize + 1, MISSING);
            }
            self.base = low.saturating_sub(margin);
            self.slots = Vec::new();
            self.direct = vec![MISSING; high.saturating_add(margin).abs_diff(self.base) as usize + 1];
            known.for_each(|(value, id)| self.direct[value.abs_diff(self.base) as usize] = id);
            return;
        }
        // The more rows are waiting, the larger the step, because each step moves every value.
        let room = (8 * self.values.len()).max(256).min(self.values.len() + rows).max(self.expected);
        self.room = room.max(self.values.len() + rows.min(1)).next_power_of_two();
        let slots = if 4 * self.room <= CACHED_SLOTS { 4 * self.room } else { 2 * self.room };
        self.direct = Vec::new();
        ensure_memory(slots * size_of::<Slot>());
        self.slots = vec![Slot { value: 0, id: MISSING }; slots];
        for (value, id) in known {
            if let Some(&later) = self.values.get(id as usize + READ_AHEAD_ROWS) {
                read_ahead(&self.slots[home(later, slots)]);
            }
            let at = probe(&self.slots, value);
            self.slots[at] = Slot { value, id };
        }
    }
}

#[inline(always)]
fn push(values: &mut Vec<i64>, value: i64) -> Id {
    values.push(value);
    next_id(values.len() - 1)
}
