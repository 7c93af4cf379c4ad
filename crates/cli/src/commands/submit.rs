//! `submit`.

use anyhow::Result;
use baton_client::{Client, Error};
use baton_protocol::view::{Refusal, RunStatus, Submit};

use crate::{
    args::{ClusterArgs, Source, WorkflowArgs, parse_count, parse_id},
    show::{self, Format},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    workflow: WorkflowArgs,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Name the run. Submitting the same id again starts no second run, and is an error with another workflow or data root
    #[arg(long, value_parser = parse_id)]
    id: Option<String>,
    /// Spread the run over this many workers [default: by the size of the input]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    workers: Option<usize>,
}

pub async fn submit(args: Args, format: Format) -> Result<()> {
    let source = args.workflow.load(format)?;
    let status = send(&args.cluster.client()?, &source, &source.submission(args.id, args.workers), format).await?;
    format.answer(&status, &status.id);
    Ok(())
}

/// Submits, and explains a failure.
pub async fn send(client: &Client, source: &Source, submission: &Submit, format: Format) -> Result<RunStatus> {
    client.submit(submission).await.map_err(|error| explain(error, source, &submission.id, format))
}

/// Why a request for a new run with this id has failed.
pub fn explain(error: Error, source: &Source, id: &str, format: Format) -> anyhow::Error {
    match error {
        Error::Refused(Refusal::Diagnostics(diagnostics)) => show::diagnostics(source, &diagnostics, format),
        Error::Refused(Refusal::Unavailable(_)) | Error::Unreachable(_) => anyhow::anyhow!(
            "{error}; the run may or may not have been accepted; try again with `--id {id}`, which starts no second one"
        ),
        error => error.into(),
    }
}
