//! Joins a lane's rows, on the left, with a complete table, on the right.
//!
//! A result is a selection of each side, and no column is copied until a later operator reads it. Where each left row
//! has at most one match, which is the usual look-up, the left's columns are passed on as they are.

mod index;

use std::sync::Arc;

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::SchemaRef,
};
use baton_columns::{BATCH_ROWS, Batch, Column, Evaluator, Iteration, Selection};
use baton_plan::{Expr, ExprKind, JoinKind};
pub(crate) use index::Index;

use crate::{
    Kernels, Part, Result,
    keys::{Id, MISSING},
    lane::{Downstream, Operation},
    part::IndexName,
};

pub(crate) struct JoinSpec {
    kind: JoinKind,
    nulls_match: bool,
    left_key: Evaluator,
    right_key: Evaluator,
    right_exprs: Arc<[Expr]>,
    condition: Option<Evaluator>,
    schema: SchemaRef,
    kernels: Kernels,
}

impl JoinSpec {
    pub fn new(join: &baton_plan::Join, schema: &SchemaRef, kernels: Kernels) -> Self {
        let (left, right): (Vec<Expr>, Vec<Expr>) = join.keys.iter().cloned().unzip();
        Self {
            kind: join.kind,
            nulls_match: join.nulls_match,
            left_key: Evaluator::new(&left),
            right_key: Evaluator::new(&right),
            right_exprs: right.into(),
            condition: join.condition.as_ref().map(|condition| Evaluator::new(std::slice::from_ref(condition))),
            schema: schema.clone(),
            kernels,
        }
    }

    fn gives_pairs(&self) -> bool {
        matches!(self.kind, JoinKind::Inner | JoinKind::Left | JoinKind::Right | JoinKind::Full)
    }

    fn keeps_right(&self) -> bool {
        matches!(self.kind, JoinKind::Right | JoinKind::Full)
    }
}

pub(crate) struct Join {
    spec: Arc<JoinSpec>,
    right: Arc<Part>,
    index: Option<Arc<Index>>,
    /// For a right or full join, which right rows have had a match.
    right_matched: Vec<bool>,
}

impl Join {
    pub fn new(spec: Arc<JoinSpec>, right: Arc<Part>) -> Self {
        let right_matched = if spec.keeps_right() { vec![false; right.rows()] } else { Vec::new() };
        Self { spec, right, index: None, right_matched }
    }

    fn index(&mut self, iteration: &Iteration) -> Result<Arc<Index>> {
        if let Some(index) = &self.index {
            return Ok(index.clone());
        }
        let JoinSpec { right_key, right_exprs, kernels, .. } = &*self.spec;
        let name = IndexName { key: right_exprs.clone(), kernels: *kernels };
        let index =
            self.right.index(name, |rows| Index::build(rows, &right_key.evaluate(rows, iteration)?, *kernels))?;
        Ok(self.index.insert(index).clone())
    }

    /// Each row of `left` has the same key as the row of `right` beside it, and as no other.
    fn push_beside(&self, left: Batch, right: &Batch, next: &mut Downstream) -> Result<()> {
        let pairs = beside(&left, right);
        let matched = match &self.spec.condition {
            None if self.spec.gives_pairs() => return next.emit(pairs),
            None => BooleanBuffer::new_set(left.rows()),
            Some(condition) => condition.evaluate(&pairs, next.iteration)?[0].true_rows(),
        };
        if self.spec.gives_pairs() {
            next.emit(pairs.filter(&matched))?;
        }
        self.emit_left(left, matched, next)
    }

    /// Every id is the number of a right row or [`MISSING`], and there is no further condition.
    fn push_unique(&mut self, left: Batch, index: &Index, ids: Vec<Id>, next: &mut Downstream) -> Result<()> {
        if self.spec.keeps_right() {
            ids.iter().filter(|&&id| id != MISSING).for_each(|&id| self.right_matched[id as usize] = true);
        }
        let matched = found(&ids);
        let right = index.rows.take(&Selection::with_nulls(ids, Some(NullBuffer::new(matched.clone()))));
        let pairs = beside(&left, &right);
        next.emit(if matches!(self.spec.kind, JoinKind::Left | JoinKind::Full) {
            pairs
        } else {
            pairs.filter(&matched)
        })
    }

    /// Lists every pair of rows with one key, a batch at a time.
    fn push_repeated(&mut self, left: Batch, index: &Index, ids: &[Id], next: &mut Downstream) -> Result<()> {
        let mut left_matched = vec![false; left.rows()];
        let mut pairs = Pairs::default();
        for (row, id) in ids.iter().enumerate() {
            for matches in index.keys.rows_of(id).chunks(BATCH_ROWS) {
                if pairs.right.len() + matches.len() > BATCH_ROWS {
                    self.emit_pairs(&left, index, std::mem::take(&mut pairs), &mut left_matched, next)?;
                }
                for &right in matches {
                    pairs.left.push(row as u32);
                    pairs.right.push(right);
                }
            }
        }
        self.emit_pairs(&left, index, pairs, &mut left_matched, next)?;
        if self.spec.kind == JoinKind::Inner { Ok(()) } else { self.emit_left(left, left_matched.into(), next) }
    }

