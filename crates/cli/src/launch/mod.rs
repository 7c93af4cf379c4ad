//! Clusters of processes on this host: one that lives as long as a command, and one that stays in the background.

mod attached;
mod background;
mod cluster_file;
mod parent;
mod ports;
mod process;
pub mod resources;
mod secured;

use std::{
    fs::{self, DirBuilder, File},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result};
pub use attached::Attached;
pub use background::{Background, UpOptions};
pub use parent::Parent;
use serde::{Deserialize, Serialize};

use crate::{quota::QuotaArgs, restrict::Restrict};

/// What a user is told of any cluster on one host.
pub const ONE_HOST: &str =
    "all workers share one host: saved versions survive the loss of a process, but not of this host";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Worker,
    Catalog,
}

impl Role {
    /// How many ports in a row such a node takes.
    fn ports(self, has_etcd: bool) -> u16 {
        if self == Self::Catalog && has_etcd { 3 } else { 1 }
    }
}

/// One process of a cluster.
#[derive(Clone, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub machine: String,
    pub dir: PathBuf,
    pub address: String,
}

/// What all nodes of a cluster are told.
pub struct Settings {
    /// How workers reach the catalog.
    pub catalog: String,
    /// How many workers the cluster has.
    pub workers: usize,
    pub memory_bytes: u64,
    pub threads: usize,
    /// The nodes' credentials.
    pub tls: Option<PathBuf>,
    /// Without them, what etcd's members show each other.
    pub peer_tls: Option<PathBuf>,
    /// Whether they let in anyone.
    pub insecure: bool,
    pub allow_data: Vec<String>,
    pub allow_write: Vec<String>,
    pub restrict: Restrict,
    pub quota: QuotaArgs,
}

impl Node {
    fn worker(root: &Path, index: usize, machines: usize, address: String) -> Self {
        let (name, machine) = (format!("worker-{index}"), format!("machine-{}", index % machines));
        Self { dir: root.join(&name), name, role: Role::Worker, machine, address }
    }

    fn catalog(root: &Path, index: usize, address: String) -> Self {
        let name = format!("catalog-{index}");
        Self { dir: root.join(&name), machine: name.clone(), name, role: Role::Catalog, address }
    }

    /// The command that starts it, with its output going to its log.
    fn command(&self, settings: &Settings) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        match self.role {
            Role::Worker => command
                .args(["worker", "--name", &self.name, "--machine", &self.machine, "--catalog", &settings.catalog])
                .args(["--memory", &settings.memory_bytes.to_string(), "--threads", &settings.threads.to_string()])
                .args(["--bootstrap-expect", &settings.workers.to_string()])
                .args(settings.quota.arguments())
                .args(settings.allow_data.iter().flat_map(|root| ["--allow-data", root]))
                .args(settings.allow_write.iter().flat_map(|root| ["--allow-write", root]))
                .args(settings.restrict.arguments()),
            Role::Catalog => {
                let members = settings.catalog.strip_prefix("etcd://");
                command
                    .arg("catalog")
                    .args(members.into_iter().flat_map(|members| ["--members", members, "--refuse-browsers"]))
                    .args(settings.peer_tls.iter().flat_map(|dir| [Path::new("--peer-tls"), dir]))
            }
        };
        command.args(["--listen", &self.address, "--dir"]).arg(&self.dir);
        // The environment may be meant for a fleet that this host also belongs to.
        command.env_remove("BATON_TLS").env_remove("BATON_TOKEN").env_remove("BATON_INSECURE");
        command.args(settings.tls.iter().flat_map(|dir| [Path::new("--tls"), dir]));
        command.args(settings.insecure.then_some("--insecure"));
        let path = self.log();
        // A node makes its own files private, but its log is opened for it.
        let log = DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(path.parent().expect("a log is in a folder"))
            .and_then(|()| File::options().create(true).append(true).mode(0o600).open(&path))
            .with_context(|| format!("cannot write {}", path.display()))?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    /// It lies beside the node's folder, so that it outlives a lost disk.
    fn log(&self) -> PathBuf {
        self.dir.with_file_name("logs").join(format!("{}.log", self.name))
    }

    /// The end of its log, to show why it has stopped.
    fn log_tail(&self) -> String {
        let log = fs::read(self.log()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().filter(|line| !line.is_empty()).collect();
        lines[lines.len().saturating_sub(6)..].iter().map(|line| format!(" | {line}")).collect()
    }
}
