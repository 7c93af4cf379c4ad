//! A cluster that outlives the command that started it.

use std::{
    fs::{self, File},
    io::{self, PipeReader, Write},
    net::TcpListener,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use baton_client::{Access, Transport};
use baton_connectors::AllowedRoots;
use baton_protocol::restrictions::Restrictions;
use baton_security::Credentials;
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    Node, Parent, Role, Settings,
    cluster_file::{self, ClusterFile, Started},
    ports::{self, Ports},
    process::{Process, ProcessState},
    resources,
    secured::{self, Secured},
};
use crate::{
    exposure::{AllowData, Insecure},
    interrupt::Interrupt,
    originals,
    quota::QuotaArgs,
    restrict::Restrict,
    show,
};

const START_LIMIT: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(5);

/// How many nodes are asked at once whether they are ready.
const ASKED_AT_ONCE: usize = 64;

/// What `up` was asked for. What is left out stays as it was.
pub struct UpOptions {
    pub workers: Option<usize>,
    pub machines: Option<usize>,
    pub etcd: Option<usize>,
    pub memory_bytes: Option<u64>,
    pub threads: Option<usize>,
    pub host: Option<String>,
    pub secure: bool,
    pub insecure: Insecure,
    pub data: AllowData,
    pub restrict: Restrict,
    pub quota: QuotaArgs,
}

/// A cluster's folder, locked against another `up` or `down`.
pub struct Background {
    root: PathBuf,
    pub file: ClusterFile,
    _lock: File,
}

impl Background {
    /// The cluster in `dir`, which may have no nodes yet.
    pub fn open(dir: &Path) -> Result<Self> {
        let root = fs::canonicalize(dir).with_context(|| format!("cannot use {}; check --dir", dir.display()))?;
        let _lock = File::open(&root)?;
        _lock.lock().with_context(|| format!("cannot lock {}", root.display()))?;
        let file = ClusterFile::read(&root)?.unwrap_or_default();
        Ok(Self { file, root, _lock })
    }

    /// A copy of the file names the original's processes.
    fn check_processes_are_own(&self) -> Result<()> {
        let mut others = self.file.nodes.iter().filter_map(|started| started.process.folder_other_than(&self.root));
        if let Some(original) = others.find(|other| other.join(cluster_file::NAME).exists()) {
            bail!(
                "{} is a copy of {}, whose nodes are running; give that as --dir, or stop them first",
                self.root.display(),
                original.display()
            );
        }
        Ok(())
    }

    /// Gives a copy of a cluster's folder ports of its own. Or else the workers of one would report to the other's catalog.
    fn part_from_original(&mut self) -> Result<()> {
        let Self { root, file, .. } = self;
        let (Some(former), Some(host)) = (&file.former_root, file.host()) else { return Ok(()) };
        let runs_here = |it: &Started| !it.process.state().is_over() && it.process.folder_other_than(root).is_none();
        if file.nodes.iter().any(runs_here) || !file.nodes.iter().any(|it| it.node.dir.exists()) {
            return Ok(());
        }
        let mut ports = Ports::open(root, host)?;
        if !cluster_file::is_another_cluster(former, root) && ports.keep(&file.nodes[0].node.address)? {
            return Ok(());
        }
        show::note(format_args!("this is a copy of {}, so it becomes a cluster of its own", former.display()));
        let has_etcd = file.catalog.starts_with("etcd://");
        for Started { node, .. } in file.with_role(Role::Worker).filter(|it| it.node.dir.exists()) {
            let noted = originals::note(&node.dir, &originals::addresses_in(&file.catalog));
            noted.with_context(|| format!("cannot use the folder {}", node.dir.display()))?;
        }
        for Started { node, process } in &mut file.nodes {
            (node.address, *process) = (ports.take(node.role.ports(has_etcd))?, Process::NONE);
        }
        file.catalog = catalog_url(has_etcd, file.with_role(Role::Catalog).map(|it| &it.node));
        file.write(root)
    }

    /// What to give as `--cluster`.
    pub fn path(&self) -> PathBuf {
        self.root.join(cluster_file::NAME)
    }

