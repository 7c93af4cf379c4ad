//! `why`.

use anyhow::{Result, bail, ensure};
use baton_client::Past;
use baton_protocol::{Version, review::Why};

use crate::{
    args::RunArgs,
    show::{self, Format},
};

/// So many of the newest versions are searched, unless others are named.
const SEARCHED_VERSIONS: Version = 1000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// The sink that the row is in
    sink: String,
    /// COLUMN=VALUE, once or more. A bare VALUE is for the sink's first `*_id` column, or else its first column
    #[arg(required = true, allow_negative_numbers = true)]
    key: Vec<String>,
    /// Show the state of this version [default: the newest in which the row appeared; with --not, the newest]
    #[arg(long, value_name = "VERSION", value_parser = clap::value_parser!(u64).range(1..))]
    at: Option<Version>,
    /// Search every version from this one on [default: the newest 1000, or those around --at]
    #[arg(long, value_name = "VERSION", value_parser = clap::value_parser!(u64).range(1..), conflicts_with_all = ["at", "not"])]
    from: Option<Version>,
    /// For a row that is not in the sink: show the step at which it dropped out
    #[arg(long)]
    not: bool,
    /// With --not, read this input as it is now, and not as the run fixed it; may be repeated
    #[arg(long, value_name = "INPUT", requires = "not")]
    refresh: Vec<String>,
}

pub async fn why(args: Args, format: Format) -> Result<()> {
    let (client, id) = (args.run.cluster.client()?, &args.run.id);
    if args.not {
        let why_not =
            client.why_not((id, &args.sink), Past { version: args.at, refresh: &args.refresh }, &args.key).await?;
        match format {
            Format::Text => show::print(show::why_not(&args.sink, &why_not)?),
            Format::Json => show::print_json(serde_json::to_string(&why_not)?),
        }
        return Ok(());
    }
    let (from, to) = match args.at {
        Some(at) if format == Format::Json => (at, at),
        at => {
            let status = client.status(id).await?;
            if let Some(loss) = at.and_then(|at| status.loss_of(at)) {
                bail!(loss);
            }
            let newest = status.saved_version;
            let to =
                at.map_or(newest, |at| newest.min(at.saturating_add(SEARCHED_VERSIONS / 2).max(SEARCHED_VERSIONS)));
            let from = args.from.unwrap_or(to.saturating_sub(SEARCHED_VERSIONS) + 1);
            // 1 stands for whichever is the oldest by then.
            (if from <= status.oldest_version { 1 } else { from }, to)
        }
    };
    let mut why = client.why(id, &args.sink, &args.key, from, to).await?;
    while why.next <= to.min(why.status.saved_version) {
        let Why { status, appearances, next, .. } = client.why(id, &args.sink, &args.key, why.next, to).await?;
        ensure!(status.uid == why.status.uid, "run {id} has been deleted");
        why.appearances.extend(appearances);
        why.next = next;
    }
    let searched = show::count(why.next - why.first, "saved version");
    let is_part = from > why.status.first_version() || (args.at.is_some() && to < why.status.saved_version);
    if is_part && args.from.is_none() && from < to {
        show::note(format_args!("only versions {} to {to} are searched; `--from 1` searches all", why.first));
    }
    let Some(shown) = why.appearances.iter().rfind(|it| args.at.is_none_or(|at| at == it.version)) else {
        let which = if is_part { " that were searched" } else { "" };
        let versions =
            args.at.map_or_else(|| format!("any of the {searched}{which}"), |version| format!("version {version}"));
        bail!("{} has no row with {} in {versions}; `--not` says where it dropped out", args.sink, show::key(&why.key));
    };
    match format {
        Format::Text => show::print(show::why(&args.sink, &why, shown)?),
        Format::Json => {
            for appearance in &why.appearances {
                show::print_json(serde_json::to_string(appearance)?);
            }
        }
    }
    Ok(())
}
