//! Joins on fixed keys. The match of each fixed row on the left is found once, and is then only a position to gather
//! from. A table on the right that is made anew in each version, but of the same fixed keys, is indexed once.

use std::sync::{Arc, Weak};

use arrow::{array::BooleanBufferBuilder, buffer::BooleanBuffer, datatypes::DataType};
use baton_columns::{Batch, Column, Int, Iteration, Kernels, Lineage, Selection, simd, with_ints};
use baton_digest::Digest;

use super::index::{Found, Index, Keys};
use crate::{
    Part,
    fixed::{Computed, fixed_copy},
    key_cache::Entries,
    keys::{Id, MISSING},
};

/// About what one column of one key takes in an index.
const INDEX_BYTES: usize = 12;

pub(super) struct FixedJoinSpec {
    pub left_key: Computed,
    /// The positions of the right's key, if the right is made in each version and its key is just columns.
    pub right_key: Option<Vec<usize>>,
    /// Whether the right's keys are sure to stay. Those of a carried table or of the state are trusted once they have.
    pub is_lasting: bool,
    pub is_state: bool,
}

/// The id that each row of a batch of fixed keys finds in one index.
struct Matches {
    /// Keeps its address, which is in the entry's name, from being used for other keys.
    _keys: Weak<Keys>,
    /// `None` if a key has failed.
    ids: Option<Positions>,
}

enum Positions {
    /// Each row has the id after that of the row before, from this one on, as where a carried table has a row for each of them.
    From(Id),
    /// With whether all were found.
    Each(Column, bool),
}

impl Positions {
    fn of(ids: Vec<Id>, is_unique: bool) -> Self {
        let are_all_found = !ids.contains(&MISSING);
        if are_all_found && is_unique && ids.iter().zip(ids[0]..).fold(true, |all, (&id, next)| all & (id == next)) {
            return Self::From(ids[0]);
        }
        Self::Each(as_column(ids), are_all_found)
    }
}

fn as_column(ids: Vec<Id>) -> Column {
    Column::from_ints(DataType::Int32, Selection::new(ids).positions().narrowed(), None)
}

/// The index of some batches of fixed keys.
struct FixedIndex {
    /// `None` if a key repeats.
    keys: Option<Arc<Keys>>,
    /// The key of each id.
    values: Batch,
    /// The row of each id among all the batches, unless that is the id.
    rows: Option<Selection>,
}

impl FixedJoinSpec {
    /// What `left` matches in `index`, if its key is fixed and that is known or worth finding out.
    pub fn find(
        &self,
        left: &Batch,
        (index, nulls_match): (&Index, bool),
        entries: &Entries,
        iteration: &Iteration,
    ) -> Option<Found> {
        let (lineage, keys) = (self.left_key.lineage(left)?, Keys::all(&index.keys));
        if self.is_lasting {
            index.rows.columns().iter().for_each(Column::fix);
        }
        if index.is_quick_for(lineage.bases()) {
            return None;
        }
        let address = Arc::as_ptr(keys) as usize as u128;
        let name = Digest::of_value((address, lineage.digest())).0;
        let matches = entries.get::<Matches>(name).or_else(|| {
            let first_met = || entries.get_or_make(address, 0, || (entries.version, Arc::downgrade(keys)));
            let will_stay = self.is_lasting || index.is_fixed || first_met()?.0 != entries.version;
            let make = || {
                let key = self.left_key.of_bases(&lineage, iteration);
                let rows = lineage.base_rows();
                let find = |key: Vec<Column>| {
                    keys.find_by_runs(&key, rows, nulls_match)
                        .unwrap_or_else(|| keys.find(&key, rows, nulls_match))
                        .ok()
                };
                let ids = key.and_then(find);
                Matches { _keys: Arc::downgrade(keys), ids: ids.map(|ids| Positions::of(ids, keys.is_unique())) }
            };
            (will_stay && lineage.is_dense()).then(|| entries.get_or_make(name, 4 * lineage.base_rows(), make))?
        })?;
        let (rows, is_whole) = (lineage.base_rows(), Arc::ptr_eq(keys, &index.keys));
        let (ids, are_all_found) = match matches.ids.as_ref()? {
            &Positions::From(first) if is_whole => {
                let right = index.rows.slice(first as usize, rows);
                let right = Batch::new(right.columns().iter().map(|it| lineage.follow(it)).collect(), left.rows());
                return Some(Found::One(Selection::cycle(left.rows(), 1), right));
            }
            &Positions::From(first) => (as_column(Vec::from_iter(first..first + rows as Id)), true),
            Positions::Each(ids, are_all_found) => (ids.clone(), *are_all_found),
        };
        let ids = lineage.follow(&ids);
        let ids = ids.as_positions().expect("ids are integers");
        if are_all_found && keys.is_unique() && is_whole {
            let rows = if self.is_lasting { &index.rows } else { index.narrow_rows() };
            return Some(Found::One(ids.clone(), rows.clone()));
        }
        Some(Found::Ids(
            index.keys.among_present(with_ints!(ids.positions(), |ids| simd::map(ids, |id| id.wide() as Id))),
        ))
    }

