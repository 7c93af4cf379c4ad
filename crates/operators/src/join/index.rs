//! Finds the rows of a join's right side by their key.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use arrow::buffer::BooleanBuffer;
use baton_columns::{Batch, Column, Kernels, Selection, is_stored_as_ints, simd};
use parking_lot::Mutex;

use super::{bloom_filter::BloomFilter, consecutive::Consecutive, ranks::Ranks, sorted::Sortings};
use crate::{
    Result,
    carried::Earlier,
    keys::{Codes, Id, KeyTable, MISSING, run_starts},
    order::Buckets,
};

/// An extension has one key for at least so many in the one before, so a missing key is looked for in only a few.
const KEYS_PER_ADDED: usize = 2;

/// A table's rows, and the way to them.
pub(crate) struct Index {
    /// In the order of their keys' ids, so that the rows of one key are neighbours.
    pub rows: Batch,
    pub keys: Arc<Keys>,
    /// For a consecutive key, the rows at [`Consecutive::places`].
    by_place: Option<Batch>,
    pub(super) bloom_filter: BloomFilter,
    /// Whether its keys were made of fixed columns, for the indexes of many versions.
    pub is_fixed: bool,
    narrow_rows: OnceLock<Batch>,
    /// Of a carried table, until its next update.
    pub earlier: Mutex<Option<Earlier>>,
    pub(super) sortings: Sortings,
}

/// The part of an index that depends on the key columns alone.
pub(crate) enum Keys {
    Consecutive(Consecutive),
    /// No key repeats, so each id is the number of its row.
    Unique(Ids),
    /// With where the rows of each id start.
    Repeated(Ids, Vec<u32>),
    /// Unique keys, and after them a few more.
    Extended(Arc<Keys>, KeyTable),
    /// Some of these unique keys: with the id here of each of their ids, or [`MISSING`], and how many are here.
    Some(Arc<Keys>, Vec<Id>, usize),
}

/// The way from a key to its id.
pub(crate) enum Ids {
    Ranks(Ranks),
    Table(KeyTable),
}

/// What a batch of keys has matched.
pub(crate) enum Found {
    /// Each has exactly one match: its position in this batch. One [round](Selection::cycle) says that they are side by side.
    One(Selection, Batch),
    /// The id of each, or [`MISSING`].
    Ids(Vec<Id>),
}

impl Index {
    pub fn build(rows: &Batch, key: &[Column], kernels: Kernels) -> Result<Self> {
        let (keys, order) = Keys::of(key, rows.rows(), kernels)?;
        let rows = order.map_or_else(|| rows.clone(), |order| rows.take(&order).materialise());
        Ok(Self::with_keys(&rows, Arc::new(keys)))
    }

    /// An index of rows that have the same keys, in the same order, as those of the index that `keys` is from.
    pub fn with_keys(rows: &Batch, keys: Arc<Keys>) -> Self {
        let by_place = if let Keys::Consecutive(consecutive) = &*keys { Some(consecutive.pad(rows)) } else { None };
        Self {
            rows: rows.clone(),
            keys,
            by_place,
            bloom_filter: BloomFilter::default(),
            is_fixed: false,
            narrow_rows: OnceLock::new(),
            earlier: Mutex::default(),
            sortings: Sortings::default(),
        }
    }

    /// The same index, with keys that were made of fixed columns.
    pub(super) fn fixed(self) -> Self {
        Self { is_fixed: true, ..self }
    }

    /// Its rows, with integers in the fewest bytes. Computed values are often far wider than they need be, and so would be
    /// all that is gathered from them or computed from that.
    pub(super) fn narrow_rows(&self) -> &Batch {
        let narrow = |column: &Column| match column.as_constant().is_none().then(|| column.ints()).flatten() {
            Some(ints) if !column.is_fixed() => {
                Column::from_ints(column.data_type().clone(), ints.narrowed(), column.nulls().cloned())
            }
            _ => column.clone(),
        };
        self.narrow_rows.get_or_init(|| Batch::new(self.rows.columns().iter().map(narrow).collect(), self.rows.rows()))
    }

    /// Whether a key that is computed from these columns is found as quickly as a remembered position would be read.
    pub(super) fn is_quick_for(&self, columns: &[Column]) -> bool {
        /// Looking up so few codes costs little beside a batch's rows.
        const FEW_CODES: usize = 256;
        let [column] = columns else { return self.rows.rows() == 0 };
        let has_few_codes = || Codes::of(columns, column.rows()).is_some_and(|codes| codes.count <= FEW_CODES);
        self.rows.rows() == 0 || (self.by_place.is_some() && column.ints().is_some()) || has_few_codes()
    }

