//! Delivers saved versions to tables in PostgreSQL: each in one transaction, exactly once and in order.
//!
//! ```text
//! run's record ──► Worker::read ──► sink writer ──► BEGIN; progress v-1 → v; COPY each sink; COMMIT
//!                                      └──────► a report in the catalog, for `baton status`
//! ```
//!
//! An operator gives the workers named connections (`connection`). For each, one worker takes the `post` and is the
//! `sink_writer`. It keeps comparing what is saved with what the database says it has, and sends the difference
//! (`database`, `rows`), for as long as a run exists.
//!
//! The post only spares the database a crowd. That nothing arrives twice rests on the progress row alone, which moves
//! from the version that was read to the next in the rows' own transaction. So two sink writers at once are harmless,
//! and a database that comes back from a backup says by itself where to go on.

mod connection;
mod database;
mod post;
mod rows;
mod sandboxed;
mod session;
mod sink_writer;

pub use connection::{BadConnection, Connection};
pub use post::start;
pub use sandboxed::COPY_TASK;
