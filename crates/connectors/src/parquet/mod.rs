//! Parquet files.

mod bounds;
mod chunks;
mod footer;
mod rows;
mod sandboxed;
mod screen;
mod types;
mod values;
mod variety;

pub(crate) use footer::survey;
pub(crate) use rows::Rows;
pub use sandboxed::PARQUET_TASK;
pub(crate) use variety::variety;

use crate::{InputError, error::Result};

/// Runs part of the Parquet library, which panics on some damaged files.
fn guarded<T>(path: &str, decode: impl FnOnce() -> Result<T>) -> Result<T> {
    baton_sandbox::catch_panic(decode).unwrap_or_else(|cause| Err(InputError::damaged(path, cause)))
}
