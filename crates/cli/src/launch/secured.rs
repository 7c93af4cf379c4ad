//! The authority, credentials and admin's token of a cluster from `up --secure`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use baton_protocol::access::{FIRST_MOMENT_MS, revocation_moment};
use baton_security::{Authority, Bearer, Files};
use serde::{Deserialize, Serialize};

use crate::commands::trust::{CERTIFICATE_DAYS, ask_for_scope};

const FOLDER: &str = "security";
const ADMIN: &str = "admin";
const PEER_DAYS: u32 = 20 * 365;

/// The folder of a certificate that only etcd's members on this host ever see. It is made the first time, under an authority in `dir`.
pub fn certify_peers(dir: &Path, host: &str) -> Result<PathBuf> {
    let (authority, host) = (Authority::open_or_found(dir)?, host.trim_matches(['[', ']']));
    let folder = authority.folder_of(host);
    if Files::in_folder(&folder).certificate.exists() { Ok(folder) } else { authority.certify(&[host], PEER_DAYS) }
}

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
        let dir = root.join(FOLDER);
        let authority = Authority::open_or_found(&dir)?;
        let host = host.trim_matches(['[', ']']);
        let (tls, token_file) = (authority.folder_of(host), dir.join("admin.token"));
        if !tls.exists() || !token_file.exists() {
            authority.certify(&[host, "localhost"], CERTIFICATE_DAYS)?;
        }
        Ok(Self { ca: authority.ca_file(), token_file, tls })
    }

    /// Makes the admin's token, unless there is one for the cluster that runs now. One that was revoked by its name stays so.
    pub async fn provide_token(&self, cluster_file: &Path) -> Result<()> {
        let authority = Authority::open(&cluster_file.with_file_name(FOLDER))?;
        let found = fs::read_to_string(&self.token_file).ok().and_then(|token| Bearer::unverified(token.trim()));
        let scope = match ask_for_scope(&authority, &cluster_file.to_string_lossy(), ADMIN).await {
            Err(_) if found.is_some() => return Ok(()),
            scope => scope?,
        };
        let is_by_name = revocation_moment(scope.revocation) >= FIRST_MOMENT_MS;
        let stays = |found: Bearer| {
            let is_revoked = found.is_revoked_by(scope.revocation);
            match &found.scope {
                None => is_by_name && is_revoked,
                Some(its) if its.cluster.is_empty() => is_by_name,
                Some(_) if scope.cluster.is_empty() => true,
                Some(its) => {
                    its.cluster == scope.cluster
                        && (its.copy.is_none() || its.copy == scope.copy)
                        && (is_by_name || !is_revoked)
                }
            }
        };
        if found.is_some_and(stays) {
            return Ok(());
        }
        authority.write_admin_token(&self.token_file, ADMIN, CERTIFICATE_DAYS, scope)
    }
}
