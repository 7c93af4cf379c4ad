//! Joins a lane's rows, on the left, with a complete table, on the right.
//!
//! A result is a selection of each side, and no column is copied until a later operator reads it. Where each left row
//! has at most one match, which is the usual look-up, the left's columns are passed on as they are.

mod bands;
mod blocks;
mod bloom_filter;
mod consecutive;
mod divided;
pub(crate) mod fetch;
mod fixed;
mod index;
mod layered;
mod matches;
mod packed;
mod pairs;
mod ranks;
mod search;
mod sorted;
mod totals;

use std::{ops::Range, sync::Arc};

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::SchemaRef,
};
use baton_columns::{BATCH_ROWS, Batch, Column, Evaluator, Iteration, Kernels, Selection, simd};
use baton_plan::{Expr, ExprKind, JoinKind, Pipe, Role, Scope, Table, has_floats};

use self::{blocks::BlockJoin, fixed::FixedJoinSpec, pairs::Pairs, search::Search};
pub(crate) use self::{
    fixed::ranks,
    index::{Found, Index, Keys},
    packed::PackedRows,
};
use crate::{
    Part, Result,
    fixed::Computed,
    key_cache::Entries,
    keys::{Id, MISSING},
    lane::{Downstream, Operation},
    part::IndexName,
};

/// Fewer right rows are tried one by one in a join without a key, as constants.
const LEAST_SEARCHED_ROWS: usize = 64;

pub(crate) struct JoinSpec {
    kind: JoinKind,
    nulls_match: bool,
    left_key: Evaluator,
    right_key: Evaluator,
    right_exprs: Arc<[Expr]>,
    /// Left and right columns that are the same in every pair, so that the right one need never be gathered.
    twins: Vec<(usize, usize)>,
    condition: Option<Evaluator>,
    search: Option<Search>,
    /// Of an inner join, [`bands::summed_from`].
    summed_from: Option<usize>,
    /// See [`baton_plan::Reuse::row_key`].
    row_key: Vec<usize>,
    fixed: Option<FixedJoinSpec>,
    schema: SchemaRef,
    kernels: Kernels,
}

impl JoinSpec {
    pub fn new(join: &baton_plan::Join, schema: &SchemaRef, kernels: Kernels) -> Self {
        let (left, right): (Vec<Expr>, Vec<Expr>) = join.keys.iter().cloned().unzip();
        Self {
            kind: join.kind,
            nulls_match: join.nulls_match,
            left_key: Evaluator::with_kernels(&left, kernels),
            right_key: Evaluator::with_kernels(&right, kernels),
            right_exprs: right.into(),
            twins: join.keys.iter().filter(|_| kernels == Kernels::Fast).filter_map(twins).collect(),
            condition: join
                .condition
                .as_ref()
                .map(|condition| Evaluator::with_kernels(std::slice::from_ref(condition), kernels)),
            search: None,
            summed_from: None,
            row_key: Vec::new(),
            fixed: None,
            schema: schema.clone(),
            kernels,
        }
    }

    /// Lets it choose the order of its pairs by who reads them.
    pub fn read_by(self, Pipe { readers, reuse, .. }: &Pipe) -> Self {
        let row_key = if self.kernels == Kernels::Fast { reuse.row_key.clone() } else { Vec::new() };
        let origins: Vec<_> = (0..self.schema.fields().len()).map(Some).collect();
        Self {
            summed_from: bands::summed_from(readers, &origins).filter(|_| self.kind == JoinKind::Inner),
            row_key,
            ..self
        }
    }

    /// Lets it leave out the pairs that it, or a filter that follows it, is sure to drop. The right side has so many columns.
    pub fn searching(self, pipe: &Pipe, right_width: usize) -> Self {
        let width = self.schema.fields().len();
        let left_width =
            if self.gives_pairs() { width - right_width } else { width - usize::from(self.kind == JoinKind::Mark) };
        let ranges = pipe.ranges(left_width..left_width + right_width).filter(|_| self.kernels == Kernels::Fast);
        Self { search: ranges.map(Search::new), ..self }
    }

    /// Lets it remember its matches in `right`.
    pub fn with_fixed_keys(self, join: &baton_plan::Join, right: &Table) -> Self {
        let left: Vec<Expr> = join.keys.iter().map(|(left, _)| left.clone()).collect();
        let is_state = matches!(right.role, Role::State(_));
        let is_made_anew = is_state || (right.scope, right.role) == (Scope::EachVersion, Role::Rows);
        let fixed = FixedJoinSpec {
            left_key: Computed::new(&left, self.kernels),
            right_key: self.right_exprs.iter().map(|key| key.as_column().filter(|_| is_made_anew)).collect(),
            is_lasting: right.scope == Scope::Once && !is_state,
            is_state,
        };
        Self { fixed: Some(fixed), ..self }
    }

