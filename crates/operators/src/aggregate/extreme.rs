//! `min` and `max`; and `bool_and` and `bool_or`, which are those of booleans. -0.0 is less than 0.0, and NaN greatest.

use arrow::{
    buffer::NullBuffer,
    compute::SortOptions,
    datatypes::DataType,
    row::{RowConverter, Rows, SortField},
};
use baton_columns::{Column, Ints, simd};
use baton_plan::AggregateCall;

use super::{fold::Fold, grouping::Grouping};
use crate::{
    Result,
    canonical::{canonical, has_floats, ordinal_to_float},
    order::{Direction, fixed_ordinals},
};

/// For the types that have [`fixed_ordinals`].
pub(super) struct OrdinalExtremes {
    data_type: DataType,
    is_max: bool,
    best: Vec<i64>,
    /// The least and the greatest ordinal that any row may have had.
    bounds: (i64, i64),
}

impl OrdinalExtremes {
    pub fn new(data_type: &DataType, is_max: bool) -> Self {
        Self { data_type: data_type.clone(), is_max, best: Vec::new(), bounds: (i64::MAX, i64::MIN) }
    }

    fn column(mut self, nulls: Option<NullBuffer>) -> Column {
        let (low, high) = if self.bounds.0 <= self.bounds.1 { self.bounds } else { (0, 0) };
        // The slot of a group that has seen nothing must be within the bounds too.
        nulls.iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|group| self.best[group] = low));
        match self.data_type {
            DataType::Boolean => Column::from_bools(simd::bits(&self.best, |ordinal| ordinal == 1), nulls),
            DataType::Float64 => Column::from_floats(simd::map(&self.best, ordinal_to_float), nulls),
            _ => Column::from_ints(self.data_type, Ints::bounded(self.best, low, high), nulls),
        }
    }
}

impl Fold for OrdinalExtremes {
    fn reserve(&mut self, groups: usize) {
        self.best.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.best.resize(groups, if self.is_max { i64::MIN } else { i64::MAX });
    }

    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()> {
        let ordinals = fixed_ordinals(values, Direction::BY_BITS).expect("the type has ordinals");
        self.bounds = (self.bounds.0.min(ordinals.min()), self.bounds.1.max(ordinals.max()));
        match self.is_max {
            true => grouping.reduce(&mut self.best, &ordinals, i64::max),
            false => grouping.reduce(&mut self.best, &ordinals, i64::min),
        }
        Ok(())
    }

    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        Ok(vec![self.column(nulls)])
    }

    fn into_results(
        self: Box<Self>,
        _: &AggregateCall,
        _: Option<&[i64]>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column> {
        Ok(self.column(nulls))
    }
}

/// For any type. Values are kept in Arrow's row format, whose bytes compare as the values do.
pub(super) struct EncodedExtremes {
    data_type: DataType,
    is_max: bool,
    /// Empty for a group that has seen nothing.
    best: Vec<Vec<u8>>,
}

impl EncodedExtremes {
    pub fn new(data_type: &DataType, is_max: bool) -> Self {
        Self { data_type: data_type.clone(), is_max, best: Vec::new() }
    }

    /// Values that hold floats are compared as SQL does, and then by their bits. So they are encoded twice.
    fn converter(&self) -> Result<RowConverter> {
        let field = SortField::new_with_options(self.data_type.clone(), SortOptions::default().nulls_last());
        Ok(RowConverter::new(vec![field; 1 + usize::from(has_floats(&self.data_type))])?)
    }

    fn encode(&self, converter: &RowConverter, values: &Column) -> Result<Rows> {
        let array = values.to_arrow()?;
        let arrays = if has_floats(&self.data_type) { vec![canonical(&array), array] } else { vec![array] };
        Ok(converter.convert_columns(&arrays)?)
    }

    fn column(&self) -> Result<Column> {
        let converter = self.converter()?;
        let (null, parser) = (self.encode(&converter, &Column::null(&self.data_type, 1))?, converter.parser());
        let rows = self.best.iter().map(|best| if best.is_empty() { null.row(0) } else { parser.parse(best) });
        let arrays = converter.convert_rows(rows)?;
        Ok(Column::from_arrow(&arrays[arrays.len() - 1]))
    }
}

impl Fold for EncodedExtremes {
    fn reserve(&mut self, groups: usize) {
        self.best.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.best.resize(groups, Vec::new());
    }

    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()> {
        let (rows, is_max) = (self.encode(&self.converter()?, values)?, self.is_max);
        grouping.each(&mut self.best, &rows, |best, row| {
            if best.is_empty() || if is_max { row.data() > &best[..] } else { row.data() < &best[..] } {
                row.data().clone_into(best);
            }
        });
        Ok(())
    }

    fn into_state(self: Box<Self>, _: Option<NullBuffer>) -> Result<Vec<Column>> {
        Ok(vec![self.column()?])
    }

    fn into_results(self: Box<Self>, _: &AggregateCall, _: Option<&[i64]>, _: Option<NullBuffer>) -> Result<Column> {
        self.column()
    }
}
