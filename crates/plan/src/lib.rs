//! A workflow as a graph of operators, and that graph cut into stages.
//!
//! `baton-sql` makes a [`Graph`]: what the workflow computes. `baton-optimizer` turns it into a [`Plan`]: where, and how
//! often. This crate has the types of both, and what can be asked of them. It makes no choices.

mod categories;
mod explain;
mod fallibility;
mod fingerprint;
mod graph;
mod graph_tools;
mod key_path;
mod lineage;
mod newest_rules;
mod ranges;
mod replan;
mod reuse;
mod row_counter;
mod rule_texts;
mod size;
mod skipping;
mod stage;
mod state_links;
mod validate;

pub use baton_expr::*;
pub use baton_functions::AggregateFunction;
pub use fallibility::Fallibility;
pub use fingerprint::{FetchFingerprint, SplitFingerprint, fingerprint_fetches, fingerprint_tables};
pub use graph::*;
pub use graph_tools::{fields_of, schema_of};
pub use key_path::{KeyColumn, Passage};
pub use lineage::trace_columns;
pub use ranges::{Bound, Bounded, PairReaders, Ranges};
pub use replan::*;
pub use reuse::Reuse;
pub use row_counter::{Count, RowCounter, Site, Subject};
pub use rule_texts::{Fragment, Place, RuleTexts};
pub use skipping::Settling;
pub use stage::*;
pub use state_links::{Compared, Conversion, StateLink};
