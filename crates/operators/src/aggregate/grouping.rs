//! Which group each row of a batch belongs to.

use std::borrow::Cow;

use arrow::buffer::BooleanBuffer;

use crate::keys::Id;

pub(super) enum Grouping {
    /// This many rows, all of the group 0.
    One(usize),
    /// The group of each row.
    Ids(Vec<Id>),
}

impl Grouping {
    /// The group of each row.
    pub fn ids(&self) -> Cow<'_, [Id]> {
        match self {
            Self::One(rows) => vec![0; *rows].into(),
            Self::Ids(ids) => ids.into(),
        }
    }

    /// The same for the rows whose bit is set.
    pub fn filter(&self, mask: &BooleanBuffer) -> Self {
        match self {
            Self::One(_) => Self::One(mask.count_set_bits()),
            Self::Ids(ids) => Self::Ids(mask.set_indices().map(|row| ids[row]).collect()),
        }
    }

    /// Calls `step` for each row, with its group's slot and its value.
    #[inline(always)]
    pub fn each<S, V>(&self, slots: &mut [S], values: impl IntoIterator<Item = V>, mut step: impl FnMut(&mut S, V)) {
        match self {
            Self::One(rows) => {
                let slot = &mut slots[0];
                values.into_iter().take(*rows).for_each(|value| step(slot, value));
            }
            Self::Ids(ids) => ids.iter().zip(values).for_each(|(&id, value)| step(&mut slots[id as usize], value)),
        }
    }

    /// Sets the flag of each group that has a row.
    pub fn mark(&self, flags: &mut [bool]) {
        match self {
            Self::One(rows) => flags[0] |= *rows > 0,
            Self::Ids(ids) => ids.iter().for_each(|&id| flags[id as usize] = true),
        }
    }

    /// Adds to each group's count the number of its rows.
    pub fn count(&self, counts: &mut [i64]) {
        match self {
            Self::One(rows) => counts[0] += *rows as i64,
            Self::Ids(ids) => ids.iter().for_each(|&id| counts[id as usize] += 1),
        }
    }
}
