//! A cluster that lives as long as one command. Its start and its end are part of the time that a user waits.

use std::{
    fs, io,
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    os::unix::process::ExitStatusExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use baton_client::{Access, Client, Transport};
use baton_protocol::view::Submit;
use futures::future::try_join_all;
use rayon::prelude::*;
use tempfile::TempDir;
use tokio::{
    process::Child,
    sync::{Mutex, mpsc},
    task::JoinSet,
};

use super::{Node, Parent, Role, Settings, resources};
use crate::{
    config::{self, Config},
    show,
};

/// With no new version after each node could have died this often, restarts are not helping.
const DEATHS_EACH: usize = 4;

/// For a worker to start, and for a client to get an answer.
const TIMEOUT: Duration = Duration::from_secs(120);

const SUBMISSION_FILE: &str = "submission.json";

/// Removing a file can mean a wait for the disk to discard its blocks, and a run leaves hundreds.
const REMOVING_THREADS: usize = 24;

/// A catalog and workers, each on a machine label of its own, and each restarted when it dies.
pub struct Attached {
    workers: Vec<Node>,
    /// For each worker, then the catalog: a message kills it once, and closing kills it for good.
    switches: Vec<mpsc::Sender<()>>,
    supervisors: Mutex<JoinSet<Result<()>>>,
    shared: Arc<Shared>,
    scratch: TempDir,
    _lifeline: io::PipeWriter,
}

struct Shared {
    settings: Settings,
    scratch: PathBuf,
    lifeline: io::PipeReader,
    /// How many nodes have died since the last new version.
    deaths: AtomicUsize,
    most_deaths: usize,
}

impl Attached {
    /// Returns at once. The nodes come up side by side, and meanwhile the first worker checks the `submission`.
    pub async fn start(submission: &Submit, memory_bytes: Option<u64>) -> Result<Self> {
        let workers = submission.workers.unwrap_or(2);
        if workers < 2 {
            bail!("a version is saved on two machines, so a run needs at least two workers; give --workers 2");
        }
        let scratch = tempfile::Builder::new()
            .prefix("baton-")
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir()
            .context("cannot make a temporary folder")?;
        // Without the file the check only comes later.
        let _ = fs::write(scratch.path().join(SUBMISSION_FILE), serde_json::to_vec(submission)?);
        let (catalog_listener, catalog_address) = listen().await?;
        let (lifeline, _lifeline) = io::pipe()?;
        let settings = Settings {
            catalog: format!("embedded://{catalog_address}"),
            workers,
            memory_bytes: memory_bytes.unwrap_or_else(|| resources::memory_each(workers)),
            threads: resources::threads_each(workers),
            tls: None,
            peer_tls: None,
            insecure: false,
            allow_data: Vec::new(),
            allow_write: Vec::new(),
            restrict: <_>::default(),
            quota: Default::default(),
        };
        let (root, most_deaths) = (scratch.path().to_owned(), DEATHS_EACH * (workers + 1));
        let shared = Arc::new(Shared { settings, scratch: root.clone(), lifeline, deaths: 0.into(), most_deaths });
        let mut cluster =
            Self { workers: vec![], switches: vec![], supervisors: <_>::default(), shared, scratch, _lifeline };
        cluster.add(Node::catalog(&root, 0, catalog_address), catalog_listener)?;
        for index in 0..workers {
            let (listener, address) = listen().await?;
            cluster.add(Node::worker(&root, index, workers, address), listener)?;
        }
        cluster.switches.rotate_left(1);
        Ok(cluster)
    }

    fn add(&mut self, node: Node, listener: TcpListener) -> Result<()> {
        self.workers.extend((node.role == Role::Worker).then(|| node.clone()));
        let takes_submission = node.role == Role::Worker && self.workers.len() == 1;
        let supervisor = Supervisor { node, listener, takes_submission, shared: self.shared.clone() };
        let child = supervisor.spawn()?;
        let (switch, orders) = mpsc::channel(1);
        self.switches.push(switch);
        self.supervisors.get_mut().spawn(supervisor.supervise(child, orders));
        Ok(())
    }

    /// A client of the first worker, which has begun the dry run, once that knows of all workers, so that all take part in
    /// the first run. They may not be mirrors yet: the submission is checked meanwhile, and waits for that to be saved.
    pub async fn submitting_client(&self) -> Result<Client> {
        let client = Client::plain(&self.workers[0].address, TIMEOUT)?;
        let all_listed = async {
            let began = Instant::now();
            while !client.worker_addresses().await.is_ok_and(|listed| listed.len() >= self.workers.len()) {
                tokio::time::sleep(began.elapsed() / 32).await;
            }
        };
        tokio::select! {
            () = all_listed => {}
            ready = self.until_ready() => ready?,
        }
        Ok(client)
    }

    /// A client of all workers.
    pub fn client(&self) -> Result<Client> {
        let addresses: Vec<&str> = self.workers.iter().map(|worker| worker.address.as_str()).collect();
        Ok(Client::plain(&addresses.join(","), TIMEOUT)?)
    }

    /// Waits for every worker, and names one that does not start.
    async fn until_ready(&self) -> Result<()> {
        let transport = &Transport::new(Access::default());
        let joined = self.workers.iter().map(|worker| async move {
            let wait = async {
                while transport.ready(&worker.address).await.is_err() {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            };
            let waited = tokio::time::timeout(TIMEOUT, wait).await;
            waited.with_context(|| format!("{} did not start{}", worker.name, worker.log_tail()))
        });
        try_join_all(joined).await.map(drop)
    }

    /// What `work` gives, unless the nodes cannot be kept alive.
    pub async fn watch_over<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut supervisors = self.supervisors.lock().await;
        tokio::select! {
            biased;
            outcome = work => outcome,
            Some(Ok(Err(error))) = supervisors.join_next() => Err(error),
        }
    }

    /// Forgives the deaths so far.
    pub fn note_progress(&self) {
        self.shared.deaths.store(0, Relaxed);
    }

    /// Sends SIGKILL to a worker. It comes back as after any other death.
    pub fn kill(&self, worker: &str) {
        if let Some(index) = self.workers.iter().position(|node| node.name == worker) {
            let _ = self.switches[index].try_send(());
        }
    }

    /// Kills every node, for none holds anything that is still wanted, and removes their folders.
    pub async fn stop(self) {
        drop(self.switches);
        let folder = self.scratch.path().to_owned();
        let removal = tokio::task::spawn_blocking(move || {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(REMOVING_THREADS).build();
            pool.map(|pool| pool.install(|| remove_side_by_side(&folder)))
        });
        let _ = tokio::join!(self.supervisors.into_inner().join_all(), removal);
        // This takes whatever a node wrote with its last breath.
        drop(self.scratch);
    }
}

fn remove_side_by_side(folder: &Path) {
    let entries: Vec<_> = fs::read_dir(folder).into_iter().flatten().flatten().collect();
    entries.par_iter().with_max_len(1).for_each(|entry| match entry.file_type() {
        Ok(kind) if kind.is_dir() => remove_side_by_side(&entry.path()),
        _ => drop(fs::remove_file(entry.path())),
    });
    let _ = fs::remove_dir(folder);
}

async fn listen() -> Result<(TcpListener, String)> {
    let listener = baton_host::listen("127.0.0.1:0").await.context("cannot listen on loopback")?.into_std()?;
    let address = listener.local_addr()?.to_string();
    Ok((listener, address))
}

/// Keeps one node running. It holds the node's socket, so that the address stays the same.
struct Supervisor {
    node: Node,
    listener: TcpListener,
    takes_submission: bool,
    shared: Arc<Shared>,
}

impl Supervisor {
    fn spawn(&self) -> Result<Child> {
        let mut command = self.node.command(&self.shared.settings)?;
        if self.takes_submission {
            command.arg("--check-ahead").arg(self.shared.scratch.join(SUBMISSION_FILE));
        }
        // No later run will come for what these workers could cache.
        let Config { cache_memory, cache_disk, .. } = config::get();
        command.env("BATON_CACHE_MEMORY", cache_memory.unwrap_or(0).to_string());
        command.env("BATON_CACHE_DISK", cache_disk.unwrap_or(0).to_string());
        Parent::offer(&mut command, &self.listener, self.shared.lifeline.try_clone()?, &self.shared.scratch);
        let child = tokio::process::Command::from(command).kill_on_drop(true).spawn();
        child.with_context(|| format!("cannot start {}", self.node.name))
    }

    async fn supervise(self, mut child: Child, mut orders: mpsc::Receiver<()>) -> Result<()> {
        loop {
            tokio::select! {
                biased;
                order = orders.recv() => {
                    child.kill().await?;
                    if order.is_none() {
                        return Ok(());
                    }
                }
                status = child.wait() => self.report_exit(status?)?,
            }
            child = self.spawn()?;
        }
    }

    fn report_exit(&self, status: std::process::ExitStatus) -> Result<()> {
        let name = &self.node.name;
        let was_killed = matches!(status.signal(), Some(libc::SIGKILL | libc::SIGTERM));
        let log_tail = if was_killed { String::new() } else { self.node.log_tail() };
        if self.shared.deaths.fetch_add(1, Relaxed) >= self.shared.most_deaths {
            let hint = if was_killed { "; if memory ran out, give a smaller --memory" } else { "" };
            bail!("nodes keep dying with no version saved, now {name} ({status}){hint}{log_tail}");
        }
        show::note(format_args!("{name} died ({status}), and is started again{log_tail}"));
        Ok(())
    }
}
