//! `min` and `max`; and `bool_and` and `bool_or`, which are those of booleans. -0.0 is less than 0.0, and NaN greatest.

mod encoded;
mod ordinal;
mod text;

use std::ops::Range;

use arrow::{buffer::NullBuffer, datatypes::DataType};
use baton_columns::{Column, Kernels, Selection, is_stored_as_ints, simd};

use self::{encoded::EncodedExtremes, ordinal::OrdinalExtremes, text::TextExtremes};
use crate::{Accumulator, Aggregate, Decomposition, Failure, Frames, Grouping, Result, Signature, Typing};

pub(super) const MIN: Extreme = Extreme { name: "min", is_max: false };
pub(super) const MAX: Extreme = Extreme { name: "max", is_max: true };
pub(super) const FUNCTIONS: &[&dyn Aggregate] =
    &[&MIN, &MAX, &Extreme { name: "bool_and", ..MIN }, &Extreme { name: "bool_or", ..MAX }];

pub(super) struct Extreme {
    name: &'static str,
    is_max: bool,
}

impl Aggregate for Extreme {
    fn name(&self) -> &'static str {
        self.name
    }

    fn typing(&self) -> Typing {
        Typing::DataFusion
    }

    fn failure(&self) -> Failure {
        Failure::Never
    }

    fn accumulator(&self, signature: &Signature, kernels: Kernels) -> Box<dyn Accumulator> {
        let (values, is_fast) = (&signature.arguments[0], kernels == Kernels::Fast);
        let has_ordinals = is_stored_as_ints(values) || matches!(values, DataType::Float64 | DataType::Boolean);
        match values {
            DataType::Utf8 if is_fast => Box::new(TextExtremes::new(self.is_max)),
            _ if is_fast && has_ordinals => Box::new(OrdinalExtremes::new(values, self.is_max)),
            _ => Box::new(EncodedExtremes::new(values, self.is_max)),
        }
    }

    /// A row cannot be removed from an extreme, so this uses a segment tree, whose nodes name the best row below them.
    fn over_frames(&self, _: &Signature, frames: &Frames, arguments: &[Column]) -> Result<Column> {
        const NO_ROW: u32 = u32::MAX;
        let (values, rows) = (&arguments[0], arguments[0].rows());
        let keys = (frames.sort_keys)(values, self.is_max)?;
        let better = |a: u32, b: u32| if keys[b as usize] < keys[a as usize] { b } else { a };
        let mut tree: Vec<u32> = (0..rows as u32).chain(0..rows as u32).collect();
        for node in (1..rows).rev() {
            tree[node] = better(tree[2 * node], tree[2 * node + 1]);
        }
        let (mut held, mut best) = (0..0, None);
        let search = |frame: Range<u32>| {
            // A frame that has only grown at its end keeps its best row so far.
            if frame.start != held.start || frame.end < held.end {
                (held, best) = (frame.start..frame.start, None);
            }
            let (mut low, mut high) = (rows + held.end as usize, rows + frame.end as usize);
            while low < high {
                for node in [(low % 2 == 1).then_some(low), (high % 2 == 1).then_some(high - 1)].into_iter().flatten() {
                    best = Some(best.map_or(tree[node], |best| better(best, tree[node])));
                }
                (low, high) = (low.div_ceil(2), high / 2);
            }
            held = frame;
            best.unwrap_or(NO_ROW)
        };
        let sources: Vec<u32> = frames.iter().map(search).collect();
        let (nulls, last) = (NullBuffer::new(simd::bits(&sources, |row| row != NO_ROW)), rows as u32 - 1);
        Ok(values.take(&Selection::with_nulls(simd::map(&sources, move |row| row.min(last)), Some(nulls))))
    }

    fn decomposition(&self) -> Option<Decomposition> {
        Some(if self.is_max { Decomposition::Greatest } else { Decomposition::Least })
    }

    fn ignores_duplicates(&self) -> bool {
        true
    }

    fn has_small_state(&self, signature: &Signature) -> bool {
        signature.arguments[0].is_primitive() || signature.arguments[0] == DataType::Boolean
    }
}

/// The best value of each group so far, which is both its state and its result.
trait Extremes: Send {
    fn reserve(&mut self, groups: usize);
    fn resize(&mut self, groups: usize);
    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()>;
    fn into_column(self, nulls: Option<NullBuffer>) -> Result<Column>;
}

impl<E: Extremes> Accumulator for E {
    fn width(&self) -> usize {
        1
    }

    fn reserve(&mut self, groups: usize) {
        Extremes::reserve(self, groups);
    }

    fn resize(&mut self, groups: usize) {
        Extremes::resize(self, groups);
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        Extremes::update(self, grouping, &arguments[0])
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        Extremes::update(self, grouping, &state[0])
    }

    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        Ok(vec![self.into_column(nulls)?])
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        Ok(arguments.to_vec())
    }

    fn into_results(self: Box<Self>, _: &Signature, _: Option<Vec<i64>>, nulls: Option<NullBuffer>) -> Result<Column> {
        self.into_column(nulls)
    }
}
