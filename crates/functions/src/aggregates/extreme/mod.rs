//! `min` and `max`; and `bool_and` and `bool_or`, which are those of booleans. -0.0 is less than 0.0, and NaN greatest.

mod encoded;
mod keyed;
mod ordinal;
mod text;
mod tied;

use std::ops::Range;

use arrow::{buffer::NullBuffer, datatypes::DataType};
use baton_columns::{Column, Kernels, Selection, simd};

use self::{encoded::EncodedExtremes, ordinal::OrdinalExtremes, text::TextExtremes};
pub(super) use self::{keyed::ByKey, tied::ByKeyAndTies};
use crate::{
    Accumulator, Aggregate, Decomposition, Failure, Frames, Grouping, Result, Signature, Typing, ordering::has_ordinals,
};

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
        Box::new(extremes(&signature.arguments[0], self.is_max, kernels))
    }

    fn over_frames(&self, _: &Signature, frames: &Frames, arguments: &[Column]) -> Result<Column> {
        let keys = (frames.sort_keys)(&arguments[0], self.is_max)?;
        Ok(best_of_frames(frames, &arguments[0], |row| keys[row]))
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

/// The value of each frame's row with the least key. The rows to skip must have the greatest.
///
/// A row cannot be removed from an extreme, so this uses a segment tree, whose nodes name the best row below them.
fn best_of_frames<K: Ord + Copy>(frames: &Frames, values: &Column, key: impl Fn(usize) -> K) -> Column {
    const NO_ROW: u32 = u32::MAX;
    let rows = values.rows();
    let is_running = |(frame, row): (Range<u32>, u32)| {
        (frame.end == row + 1) & ((frame.start == row) | (frame.start == frames.starts[row.saturating_sub(1) as usize]))
    };
    if frames.nulls.is_none() && frames.starts.first() == Some(&0) && frames.iter().zip(0..).all(is_running) {
        let mut best = (0, key(0));
        let sources = frames.starts.iter().zip(0..rows as u32).map(|(&start, row)| {
            let own = key(row as usize);
            best = std::hint::select_unpredictable((start == row) | (own < best.1), (row, own), best);
            best.0
        });
        return values.take(&Selection::new(sources.collect()));
    }
    let better = |a: u32, b: u32| if key(b as usize) < key(a as usize) { b } else { a };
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
        best.filter(|&row| frames.nulls.is_none_or(|nulls| nulls.is_valid(row as usize))).unwrap_or(NO_ROW)
    };
    let sources: Vec<u32> = frames.iter().map(search).collect();
    let (nulls, last) = (NullBuffer::new(simd::bits(&sources, |row| row != NO_ROW)), rows as u32 - 1);
    values.take(&Selection::with_nulls(simd::map(&sources, move |row| row.min(last)), Some(nulls)))
}

fn extremes(values: &DataType, is_max: bool, kernels: Kernels) -> Box<dyn Extremes> {
    match (kernels, values) {
        (Kernels::Fast, DataType::Utf8) => Box::new(TextExtremes::new(is_max)),
        (Kernels::Fast, _) if has_ordinals(values) => Box::new(OrdinalExtremes::new(values, is_max)),
        _ => Box::new(EncodedExtremes::new(values, is_max)),
    }
}

/// The best value of each group so far, which is both its state and its result.
trait Extremes: Send {
    fn reserve(&mut self, groups: usize);
    fn resize(&mut self, groups: usize);
    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()>;
    /// The group must be given a row again.
    fn forget(&mut self, group: usize);
    fn into_column(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Column>;
}

impl Accumulator for Box<dyn Extremes> {
    fn width(&self) -> usize {
        1
    }

    fn reserve(&mut self, groups: usize) {
        Extremes::reserve(&mut **self, groups);
    }

    fn resize(&mut self, groups: usize) {
        Extremes::resize(&mut **self, groups);
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        Extremes::update(&mut **self, grouping, &arguments[0])
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        Extremes::update(&mut **self, grouping, &state[0])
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
