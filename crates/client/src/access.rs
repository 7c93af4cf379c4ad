//! What a client needs for a secured cluster: the authority that it trusts, and its token.

use std::{
    ops::Range,
    path::{Path, PathBuf},
};

use baton_security::Bearer;
use reqwest::header::HeaderValue;

use crate::Error;

/// What a user has configured for a secured cluster. It has no `Debug`, as it holds a token.
pub struct Identity {
    /// The fleet's `ca.pem`.
    pub authority: Option<PathBuf>,
    /// A token that this authority made.
    pub token: Option<String>,
    /// Without TLS, whether a node on this host may be another user's.
    pub is_insecure: bool,
}

/// With the default, a client speaks plain HTTP. A token is only ever sent over TLS.
#[derive(Default)]
pub struct Access {
    pub(crate) tls: Option<rustls::ClientConfig>,
    pub(crate) authorization: Option<HeaderValue>,
    /// When the token says that it works, in milliseconds since 1970.
    pub(crate) dates: Option<Range<u64>>,
    /// The user whose alone the cluster is. Any other may have taken a dead worker's port.
    pub(crate) owner: Option<u32>,
}

impl Access {
    /// For an open cluster that is only for this user of the host.
    pub(crate) fn owned_by(user: u32) -> Self {
        Self { owner: Some(user), ..Self::default() }
    }

    /// Trusts the certificate at `authority`, and has no token: enough to ask a worker whether it is ready.
    pub fn trusting(authority: &Path) -> Result<Self, Error> {
        let tls = baton_security::client_config(authority).map_err(|error| Error::Access(format!("{error:#}")))?;
        Ok(Self { tls: Some(tls), ..Self::default() })
    }

    /// For workers that were listed by hand.
    pub(crate) fn of(Identity { authority, token, is_insecure }: Identity) -> Result<Self, Error> {
        if authority.is_none() && token.is_some() {
            let why = "a token is sent only over TLS; set BATON_CA to the fleet's ca.pem, or unset BATON_TOKEN";
            return Err(Error::Access(why.into()));
        } else if authority.is_none() && !is_insecure {
            return Ok(Self::owned_by(baton_host::owner::own_user()));
        }
        Self::listed(authority, token, None)
    }

    /// As a `cluster.json` says. An analyst's own `token` overrides the file's.
    pub(crate) fn listed(
        authority: Option<PathBuf>,
        token: Option<String>,
        token_file: Option<PathBuf>,
    ) -> Result<Self, Error> {
        let Some(authority) = authority else { return Ok(Self::default()) };
        let read = |path: PathBuf| {
            let unreadable = |error| Error::Access(format!("cannot read {}: {error}; set BATON_TOKEN", path.display()));
            std::fs::read_to_string(&path).map_err(unreadable)
        };
        let token = token.map(Ok).or_else(|| token_file.map(read)).transpose()?;
        let claims = token.as_deref().and_then(|token| Bearer::unverified(token.trim()));
        let dates = claims.map(|claims| claims.issued_at_ms..claims.expires_at_ms);
        Ok(Self { authorization: token.as_deref().map(bearer).transpose()?, dates, ..Self::trusting(&authority)? })
    }
}

fn bearer(token: &str) -> Result<HeaderValue, Error> {
    let value = HeaderValue::try_from(format!("Bearer {}", token.trim()));
    let mut value = value.map_err(|_| Error::Access("the token has characters that no token has".into()))?;
    value.set_sensitive(true);
    Ok(value)
}
