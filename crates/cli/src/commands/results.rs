//! `results`.

use std::{
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::Result;
use baton_client::{Download, Output, Until};
use baton_protocol::view::RunStatus;
use serde_json::json;

use super::fail_if_cut_short;
use crate::{
    args::RunArgs,
    show::{self, Format, Progress},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// Where to write sinks/ and state/. On a folder that has a part of this run, it carries on
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Go on until the run ends
    #[arg(long)]
    follow: bool,
}

pub async fn results(args: Args, format: Format) -> Result<()> {
    let began = Instant::now();
    let (client, id) = (args.run.cluster.client()?, &args.run.id);
    let output = Output::open(&args.out, id)?;
    let (until, mut progress) =
        if args.follow { (Until::End, Progress::new()) } else { (Until::Saved, Progress::quiet()) };
    let download = client.download(id, output, until, move |event| progress.show(event)).await?;
    let outcome = Outcome::of(download, began).await?;
    match outcome.report(&args.out, format) {
        // Only what has been released was asked for, and all of that is written.
        Err(cut_short) if !args.follow => show::note(cut_short),
        reported => reported?,
    }
    Ok(())
}

/// What has been written, and how the run stood.
pub struct Outcome {
    pub status: RunStatus,
    /// The sinks' new rows.
    pub rows: u64,
    /// Until the last file was in place; for `run`, from just before the submission.
    pub seconds: f64,
}

impl Outcome {
    pub async fn of(download: Download, began: Instant) -> Result<Self> {
        let (status, rows) = download.written().await?;
        Ok(Self { status, rows, seconds: began.elapsed().as_secs_f64() })
    }

    /// Tells the user, and fails if the run did.
    pub fn report(&self, out: &Path, format: Format) -> Result<()> {
        let Self { status, rows, seconds } = self;
        let mut summary = json!(status);
        summary["rows"] = json!(rows);
        summary["seconds"] = json!(seconds);
        let (name, phase, version) = (&status.name, status.phase.name(), status.saved_version);
        let (rows, out) = (show::count(*rows, "row"), out.display());
        let text = format!("{name}: {phase} at version {version}; wrote {rows} to {out} in {seconds:.2} s");
        format.answer(summary, text);
        fail_if_cut_short(status)
    }
}
