//! Remembers which rules were true of the batch that this thread has scored last.
//!
//! A workflow typically scores all rows, keeps a few, and asks `rules_hit` for those. A lane runs depth first, so that
//! call comes before the next batch is scored. Filtering one bit for each rule costs far less than copying the columns
//! that the rules read and testing the rules again.

use std::{
    cell::RefCell,
    sync::{Arc, OnceLock, Weak},
};

use arrow::buffer::BooleanBuffer;
use baton_expr::Expr;

use super::predicate::Predicate;
use crate::{Batch, Selection, column::WeakColumn, eval::Context};

/// The bits of more rules would be several megabytes for each thread.
const MOST_RULES: usize = 512;

thread_local!(static LAST: RefCell<Option<Scored>> = const { RefCell::new(None) });

/// The predicates of a rule set, as one scope sees them.
#[derive(Debug)]
pub(super) struct Predicates {
    pub parsed: Vec<Arc<Predicate>>,
    /// The positions in the scope of the columns that they name.
    pub columns: Vec<usize>,
    renumbered: OnceLock<Vec<Expr>>,
}

/// It keeps neither the rules nor the columns alive.
struct Scored {
    predicates: Weak<Predicates>,
    /// `$iteration` and `$last`, which are all that a predicate can read apart from its columns.
    version: (u64, bool),
    columns: Vec<WeakColumn>,
    hits: Vec<BooleanBuffer>,
}

impl Predicates {
    pub fn new(parsed: Vec<Arc<Predicate>>, columns: Vec<usize>) -> Arc<Self> {
        Arc::new(Self { parsed, columns, renumbered: OnceLock::new() })
    }

    /// Notes the rows of which each is true. `batch` has the [`Self::columns`].
    pub fn remember(self: &Arc<Self>, batch: &Batch, iteration: &dyn Context, hits: &[BooleanBuffer]) {
        LAST.set((hits.len() <= MOST_RULES).then(|| Scored {
            predicates: Arc::downgrade(self),
            version: (iteration.version(), iteration.is_last()),
            columns: batch.columns().iter().map(WeakColumn::new).collect(),
            hits: hits.to_vec(),
        }));
    }

    /// If `batch` was taken from the one that was last scored, by the same predicates: the rows of that of which each is
    /// true, and the selections that lead from there to `batch`.
    pub fn recall<'a>(
        &self,
        batch: &'a Batch,
        iteration: &dyn Context,
    ) -> Option<(Vec<BooleanBuffer>, Vec<&'a Selection>)> {
        LAST.with_borrow(|last| {
            let last = last.as_ref().filter(|last| {
                last.version == (iteration.version(), iteration.is_last())
                    && last.columns.len() == batch.columns().len()
            })?;
            let mut paths = batch.columns().iter().zip(&last.columns).map(|(own, scored)| scored.selections_to(own));
            let path = paths.next()??;
            let is_alike = |other: Vec<&Selection>| {
                other.len() == path.len() && other.iter().zip(&path).all(|(other, first)| other.ptr_eq(first))
            };
            (paths.all(|other| other.is_some_and(is_alike))
                && path.iter().all(|selection| selection.nulls().is_none())
                && last.predicates.upgrade()?.renumbered() == self.renumbered())
            .then(|| (last.hits.clone(), path))
        })
    }

    /// With positions among [`Self::columns`], which makes them the same for any scope.
    fn renumbered(&self) -> &[Expr] {
        let position = |column| self.columns.iter().position(|&own| own == column).expect("all are among those");
        self.renumbered.get_or_init(|| self.parsed.iter().map(|it| it.expression.renumbered(position)).collect())
    }
}
