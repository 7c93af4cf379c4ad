//! The etcd process. Whoever kills or pauses the launcher means the member, so etcd shares the launcher's fate.

use std::{
    io,
    net::SocketAddr,
    path::Path,
    process::{ExitStatus, Stdio},
};

use anyhow::{Context, ensure};
use baton_security::Files;
use tokio::process::{Child, Command};

use super::roster::{Port, Roster};

/// The releases of etcd that the catalog's tests have passed with. `disk` reads and appends to files whose format etcd
/// does not promise to keep, so any other release is refused. To add one, list it here and run the tests with it.
const TESTED_RELEASES: &[&str] = &["3.4.23"];

const SETTINGS: &[&str] = &[
    // Not etcd's default, so that a cluster that `etcdctl snapshot restore` makes has another id than the original.
    "--initial-cluster-token=baton",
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
    /// The cluster of these members, which has a reservation for this one.
    Join(Vec<usize>),
    FromDisk,
    /// From the disk, as the only member.
    Alone,
}

pub(super) struct Etcd {
    _shadow: fate::Shadow,
    child: Child,
}

/// Fails, with advice, unless the `etcd` on the path is of a tested release.
pub(super) async fn check_release() -> anyhow::Result<()> {
    let advice = format!("install etcd {} (Debian 12: apt-get install etcd-server)", TESTED_RELEASES.join(" or "));
    let output = etcd().arg("--version").output().await.with_context(|| format!("cannot run etcd; {advice}"))?;
    let text = String::from_utf8_lossy(&output.stdout);
    let release = text.lines().find_map(|line| line.strip_prefix("etcd Version: ")).unwrap_or("of an unknown release");
    ensure!(TESTED_RELEASES.contains(&release), "Baton has not been tested with etcd {release}; {advice}");
    Ok(())
}

fn etcd() -> Command {
    let mut command = Command::new("etcd");
    // etcd would take settings and proxies from the environment.
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    // Before 3.5, etcd must be told by name that a processor other than x86 will do.
    command.envs(cfg!(target_arch = "aarch64").then_some(("ETCD_UNSUPPORTED_ARCH", "arm64")));
    command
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
        let mut command = etcd();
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
