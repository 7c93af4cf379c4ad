//! `min` and `max` of any type.

use arrow::{
    buffer::NullBuffer,
    compute::SortOptions,
    datatypes::DataType,
    row::{RowConverter, Rows, SortField},
};
use baton_columns::Column;
use baton_expr::has_floats;
use baton_sandbox::check_memory;

use super::Extremes;
use crate::{Grouping, Result, ordering::canonical};

/// Values are kept in Arrow's row format, whose bytes compare as the values do.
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
    fn encodings(&self) -> usize {
        1 + usize::from(has_floats(&self.data_type))
    }

    fn converter(&self) -> Result<RowConverter> {
        let field = SortField::new_with_options(self.data_type.clone(), SortOptions::default().nulls_last());
        Ok(RowConverter::new(vec![field; self.encodings()])?)
    }

    fn encode(&self, converter: &RowConverter, values: &Column) -> Result<Rows> {
        let array = values.to_arrow()?;
        let arrays = if has_floats(&self.data_type) { vec![canonical(&array), array] } else { vec![array] };
        Ok(converter.convert_columns(&arrays)?)
    }
}

impl Extremes for EncodedExtremes {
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

    fn forget(&mut self, group: usize) {
        self.best[group].clear();
    }

    fn into_column(self: Box<Self>, _: Option<NullBuffer>) -> Result<Column> {
        check_memory(self.best.iter().map(Vec::len).sum::<usize>() / self.encodings())?;
        let converter = self.converter()?;
        let (null, parser) = (self.encode(&converter, &Column::null(&self.data_type, 1))?, converter.parser());
        let rows = self.best.iter().map(|best| if best.is_empty() { null.row(0) } else { parser.parse(best) });
        let arrays = converter.convert_rows(rows)?;
        Ok(Column::from_arrow(&arrays[arrays.len() - 1]))
    }
}
