//! `min` and `max` of values that can be compared as integers.

use arrow::{buffer::NullBuffer, datatypes::DataType};
use baton_columns::{Column, Ints, simd};

use super::Extremes;
use crate::{
    Grouping, Result,
    ordering::{fixed_ordinals, ordinal_to_float},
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

    fn of_nothing(&self) -> i64 {
        if self.is_max { i64::MIN } else { i64::MAX }
    }
}

impl Extremes for OrdinalExtremes {
    fn reserve(&mut self, groups: usize) {
        self.best.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.best.resize(groups, self.of_nothing());
    }

    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()> {
        // `max(k)` is the usual way to take a value of the state through a `GROUP BY`.
        let one = values.as_constant().map(|_| values.slice(0, values.rows().min(1)));
        let ordinals = fixed_ordinals(one.as_ref().unwrap_or(values), true).expect("the type has ordinals");
        self.bounds = (self.bounds.0.min(ordinals.min()), self.bounds.1.max(ordinals.max()));
        let (only, is_max) = ((ordinals.len() == 1).then(|| ordinals.get(0)), self.is_max);
        match is_max {
            _ if let Some(only) = only => grouping.count(&mut self.best, |best, rows| {
                *best = if rows > 0 && (only > *best) == is_max { only } else { *best }
            }),
            true => grouping.reduce(&mut self.best, &ordinals, i64::max),
            false => grouping.reduce(&mut self.best, &ordinals, i64::min),
        }
        Ok(())
    }

    fn forget(&mut self, group: usize) {
        self.best[group] = self.of_nothing();
    }

    fn into_column(mut self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Column> {
        let (low, high) = if self.bounds.0 <= self.bounds.1 { self.bounds } else { (0, 0) };
        // The slot of a group that has seen nothing must be within the bounds too.
        nulls.iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|group| self.best[group] = low));
        Ok(match self.data_type {
            DataType::Boolean => Column::from_bools(simd::bits(&self.best, |ordinal| ordinal == 1), nulls),
            DataType::Float64 => Column::from_floats(simd::map(&self.best, ordinal_to_float), nulls),
            _ => Column::from_ints(self.data_type, Ints::bounded(self.best, low, high), nulls),
        })
    }
}