    /// The operator of one lane.
    pub fn start(self: &Arc<Self>, right: Arc<Part>) -> Box<dyn Operation> {
        match right.blocks() {
            [] => Box::new(Join::new(self.clone(), right)),
            _ => Box::new(BlockJoin::new(self.clone(), right)),
        }
    }

    /// The same, for the table that has this index. It must keep no right rows.
    pub fn start_with(self: &Arc<Self>, index: Arc<Index>) -> Box<dyn Operation> {
        let no_rows = Arc::new(Part::new(self.schema.clone(), Vec::new()));
        Box::new(Join { index: Some(index), ..Join::new(self.clone(), no_rows) })
    }

    /// The index of `right` that all its readers use. `entries` are the join's.
    pub fn shared_index(&self, right: &Part, entries: Option<Entries>, iteration: &Iteration) -> Result<Arc<Index>> {
        let name = IndexName { key: self.right_exprs.clone(), kernels: self.kernels };
        let reuse = || self.fixed.as_ref()?.index(right, &entries?);
        right.index_unless(name, reuse, |rows| self.index(rows, iteration))
    }

    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.condition.iter().chain([&self.left_key]).try_for_each(|evaluator| evaluator.bind(iteration))
    }

    fn index(&self, right: &Batch, iteration: &Iteration) -> Result<Index> {
        Index::build(right, &self.right_key.evaluate_under_lock(right, iteration)?, self.kernels)
    }

    /// Rows that have the same key, side by side.
    fn pairs(&self, left: &Batch, right: &Batch) -> Batch {
        let mut columns = [left.columns(), right.columns()].concat();
        for &(original, twin) in &self.twins {
            columns[left.columns().len() + twin] = left.column(original).clone();
        }
        Batch::new(columns, left.rows())
    }

    fn gives_pairs(&self) -> bool {
        matches!(self.kind, JoinKind::Inner | JoinKind::Left | JoinKind::Right | JoinKind::Full)
    }

    fn keeps_right(&self) -> bool {
        matches!(self.kind, JoinKind::Right | JoinKind::Full)
    }
}

fn twins((left, right): &(Expr, Expr)) -> Option<(usize, usize)> {
    match (&left.kind, &right.kind) {
        (ExprKind::Column(original), ExprKind::Column(twin)) if !has_floats(&left.data_type) => {
            Some((*original, *twin))
        }
        _ => None,
    }
}

struct Join {
    spec: Arc<JoinSpec>,
    right: Arc<Part>,
    index: Option<Arc<Index>>,
    matcher: Matcher,
    /// Whether no row has come since the latest punctuation.
    is_punctuated: bool,
    /// The only batch since then, which may be joined in layers if another punctuation comes next.
    first: Option<Batch>,
}

/// Right rows, and the left row that they may match.
type Stretch = (Range<u32>, u32);

/// Right rows; and if they have been sorted, the position of each in its index.
type Right<'a> = (&'a Batch, Option<&'a [u32]>);

/// Makes the join's rows, once the right rows with each left row's key have been found.
struct Matcher {
    spec: Arc<JoinSpec>,
    /// For a right or full join, which right rows have had a match.
    right_matched: Vec<bool>,
}

impl Join {
    fn new(spec: Arc<JoinSpec>, right: Arc<Part>) -> Self {
        let right_matched = if spec.keeps_right() { vec![false; right.rows()] } else { Vec::new() };
        Self {
            matcher: Matcher { spec: spec.clone(), right_matched },
            spec,
            right,
            index: None,
            is_punctuated: true,
            first: None,
        }
    }

    fn index(&mut self, next: &Downstream) -> Result<Arc<Index>> {
        if let Some(index) = &self.index {
            return Ok(index.clone());
        }
        let index = self.spec.shared_index(&self.right, next.entries(), next.iteration)?;
        Ok(self.index.insert(index).clone())
    }

