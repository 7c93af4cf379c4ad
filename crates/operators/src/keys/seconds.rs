//! Makes a key's column, other than its first, into the second half of a pair.

use arrow::datatypes::DataType;
use baton_columns::{Column, Int, Ints, Kernels, Selection, is_stored_as_ints, simd, with_ints};

use super::{Id, MISSING, column::ColumnIds};
use crate::Result;

/// Values below this are hardly sparser than their ids would be.
const SMALL_VALUES: i64 = 1 << 8;
/// The table for values that lie further apart than this would not stay in the cache.
const WIDE_SPAN: i64 = 1 << 16;
/// A second half is less than this.
const LIMIT: i64 = 1 << 30;

/// An integer is its own second half, if that pays and for as long as it can be. Anything else is numbered.
pub(super) struct Seconds {
    data_type: DataType,
    way: Way,
    ids: ColumnIds,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// The first rows will tell.
    Undecided,
    /// With one more than the greatest value so far.
    ByValue(usize),
    ById,
}

impl Seconds {
    pub fn new(data_type: &DataType, kernels: Kernels) -> Self {
        let way = if kernels == Kernels::Fast && is_stored_as_ints(data_type) { Way::Undecided } else { Way::ById };
        Self { data_type: data_type.clone(), way, ids: ColumnIds::new(data_type, kernels) }
    }

    /// Every second half so far is less than this.
    pub fn count(&self) -> usize {
        if let Way::ByValue(count) = self.way { count } else { self.ids.len() }
    }

    /// How many values it has in its table.
    pub fn numbered(&self) -> usize {
        self.ids.len()
    }

    /// Whether [`Self::renumber`] must be called before these rows are inserted.
    pub fn is_outgrown_by(&self, column: &Column) -> bool {
        matches!(self.way, Way::ByValue(_)) && own_halves(column).is_none()
    }

    /// Changes to ids, and gives what takes the place of each of these second halves.
    pub fn renumber(&mut self, seconds: Vec<Id>) -> Result<Vec<Id>> {
        let values = self.values(seconds)?;
        self.way = Way::ById;
        self.ids.insert(&values)
    }

    pub fn insert(&mut self, column: &Column) -> Result<Vec<Id>> {
        let pays = |ints: &&Ints| ints.max() < SMALL_VALUES || ints.max() - ints.min() > WIDE_SPAN;
        let ints = match self.way {
            Way::Undecided => own_halves(column).filter(pays),
            Way::ByValue(_) => Some(own_halves(column).expect("the halves have been renumbered")),
            Way::ById => None,
        };
        let Some(ints) = ints else {
            self.way = Way::ById;
            return self.ids.insert(column);
        };
        self.way = Way::ByValue(self.count().max(ints.max() as usize + 1));
        Ok(with_ints!(ints, |values| simd::map(values, |value| value.wide() as Id)))
    }

    pub fn prepare_to_find(&mut self) {
        self.ids.prepare_to_find();
    }

    /// The second half of each row, or [`MISSING`] if no pair can have it.
    pub fn find(&self, column: &Column, nulls_match: bool) -> Result<Vec<Id>> {
        let Way::ByValue(count) = self.way else { return self.ids.find(column, nulls_match) };
        let half = move |value: i64| if (value as u64) < count as u64 { value as Id } else { MISSING };
        let ints = column.ints().expect("an integer is stored as one");
        let mut seconds = with_ints!(ints, |values| simd::map(values, move |value| half(value.wide())));
        column.nulls().iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| seconds[row] = MISSING));
        Ok(seconds)
    }

    /// The value of each of these second halves.
    pub fn values(&self, seconds: Vec<Id>) -> Result<Column> {
        let seconds = Selection::new(seconds);
        Ok(match self.way {
            Way::ByValue(_) => Column::from_ints(self.data_type.clone(), seconds.positions().clone(), None),
            _ => self.ids.values()?.take(&seconds),
        })
    }
}

/// The column's values, if each can be a second half.
fn own_halves(column: &Column) -> Option<&Ints> {
    column.ints().filter(|ints| column.nulls().is_none() && ints.min() >= 0 && ints.max() < LIMIT)
}
