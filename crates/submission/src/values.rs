//! No value of a row may reach the catalog, so a submission that may have one is a file of its run.

use crate::{Definition, Submission};

impl Submission {
    /// A model has its categories and thresholds, a scratch run's queries have keys, a partition is a column's value, and nothing
    /// shows for sure that a CSV file's first row is a header.
    pub fn may_have_values(&self) -> bool {
        let Definition { inputs, queries, workflow: _, data: _, params: _, edition: _, kept_types: _ } =
            &self.definition;
        let mut files = self.inputs.iter().flat_map(|input| input.files.iter().chain(&input.pruned));
        queries.is_some()
            || inputs.iter().any(|input| input.model.is_some())
            || files.any(|file| file.is_in_partition() || file.has_header_row())
    }
}
