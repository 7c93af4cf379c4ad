//! The etcd process. Whoever kills or pauses the launcher means the member, so etcd shares the launcher's fate.

use std::{
    io,
    net::SocketAddr,
    path::Path,
    process::{ExitStatus, Stdio},
};

use anyhow::Context;
use baton_security::Files;
use tokio::process::{Child, Command};

use super::roster::{Port, Roster};

const SETTINGS: &[&str] = &[
    // A member that was cut off must not unseat a working leader when it comes back.
    "--pre-vote=true",
    // This check refuses changes for five seconds after any member has connected. Ours never risk the quorum: a
    // member removes only itself or a learner, and adds only a learner.
    "--strict-reconfig-check=false",
    // Nobody reads history. This keeps the database, the log and the time to catch up small.
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=10s",
    "--snapshot-count=5000",
    "--max-snapshots=2",
    "--max-wals=2",
    "--quota-backend-bytes=8589934592",
    // By default etcd lets the pages of every site read its answers. This names a site that cannot exist.
    "--cors=http://none.invalid:1",
    "--logger=zap",
    "--log-level=error",
];

/// How etcd finds its cluster.
pub(super) enum Start {
    New,
    /// The cluster of these members, which has a seat for this one.
    Join(Vec<usize>),
    FromDisk,
    /// From the disk, as the only member.
    Alone,
}

pub(super) struct Etcd {
    _shadow: fate::Shadow,
    child: Child,
}

/// Fails, with advice, unless there is an etcd to run.
pub(super) async fn check_installed() -> anyhow::Result<()> {
    let advice = "cannot run etcd; install 3.4 or later (Debian and Ubuntu: apt-get install etcd-server)";
    Command::new("etcd").arg("--version").output().await.context(advice).map(drop)
}

impl Etcd {
    /// `bound` is the launcher's own socket. etcd listens on the same interface, which it takes only as a number.
    pub fn start(roster: &Roster, bound: SocketAddr, data: &Path, start: Start) -> io::Result<Etcd> {
        let listen = |port| roster.http.url(SocketAddr::new(bound.ip(), roster.address(roster.me, port).port), "");
        let (state, members) = match &start {
            Start::New => ("new", (0..roster.len()).collect()),
            Start::Join(members) => ("existing", members.clone()),
            Start::FromDisk | Start::Alone => ("existing", vec![roster.me]),
        };
        let members: Vec<_> =
            members.iter().map(|&member| format!("member-{member}={}", roster.peer_url(member))).collect();
        let mut command = Command::new("etcd");
        command.args(SETTINGS).arg("--data-dir").arg(data).args([
            format!("--name=member-{}", roster.me),
            format!("--listen-client-urls={}", listen(Port::Clients)),
            format!("--listen-peer-urls={}", listen(Port::Peers)),
            format!("--advertise-client-urls={}", roster.http.url(roster.address(roster.me, Port::Clients), "")),
            format!("--initial-advertise-peer-urls={}", roster.peer_url(roster.me)),
            format!("--initial-cluster={}", members.join(",")),
            format!("--initial-cluster-state={state}"),
            format!("--force-new-cluster={}", matches!(start, Start::Alone)),
        ]);
        command.args(roster.credentials.iter().flat_map(|credentials| mutual_tls(credentials.files())));
        // Against DNS rebinding. Beyond loopback, workers may know this machine by names that it does not know itself.
        let own_names = format!("localhost,{},{}", bound.ip(), roster.address(roster.me, Port::Clients).host);
        command.args(bound.ip().is_loopback().then(|| format!("--host-whitelist={own_names}")));
        // etcd would take settings and proxies from the environment.
        command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        // Before 3.5, etcd must be told by name that a processor other than x86 will do.
        command.envs(cfg!(target_arch = "aarch64").then_some(("ETCD_UNSUPPORTED_ARCH", "arm64")));
        fate::die_with_launcher(&mut command);
        let child = command.stdin(Stdio::null()).kill_on_drop(true).spawn()?;
        Ok(Etcd { _shadow: fate::Shadow::start(child.id().unwrap_or_default())?, child })
    }

    pub async fn exit(&mut self) -> io::Result<ExitStatus> {
        self.child.wait().await
    }

    /// Returns once etcd can write no more.
    pub async fn stop(mut self) {
        let _ = self.child.kill().await;
    }
}

fn mutual_tls(files: &Files) -> Vec<String> {
    let settings = [
        format!("cert-file={}", files.certificate.display()),
        format!("key-file={}", files.key.display()),
        format!("trusted-ca-file={}", files.authority.display()),
        "client-cert-auth=true".into(),
    ];
    let both_ports = settings.iter().flat_map(|setting| [format!("--{setting}"), format!("--peer-{setting}")]);
    // A caller's certificate must be the fleet's, but need not name the interface that its packets happen to leave by.
    both_ports.chain(["--experimental-peer-skip-client-san-verification=true".into()]).collect()
}

#[cfg(target_os = "linux")]
use super::fate;

/// Elsewhere there is no way to tie one process to another's fate.
#[cfg(not(target_os = "linux"))]
mod fate {
    pub struct Shadow;

    impl Shadow {
        pub fn start(_: u32) -> std::io::Result<Shadow> {
            Err(std::io::Error::other("catalog machines must run Linux; use the embedded catalog here"))
        }
    }

    pub fn die_with_launcher(_: &mut tokio::process::Command) {}
}
