//! Catalog nodes in processes of their own, and the things that can happen to them.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::Arc,
    time::Duration,
};

use baton_catalog::{Catalog, Options, Revision, connect};
use futures::future::join_all;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

/// Beyond this, something is stuck. It is no measure of speed.
pub const STUCK: Duration = Duration::from_secs(90);

/// Not a test: `Cluster::start` runs this binary again, to be a node.
#[test]
fn node() {
    let Ok(settings) = std::env::var("BATON_TEST_CATALOG_NODE") else { return };
    let (dir, listen, members, requires_own_host) = serde_json::from_str(&settings).unwrap();
    // SAFETY: the call takes no pointer. It leaves no node behind if the tests are killed.
    unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) };
    // As in `baton catalog`, a log that cannot be written must not stop the node.
    tracing_subscriber::fmt().with_ansi(false).log_internal_errors(false).with_writer(std::io::stderr).init();
    baton_catalog::serve(Options {
        dir,
        listen,
        members,
        listener: None,
        credentials: None,
        requires_own_host,
        peer_files: None,
    })
    .unwrap();
}

/// What a node finds on its disk when it returns.
#[derive(Clone, Copy, Debug)]
pub enum Disk {
    Intact,
    Empty,
    /// As it was at `back_up`.
    Old,
    DamagedDatabase,
    DamagedLog,
}

pub const DISKS: [Disk; 5] = [Disk::Intact, Disk::Empty, Disk::Old, Disk::DamagedDatabase, Disk::DamagedLog];

pub struct Cluster {
    dir: TempDir,
    is_etcd: bool,
    pub requires_own_host: bool,
    addresses: Vec<String>,
    processes: Vec<Option<Child>>,
}

impl Cluster {
    pub async fn embedded() -> Cluster {
        Cluster::new(1, false).await
    }

    pub async fn etcd(members: usize) -> Cluster {
        Cluster::new(members, true).await
    }

    async fn new(members: usize, is_etcd: bool) -> Cluster {
        // A loopback address of its own, so that no other test takes the port of a node that is down.
        let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
        let addresses = (0..members).map(|member| format!("127.{a}.{b}.{c}:{}", first_port(member))).collect();
        let processes = (0..members).map(|_| None).collect();
        let mut cluster =
            Cluster { dir: tempfile::tempdir().unwrap(), is_etcd, requires_own_host: false, addresses, processes };
        cluster.start_all().await;
        cluster
    }

    pub fn address(&self, member: usize) -> &str {
        &self.addresses[member]
    }

    pub fn client(&self) -> Arc<dyn Catalog> {
        self.connect(&self.addresses.join(","))
    }

    pub fn client_of(&self, member: usize) -> Arc<dyn Catalog> {
        self.connect(&self.addresses[member])
    }

    fn connect(&self, addresses: &str) -> Arc<dyn Catalog> {
        connect(&format!("{}://{addresses}", if self.is_etcd { "etcd" } else { "embedded" }), None).unwrap()
    }

