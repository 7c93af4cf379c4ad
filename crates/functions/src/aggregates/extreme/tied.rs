//! `arg_min` and `arg_max` whose ties further columns break, as the values of a query's earlier calls do. Those are packed with the
//! value only for the rows that have their group's best key so far.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray, new_null_array},
    buffer::NullBuffer,
    compute::SortOptions,
    datatypes::DataType,
    row::{RowConverter, SortField},
};
use baton_columns::{Column, Kernels};
use baton_expr::has_floats;

use super::keyed::{Groups, ranks};
use crate::{Accumulator, Aggregate, Failure, Frames, Grouping, Result, Signature, Typing, ordering::canonical};

/// It takes a value, a key as for [`ByKey`](super::ByKey), and then what breaks ties before the value does: ascending, with NULL last.
/// It is for groups alone.
pub(crate) struct ByKeyAndTies {
    pub is_max: bool,
}

impl Aggregate for ByKeyAndTies {
    fn name(&self) -> &'static str {
        if self.is_max { "arg_max_tied" } else { "arg_min_tied" }
    }

    fn typing(&self) -> Typing {
        Typing::Own(|arguments| Ok(Signature { arguments: arguments.into(), result: arguments[0].clone() }))
    }

    fn failure(&self) -> Failure {
        Failure::Never
    }

    fn needed_arguments(&self) -> usize {
        2
    }

    fn accumulator(&self, signature: &Signature, kernels: Kernels) -> Box<dyn Accumulator> {
        let (value, ties) = (&signature.arguments[0], &signature.arguments[2..]);
        let types = ties.iter().chain([value]).chain(has_floats(value).then_some(value)).cloned().collect();
        Box::new(TiedGroups { groups: Groups::new(self.is_max, &DataType::Binary, kernels), packing: Packing(types) })
    }

    fn over_frames(&self, _: &Signature, _: &Frames, _: &[Column]) -> Result<Column> {
        unreachable!("a window packs all its rows")
    }
}

/// The types in Arrow's row format: those of the ties, and the value's. One with floats comes once more, with its bits as they are.
struct Packing(Vec<DataType>);

impl Packing {
    fn converter(&self) -> Result<RowConverter> {
        let field = |it: &DataType| SortField::new_with_options(it.clone(), SortOptions::default().nulls_last());
        Ok(RowConverter::new(self.0.iter().map(field).collect())?)
    }

    /// It is NULL where the value is.
    fn pack(&self, arguments: &[Column]) -> Result<Column> {
        let (value, ties) = (arguments[0].to_arrow()?, arguments[2..].iter().map(|it| Ok(canonical(&it.to_arrow()?))));
        let mut arrays = ties.chain([Ok(canonical(&value))]).collect::<Result<Vec<_>>>()?;
        arrays.resize(self.0.len(), value);
        let (offsets, bytes, _) = self.converter()?.convert_columns(&arrays)?.try_into_binary()?.into_parts();
        Ok(Column::from_arrow(&(Arc::new(BinaryArray::new(offsets, bytes, arguments[0].nulls().cloned())) as ArrayRef)))
    }

    fn value(&self, packed: &Column) -> Result<Column> {
        let (converter, packed) = (self.converter()?, packed.to_arrow()?);
        let nulls = converter.convert_columns(&Vec::from_iter(self.0.iter().map(|it| new_null_array(it, 1))))?;
        let parser = converter.parser();
        let rows = packed.as_binary::<i32>().iter().map(|bytes| bytes.map_or(nulls.row(0), |it| parser.parse(it)));
        Ok(Column::from_arrow(&converter.convert_rows(rows)?[self.0.len() - 1]))
    }
}

struct TiedGroups {
    groups: Groups,
    packing: Packing,
}

impl Accumulator for TiedGroups {
    fn width(&self) -> usize {
        self.groups.width()
    }

    fn reserve(&mut self, groups: usize) {
        self.groups.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.groups.resize(groups);
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        let ranks = ranks(&arguments[1], self.groups.is_max);
        self.groups
            .take(grouping, &ranks, |rows| self.packing.pack(&Vec::from_iter(arguments.iter().map(|it| it.take(rows)))))
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.groups.merge(grouping, state)
    }

    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        Box::new(self.groups).into_state(nulls)
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        self.groups.state_of_rows(&[self.packing.pack(arguments)?, arguments[1].clone()])
    }

    fn into_results(self: Box<Self>, _: &Signature, _: Option<Vec<i64>>, nulls: Option<NullBuffer>) -> Result<Column> {
        self.packing.value(&Box::new(self.groups).into_state(nulls)?[0])
    }
}
