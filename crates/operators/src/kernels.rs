//! The choice between the fast paths and the plain ones that they are tested against.

use std::sync::LazyLock;

/// Which code does the work. The answers are the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kernels {
    /// Whatever suits the type and the storage of each column.
    Fast,
    /// One general way for every type.
    Plain,
}

impl Kernels {
    /// Plain if `BATON_KERNELS=plain`.
    pub fn from_env() -> Self {
        static IS_PLAIN: LazyLock<bool> =
            LazyLock::new(|| std::env::var("BATON_KERNELS").is_ok_and(|name| name == "plain"));
        if *IS_PLAIN { Self::Plain } else { Self::Fast }
    }
}
