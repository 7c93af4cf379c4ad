//! `why`.

use anyhow::{Result, bail, ensure};
use baton_protocol::{Version, review::Why};

use crate::{
    args::RunArgs,
    show::{self, Format},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// The sink that the row is in
    sink: String,
    /// COLUMN=VALUE, once or more. A bare VALUE is for the sink's first `*_id` column, or else its first column
    #[arg(required = true, allow_negative_numbers = true)]
    key: Vec<String>,
    /// Show the state of this version [default: the newest in which the row appeared]
    #[arg(long, value_name = "VERSION")]
    at: Option<Version>,
}

pub async fn why(args: Args, format: Format) -> Result<()> {
    let (client, id) = (args.run.cluster.client()?, &args.run.id);
    let mut why = client.why(id, &args.sink, &args.key, 1).await?;
    // This goes by the first answer: a run may save versions faster than they are searched.
    while why.next <= why.status.saved_version {
        let Why { status, appearances, next, .. } = client.why(id, &args.sink, &args.key, why.next).await?;
        ensure!(status.uid == why.status.uid, "run {id} has been deleted");
        why.appearances.extend(appearances);
        why.next = next;
    }
    let shown = why.appearances.iter().rev().find(|appearance| args.at.is_none_or(|at| at == appearance.version));
    let Some(shown) = shown else {
        let versions = match args.at {
            Some(version) => format!("version {version}"),
            None => format!("any of the {}", show::count(why.next - 1, "saved version")),
        };
        bail!("{} has no row with {} in {versions}", args.sink, show::key(&why.key));
    };
    match format {
        Format::Text => show::print(show::why(&args.sink, &why, shown)?),
        Format::Json => {
            for appearance in why.appearances.iter().filter(|one| args.at.is_none_or(|at| at == one.version)) {
                show::print_json(serde_json::to_string(appearance)?);
            }
        }
    }
    Ok(())
}
