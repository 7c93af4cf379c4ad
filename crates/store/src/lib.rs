//! Checksummed files, kept on several machines.
//!
//! Each worker has a [`LocalStore`] of files on its own disk. A [`Store`] writes to, reads from and repairs the local
//! stores of the whole fleet.

mod local_store;
mod search;
mod spread;
mod turns;

pub use local_store::{LocalStore, Reply, Request, parse_path, path_of};
pub use search::Missing;
pub use spread::{LocalStores, NotDurable, Store};
