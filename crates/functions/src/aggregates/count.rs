//! `count`. The caller of an accumulator counts the rows of each group on request, so it needs no state of its own.

use arrow::buffer::NullBuffer;
use baton_columns::{Column, Kernels};

use crate::{
    Accumulator, Aggregate, Decomposition, Failure, Frames, Grouping, Result, Signature, Typing, int64_column,
};

pub(super) const FUNCTIONS: &[&dyn Aggregate] = &[&Count];

pub(super) struct Count;

impl Aggregate for Count {
    fn name(&self) -> &'static str {
        "count"
    }

    fn typing(&self) -> Typing {
        Typing::DataFusion
    }

    fn failure(&self) -> Failure {
        Failure::Never
    }

    fn accumulator(&self, _: &Signature, _: Kernels) -> Box<dyn Accumulator> {
        Box::new(Self)
    }

    fn over_frames(&self, _: &Signature, frames: &Frames, _: &[Column]) -> Result<Column> {
        Ok(int64_column(frames.counts(), None))
    }

    fn of_no_rows(&self) -> Option<i64> {
        Some(0)
    }

    fn decomposition(&self) -> Option<Decomposition> {
        Some(Decomposition::Count)
    }

    fn ignores_values(&self) -> bool {
        true
    }

    fn has_small_state(&self, _: &Signature) -> bool {
        true
    }
}

impl Accumulator for Count {
    fn width(&self) -> usize {
        0
    }

    fn needs_counts(&self) -> bool {
        true
    }

    fn reserve(&mut self, _: usize) {}

    fn resize(&mut self, _: usize) {}

    fn update(&mut self, _: &Grouping, _: &[Column]) -> Result<()> {
        Ok(())
    }

    fn merge(&mut self, _: &Grouping, _: &[Column]) -> Result<()> {
        Ok(())
    }

    fn into_state(self: Box<Self>, _: Option<NullBuffer>) -> Result<Vec<Column>> {
        Ok(Vec::new())
    }

    fn state_of_rows(&self, _: &[Column]) -> Result<Vec<Column>> {
        Ok(Vec::new())
    }

    fn into_results(self: Box<Self>, _: &Signature, counts: Option<Vec<i64>>, _: Option<NullBuffer>) -> Result<Column> {
        Ok(int64_column(counts.expect("it needs counts"), None))
    }
}
