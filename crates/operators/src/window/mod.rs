//! Window functions. The rows are sorted once, by partition and order, and each call then takes one pass over them.

mod frame;
mod layered;
mod layout;
mod pieces;
mod position;
mod quantiles;
mod spilled;

use std::sync::Arc;

use arrow::compute::SortOptions;
use baton_columns::{Batch, Column, Evaluator, Iteration, Kernels, Selection};
use baton_functions::Earlier;
use baton_plan::{AggregateCall, EvalError, Expr, Pipe, WindowCall, WindowFunction, has_floats};

use self::{
    frame::{Frames, RangeKey},
    layout::Layout,
    pieces::{Held, Piece},
    quantiles::Quantiles,
    spilled::Spilled,
};
use crate::{
    Result,
    aggregate::any_nulls,
    keys::KeyTable,
    lane::{Downstream, Operation},
    layers::unless_wide,
    order::{Digits, Direction, Presorted},
};

/// The results of several partitions may take so much together, or so much for each row if that is more.
const MOST_RESULT_BYTES: usize = 32 << 20;
const MOST_RESULT_BYTES_PER_ROW: usize = 1 << 10;

pub(crate) struct WindowSpec {
    window: baton_plan::Window,
    partition_by: Evaluator,
    order_by: Evaluator,
    /// The keys of both.
    keys: Evaluator,
    /// The arguments of each call.
    arguments: Vec<Evaluator>,
    is_streaming: bool,
    takes_layers: bool,
    quantiles: Option<Quantiles>,
    kernels: Kernels,
}