    fn emit_pairs(
        &mut self,
        left: &Batch,
        index: &Index,
        pairs: Pairs,
        left_matched: &mut [bool],
        next: &mut Downstream,
    ) -> Result<()> {
        if pairs.left.is_empty() {
            return Ok(());
        }
        let (left_rows, right_rows) = (Selection::new(pairs.left), Selection::new(pairs.right));
        let candidates = beside(&left.take(&left_rows), &index.rows.take(&right_rows));
        let matched = match &self.spec.condition {
            Some(condition) => condition.evaluate(&candidates, next.iteration)?[0].true_rows(),
            None => BooleanBuffer::new_set(candidates.rows()),
        };
        if self.spec.kind != JoinKind::Inner {
            mark(left_matched, &left_rows, &matched);
        }
        if self.spec.keeps_right() {
            mark(&mut self.right_matched, &right_rows, &matched);
        }
        if self.spec.gives_pairs() { next.emit(candidates.filter(&matched)) } else { Ok(()) }
    }

    /// Gives whatever depends on whether a left row has any match.
    fn emit_left(&self, left: Batch, matched: BooleanBuffer, next: &mut Downstream) -> Result<()> {
        match self.spec.kind {
            JoinKind::Inner | JoinKind::Right => Ok(()),
            JoinKind::Semi => next.emit(left.filter(&matched)),
            JoinKind::Anti => next.emit(left.filter(&!&matched)),
            JoinKind::Mark => {
                next.emit(beside(&left, &Batch::new(vec![Column::from_bools(matched, None)], left.rows())))
            }
            JoinKind::Left | JoinKind::Full => {
                let alone = left.filter(&!&matched);
                next.emit(beside(
                    &alone,
                    &self.nulls(left.columns().len()..self.spec.schema.fields().len(), alone.rows()),
                ))
            }
        }
    }

    /// Rows of NULLs, for these columns of the result.
    fn nulls(&self, columns: std::ops::Range<usize>, rows: usize) -> Batch {
        Batch::new(columns.map(|at| Column::null(self.spec.schema.field(at).data_type(), rows)).collect(), rows)
    }
}

impl Operation for Join {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.spec.condition.iter().chain([&self.spec.left_key]).try_for_each(|evaluator| evaluator.bind(iteration))
    }

    fn push(&mut self, left: Batch, next: &mut Downstream) -> Result<()> {
        let index = self.index(next.iteration)?;
        let key = self.spec.left_key.evaluate(&left, next.iteration)?;
        let is_unique = index.keys.repeats.is_none();
        if is_unique && !self.spec.keeps_right() {
            if key.is_empty() {
                let columns = index.rows.columns().iter().map(|column| column.repeat(0, left.rows())).collect();
                return self.push_beside(left.clone(), &Batch::new(columns, left.rows()), next);
            }
            if let Some(right) = index.certain_matches(&key) {
                return self.push_beside(left, &right, next);
            }
        }
        let ids = match index.rows.rows() {
            0 => vec![MISSING; left.rows()],
            _ => index.keys.table.find(&key, left.rows(), self.spec.nulls_match)?,
        };
        match &self.spec.condition {
            None if !self.spec.gives_pairs() => self.emit_left(left, found(&ids), next),
            _ if is_unique && !self.spec.keeps_right() && !ids.contains(&MISSING) => {
                self.push_beside(left, &index.rows.take(&Selection::new(ids)), next)
            }
            None if is_unique => self.push_unique(left, &index, ids, next),
            _ => self.push_repeated(left, &index, &ids, next),
        }
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        // A key that cannot be computed must fail whether or not this lane had rows.
        if self.spec.right_exprs.iter().any(|expr| !matches!(expr.kind, ExprKind::Column(_))) {
            self.index(next.iteration)?;
        }
        if !self.right_matched.contains(&false) {
            return Ok(());
        }
        let alone = self.right.whole().filter(&self.right_matched.iter().map(|matched| !matched).collect());
        let left_columns = self.spec.schema.fields().len() - alone.columns().len();
        next.emit(beside(&self.nulls(0..left_columns, alone.rows()), &alone))
    }
}

/// Row numbers, side by side.
#[derive(Default)]
struct Pairs {
    left: Vec<u32>,
    right: Vec<u32>,
}

fn beside(left: &Batch, right: &Batch) -> Batch {
    Batch::new([left.columns(), right.columns()].concat(), left.rows())
}

fn found(ids: &[Id]) -> BooleanBuffer {
    BooleanBuffer::collect_bool(ids.len(), |row| ids[row] != MISSING)
}

fn mark(flags: &mut [bool], rows: &Selection, matched: &BooleanBuffer) {
    let rows = rows.positions().to_buffer::<i32>();
    matched.set_indices().for_each(|pair| flags[rows[pair] as usize] = true);
}
