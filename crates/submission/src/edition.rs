//! No run mixes the meanings of two releases, so a release computes only the runs of its own edition.

use crate::Definition;

/// Goes up with each release in which a workflow that ran before gives other rows. Commit b5b3acb8 has 4.
pub const EDITION: u32 = 5;

impl Definition {
    /// Whether this release may compile it. Any other may mean something else here, or nothing.
    pub fn is_of_this_edition(&self) -> bool {
        self.edition == EDITION
    }
}
