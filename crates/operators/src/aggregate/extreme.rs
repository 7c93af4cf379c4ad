//! `min` and `max`; and `bool_and` and `bool_or`, which are those of booleans. -0.0 is less than 0.0, and NaN greatest.

use arrow::{
    buffer::NullBuffer,
    compute::SortOptions,
    datatypes::DataType,
    row::{RowConverter, Rows, SortField},
};
use baton_columns::{Column, Ints};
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
        grouping.reduce(&mut self.least, &ordinals, move |least, ordinal| least.min(ordinal ^ flip));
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
    fn width(&self) -> usize {
        1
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
