//! `sum` and `avg`. They have an accumulator for each kind of number, because they are the ones that must be fastest.

mod decimals;
mod floats;
mod ints;
mod result;
mod wide;
mod window;

use arrow::datatypes::DataType;
use baton_columns::{Column, Kernels, is_stored_as_ints};

pub use self::floats::FloatSums;
use self::{decimals::DecimalSums, ints::IntSums, wide::WideSums};
use crate::{Accumulator, Aggregate, Decomposition, Failure, Frames, Result, Signature, Typing};

pub(super) const SUM: Sum = Sum { is_mean: false };
pub(super) const FUNCTIONS: &[&dyn Aggregate] = &[&SUM, &Sum { is_mean: true }];

pub(super) struct Sum {
    is_mean: bool,
}

impl Aggregate for Sum {
    fn name(&self) -> &'static str {
        if self.is_mean { "avg" } else { "sum" }
    }

    fn typing(&self) -> Typing {
        Typing::DataFusionWithoutIntervals
    }

    fn failure(&self) -> Failure {
        Failure::SumOverflows
    }

    fn accumulator(&self, signature: &Signature, kernels: Kernels) -> Box<dyn Accumulator> {
        match &signature.arguments[0] {
            ints if kernels == Kernels::Fast && is_stored_as_ints(ints) => Box::new(IntSums::new(self.is_mean)),
            DataType::Decimal128(..) if kernels == Kernels::Fast => Box::new(DecimalSums::new(self.is_mean)),
            floats if floats.is_floating() => Box::new(FloatSums::new(self.is_mean, kernels)),
            _ => Box::new(WideSums::new(self.is_mean)),
        }
    }

    fn over_frames(&self, signature: &Signature, frames: &Frames, arguments: &[Column]) -> Result<Column> {
        window::over(signature, self.is_mean, frames, &arguments[0])
    }

    fn decomposition(&self) -> Option<Decomposition> {
        Some(if self.is_mean { Decomposition::Mean } else { Decomposition::Sum })
    }

    /// DataFusion averages integers as floats. Their own sum is as exact, and far cheaper.
    fn prefers_integers(&self) -> bool {
        self.is_mean
    }

    fn has_small_state(&self, signature: &Signature) -> bool {
        signature.arguments[0].is_primitive()
    }
}
