//! `results`.

use std::{
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Result, ensure};
use baton_client::{Client, Download, Output, Until};
use baton_protocol::view::RunStatus;
use serde_json::json;

use super::{digest, fail_if_cut_short};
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
    let fetch = async |output| {
        let (until, mut progress) =
            if args.follow { (Until::End, Progress::new()) } else { (Until::Saved, Progress::quiet()) };
        Outcome::of(client.download(id, output, until, move |event| progress.show(event)).await?, began).await
    };
    let mut outcome = fetch(Output::open(&args.out, id)?).await;
    if outcome.is_err()
        && let Ok(mut output) = Output::open(&args.out, id)
        && client.is_foreign(&mut output)
    {
        require_same_rows(&client, id, &args.out, &output).await?;
        output.forget_cluster();
        outcome = fetch(output).await;
    }
    let outcome = outcome?;
    match outcome.report(&args.out, format) {
        // Only what has been released was asked for, and all of that is written.
        Err(cut_short) if !args.follow => show::note(cut_short),
        reported => reported?,
    }
    Ok(())
}

/// A restored run may have other rows than its original had. So all that it has is fetched, and compared with the folder.
async fn require_same_rows(client: &Client, id: &str, out: &Path, output: &Output) -> Result<()> {
    let fresh = tempfile::tempdir()?;
    let (status, _) =
        client.download(id, Output::open(fresh.path(), id)?, Until::Saved, |_| ()).await?.written().await?;
    for (table, last) in output.last_versions() {
        let (theirs, own) = (out.join(&table), fresh.path().join(&table));
        ensure!(
            last <= status.saved_version
                && own.exists()
                && digest::of_table(&theirs, last)? == digest::of_table(&own, last)?,
            "{} holds {table} up to version {last} from another cluster, and this one does not have the same rows; choose another --out",
            out.display()
        );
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
