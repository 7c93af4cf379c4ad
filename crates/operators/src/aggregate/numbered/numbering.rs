//! The groups of some fixed rows: the number of each row's group, and the key of each number.

use std::{
    borrow::Cow,
    collections::{HashMap, HashSet},
    sync::{Arc, OnceLock},
};

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_columns::{
    BATCH_ROWS, Batch, Column, Int, Ints, Kernels, Lineage, Selection, is_stored_as_ints, simd, with_ints,
};
use baton_functions::Grouping;

use crate::{
    Result,
    fixed::fixed_copy,
    keys::{Codes, ColumnIds, Id, KeyTable, PackedKeys, run_starts},
    order::Buckets,
};

/// See the module. No key is in it twice.
pub(super) struct Numbering {
    /// By the digest of the columns that the keys were computed from.
    pub batches: HashMap<u128, Arc<RowGroups>>,
    /// The keys in the order of their numbers, as fixed columns.
    pub keys: Vec<Batch>,
    pub groups: usize,
    /// What the fixed calls came to, the first time that no filter had dropped a row.
    pub fixed_results: OnceLock<FixedResults>,
    /// How many rows each group has in all batches.
    sizes: OnceLock<Vec<i64>>,
}

/// The result or the state of each of some calls.
pub(super) type CallColumns = Vec<Vec<Column>>;

/// The part of an aggregate's result that is the same whenever it is given the same fixed rows.
#[derive(Clone)]
pub(super) struct FixedResults {
    /// Of those rows, in any order.
    pub digest: u128,
    /// Which groups they have, unless that is all.
    pub seen: Option<BooleanBuffer>,
    /// For each batch of keys, the columns of each fixed call.
    pub calls: Vec<CallColumns>,
}

/// The number of each row's group, for one batch of fixed rows.
pub(super) struct RowGroups {
    /// If neighbours mostly have one key.
    runs: Option<Grouping>,
    /// Where there are runs, these are written out only once a filter has dropped some of the rows.
    numbers: OnceLock<Column>,
}

impl RowGroups {
    /// From the number of each row, or of each run if there are `starts`.
    fn new(numbers: Vec<Id>, starts: Option<Vec<u32>>) -> Self {
        match starts {
            Some(starts) => Self { runs: Some(Grouping::Runs { groups: numbers, starts }), numbers: OnceLock::new() },
            None => Self { runs: None, numbers: as_column(numbers).into() },
        }
    }

    /// Gives `take` the groups of the rows that `lineage` selects, or of all rows.
    pub fn with_grouping<T>(&self, lineage: Option<&Lineage>, take: impl FnOnce(&Grouping) -> T) -> T {
        let numbers = || {
            let of_runs = || as_column(self.runs.as_ref().expect("it has numbers or runs").ids().into_owned());
            self.numbers.get_or_init(of_runs)
        };
        match (lineage.filter(|lineage| !lineage.is_whole()), &self.runs) {
            (None, Some(runs)) => take(runs),
            (None, None) => take(&as_codes_or_ids(numbers())),
            (Some(lineage), Some(runs)) if lineage.is_filter() => {
                let mask = lineage.mask().expect("the lineage is not whole");
                take(&runs.take(&Selection::from_mask(&mask)))
            }
            (Some(lineage), _) => take(&as_codes_or_ids(&lineage.follow(numbers()))),
        }
    }

    fn bytes(&self) -> usize {
        match &self.runs {
            Some(Grouping::Runs { groups, .. }) => 8 * groups.len(),
            _ => self.numbers.get().map_or(0, Column::bytes),
        }
    }
}

fn as_column(numbers: Vec<Id>) -> Column {
    Column::from_ints(DataType::Int32, Ints::narrowed(Selection::new(numbers).positions()), None)
}

fn ids(numbers: &Column) -> Vec<Id> {
    let numbers = numbers.ints().expect("group numbers are integers");
    with_ints!(numbers, |numbers| simd::map(numbers, |number| number.wide() as Id))
}

fn as_codes_or_ids(numbers: &Column) -> Grouping {
    /// With more codes, going by them costs a second look-up for each row and saves little.
    const MOST_CODES: i64 = 1024;
    let has_few = numbers.ints().is_some_and(|ints| ints.min() >= 0 && ints.max() < MOST_CODES);
    match has_few.then(|| Codes::of(std::slice::from_ref(numbers), numbers.rows())).flatten() {
        Some(codes) => {
            let groups = ids(&codes.keys(&Vec::from_iter(0..codes.count as u32))[0]);
            Grouping::Coded { tally: codes.tally(), codes: codes.codes, groups }
        }
        None => Grouping::Numbers(numbers.ints().expect("group numbers are integers").clone()),
    }
}

