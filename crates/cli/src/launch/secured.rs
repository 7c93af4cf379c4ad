//! The authority, credentials and admin's token of a cluster from `up --secure`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use baton_security::Authority;
use serde::{Deserialize, Serialize};

use crate::commands::trust::CERTIFICATE_DAYS;

/// What `cluster.json` says of them. It holds paths, and no secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secured {
    /// The authority's certificate.
    pub ca: PathBuf,
    /// An admin's token, which only the user who ran `up` can read.
    pub token_file: PathBuf,
    /// What `baton worker --tls` takes to join this cluster.
    pub tls: PathBuf,
}

impl Secured {
    /// Makes whatever is not yet in the cluster's folder, which may have been moved.
    pub fn prepare(root: &Path, host: &str) -> Result<Self> {
        let dir = root.join("security");
        let authority = Authority::open_or_found(&dir)?;
        let host = host.trim_matches(['[', ']']);
        let (tls, token_file) = (authority.folder_of(host), dir.join("admin.token"));
        if !tls.exists() || !token_file.exists() {
            authority.certify(&[host, "localhost"], CERTIFICATE_DAYS)?;
            authority.write_admin_token(&token_file, CERTIFICATE_DAYS)?;
        }
        Ok(Self { ca: authority.ca_file(), token_file, tls })
    }
}
