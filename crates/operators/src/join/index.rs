//! Finds the rows of a join's right side by their key.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use baton_columns::{Batch, Column, Int, Ints, Kernels, Selection, simd, with_ints};

use crate::{
    Result,
    keys::{Codes, Id, KeyTable, MISSING},
    order::Buckets,
};

/// A table's rows, and the way to them.
pub(crate) struct Index {
    /// In the order of their keys' ids, so that the rows of one key are neighbours.
    pub rows: Batch,
    pub keys: Arc<Keys>,
    /// The rows in the order of [`Consecutive::order`].
    by_key: Option<Batch>,
}

/// The part of an index that depends on the key columns alone.
pub(crate) struct Keys {
    pub table: KeyTable,
    /// Where the rows of each id start; `None` if no key repeats, and then each id is the number of its row.
    starts: Option<Vec<u32>>,
    consecutive: Option<Consecutive>,
}

/// A key that is one integer, and has each value of a range exactly once. Such a key is its own row number.
struct Consecutive {
    range: RangeInclusive<i64>,
    /// The key of the first place. It is zero if that wastes little, so that there is nothing to subtract.
    base: i64,
    /// The row at each place.
    order: Selection,
}

/// What a batch of keys has matched.
pub(super) enum Found {
    /// Each has exactly one match: its position in this batch.
    One(Selection, Batch),
    /// The id of each, or [`MISSING`].
    Ids(Vec<Id>),
}

impl Index {
    pub fn build(rows: &Batch, key: &[Column], kernels: Kernels) -> Result<Self> {
        let (mut table, ids) = KeyTable::of(key, rows.rows(), kernels)?;
        table.prepare_to_find();
        if table.len() == rows.rows() && kernels == Kernels::Fast {
            let consecutive = if let [key] = key { Consecutive::of_unique(key) } else { None };
            return Ok(Self::with_keys(rows, Arc::new(Keys { table, starts: None, consecutive })));
        }
        let Buckets { rows: order, starts } = Buckets::new(&ids, table.len());
        let rows = if ids.is_sorted() { rows.clone() } else { rows.take(&Selection::new(order)).materialise() };
        Ok(Self::with_keys(&rows, Arc::new(Keys { table, starts: Some(starts), consecutive: None })))
    }

    /// An index of rows that have the same keys, in the same order, as those from which `keys` was built.
    pub fn with_keys(rows: &Batch, keys: Arc<Keys>) -> Self {
        let by_key = keys.consecutive.as_ref().map(|consecutive| rows.take(&consecutive.order).materialise());
        Self { rows: rows.clone(), keys, by_key }
    }

    /// Looks up the key of each of `rows` rows.
    pub(super) fn find(&self, key: &[Column], rows: usize, nulls_match: bool, kernels: Kernels) -> Result<Found> {
        if self.rows.rows() == 0 {
            return Ok(Found::Ids(vec![MISSING; rows]));
        }
        if key.is_empty() && self.keys.is_unique() {
            return Ok(Found::One(Selection::from_ints(Ints::repeat(0, rows), None), self.rows.clone()));
        }
        if let Some(found) = self.find_consecutive(key) {
            return Ok(found);
        }
        if kernels == Kernels::Fast
            && !key.is_empty()
            && let Some(codes) = Codes::of(key, rows)
        {
            return self.find_coded(&codes, nulls_match);
        }
        Ok(Found::Ids(self.keys.table.find(key, rows, nulls_match)?))
    }

    /// Succeeds if the bounds of the key show that each row has a match. No row is read for this.
    fn find_consecutive(&self, key: &[Column]) -> Option<Found> {
        let (&Consecutive { ref range, base, .. }, by_key) =
            self.keys.consecutive.as_ref().zip(self.by_key.as_ref())?;
        let ints = key[0].ints().filter(|ints| range.contains(&ints.min()) && range.contains(&ints.max()))?;
        let places = match base {
            _ if key[0].nulls().is_some() => return None,
            0 => ints.clone(),
            _ => {
                let places = with_ints!(ints, |slots| simd::map(slots, move |key| (key.wide() - base) as i32));
                Ints::bounded(places, ints.min() - base, ints.max() - base)
            }
        };
        Some(Found::One(Selection::from_ints(places, None), by_key.clone()))
    }

    /// Looks up each possible key once. If all have one match, the codes are positions among those matches.
    fn find_coded(&self, codes: &Codes, nulls_match: bool) -> Result<Found> {
        let possible: Vec<u32> = (0..codes.count as u32).map(|code| code.max(codes.codes.min() as u32)).collect();
        let ids = self.keys.table.find(&codes.keys(&possible), codes.count, nulls_match)?;
        if self.keys.is_unique() && !ids.contains(&MISSING) {
            return Ok(Found::One(
                Selection::from_ints(codes.codes.clone(), None),
                self.rows.take(&Selection::new(ids)),
            ));
        }
        Ok(Found::Ids(with_ints!(codes.codes, |codes| codes.iter().map(|code| ids[code.wide() as usize]).collect())))
    }
}

impl Keys {
    pub fn is_unique(&self) -> bool {
        self.starts.is_none()
    }

    /// The rows that have the key with this id.
    #[inline]
    pub fn rows_of(&self, id: Id) -> Range<u32> {
        match &self.starts {
            _ if id == MISSING => 0..0,
            Some(starts) => starts[id as usize]..starts[id as usize + 1],
            None => id..id + 1,
        }
    }
}

impl Consecutive {
    fn of_unique(key: &Column) -> Option<Self> {
        let ints = key.ints().filter(|_| key.nulls().is_none() && key.rows() > 0)?.narrowed();
        if ints.max().abs_diff(ints.min()) != key.rows() as u64 - 1 {
            return None;
        }
        let base = if (0..=key.rows() as i64 / 8 + 16).contains(&ints.min()) { 0 } else { ints.min() };
        let mut order = vec![0; (ints.max() - base) as usize + 1];
        with_ints!(ints, |slots| slots
            .iter()
            .zip(0..)
            .for_each(|(key, row)| order[(key.wide() - base) as usize] = row));
        Some(Self { range: ints.min()..=ints.max(), base, order: Selection::new(order) })
    }
}