    /// Starts whichever nodes are not running, waits until they are ready, and tells how many they were.
    pub async fn up(&mut self, options: UpOptions) -> Result<usize> {
        // A signal must not come between starting a process and writing down its pid.
        let mut interrupt = Interrupt::catch()?;
        self.part_from_original()?;
        self.check_processes_are_own()?;
        self.apply_data_roots(&options)?;
        self.apply_restrictions(&options)?;
        self.apply_quota(&options)?;
        let host = self.apply_host(&options)?;
        if self.file.secured.is_none() {
            self.apply_insecure(&options, &host)?;
        }
        let new = self.new_nodes(&options, &host)?;
        let workers = self.file.with_role(Role::Worker).count().max(options.workers.unwrap_or(0));
        let settings = Settings {
            catalog: self.file.catalog.clone(),
            workers,
            memory_bytes: self.file.memory_bytes.unwrap_or_else(|| resources::memory_each(workers)),
            threads: self.file.threads.unwrap_or_else(|| resources::threads_each(workers)),
            tls: self.file.secured.as_ref().map(|secured| secured.tls.clone()),
            peer_tls: self.peer_tls(&host)?,
            insecure: self.file.insecure == Some(true),
            allow_data: self.file.allow_data.clone(),
            allow_write: self.file.allow_write.clone(),
            restrict: self.file.restrict.clone(),
            quota: self.file.quota,
        };
        let credentials = settings.tls.as_ref().map(|dir| Credentials::load(dir, &format!("{host}:0"))).transpose()?;
        let access = self.file.secured.as_ref().map(|secured| Access::trusting(&secured.ca)).transpose()?;
        let transport = Transport::new(access.unwrap_or_default());
        let mut count = 0;
        for role in [Role::Catalog, Role::Worker] {
            let mut nodes = interrupt.unless(async { Ok(self.dead_nodes(role).await) }).await?;
            nodes.extend(new.iter().filter(|node| node.role == role).cloned());
            count += nodes.len();
            // Nobody could stop a node whose pid is not in the file.
            let (gate, mut opener) = io::pipe()?;
            let started: Result<Vec<Started>> =
                nodes.into_iter().map(|node| self.start(node, &settings, &host, &gate)).collect();
            self.file.write(&self.root)?;
            opener.write_all(&[0])?;
            let is_alone = self.file.has_one_machine();
            let waits = stream::iter(started?)
                .map(|started| wait_until_ready(started, is_alone, &settings, &transport, credentials.as_ref()));
            interrupt.unless(waits.buffer_unordered(ASKED_AT_ONCE).try_collect::<()>()).await?;
        }
        if let Some(secured) = &self.file.secured {
            interrupt.unless(secured.provide_token(&self.path())).await?;
        }
        Ok(count)
    }

    /// Takes in what workflows may read and write. A running worker would not hear of a change.
    fn apply_data_roots(&mut self, options: &UpOptions) -> Result<()> {
        if let Some(roots) = options.data.writable(options.secure, &[&self.root])?.roots {
            if self.has_live_workers() && roots.names() != self.file.allow_write {
                bail!(
                    "the running workers write below other roots; run `baton down` first, or leave out --allow-write"
                );
            }
            self.file.allow_write = roots.names().to_vec();
        }
        let needs_some = options.secure && self.file.allow_data.is_empty();
        let Some(roots) = options.data.roots(needs_some, &[&self.root])? else { return Ok(()) };
        if self.has_live_workers() && roots.names() != self.file.allow_data {
            bail!("the running workers have other data roots; run `baton down` first, or leave out --allow-data");
        }
        self.file.allow_data = roots.names().to_vec();
        Ok(())
    }

    /// Takes in whether other users are let in. All nodes must agree on that.
    fn apply_insecure(&mut self, options: &UpOptions, host: &str) -> Result<()> {
        let wanted = options.insecure.insecure.or(self.file.insecure).unwrap_or(false);
        Insecure { insecure: Some(wanted) }.is_exposed(&format!("{host}:0"), "--secure")?;
        if self.file.insecure == Some(!wanted) && self.file.nodes.iter().any(|it| !it.process.state().is_over()) {
            let how = if wanted { "without" } else { "with" };
            bail!("the running nodes were started {how} --insecure; run `baton down` first");
        }
        self.file.insecure = Some(wanted);
        Ok(())
    }

    /// Takes in the limits on runs. All workers must have the same, as any of them may coordinate a run.
    fn apply_quota(&mut self, options: &UpOptions) -> Result<()> {
        let wanted = options.quota.or(self.file.quota);
        if self.has_live_workers() && wanted.quota() != self.file.quota.quota() {
            bail!("the running workers have other limits on runs; run `baton down` first, or leave out --max-run-*");
        }
        self.file.quota = wanted;
        Ok(())
    }

