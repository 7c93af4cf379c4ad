//! No value of a row may reach the catalog, so a submission that may have one is a file of its run.

use std::collections::BTreeSet;

use baton_connectors::{File, Snapshot};

use crate::{Definition, Submission};

impl Submission {
    /// A model has its categories and thresholds, a scratch run's queries have keys, and a partition is a column's value.
    pub fn may_have_values(&self) -> bool {
        let Definition { workflow, inputs, queries, data: _, params: _, edition: _, kept_types: _ } = &self.definition;
        queries.is_some()
            || inputs.iter().zip(&self.inputs).any(|(input, pinned)| {
                let mut files = pinned.files.iter().chain(&pinned.pruned);
                input.model.is_some()
                    || files.clone().any(File::is_in_partition)
                    || (files.any(File::has_header_row) && !knows_header(workflow, &pinned.scope.path, input))
            })
    }
}

/// Whether the first row of its files is known to be a header: the workflow names one of its fields, other than by its `path`, and none is a number.
fn knows_header(workflow: &str, path: &str, input: &Snapshot) -> bool {
    fn words(text: &str) -> impl Iterator<Item = &str> {
        text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty())
    }
    let (written, schema) = (&BTreeSet::from_iter(words(workflow)) - &words(path).collect(), input.schema());
    let mut names = schema.fields().iter().map(|field| field.name()).filter(|name| words(name).next().is_some());
    names.clone().all(|name| name.contains(char::is_alphabetic))
        && names.any(|name| words(name).all(|word| written.contains(word)))
}
