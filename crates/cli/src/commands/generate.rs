//! `gen`.

use std::path::PathBuf;

use anyhow::Result;
use baton_datagen::Spec;
use serde_json::json;

use crate::show::Format;

#[derive(clap::Args)]
pub struct Args {
    /// The folder for claims/, policies/ and providers/
    dir: PathBuf,
    /// How many claims
    #[arg(long, value_name = "N", default_value_t = 1_000_000)]
    claims: u64,
    /// The same seed gives the same rows
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Write the claims again as streams: days/D/ and offices/K/D/
    #[arg(long)]
    streams: bool,
}

pub fn generate(args: Args, format: Format) -> Result<()> {
    let Args { dir, claims, seed, streams } = args;
    let summary = baton_datagen::write(&dir, &Spec { claims, seed, streams })?;
    let text = format!("{}: {summary}", dir.display());
    format.answer(json!({ "data": dir.to_string_lossy(), "claims": claims, "seed": seed, "streams": streams }), text);
    Ok(())
}
