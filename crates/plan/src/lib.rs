//! A workflow as a graph of operators, and that graph cut into stages.
//!
//! `baton-sql` makes a [`Graph`]: what the workflow computes. `baton-optimizer` turns it into a [`Plan`]: where, and how
//! often. This crate has the types of both, and what can be asked of them. It makes no choices.

mod constant;
mod error;
mod explain;
mod expr;
mod expr_tools;
mod fallible;
mod fingerprint;
mod graph;
mod graph_tools;
mod lineage;
mod newest_rules;
mod range_bucket;
mod replan;
mod row_counter;
mod sieving;
mod size;
mod stage;
mod validate;

pub use constant::Constant;
pub use error::*;
pub use expr::*;
pub use expr_tools::*;
pub use fingerprint::fingerprint_tables;
pub use graph::*;
pub use graph_tools::{fields_of, schema_of};
pub use range_bucket::{RANGE_BUCKET_FUNCTION, has_range_buckets, range_bucket};
pub use replan::*;
pub use row_counter::{Count, RowCounter, Site, Subject};
pub use sieving::{Exception, Sieving, Threshold};
pub use size::TooLarge;
pub use stage::*;