impl Numbering {
    /// Numbers the keys of these batches, each of which comes with its digest. `destinations` may say where the group of
    /// each key will be sent. The groups are then in the order of those, and each batch of keys has just one.
    pub fn new(batches: Vec<(u128, Batch)>, destinations: impl FnOnce(&Batch) -> Option<Vec<u32>>) -> Result<Self> {
        let (mut digests, mut heads, mut runs) = (Vec::new(), Vec::new(), Vec::new());
        for (digest, key) in batches {
            let starts = run_starts(key.columns(), key.rows());
            digests.push(digest);
            heads.push(starts.as_ref().map_or(key.clone(), |starts| key.take(&Selection::new(starts.clone()))));
            runs.push(starts.map(|starts| [starts, vec![key.rows() as u32]].concat()));
        }
        let (mut numbers, keys) = number(heads)?;
        let groups = keys.rows();
        let keys: Vec<Batch> = match destinations(&keys) {
            None => (0..groups).step_by(BATCH_ROWS).map(|at| keys.slice(at, BATCH_ROWS.min(groups - at))).collect(),
            Some(to) => {
                let Buckets { rows: order, starts } =
                    Buckets::new(&to, to.iter().max().map_or(0, |&to| to as usize + 1));
                let mut new_numbers = to;
                order.iter().zip(0..).for_each(|(&old, new)| new_numbers[old as usize] = new);
                for numbers in &mut numbers {
                    *numbers = simd::asking_ahead(&new_numbers, numbers).map(|old| new_numbers[old]).collect();
                }
                let pieces =
                    starts.windows(2).flat_map(|ends| order[ends[0] as usize..ends[1] as usize].chunks(BATCH_ROWS));
                pieces.map(|rows| keys.take(&Selection::new(rows.to_vec()))).collect()
            }
        };
        let fixed = |keys: Batch| Batch::new(keys.columns().iter().map(fixed_copy).collect(), keys.rows());
        let rows = numbers.into_iter().zip(runs).map(|(numbers, starts)| Arc::new(RowGroups::new(numbers, starts)));
        let (batches, keys) = (digests.into_iter().zip(rows).collect(), keys.into_iter().map(fixed).collect());
        Ok(Self { batches, keys, groups, fixed_results: OnceLock::new(), sizes: OnceLock::new() })
    }

    /// How many rows each group has in some of its batches, which may repeat.
    pub fn sizes(&self, batches: &[Arc<RowGroups>]) -> Cow<'_, [i64]> {
        let count = || {
            let mut sizes = vec![0; self.groups];
            for rows in batches {
                rows.with_grouping(None, |grouping| grouping.count(&mut sizes, |size, rows| *size += rows));
            }
            sizes
        };
        let different = batches.iter().map(Arc::as_ptr).collect::<HashSet<_>>().len();
        if [batches.len(), different] == [self.batches.len(); 2] {
            self.sizes.get_or_init(count).into()
        } else {
            count().into()
        }
    }

    /// About how much memory it takes, with fixed results of so many bytes for each group.
    pub fn bytes(&self, group_bytes: usize) -> usize {
        let keys: usize = self.keys.iter().map(Batch::bytes).sum();
        keys + self.batches.values().map(|rows| rows.bytes()).sum::<usize>()
            + (group_bytes + size_of::<i64>()) * self.groups
    }
}

/// For each batch of keys the number of each row, and the key of each number.
fn number(mut batches: Vec<Batch>) -> Result<(Vec<Vec<Id>>, Batch)> {
    let types: Vec<DataType> = batches[0].columns().iter().map(|column| column.data_type().clone()).collect();
    // Ids stand in for the values that are not integers.
    let stand_ins = |of| (!is_stored_as_ints(of)).then(|| ColumnIds::new(of, Kernels::Fast));
    let mut stand_ins: Vec<Option<ColumnIds>> = types.iter().map(stand_ins).collect();
    for batch in &mut batches {
        let column = |(column, ids): (&Column, &mut Option<ColumnIds>)| {
            ids.as_mut().map_or_else(|| Ok(column.clone()), |ids| ids.insert_as_column(column))
        };
        *batch =
            Batch::new(batch.columns().iter().zip(&mut stand_ins).map(column).collect::<Result<_>>()?, batch.rows());
    }
    let (numbers, mut keys) = match PackedKeys::of(&batches) {
        Some(packed) => packed.number(),
        None => {
            let mut table = KeyTable::new(batches[0].columns().iter().map(Column::data_type), Kernels::Fast);
            let numbers = batches.iter().map(|batch| table.insert(batch.columns(), batch.rows()));
            (numbers.collect::<Result<_>>()?, table.into_keys()?)
        }
    };
    for (key, ids) in keys.iter_mut().zip(stand_ins) {
        if let Some((ids, at)) = ids.zip(key.ints()) {
            *key = ids.values()?.take(&Selection::from_ints(at.narrowed(), None)).materialise();
        }
    }
    let groups = keys[0].rows();
    Ok((numbers, Batch::new(keys, groups)))
}
