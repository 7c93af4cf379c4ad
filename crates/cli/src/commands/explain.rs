//! `explain`: the plan of a workflow file, or that of a run with its figures.

use anyhow::{Result, anyhow};
use baton_client::Client;
use baton_node::Tuning;
use baton_plan::{Sizing, Strategy};
use serde_json::json;

use super::check::compile;
use crate::{
    args::{DEFAULT_TIMEOUT_S, Settings, WorkflowArgs, connect, parse_count, parse_id},
    exposure::Insecure,
    launch::resources,
    show::{self, Format},
};

const USAGE: &str = "give a workflow's file with --data, or a run's id with --cluster";

#[derive(clap::Args)]
pub struct Args {
    /// A workflow's YAML file, with --data; or a run's id, with --cluster
    #[arg(value_name = "FILE|RUN")]
    subject: String,
    /// The folder that the workflow's inputs are in
    #[arg(long, value_name = "ROOT")]
    data: Option<String>,
    #[command(flatten)]
    settings: Settings,
    /// Plan the file for this many workers
    #[arg(long, value_name = "N", default_value = "4", value_parser = parse_count, requires = "data")]
    workers: usize,
    /// Plan the file for workers of this many threads [default: an equal share of this host's cores]
    #[arg(long, value_name = "N", value_parser = parse_count, requires = "data")]
    threads: Option<usize>,
    /// Plan the file for workers on this many machines [default: one each]
    #[arg(long, value_name = "N", value_parser = parse_count, requires = "data")]
    machines: Option<usize>,
    /// Workers' host:port, with commas between them, or the path of a cluster.json
    #[arg(long, env = "BATON_CLUSTER")]
    cluster: Option<String>,
    /// Give up when the cluster has been unavailable for this long
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT_S)]
    timeout: u64,
    #[command(flatten)]
    insecure: Insecure,
}

pub async fn explain(args: Args, format: Format) -> Result<()> {
    if let Some(data) = args.data {
        let threads = args.threads.unwrap_or_else(|| resources::threads_each(args.workers));
        return explain_file(
            WorkflowArgs { file: args.subject.into(), data, settings: args.settings },
            args.workers,
            threads,
            args.machines.unwrap_or(args.workers),
            format,
        );
    }
    let (id, cluster) = parse_id(&args.subject)
        .ok()
        .zip(args.cluster)
        .filter(|_| args.settings.models.is_empty())
        .ok_or_else(|| anyhow!(USAGE))?;
    let explanation = connect(&cluster, args.timeout, &args.insecure)?.explain(&id).await?;
    format.answer(&explanation, show::explanation(&explanation));
    Ok(())
}

/// Shows a run's figures on stderr. The run's outcome does not depend on whether there are any.
pub async fn note(client: &Client, id: &str) {
    match client.explain(id).await {
        Ok(explanation) => show::note(show::explanation(&explanation)),
        Err(error) => show::note(format_args!("cannot explain the run: {error}")),
    }
}

fn explain_file(workflow: WorkflowArgs, workers: usize, threads: usize, machines: usize, format: Format) -> Result<()> {
    let graph = compile(&workflow.load(format)?, format)?;
    let sizing = Sizing {
        workers,
        shards: workers * threads,
        threads,
        is_loopback: workers <= resources::cores(),
        quiet_bytes: Tuning::default().relayed_bytes(workers),
        all_rule_columns: false,
        all_tie_breakers: false,
        tracks_errors: false,
        table_bytes: 2 << 30,
        strategy: Strategy::default(),
        disabled_rules: crate::config::get().disabled_rules.into(),
        neighbours: workers.div_ceil(machines) - 1,
    };
    let plan = baton_optimizer::plan(graph, sizing).describe(true);
    format.answer(json!({ "plan": plan.join("\n") + "\n" }), show::Lines::from_iter(&plan));
    Ok(())
}