    /// No worker is started with these from now on.
    pub fn forget_restrictions(&mut self, lifted: &Restrictions) -> Result<()> {
        self.file.restrict.remove(lifted);
        self.file.write(&self.root)
    }

    /// Takes in which groups may use what.
    fn apply_restrictions(&mut self, options: &UpOptions) -> Result<()> {
        if options.restrict == Restrict::default() {
            return Ok(());
        }
        let (is_secured, wanted) =
            (options.secure || self.file.secured.is_some(), options.restrict.or(&self.file.restrict));
        let restrict = Restrict::of(&wanted.apply(is_secured, Some(&AllowedRoots::new(&self.file.allow_data)?))?);
        if self.has_live_workers() && restrict != self.file.restrict {
            bail!("the running workers have other restrictions; run `baton down` first");
        }
        self.file.restrict = restrict;
        Ok(())
    }

    /// The certificate that keeps other users away from an open cluster's etcd. Members that run without one would not trust it.
    fn peer_tls(&self, host: &str) -> Result<Option<PathBuf>> {
        let dir = self.root.join("etcd-peers");
        let are_all_down = self.file.with_role(Role::Catalog).all(|member| member.process.state().is_over());
        let is_open_etcd = self.file.secured.is_none() && self.file.catalog.starts_with("etcd://");
        (is_open_etcd && (are_all_down || dir.exists())).then(|| secured::certify_peers(&dir, host)).transpose()
    }

    fn has_live_workers(&self) -> bool {
        self.file.with_role(Role::Worker).any(|worker| !worker.process.state().is_over())
    }

    /// Takes in where the nodes listen and whether they are secured, neither of which can change later.
    fn apply_host(&mut self, options: &UpOptions) -> Result<String> {
        let host = self.file.host().or(options.host.as_deref()).unwrap_or("127.0.0.1").to_owned();
        if options.host.as_ref().is_some_and(|wanted| *wanted != host) {
            bail!("this cluster listens on {host}, which cannot change; leave out --listen, or use a new --dir");
        }
        if options.secure && self.file.secured.is_none() && !self.file.nodes.is_empty() {
            bail!("this cluster was started without --secure, which cannot change; use a new --dir");
        }
        let bound = TcpListener::bind(format!("{host}:0")).and_then(|listener| listener.local_addr());
        if bound.with_context(|| format!("cannot listen on {host}"))?.ip().is_unspecified() {
            bail!("{host} cannot be dialled; give --listen one of this host's own addresses");
        }
        if options.secure || self.file.secured.is_some() {
            self.file.secured = Some(Secured::prepare(&self.root, &host)?);
        }
        Ok(host)
    }

    /// Takes in the options, and names the nodes that they add.
    fn new_nodes(&mut self, options: &UpOptions, host: &str) -> Result<Vec<Node>> {
        let file = &mut self.file;
        let (catalogs, workers) = (file.with_role(Role::Catalog).count(), file.with_role(Role::Worker).count());
        let wanted =
            options.workers.or((workers > 0).then_some(workers)).context("give --workers N for a new cluster")?;
        let members = file.catalog.starts_with("etcd://").then_some(catalogs);
        if catalogs > 0 && options.etcd.is_some() && options.etcd != members {
            bail!(
                "this cluster's catalog is {}, and cannot change; leave out --etcd, or use a new --dir",
                file.catalog
            );
        }
        file.machines = options.machines.or(file.machines);
        file.memory_bytes = options.memory_bytes.or(file.memory_bytes);
        file.threads = options.threads.or(file.threads);

        let mut ports = Ports::open(&self.root, host)?;
        let mut nodes = Vec::new();
        if catalogs == 0 {
            let has_etcd = options.etcd.is_some();
            for index in 0..options.etcd.unwrap_or(1) {
                nodes.push(Node::catalog(&self.root, index, ports.take(Role::Catalog.ports(has_etcd))?));
            }
            file.catalog = catalog_url(has_etcd, nodes.iter());
        }
        for index in workers..wanted {
            nodes.push(Node::worker(&self.root, index, file.machines.unwrap_or(wanted), ports.take(1)?));
        }
        Ok(nodes)
    }

