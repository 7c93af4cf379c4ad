//! Ports that stay a node's own while it is down.
//!
//! They lie outside the range that the kernel hands to outgoing connections. Between clusters on one host, a port is
//! claimed by a link, in the temporary folder, to its cluster's folder; the claim lapses when that folder is removed.

use std::{
    fs::{self, File},
    net::TcpListener,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};

use super::cluster_file::is_another_cluster;

const PORTS: Range<u16> = 10_000..32_768;

/// Hands out ports to one cluster. No other does so while this lives.
pub struct Ports {
    cluster: PathBuf,
    host: String,
    claims: PathBuf,
    candidates: Vec<u16>,
    /// How many have been tried. The second time round, a stopped cluster's port will do.
    tried: usize,
    _lock: File,
}

impl Ports {
    pub fn open(cluster: &Path, host: &str) -> Result<Self> {
        // SAFETY: `getuid` only reads.
        let claims = std::env::temp_dir().join(format!(".baton-ports-{}", unsafe { libc::getuid() }));
        let lock = fs::create_dir_all(&claims).and_then(|()| File::open(&claims));
        let lock = lock.and_then(|lock| lock.lock().map(|()| lock));
        let _lock = lock.with_context(|| format!("cannot use {}", claims.display()))?;
        let ephemeral = ephemeral_ports().unwrap_or_default();
        let mut ports: Vec<u16> = PORTS.filter(|port| !ephemeral.contains(port)).collect();
        if ports.len() < 2_000 {
            ports = PORTS.collect();
        }
        // Another user's clusters do not see our claims.
        let first = rand::random_range(0..ports.len());
        ports.rotate_left(first);
        Ok(Self { cluster: cluster.to_owned(), host: host.to_owned(), claims, candidates: ports, tried: 0, _lock })
    }

    /// Claims the port of this address again, for a folder that was moved. Gives `false` if another folder has it.
    pub fn keep(&self, address: &str) -> Result<bool> {
        let link = self.claims.join(address.rsplit(':').next().unwrap_or_default());
        if is_another_cluster(&link, &self.cluster) {
            return Ok(false);
        }
        self.claim(&link).map(|()| true)
    }

    fn claim(&self, link: &Path) -> Result<()> {
        let _ = fs::remove_file(link);
        Ok(std::os::unix::fs::symlink(&self.cluster, link)?)
    }

    /// The address of the first of `count` ports in a row.
    pub fn take(&mut self, count: u16) -> Result<String> {
        while self.tried < 2 * self.candidates.len() {
            let first = self.candidates[self.tried % self.candidates.len()];
            let may_take_over = self.tried >= self.candidates.len();
            self.tried += 1;
            let address = |port| format!("{}:{port}", self.host);
            let is_ours = |link: &Path| fs::read_link(link).is_ok_and(|cluster| cluster == self.cluster);
            let is_open = |link: &Path| !link.exists() || (may_take_over && !is_ours(link));
            let links = (first..first + count).map(|port| (address(port), self.claims.join(port.to_string())));
            if links.clone().all(|(address, link)| is_open(&link) && is_free(&address)) {
                for (_, link) in links {
                    self.claim(&link)?;
                }
                return Ok(address(first));
            }
        }
        bail!("no port is free; stop a cluster with `baton down`")
    }
}

/// Whether a node could listen there now.
pub fn is_free(address: &str) -> bool {
    TcpListener::bind(address).is_ok()
}

fn ephemeral_ports() -> Option<Range<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (low, high) = text.trim().split_once(char::is_whitespace)?;
    Some(low.parse().ok()?..high.trim().parse::<u16>().ok()?.saturating_add(1))
}
