//! Rule sets: state tables whose rows are predicates, read anew in each version.

mod bounds;
mod cache;
mod iteration;
mod predicate;
mod set;

pub(crate) use bounds::{Bounded, MOST_MAGNITUDE};
pub use cache::RuleCache;
pub use iteration::Iteration;
pub(crate) use set::{RuleSet, Weights};
