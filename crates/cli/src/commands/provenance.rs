//! `show`.

use anyhow::{Result, ensure};
use baton_client::{Client, Until};
use baton_protocol::provenance::{FixedFile, FixedInput, Parent, Provenance, ShownAmendment};

use crate::{
    args::RunArgs,
    show::{self, Format, Lines},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// List every file of its inputs instead, one a line
    #[arg(long)]
    files: bool,
}

pub async fn show(args: Args, format: Format) -> Result<()> {
    let (client, id) = (args.run.cluster.client()?, &args.run.id);
    if args.files {
        return list_files(&client, id, format).await;
    }
    let provenance = client.provenance(id, Until::Saved).await?;
    format.answer(&provenance, describe(&provenance));
    Ok(())
}

async fn list_files(client: &Client, id: &str, format: Format) -> Result<()> {
    let (mut offset, mut uid) = (0, None);
    loop {
        let list = client.input_files(id, offset).await?;
        ensure!(*uid.get_or_insert(list.uid.clone()) == list.uid, "run {id} was deleted, and another has its id");
        for file @ FixedFile { input, path, bytes, digest, pruned, .. } in &list.files {
            let note = if *pruned { "  (pruned)" } else { "" };
            format.answer(file, format_args!("{digest} {bytes:>13}  {input}  {path}{note}"));
        }
        offset += list.files.len();
        if offset >= list.total {
            return Ok(());
        }
    }
}

fn describe(provenance: &Provenance) -> Lines {
    let Provenance { id, owner, submitted_at_ms, workflow, params, data, inputs, amendments, .. } = provenance;
    let mut text = Lines::from(format!("{id}, submitted by {owner} at {}", show::moment(*submitted_at_ms)));
    if let Some(Parent { run, version }) = &provenance.parent {
        let given =
            String::from_iter(provenance.given_state.iter().map(|table| format!(", with other rows for {table}")));
        text = text.and(format!("A fork of {run} at version {version}{given}"));
    }
    if !params.is_empty() {
        let values = params.iter().map(|(name, value)| format!("  {name} = {value}"));
        text = text.and("").and("Parameters:").and(Lines::from_iter(values));
    }
    if !inputs.is_empty() {
        let heading = ["INPUT", "PATH", "FILES", "BYTES", "ROWS", "DIGEST"];
        text = text.and("").and(format!("Inputs in {data}, as they were fixed (--files lists their files):"));
        text = text.and(show::table(&heading, inputs.iter().map(input_row).collect()));
    }
    if !amendments.is_empty() {
        let rows = amendments.iter().map(amendment_row).collect();
        text = text.and("").and("Amendments:").and(show::table(&["VERSION", "TABLE", "BY", "AT", "ID", ""], rows));
    }
    text.and("").and("Workflow:").and(Lines::from_iter(workflow.lines().map(|line| format!("  {line}"))))
}

fn amendment_row(ShownAmendment { id, version, table, by, at_ms, void, replaced }: &ShownAmendment) -> Vec<String> {
    let fate = [(*void, "void"), (*replaced, "replaced")].into_iter().find_map(|(is, word)| is.then_some(word));
    vec![
        version.to_string(),
        table.clone(),
        by.clone(),
        show::moment(*at_ms),
        id.clone(),
        fate.unwrap_or_default().into(),
    ]
}

fn input_row(FixedInput { name, path, version, file_count, bytes, rows, digest, .. }: &FixedInput) -> Vec<String> {
    let path = match version {
        Some(version) => format!("{path}, version {version}"),
        None if path.contains("{iteration}") => format!("{path}, first batch"),
        None => path.clone(),
    };
    vec![name.clone(), path, file_count.to_string(), bytes.to_string(), rows.to_string(), digest.clone()]
}
