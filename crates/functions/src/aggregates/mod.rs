//! The registry of aggregate functions. Each module has one, or a family that shares its state.

mod count;
mod covariance;
mod extreme;
mod gather;
mod moments;
mod nth;
mod shape;
mod sum;
mod variance;

use std::{fmt, hash, ops::Deref};

pub use self::{gather::gathered, sum::FloatSums};
use crate::{Aggregate, quantiles::Neighbour};

const REGISTRY: &[&[&dyn Aggregate]] = &[
    count::FUNCTIONS,
    sum::FUNCTIONS,
    extreme::FUNCTIONS,
    variance::FUNCTIONS,
    covariance::FUNCTIONS,
    shape::FUNCTIONS,
];

/// One of the aggregate functions, as a plan names it. Two are equal if their names are.
#[derive(Clone, Copy)]
pub struct AggregateFunction(&'static dyn Aggregate);

impl AggregateFunction {
    /// `count`. This and the next three are what rewrites build their own aggregates from.
    pub const COUNT: Self = Self(&count::Count);
    /// `sum`.
    pub const SUM: Self = Self(&sum::SUM);
    /// `min`.
    pub const MIN: Self = Self(&extreme::MIN);
    /// `max`.
    pub const MAX: Self = Self(&extreme::MAX);
    /// Gives all byte strings of a group, for [`gathered`] to read in their order.
    pub const GATHER: Self = Self(&gather::Gather);
    /// `arg_min`, by one key that [has ordinals](crate::ordering::has_ordinals).
    pub const ARG_MIN: Self = Self(&extreme::ByKey { is_max: false });
    /// `arg_max`, likewise.
    pub const ARG_MAX: Self = Self(&extreme::ByKey { is_max: true });
    /// `arg_min` of a group, with further arguments that break its ties.
    pub const ARG_MIN_TIED: Self = Self(&extreme::ByKeyAndTies { is_max: false });
    /// `arg_max`, likewise.
    pub const ARG_MAX_TIED: Self = Self(&extreme::ByKeyAndTies { is_max: true });

    /// One neighbour of a quantile, from a value and the share. It is for a window's frames.
    pub fn nth(neighbour: Neighbour) -> Self {
        match neighbour {
            Neighbour::Reaching => Self(&nth::Nth(Neighbour::Reaching)),
            Neighbour::Below => Self(&nth::Nth(Neighbour::Below)),
            Neighbour::Above => Self(&nth::Nth(Neighbour::Above)),
        }
    }

    /// Every one that a query can name.
    pub fn all() -> impl Iterator<Item = Self> {
        REGISTRY.iter().copied().flatten().copied().map(Self)
    }

    /// The one with this name or alias.
    pub fn named(name: &str) -> Option<Self> {
        Self::all().find(|function| function.name() == name || function.aliases().contains(&name))
    }
}

impl Deref for AggregateFunction {
    type Target = dyn Aggregate;

    fn deref(&self) -> &Self::Target {
        self.0
    }
}

impl fmt::Debug for AggregateFunction {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl PartialEq for AggregateFunction {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name()
    }
}

impl Eq for AggregateFunction {}

impl hash::Hash for AggregateFunction {
    fn hash<H: hash::Hasher>(&self, hasher: &mut H) {
        self.name().hash(hasher);
    }
}

#[test]
fn no_name_is_taken_twice() {
    let names = || AggregateFunction::all().flat_map(|function| [function.aliases(), &[function.name()]].concat());
    assert_eq!(names().count(), names().collect::<std::collections::BTreeSet<_>>().len());
}
