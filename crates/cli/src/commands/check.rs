//! `check` and `explain`, which need no cluster.

use std::sync::Arc;

use anyhow::Result;
use baton_plan::{Graph, Sizing, Strategy};
use serde_json::json;

use crate::{
    args::{Source, WorkflowArgs, parse_count},
    launch::resources,
    show::{self, Format},
};

#[derive(clap::Args)]
pub struct ExplainArgs {
    #[command(flatten)]
    workflow: WorkflowArgs,
    /// Plan for this many workers
    #[arg(long, value_name = "N", default_value = "4", value_parser = parse_count)]
    workers: usize,
    /// Plan for workers of this many threads [default: an equal share of this host's cores]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    threads: Option<usize>,
}

pub fn check(args: WorkflowArgs, format: Format) -> Result<()> {
    let source = args.load()?;
    let graph = compile(&source, format)?;
    let text = format!(
        "{} is valid: {}, {}, at most {}",
        source.file,
        show::count(graph.inputs.len(), "input"),
        show::count(graph.sinks.len(), "sink"),
        show::count(graph.iterations, "iteration")
    );
    format.answer(json!({ "file": source.file, "name": graph.name, "valid": true }), text);
    Ok(())
}

pub fn explain(args: ExplainArgs, format: Format) -> Result<()> {
    let graph = compile(&args.workflow.load()?, format)?;
    let shards = args.workers * args.threads.unwrap_or_else(|| resources::threads_each(args.workers));
    let sizing = Sizing {
        workers: args.workers,
        shards,
        all_rule_columns: false,
        table_bytes: 2 << 30,
        strategy: Strategy::default(),
    };
    let plan = baton_plan::plan(graph, sizing).to_string();
    format.answer(json!({ "plan": plan }), plan.trim_end());
    Ok(())
}

fn compile(source: &Source, format: Format) -> Result<Arc<Graph>> {
    baton_worker::check(&source.text, &source.data).map_err(|mistakes| show::mistakes(source, &mistakes, format))
}
