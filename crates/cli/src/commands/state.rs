//! `state`.

use anyhow::{Result, bail};
use baton_client::{Event, Until};
use baton_protocol::view::SavedVersion;

use super::fail_if_cut_short;
use crate::{
    args::RunArgs,
    show::{self, Format, Progress},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// Show every version from 1, each as it is saved, until the run ends
    #[arg(long)]
    follow: bool,
}

pub async fn state(args: Args, format: Format) -> Result<()> {
    let (client, id) = (args.run.cluster.client()?, &args.run.id);
    if !args.follow {
        let page = client.newest(id).await?;
        let Some(newest) = page.versions.last() else {
            let hint = if page.status.phase.has_ended() { "" } else { "; --follow waits for one" };
            bail!("run {id} has no saved version ({}){hint}", show::status_line(&page.status));
        };
        return print(newest, format);
    }
    let mut versions = client.versions(id, 1, false, Until::End);
    let mut progress = Progress::quiet();
    let mut status = None;
    while let Some(event) = versions.next().await? {
        progress.show(&event);
        if let Event::Page(page) = event {
            page.versions.iter().try_for_each(|saved| print(saved, format))?;
            status = Some(page.status);
        }
    }
    status.iter().try_for_each(fail_if_cut_short)
}

fn print(saved: &SavedVersion, format: Format) -> Result<()> {
    if format == Format::Json {
        show::print_json(baton_api::state_json(saved)?);
        return Ok(());
    }
    let mut text = show::Lines::from(format!("version {}", saved.version));
    for table in &saved.state {
        let rows = baton_frontend::decode_table(&table.arrow)?;
        let title = format!("{} ({})", table.name, show::count(rows.num_rows(), "row"));
        text = text.and("").and(title).and(show::rows(&rows)?);
    }
    show::print(text.and(""));
    Ok(())
}
