//! Joins small batches before an operator's readers see them.
//!
//! A filter that keeps one row in a thousand leaves some thirty of a batch, and its readers would spend all their time
//! starting kernels. Only the columns that they will read are copied.

use std::sync::Arc;

use baton_columns::{BATCH_ROWS, Batch, Column, Lineage};
use baton_plan::{Columns, Expr, ExprKind, Operator, Pipe};

use crate::{layers::Layers, waiting::Waiting};

/// A batch with more rows than this is worth passing on by itself.
const SMALL_ROWS: usize = BATCH_ROWS / 32;
const FULL_ROWS: usize = BATCH_ROWS / 4;
const FULL_BYTES: usize = 1 << 20;

/// The positions of the columns that some pipes read, or `None` for all. Some may be beyond the last column.
pub(crate) type Read = Option<Arc<Columns>>;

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
        if batch.rows() > SMALL_ROWS
            || Layers::of(batch.columns()).is_some()
            || batch.is_too_wide()
            || (self.passes_fixed && is_fixed())
        {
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

/// What `readers`, and theirs, read of the rows that they are given. It walks all of them.
pub(crate) fn read_by(readers: &[Pipe]) -> Read {
    fn walk(readers: &[Pipe]) -> Option<Columns> {
        readers.iter().map(|pipe| read_through(pipe, walk(&pipe.readers))).fold(Some(Columns::new()), read_by_either)
    }
    walk(readers).map(Arc::new)
}

/// What a pipe reads of its input, given that its readers read `later` of its output. `None` stands for all columns.
pub(crate) fn read_through(pipe: &Pipe, later: Option<Columns>) -> Option<Columns> {
    let mut read = Columns::new();
    match &pipe.operator {
        Operator::Project(values) => {
            let is_wanted = |at: &usize| later.as_ref().is_none_or(|later| later.contains(at));
            let is_read = |(at, value): &(usize, &Expr)| is_wanted(at) || !matches!(value.kind, ExprKind::Column(_));
            values.iter().enumerate().filter(is_read).for_each(|(_, value)| note_columns(value, &mut read));
            return Some(read);
        }
        Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation) => {
            let arguments = aggregation.calls.iter().flat_map(|call| &call.arguments);
            aggregation.keys.iter().chain(arguments).for_each(|value| note_columns(value, &mut read));
            return Some(read);
        }
        Operator::Filter(condition) => note_columns(condition, &mut read),
        Operator::Join(_, join) | Operator::Fetch(_, join, _) => {
            let values = join.keys.iter().map(|(left, _)| left).chain(&join.condition);
            values.for_each(|value| note_columns(value, &mut read));
        }
        Operator::Unnest(lists) => read.extend(lists),
        Operator::UnlessLast => {}
        _ => return None,
    }
    // These operators leave their input's columns where they were.
    read_by_either(Some(read), later)
}

pub(crate) fn read_by_either(one: Option<Columns>, other: Option<Columns>) -> Option<Columns> {
    let mut both = [one?, other?];
    both.sort_by_key(Columns::len);
    let [fewer, mut more] = both;
    more.extend(fewer);
    Some(more)
}

fn note_columns(value: &Expr, read: &mut Columns) {
    if let ExprKind::Column(position) = value.kind {
        read.insert(position);
    }
    value.children().into_iter().for_each(|child| note_columns(child, read));
}
