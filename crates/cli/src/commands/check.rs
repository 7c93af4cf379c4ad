//! `check`. It needs a cluster only for inputs that this machine cannot read.

use std::{cell::Cell, sync::Arc};

use anyhow::{Context, Result};
use baton_client::Error;
use baton_connectors::{Capture, InputError, InputSpec, Snapshot};
use baton_delivery::{Connection, Trust};
use baton_node::Definition;
use baton_plan::Graph;
use baton_protocol::{delivery::variable, view::Refusal};
use baton_sql::{Outline, TableOutline};
use baton_types::{ConnectedTable, Service};
use serde_json::json;

use super::fix;
use crate::{
    args::{DEFAULT_TIMEOUT_S, Source, WorkflowArgs, connect},
    config,
    exposure::Insecure,
    show::{self, Format},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    workflow: WorkflowArgs,
    /// Rewrite the workflow and its .sql files where that ends an error and keeps the answer
    #[arg(long)]
    fix: bool,
    /// Check it against the inputs as this cluster's workers see them [default: $BATON_CLUSTER, if an input needs a cluster]
    #[arg(long)]
    cluster: Option<String>,
    #[arg(long, env = "BATON_CLUSTER", hide = true)]
    usual_cluster: Option<String>,
    /// Give up when the cluster has been unavailable for this long
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT_S)]
    timeout: u64,
    #[command(flatten)]
    insecure: Insecure,
}

pub async fn check(args: Args, format: Format) -> Result<()> {
    // One error can hide another, and only so many are reported at once.
    let (source, outline) = loop {
        let source = args.workflow.load(format)?;
        match outline(&args, &source).await? {
            Ok(outline) => break (source, outline),
            Err(Refusal::Diagnostics(all)) if args.fix && fix::mend(&source, &all, format)? => {}
            Err(refusal) => return Err(shown(refusal, &source, format)),
        }
    };
    if args.fix {
        fix::list_unseen_rules(&source, &outline.unseen_rules, format);
    }
    let length =
        outline.iterations.map_or("endless".into(), |most| format!("at most {}", show::count(most, "iteration")));
    let (inputs, sinks) = (show::count(outline.inputs, "input"), show::count(outline.sinks, "sink"));
    let describe = |TableOutline { kind, name, columns }: &TableOutline| {
        let columns = Vec::from_iter(columns.iter().map(|(name, data_type)| format!("{name} {data_type}")));
        format!("{kind} {name}: {}", columns.join(", "))
    };
    let tables = outline.tables.iter().filter(|_| !args.fix).map(describe);
    let text = tables.chain([format!("{} is valid: {inputs}, {sinks}, {length}", source.file)]);
    let json = json!({ "file": source.file, "name": outline.name, "valid": true, "tables": outline.tables });
    format.answer(json, text.collect::<show::Lines>());
    Ok(())
}

async fn outline(args: &Args, source: &Source) -> Result<Result<Outline, Refusal>> {
    let cluster = match &args.cluster {
        Some(cluster) => cluster,
        None => match (checked_here(source), args.usual_cluster.as_ref().filter(|it| !it.is_empty())) {
            ((Err(_), NeedsCluster(true)), Some(cluster)) => cluster,
            ((checked, _), _) => return Ok(checked.and_then(|it| it.outline().map_err(Refusal::Diagnostics))),
        },
    };
    match connect(cluster, args.timeout, &args.insecure)?.check(&source.submission(None, None)).await {
        Err(Error::Refused(refusal)) => Ok(Err(refusal)),
        outcome => Ok(Ok(outcome?)),
    }
}

pub(super) fn compile(source: &Source, format: Format) -> Result<Arc<Graph>> {
    let graph = checked_here(source).0.and_then(|it| it.compile().map_err(Refusal::Diagnostics));
    graph.map_err(|refusal| shown(refusal, source, format))
}

/// Whether an input is another run, or in a database that this machine has no connection to.
struct NeedsCluster(bool);

fn checked_here(source: &Source) -> (Result<Definition, Refusal>, NeedsCluster) {
    let needs_cluster = Cell::new(false);
    let look_at = |spec: &InputSpec| match &spec.service {
        Some(Service::Postgres(table)) => {
            needs_cluster.update(|it| it || !config::get().postgres.contains_key(&table.connection));
            without_rows(spec, table)
                .map_err(|cause| InputError::Denied { path: spec.path.clone(), cause: format!("{cause:#}") })
        }
        other => {
            needs_cluster.update(|it| it || matches!(other, Some(Service::Run { .. })));
            baton_connectors::look_at(&source.data, spec)
        }
    };
    let checked = baton_node::check(&source.workflow.text, &source.data, &source.params, &source.models, look_at);
    (checked, NeedsCluster(needs_cluster.get()))
}

fn shown(refusal: Refusal, source: &Source, format: Format) -> anyhow::Error {
    match refusal {
        Refusal::Diagnostics(diagnostics) => show::diagnostics(source, &diagnostics, format),
        other => other.into(),
    }
}

/// The columns of a table in PostgreSQL, by this machine's own connection.
fn without_rows(spec: &InputSpec, ConnectedTable { connection, table }: &ConnectedTable) -> Result<Snapshot> {
    let url = config::get().postgres.get(connection);
    let url =
        url.with_context(|| format!("set {} here too, or name a cluster with --cluster", variable(connection)))?;
    let database = Connection::new(connection, url, Trust::Open)?.readable();
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let ask = || anyhow::Ok(runtime()?.block_on(async { database.begin(&[table]).await?.open(table, None).await })?);
    // This thread may be in a runtime already.
    let (columns, unlike_text) = std::thread::scope(|scope| scope.spawn(ask).join().expect("it does not panic"))?;
    let mut snapshot = Capture::new(spec, &columns, 0)?.finish(None)?;
    snapshot.unlike_text = unlike_text;
    Ok(snapshot)
}
