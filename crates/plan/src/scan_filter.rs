//! What a scan can tell from the statistics of a row group: that the stage would drop all its rows.

use crate::{Columns, TableId};

/// The least and the greatest of some integers, dates or times, as they are stored.
pub type ValueRange = (i64, i64);

/// A test that a row of an input must pass to be of any use to the stage that reads it. NULL passes none.
#[derive(Clone, Debug, PartialEq)]
pub enum ScanFilter {
    /// Each of these. Without any, every row passes.
    All(Vec<ScanFilter>),
    /// At least one of these.
    Any(Vec<ScanFilter>),
    /// The input's column at this position lies in this range.
    Within(usize, ValueRange),
    /// The input's `column` has a match in the `key` column of a replicated table. This is a runtime filter: its
    /// ranges are known only once that table is complete.
    Matches {
        /// A position in the input's schema.
        column: usize,
        /// One of the stage's lookups.
        table: TableId,
        /// A position in the table's schema.
        key: usize,
    },
}

impl ScanFilter {
    /// The test that every row passes.
    pub const NONE: Self = Self::All(Vec::new());

    /// The input's columns that it looks at.
    pub fn columns(&self) -> Columns {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().flat_map(Self::columns).collect(),
            Self::Within(column, _) | Self::Matches { column, .. } => [*column].into(),
        }
    }

    /// The same with ranges in place of tables. `ranges_of` gives some that hold all values of a table's column.
    pub fn resolved(&self, ranges_of: &impl Fn(TableId, usize) -> Option<Vec<ValueRange>>) -> Self {
        let each = |parts: &[Self]| parts.iter().map(|part| part.resolved(ranges_of)).collect();
        match self {
            Self::All(parts) => Self::All(each(parts)),
            Self::Any(parts) => Self::Any(each(parts)),
            Self::Within(..) => self.clone(),
            Self::Matches { column, table, key } => ranges_of(*table, *key).map_or(Self::NONE, |ranges| {
                Self::Any(ranges.into_iter().map(|it| Self::Within(*column, it)).collect())
            }),
        }
    }

    /// Whether any of some rows may pass, given the range of each column that has a known one.
    pub fn may_pass(&self, range_of: &dyn Fn(usize) -> Option<ValueRange>) -> bool {
        match self {
            Self::All(parts) => parts.iter().all(|part| part.may_pass(range_of)),
            Self::Any(parts) => parts.iter().any(|part| part.may_pass(range_of)),
            Self::Within(column, wanted) => range_of(*column).is_none_or(|own| own.0 <= wanted.1 && wanted.0 <= own.1),
            Self::Matches { .. } => true,
        }
    }
}
