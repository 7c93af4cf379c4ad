//! `check`, which needs no cluster.

use std::sync::Arc;

use anyhow::{Context, Result};
use baton_connectors::{Capture, InputError, InputSpec, Snapshot};
use baton_delivery::{Connection, Trust};
use baton_plan::Graph;
use baton_protocol::{delivery::variable, view::Refusal};
use baton_types::{ConnectedTable, Service};
use serde_json::json;

use super::fix;
use crate::{
    args::{Source, WorkflowArgs},
    show::{self, Format},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    workflow: WorkflowArgs,
    /// Rewrite the workflow and its .sql files where that ends an error and keeps the answer
    #[arg(long)]
    fix: bool,
}

pub fn check(args: Args, format: Format) -> Result<()> {
    // One error can hide another, and only so many are reported at once.
    let (source, graph) = loop {
        let source = args.workflow.load(format)?;
        match try_compile(&source) {
            Ok(graph) => break (source, graph),
            Err(Refusal::Diagnostics(all)) if args.fix && fix::mend(&source, &all, format)? => {}
            Err(refusal) => return Err(shown(refusal, &source, format)),
        }
    };
    if args.fix {
        fix::list_unseen_rules(&source, &graph, format);
    }
    let length = match graph.iterations {
        baton_protocol::ENDLESS => "endless".into(),
        most => format!("at most {}", show::count(most, "iteration")),
    };
    let text = format!(
        "{} is valid: {}, {}, {length}",
        source.file,
        show::count(graph.inputs.len(), "input"),
        show::count(graph.released_sinks().len(), "sink"),
    );
    format.answer(json!({ "file": source.file, "name": graph.name, "valid": true }), text);
    Ok(())
}

pub(super) fn compile(source: &Source, format: Format) -> Result<Arc<Graph>> {
    try_compile(source).map_err(|refusal| shown(refusal, source, format))
}

fn try_compile(source: &Source) -> Result<Arc<Graph>, Refusal> {
    let look_at = |spec: &InputSpec| match &spec.service {
        Some(Service::Postgres(table)) => without_rows(spec, table)
            .map_err(|cause| InputError::Denied { path: spec.path.clone(), cause: format!("{cause:#}") }),
        _ => baton_connectors::look_at(&source.data, spec),
    };
    baton_node::check(&source.workflow.text, &source.data, &source.params, &source.models, look_at)
}

fn shown(refusal: Refusal, source: &Source, format: Format) -> anyhow::Error {
    match refusal {
        Refusal::Diagnostics(diagnostics) => show::diagnostics(source, &diagnostics, format),
        other => other.into(),
    }
}

/// The columns of a table in PostgreSQL, by this machine's own connection.
fn without_rows(spec: &InputSpec, ConnectedTable { connection, table }: &ConnectedTable) -> Result<Snapshot> {
    let url = crate::config::get().postgres.get(connection);
    let url = url.with_context(|| format!("set {} here too, or submit the workflow", variable(connection)))?;
    let database = Connection::new(connection, url, Trust::Open)?.readable();
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let ask = || anyhow::Ok(runtime()?.block_on(async { database.begin(&[table]).await?.open(table, None).await })?);
    // This thread may be in a runtime already.
    let (columns, unlike_text) = std::thread::scope(|scope| scope.spawn(ask).join().expect("it does not panic"))?;
    let mut snapshot = Capture::new(spec, &columns, 0)?.finish(None)?;
    snapshot.unlike_text = unlike_text;
    Ok(snapshot)
}
