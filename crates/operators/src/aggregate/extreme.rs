//! `min` and `max`; and `bool_and` and `bool_or`, which are those of booleans. -0.0 is less than 0.0, and NaN greatest.

use arrow::{
    buffer::NullBuffer,
    datatypes::DataType,
    row::{RowConverter, SortField},
};
use baton_columns::{Column, Int, Ints, with_ints};
use baton_plan::AggregateCall;

use super::{fold::Fold, grouping::Grouping};
use crate::{
    Result,
    canonical::ordinal_to_float,
    order::{Direction, fixed_ordinals},
};

/// For the types that have [`fixed_ordinals`].
pub(super) struct OrdinalExtremes {
    data_type: DataType,
    /// All ones for a maximum, which is then the minimum of the flipped ordinals.
    flip: i64,
    least: Vec<i64>,
}

impl OrdinalExtremes {
    pub fn new(data_type: &DataType, is_max: bool) -> Self {
        Self { data_type: data_type.clone(), flip: -i64::from(is_max), least: Vec::new() }
    }

    fn column(self, nulls: Option<NullBuffer>) -> Column {
        let ordinals = self.least.iter().map(|least| least ^ self.flip);
        match self.data_type {
            DataType::Boolean => Column::from_bools(ordinals.map(|ordinal| ordinal == 1).collect(), nulls),
            DataType::Float64 => Column::from_floats(ordinals.map(ordinal_to_float).collect::<Vec<_>>(), nulls),
            // The slot of a group that has seen nothing must also fit the type.
            _ if nulls.is_some() => {
                let valid = nulls.iter().flatten();
                let ordinals: Vec<i64> =
                    ordinals.zip(valid).map(|(ordinal, valid)| if valid { ordinal } else { 0 }).collect();
                Column::from_ints(self.data_type, Ints::new(ordinals), nulls)
            }
            _ => Column::from_ints(self.data_type.clone(), Ints::new(ordinals.collect::<Vec<_>>()), nulls),
        }
    }
}

impl Fold for OrdinalExtremes {
    fn width(&self) -> usize {
        1
    }

    fn resize(&mut self, groups: usize) {
        self.least.resize(groups, i64::MAX);
    }

    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()> {
        let (ordinals, flip) = (fixed_ordinals(values, Direction::BY_BITS).expect("the type has ordinals"), self.flip);
        with_ints!(ordinals, |slots| grouping
            .each(&mut self.least, slots, |least, slot| *least = (slot.wide() ^ flip).min(*least)));
        Ok(())
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.update(grouping, &state[0])
    }

    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        Ok(vec![self.column(nulls)])
    }

    fn state_of_rows(&self, values: &Column) -> Result<Vec<Column>> {
        Ok(vec![values.clone()])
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

    fn converter(&self) -> Result<RowConverter> {
        let options = arrow::compute::SortOptions { descending: false, nulls_first: false };
        Ok(RowConverter::new(vec![SortField::new_with_options(self.data_type.clone(), options)])?)
    }

    fn column(&self) -> Result<Column> {
        let converter = self.converter()?;
        let null = converter.convert_columns(&[Column::null(&self.data_type, 1).to_arrow()?])?;
        let parser = converter.parser();
        let rows = self.best.iter().map(|best| if best.is_empty() { null.row(0) } else { parser.parse(best) });
        Ok(Column::from_arrow(&converter.convert_rows(rows)?[0]))
    }
}

impl Fold for EncodedExtremes {
    fn width(&self) -> usize {
        1
    }

    fn resize(&mut self, groups: usize) {
        self.best.resize(groups, Vec::new());
    }

    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()> {
        let (rows, is_max) = (self.converter()?.convert_columns(&[values.to_arrow()?])?, self.is_max);
        grouping.each(&mut self.best, &rows, |best, row| {
            if best.is_empty() || if is_max { row.data() > &best[..] } else { row.data() < &best[..] } {
                row.data().clone_into(best);
            }
        });
        Ok(())
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.update(grouping, &state[0])
    }

    fn into_state(self: Box<Self>, _: Option<NullBuffer>) -> Result<Vec<Column>> {
        Ok(vec![self.column()?])
    }

    fn state_of_rows(&self, values: &Column) -> Result<Vec<Column>> {
        Ok(vec![values.clone()])
    }

    fn into_results(self: Box<Self>, _: &AggregateCall, _: Option<&[i64]>, _: Option<NullBuffer>) -> Result<Column> {
        self.column()
    }
}
