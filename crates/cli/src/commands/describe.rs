//! `completions`, `schema`, `config` and `reasons`: what shells, editors and operators need to know of Baton.

use std::collections::BTreeMap;

use anyhow::Result;
use baton_protocol::reasons::{Entry, MANUAL};
use clap_complete::Shell;

use crate::{
    config,
    show::{self, Format},
};

#[derive(clap::Args)]
pub struct CompletionsArgs {
    /// For bash, put `source <(baton completions bash)` in ~/.bashrc
    shell: Shell,
}

pub fn completions(args: CompletionsArgs, mut command: clap::Command) -> Result<()> {
    // Straight to stdout, it would panic on a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command, "baton", &mut script);
    show::print(show::Lines::of_own(String::from_utf8(script)?.trim_end()));
    Ok(())
}

pub fn schema(format: Format) -> Result<()> {
    let text = include_str!("../../../../docs/workflow.schema.json");
    format.answer(serde_json::from_str::<serde_json::Value>(text)?, show::Lines::of_own(text.trim_end()));
    Ok(())
}

/// The text of docs/configuration.md.
pub fn config(cli: &clap::Command, format: Format) -> Result<()> {
    let mut tables = BTreeMap::<String, String>::new();
    for (name, option) in config::variables(cli) {
        let words = Vec::from_iter(option.get_possible_values().into_iter().filter(|word| !word.is_hide_set()));
        let value = match option.get_value_names() {
            Some([placeholder, ..]) if words.is_empty() => placeholder.to_string(),
            _ => Vec::from_iter(words.iter().map(|word| format!("`{}`", word.get_name()))).join(", "),
        };
        let default = String::from_iter(option.get_default_values().iter().map(|it| format!("`{}`", it.display())));
        let flag = option.get_long().filter(|_| option.get_help_heading().is_none());
        let flag = flag.map(|long| format!("`--{long}`: ")).unwrap_or_default();
        let help = option.get_help().map(ToString::to_string).unwrap_or_default();
        let table = tables.entry(option.get_help_heading().unwrap_or("In place of an option").into()).or_default();
        *table += &format!("\n| `{name}` | {value} | {default} | {flag}{help}. |");
    }
    let head = "| variable | value | default | meaning |\n| --- | --- | --- | --- |";
    let tables = String::from_iter(tables.iter().map(|(heading, rows)| format!("\n## {heading}\n\n{head}{rows}\n")));
    let page = format!("{}{}", include_str!("configuration.md"), tables.trim_end());
    format.answer(&page, show::Lines::of_own(&page));
    Ok(())
}

/// The text of docs/reasons.md.
pub fn reasons(format: Format) -> Result<()> {
    let mut page = include_str!("reasons.md").trim_end().to_owned();
    for Entry { code, wording, advice } in MANUAL {
        page += &format!("\n| `{code}` | {wording} | {advice} |");
    }
    format.answer(&page, show::Lines::of_own(&page));
    Ok(())
}
