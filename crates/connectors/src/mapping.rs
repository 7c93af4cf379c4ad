//! How an input's columns are found in its files.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// By default every file has each column, under its own name. It may have others too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnMapping {
    /// The columns that are NULL in a file that lacks them. Some file did at submission.
    pub(crate) optional: BTreeSet<String>,
}
