//! The addresses of a cluster's workers, and the order in which to try them.

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rand::seq::SliceRandom;
use serde::Deserialize;

use crate::{Access, Error, Identity};

/// Whom to ask, best first.
pub struct Nodes {
    addresses: Vec<String>,
    /// The `cluster.json` that they came from, which changes when the cluster grows.
    file: Option<PathBuf>,
}

#[derive(Deserialize)]
struct ClusterFile {
    nodes: Vec<ListedNode>,
    ca: Option<PathBuf>,
    token_file: Option<PathBuf>,
    insecure: Option<bool>,
}

#[derive(Deserialize)]
struct ListedNode {
    role: String,
    address: String,
    #[serde(default)]
    dir: PathBuf,
}

impl ListedNode {
    /// Whether a copy of its folder lies beside `file`, which then names the workers of the original.
    fn is_copied_beside(&self, file: &Path) -> bool {
        let identity = |path: &Path| std::fs::metadata(path).ok().map(|found| (found.dev(), found.ino()));
        let beside = self.dir.file_name().and_then(|name| identity(&file.with_file_name(name)));
        beside.zip(identity(&self.dir)).is_some_and(|(beside, listed)| beside != listed)
    }
}

impl Nodes {
    /// Reads `host:port,host:port`, the path of a `cluster.json`, or that of its folder.
    pub fn parse(cluster: &str) -> Result<Self, Error> {
        let path = Path::new(cluster);
        if path.exists() {
            let file = if path.is_dir() { path.join("cluster.json") } else { path.to_owned() };
            let mut nodes = Self { addresses: read_workers(&file)?, file: Some(file) };
            // Many clients read the same file, and should not all ask its first worker.
            nodes.shuffle();
            return Ok(nodes);
        }
        let addresses: Vec<String> = cluster.split(',').map(|address| address.trim().to_owned()).collect();
        match addresses.iter().find(|address| !is_address(address)) {
            None => Ok(Self { addresses, file: None }),
            Some(bad) => Err(Error::Address(format!(
                "`{bad}` is neither host:port nor a file; give --cluster the workers' addresses, with commas between \
                 them, or the path of the cluster.json that `baton up` wrote"
            ))),
        }
    }

    /// How they are spoken to.
    pub fn access(&self, identity: Identity) -> Result<Access, Error> {
        let Some(file) = &self.file else { return Access::of(identity) };
        let ClusterFile { ca, token_file, insecure, nodes } = read(file)?;
        if ca.is_none() && insecure != Some(true) && !identity.is_insecure {
            // Root may have written the file, or have added a worker.
            let paths = nodes.iter().map(|node| &node.dir);
            let mut owners = [file].into_iter().chain(paths).filter_map(|path| Some(path.metadata().ok()?.uid()));
            return Ok(Access::owned_by(owners.find(|&user| user != 0).unwrap_or_else(baton_host::owner::own_user)));
        }
        let beside_file = |path| file.with_file_name("").join::<PathBuf>(path);
        Access::listed(ca.map(beside_file), identity.token, token_file.map(beside_file))
    }

    /// Every address, best first. There is at least one.
    pub fn addresses(&self) -> &[String] {
        &self.addresses
    }

    /// Whether only the cluster itself can tell of its other workers.
    pub fn were_listed_by_hand(&self) -> bool {
        self.file.is_none()
    }

    /// Forgets the order.
    pub fn shuffle(&mut self) {
        self.addresses.shuffle(&mut rand::rng());
    }

    /// Asks this node first from now on.
    pub fn prefer(&mut self, address: &str) {
        if let Some(place) = self.addresses.iter().position(|known| known == address) {
            self.addresses.rotate_left(place);
        }
    }

    /// Asks every other node before this one.
    pub fn avoid(&mut self, address: &str) {
        if let Some(place) = self.addresses.iter().position(|known| known == address) {
            self.addresses[place..].rotate_left(1);
        }
    }

    /// Adds those of `addresses` that are new.
    pub fn learn(&mut self, addresses: impl IntoIterator<Item = String>) {
        for address in addresses {
            if is_address(&address) && !self.addresses.contains(&address) {
                self.addresses.push(address);
            }
        }
    }

    /// Picks up what has changed in `cluster.json`. The old addresses serve if it cannot be read just now.
    pub fn reread(&mut self) {
        if let Some(Ok(listed)) = self.file.as_deref().map(read_workers) {
            self.addresses.retain(|address| listed.contains(address));
            self.learn(listed);
        }
    }
}

fn read(file: &Path) -> Result<ClusterFile, Error> {
    let text = std::fs::read(file).map_err(|error| bad_file(file, error))?;
    serde_json::from_slice(&text).map_err(|error| bad_file(file, error))
}

fn bad_file(file: &Path, why: impl std::fmt::Display) -> Error {
    Error::Address(format!("{}: {why}; `baton up` writes this file", file.display()))
}

fn read_workers(file: &Path) -> Result<Vec<String>, Error> {
    let nodes = read(file)?.nodes;
    if nodes.iter().any(|node| node.is_copied_beside(file)) {
        return Err(bad_file(
            file,
            "its folder is a copy that has not been started, so it names the original's workers",
        ));
    }
    let workers = nodes.into_iter().filter(|node| node.role == "worker" && is_address(&node.address));
    let addresses: Vec<String> = workers.map(|node| node.address).collect();
    if addresses.is_empty() { Err(bad_file(file, "it names no worker")) } else { Ok(addresses) }
}

fn is_address(text: &str) -> bool {
    let has_port = text.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    has_port && !text.contains(['/', '?', '#', '@']) && reqwest::Url::parse(&format!("http://{text}")).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_node_goes_last() {
        let mut nodes = Nodes::parse("a:1, b:2,[::1]:3").unwrap();
        nodes.avoid("a:1");
        nodes.learn(["b:2".to_owned(), "d:4".to_owned()]);
        assert_eq!(nodes.addresses(), ["b:2", "[::1]:3", "a:1", "d:4"]);
    }

    #[test]
    fn refuses_what_is_no_address() {
        for text in ["", "host", "a:1,", ":1", "a:99999", "no/such/cluster.json", "http://a:1"] {
            assert!(Nodes::parse(text).is_err(), "{text}");
        }
    }
}
