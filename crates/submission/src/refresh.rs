//! When the inputs with `refresh` are due to be fixed anew.

use baton_protocol::Version;

use crate::{PinnedInput, Submission};

impl PinnedInput {
    /// Whether this is the first version to read it as it is fixed anew.
    pub fn is_refreshed_for(&self, version: Version) -> bool {
        version > 1 && self.refresh.is_some_and(|period| (version - 1).is_multiple_of(period))
    }

    /// The last version that reads it as this one does, unless all do.
    pub fn lasts_until(&self, version: Version) -> Option<Version> {
        self.refresh.map(|period| version.next_multiple_of(period))
    }
}

impl Submission {
    /// The last version that has the same submission as this one, unless all have.
    pub fn lasts_until(&self, version: Version) -> Option<Version> {
        self.inputs.iter().filter_map(|input| input.lasts_until(version)).min()
    }

    /// Whether this is the first version to need a later submission.
    pub fn is_outdated_in(&self, version: Version) -> bool {
        self.refreshed_for != Some(version) && self.inputs.iter().any(|input| input.is_refreshed_for(version))
    }
}
