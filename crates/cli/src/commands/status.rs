//! `status`.

use std::{num::NonZero, path::Path, time::Duration};

use anyhow::Result;
use baton_client::Client;
use baton_protocol::{
    listing::RunQuery,
    restrictions::Restriction,
    view::{Phase, RunStatus, WorkerStatus},
};
use futures::TryStreamExt;
use tokio::time::sleep;

use super::fail_if_cut_short;
use crate::{
    args::{ClusterArgs, parse_id},
    launch::ONE_HOST,
    show::{self, Format, Lines},
};

/// With `--timeout 0` an attempt can fail at once.
const RETRY_GAP: Duration = Duration::from_millis(500);
const RUNS_IN_A_TABLE: usize = 50;

#[derive(clap::Args)]
pub struct Args {
    /// The run's id. Left out, a list of runs, and without --json the workers and restrictions too
    #[arg(value_name = "RUN", value_parser = parse_id)]
    id: Option<String>,
    /// Show each change, until the run has ended and any rows for PostgreSQL have been delivered
    #[arg(long, requires = "id")]
    follow: bool,
    /// Show only the workers
    #[arg(long, conflicts_with = "id")]
    workers: bool,
    /// Show only the restrictions of your groups, or to an admin all
    #[arg(long, conflicts_with_all = ["id", "workers"])]
    restrictions: bool,
    #[command(flatten)]
    filter: Filter,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(clap::Args)]
#[group(multiple = true, conflicts_with_all = ["id", "workers", "restrictions"])]
struct Filter {
    /// List only the newest so many runs [default: 50 and all active ones, or with --json all]
    #[arg(long, value_name = "N")]
    limit: Option<NonZero<usize>>,
    /// List only this person's runs
    #[arg(long, value_name = "NAME")]
    owner: Option<String>,
    /// List only the runs of the workflow with this name
    #[arg(long, value_name = "WORKFLOW")]
    name: Option<String>,
    /// List only the runs in this phase
    #[arg(long, value_parser = Phase::ALL.map(Phase::name))]
    phase: Option<String>,
    /// List only the runs that have not ended, or have yet to deliver
    #[arg(long)]
    active: bool,
}

impl Filter {
    /// The oldest first.
    async fn runs(self, client: &Client, format: Format) -> Result<Vec<RunStatus>> {
        let Self { limit, owner, name, phase, active } = self;
        let phase = Phase::ALL.into_iter().find(|it| Some(it.name()) == phase.as_deref());
        let query = RunQuery { limit: limit.map(NonZero::get), owner, name, phase, active, ..RunQuery::default() };
        let is_cut = format == Format::Text && limit.is_none() && !query.is_of_active_runs();
        let newest = RunQuery { limit: query.limit.or(is_cut.then_some(RUNS_IN_A_TABLE)), ..query.clone() };
        let mut runs: Vec<_> = client.runs(newest).try_collect().await?;
        if is_cut && runs.len() == RUNS_IN_A_TABLE {
            runs.extend(client.runs(RunQuery { active: true, ..query }).try_collect::<Vec<_>>().await?);
            show::note("older runs that have ended are left out; --limit lists more");
        }
        runs.sort_by_cached_key(|run| (run.submitted_at_ms, run.id.clone()));
        runs.dedup_by(|one, other| one.uid == other.uid);
        Ok(runs)
    }
}

pub async fn status(args: Args, format: Format) -> Result<()> {
    let client = args.cluster.client()?;
    if let Some(id) = args.id {
        let status = loop {
            match client.status(&id).await {
                Err(error) if args.follow && error.is_outage() => show::note(format!("waiting: {error}")),
                status => break status?,
            }
            sleep(RETRY_GAP).await;
        };
        let show = |status: &RunStatus| format.answer(status, describe(status));
        show(&status);
        if args.follow {
            fail_if_cut_short(&client.watch(status, show).await?)?;
        }
        return Ok(());
    }
    if args.restrictions {
        return show_restrictions(&client, format).await;
    } else if !args.workers {
        let runs = args.filter.runs(&client, format).await?;
        format.list(&runs, list_runs(&runs).and(""));
    }
    // A script gets lines of one kind.
    if args.workers || format == Format::Text {
        let mut workers = client.workers().await?;
        // Shorter names first, so that worker-2 comes before worker-10.
        workers.sort_by_key(|worker| (worker.name.len(), worker.name.clone()));
        format.list(&workers, list_workers(&workers));
        note_if_on_one_host(workers.into_iter().map(|worker| worker.host));
    }
    if !args.workers && format == Format::Text {
        show_restrictions(&client, format).await?;
    }
    Ok(())
}

