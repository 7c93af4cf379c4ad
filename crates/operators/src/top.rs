//! `ORDER BY`, with or without a limit.

use std::sync::Arc;

use baton_columns::{BATCH_ROWS, Batch, Iteration, Kernels, Selection};
use baton_plan::Limit;

use crate::{
    Result,
    lane::{Downstream, Operation},
    order::{Buckets, ExternalSort, Order, splitting_zeros},
    partial_top_k::{PartialTopK, PartialTopKSpec},
    waiting::Waiting,
};

pub(crate) struct TopSpec {
    order: Arc<PartialTopKSpec>,
    skip: usize,
    /// The place after the last row that is given, if there is a limit.
    end: Option<usize>,
}

impl TopSpec {
    pub fn new(top: &baton_plan::Top, kernels: Kernels) -> Self {
        let end = top.limit.map(|limit| limit.saturating_add(top.skip));
        let order = PartialTopKSpec::new(&[], &top.order_by, Limit::Rows(end.unwrap_or(usize::MAX)), kernels);
        Self { order: Arc::new(order), skip: top.skip, end }
    }
}

pub(crate) struct Top {
    spec: Arc<TopSpec>,
    rows: Rows,
    /// The rows for which there was no room, each after the values of its order.
    spilled: Option<ExternalSort>,
}

enum Rows {
    All(Waiting),
    Best(Box<PartialTopK>),
}

impl Top {
    pub fn new(spec: Arc<TopSpec>) -> Self {
        let rows = match spec.end {
            Some(_) => Rows::Best(PartialTopK::new(spec.order.clone()).into()),
            None => Rows::All(Waiting::default()),
        };
        Self { spec, rows, spilled: None }
    }

    fn take(&mut self, iteration: &Iteration) -> Result<Vec<Batch>> {
        match &mut self.rows {
            Rows::All(all) => Ok(Vec::from_iter(all.take())),
            Rows::Best(best) => best.take(iteration),
        }
    }

    fn own_bytes(&self) -> usize {
        match &self.rows {
            Rows::All(all) => all.sorting_bytes(),
            Rows::Best(best) => best.held_bytes(),
        }
    }

    fn spill(&mut self, next: &Downstream) -> Result<()> {
        let order = self.spec.order.clone();
        let mut pieces = self.take(next.iteration)?.into_iter().flat_map(|rows| rows.cut(BATCH_ROWS, Batch::rows));
        pieces.try_for_each(|piece| {
            order.values.each_piece(&piece, next.iteration, |rows, values| {
                let rows = Batch::new([values.columns(), rows.columns()].concat(), rows.rows());
                let new = || {
                    let keys = order.directions.iter().copied().enumerate().collect();
                    let keys = splitting_zeros(keys, 0..rows.columns().len(), &rows);
                    ExternalSort::new(keys, next.spill().expect("the lane has found no room").clone(), order.kernels)
                };
                self.spilled.get_or_insert_with(new).add(rows)
            })
        })
    }

    fn finish_spilled(&self, spilled: ExternalSort, next: &mut Downstream) -> Result<()> {
        let (TopSpec { order, skip, end }, mut given) = (&*self.spec, 0);
        spilled.finish(|rows| {
            let [first, last] = [*skip, end.unwrap_or(usize::MAX)].map(|it| it.saturating_sub(given).min(rows.rows()));
            given += rows.rows();
            next.reserve(0)?;
            let own = Vec::from_iter(order.directions.len()..rows.columns().len());
            next.emit(rows.project(&own).slice(first, last - first))
        })
    }
}

impl Operation for Top {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.spec.order.values.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        match &mut self.rows {
            Rows::All(all) => all.add(batch),
            Rows::Best(best) => best.add(batch, next.iteration)?,
        }
        // The sort takes half of the room.
        let bytes = self.own_bytes() * if self.spilled.is_some() { 2 } else { 1 };
        if next.lacks_room_for(bytes) { self.spill(next) } else { Ok(()) }
    }

    fn held_bytes(&self) -> usize {
        self.own_bytes() + self.spilled.as_ref().map_or(0, ExternalSort::held_bytes)
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        if self.spilled.is_some() {
            self.spill(next)?;
        }
        if let Some(spilled) = self.spilled.take() {
            return self.finish_spilled(spilled, next);
        }
        let pieces = Some(self.take(next.iteration)?).filter(|pieces| !pieces.is_empty());
        let Some(batch) = pieces.map(|pieces| Batch::concat(&pieces)) else { return Ok(()) };
        let PartialTopKSpec { values, directions, kernels, .. } = &*self.spec.order;
        let values = values.evaluate(&batch, next.iteration)?;
        let end = self.spec.end.unwrap_or(usize::MAX).min(batch.rows());
        let mut order = Order::new(&Buckets::single(batch.rows()), end, *kernels);
        order.refine(values.iter().cloned().zip(directions.iter().copied()))?;
        order.split_zeros(values.iter().chain(batch.columns()))?;
        let rows = order.into_rows()[self.spec.skip.min(end)..end].to_vec();
        next.emit(batch.take(&Selection::new(rows)))
    }
}
