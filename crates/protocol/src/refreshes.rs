//! The record of the inputs that `refresh` has fixed anew.
//!
//! Each time, the run gets another submission, which is in force until the next. All files are irreplaceable, and are
//! [kept until](FileName::kept_until) the last version that reads them. See journal/refresh.md.

use serde::{Deserialize, Serialize};

use crate::{
    checkpoint::FileName,
    provenance::RefreshedInput,
    stored::{Never, Stored},
};

/// A file with some of a run's refreshes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Refreshes {
    /// The file with those before.
    pub earlier: Option<FileName>,
    /// The oldest first.
    pub recent: Vec<Refresh>,
}

/// One input, as it was fixed for one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refresh {
    /// What `show` lists.
    pub shown: RefreshedInput,
    /// The submission that has it.
    pub submission: FileName,
    /// Its position among the inputs of that.
    pub position: usize,
}

impl Stored for Refreshes {
    type Format8 = Never;
}
