//! A submission that has its inputs from another, as they were fixed there: that of a fork, a scratch run or a sweep.

use std::collections::BTreeSet;

use baton_inputs::{Origin, Surveyed};
use baton_protocol::{params::Params, view::Refusal};
use baton_sql::InputPath;

use crate::{Definition, Submission};

/// What a submission is derived from.
pub struct Basis<'a> {
    /// The submission whose inputs it takes over.
    pub parent: &'a Submission,
    /// What that one has read.
    pub sources: &'a baton_protocol::access::Sources,
    /// The inputs that are fixed anew instead.
    pub refresh: &'a [String],
    /// Whether it runs iteration 1, and so reads the batches that were fixed at submission.
    pub reads_first_batch: bool,
    /// See [`Definition::has_amended_rules`].
    pub has_amended_rules: bool,
    /// See [`Definition::queries`].
    pub queries: Option<Vec<String>>,
}

impl Basis<'_> {
    /// For each of `paths`, the position of the input of the parent that it takes over, if any. The parent has these `old` paths.
    pub(crate) fn inherited(&self, old: &[InputPath], paths: &[InputPath]) -> Result<Vec<Option<usize>>, Refusal> {
        if let Some(name) = self.refresh.iter().find(|name| paths.iter().all(|input| input.name != **name)) {
            let names = Vec::from_iter(paths.iter().map(|input| input.name.as_str())).join(", ");
            return Err(Refusal::Invalid(format!("there is no input `{name:.128}` to refresh; there are: {names}")));
        }
        let is_kept = |old: &&InputPath| {
            paths.iter().any(|new| (&new.name, &new.spec, new.refresh) == (&old.name, &old.spec, old.refresh))
        };
        if let Some(InputPath { name, .. }) = old.iter().find(|old| !is_kept(old) && !self.refresh.contains(&old.name))
        {
            return Err(Refusal::Invalid(format!(
                "a fork keeps its parent's input `{name}` as it was written; to change it, add `--refresh {name}`"
            )));
        }
        let position =
            |new: &InputPath| old.iter().position(|old| old.name == new.name && !self.refresh.contains(&old.name));
        Ok(paths.iter().map(position).collect())
    }

    /// The parent's values of those parameters that have `defaults` in the new workflow.
    pub(crate) fn settings(&self, defaults: &Params) -> Params {
        self.parent.definition.params.clone().into_iter().filter(|(name, _)| defaults.contains_key(name)).collect()
    }

    /// The parent's input at this position, in place of a new survey. It is pruned anew.
    pub(crate) fn surveyed(&self, position: usize) -> Surveyed {
        let (input, mut snapshot) = (&self.parent.inputs[position], self.parent.definition.inputs[position].clone());
        snapshot.files = [&input.files[..], &input.pruned].concat();
        snapshot.captured = input.captured.clone();
        let mut scope = input.scope.clone();
        // A first batch that only gives the columns may be long gone.
        scope.omitted.retain(|_| self.reads_first_batch || !input.is_stream());
        (snapshot, scope, Origin::Inherited)
    }

    pub(crate) fn shape(&self, definition: &mut Definition) {
        (definition.has_amended_rules, definition.queries) = (self.has_amended_rules, self.queries.clone());
        definition.edition = self.parent.definition.edition;
    }

    /// The last step, for a submission whose inputs are [`Self::inherited`] so.
    pub(crate) fn finish(&self, derived: &mut Submission, inherited: &[Option<usize>]) {
        for (input, old) in derived.inputs.iter_mut().zip(inherited) {
            let Some(old) = old.map(|old| &self.parent.inputs[old]) else { continue };
            let is_covered = || BTreeSet::from_iter(&input.files).is_subset(&old.files.iter().collect());
            (input.copy, input.copy_until) = (old.copy.filter(|_| is_covered()), old.copy_until);
            if input.is_stream() {
                // A batch's digest depends on the columns that are pinned, and is to be compared with the parent's.
                input.scope.omitted.retain(|column| old.scope.omitted.contains(column));
            }
        }
        if derived.rows == self.parent.rows {
            // Only as many workers find all that their parent's have prepared.
            derived.demand.workers = self.parent.demand.workers;
        }
    }
}