    /// Looks up the key of each of `rows` rows. `own_key` computes that of the index's rows.
    pub fn find(
        &self,
        key: &[Column],
        rows: usize,
        nulls_match: bool,
        kernels: Kernels,
        own_key: impl FnOnce(&Batch) -> Result<Vec<Column>>,
    ) -> Result<Found> {
        if self.rows.rows() == 0 {
            return Ok(Found::Ids(vec![MISSING; rows]));
        }
        if key.is_empty() && self.keys.is_unique() {
            return Ok(Found::One(Selection::each_repeated(0..1, rows), self.rows.clone()));
        }
        if let (Keys::Consecutive(consecutive), Some(by_place)) = (&*self.keys, &self.by_place)
            && let Some(places) = consecutive.places(&key[0])
        {
            return Ok(Found::One(places, by_place.clone()));
        }
        if kernels == Kernels::Fast
            && !key.is_empty()
            && let Some(codes) = Codes::of(key, rows)
        {
            return self.find_coded(&codes, nulls_match);
        }
        if kernels == Kernels::Fast
            && let Some(ids) = self.keys.find_by_runs(key, rows, nulls_match)
        {
            return ids.map(Found::Ids);
        }
        // Hashing a text costs as much as looking it up.
        let are_ints = !key.is_empty() && key.iter().all(|column| is_stored_as_ints(column.data_type()));
        if kernels == Kernels::Fast && are_ints && self.keys.has_table() {
            let key = Batch::new(key.to_vec(), rows);
            return self.bloom_filter.find(&self.keys, &key, nulls_match, || own_key(&self.rows)).map(Found::Ids);
        }
        Ok(Found::Ids(self.keys.find(key, rows, nulls_match)?))
    }

    /// Looks up each possible key once. If all have one match, the codes are positions among those matches.
    fn find_coded(&self, codes: &Codes, nulls_match: bool) -> Result<Found> {
        let possible: Vec<u32> = (0..codes.count as u32).map(|code| code.max(codes.codes.min() as u32)).collect();
        let ids = self.keys.find(&codes.keys(&possible), codes.count, nulls_match)?;
        if self.keys.is_unique() && !ids.contains(&MISSING) {
            return Ok(Found::One(codes.selection(), self.rows.take(&Selection::new(ids))));
        }
        Ok(Found::Ids(codes.codes.look_up(&ids)))
    }
}

impl Ids {
    /// With the id of each row.
    fn of(key: &[Column], rows: usize, kernels: Kernels) -> Result<(Self, Vec<Id>)> {
        if let ([key], Kernels::Fast) = (key, kernels)
            && let Some(ranks) = Ranks::of(key)
        {
            let ids = ranks.find(key);
            return Ok((Self::Ranks(ranks), ids));
        }
        let (mut table, ids) = KeyTable::of(key, rows, kernels)?;
        table.prepare_to_find();
        Ok((Self::Table(table), ids))
    }

    fn len(&self) -> usize {
        match self {
            Self::Ranks(ranks) => ranks.count(),
            Self::Table(table) => table.len(),
        }
    }

    fn find(&self, key: &[Column], rows: usize, nulls_match: bool) -> Result<Vec<Id>> {
        match self {
            Self::Ranks(ranks) => Ok(ranks.find(&key[0])),
            Self::Table(table) => table.find(key, rows, nulls_match),
        }
    }
}

impl Keys {
    /// The keys of so many `rows`; and those in the order of their keys' ids, unless they are so already.
    pub(super) fn of(key: &[Column], rows: usize, kernels: Kernels) -> Result<(Self, Option<Selection>)> {
        if let ([key], Kernels::Fast) = (key, kernels)
            && let Some((consecutive, order)) = Consecutive::of(key)
        {
            return Ok((Self::Consecutive(consecutive), order));
        }
        let (table, ids) = Ids::of(key, rows, kernels)?;
        if table.len() == rows && kernels == Kernels::Fast {
            let order = || {
                let mut order = vec![0; rows];
                simd::asking_ahead(&order, &ids).zip(0..).for_each(|(id, row)| order[id] = row);
                Selection::new(order)
            };
            return Ok((Self::Unique(table), (!ids.is_sorted()).then(order)));
        }
        let Buckets { rows: order, starts } = Buckets::new(&ids, table.len());
        Ok((Self::Repeated(table, starts), (!ids.is_sorted()).then(|| Selection::new(order))))
    }

