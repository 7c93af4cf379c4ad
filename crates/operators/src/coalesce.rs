//! Joins small batches before an operator's readers see them.
//!
//! A filter that keeps one row in a thousand leaves some thirty of a batch, and its readers would spend all their time
//! starting kernels. Only the columns that they will read are copied.

use std::{collections::BTreeSet, sync::Arc};

use baton_columns::{BATCH_ROWS, Batch, Column, Lineage};
use baton_plan::{Expr, ExprKind, Operator, Pipe};

use crate::waiting::Waiting;

/// A batch with more rows than this is worth passing on by itself.
const SMALL_ROWS: usize = BATCH_ROWS / 32;
const FULL_ROWS: usize = BATCH_ROWS / 4;
const FULL_BYTES: usize = 1 << 20;

/// The positions of the columns that some pipes read, or `None` for all. Some may be beyond the last column.
pub(crate) type Read = Option<Arc<BTreeSet<usize>>>;

pub(crate) struct Coalescer {
    read: Read,
    /// Whether a reader knows fixed columns by their digests, which joining them with others would change.
    passes_fixed: bool,
    /// The first small batch is not copied unless a second one comes.
    first: Option<Batch>,
    waiting: Waiting,
}

impl Coalescer {
    pub fn new(read: Read, passes_fixed: bool) -> Self {
        Self { read, passes_fixed, first: None, waiting: Waiting::default() }
    }

    /// The batches to pass on now, in order.
    pub fn push(&mut self, batch: Batch) -> [Option<Batch>; 2] {
        let is_fixed = || Lineage::among(batch.columns()).is_some_and(|(_, lineage)| lineage.is_dense());
        if batch.rows() > SMALL_ROWS || batch.is_too_wide() || (self.passes_fixed && is_fixed()) {
            return [self.take(), Some(batch)];
        }
        let Some(first) = &self.first else {
            self.first = Some(batch);
            return [None, None];
        };
        let read = self.positions(first);
        let first = first.project(&read);
        if self.waiting.rows == 0 {
            self.waiting.add_like(&first, &first);
        }
        self.waiting.add_like(&batch.project(&read), &first);
        let is_full = self.waiting.rows >= FULL_ROWS || self.waiting.bytes >= FULL_BYTES;
        [if is_full { self.take() } else { None }, None]
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    /// All that is held. The columns that nobody reads may have become NULL.
    pub fn take(&mut self) -> Option<Batch> {
        let first = self.first.take()?;
        let Some(joined) = self.waiting.take() else { return Some(first) };
        let (read, rows) = (self.positions(&first), joined.rows());
        let column = |(position, like): (usize, &Column)| match read.binary_search(&position) {
            Ok(at) => joined.column(at).clone(),
            Err(_) => Column::null(like.data_type(), rows),
        };
        Some(Batch::new(first.columns().iter().enumerate().map(column).collect(), rows))
    }

    fn positions(&self, batch: &Batch) -> Vec<usize> {
        let all = 0..batch.columns().len();
        self.read.as_ref().map_or_else(|| all.clone().collect(), |read| read.range(all.clone()).copied().collect())
    }
}

/// What `readers`, and theirs, read of the rows that they are given.
pub(crate) fn read_by(readers: &[Pipe]) -> Read {
    let mut read = BTreeSet::new();
    readers.iter().try_for_each(|pipe| note_read(pipe, &mut read))?;
    Some(Arc::new(read))
}

/// Gives `None` if the pipe may read any column.
fn note_read(pipe: &Pipe, read: &mut BTreeSet<usize>) -> Option<()> {
    match &pipe.operator {
        Operator::Project(values) => {
            let later = read_by(&pipe.readers);
            let is_wanted = |at: &usize| later.as_ref().is_none_or(|later| later.contains(at));
            let is_read = |(at, value): &(usize, &Expr)| is_wanted(at) || !matches!(value.kind, ExprKind::Column(_));
            values.iter().enumerate().filter(is_read).for_each(|(_, value)| note_columns(value, read));
            return Some(());
        }
        Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation) => {
            let arguments = aggregation.calls.iter().flat_map(|call| &call.arguments);
            aggregation.keys.iter().chain(arguments).for_each(|value| note_columns(value, read));
            return Some(());
        }
        Operator::Filter(condition) => note_columns(condition, read),
        Operator::Join(_, join) | Operator::Fetch(_, join, _) => {
            join.keys.iter().map(|(left, _)| left).chain(&join.condition).for_each(|value| note_columns(value, read));
        }
        Operator::Unnest(lists) => read.extend(lists),
        Operator::UnlessLast => {}
        _ => return None,
    }
    // These operators leave their input's columns where they were.
    pipe.readers.iter().try_for_each(|reader| note_read(reader, read))
}

fn note_columns(value: &Expr, read: &mut BTreeSet<usize>) {
    if let ExprKind::Column(position) = value.kind {
        read.insert(position);
    }
    value.children().into_iter().for_each(|child| note_columns(child, read));
}
