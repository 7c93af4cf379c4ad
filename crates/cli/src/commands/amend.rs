//! `amend`.

use anyhow::{Result, anyhow};
use baton_client::Error;
use baton_protocol::{experiments::Amend, view::Refusal};

use super::control::OrderArgs;
use crate::{
    args::{self, parse_id},
    config,
    show::Format,
    state_file::StateFile,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    order: OrderArgs,
    /// A state table, and a CSV or Parquet file with all its new rows
    #[arg(long, value_name = "TABLE=FILE", value_parser = StateFile::parse)]
    state: StateFile,
    /// Name the amendment. The same id again amends nothing
    #[arg(long = "id", value_name = "ID", value_parser = parse_id)]
    name: Option<String>,
}

pub async fn amend(Args { order: OrderArgs { run, uid }, state, name }: Args, format: Format) -> Result<()> {
    let id = name.unwrap_or_else(|| args::new_id("amendment"));
    let amend = Amend { id, rows: state.read()?, table: state.table, by: config::get().owner() };
    let amended = run.cluster.client()?.amend(&run.id, uid.as_deref(), &amend).await.map_err(|error| match error {
        Error::Refused(Refusal::Unavailable(_)) | Error::Unreachable(_) => anyhow!(
            "{error}; the run may or may not have been amended; try again with `--id {}`, which amends it only once",
            amend.id
        ),
        error => error.into(),
    })?;
    format.answer(amended, format_args!("{}: {} has these rows in version {}", run.id, amend.table, amended.version));
    Ok(())
}
