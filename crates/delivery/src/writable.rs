//! Where the operator lets runs write.

use baton_connectors::AllowedRoots;
use baton_protocol::delivery::{TOPICS, topic_place};

/// Where runs may write.
pub struct Writable {
    /// Those that the operator has named, if any.
    pub roots: Option<AllowedRoots>,
    /// Whether workflows may read only below some roots. Then tables need a root, also on one host.
    pub is_confined: bool,
    /// Whether analysts lack the workers' logins. Then topics need a root.
    pub is_secured: bool,
}

impl Writable {
    /// It goes by the name alone.
    pub(crate) fn allows_table(&self, path: &str, is_on_one_host: bool) -> bool {
        self.roots.as_ref().map_or(is_on_one_host && !self.is_confined, |roots| roots.has_root(path))
    }

    /// An open cluster writes to any topic, unless some are named.
    pub(crate) fn check_topic(&self, connection: &str, topic: &str) -> Result<(), String> {
        let roots = self.roots.as_ref().filter(|roots| roots.names().iter().any(|name| name.starts_with(TOPICS)));
        let place = topic_place(connection, topic);
        match roots.map_or(!self.is_secured, |roots| roots.has_root(&place)) {
            true => Ok(()),
            false => Err(format!("{place} is not below a root at which runs may write")),
        }
    }
}
