//! Window functions. The rows are sorted once, by partition and order, and each call then takes one pass over them.

mod aggregate;
mod frame;
mod layout;
mod position;

use std::sync::Arc;

use arrow::compute::SortOptions;
use baton_columns::{BATCH_ROWS, Batch, Column, Evaluator, Iteration, Kernels, Selection};
use baton_plan::{EvalError, Expr, WindowCall, WindowFunction};

use self::{frame::RangeKey, layout::Layout};
use crate::{
    Result,
    keys::KeyTable,
    lane::{Downstream, Operation},
    order::{Buckets, Direction, Order},
    waiting::Waiting,
};

pub(crate) struct WindowSpec {
    window: baton_plan::Window,
    /// `PARTITION BY`, then `ORDER BY`.
    keys: Evaluator,
    /// The arguments of each call.
    arguments: Vec<Evaluator>,
    kernels: Kernels,
}

impl WindowSpec {
    pub fn new(window: &baton_plan::Window, kernels: Kernels) -> Self {
        let keys: Vec<Expr> =
            window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.value)).cloned().collect();
        let arguments =
            window.calls.iter().map(|call| Evaluator::with_kernels(&arguments(&call.function), kernels)).collect();
        Self { window: window.clone(), keys: Evaluator::with_kernels(&keys, kernels), arguments, kernels }
    }

    /// Whole partitions, with the results beside their rows. `keys` are those of `batch`.
    fn evaluate(&self, batch: &Batch, keys: &[Column], partitions: Buckets, iteration: &Iteration) -> Result<Batch> {
        let (order, layout) = self.sort(batch, keys, partitions)?;
        let arranged = |column: &Column| order.as_ref().map_or_else(|| column.clone(), |order| column.take(order));
        let first_key = keys.get(self.window.partition_by.len()).map(arranged);
        let mut columns: Vec<Column> = batch.columns().iter().map(arranged).collect();
        let sorted = Batch::new(columns.clone(), batch.rows());
        for (call, arguments) in self.window.calls.iter().zip(&self.arguments) {
            let arguments = arguments.evaluate(&sorted, iteration)?;
            columns.push(self.compute(call, &arguments, first_key.as_ref(), &layout)?);
        }
        Ok(Batch::new(columns, batch.rows()))
    }

    /// The rows in the window's order, unless they are in it already; and where its partitions and peers then lie.
    fn sort(&self, batch: &Batch, keys: &[Column], partitions: Buckets) -> Result<(Option<Selection>, Layout)> {
        let order_by = &keys[self.window.partition_by.len()..];
        let mut order = Order::new(&partitions, usize::MAX, self.kernels);
        order.refine(order_by.iter().cloned().zip(self.window.order_by.iter().map(Direction::of)))?;
        let firsts = order.is_tied().into_iter().chain([false]).zip(0..).filter(|(is_tied, _)| !is_tied);
        let layout = Layout { partition_starts: partitions.starts, group_starts: firsts.map(|(_, row)| row).collect() };
        // Even with no column left to break a tie, peers may differ in the sign of a zero among their keys.
        if !self.window.tie_breakers.is_empty() || self.window.calls.iter().any(WindowCall::tells_peers_apart) {
            let tie_breakers = || self.window.tie_breakers.iter().map(|&position| batch.column(position));
            order.refine(tie_breakers().map(|column| (column.clone(), Direction::ASCENDING)))?;
            if let Some(column) = self.window.pruned.as_ref().filter(|_| order.has_ties()) {
                return Err(EvalError::PrunedColumn(column.clone()));
            }
            order.split_zeros(keys.iter().chain(tie_breakers()))?;
        }
        let rows = order.into_rows();
        Ok(((!rows.is_sorted()).then(|| Selection::new(rows)), layout))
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
            let key = first_key.zip(self.window.order_by.first()).filter(|_| frame::measures_values(&call.frame));
            let key = key.map(|(column, key)| {
                let options = SortOptions { descending: key.descending, nulls_first: key.nulls_first };
                column.to_arrow().map(|values| RangeKey { values, options, kernels: self.kernels })
            });
            frame::frames(&call.frame, layout, key.transpose()?.as_ref())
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
            WindowFunction::Aggregate(call) => aggregate::over(&frames()?, call, arguments.first(), self.kernels)?,
        };
        Ok(match results.ints() {
            _ if *results.data_type() == call.data_type => results,
            Some(ints) if call.data_type == arrow::datatypes::DataType::UInt64 => {
                Column::from_ints(call.data_type.clone(), ints.clone(), None)
            }
            _ => Column::from_arrow(&arrow::compute::cast(&results.to_arrow()?, &call.data_type)?),
        })
    }
}

fn arguments(function: &WindowFunction) -> Vec<Expr> {
    match function {
        WindowFunction::Shift { value, default, .. } => vec![value.clone(), default.clone()],
        WindowFunction::NthValue { value, .. } => vec![value.clone()],
        WindowFunction::Aggregate(call) => call.argument.iter().cloned().collect(),
        _ => Vec::new(),
    }
}

pub(crate) struct Window {
    spec: Arc<WindowSpec>,
    rows: Waiting,
}

impl Window {
    pub fn new(spec: Arc<WindowSpec>) -> Self {
        Self { spec, rows: Waiting::default() }
    }
}

impl Operation for Window {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.spec.arguments.iter().chain([&self.spec.keys]).try_for_each(|evaluator| evaluator.bind(iteration))
    }

    fn push(&mut self, batch: Batch, _next: &mut Downstream) -> Result<()> {
        self.rows.add(batch);
        Ok(())
    }

    fn held_bytes(&self) -> usize {
        self.rows.sorting_bytes()
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        let Some(batch) = self.rows.take() else { return Ok(()) };
        let spec = &self.spec;
        let keys = spec.keys.evaluate(&batch, next.iteration)?;
        let (table, ids) = KeyTable::of(&keys[..spec.window.partition_by.len()], batch.rows(), spec.kernels)?;
        let (Buckets { rows, starts }, is_clustered) = (Buckets::new(&ids, table.len()), ids.is_sorted());
        drop((table, ids));
        // A few partitions at a time, so that the many passes over their rows stay in the cache.
        let piece_rows = if spec.kernels == Kernels::Fast { BATCH_ROWS / 2 } else { usize::MAX };
        let mut rest = &starts[..];
        while let [first, _, ..] = *rest {
            let count = rest.partition_point(|&start| (start - first) as usize <= piece_rows).max(2);
            let places = first as usize..rest[count - 1] as usize;
            let selection = (!is_clustered).then(|| Selection::new(rows[places.clone()].to_vec()));
            let piece = |column: &Column| match &selection {
                Some(selection) => column.take(selection),
                None => column.slice(places.start, places.len()),
            };
            let starts = rest[..count].iter().map(|start| start - first).collect();
            let partitions = Buckets { starts, ..Buckets::single(places.len()) };
            let own = Batch::new(batch.columns().iter().map(piece).collect(), places.len());
            next.emit(spec.evaluate(&own, &Vec::from_iter(keys.iter().map(piece)), partitions, next.iteration)?)?;
            rest = &rest[count - 1..];
        }
        Ok(())
    }
}
