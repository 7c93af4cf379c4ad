//! `cluster.json`: what `up` started, for clients, for `down` and for the next `up`.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{Node, Role, process::Process, secured::Secured};
use crate::{quota::QuotaArgs, restrict::Restrict};

pub const NAME: &str = "cluster.json";

#[derive(Default, Serialize, Deserialize)]
pub struct ClusterFile {
    pub nodes: Vec<Started>,
    /// What `baton worker --catalog` takes to join this cluster.
    pub catalog: String,
    #[serde(flatten)]
    pub secured: Option<Secured>,
    /// The options of earlier `up`s, which hold until others are given.
    pub machines: Option<usize>,
    pub memory_bytes: Option<u64>,
    pub threads: Option<usize>,
    pub insecure: Option<bool>,
    #[serde(default)]
    pub allow_data: Vec<String>,
    #[serde(default)]
    pub allow_write: Vec<String>,
    #[serde(flatten)]
    pub restrict: Restrict,
    #[serde(flatten)]
    pub quota: QuotaArgs,
    /// The folder that it was written in, if that is not where it is now.
    #[serde(skip)]
    pub former_root: Option<PathBuf>,
}

/// A node, and the last process that was it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Started {
    #[serde(flatten)]
    pub node: Node,
    #[serde(flatten)]
    pub process: Process,
}

impl ClusterFile {
    pub fn read(root: &Path) -> Result<Option<Self>> {
        let path = root.join(NAME);
        let text = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let mut file: Self = serde_json::from_slice(&text)
            .with_context(|| format!("{} is damaged; restore it, or choose another --dir", path.display()))?;
        // The folder may have been moved, or copied.
        let written_in = file.nodes.first().and_then(|first| first.node.dir.parent());
        file.former_root = written_in.filter(|former| *former != root).map(Path::to_owned);
        for Started { node, .. } in &mut file.nodes {
            node.dir = root.join(&node.name);
        }
        Ok(Some(file))
    }

    /// Whole or not at all, since clients read it at any time.
    pub fn write(&self, root: &Path) -> Result<()> {
        let (temporary, path) = (root.join(".cluster.json.new"), root.join(NAME));
        let write = || {
            let mut file = File::create(&temporary)?;
            file.write_all((serde_json::to_string_pretty(self)? + "\n").as_bytes())?;
            file.sync_data()?;
            fs::rename(&temporary, &path)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Started> {
        self.nodes.iter().filter(move |started| started.node.role == role)
    }

    pub fn has_one_machine(&self) -> bool {
        BTreeSet::from_iter(self.with_role(Role::Worker).map(|worker| &worker.node.machine)).len() == 1
    }

    /// Where the nodes listen, once there are any.
    pub fn host(&self) -> Option<&str> {
        Some(self.nodes.first()?.node.address.rsplit_once(':')?.0)
    }

    /// Notes a new node, or a known one's new process.
    pub fn record(&mut self, started: Started) {
        match self.nodes.iter_mut().find(|known| known.node.name == started.node.name) {
            Some(known) => *known = started,
            None => self.nodes.push(started),
        }
    }
}

/// Whether `folder` has a cluster, and is not just a link to the one in `root`.
pub fn is_another_cluster(folder: &Path, root: &Path) -> bool {
    folder.join(NAME).exists() && fs::canonicalize(folder).ok() != fs::canonicalize(root).ok()
}
