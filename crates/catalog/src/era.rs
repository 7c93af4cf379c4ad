//! Notices that a catalog has started again from its disks, even if it was back so soon that no call failed.

/// See [`crate::Catalog::era`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Era {
    /// A random number that the catalog draws whenever it starts from its disks, which may be old or empty. Within one
    /// incarnation no write is lost. An election does not end it, and neither does the restart of a minority.
    pub incarnation: u64,
    /// How often this client has seen the incarnation change. A late answer of the former one counts as a change too.
    pub changes: u64,
}

impl Era {
    /// Notes the incarnation that has just answered.
    pub fn note(&mut self, incarnation: u64) {
        if self.incarnation != incarnation {
            *self = Self { incarnation, changes: self.changes + 1 };
        }
    }
}