    pub fn start(&mut self, member: usize) {
        let members = if self.is_etcd { &self.addresses[..] } else { &[] };
        let settings = (self.path(member, "disk"), &self.addresses[member], members, self.requires_own_host);
        let settings = serde_json::to_string(&settings).unwrap();
        let log = File::options().create(true).append(true).open(self.path(member, "log")).unwrap();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "cluster::node", "--nocapture"]).env("BATON_TEST_CATALOG_NODE", settings);
        crate::partition::label(&mut command, member);
        self.processes[member] = Some(command.stdout(Stdio::null()).stderr(log).spawn().unwrap());
    }

    /// Starts those that are down, and waits until every node answers.
    pub async fn start_all(&mut self) {
        for member in 0..self.processes.len() {
            if self.processes[member].is_none() {
                self.start(member);
            }
        }
        for member in 0..self.processes.len() {
            self.answers(member).await;
        }
    }

    pub async fn answers(&self, member: usize) {
        let client = self.client_of(member);
        until(&format!("member {member} comes back"), async || client.get("anything").await.ok()).await;
    }

    /// Calls etcd itself.
    pub async fn call(&self, member: usize, method: &str, request: Value) -> Option<Value> {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let response = client.post(format!("http://{}/v3/{method}", self.addresses[member])).json(&request).send();
        response.await.ok()?.error_for_status().ok()?.json().await.ok()
    }

    pub async fn leader(&self) -> usize {
        until("there is a leader", async || {
            let ask = |member| self.call(member, "maintenance/status", json!({}));
            let statuses = join_all((0..self.addresses.len()).map(ask)).await;
            statuses.iter().position(|it| it.as_ref().is_some_and(|it| it["leader"] == it["header"]["member_id"]))
        })
        .await
    }

    pub fn signal(&self, member: usize, signal: i32) {
        send(self.processes[member].as_ref().unwrap().id(), signal);
    }

    /// Kills them all at one moment, and waits for their etcd to die with them.
    pub async fn kill(&mut self, members: &[usize]) {
        members.iter().for_each(|&member| self.signal(member, libc::SIGKILL));
        for &member in members {
            self.processes[member].take().unwrap().wait().unwrap();
            let dying = async {
                while self.etcd_of(member).is_some() {
                    sleep(Duration::from_millis(5)).await;
                }
            };
            timeout(STUCK, dying).await.expect("etcd outlives its launcher");
        }
    }

    pub fn etcd_of(&self, member: usize) -> Option<u32> {
        let wanted = format!("--advertise-client-urls=http://{}\0", self.addresses[member]);
        let mut ids = fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        ids.find(|id| fs::read_to_string(format!("/proc/{id}/cmdline")).is_ok_and(|line| line.contains(&wanted)))
    }

    /// Copies the disk of a running node, as a snapshot of its volume would.
    pub async fn back_up(&self, member: usize) {
        self.signal(member, libc::SIGSTOP);
        sleep(Duration::from_millis(200)).await;
        let _ = fs::remove_dir_all(self.path(member, "backup"));
        copy(&self.path(member, "disk"), &self.path(member, "backup"));
        self.signal(member, libc::SIGCONT);
    }

    pub fn change(&self, member: usize, change: Disk) {
        let disk = self.path(member, "disk");
        match change {
            Disk::Intact => {}
            Disk::Empty => fs::remove_dir_all(disk).unwrap(),
            Disk::Old => {
                fs::remove_dir_all(&disk).unwrap();
                copy(&self.path(member, "backup"), &disk);
            }
            Disk::DamagedDatabase => damage_values(&disk.join("etcd/member/snap/db")),
            Disk::DamagedLog => {
                let files = fs::read_dir(disk.join("etcd/member/wal")).unwrap().map(|entry| entry.unwrap().path());
                files.filter(|path| path.extension().unwrap() == "wal").for_each(|path| damage_values(&path));
            }
        }
    }

    pub fn log(&self, member: usize) -> String {
        fs::read_to_string(self.path(member, "log")).unwrap()
    }

    pub fn path(&self, member: usize, what: &str) -> PathBuf {
        self.dir.path().join(format!("{member}.{what}"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for mut process in self.processes.iter_mut().filter_map(Option::take) {
            let _ = process.kill().and_then(|()| process.wait());
        }
        if std::thread::panicking() {
            (0..self.addresses.len()).for_each(|member| eprintln!("--- member {member}\n{}", self.log(member)));
        }
    }
}

/// Repeats `attempt` until it gives something.
pub async fn until<T>(what: &str, attempt: impl AsyncFn() -> Option<T>) -> T {
    let trying = async {
        loop {
            if let Some(outcome) = attempt().await {
                return outcome;
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(STUCK, trying).await.unwrap_or_else(|_| panic!("waited in vain until {what}"))
}

/// Makes `value` the value of `key`, however often an answer is lost.
pub async fn put(catalog: &dyn Catalog, key: &str, value: &'static str) -> Revision {
    until("a write succeeds", async || {
        let expected = catalog.get(key).await.ok()?.map(|entry| entry.revision);
        catalog.swap(key, expected, value.into()).await.ok()?
    })
    .await
}

pub fn first_port(member: usize) -> usize {
    7400 + 3 * member
}

pub fn send(process: u32, signal: i32) {
    // SAFETY: the call takes no pointer.
    assert_eq!(unsafe { libc::kill(process as i32, signal) }, 0);
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Changes the load's values, and leaves the file's structure sound: the damage that is hardest to notice.
fn damage_values(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let end = bytes.len().min(4 << 20);
    let places: Vec<_> = (0..end - 4).filter(|&at| bytes[at..].starts_with(crate::load::HEAD)).collect();
    places.into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(path, bytes).unwrap();
}
