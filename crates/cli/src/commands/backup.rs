//! `backup`, `restore` and `allow-delivery`.

use anyhow::{Result, ensure};
use baton_backup::{Outcome, Place};
use indicatif::HumanBytes;
use serde_json::json;

use crate::{
    args::ClusterArgs,
    node::keep_files_private,
    show::{self, Format},
};

#[derive(clap::Args)]
pub struct BackupArgs {
    /// A folder on this machine, or s3://bucket/prefix. What earlier backups have put there is read back, and copied again only if it is damaged
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// If every run was backed up, remove the backups that are older than the newest N complete ones [default: remove none]
    #[arg(long, value_name = "N")]
    keep: Option<std::num::NonZero<usize>>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(clap::Args)]
#[command(after_help = "The cluster must be new: start it first, on empty folders, with `baton up` or `baton worker`.")]
pub struct RestoreArgs {
    /// What was given to `baton backup --to`
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// The number that `baton backup` printed [default: the newest]
    #[arg(long, value_name = "N")]
    backup: Option<u64>,
    /// The runs of an older backup that a newer one, made by an earlier release, has left out. Any others that it lacks count as deleted
    #[arg(long, value_name = "RUN", num_args = 1..)]
    add: Vec<String>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn backup(args: BackupArgs, format: Format) -> Result<()> {
    keep_files_private();
    let outcome = baton_backup::back_up(&args.cluster.client()?, &Place::create(&args.to)?, args.keep).await?;
    if !outcome.removed_backups.is_empty() {
        show::note(format_args!("{} removed", show::count(outcome.removed_backups.len(), "older backup")));
    }
    for (number, reason) in &outcome.doubtful_backups {
        show::note(format_args!("backup {number} stays: {reason}"));
    }
    report(outcome, "backed up", format)
}

pub async fn restore(args: RestoreArgs, format: Format) -> Result<()> {
    let outcome =
        baton_backup::restore(&args.cluster.client()?, &Place::open(&args.from)?, args.backup, &args.add).await?;
    for id in &outcome.deleted_runs {
        show::note(format_args!("{id} has been deleted since this backup, and stays so"));
    }
    show::note("this cluster delivers to no database until `baton allow-delivery`; stop the original before that");
    report(outcome, "restored", format)
}

pub async fn allow_delivery(cluster: ClusterArgs, format: Format) -> Result<()> {
    cluster.client()?.allow_delivery().await?;
    format.answer(json!({ "may_deliver": true }), "this cluster now delivers to its databases");
    Ok(())
}

fn report(outcome: Outcome, done: &str, format: Format) -> Result<()> {
    let Outcome { backup, runs, copied_bytes, failures, .. } = &outcome;
    let (runs, copied) = (show::count(*runs, "run"), HumanBytes(*copied_bytes));
    format.answer(&outcome, format_args!("backup {backup}: {runs} {done}, {copied} copied"));
    failures.iter().for_each(|(id, reason)| show::note(format_args!("{id}: {reason}")));
    ensure!(failures.is_empty(), "{} could not be {done}", show::count(failures.len(), "run"));
    Ok(())
}