    /// The right's rows as words, if they suit that. In the loop, a later operator often reads few of the matches, and
    /// gains from their being gathered late.
    fn packed_rows(&self, iteration: &Iteration) -> Option<Arc<PackedRows>> {
        let JoinSpec { kind, right_exprs, condition, kernels, .. } = &*self.spec;
        let is_look_up = matches!(kind, JoinKind::Inner | JoinKind::Left) && condition.is_none();
        let [key] = &right_exprs[..] else { return None };
        let key = key.as_column().filter(|_| is_look_up && *kernels == Kernels::Fast && iteration.version() == 0)?;
        self.right.packed(key)
    }

    fn push_now(&mut self, left: Batch, next: &mut Downstream) -> Result<()> {
        if let Some(packed) = self.packed_rows(next.iteration) {
            let (matched, right) = packed.find(&self.spec.left_key.evaluate(&left, next.iteration)?[0]);
            return match self.spec.kind {
                JoinKind::Left => next.emit(beside(&left, &right)),
                _ => next.emit(self.spec.pairs(&left, &right).filter(&matched)),
            };
        }
        let index = self.index(next)?;
        if self.suits_bands(&left, &index.rows) {
            return self.push_bands(left, &index.rows, next);
        }
        let spec = self.spec.clone();
        let JoinSpec { nulls_match, kernels, .. } = *spec;
        if let Some(fixed) = self.spec.fixed.as_ref().filter(|_| !self.spec.keeps_right())
            && let Some(entries) = next.entries()
            && let Some(found) = fixed.find(&left, (&index, nulls_match), &entries, next.iteration)
        {
            return self.push_found(left, &index, found, next);
        }
        if let Some(condition) =
            spec.condition.as_ref().filter(|_| spec.right_exprs.is_empty() && kernels == Kernels::Fast)
            && (2..=left.rows()).contains(&index.rows.rows())
            && !self.spec.keeps_right()
            && (spec.search.is_none() || index.rows.rows() < LEAST_SEARCHED_ROWS)
        {
            return self.matcher.push_row_by_row(left, &index.rows, condition, next);
        }
        spec.left_key.each_piece(&left, next.iteration, |left, key| {
            // Rows without a match are dropped anyway, so they need no id that says so.
            if matches!(spec.kind, JoinKind::Inner | JoinKind::Semi)
                && let Some(passed) = index.bloom_filter.passed(key.columns())
            {
                if !passed.has_true() {
                    return Ok(());
                }
                let (both, width) = (beside(&left, &key).filter(&passed), left.columns().len());
                let (left, key) = both.columns().split_at(width);
                let ids = index.keys.find(key, both.rows(), nulls_match)?;
                return self.push_found(Batch::new(left.to_vec(), both.rows()), &index, Found::Ids(ids), next);
            }
            // A right or full join must know which of the right's rows were found, which only ids tell.
            let found = match spec.keeps_right() && index.rows.rows() > 0 {
                true => Found::Ids(index.keys.find(key.columns(), left.rows(), nulls_match)?),
                false => index.find(key.columns(), left.rows(), nulls_match, kernels, |rows| {
                    spec.right_key.evaluate(rows, next.iteration)
                })?,
            };
            self.push_found(left, &index, found, next)
        })
    }

    fn push_found(&mut self, left: Batch, index: &Index, found: Found, next: &mut Downstream) -> Result<()> {
        let keys = &index.keys;
        match found {
            Found::One(positions, right) if positions.period() == Some(left.rows()) => {
                self.matcher.push_beside(left, &right, next)
            }
            Found::One(positions, right) => self.matcher.push_beside(left, &right.take(&positions), next),
            Found::Ids(ids) if let Some(starts) = self.runs_for_bands(&ids, index) => {
                self.push_runs(&left, (&ids, &starts), index, next)
            }
            Found::Ids(ids) if self.spec.search.is_some() && !keys.is_unique() => {
                let mut left_matched = vec![false; left.rows()];
                self.matcher.try_matches(&left, index, &ids, &mut left_matched, next)?;
                self.matcher.emit_left(left, left_matched.into(), next)
            }
            Found::Ids(ids) => {
                self.matcher.push_found(left, &index.rows, ids, keys.is_unique(), |id| keys.rows_of(id), next)
            }
        }
    }
}

