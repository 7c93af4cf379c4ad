//! Parquet files.

mod chunks;
mod footer;
mod rows;
mod types;
mod values;
mod variety;

use std::panic::{AssertUnwindSafe, catch_unwind};

pub(crate) use footer::survey;
pub(crate) use rows::Rows;
pub(crate) use variety::variety;

use crate::{InputError, error::Result};

/// Runs part of the Parquet library, which panics on some damaged files.
fn guarded<T>(path: &str, decode: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(decode)).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(InputError::damaged(path, message.unwrap_or("it cannot be decoded")))
    })
}
