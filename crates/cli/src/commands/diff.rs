//! `diff`.

use anyhow::{Result, ensure};
use arrow::array::RecordBatch;
use baton_api::diff::Difference;

use super::table::Table;
use crate::{
    args::{RunArgs, parse_id},
    show::{self, Format, Lines},
};

/// A table on a terminal has no more rows.
const TEXT_ROWS: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    first: RunArgs,
    /// The run that the first is compared with
    #[arg(value_name = "OTHER", value_parser = parse_id)]
    second: String,
    /// The sink whose newest saved versions are compared
    sink: String,
    /// The column that tells the rows apart; may be repeated
    #[arg(long, required = true, value_name = "COLUMN")]
    key: Vec<String>,
}

pub async fn diff(args: Args, format: Format) -> Result<()> {
    let (client, table) = (args.first.cluster.client()?, format!("sinks/{}", args.sink));
    let newest = async |id: &str| {
        let status = client.newest(id).await?.status;
        ensure!(status.saved_version > 0, "run {id} has no saved version ({})", show::status_line(&status));
        let rows = Table::of_version(&client, id, &table, status.saved_version).collect().await?;
        Ok((format!("version {} of {id}", status.saved_version), rows))
    };
    let ((first, before), (second, after)) = tokio::try_join!(newest(&args.first.id), newest(&args.second))?;
    let differences =
        baton_api::diff::diff([(&first, &before), (&second, &after)], &args.key).map_err(anyhow::Error::msg)?;
    let names =
        |rows: &RecordBatch| Vec::from_iter(rows.schema_ref().fields().iter().map(|field| field.name().clone()));
    let (common, mut others): (Vec<_>, Vec<_>) = names(&before).into_iter().partition(|it| names(&after).contains(it));
    others.extend(names(&after).into_iter().filter(|it| !common.contains(it)));
    if !others.is_empty() {
        show::note(format_args!("not compared, as only one run has them: {}", others.join(", ")));
    }
    if format == Format::Json {
        return Ok(differences.iter().try_for_each(|it| serde_json::to_string(it).map(show::print_json))?);
    }
    let tally = |change| format!("{} {change}", differences.iter().filter(|it| it.change == change).count());
    let mut text =
        Lines::from(format!("From {first} to {second}: {}", ["entered", "left", "changed"].map(tally).join(", ")));
    if !differences.is_empty() {
        let heading = Vec::from_iter(["change"].into_iter().chain(common.iter().map(String::as_str)));
        let rows = differences.iter().take(TEXT_ROWS).map(|difference| row(difference, &common));
        text = text.and("").and(show::table(&heading, rows.collect::<Result<_>>()?));
    }
    show::print(text);
    if differences.len() > TEXT_ROWS {
        show::note(format_args!("these are the first {TEXT_ROWS}; --json gives all"));
    }
    Ok(())
}

fn row(Difference { change, before, after, .. }: &Difference, columns: &[String]) -> Result<Vec<String>> {
    let sides = before.iter().chain(after).map(|row| show::cells_of(row, columns)).collect::<Result<Vec<_>>>()?;
    let cell = |column: usize| {
        let mut values = Vec::from_iter(sides.iter().map(|side| side[column].as_str()));
        values.dedup();
        values.join(" -> ")
    };
    Ok([change.clone()].into_iter().chain((0..columns.len()).map(cell)).collect())
}