impl Matcher {
    /// Each left row has the id of its key, or [`MISSING`]. `rows_of` gives the rows of `right` for an id, and if keys are
    /// unique, that is the row with its number.
    fn push_found(
        &mut self,
        left: Batch,
        right: &Batch,
        ids: Vec<Id>,
        is_unique: bool,
        rows_of: impl Fn(Id) -> Range<u32>,
        next: &mut Downstream,
    ) -> Result<()> {
        match &self.spec.condition {
            None if !self.spec.gives_pairs() => self.emit_left(left, has_match(&ids), next),
            _ if is_unique && !self.spec.keeps_right() && !ids.contains(&MISSING) => {
                self.push_beside(left, &rows_at(right, ids), next)
            }
            None if is_unique => self.push_unique(left, right, ids, next),
            _ => self.push_repeated(left, right, ids.iter().map(|&id| rows_of(id)), next),
        }
    }

    /// Each row of `left` has the same key as the row of `right` beside it, and as no other.
    fn push_beside(&self, left: Batch, right: &Batch, next: &mut Downstream) -> Result<()> {
        let pairs = self.spec.pairs(&left, right);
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
    fn push_unique(&mut self, left: Batch, right: &Batch, ids: Vec<Id>, next: &mut Downstream) -> Result<()> {
        if self.spec.keeps_right() {
            ids.iter().filter(|&&id| id != MISSING).for_each(|&id| self.right_matched[id as usize] = true);
        }
        let matched = has_match(&ids);
        let right = right.take(&Selection::with_nulls(ids, Some(NullBuffer::new(matched.clone()))));
        match self.spec.kind {
            JoinKind::Left | JoinKind::Full => next.emit(beside(&left, &right)),
            _ => next.emit(self.spec.pairs(&left, &right).filter(&matched)),
        }
    }

    /// Without a key, tries each of a few right rows as constants, so that nothing is gathered for the pairs that fail.
    fn push_row_by_row(&self, left: Batch, right: &Batch, condition: &Evaluator, next: &mut Downstream) -> Result<()> {
        let mut left_matched = BooleanBuffer::new_unset(left.rows());
        for row in 0..right.rows() {
            let constants = right.columns().iter().map(|column| column.repeat(row, left.rows()));
            let pairs = beside(&left, &Batch::new(constants.collect(), left.rows()));
            let matched = condition.evaluate(&pairs, next.iteration)?[0].true_rows();
            if self.spec.gives_pairs() && matched.has_true() {
                next.emit(pairs.filter(&matched))?;
            }
            left_matched = &left_matched | &matched;
        }
        self.emit_left(left, left_matched, next)
    }

    /// `matches` has the right rows that each left row may match.
    fn push_repeated(
        &mut self,
        left: Batch,
        right: &Batch,
        matches: impl Iterator<Item = Range<u32>>,
        next: &mut Downstream,
    ) -> Result<()> {
        let mut left_matched = vec![false; left.rows()];
        self.try_pairs(&left, (right, None), matches.zip(0..), &mut left_matched, next)?;
        if self.spec.kind == JoinKind::Inner { Ok(()) } else { self.emit_left(left, left_matched.into(), next) }
    }

    /// Tries stretches of right rows, each with a left row. Those ascend. A join that only asks whether there is a match tries
    /// one right row for each, and then ever more for those that still have none.
    fn try_pairs(
        &mut self,
        left: &Batch,
        right: Right,
        stretches: impl Iterator<Item = Stretch>,
        left_matched: &mut [bool],
        next: &mut Downstream,
    ) -> Result<()> {
        if self.spec.gives_pairs() {
            return self.try_all_pairs(left, right, stretches, left_matched, next);
        }
        let (mut open, mut step) = (Vec::from_iter(stretches), 1u32);
        loop {
            open.retain(|(rest, row)| !rest.is_empty() && !left_matched[*row as usize]);
            if open.is_empty() {
                return Ok(());
            }
            let tried = open.iter_mut().map(|(rest, row)| (take_front(rest, step), *row));
            self.try_all_pairs(left, right, tried, left_matched, next)?;
            step = step.saturating_mul(4);
        }
    }

    /// A batch at a time.
    fn try_all_pairs(
        &mut self,
        left: &Batch,
        right: Right,
        stretches: impl Iterator<Item = Stretch>,
        left_matched: &mut [bool],
        next: &mut Downstream,
    ) -> Result<()> {
        let mut pairs = Pairs::default();
        for (mut rest, row) in stretches {
            while !rest.is_empty() {
                pairs.push(row, take_front(&mut rest, (BATCH_ROWS - pairs.rows) as u32));
                if pairs.rows == BATCH_ROWS {
                    self.emit_pairs(left, right, std::mem::take(&mut pairs), left_matched, next)?;
                }
            }
        }
        self.emit_pairs(left, right, pairs, left_matched, next)
    }

    fn emit_pairs(
        &mut self,
        left: &Batch,
        (right, order): Right,
        pairs: Pairs,
        left_matched: &mut [bool],
        next: &mut Downstream,
    ) -> Result<()> {
        if pairs.rows == 0 {
            return Ok(());
        }
        let left_rows = pairs.left_rows();
        let candidates = self.spec.pairs(&left.take(&left_rows), &pairs.take_right(right));
        let matched = match &self.spec.condition {
            Some(condition) => condition.evaluate(&candidates, next.iteration)?[0].true_rows(),
            None => BooleanBuffer::new_set(candidates.rows()),
        };
        if self.spec.kind != JoinKind::Inner {
            mark(left_matched, &left_rows, &matched);
        }
        if self.spec.keeps_right() {
            let rows = pairs.right_rows().positions().to_buffer::<i32>();
            let row = |pair: usize| order.map_or(rows[pair] as usize, |order| order[rows[pair] as usize] as usize);
            matched.set_indices().for_each(|pair| self.right_matched[row(pair)] = true);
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

    /// Gives the right rows that have had no match.
    fn emit_right(&self, right: &Batch, matched: &[bool], next: &mut Downstream) -> Result<()> {
        let alone = right.filter(&matched.iter().map(|matched| !matched).collect());
        let left_columns = self.spec.schema.fields().len() - alone.columns().len();
        next.emit(beside(&self.nulls(0..left_columns, alone.rows()), &alone))
    }

    /// Rows of NULLs, for these columns of the result.
    fn nulls(&self, columns: std::ops::Range<usize>, rows: usize) -> Batch {
        Batch::new(columns.map(|at| Column::null(self.spec.schema.field(at).data_type(), rows)).collect(), rows)
    }
}

impl Operation for Join {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.spec.bind(iteration)
    }

    fn matches(&mut self, left: &Batch, next: &mut Downstream) -> Result<Option<crate::fused::Matches>> {
        self.even_matches(left, next)
    }

    fn push(&mut self, left: Batch, next: &mut Downstream) -> Result<()> {
        if std::mem::take(&mut self.is_punctuated)
            && !self.spec.row_key.is_empty()
            && !self.index(next)?.keys.is_unique()
        {
            self.first = Some(left);
            return Ok(());
        }
        self.first.take().into_iter().chain([left]).try_for_each(|left| self.push_now(left, next))
    }

    fn punctuate(&mut self, next: &mut Downstream) -> Result<bool> {
        self.is_punctuated = true;
        self.first.take().map_or(Ok(()), |first| self.push_layers(first, next))?;
        Ok(!self.spec.keeps_right())
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.first.take().map_or(Ok(()), |first| self.push_now(first, next))?;
        // A key that cannot be computed must fail whether or not this lane had rows.
        if self.spec.right_exprs.iter().any(|expr| !matches!(expr.kind, ExprKind::Column(_))) {
            self.index(next)?;
        }
        if !self.matcher.right_matched.contains(&false) {
            return Ok(());
        }
        let rows = self.index.as_ref().map_or_else(|| self.right.whole(), |index| index.rows.clone());
        self.matcher.emit_right(&rows, &self.matcher.right_matched, next)
    }
}

fn beside(left: &Batch, right: &Batch) -> Batch {
    Batch::new([left.columns(), right.columns()].concat(), left.rows())
}

/// If both sides have the same keys in the same order, as a table and a carried one of its rows do, that is a slice.
fn rows_at(rows: &Batch, ids: Vec<Id>) -> Batch {
    let is_stretch = ids[ids.len() - 1].wrapping_sub(ids[0]) as usize == ids.len() - 1
        && ids.iter().zip(&ids[1..]).fold(true, |all, (id, next)| all & (id + 1 == *next));
    if is_stretch { rows.slice(ids[0] as usize, ids.len()) } else { rows.take(&Selection::new(ids)) }
}

/// Takes at most so many rows off the front of `rest`.
#[inline]
fn take_front(rest: &mut Range<u32>, most: u32) -> Range<u32> {
    let end = rest.end.min(rest.start.saturating_add(most));
    std::mem::replace(&mut rest.start, end)..end
}

fn has_match(ids: &[Id]) -> BooleanBuffer {
    simd::bits(ids, |id| id != MISSING)
}

fn mark(flags: &mut [bool], rows: &Selection, matched: &BooleanBuffer) {
    let rows = rows.positions().to_buffer::<i32>();
    matched.set_indices().for_each(|pair| flags[rows[pair] as usize] = true);
}
