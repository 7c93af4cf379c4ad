//! `drive`, by which another program is a run's Loop End. The Python client is one.

use std::{collections::BTreeMap, io};

use anyhow::{Context, Result, ensure};
use arrow::{
    array::RecordBatch,
    compute::concat_batches,
    datatypes::{Field, Schema},
    ipc::writer::StreamWriter,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use baton_client::{Client, Until};
use baton_columns::ipc;
use baton_protocol::{
    experiments::GivenRows,
    turns::{OpenTurn, TurnAnswer},
    view::Page,
};
use baton_types::{convert_for_file, in_stream};
use futures::TryStreamExt;
use serde::Serialize;
use serde_json::{json, value::to_raw_value};

use super::{control::OrderArgs, fail_if_cut_short};
use crate::show;

#[derive(clap::Args)]
#[command(
    after_help = r#"Each turn is three lines of JSON. The first and the last are printed, and the second is read:
  {"iteration":1,"tables":{"weights":["gradient"]},"rows":{"gradient":{"json":[{"g":-4.0}]},"weights":{"json":[{"w":0.0}]}}}
  {"weights":{"json":[{"w":0.4}]}}
  {"taken":true}
Once the run has ended, it prints {"status":...}."#
)]
pub struct Args {
    #[command(flatten)]
    order: OrderArgs,
    /// Print rows as `arrow`, an Arrow stream in Base64, and not as `json`. An answer may have either
    #[arg(long)]
    arrow: bool,
}

#[derive(Serialize)]
struct ShownTurn<'a> {
    iteration: u64,
    tables: &'a BTreeMap<String, Vec<String>>,
    rows: BTreeMap<&'a str, GivenRows>,
}

pub async fn drive(Args { order: OrderArgs { run, uid }, arrow }: Args) -> Result<()> {
    let client = run.cluster.client()?;
    let driver = client.drive(&run.id, uid.as_deref()).await?;
    loop {
        let next = driver.next_turn().await?;
        let Some(OpenTurn { iteration, digest, tables }) = next.turn else {
            show::print_json(json!({ "status": next.status }));
            return fail_if_cut_short(&next.status);
        };
        let (page, mut rows) = (driver.page(iteration).await?, BTreeMap::new());
        for (table, steps) in &tables {
            for (kind, name) in steps.iter().map(|step| ("sinks", step)).chain([("state", table)]) {
                rows.insert(name.as_str(), as_given(&read(&client, &page, kind, name).await?, arrow)?);
            }
        }
        show::print_json(serde_json::to_string(&ShownTurn { iteration, tables: &tables, rows })?);
        let line = tokio::task::spawn_blocking(|| io::stdin().lines().next().transpose()).await??;
        ensure!(
            line.is_some(),
            "stdin has ended, and run {} still waits for an answer to iteration {iteration}",
            run.id
        );
        let state = serde_json::from_str(&line.unwrap_or_default())
            .context(r#"an answer is one line, like {"TABLE":{"json":[{"COLUMN":1}]}}"#)?;
        show::print_json(json!(driver.answer(&TurnAnswer { iteration, digest, state }).await?));
    }
}

/// A table of the page's first version.
async fn read(client: &Client, page: &Page, kind: &str, name: &str) -> Result<RecordBatch> {
    let ((position, table), saved) = (page.columns.find(&format!("{kind}/{name}"))?, &page.versions[0]);
    if kind == "state" {
        return Ok(ipc::decode(&saved.state[position].arrow)?);
    }
    let (columns, mut batches) = (ipc::schema_of(&table.arrow)?, Vec::new());
    let mut fetched = client.sink_rows(position, saved.sinks[position].iter().map(|batch| (page, batch)), Until::End);
    while let Some(rows) = fetched.try_next().await? {
        batches.push(ipc::from_wire(&columns, rows)?);
    }
    Ok(concat_batches(&columns, &batches)?)
}

fn as_given(rows: &RecordBatch, as_arrow: bool) -> Result<GivenRows> {
    if !as_arrow {
        return Ok(GivenRows::Json(to_raw_value(&baton_api::row_objects(rows)?)?));
    }
    let fields = rows.schema_ref().fields().iter().map(|it| Field::new(it.name(), in_stream(it.data_type()), true));
    let schema = Schema::new(Vec::from_iter(fields));
    let columns = rows.columns().iter().zip(schema.fields());
    let columns =
        columns.map(|(column, field)| convert_for_file(column, field.data_type())).collect::<Result<_, _>>()?;
    let mut stream = StreamWriter::try_new(Vec::new(), &schema)?;
    stream.write(&RecordBatch::try_new(schema.into(), columns)?)?;
    Ok(GivenRows::Arrow(BASE64_STANDARD.encode(stream.into_inner()?)))
}