    async fn dead_nodes(&self, role: Role) -> Vec<Node> {
        let mut dead = Vec::new();
        for Started { node, process } in self.file.with_role(role) {
            match process.settled_state().await {
                ProcessState::Running => {}
                ProcessState::Frozen => {
                    show::note(format_args!("{} is suspended by a signal, and was left alone", node.name))
                }
                ProcessState::Zombie | ProcessState::Gone => dead.push(node.clone()),
            }
        }
        dead
    }

    fn start(&mut self, mut node: Node, settings: &Settings, host: &str, gate: &PipeReader) -> Result<Started> {
        if !wait_for(Duration::from_secs(2), || ports::is_free(&node.address)) {
            // Workers tell the catalog where they are, but nobody could tell them of the catalog's move.
            if node.role == Role::Catalog {
                bail!("another program has taken {}, the address of {}; stop it first", node.address, node.name);
            }
            node.address = Ports::open(&self.root, host)?.take(1)?;
        }
        let mut command = node.command(settings)?;
        Parent::hold(&mut command, gate.try_clone()?);
        // SAFETY: `setsid` is safe between fork and exec. It keeps the terminal's signals from the node.
        unsafe {
            command.current_dir(&self.root).pre_exec(|| {
                libc::setsid();
                Ok(())
            });
        }
        let pid = command.spawn().with_context(|| format!("cannot start {}", node.name))?.id();
        let started = Started { node, process: Process::of(pid) };
        self.file.record(started.clone());
        Ok(started)
    }

    /// Stops every node, and tells how many were running.
    pub fn down(&self) -> Result<usize> {
        self.check_processes_are_own()?;
        let processes = || self.file.nodes.iter().map(|started| &started.process);
        let running = processes().filter(|process| !process.state().is_over()).count();
        // Nodes are built to be killed at any moment, so a gentler end would only be one more path to get right. This
        // one works on a frozen process too.
        processes().for_each(|process| process.signal(libc::SIGKILL));
        for Started { node, process } in &self.file.nodes {
            if !wait_for(START_LIMIT, || process.state().is_over()) {
                bail!(
                    "{} has not exited, though it was killed; it may be waiting for its disk, so try again",
                    node.name
                );
            }
        }
        // Until the system has collected them they look alive to some tools, but not every system does that.
        wait_for(Duration::from_secs(2), || processes().all(|process| process.state() == ProcessState::Gone));
        Ok(running)
    }
}

fn catalog_url<'a>(has_etcd: bool, nodes: impl Iterator<Item = &'a Node>) -> String {
    let addresses = Vec::from_iter(nodes.map(|node| node.address.as_str()));
    format!("{}://{}", if has_etcd { "etcd" } else { "embedded" }, addresses.join(","))
}

/// A machine that `is_alone` founds no cluster, so its workers need only answer.
async fn wait_until_ready(
    started: Started,
    is_alone: bool,
    settings: &Settings,
    transport: &Transport,
    credentials: Option<&Credentials>,
) -> Result<()> {
    let Started { node, process } = started;
    let (scheme, _) = settings.catalog.split_once("://").unwrap_or_default();
    let began = Instant::now();
    loop {
        let outcome = match node.role {
            Role::Worker if is_alone => {
                transport.probe(&node.address, Duration::from_secs(10)).await.map_err(|error| error.to_string())
            }
            Role::Worker => transport.ready(&node.address).await.map_err(|error| error.to_string()),
            Role::Catalog => {
                let member = baton_catalog::connect(&format!("{scheme}://{}", node.address), credentials)?;
                member.get("ready").await.map(drop).map_err(|error| error.to_string())
            }
        };
        let Err(reason) = outcome else { return Ok(()) };
        let failure = match process.state().is_over() {
            true => "exited while starting".to_owned(),
            false if began.elapsed() > START_LIMIT => format!("is not ready ({reason})"),
            false => {
                tokio::time::sleep(POLL.max(began.elapsed() / 20)).await;
                continue;
            }
        };
        bail!(
            "{} {failure}; fix that and run `baton up` again. {}:{}",
            node.name,
            node.log().display(),
            node.log_tail()
        );
    }
}

/// Whether `is_done` came true in time.
fn wait_for(limit: Duration, is_done: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while !is_done() {
        if began.elapsed() > limit {
            return false;
        }
        std::thread::sleep(POLL);
    }
    true
}
