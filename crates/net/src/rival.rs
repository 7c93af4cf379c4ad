//! Two other designs, to be measured against the ones in use. The variable `LINKS_RIVAL` chooses one.

use std::sync::LazyLock;

static CHOSEN: LazyLock<String> = LazyLock::new(|| std::env::var("LINKS_RIVAL").unwrap_or_default());

/// A socket that breaks or sticks ends its connection, and so the epoch.
pub(crate) fn is_new_epoch() -> bool {
    *CHOSEN == "new-epoch"
}

/// All messages of an epoch from one machine to another take one link, between a gateway on each.
pub fn is_per_machine() -> bool {
    *CHOSEN == "per-machine"
}
