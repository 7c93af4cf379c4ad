//! Whom a node lets in, and what they can read through it.

use std::{
    net::ToSocketAddrs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use baton_connectors::AllowedRoots;
use baton_delivery::Writable;
use baton_security::Credentials;

#[derive(clap::Args)]
pub struct Exposure {
    // Off by default. It encrypts every connection and lets in only known nodes and users. It is off as it needs
    // certificates, and a node listens only on loopback by default. It cost calibrate 3 to 6% more processor time on 4
    // workers, and 12.8 s against 10.0 s on 64. Turn it on for every fleet, and to share a cluster. See
    // journal/security.md, and docs/performance.md for the last figures.
    /// This machine's folder from `baton certs`. Nodes must then show certificates, and clients tokens
    #[arg(long, value_name = "DIR", env = "BATON_TLS")]
    tls: Option<PathBuf>,
    #[command(flatten)]
    insecure: Insecure,
}

#[derive(clap::Args)]
pub struct Insecure {
    // Off by default. It lets a fleet do without certificates and tokens, and spares what `--tls` costs. It is off as
    // anyone on the network could then read the claims. Turn it on only on a network that you trust wholly, as for a
    // test. It has no journal entry of its own: journal/security.md has what it spares.
    /// Let in other users, and listen beyond loopback, without authentication: anyone can read and change everything.
    /// A client then trusts another user's node on this host
    #[arg(long, env = "BATON_INSECURE", value_name = "BOOLEAN", value_parser = parse_insecure)]
    #[arg(num_args = 0, default_missing_value = "true")]
    pub insecure: Option<bool>,
}

/// A misspelt `false` must not open a node to the network.
fn parse_insecure(text: &str) -> Result<bool, &'static str> {
    match text {
        "true" | "1" => Ok(true),
        "false" | "0" | "" => Ok(false),
        _ => Err("set BATON_INSECURE to true or false"),
    }
}

#[derive(clap::Args)]
pub struct AllowData {
    // Off by default without `--tls`. It keeps workflows from the worker's other files; its cost was not measured. It
    // is off as only the operator knows where the data is. Turn it on wherever a user may read less than the worker
    // can. journal/security.md tells how the roots are enforced.
    /// Workflows may read only below this folder, s3://bucket/prefix or `synthetic:`. Give it once for each; a secured
    /// worker needs one [default: anywhere]
    #[arg(long, value_name = "ROOT")]
    pub allow_data: Vec<String>,
    /// Sinks may write only below this folder, s3://bucket/prefix, or kafka://connection with or without /topic. Give it once for each
    /// [default: tables only on one host without --allow-data, and topics only on an open cluster]
    #[arg(long, value_name = "ROOT")]
    pub allow_write: Vec<String>,
}

impl AllowData {
    /// Where runs may write. No root may hold one of the folders in `private`.
    pub fn writable(&self, is_secured: bool, private: &[&Path]) -> Result<Writable> {
        let unnamed = Writable { roots: None, is_confined: !self.allow_data.is_empty(), is_secured };
        if self.allow_write.is_empty() {
            return Ok(unnamed);
        }
        let roots = AllowedRoots::new(&self.allow_write).context("check --allow-write")?;
        if let Some(folder) = private.iter().find(|folder| folder.canonicalize().is_ok_and(|it| roots.holds(&it))) {
            anyhow::bail!(
                "{} is under an --allow-write root, where workflows could write; keep the two apart",
                folder.display()
            );
        }
        Ok(Writable { roots: Some(roots), ..unnamed })
    }

    /// The limit, if there is one. No root may hold one of the folders in `private`.
    pub fn roots(&self, is_secured: bool, private: &[&Path]) -> Result<Option<AllowedRoots>> {
        if self.allow_data.is_empty() {
            ensure!(!is_secured, "a secured worker reads only where it is told that it may; give --allow-data ROOT");
            return Ok(None);
        }
        let roots = AllowedRoots::new(&self.allow_data).context("check --allow-data")?;
        for folder in private {
            ensure!(
                !folder.canonicalize().is_ok_and(|folder| roots.holds(&folder)),
                "{} is under an --allow-data root, where workflows could read it; keep the two apart",
                folder.display()
            );
        }
        Ok(Some(roots))
    }
}

impl Exposure {
    /// The folder of the node's key.
    pub fn folder(&self) -> Option<&Path> {
        self.tls.as_deref()
    }

    pub fn is_insecure(&self) -> bool {
        self.insecure.is_given()
    }

    /// The credentials of a node that listens at `listen` and is dialled as `address`, unless it may do without.
    /// It is then only for its own user, unless it is `--insecure`.
    pub fn credentials(&self, listen: &str, address: &str) -> Result<Option<Arc<Credentials>>> {
        let Some(dir) = &self.tls else {
            if self.insecure.is_exposed(listen, "--tls with a folder from `baton certs`")? {
                tracing::warn!("anyone who can reach {listen} can read and change all that this node can");
            } else if !self.is_insecure() {
                baton_host::owner::keep_to_owner();
            }
            return Ok(None);
        };
        let credentials =
            Credentials::load(dir, address).context("--tls needs this machine's folder from `baton certs`")?;
        Ok(Some(Arc::new(credentials)))
    }
}

impl Insecure {
    pub fn is_given(&self) -> bool {
        self.insecure == Some(true)
    }

    /// Whether other machines can reach a node without authentication at `listen`, which is an error unless allowed.
    pub fn is_exposed(&self, listen: &str, remedy: &str) -> Result<bool> {
        let mut addresses = listen.to_socket_addrs().with_context(|| format!("cannot listen on {listen}"))?;
        let is_exposed = addresses.any(|address| !address.ip().to_canonical().is_loopback());
        if is_exposed && !self.is_given() {
            bail!(
                "{listen} is beyond loopback, where anyone could run workflows and read claims; give {remedy}, or on a \
                 network that you trust wholly, --insecure"
            );
        }
        Ok(is_exposed)
    }
}