async fn show_restrictions(client: &Client, format: Format) -> Result<()> {
    let all = Vec::from_iter(client.restrictions().await?.iter().cloned());
    let row = |it: &Restriction| {
        let state = it.lifted_at_ms.map_or("in force".into(), |ms| format!("lifted at {}", show::moment(ms)));
        let place = Some(it.real_name.clone()).filter(|real| Path::new(real) != Path::new(&it.name));
        vec![it.name.clone(), it.groups.join(","), state, place.unwrap_or_default()]
    };
    if !all.is_empty() {
        format.list(&all, show::table(&["RESTRICTED", "GROUPS", "STATE", "LEADS TO"], all.iter().map(row).collect()));
    }
    Ok(())
}

/// Machine labels are only labels, so a user should know when they stand for one computer.
pub fn note_if_on_one_host(mut hosts: impl Iterator<Item = String>) {
    if hosts.next().is_some_and(|first| hosts.all(|host| host == first)) {
        show::note(ONE_HOST);
    }
}

fn describe(status: &RunStatus) -> Lines {
    let mut lines =
        vec![format!("{} ({}, by {}): {}", status.id, status.name, status.owner, show::status_line(status))];
    if let Some(coordinator) = status.coordinator.as_ref().filter(|_| !status.phase.has_ended()) {
        let workers = show::count(status.workers.len(), "worker");
        let epoch = status.epoch.map(|epoch| format!("epoch {epoch}, ")).unwrap_or_default();
        lines.push(format!("{epoch}on {workers}, coordinated by {coordinator}"));
    }
    let times =
        [("began", status.began_at_ms), ("ended", status.ended_at_ms), ("expected to end", status.expected_end_ms)]
            .into_iter();
    let times = times.filter_map(|(event, ms)| Some(format!("{event} at {}", show::moment(ms?))));
    lines.extend(times.reduce(|began, ended| format!("{began}, {ended}")));
    lines.extend(status.converged.map(|converged| match converged {
        true => "ended by `until`".into(),
        false => "ended by `iterations`: `until` was never true".into(),
    }));
    lines.extend(status.lag_ms.map(|lag_ms| format!("{:.1} s behind Kafka", lag_ms as f64 / 1000.0)));
    lines.extend(status.deliveries.iter().map(show::delivery));
    if status.unconfirmed {
        lines.push("no catalog quorum can be reached, so this status may be out of date".into());
    }
    lines.into_iter().collect()
}

fn list_runs(runs: &[RunStatus]) -> Lines {
    if runs.is_empty() {
        return "no runs; start one with `baton submit`".into();
    }
    let row = |run: &RunStatus| {
        let saved = show::saved_of(run.saved_version, run.iterations);
        let reason = run.reason.as_ref().or(run.deliveries.iter().find_map(|delivery| delivery.reason.as_ref()));
        let lacking = run.deliveries.iter().find(|delivery| delivery.is_inexact()).map(show::delivery);
        let unconverged = (run.converged == Some(false)).then_some("`until` was never true");
        let reason =
            reason.or(lacking.as_ref()).and_then(|reason| reason.lines().next()).or(unconverged).unwrap_or_default();
        vec![run.id.clone(), run.name.clone(), run.owner.clone(), run.phase.name().into(), saved, reason.to_owned()]
    };
    show::table(&["RUN", "WORKFLOW", "OWNER", "PHASE", "SAVED", "REASON"], runs.iter().map(row).collect())
}

fn list_workers(workers: &[WorkerStatus]) -> Lines {
    let row = |worker: &WorkerStatus| {
        let slow = worker.slow.then(|| "it is slow: its machine is weaker, or has other work".into());
        let reason = worker.reason.clone().or(slow).unwrap_or_default();
        let [speed, load] = [worker.speed_percent, worker.load_percent].map(|it| it.map(|it| format!("{it}%")));
        let memory = worker.resident_bytes.zip(worker.memory_bytes);
        let memory = memory.map(|(resident, budget)| format!("{}/{} MiB", resident >> 20, budget >> 20));
        let [speed, load, memory] = [speed, load, memory].map(Option::unwrap_or_default);
        let (state, version) = (worker.state().to_owned(), worker.version.clone().unwrap_or_default());
        vec![
            worker.name.clone(),
            worker.machine.clone(),
            worker.address.clone(),
            state,
            speed,
            load,
            memory,
            version,
            reason,
        ]
    };
    show::table(
        &["WORKER", "MACHINE", "ADDRESS", "STATE", "SPEED", "LOAD", "MEMORY", "VERSION", "REASON"],
        workers.iter().map(row).collect(),
    )
}
