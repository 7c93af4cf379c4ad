//! How much of an input is pinned.

use baton_inputs::InputScope;
use baton_types::Filter;

use crate::{PinnedInput, Summary, filters};

/// The rows and columns of an input that a pin is to cover.
#[derive(Clone)]
pub(crate) struct Reach {
    pub filter: Filter,
    pub unread: Vec<String>,
}

impl Reach {
    /// What the workflow with this summary can read of each input.
    pub fn of_inputs(summary: &Summary) -> Vec<Self> {
        let pairs = summary.filters.iter().cloned().zip(summary.unread_columns.iter().cloned());
        pairs.map(|(filter, unread)| Self { filter, unread }).collect()
    }

    pub fn of(scope: &InputScope) -> Self {
        Self { filter: scope.filter.clone(), unread: scope.omitted.clone() }
    }

    /// Makes it cover the `other` too. If that covers it, it becomes just that.
    pub fn widen(&mut self, other: Self) {
        self.unread.retain(|column| other.unread.contains(column));
        if self.filter.implies(&other.filter) {
            self.filter = other.filter;
        } else if !other.filter.implies(&self.filter) {
            self.filter = filters::bounded(Filter::any([std::mem::take(&mut self.filter), other.filter]));
        }
    }
}

impl PinnedInput {
    /// Whether its scope plainly has all the rows and columns that the `other`'s has.
    pub fn covers(&self, other: &Self) -> bool {
        let (own, other) = (&self.scope, &other.scope);
        other.filter.implies(&own.filter) && own.omitted.iter().all(|column| other.omitted.contains(column))
    }
}
