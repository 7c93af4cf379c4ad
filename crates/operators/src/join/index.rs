//! Finds the rows of a join's right side by their key.

use std::{ops::RangeInclusive, sync::Arc};

use baton_columns::{Batch, Column, Int, Ints, Selection, with_ints};

use crate::{
    Kernels, Result,
    keys::{Id, KeyTable},
    order::Buckets,
};

/// A table's rows, and the way to them.
pub(crate) struct Index {
    pub rows: Batch,
    pub keys: Arc<Keys>,
    /// The rows in the order of [`Consecutive::order`].
    by_key: Option<Batch>,
}

/// The part of an index that depends on the key columns alone.
pub(crate) struct Keys {
    pub table: KeyTable,
    /// The rows of each id; `None` if no key repeats, and then each id is the number of its row.
    pub repeats: Option<Buckets>,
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

impl Index {
    pub fn build(rows: &Batch, key: &[Column], kernels: Kernels) -> Result<Self> {
        let (table, ids) = KeyTable::of(key, rows.rows(), kernels)?;
        let is_unique = table.len() == rows.rows();
        let repeats = (!is_unique || kernels == Kernels::Plain).then(|| Buckets::new(&ids, table.len()));
        let consecutive = if let ([key], None) = (key, &repeats) { Consecutive::of_unique(key) } else { None };
        Ok(Self::with_keys(rows, Arc::new(Keys { table, repeats, consecutive })))
    }

    /// An index of rows that have the same keys, in the same order, as those from which `keys` was built.
    pub fn with_keys(rows: &Batch, keys: Arc<Keys>) -> Self {
        let by_key = keys.consecutive.as_ref().map(|consecutive| rows.take(&consecutive.order).materialise());
        Self { rows: rows.clone(), keys, by_key }
    }

    /// The one matching row for each key, if their bounds show that all have one. No key is read for this.
    pub fn certain_matches(&self, key: &[Column]) -> Option<Batch> {
        let (Consecutive { range, base, .. }, by_key) = self.keys.consecutive.as_ref().zip(self.by_key.as_ref())?;
        let ints = key[0].ints().filter(|ints| range.contains(&ints.min()) && range.contains(&ints.max()))?;
        if key[0].nulls().is_some() {
            return None;
        }
        let places = if *base == 0 {
            ints.clone()
        } else {
            let places: Vec<i32> =
                with_ints!(ints, |slots| slots.iter().map(|key| (key.wide() - base) as i32).collect());
            Ints::bounded(places, ints.min() - base, ints.max() - base)
        };
        Some(by_key.take(&Selection::from_ints(places, None)))
    }
}

impl Keys {
    /// The rows that have the key with this id.
    #[inline]
    pub fn rows_of<'a>(&'a self, id: &'a Id) -> &'a [u32] {
        match &self.repeats {
            _ if *id == crate::keys::MISSING => &[],
            Some(repeats) => repeats.bucket(*id),
            None => std::slice::from_ref(id),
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