    /// An index of `right` that shares its keys with those of other versions, if they are fixed and none repeats.
    pub fn index(&self, right: &Part, entries: &Entries) -> Option<Index> {
        let key = self.right_key.as_ref().filter(|_| right.rows() > 0)?;
        let piece = |batch| {
            let key = Batch::project(batch, key);
            let copies = self.is_state.then(|| Vec::from_iter(key.columns().iter().map(fixed_copy)));
            let lineage = Lineage::of(copies.as_deref().unwrap_or(key.columns()))?;
            (lineage.is_filter() && lineage.is_dense()).then(|| (lineage.digest(), lineage, batch))
        };
        let mut pieces = right.batches().iter().map(piece).collect::<Option<Vec<_>>>()?;
        // They arrive in any order.
        pieces.sort_by_key(|(digest, lineage, _)| (lineage.bases()[0].ints().map(|ints| ints.get(0)), *digest));
        let name = Digest::of_parts(pieces.iter().map(|(digest, ..)| digest.to_le_bytes())).0;
        let lineages: Vec<&Lineage> = pieces.iter().map(|(_, lineage, _)| lineage).collect();
        let bases = || lineages.iter().flat_map(|lineage| lineage.bases());
        let bytes = bases().map(|base| base.bytes() + INDEX_BYTES * base.rows()).sum();
        let FixedIndex { keys, values, rows } = &*entries.get_or_make(name, bytes, || FixedIndex::new(&lineages))?;
        let (mut keys, mut values) = (keys.clone()?, values.clone());

        let mut order = rows.clone();
        if let Some(present) = present_rows(&lineages) {
            let row_of_base = ranks(&present);
            let row_of_id = rows.as_ref().map_or(row_of_base.clone(), |rows| rows.positions().look_up(&row_of_base));
            let is_present = simd::bits(&row_of_id, |row| row != MISSING);
            order =
                rows.is_some().then(|| Selection::new(row_of_id.into_iter().filter(|&row| row != MISSING).collect()));
            (keys, values) = (Arc::new(Keys::Some(keys, ranks(&is_present), right.rows())), values.filter(&is_present));
        }
        let column = |at: usize| match key.iter().position(|&column| column == at) {
            Some(position) => values.column(position).clone(),
            None => {
                let all = Column::concat(&Vec::from_iter(pieces.iter().map(|(.., batch)| batch.column(at).clone())));
                order.as_ref().map_or(all.clone(), |order| all.take(order).materialise())
            }
        };
        let rows = Batch::new((0..right.schema().fields().len()).map(column).collect(), right.rows());
        let index = Index::with_keys(&rows, keys);
        Some(if self.is_state { index } else { index.fixed() })
    }
}

impl FixedIndex {
    fn new(pieces: &[&Lineage]) -> Self {
        let batch = |piece: &&Lineage| Batch::new(piece.bases().to_vec(), piece.base_rows());
        let key = Batch::concat(&pieces.iter().map(batch).collect::<Vec<_>>());
        let unique = Keys::of(key.columns(), key.rows(), Kernels::Fast).ok().filter(|(keys, _)| keys.is_unique());
        let Some((keys, rows)) = unique else { return Self { keys: None, values: key.slice(0, 0), rows: None } };
        let values = rows.as_ref().map_or_else(|| key.clone(), |rows| key.take(rows).materialise());
        Self { keys: Some(Arc::new(keys)), values, rows }
    }
}

/// Which of the fixed rows of all pieces are there, unless all are.
fn present_rows(pieces: &[&Lineage]) -> Option<BooleanBuffer> {
    pieces.iter().find(|piece| !piece.is_whole())?;
    let mut present = BooleanBufferBuilder::new(pieces.iter().map(|piece| piece.base_rows()).sum());
    for piece in pieces {
        present.append_buffer(&piece.mask().unwrap_or_else(|| BooleanBuffer::new_set(piece.base_rows())));
    }
    Some(present.finish())
}

/// For each bit that is set, how many are set before it. [`MISSING`] for the others.
pub(crate) fn ranks(bits: &BooleanBuffer) -> Vec<Id> {
    let (mut ranks, mut before) = (Vec::with_capacity(bits.len() + 64), 0);
    simd::vectorised(
        #[inline(always)]
        |_| {
            for word in bits.bit_chunks().iter_padded() {
                let rank = |bit: u32| before + (word & ((1 << bit) - 1)).count_ones();
                match word {
                    u64::MAX => ranks.extend(before..before + 64),
                    _ => ranks.extend((0..64).map(|bit| if word >> bit & 1 == 1 { rank(bit) } else { MISSING })),
                }
                before += word.count_ones();
            }
        },
    );
    ranks.truncate(bits.len());
    ranks
}
