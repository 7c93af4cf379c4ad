//! One query as relational algebra whose columns have identities instead of positions.
//!
//! With identities an operator can move without renumbering anything, and a correlated subquery is simply a
//! [`Rel`] that names columns which it does not produce. [`emit`] turns identities into positions at the end.

pub mod all_digits;
mod domain;
mod emit;
mod exact;
pub mod expr;
pub mod fields;
pub mod instants;
mod joins;
mod rel;
mod subquery;

pub use emit::Emitter;
pub use joins::Key;
pub use rel::{Column, Op, Rel};
