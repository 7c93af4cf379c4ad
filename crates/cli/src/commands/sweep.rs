//! `sweep`.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, ensure};
use arrow::{
    array::{ArrayRef, RecordBatch, StringArray},
    compute::concat_batches,
};
use baton_client::Client;
use baton_protocol::{
    Version,
    experiments::{Sweep, SweptRun},
    params::{Param, Params},
    view::Phase,
};
use serde_json::value::RawValue;

use super::{fail_if_cut_short, submit, table::Table};
use crate::{
    args::{self, ClusterArgs, WorkflowArgs, parse_count, parse_id},
    config,
    show::{self, Format, Lines},
};

/// A table on a terminal has no more rows of each run.
const TEXT_ROWS: usize = 100;

#[derive(clap::Args)]
#[command(mut_arg("set", |set| set.value_name("NAME=A,B,C").help(r"A parameter's values, in which \, is a comma; may be repeated")))]
pub struct Args {
    #[command(flatten)]
    workflow: WorkflowArgs,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Wait for the runs, and end with their parameters beside the last version of sinks/NAME or state/NAME
    #[arg(long, value_name = "TABLE")]
    show: Option<String>,
    /// Deliver the sinks to the databases that the workflow names
    #[arg(long)]
    deliver: bool,
    /// Name the runs ID-1, ID-2 and so on. The same id again starts none twice
    #[arg(long, value_parser = parse_id)]
    id: Option<String>,
    /// Spread each run over this many workers [default: by the size of the input]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    workers: Option<usize>,
}

/// A line of `--show --json`.
#[derive(serde::Serialize)]
struct Outcome<'a> {
    id: &'a str,
    params: &'a Params,
    phase: Phase,
    ended_by: Option<baton_protocol::view::EndedBy>,
    version: Version,
    rows: Vec<Box<RawValue>>,
}

pub async fn sweep(args: Args, format: Format) -> Result<()> {
    let (client, source) = (args.cluster.client()?, args.workflow.load(format)?);
    let is_table = |table: &String| table.starts_with("sinks/") || table.starts_with("state/");
    ensure!(args.show.as_ref().is_none_or(is_table), "--show takes sinks/NAME or state/NAME");
    let sweep = Sweep {
        id: args.id.unwrap_or_else(|| args::new_id("sweep")),
        workflow: source.workflow.text.clone(),
        data: source.data.clone(),
        values: source.params.iter().map(|(name, list)| (name.clone(), values(list))).collect(),
        models: source.models.clone(),
        deliver: args.deliver,
        owner: config::get().owner(),
        workers: args.workers,
    };
    let runs = client.sweep(&sweep).await.map_err(|error| submit::explain(error, &source, &sweep.id, format))?;
    let Some(table) = args.show else {
        let heading = Vec::from_iter(["run"].into_iter().chain(sweep.values.keys().map(String::as_str)));
        let rows = runs.iter().map(|run| labels(run, &sweep.values).map(|(_, value)| value).collect());
        format.list(&runs, show::table(&heading, rows.collect()));
        return Ok(());
    };
    let count = show::count(runs.len(), "run");
    show::note(format_args!("waiting for {count}; with `--id {}`, the same command carries on", sweep.id));
    client.newest(&runs[0].id).await?.columns.find(&table)?;
    compare(&client, &runs, (&sweep, &table), format).await
}

/// Splits a list at its commas. A backslash makes the comma or the backslash after it part of a value.
fn values(list: &Param) -> Vec<Param> {
    let (list, mut values, mut value) = (list.to_string(), Vec::new(), String::new());
    let mut characters = list.chars().peekable();
    while let Some(character) = characters.next() {
        match character {
            ',' => values.push(std::mem::take(&mut value)),
            '\\' => value.push(characters.next_if(|next| [',', '\\'].contains(next)).unwrap_or(character)),
            _ => value.push(character),
        }
    }
    values.into_iter().chain([value]).map(Param::Text).collect()
}

async fn compare(client: &Client, runs: &[SweptRun], (sweep, table): (&Sweep, &str), format: Format) -> Result<()> {
    let (mut shown, mut unfinished, mut is_cut) = (Vec::new(), 0, false);
    for run in runs {
        let status = client.watch(client.status(&run.id).await?, |_| ()).await?;
        let (id, phase, version) = (&*run.id, status.phase, status.saved_version);
        let rows = match fail_if_cut_short(&status) {
            Ok(()) => Some(Table::of_version(client, id, table, version).collect().await?),
            Err(cause) => {
                show::note(cause);
                unfinished += 1;
                None
            }
        };
        if format == Format::Json {
            let rows = rows.as_ref().map(baton_api::row_objects).transpose()?.unwrap_or_default();
            show::print_json(serde_json::to_string(&Outcome {
                id,
                params: &run.params,
                phase,
                ended_by: status.ended_by,
                version,
                rows,
            })?);
        } else if let Some(rows) = rows {
            is_cut |= rows.num_rows() > TEXT_ROWS;
            shown.push(beside(labels(run, &sweep.values), &rows.slice(0, rows.num_rows().min(TEXT_ROWS)))?);
        }
    }
    let tables = shown.chunk_by(|one, other| one.schema() == other.schema());
    let tables =
        tables.map(|alike| show::rows(&concat_batches(&alike[0].schema(), alike)?)).collect::<Result<Vec<Lines>>>()?;
    tables.into_iter().for_each(show::print);
    if is_cut {
        show::note(format_args!("these are the first {TEXT_ROWS} rows of each run; --json gives all"));
    }
    ensure!(unfinished == 0, "{unfinished} of the runs did not finish");
    Ok(())
}

/// The run's id and the parameters that are swept, each with its heading.
fn labels<'a>(run: &'a SweptRun, swept: &'a BTreeMap<String, Vec<Param>>) -> impl Iterator<Item = (&'a str, String)> {
    [("run", run.id.clone())].into_iter().chain(swept.keys().map(|name| (name.as_str(), run.params[name].to_string())))
}

fn beside<'a>(labels: impl Iterator<Item = (&'a str, String)>, rows: &'a RecordBatch) -> Result<RecordBatch> {
    let repeated = |value: String| Arc::new(StringArray::from(vec![value; rows.num_rows()])) as ArrayRef;
    let own = rows.schema_ref().fields().iter().map(|field| field.name().as_str()).zip(rows.columns().iter().cloned());
    let columns = labels.map(|(name, value)| (name, repeated(value))).chain(own);
    Ok(RecordBatch::try_from_iter_with_nullable(columns.map(|(name, column)| (name, column, true)))?)
}
