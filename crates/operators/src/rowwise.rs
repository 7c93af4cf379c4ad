//! The operators that hold back no more than a row.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use baton_columns::{Batch, Column, Evaluator, Iteration};
use baton_plan::EvalError;

use crate::{
    Result,
    lane::{Downstream, Operation},
    layers::Layers,
};

pub(crate) struct Project(pub Arc<Evaluator>);

impl Operation for Project {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.0.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        self.0.each_piece(&batch, next.iteration, |_, piece| next.emit(piece))
    }

    fn punctuate(&mut self, _: &mut Downstream) -> Result<bool> {
        Ok(true)
    }
}

pub(crate) struct Filter(pub Arc<Evaluator>);

impl Operation for Filter {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.0.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        let kept = self.0.evaluate(&batch, next.iteration)?[0].true_rows();
        match Layers::of(batch.columns()) {
            _ if !kept.has_true() => Ok(()),
            Some(layers) => next.emit(layers.filter(&batch, &kept)),
            None => next.emit(batch.filter(&kept)),
        }
    }

    fn punctuate(&mut self, _: &mut Downstream) -> Result<bool> {
        Ok(true)
    }
}

/// Changes nothing. It stands for `UnlessLast`, whose readers are left out of the last version's lanes.
pub(crate) struct Pass;

impl Operation for Pass {
    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        next.emit(batch)
    }

    fn punctuate(&mut self, _: &mut Downstream) -> Result<bool> {
        Ok(true)
    }
}

/// The value of a scalar subquery.
pub(crate) struct Single {
    schema: Arc<SchemaRef>,
    row: Option<Batch>,
}

impl Single {
    pub fn new(schema: Arc<SchemaRef>) -> Self {
        Self { schema, row: None }
    }
}

impl Operation for Single {
    fn push(&mut self, batch: Batch, _next: &mut Downstream) -> Result<()> {
        if batch.rows() > 1 || self.row.replace(batch).is_some() {
            return Err(EvalError::Invalid("a subquery that is used as a value gives more than one row".into()));
        }
        Ok(())
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        let nulls = || self.schema.fields().iter().map(|field| Column::null(field.data_type(), 1)).collect();
        next.emit(self.row.take().unwrap_or_else(|| Batch::new(nulls(), 1)))
    }
}
