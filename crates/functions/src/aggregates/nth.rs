//! One neighbour of a quantile, for frames that move. No query can name it. Its arguments are a value and the share.
//!
//! A frame is a Fenwick tree of counts over the ranks of all values, so a row takes logarithmic time in any frame. Only a
//! window that has spilled merges states, which [gather](super::gather) the values.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray, new_null_array},
    buffer::NullBuffer,
    datatypes::{DataType, Float64Type},
    row::{RowConverter, SortField},
};
use baton_columns::{Column, Kernels, Selection};

use super::gather::{Gather, gathered};
use crate::{
    Accumulator, Aggregate, Failure, Frames, Grouping, Result, Signature, Typing, ordering::canonical,
    quantiles::Neighbour,
};

pub(super) struct Nth(pub Neighbour);

impl Aggregate for Nth {
    fn name(&self) -> &'static str {
        match self.0 {
            Neighbour::Reaching => "value_reaching",
            Neighbour::Below => "value_below",
            Neighbour::Above => "value_above",
        }
    }

    fn typing(&self) -> Typing {
        Typing::Own(|arguments| Ok(Signature { arguments: arguments.to_vec(), result: arguments[0].clone() }))
    }

    fn failure(&self) -> Failure {
        Failure::Never
    }

    fn accumulator(&self, signature: &Signature, kernels: Kernels) -> Box<dyn Accumulator> {
        Box::new(Gathered(self.0, Gather.accumulator(signature, kernels)))
    }

    fn over_frames(&self, _: &Signature, frames: &Frames, arguments: &[Column]) -> Result<Column> {
        let values = match baton_expr::has_floats(arguments[0].data_type()) {
            true => Column::from_arrow(&canonical(&arguments[0].to_arrow()?)),
            false => arguments[0].clone(),
        };
        // Rows that are skipped may have no share.
        let share = arguments[1].to_arrow()?.as_primitive::<Float64Type>().iter().flatten().next().unwrap_or(0.0);
        let mut sorted = Vec::from_iter((frames.sort_keys)(&values, false)?.into_iter().zip(0_u32..));
        sorted.sort_unstable_by_key(|(key, _)| *key);
        let (mut ranks, mut rows) = (vec![0; sorted.len()], Vec::new());
        for peers in sorted.chunk_by(|one, other| one.0 == other.0) {
            rows.push(peers[0].1);
            peers.iter().for_each(|&(_, row)| ranks[row as usize] = rows.len() as u32);
        }
        let found = frames.slide(
            Counts(vec![0; rows.len().next_power_of_two() + 1]),
            |counts, row, sign| counts.add(ranks[row] as usize, sign as i32),
            |counts| {
                (counts.all() > 0).then(|| rows[counts.nth(self.0.values_before(counts.all().into(), share) as u32)])
            },
        );
        let nulls = found.iter().map(Option::is_some).collect();
        Ok(values.take(&Selection::with_nulls(found.into_iter().map(Option::unwrap_or_default).collect(), Some(nulls))))
    }
}

/// How many values have each rank, from 1 to a power of two.
struct Counts(Vec<u32>);

impl Counts {
    fn add(&mut self, mut rank: usize, change: i32) {
        while let Some(count) = self.0.get_mut(rank) {
            *count = count.wrapping_add_signed(change);
            rank += rank & rank.wrapping_neg();
        }
    }

    fn all(&self) -> u32 {
        self.0[self.0.len() - 1]
    }

    /// The rank, from 0, of the value that has so many before it.
    fn nth(&self, mut before: u32) -> usize {
        let (mut rank, mut step) = (0, (self.0.len() - 1) / 2);
        while step > 0 {
            let count = self.0[rank + step];
            (rank, before) = if count <= before { (rank + step, before - count) } else { (rank, before) };
            step /= 2;
        }
        rank
    }
}

/// Each item is the share, and then the value in bytes that sort as it does.
struct Gathered(Neighbour, Box<dyn Accumulator>);

fn converter(data_type: &DataType) -> Result<RowConverter> {
    Ok(RowConverter::new(vec![SortField::new(data_type.clone())])?)
}

fn items(arguments: &[Column]) -> Result<[Column; 1]> {
    let (values, shares) = (canonical(&arguments[0].to_arrow()?), arguments[1].to_arrow()?);
    let rows = converter(values.data_type())?.convert_columns(std::slice::from_ref(&values))?;
    let item = |(row, share): (usize, &f64)| {
        values.is_valid(row).then(|| [&share.to_le_bytes(), rows.row(row).data()].concat())
    };
    let items = BinaryArray::from_iter(shares.as_primitive::<Float64Type>().values().iter().enumerate().map(item));
    Ok([Column::from_arrow(&(Arc::new(items) as ArrayRef))])
}

impl Accumulator for Gathered {
    fn width(&self) -> usize {
        self.1.width()
    }

    fn reserve(&mut self, groups: usize) {
        self.1.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.1.resize(groups);
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        self.1.update(grouping, &items(arguments)?)
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.1.merge(grouping, state)
    }

    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        self.1.into_state(nulls)
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        self.1.state_of_rows(&items(arguments)?)
    }

    fn into_results(
        self: Box<Self>,
        types: &Signature,
        _: Option<Vec<i64>>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column> {
        let (groups, converter) = (self.1.into_results(types, None, nulls)?.to_arrow()?, converter(&types.result)?);
        let (null, parser) = (converter.convert_columns(&[new_null_array(&types.result, 1)])?, converter.parser());
        let rows = groups.as_binary::<i32>().iter().map(|group| {
            let items = Vec::from_iter(gathered(group?));
            let share = f64::from_le_bytes(*items.first()?.first_chunk()?);
            Some(parser.parse(&items[self.0.values_before(items.len() as i64, share) as usize][size_of::<f64>()..]))
        });
        Ok(Column::from_arrow(&converter.convert_rows(rows.map(|row| row.unwrap_or(null.row(0))))?[0]))
    }
}
