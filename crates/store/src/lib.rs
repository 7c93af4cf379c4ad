//! Checksummed files, kept on several machines.
//!
//! Each worker has a [`Shelf`] of files on its own disk. A [`Store`] writes to, reads from and repairs the shelves of
//! the whole fleet.

mod search;
mod shelf;
mod spread;
mod turns;

pub use search::Missing;
pub use shelf::{Reply, Request, Shelf, parse_path, path_of};
pub use spread::{NotDurable, Shelves, Store};
