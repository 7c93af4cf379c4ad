//! `run`.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use baton_client::{Client, Event, Output, Until};
use baton_protocol::view::{RunStatus, Submit};

use super::{
    explain, provenance,
    results::{Outcome, carry_on},
    status::note_if_on_one_host,
    submit,
};
use crate::{
    args::{DEFAULT_TIMEOUT_S, Source, WorkflowArgs, connect, parse_count, parse_id, parse_size},
    exposure::Insecure,
    interrupt::{Interrupt, Interrupted},
    launch::{Attached, ONE_HOST, resources},
    show::{self, Format, Progress},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    workflow: WorkflowArgs,
    /// Where to write sinks/ and state/
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Replace an earlier run's output there
    #[arg(long)]
    overwrite: bool,
    /// How many workers to start, or with --cluster to use [default: by the cores, or the size of the input]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    workers: Option<usize>,
    /// The memory budget of each worker that is started [default: an equal share of most of this host's]
    #[arg(long, value_name = "SIZE", value_parser = parse_size, conflicts_with = "cluster")]
    memory: Option<u64>,
    /// Run there, and start no workers: host:port, with commas between several, or the path of a cluster.json
    #[arg(long)]
    cluster: Option<String>,
    #[command(flatten)]
    insecure: Insecure,
    /// Name the run. With the same id again, the command carries on where it was
    #[arg(long, value_parser = parse_id, requires = "cluster")]
    id: Option<String>,
    /// At the end, show on stderr what `baton explain RUN` would
    #[arg(long)]
    explain: bool,
}

/// A run that is about to be submitted, and the folder for its output.
pub struct Job<'a> {
    pub source: &'a Source,
    pub submission: Submit,
    pub output: Output,
    pub format: Format,
    pub explain: bool,
}

pub async fn run(args: Args, format: Format) -> Result<()> {
    let source = args.workflow.load(format)?;
    let default_workers = if resources::cores() < 8 { 2 } else { 4 };
    let workers = args.workers.or(args.cluster.is_none().then_some(default_workers));
    let submission = source.submission(args.id, workers);
    let output = if args.overwrite {
        Output::replacing(&args.out)?
    } else {
        Output::open(&args.out, &submission.id)
            .map_err(|error| anyhow!("{error} (--overwrite replaces an earlier run's output)"))?
    };
    let job = Job { source: &source, submission, output, format, explain: args.explain };
    let interrupt = &mut Interrupt::catch()?;
    let outcome = match &args.cluster {
        Some(cluster) => job.run_on(connect(cluster, DEFAULT_TIMEOUT_S, &args.insecure)?, interrupt).await?,
        None => {
            show::note(ONE_HOST);
            job.run_here(args.memory, interrupt, |_, _| {}).await?
        }
    };
    outcome.report(&args.out, format)
}

impl Job<'_> {
    /// Runs on a cluster of its own. `watch` sees each new version.
    pub async fn run_here(
        self,
        memory_bytes: Option<u64>,
        interrupt: &mut Interrupt,
        mut watch: impl FnMut(&Attached, &RunStatus),
    ) -> Result<Outcome> {
        let cluster = Attached::start(&self.submission, memory_bytes).await?;
        let follow = async {
            let client = cluster.client()?;
            let submitter = cluster.submitting_client().await?;
            let began = Instant::now();
            let submitted = submit::send(&submitter, self.source, &self.submission, self.format).await?;
            let mut progress = Progress::new();
            let watch = |event: &Event| {
                progress.show(event);
                if let Event::Page(page) = event
                    && !page.versions.is_empty()
                {
                    cluster.note_progress();
                    watch(&cluster, &page.status);
                }
            };
            let mut download = client.download(&self.submission.id, self.output, Until::End, watch).await?;
            drop(progress);
            download.status = await_delivery(&client, download.status).await?;
            if submitted.lag_ms.is_some() {
                provenance::note_offsets(&client, &self.submission.id).await;
            }
            if self.explain {
                explain::note(&client, &self.submission.id).await;
            }
            Ok(Outcome::of(download, began))
        };
        let fetched = interrupt.unless(cluster.watch_over(follow)).await;
        // The workers are not needed for writing the last files.
        tokio::join!(interrupt.unless(async { fetched?.await }), cluster.stop()).0
    }

    async fn run_on(self, client: Client, interrupt: &mut Interrupt) -> Result<Outcome> {
        let id = &self.submission.id;
        let background = client.clone();
        let hosts = tokio::spawn(async move {
            note_if_on_one_host(background.worker_addresses().await.into_iter().flatten().map(|worker| worker.host))
        });
        let follow = async {
            let began = Instant::now();
            let submitted = submit::send(&client, self.source, &self.submission, self.format).await?;
            show::note(format_args!("submitted as {id}"));
            let fetch = async |output| {
                let mut progress = Progress::new();
                let mut download = client.download(id, output, Until::End, |event| progress.show(event)).await?;
                drop(progress);
                download.status = await_delivery(&client, download.status).await?;
                Outcome::of(download, began).await
            };
            let outcome = carry_on(&client, id, self.output, Until::End, fetch).await;
            if submitted.lag_ms.is_some() && outcome.is_ok() {
                provenance::note_offsets(&client, id).await;
            }
            if self.explain {
                explain::note(&client, id).await;
            }
            let _ = tokio::time::timeout(Duration::from_millis(100), hosts).await;
            outcome
        };
        interrupt.unless(follow).await.inspect_err(|error| {
            if error.is::<Interrupted>() {
                show::note(format_args!("the run goes on: see `baton results {id} --follow` or `baton cancel {id}`"));
            }
        })
    }
}

/// Returns when the sinks that go to a database are there to their end, and says meanwhile why one waits.
async fn await_delivery(client: &Client, ended: RunStatus) -> Result<RunStatus> {
    let note = |status: &RunStatus| {
        status.deliveries.iter().filter(|it| it.reason.is_some()).for_each(|it| show::note(show::delivery(it)));
    };
    let status = client.watch(ended, note).await?;
    status.deliveries.iter().filter(|it| it.is_inexact()).for_each(|it| show::note(show::delivery(it)));
    Ok(status)
}
