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
    let until = if args.follow { Until::End } else { Until::Saved };
    let fetch = async |output| {
        let mut progress = if args.follow { Progress::new() } else { Progress::quiet() };
        Outcome::of(client.download(id, output, until, move |event| progress.show(event)).await?, began).await
    };
    let outcome = carry_on(&client, id, Output::open(&args.out, id)?, until, fetch).await?;
    match outcome.report(&args.out, format) {
        // Only what has been released was asked for, and all of that is written.
        Err(cut_short) if !args.follow => show::note(cut_short),
        reported => reported?,
    }
    Ok(())
}

/// Has `fetch` write to the `output`. Another cluster than the folder's may do that only after the same rows.
pub async fn carry_on(
    client: &Client,
    id: &str,
    output: Output,
    until: Until,
    fetch: impl AsyncFn(Output) -> Result<Outcome>,
) -> Result<Outcome> {
    let out = output.path().to_owned();
    let outcome = fetch(output).await;
    if outcome.is_err()
        && let Ok(mut output) = Output::open(&out, id)
        && client.is_foreign(&mut output)
        && let Ok(status) = client.status(id).await
        && output.is_of(&status.uid)
    {
        catch_up(client, status, &output, until).await?;
        require_same_rows(client, id, &output).await?;
        output.accept_cluster()?;
        return fetch(output).await;
    }
    outcome
}

/// A restored run begins at its backup's version, and cannot be compared with the folder before it has come as far.
async fn catch_up(client: &Client, status: RunStatus, output: &Output, until: Until) -> Result<()> {
    let last = output.last_versions().map(|(_, last)| last).max().unwrap_or(0);
    let is_behind = |status: &RunStatus| status.saved_version < last && !status.phase.has_ended();
    if is_behind(&status) {
        let problem = format!("{} has version {last}, which this cluster has yet to save", output.path().display());
        ensure!(until == Until::End, "{problem}; wait with --follow, or choose another --out");
        show::note(format!("waiting: {problem}"));
        client.watch_while(status, is_behind, |_| ()).await?;
    }
    Ok(())
}

/// A restored or copied run may have other rows than its original had. So all that it has is fetched, and compared with the folder.
async fn require_same_rows(client: &Client, id: &str, output: &Output) -> Result<()> {
    let (out, fresh) = (output.path(), tempfile::tempdir_in(output.spare_folder())?);
    let (status, _) =
        client.download(id, Output::open(fresh.path(), id)?, Until::Saved, |_| ()).await?.written().await?;
    // Nothing speaks against a folder that names no cluster, so it may have versions that `retain` has removed.
    let first = if output.names_its_cluster() { 0 } else { status.oldest_version };
    for (table, last) in output.last_versions() {
        let (theirs, own) = (out.join(&table), fresh.path().join(&table));
        ensure!(
            last <= status.saved_version
                && own.exists()
                && digest::of_table(&theirs, first..=last)? == digest::of_table(&own, first..=last)?,
            "{} holds {table} up to version {last}, and this cluster does not have the same rows, or no longer retains them; choose another --out",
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
