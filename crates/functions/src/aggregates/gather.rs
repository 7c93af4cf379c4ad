//! Gathers a group's byte strings, in their order. No query can name it: `array_agg` and `string_agg` are built on it.
//!
//! Its state and its result are a byte string too, in which each item follows its length.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray},
    buffer::{NullBuffer, OffsetBuffer},
    datatypes::DataType,
};
use baton_columns::{Column, Kernels};
use baton_expr::EvalError;
use baton_sandbox::check_memory;

use crate::{Accumulator, Aggregate, Failure, Frames, Grouping, Result, Signature, Typing};

pub(super) struct Gather;

/// The items of one result of [`crate::AggregateFunction::GATHER`].
pub fn gathered(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = bytes.split_first_chunk()?;
        let item;
        (item, bytes) = rest.split_at(u32::from_le_bytes(*length) as usize);
        Some(item)
    })
}

impl Aggregate for Gather {
    fn name(&self) -> &'static str {
        "gather"
    }

    fn typing(&self) -> Typing {
        Typing::Own(|_| Ok(Signature { arguments: vec![DataType::Binary], result: DataType::Binary }))
    }

    fn failure(&self) -> Failure {
        Failure::Never
    }

    fn accumulator(&self, _: &Signature, _: Kernels) -> Box<dyn Accumulator> {
        Box::new(Groups(Vec::new()))
    }

    fn over_frames(&self, _: &Signature, frames: &Frames, arguments: &[Column]) -> Result<Column> {
        let items = arguments[0].to_arrow()?;
        let items = items.as_binary::<i32>();
        let sizes = frames.sums(|row| (size_of::<u32>() + items.value(row).len()) as i64);
        let bytes = sizes.iter().sum::<i64>() as usize;
        let (mut results, mut own) = (Joined::new(sizes.len(), bytes)?, Vec::new());
        for frame in frames.iter() {
            let rows = frame.map(|row| row as usize).filter(|&row| frames.nulls.is_none_or(|it| it.is_valid(row)));
            own.extend(rows.map(|row| items.value(row)));
            own.sort_unstable();
            own.dedup_by(|one, other| frames.distinct.is_some() && one == other);
            results.add(own.drain(..));
        }
        Ok(results.into_column())
    }
}

/// Each is empty until it has a row.
struct Groups(Vec<Vec<u8>>);

impl Groups {
    fn room(&self) -> Result<Joined> {
        Joined::new(self.0.len(), self.0.iter().map(Vec::len).sum())
    }
}

impl Accumulator for Groups {
    fn width(&self) -> usize {
        1
    }

    fn reserve(&mut self, groups: usize) {
        self.0.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.0.resize(groups, Vec::new());
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        let items = arguments[0].to_arrow()?;
        grouping.each(&mut self.0, items.as_binary::<i32>(), |group, item| push(group, item.unwrap_or_default()));
        Ok(())
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        let parts = state[0].to_arrow()?;
        grouping.each(&mut self.0, parts.as_binary::<i32>(), |group, part| group.extend(part.unwrap_or_default()));
        Ok(())
    }

    fn into_state(self: Box<Self>, _: Option<NullBuffer>) -> Result<Vec<Column>> {
        let mut states = self.room()?;
        for group in self.0 {
            states.bytes.extend(group);
            states.add([]);
        }
        Ok(vec![states.into_column()])
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        let items = arguments[0].to_arrow()?;
        let items = items.as_binary::<i32>();
        let bytes = items.iter().flatten().map(|item| size_of::<u32>() + item.len()).sum();
        let mut states = Joined::new(items.len(), bytes)?;
        items.iter().for_each(|item| states.add(item));
        Ok(vec![states.into_column()])
    }

    fn into_results(self: Box<Self>, _: &Signature, _: Option<Vec<i64>>, _: Option<NullBuffer>) -> Result<Column> {
        let (mut results, mut spans) = (self.room()?, Vec::<std::ops::Range<usize>>::new());
        for group in self.0 {
            let mut end = 0;
            for item in gathered(&group) {
                end += size_of::<u32>() + item.len();
                spans.push(end - item.len()..end);
            }
            spans.sort_unstable_by_key(|span| &group[span.clone()]);
            results.add(spans.drain(..).map(|span| &group[span]));
        }
        Ok(results.into_column())
    }
}

fn push(group: &mut Vec<u8>, item: &[u8]) {
    group.reserve(size_of::<u32>() + item.len());
    group.extend((item.len() as u32).to_le_bytes());
    group.extend(item);
}

/// A column of groups that is being written.
struct Joined {
    bytes: Vec<u8>,
    offsets: Vec<i32>,
}

impl Joined {
    fn new(groups: usize, most_bytes: usize) -> Result<Self> {
        i32::try_from(most_bytes)
            .map_err(|_| EvalError::Halted("`array_agg` or `string_agg` gathers over 2 GiB".into()))?;
        check_memory(most_bytes)?;
        let mut offsets = Vec::with_capacity(groups + 1);
        offsets.push(0);
        Ok(Self { bytes: Vec::with_capacity(most_bytes), offsets })
    }

    /// Ends a group with these items.
    fn add<'a>(&mut self, items: impl IntoIterator<Item = &'a [u8]>) {
        items.into_iter().for_each(|item| push(&mut self.bytes, item));
        self.offsets.push(self.bytes.len() as i32);
    }

    fn into_column(mut self) -> Column {
        self.bytes.shrink_to_fit();
        let offsets = OffsetBuffer::new(self.offsets.into());
        let nulls = Some(NullBuffer::from_iter(offsets.lengths().map(|length| length > 0)));
        let groups = BinaryArray::new(offsets, self.bytes.into(), nulls.filter(|it| it.null_count() > 0));
        Column::from_arrow(&(Arc::new(groups) as ArrayRef))
    }
}
