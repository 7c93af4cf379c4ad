//! `ORDER BY`, with or without a limit.

use std::sync::Arc;

use baton_columns::{Batch, Iteration, Kernels, Selection};
use baton_plan::Limit;

use crate::{
    Result,
    lane::{Downstream, Operation},
    order::{Buckets, Order},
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
        Self { spec, rows }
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
        Ok(())
    }

    fn held_bytes(&self) -> usize {
        match &self.rows {
            Rows::All(all) => all.sorting_bytes(),
            Rows::Best(best) => best.held_bytes(),
        }
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        let batch = match &mut self.rows {
            Rows::All(all) => all.take(),
            Rows::Best(best) => Some(best.take(next.iteration)?)
                .filter(|pieces| !pieces.is_empty())
                .map(|pieces| Batch::concat(&pieces)),
        };
        let Some(batch) = batch else { return Ok(()) };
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
