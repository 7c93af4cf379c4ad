//! A column that a cache and any number of tables have in common, so that its memory is taken and counted once.

use std::sync::Arc;

use super::Column;

impl Column {
    /// The same rows, compact. Whoever compacts or materialises the result gets that very column, and no copy.
    /// `charge` is given its size in bytes, and what that returns is dropped when its last clone is.
    pub fn shareable<T: Send + Sync + 'static>(&self, charge: impl FnOnce(usize) -> T) -> Self {
        let compact = (!self.is_shareable()).then(|| self.as_counting()).flatten().unwrap_or_else(|| self.compact());
        compact.0.charge.get_or_init(|| Box::new(charge(compact.bytes())));
        compact
    }

    /// Whether it comes from [`Column::shareable`], and so has been charged for.
    pub fn is_shareable(&self) -> bool {
        self.0.charge.get().is_some()
    }

    /// Whether it has clones, so that dropping it would free nothing.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}
