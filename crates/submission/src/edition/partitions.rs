//! Editions 1 and 2 took a partition's value for its files' own column. Their pins do not show whether the two differ, so
//! the files are compared before such a run goes on.

use baton_connectors::InputError;
use baton_inputs::{DataRoot, SavedCopy};
use baton_plan::Graph;
use baton_protocol::{Version, checkpoint::RunKey};
use baton_store::Store;

use crate::Submission;

impl Submission {
    /// Whether the versions after `base` read only such partition columns as agree with their files. `run` has the copies
    /// of the inputs, unless they are lent. An error that is not transient names a column that does not.
    pub async fn check_partitions(
        &self,
        root: DataRoot<'_>,
        (store, run): (&Store, &RunKey),
        graph: &Graph,
        base: Version,
    ) -> Result<(), InputError> {
        let (host, run) = (&root.inputs.fleet.host, self.inheritance.lender.as_ref().unwrap_or(run));
        for (at, (pinned, input)) in self.definition.inputs.iter().zip(&self.inputs).enumerate() {
            let files = || input.files.iter().chain(&input.pruned);
            // The readers compare a stream's later batches.
            let is_compared = self.definition.edition >= 3 || (input.is_stream() && base > 0);
            if is_compared || pinned.table.is_some() || !files().any(|file| file.is_in_partition()) {
                continue;
            }
            let (schema, mut read) = (pinned.schema(), input.scope.filter.columns());
            // The graph lacks a filter that pruning has settled.
            read.extend(baton_optimizer::readable_columns(graph).swap_remove(at));
            let columns = Vec::from_iter(read.iter().map(|&column| schema.field(column).name().clone()));
            let copy = input.copy().map(|name| SavedCopy::new(host.clone(), store.clone(), run.clone(), name).reader());
            let (pinned, spec) = (pinned.clone(), graph.inputs[at].spec.clone());
            let files = Vec::from_iter(files().cloned());
            root.with(move |root| pinned.compare_partitions((root, copy.as_ref()), &spec, &files, &columns)).await?;
        }
        Ok(())
    }
}