impl WindowSpec {
    pub fn new(window: &baton_plan::Window, pipe: &Pipe, kernels: Kernels) -> Self {
        let is_streaming = pipe.reuse.is_streaming;
        let evaluator =
            |exprs: Vec<&Expr>| Evaluator::with_kernels(&Vec::from_iter(exprs.into_iter().cloned()), kernels);
        Self {
            window: window.clone(),
            partition_by: evaluator(window.partition_by.iter().collect()),
            order_by: evaluator(window.order_by.iter().map(|key| &key.value).collect()),
            keys: evaluator(window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.value)).collect()),
            arguments: window.calls.iter().map(|call| evaluator(call.function.arguments())).collect(),
            is_streaming,
            takes_layers: is_streaming && kernels == Kernels::Fast && window.suits_layers(),
            quantiles: Quantiles::of(window, pipe).filter(|_| kernels == Kernels::Fast),
            kernels,
        }
    }

    fn hold(&self) -> Held {
        Held::new(self.window.partition_by.iter().map(|key| &key.data_type), self.kernels)
    }

    /// Emits the rows of `piece` with their results. Only a partition needs all its keys and arguments at once, and
    /// their size is not known before they are evaluated. So a piece for which they are too large is halved.
    fn give(&self, piece: Piece, next: &mut Downstream) -> Result<()> {
        match self.evaluate(&piece, next) {
            Err(EvalError::NoRoom(_)) if piece.can_be_halved() => {
                piece.into_halves().into_iter().try_for_each(|half| self.give(half, next))
            }
            rows => next.emit(rows?),
        }
    }

    /// Emits `rows` with their results, if their partitions can be told apart without a table. Gives whether it has.
    fn give_whole_partitions(&self, rows: &Batch, next: &mut Downstream) -> Result<bool> {
        if self.takes_layers
            && let Some(results) = unless_wide(self.of_layers(rows, next.iteration))?
        {
            return next.emit(results).map(|()| true);
        }
        let key = self.partition_by.evaluate_unless_wide(rows, next.iteration);
        let Some(piece) = unless_wide(key.map(|key| Piece::if_sorted(rows, &key)))? else { return Ok(false) };
        if let Some(quantiles) = &self.quantiles
            && quantiles.give(std::slice::from_ref(rows), &piece.ids, piece.partitions, next)?
        {
            return Ok(true);
        }
        let results = unless_wide(self.evaluate(&piece, next).map(Some))?;
        results.map_or(Ok(false), |results| next.emit(results).map(|()| true))
    }

    /// The rows of `piece`, with the results beside them.
    fn evaluate(&self, piece: &Piece, next: &mut Downstream) -> Result<Batch> {
        let iteration = next.iteration;
        let (batch, order_by) = (&piece.rows, piece.evaluate(&self.order_by, &piece.rows, iteration)?);
        let (order, layout) = self.sort(piece, &order_by, iteration)?;
        let arranged = |column: &Column| order.as_ref().map_or_else(|| column.clone(), |order| column.take(order));
        let first_key = order_by.first().map(arranged);
        let mut columns: Vec<Column> = batch.columns().iter().map(arranged).collect();
        let sorted = Batch::new(columns.clone(), batch.rows());
        let mut result_bytes = 0;
        for (call, arguments) in self.window.calls.iter().zip(&self.arguments) {
            let arguments = piece.evaluate(arguments, &sorted, iteration)?;
            let results = self.compute(call, &arguments, first_key.as_ref(), &layout)?;
            // A piece is at least a partition, and there may be hundreds of calls.
            result_bytes += results.bytes();
            if piece.can_be_halved() && result_bytes > MOST_RESULT_BYTES.max(MOST_RESULT_BYTES_PER_ROW * batch.rows()) {
                return Err(EvalError::NoRoom("the results of its window are too large".into()));
            }
            next.reserve(result_bytes)?;
            columns.push(results);
        }
        Ok(Batch::new(columns, batch.rows()))
    }

    /// The rows in the window's order, unless they are in it already; and where its partitions and peers then lie.
    fn sort(&self, piece: &Piece, order_by: &[Column], iteration: &Iteration) -> Result<(Option<Selection>, Layout)> {
        let mut order = Presorted::by_ids(&piece.ids, piece.partitions, self.kernels);
        let partitions = order.changes();
        order.refine(order_by.iter().cloned().zip(self.window.order_by.iter().map(Direction::of)))?;
        let layout = Layout::new(partitions, order.changes());
        if self.breaks_ties() {
            let tie_breakers = || self.window.tie_breakers.iter().map(|&position| piece.rows.column(position));
            order.refine(tie_breakers().map(|column| (column.clone(), Direction::ASCENDING)))?;
            if order.has_ties() {
                if let Some(column) = &self.window.pruned {
                    return Err(EvalError::UnbrokenTie(column.clone()));
                }
                let has_floats = self.window.partition_by.iter().any(|key| has_floats(&key.data_type));
                let partition_by =
                    if has_floats { piece.evaluate(&self.partition_by, &piece.rows, iteration)? } else { Vec::new() };
                order.split_zeros(partition_by.iter().chain(order_by).chain(tie_breakers()))?;
            }
        }
        Ok((order.into_selection(), layout))
    }

    /// Even with no column left to break a tie, peers may differ in the sign of a zero among their keys.
    fn breaks_ties(&self) -> bool {
        !self.window.tie_breakers.is_empty() || self.window.calls.iter().any(WindowCall::tells_peers_apart)
    }

    /// `values` are those of the first key of the order.
    fn range_key(&self, values: &Column) -> Result<RangeKey> {
        let key = &self.window.order_by[0];
        let options = SortOptions { descending: key.descending, nulls_first: key.nulls_first };
        Ok(RangeKey { values: values.to_arrow()?, options, kernels: self.kernels })
    }

    /// `arguments` and `first_key` are in the window's order, and so is the result.
    fn compute(
        &self,
        call: &WindowCall,
        arguments: &[Column],
        first_key: Option<&Column>,
        layout: &Layout,
    ) -> Result<Column> {
        let frames = || {
            let key = first_key.filter(|_| frame::measures_values(&call.frame)).map(|key| self.range_key(key));
            Frames::new(&call.frame, layout, key.transpose()?.as_ref())
        };
        let results = match &call.function {
            WindowFunction::RowNumber => position::row_number(layout),
            WindowFunction::Rank => position::rank(layout),
            WindowFunction::DenseRank => position::dense_rank(layout),
            WindowFunction::PercentRank => position::percent_rank(layout),
            WindowFunction::CumeDist => position::cume_dist(layout),
            WindowFunction::Ntile(tiles) => position::ntile(layout, *tiles),
            WindowFunction::Shift { offset, ignores_nulls, .. } => {
                position::shift(layout, *offset, *ignores_nulls, &arguments[0], &arguments[1])
            }
            WindowFunction::NthValue { position, ignores_nulls, .. } => {
                position::nth_value(&frames()?, *position, *ignores_nulls, &arguments[0])
            }
            WindowFunction::Aggregate(call) => self.aggregate(call, &frames()?, arguments, None)?,
            WindowFunction::Continued { call, .. } => {
                let earlier = Earlier { sums: &arguments[1], counts: &arguments[2] };
                self.aggregate(call, &frames()?, &arguments[..1], Some(earlier))?
            }
            WindowFunction::Guarded { call, least_rows, .. } => {
                let (condition, values) = arguments.split_last().expect("the condition comes last");
                let frames = frames()?.guarded(*least_rows, &condition.true_rows());
                self.aggregate(call, &frames, values, None)?
            }
        };
        typed(results, call)
    }

    fn aggregate(
        &self,
        call: &AggregateCall,
        frames: &Frames,
        arguments: &[Column],
        earlier: Option<Earlier>,
    ) -> Result<Column> {
        let (nulls, kernels) = (any_nulls(arguments), self.kernels);
        let distinct = call.distinct.then(|| KeyTable::of(arguments, frames.starts.len(), kernels)).transpose()?;
        let frames = baton_functions::Frames {
            starts: &frames.starts,
            ends: &frames.ends,
            nulls: nulls.as_ref(),
            distinct: distinct.map(|(table, ids)| (ids, table.len())),
            earlier,
            sort_keys: &|values, descending| {
                Ok(Digits::new(values, Direction { descending, ..Direction::BY_BITS }, kernels)?.values)
            },
            kernels,
        };
        call.function.over_frames(&call.signature(), &frames, arguments)
    }
}

