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
    #[arg(long, value_name = "N", default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(..=1_000_000_000_000))]
    claims: u64,
    /// The same seed gives the same rows
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Write the claims again as streams: days/D/ and offices/K/D/
    #[arg(long)]
    streams: bool,
    /// Write only the Kth of every N files, so that N machines can share the work
    #[arg(long, value_name = "K/N", default_value = "1/1", value_parser = parse_slice)]
    slice: (usize, usize),
}

fn parse_slice(text: &str) -> Result<(usize, usize), &'static str> {
    let numbers = text.split_once('/').and_then(|(slice, slices)| Some((slice.parse().ok()?, slices.parse().ok()?)));
    numbers.filter(|&(slice, slices)| (1..=slices).contains(&slice)).ok_or("write it like 2/8, from 1/8 to 8/8")
}

pub fn generate(args: Args, format: Format) -> Result<()> {
    let Args { dir, claims, seed, streams, slice: (slice, slices) } = args;
    let summary = baton_datagen::write_slice(&dir, &Spec { claims, seed, streams }, slice - 1, slices)?;
    let text = format!("{}: {summary}", dir.display());
    format.answer(json!({ "data": dir.to_string_lossy(), "claims": claims, "seed": seed, "streams": streams }), text);
    Ok(())
}
