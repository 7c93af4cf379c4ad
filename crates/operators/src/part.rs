//! Rows at rest, and the indexes that joins have built over them.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use arrow::datatypes::SchemaRef;
use baton_columns::{Batch, Kernels};
use baton_plan::{Expr, ExprKind};
use parking_lot::Mutex;

use crate::{
    Block, Result,
    join::{Index, PackedRows},
};

/// How many indexes of a part outlast the runs that have built them.
const LASTING_INDEXES: usize = 2;

/// The rows of one table on one worker, or of one shard of it. They never change.
pub struct Part {
    schema: SchemaRef,
    batches: Vec<Batch>,
    /// See [`Self::in_blocks`].
    blocks: Vec<Box<dyn Block>>,
    /// The one that was asked for last comes last.
    indexes: Mutex<Vec<(IndexName, SharedIndex)>>,
    /// By the column that is their key.
    packed: Mutex<BTreeMap<usize, SharedPackedRows>>,
}

/// What tells one index of a part from another. The planner makes no join key that depends on the version.
#[derive(PartialEq)]
pub(crate) struct IndexName {
    pub key: Arc<[Expr]>,
    pub kernels: Kernels,
}

type SharedIndex = Arc<Mutex<Option<Arc<Index>>>>;
type SharedPackedRows = Arc<OnceLock<Option<Arc<PackedRows>>>>;

impl Part {
    /// A part of these rows. Nothing is copied.
    pub fn new(schema: SchemaRef, mut batches: Vec<Batch>) -> Self {
        batches.retain(|batch| batch.rows() > 0);
        Self { schema, batches, blocks: Vec::new(), indexes: Mutex::default(), packed: Mutex::default() }
    }

    /// A part that is only for a lane's join, which loads one of these at a time. None is empty.
    pub fn in_blocks(schema: SchemaRef, blocks: Vec<Box<dyn Block>>) -> Self {
        Self { blocks, ..Self::new(schema, Vec::new()) }
    }

    pub(crate) fn blocks(&self) -> &[Box<dyn Block>] {
        &self.blocks
    }

    /// Its columns.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Its rows. No batch is empty.
    pub fn batches(&self) -> &[Batch] {
        &self.batches
    }

    /// How many rows it has.
    pub fn rows(&self) -> usize {
        self.batches.iter().map(Batch::rows).sum()
    }

    /// About how much memory its rows take, without any index.
    pub fn bytes(&self) -> usize {
        self.batches.iter().map(Batch::bytes).sum()
    }

    /// All rows in one batch.
    pub(crate) fn whole(&self) -> Batch {
        match &self.batches[..] {
            [] => Batch::empty(&self.schema),
            [only] => only.clone(),
            several => Batch::concat(several),
        }
    }

    /// The index of this name. The first caller builds it, and any others wait for that. An error is not kept: it may
    /// only say that the caller's epoch is over, and the part outlives that.
    pub(crate) fn index(&self, name: IndexName, build: impl FnOnce(&Batch) -> Result<Index>) -> Result<Arc<Index>> {
        self.index_unless(name, || None, build)
    }

    /// The same, but it is built only if `reuse` gives none.
    pub(crate) fn index_unless(
        &self,
        name: IndexName,
        reuse: impl FnOnce() -> Option<Index>,
        build: impl FnOnce(&Batch) -> Result<Index>,
    ) -> Result<Arc<Index>> {
        let key = if let [Expr { kind: ExprKind::Column(at), .. }] = name.key[..] { Some(at) } else { None };
        let mut indexes = self.indexes.lock();
        let known = indexes.iter().position(|(known, _)| *known == name);
        let index = known.map(|position| indexes.remove(position).1).unwrap_or_default();
        indexes.push((name, index.clone()));
        drop(indexes);
        let build = || reuse().map_or_else(|| build(&self.whole_by(key)), Ok).map(Arc::new);
        let mut index = index.lock();
        let built = index.clone().map_or_else(build, Ok)?;
        Ok(index.insert(built).clone())
    }

    /// The rows by their column `key`, if they can be packed. The first caller does that, and any others wait for it.
    pub(crate) fn packed(&self, key: usize) -> Option<Arc<PackedRows>> {
        let packed = self.packed.lock().entry(key).or_default().clone();
        packed.get_or_init(|| PackedRows::of(&self.batches, key).map(Arc::new)).clone()
    }

    /// Forgets all indexes but the latest. Each has a copy of the rows, and every run may bring a key of its own.
    pub fn drop_older_indexes(&self) {
        let mut indexes = self.indexes.lock();
        let older = indexes.len().saturating_sub(LASTING_INDEXES);
        indexes.drain(..older);
    }

    /// Frees what only joins before the loop use, so that the loop can have the memory.
    pub fn drop_packed_rows(&self) {
        self.packed.lock().clear();
    }

    /// All rows in one batch. Files are often sorted by a key, and their batches then only have to be put back in
    /// order.
    fn whole_by(&self, key: Option<usize>) -> Batch {
        let Some(key) = key.filter(|_| self.batches.len() > 1) else { return self.whole() };
        let mut batches = self.batches.clone();
        batches.sort_by_cached_key(|batch| batch.column(key).ints().map(|ints| ints.get(0)));
        Batch::concat(&batches)
    }
}

impl std::fmt::Debug for Part {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Part({} rows in {} batches)", self.rows(), self.batches.len())
    }
}

#[cfg(test)]
mod tests {
    use baton_plan::EvalError;

    use super::*;

    #[test]
    fn only_the_latest_indexes_outlast_their_runs() {
        let part = Part::new(arrow::datatypes::Schema::empty().into(), Vec::new());
        let index = |at| {
            let key = Expr { kind: ExprKind::Column(at), data_type: arrow::datatypes::DataType::Int64 };
            let name = IndexName { key: Arc::new([key]), kernels: Kernels::Fast };
            Arc::downgrade(&part.index(name, |rows| Index::build(rows, &[], Kernels::Fast)).unwrap())
        };
        let indexes = [0, 1, 2, 3, 0].map(index);
        part.drop_older_indexes();
        assert_eq!(indexes.map(|index| index.strong_count()), [1, 0, 0, 1, 1]);
    }

    #[test]
    fn an_index_that_one_epoch_was_stopped_from_building_is_built_by_the_next() {
        let part = Part::new(arrow::datatypes::Schema::empty().into(), Vec::new());
        let name = || IndexName { key: Arc::new([]), kernels: Kernels::Fast };
        assert!(part.index(name(), |_| Err(EvalError::Interrupted("its epoch is over".into()))).is_err());
        assert!(part.index(name(), |rows| Index::build(rows, &[], Kernels::Fast)).is_ok());
    }
}