    /// As [`Self::find`], with one look-up for each run. `None` unless the rows are clustered by the key.
    pub(super) fn find_by_runs(&self, key: &[Column], rows: usize, nulls_match: bool) -> Option<Result<Vec<Id>>> {
        let mut starts = (!key.is_empty()).then(|| run_starts(key, rows))??;
        let heads = Batch::new(key.to_vec(), rows).take(&Selection::new(starts.clone()));
        starts.push(rows as u32);
        Some(self.find(heads.columns(), heads.rows(), nulls_match).map(|ids| simd::fill_runs(&ids, &starts)))
    }

    pub fn is_unique(&self) -> bool {
        !matches!(self, Self::Repeated(..))
    }

    /// The keys of which these are some, or else these.
    pub(super) fn all(keys: &Arc<Self>) -> &Arc<Self> {
        if let Self::Some(all, ..) = &**keys { all } else { keys }
    }

    /// The ids here, given those in [`Self::all`].
    pub(super) fn among_present(&self, ids: Vec<Id>) -> Vec<Id> {
        let Self::Some(_, present, _) = self else { return ids };
        simd::map(&ids, |id| present.get(id as usize).copied().unwrap_or(MISSING))
    }

    fn has_table(&self) -> bool {
        matches!(self, Self::Extended(..) | Self::Unique(Ids::Table(_)) | Self::Repeated(Ids::Table(_), _))
    }

    /// How many different keys there are.
    pub fn count(&self) -> usize {
        match self {
            Self::Consecutive(consecutive) => consecutive.count(),
            Self::Unique(table) | Self::Repeated(table, _) => table.len(),
            Self::Extended(earlier, added) => earlier.count() + added.len(),
            Self::Some(.., count) => *count,
        }
    }

    /// See [`KeyTable::find`].
    pub fn find(&self, key: &[Column], rows: usize, nulls_match: bool) -> Result<Vec<Id>> {
        match self {
            Self::Consecutive(consecutive) => Ok(consecutive.find(&key[0])),
            Self::Unique(table) | Self::Repeated(table, _) => table.find(key, rows, nulls_match),
            Self::Some(all, ..) => Ok(self.among_present(all.find(key, rows, nulls_match)?)),
            Self::Extended(earlier, added) => {
                let (mut ids, before) = (earlier.find(key, rows, nulls_match)?, earlier.count() as Id);
                let missed = simd::bits(&ids, |id| id == MISSING);
                let rest = Batch::new(key.to_vec(), rows).filter(&missed);
                for (row, id) in missed.set_indices().zip(added.find(rest.columns(), rest.rows(), nulls_match)?) {
                    ids[row] = id.saturating_add(before);
                }
                Ok(ids)
            }
        }
    }

    /// These keys, which are the first rows of `key`, and those after them. None may repeat. `None` if so many are new
    /// that a whole new index is better.
    pub fn extended(self: &Arc<Self>, key: &Batch, kernels: Kernels) -> Result<Option<Arc<Self>>> {
        let added = key.slice(self.count(), key.rows() - self.count());
        match &**self {
            _ if added.rows() == 0 => Ok(Some(self.clone())),
            _ if kernels == Kernels::Plain => Ok(None),
            Self::Extended(earlier, latest) if added.rows() * KEYS_PER_ADDED > latest.len() => {
                earlier.extended(key, kernels)
            }
            _ if added.rows() * KEYS_PER_ADDED <= self.count() => {
                let mut table = KeyTable::new(added.columns().iter().map(Column::data_type), kernels);
                table.expect(added.rows());
                table.insert(added.columns(), added.rows())?;
                table.prepare_to_find();
                Ok(Some(Arc::new(Self::Extended(self.clone(), table))))
            }
            _ => Ok(None),
        }
    }

    /// The unique keys of the first rows that are kept: those that [`Self::extended`] has not added. Nothing is hashed. `None` if so
    /// few are left that a whole new index is better.
    pub fn among(self: &Arc<Self>, is_kept: &BooleanBuffer) -> Option<Arc<Self>> {
        if let Self::Extended(earlier, _) = &**self {
            return earlier.among(&is_kept.slice(0, earlier.count()));
        }
        let (all, count, rows) = (Self::all(self), simd::count_set(is_kept), super::ranks(is_kept));
        let present = || match &**self {
            Self::Some(_, present, _) => simd::map(present, |row| rows.get(row as usize).copied().unwrap_or(MISSING)),
            _ => rows.clone(),
        };
        (self.is_unique() && count * KEYS_PER_ADDED > all.count())
            .then(|| Arc::new(Self::Some(all.clone(), present(), count)))
    }

    /// The rows that have the key with this id.
    #[inline]
    pub fn rows_of(&self, id: Id) -> Range<u32> {
        match self {
            _ if id == MISSING => 0..0,
            Self::Repeated(_, starts) => starts[id as usize]..starts[id as usize + 1],
            _ => id..id + 1,
        }
    }
}
