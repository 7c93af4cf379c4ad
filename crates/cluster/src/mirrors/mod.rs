//! Makes the catalog's writes last, though it may come back old or empty. The rule is in [`baton_mirror`], and this is its I/O.
//!
//! | files | what they hold |
//! | --- | --- |
//! | `layout`, `state`, `reports`, `lineage` | what is in the catalog |
//! | `gate`, `confirmed` | reading it, and staging writes; the same as a [`Catalog`](baton_catalog::Catalog) |
//! | `confirm`, `batches`, `history`, `spread`, `message` | who confirms; a batch's way through the catalog, and to the mirrors |
//! | `local`, `copy` | this worker's mirror, and its files |
//! | `roster`, `enrolment`, `join`, `silence` | who the mirrors are |
//! | `follow`, `opener`, `open`, `load` | what happens when the catalog has started from its disks |
//! | `migration` | the first start after disk format 8 |

mod batches;
pub(crate) mod confirm;
pub(crate) mod confirmed;
pub(crate) mod copy;
pub(crate) mod enrolment;
pub(crate) mod follow;
pub(crate) mod gate;
mod history;
pub(crate) mod join;
pub(crate) mod layout;
pub(crate) mod lineage;
mod load;
pub(crate) mod local;
pub(crate) mod message;
mod migration;
mod open;
mod opener;
pub(crate) mod reports;
mod roster;
pub(crate) mod silence;
mod spread;
pub(crate) mod state;
