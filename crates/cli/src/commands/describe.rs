//! `completions` and `schema`: what shells and editors need to know of Baton.

use anyhow::Result;
use clap_complete::Shell;

use crate::show::{self, Format};

#[derive(clap::Args)]
pub struct CompletionsArgs {
    /// For bash, put `source <(baton completions bash)` in ~/.bashrc
    shell: Shell,
}

pub fn completions(args: CompletionsArgs, mut command: clap::Command) -> Result<()> {
    // Straight to stdout, it would panic on a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command, "baton", &mut script);
    show::print(String::from_utf8(script)?.trim_end());
    Ok(())
}

pub fn schema(format: Format) -> Result<()> {
    let text = include_str!("../../../../docs/workflow.schema.json");
    format.answer(serde_json::from_str::<serde_json::Value>(text)?, text.trim_end());
    Ok(())
}
