//! Gathers a group's byte strings, in their order. No query can name it: `array_agg` and `string_agg` are built on it.
//!
//! Its state and its result are a byte string too, in which each item follows its length.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray},
    buffer::NullBuffer,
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
        check_size(sizes.iter().sum::<i64>() as usize)?;
        let gather = |frame: std::ops::Range<u32>| {
            let rows = frame.map(|row| row as usize).filter(|&row| frames.nulls.is_none_or(|it| it.is_valid(row)));
            let mut own = Vec::from_iter(rows.map(|row| items.value(row)));
            own.sort_unstable();
            own.dedup_by(|one, other| frames.distinct.is_some() && one == other);
            joined(own)
        };
        column_of(frames.iter().map(gather).collect())
    }
}

/// Each is empty until it has a row.
struct Groups(Vec<Vec<u8>>);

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
        Ok(vec![column_of(self.0)?])
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        Ok(vec![column_of(arguments[0].to_arrow()?.as_binary::<i32>().iter().map(joined).collect())?])
    }

    fn into_results(self: Box<Self>, _: &Signature, _: Option<Vec<i64>>, _: Option<NullBuffer>) -> Result<Column> {
        let sorted = |group: Vec<u8>| {
            let mut items = Vec::from_iter(gathered(&group));
            items.sort_unstable();
            joined(items)
        };
        column_of(self.0.into_iter().map(sorted).collect())
    }
}

fn push(group: &mut Vec<u8>, item: &[u8]) {
    group.extend((item.len() as u32).to_le_bytes());
    group.extend(item);
}

fn joined<'a>(items: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut group = Vec::new();
    items.into_iter().for_each(|item| push(&mut group, item));
    group
}

fn column_of(groups: Vec<Vec<u8>>) -> Result<Column> {
    check_size(groups.iter().map(Vec::len).sum())?;
    let groups = BinaryArray::from_iter(groups.into_iter().map(|group| (!group.is_empty()).then_some(group)));
    Ok(Column::from_arrow(&(Arc::new(groups) as ArrayRef)))
}

fn check_size(bytes: usize) -> Result<()> {
    i32::try_from(bytes).map_err(|_| EvalError::Halted("`array_agg` or `string_agg` gathers over 2 GiB".into()))?;
    Ok(check_memory(bytes)?)
}
