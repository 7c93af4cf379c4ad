//! `delete`.

use std::{cell::Cell, future::ready, pin::pin};

use anyhow::{Result, ensure};
use baton_client::{Client, Error};
use baton_protocol::{
    listing::RunQuery,
    view::{Refusal, RunStatus},
};
use futures::TryStreamExt;
use serde_json::json;

use crate::{
    args::{ClusterArgs, parse_id, parse_seconds},
    show::{self, Format},
};

const DELETED_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    /// The run's id
    #[arg(value_name = "RUN", value_parser = parse_id, required_unless_present = "ended_before")]
    id: Option<String>,
    /// Only if the run has this `uid`, as `baton status --json` shows it, and is not a later one with the same id
    #[arg(long)]
    uid: Option<String>,
    /// Every run of yours that ended longer ago than this, such as 90d or 12h. An admin deletes everyone's. One whose end has no date stays
    #[arg(long, value_name = "AGE", value_parser = parse_seconds, conflicts_with_all = ["id", "uid"])]
    ended_before: Option<u64>,
    /// Only list the runs that --ended-before would delete
    #[arg(long, conflicts_with = "id")]
    dry_run: bool,
    /// Delete it even if some released versions have not reached their database; they then never will
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn delete(args: Args, format: Format) -> Result<()> {
    let client = args.cluster.client()?;
    let Some(id) = &args.id else { return delete_old(&client, &args, format).await };
    client.delete(id, args.uid.as_deref(), args.force).await?;
    report(id, true, format);
    Ok(())
}

/// One that is refused keeps no other.
async fn delete_old(client: &Client, args: &Args, format: Format) -> Result<()> {
    let (caller, age_s) = (client.whoami().await?, args.ended_before.expect("it is required without a run"));
    // One fast clock must not make runs old.
    let moment_ms = caller.now_ms.min(baton_security::now_ms()).saturating_sub(age_s.saturating_mul(1000));
    let owner = caller.name.filter(|_| !caller.admin);
    let (query, undated) =
        (RunQuery { after: Some(format!("{moment_ms}:")), owner, ..RunQuery::default() }, Cell::new(0u64));
    let runs = client.runs(query).try_filter(|run| {
        undated.set(undated.get() + u64::from(run.phase.has_ended() && run.ended_at_ms.is_none()));
        ready(RunQuery { ended_before_ms: Some(moment_ms), ..RunQuery::default() }.wants(run))
    });
    let delete = async |run: RunStatus| {
        Ok((if args.dry_run { Ok(()) } else { client.delete(&run.id, Some(&run.uid), args.force).await }, run.id))
    };
    let (mut outcomes, mut deleted, mut kept) = (pin!(runs.map_ok(delete).try_buffered(DELETED_AT_ONCE)), 0u64, 0u64);
    while let Some((outcome, id)) = outcomes.try_next().await? {
        match outcome {
            Ok(()) => {
                report(&id, !args.dry_run, format);
                deleted += 1;
            }
            Err(Error::Refused(Refusal::NotFound(_))) => {}
            Err(error) if error.is_outage() => return Err(error.into()),
            Err(error) => {
                show::note(format_args!("{error}"));
                kept += 1;
            }
        }
    }
    show::note(format_args!("{} {}", show::count(deleted, "run"), verdict(!args.dry_run)));
    if undated.get() > 0 {
        let runs = show::count(undated.get(), "run");
        show::note(format_args!("{runs} ended under a release that noted no date, and can only be deleted by id"));
    }
    ensure!(kept == 0, "{} could not be deleted", show::count(kept, "run"));
    Ok(())
}

fn report(id: &str, is_deleted: bool, format: Format) {
    format.answer(json!({ "id": id, "deleted": is_deleted }), format_args!("{id}: {}", verdict(is_deleted)));
}

fn verdict(is_deleted: bool) -> &'static str {
    if is_deleted { "deleted" } else { "would be deleted" }
}
