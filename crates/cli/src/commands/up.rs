//! `up` and `down`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use serde_json::json;

use crate::{
    args::{parse_count, parse_size},
    exposure::{AllowData, Insecure},
    launch::{Background, ONE_HOST, Role, UpOptions},
    quota::QuotaArgs,
    restrict::Restrict,
    show::{self, Format},
};

#[derive(clap::Args)]
pub struct UpArgs {
    /// The folder for cluster.json, the logs, and each node's disk
    #[arg(long)]
    dir: PathBuf,
    /// How many workers; more than before adds some
    #[arg(long, value_name = "N", value_parser = parse_count)]
    workers: Option<usize>,
    /// Spread the workers over this many machine labels [default: one each]
    #[arg(long, value_name = "M", value_parser = parse_count)]
    machines: Option<usize>,
    // Off by default. With three members the catalog outlives the loss of one. It is off as etcd must be installed, and
    // members on one host fail with it all the same. Turn it on to try a fleet's faults on one host. journal/catalog.md
    // compares the two.
    /// Run this many etcd members, usually 3 or 5, in place of the embedded catalog
    #[arg(long, value_name = "K", value_parser = parse_count)]
    etcd: Option<usize>,
    /// Each worker's memory budget [default: an equal share of most of this host's]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,
    /// Each worker's compute threads [default: an equal share of this host's cores]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    threads: Option<usize>,
    /// The address of this host that the nodes listen on. Beyond loopback it needs --secure [default: 127.0.0.1]
    #[arg(long, value_name = "HOST")]
    listen: Option<String>,
    // Off by default. It gives the nodes `--tls`, whose gain and cost are told in exposure.rs. It is off so that a
    // first cluster on loopback needs no token. Turn it on to listen beyond loopback, or to share it with others.
    // journal/security.md has the figures.
    /// Make a certificate authority in DIR/security. Nodes then speak mutual TLS, and clients need tokens
    #[arg(long)]
    secure: bool,
    #[command(flatten)]
    insecure: Insecure,
    #[command(flatten)]
    data: AllowData,
    #[command(flatten)]
    restrict: Restrict,
    #[command(flatten)]
    quota: QuotaArgs,
}

#[derive(clap::Args)]
pub struct DownArgs {
    /// The folder that was given to `up`. Its contents stay, for the next `up`
    #[arg(long)]
    dir: PathBuf,
}

pub async fn up(args: UpArgs, format: Format) -> Result<()> {
    let UpArgs { dir, workers, machines, etcd, memory, threads, listen, secure, insecure, data, restrict, quota } =
        args;
    std::fs::create_dir_all(&dir).with_context(|| format!("cannot make the folder {}", dir.display()))?;
    let mut cluster = Background::open(&dir)?;
    let options = UpOptions {
        workers,
        machines,
        etcd,
        memory_bytes: memory,
        threads,
        host: listen,
        secure,
        insecure,
        data,
        restrict,
        quota,
    };
    let started = cluster.up(options).await?;

    show::note(ONE_HOST);
    let (path, workers) = (cluster.path(), cluster.file.with_role(Role::Worker).count());
    if cluster.file.has_one_machine() {
        let more = workers + 1;
        show::note(format_args!(
            "there is only one machine label, and a cluster answers nothing about runs before it has two; add one with \
             --workers {more} --machines {more}"
        ));
    }
    if let Some(worker) = cluster.file.with_role(Role::Worker).next() {
        let scheme = if cluster.file.secured.is_some() { "https" } else { "http" };
        show::note(format_args!("the console is at {scheme}://{}/", worker.node.address));
    }
    let text = format!(
        "ready, with {} ({} started); use --cluster {}",
        show::count(workers, "worker"),
        show::count(started, "node"),
        path.display()
    );
    format.answer(json!({ "cluster": path, "workers": workers, "started": started }), text);
    Ok(())
}

pub fn down(args: DownArgs, format: Format) -> Result<()> {
    let cluster = Background::open(&args.dir)?;
    if cluster.file.nodes.is_empty() {
        bail!("there is no cluster in {}; give the --dir that `baton up` was given", args.dir.display());
    }
    let stopped = cluster.down()?;
    format.answer(json!({ "stopped": stopped }), format_args!("stopped {}", show::count(stopped, "node")));
    Ok(())
}
