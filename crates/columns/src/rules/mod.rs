//! Rule sets: state tables whose rows are predicates, read anew in each version.

mod cache;
mod iteration;
mod predicate;
mod prepared;
mod scored;
mod set;
mod template;

pub use cache::RuleCache;
pub use iteration::Iteration;
pub use prepared::PreparedPredicates;
use set::RuleSet;
pub use template::{LARGEST_EXACT_INT, RuleShape};
