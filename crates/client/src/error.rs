//! What can go wrong for a client.

use baton_protocol::view::Refusal;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The text that should name a cluster does not.
    #[error("{0}")]
    Address(String),
    /// The authority's certificate or the token cannot be used.
    #[error("{0}")]
    Access(String),
    /// A node answered, and said no.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// Nothing listens there.
    #[error("no worker is running at {0}; start the cluster with `baton up`, or check --cluster")]
    Down(String),
    /// A connection broke, or a node fell silent. A change may or may not have been made.
    #[error("{0}")]
    Unreachable(String),
    /// The output folder cannot be used.
    #[error("{0}")]
    Output(String),
}

impl Error {
    /// Whether asking again, or elsewhere, may help.
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::Refused(Refusal::Unavailable(_)) | Self::Down(_) | Self::Unreachable(_))
    }
}
