//! The queries of a run see a refreshed input with the columns that they were accepted with. Otherwise a new column could
//! take a name from an outer query, or join a `DISTINCT *`, and a new order would pair other columns in a `UNION`.

use std::{collections::BTreeSet, sync::Arc};

use arrow::datatypes::Schema;

use crate::Snapshot;

/// A key of a schema's metadata. A snapshot is in messages, whose form is fixed, and a schema is not.
const KEY: &str = "accepted columns";

impl Snapshot {
    /// The names of the columns that its run was accepted with, in their order. It may lack some by now.
    pub fn accepted_columns(&self) -> Vec<String> {
        self.noted_columns().unwrap_or_else(|| self.schema.fields().iter().map(|it| it.name().clone()).collect())
    }

    /// The same, if they are not just its own.
    pub fn noted_columns(&self) -> Option<Vec<String>> {
        serde_json::from_str(self.schema.metadata().get(KEY)?).ok()
    }

    /// Sets the [`Self::accepted_columns`].
    pub fn accept_columns(&mut self, names: &[String]) {
        let Schema { fields, metadata } = Arc::make_mut(&mut self.schema);
        match fields.iter().map(|field| field.name()).eq(names) {
            true => metadata.remove(KEY),
            false => metadata.insert(KEY, serde_json::json!(names).to_string()),
        };
    }

    /// The positions of the columns that queries see, unless they see all, and in its own order.
    pub fn projection(&self) -> Option<Vec<usize>> {
        let positions = Vec::from_iter(self.noted_columns()?.iter().filter_map(|name| self.schema.index_of(name).ok()));
        positions.iter().copied().ne(0..self.schema.fields().len()).then_some(positions)
    }

    /// The names of the columns that queries see and may read.
    pub fn visible_columns(&self) -> BTreeSet<String> {
        let is_there = |name: &String| self.schema.fields().find(name).is_some() && !self.is_refused(name);
        self.accepted_columns().into_iter().filter(is_there).collect()
    }
}
