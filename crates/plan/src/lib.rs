//! A workflow as a graph of operators, and that graph cut into stages.
//!
//! `baton-sql` makes a [`Graph`]: what the workflow computes. This crate turns it into a [`Plan`]: where, and how
//! often. Every worker of a run plans for itself, so both steps are deterministic.

mod error;
mod expr;
mod graph;
mod stage;

pub use error::*;
pub use expr::*;
pub use graph::*;
pub use stage::*;