fn typed(results: Column, call: &WindowCall) -> Result<Column> {
    Ok(match results.ints() {
        _ if *results.data_type() == call.data_type => results,
        Some(ints) if call.data_type == arrow::datatypes::DataType::UInt64 => {
            Column::from_ints(call.data_type.clone(), ints.clone(), None)
        }
        _ => Column::from_arrow(&arrow::compute::cast(&results.to_arrow()?, &call.data_type)?),
    })
}

pub(crate) struct Window {
    spec: Arc<WindowSpec>,
    rows: Held,
    /// The only batch so far, which may need no sort if a punctuation comes next.
    first: Option<Batch>,
    /// Once there are too many to hold, all rows go here.
    spilled: Option<Spilled>,
}

impl Window {
    pub fn new(spec: Arc<WindowSpec>) -> Self {
        Self { rows: spec.hold(), spec, first: None, spilled: None }
    }

    fn hold(&mut self, batch: Option<Batch>, iteration: &Iteration) -> Result<()> {
        self.first.take().into_iter().chain(batch).try_for_each(|batch| {
            self.spec.partition_by.each_piece(&batch, iteration, |rows, key| self.rows.add(&rows, key.columns()))
        })
    }
}

impl Operation for Window {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        let WindowSpec { partition_by, order_by, arguments, .. } = &*self.spec;
        arguments.iter().chain([partition_by, order_by]).try_for_each(|evaluator| evaluator.bind(iteration))
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        if self.spilled.is_some() {
            return Spilled::add(&mut self.spilled, &self.spec, &batch, next);
        }
        if self.spec.is_streaming && self.spec.kernels == Kernels::Fast && self.first.is_none() && self.rows.is_empty()
        {
            self.first = Some(batch);
            return Ok(());
        }
        self.hold(Some(batch), next.iteration)?;
        if next.lacks_room_for(self.rows.sorting_bytes()) && self.spec.can_spill() {
            let mut held = std::mem::replace(&mut self.rows, self.spec.hold()).into_batches();
            held.try_for_each(|rows| Spilled::add(&mut self.spilled, &self.spec, &rows, next))?;
        }
        Ok(())
    }

    fn held_bytes(&self) -> usize {
        self.rows.sorting_bytes() + self.spilled.as_ref().map_or(0, Spilled::held_bytes)
    }

    fn punctuate(&mut self, next: &mut Downstream) -> Result<bool> {
        if let Some(first) = &self.first
            && self.spec.give_whole_partitions(first, next)?
        {
            self.first = None;
            return Ok(true);
        }
        self.hold(None, next.iteration)?;
        let is_due = self.spec.is_streaming && (self.rows.is_worth_a_piece() || self.spilled.is_some());
        if is_due { self.finish(next).map(|()| true) } else { Ok(self.spec.is_streaming && self.rows.is_empty()) }
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        if let Some(spilled) = self.spilled.take() {
            return spilled.finish(&self.spec, next);
        }
        self.hold(None, next.iteration)?;
        let rows = std::mem::replace(&mut self.rows, self.spec.hold());
        if let Some(quantiles) = self.spec.quantiles.as_ref().filter(|_| !rows.is_empty())
            && let (batches, ids, partitions) = rows.numbered()
            && quantiles.give(&batches, &ids, partitions, next)?
        {
            return Ok(());
        }
        rows.into_pieces(|piece| self.spec.give(piece, next))
    }
}
