//! The etcd process. Whoever kills or pauses the launcher means the member, so etcd dies and pauses with it.

use std::{
    io,
    net::SocketAddr,
    path::Path,
    process::{ExitStatus, Stdio},
};

use baton_security::Files;
use tokio::process::{Child, Command};

use super::{
    browsers::{self, Hidden, Relay},
    peers::Peers,
    release,
};
use crate::http::Port;

/// The `Host` for etcd's JSON gateway. No browser can send it, as only an IPv6 address may stand in brackets in a URL.
const HOST: &str = "[baton]";
const SETTINGS: &[&str] = &[
    // Not etcd's default, so that a cluster that `etcdctl snapshot restore` makes has another id than the original.
    "--initial-cluster-token=baton",
    // A member that was cut off must not unseat a working leader when it comes back.
    "--pre-vote=true",
    // This check refuses changes for five seconds after any member has connected. Ours never risk the quorum: a
    // member removes only itself or a learner, and adds only a learner.
    "--strict-reconfig-check=false",
    // Only the last moments are ever read. This keeps the database, the log and the time to catch up small.
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=10s",
    "--snapshot-count=5000",
    "--max-snapshots=2",
    "--max-wals=2",
    // Twice what the largest transaction takes, in which each entry is two keys.
    "--max-txn-ops=2048",
    "--max-request-bytes=8388608",
    "--quota-backend-bytes=8589934592",
    // By default etcd lets the pages of every site read its answers. This names a site that cannot exist.
    "--cors=http://none.invalid:1",
    "--logger=zap",
    "--log-level=error",
];

/// How etcd finds its cluster.
pub(super) enum Start {
    New,
    /// A new cluster, of this member alone.
    NewAlone,
    /// The cluster of these members, which has added this one as a learner.
    Join(Vec<usize>),
    FromDisk,
    /// From the disk, as the only member.
    Alone,
    /// A new cluster with a second member that does not exist, so that it never answers a client.
    Trial,
}

/// The name of that member.
pub(super) const PHANTOM: &str = "phantom-member";

pub(super) struct Etcd {
    _watchdog: watchdog::Watchdog,
    child: Child,
    _relay: Option<Relay>,
}

pub(super) fn etcd() -> Command {
    let mut command = Command::new("etcd");
    // etcd would take settings and proxies from the environment.
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    // Before 3.5, etcd must be told by name that a processor other than x86 will do.
    command.envs(cfg!(target_arch = "aarch64").then_some(("ETCD_UNSUPPORTED_ARCH", "arm64")));
    command
}

impl Etcd {
    /// `bound` is the launcher's own socket. etcd listens on the same interface, which it takes only as a number.
    pub async fn start(peers: &Peers, bound: SocketAddr, data: &Path, start: Start) -> io::Result<Etcd> {
        release::mark(data, peers.release)?;
        let socket = |port| SocketAddr::new(bound.ip(), peers.address(peers.me, port).port);
        let folder = data.parent().expect("the data is in the member's folder");
        let hidden = match &peers.peer_files {
            Some(_) => Some(Hidden::in_private(folder)?),
            None if peers.credentials.is_none() && !peers.requires_own_host => Some(Hidden::on_loopback()?),
            None => None,
        };
        let for_clients = hidden.as_ref().map_or_else(|| peers.url(Port::Clients, socket(Port::Clients)), Hidden::url);
        let mut command = etcd();
        if let Some(Hidden::File(folder, _)) = &hidden {
            command.current_dir(folder);
        }
        let relay = match hidden {
            Some(hidden) => Some(Relay::start(socket(Port::Clients), hidden, !peers.requires_own_host).await?),
            None => None,
        };
        let (state, members) = match &start {
            Start::New => ("new", (0..peers.len()).collect()),
            Start::NewAlone | Start::Trial => ("new", vec![peers.me]),
            Start::Join(members) => ("existing", members.clone()),
            Start::FromDisk | Start::Alone => ("existing", vec![peers.me]),
        };
        let members = members.iter().map(|&member| format!("member-{member}={}", peers.peer_url(member)));
        let phantom = matches!(start, Start::Trial).then(|| format!("{PHANTOM}={}", peers.http.url("127.0.0.1:1", "")));
        let members: Vec<_> = members.chain(phantom).collect();
        command.args(SETTINGS).arg("--data-dir").arg(std::path::absolute(data)?).args([
            format!("--name=member-{}", peers.me),
            format!("--listen-client-urls={for_clients}"),
            format!("--listen-peer-urls={}", peers.url(Port::Peers, socket(Port::Peers))),
            format!("--advertise-client-urls={}", peers.http.url(peers.address(peers.me, Port::Clients), "")),
            format!("--initial-advertise-peer-urls={}", peers.peer_url(peers.me)),
            format!("--initial-cluster={}", members.join(",")),
            format!("--initial-cluster-state={state}"),
            format!("--force-new-cluster={}", matches!(start, Start::Alone)),
        ]);
        command.args(peers.credentials.iter().flat_map(|credentials| mutual_tls(credentials.files(), &["", "peer-"])));
        match &peers.peer_files {
            _ if !peers.refuses_browsers => {}
            Some(files) => _ = command.args(mutual_tls(files, &["peer-"])),
            None => _ = command.arg(browsers::keep_from_peers(data)),
        }
        if peers.requires_own_host {
            command.arg(format!("--host-whitelist={HOST}"));
        } else if bound.ip().is_loopback() {
            // Against DNS rebinding. Beyond loopback, clients may know this machine by names that it does not know itself.
            let name = peers.address(peers.me, Port::Clients).host;
            command.arg(format!("--host-whitelist={HOST},localhost,{},{name}", bound.ip()));
        }
        watchdog::die_with_launcher(&mut command);
        let child = command.stdin(Stdio::null()).kill_on_drop(true).spawn()?;
        Ok(Etcd { _watchdog: watchdog::Watchdog::start(child.id().unwrap_or_default())?, child, _relay: relay })
    }

    pub async fn exit(&mut self) -> io::Result<ExitStatus> {
        self.child.wait().await
    }

    /// Returns once etcd can write no more.
    pub async fn stop(mut self) {
        let _ = self.child.kill().await;
    }
}

/// Each of the `ports` is given by how its settings begin.
fn mutual_tls(files: &Files, ports: &[&str]) -> Vec<String> {
    let settings = [
        format!("cert-file={}", files.certificate.display()),
        format!("key-file={}", files.key.display()),
        format!("trusted-ca-file={}", files.authority.display()),
        "client-cert-auth=true".into(),
    ];
    let all = ports.iter().flat_map(|port| settings.iter().map(move |setting| format!("--{port}{setting}")));
    // A caller's certificate must be the fleet's, but need not name the interface that its packets happen to leave by.
    all.chain(["--experimental-peer-skip-client-san-verification=true".into()]).collect()
}

#[cfg(target_os = "linux")]
use super::watchdog;

/// Elsewhere there is no way to make one process die and pause with another.
#[cfg(not(target_os = "linux"))]
mod watchdog {
    pub struct Watchdog;

    impl Watchdog {
        pub fn start(_: u32) -> std::io::Result<Watchdog> {
            Err(std::io::Error::other("catalog machines must run Linux; use the embedded catalog here"))
        }
    }

    pub fn die_with_launcher(_: &mut tokio::process::Command) {}
}
