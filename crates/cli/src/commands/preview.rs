//! `preview`.

use anyhow::Result;
use baton_client::Past;
use baton_protocol::Version;

use super::table::{self, Form, Table};
use crate::{
    args::RunArgs,
    show::{self, Format},
};

/// A table on a terminal has no more rows, unless `--limit` says so.
const TEXT_ROWS: u64 = 100;
/// The only sink of the scratch run that has the rows.
const SINK: &str = "sinks/query 1";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// A step; or a carried table, a state table or an input, as that iteration read it
    step: String,
    /// A saved version, or the one in which the run has failed [default: the newest that is saved]
    #[arg(long, value_name = "VERSION")]
    at: Option<Version>,
    /// Only the rows of which this SQL condition is true
    #[arg(long = "where", value_name = "SQL", allow_hyphen_values = true)]
    condition: Option<String>,
    /// Only the first rows, in the order of their columns [default: 100, or with --json or --format all]
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Read this input as it is now, and not as the run fixed it; may be repeated
    #[arg(long, value_name = "INPUT")]
    refresh: Vec<String>,
    /// Write the rows as `baton table` does
    #[arg(long, value_enum, conflicts_with = "json")]
    format: Option<Form>,
}

pub async fn preview(args: Args, format: Format) -> Result<()> {
    let (client, past) = (args.run.cluster.client()?, Past { version: args.at, refresh: &args.refresh });
    let limit = args.limit.or((format == Format::Text && args.format.is_none()).then_some(TEXT_ROWS));
    let preview = client.preview((&args.run.id, &args.step), past, args.condition.as_deref(), limit).await?;
    let rows = Table::of_version(&client, &preview.scratch, SINK, preview.version);
    match (args.format, format) {
        (Some(form), _) => table::write(&rows, form, false).await,
        (None, Format::Json) => {
            let print = |(): &mut (), _, rows: &_| {
                Ok(baton_api::row_objects(rows).map(|rows| rows.iter().for_each(show::print_json))?)
            };
            rows.read(|_, _| Ok(()), print).await
        }
        (None, Format::Text) => {
            let rows = rows.collect().await?;
            let is_cut = args.limit.is_none() && rows.num_rows() as u64 == TEXT_ROWS;
            let count = show::count(rows.num_rows(), "row");
            let count = if is_cut { format!("the first {count}; --limit gives more") } else { count };
            show::print(
                show::Lines::from(format!("{} in version {} ({count})", args.step, preview.version))
                    .and(show::rows(&rows)?),
            );
            Ok(())
        }
    }
}
