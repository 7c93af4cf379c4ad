//! Fetching and writing, side by side.

use baton_protocol::view::{Page, RunStatus};
use tokio::{sync::mpsc, task::JoinHandle};

use crate::{Client, Error, Event, Output, Until};

/// The most pages that wait for the disk. Those that have piled up go into one file.
const QUEUED_PAGES: usize = 8;

/// All of a run's output has arrived, and the last of it is being written.
pub struct Download {
    status: RunStatus,
    writer: JoinHandle<Result<u64, Error>>,
}

impl Client {
    /// Fetches what `output` lacks of a run, and shows each event to `watch`.
    pub async fn download(
        &self,
        id: &str,
        output: Output,
        until: Until,
        mut watch: impl FnMut(&Event),
    ) -> Result<Download, Error> {
        let mut versions = self.versions(id, output.next_version(), true, until);
        let (pages, queue) = mpsc::channel(QUEUED_PAGES);
        let writer = tokio::task::spawn_blocking(move || write(output, queue));
        let mut status = None;
        let fetched = loop {
            let event = tokio::select! {
                biased;
                () = pages.closed() => break Ok(()),
                event = versions.next() => event,
            };
            let Ok(Some(event)) = event else { break event.map(drop) };
            watch(&event);
            if let Event::Page(page) = event {
                status = Some(page.status.clone());
                // If the writer has failed, the next turn notices.
                let _ = pages.send(*page).await;
            }
        };
        drop(pages);
        match (fetched, status) {
            (Ok(()), Some(status)) => Ok(Download { status, writer }),
            (fetched, _) => {
                join(writer).await?;
                Err(fetched.expect_err("a reader gives a page before it ends"))
            }
        }
    }
}

impl Download {
    /// Waits until every file is in place, and gives the run's last status and how many rows of sinks were new.
    pub async fn written(self) -> Result<(RunStatus, u64), Error> {
        Ok((self.status, join(self.writer).await?))
    }
}

async fn join(writer: JoinHandle<Result<u64, Error>>) -> Result<u64, Error> {
    writer.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

fn write(mut output: Output, mut queue: mpsc::Receiver<Page>) -> Result<u64, Error> {
    let mut pages = Vec::new();
    let mut rows = 0;
    while queue.blocking_recv_many(&mut pages, QUEUED_PAGES) > 0 {
        rows += output.write(&pages)?;
        pages.clear();
    }
    output.finish()?;
    Ok(rows)
}
