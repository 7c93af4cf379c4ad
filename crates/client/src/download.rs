//! Fetching and writing, side by side.

use std::time::Duration;

use baton_protocol::view::{Page, RunStatus};
use tokio::{
    sync::mpsc,
    task::{JoinHandle, spawn_blocking},
    time::{Instant, timeout_at},
};

use crate::{Client, Error, Event, Output, Until, read_ahead::page_bytes};

/// The most pages that wait for the disk.
const QUEUED_PAGES: usize = 16;

/// Each file costs an fsync, so a table gets one no more often than this, unless the pages have this many bytes.
/// The last rows of a run never wait.
const FILE_EVERY: Duration = Duration::from_millis(100);
const FILE_BYTES: usize = 32 << 20;

/// All of a run's output has arrived, and the last of it is being written.
pub struct Download {
    /// The run, as of its last page.
    pub status: RunStatus,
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
        let writer = tokio::spawn(write(output, queue));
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

async fn join<T>(task: JoinHandle<T>) -> T {
    task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

async fn write(mut output: Output, mut queue: mpsc::Receiver<Page>) -> Result<u64, Error> {
    let mut rows = 0;
    let mut due = Instant::now();
    while let Some(pages) = gather(&mut queue, due).await {
        if pages.iter().any(|page| !page.versions.is_empty()) {
            due = Instant::now() + FILE_EVERY;
        }
        let written;
        (output, written) = join(spawn_blocking(move || output.write(&pages).map(|rows| (output, rows)))).await?;
        rows += written;
    }
    join(spawn_blocking(|| output.finish())).await?;
    Ok(rows)
}

/// The pages for the next files: those that come until `due`, unless they are enough sooner, or the last.
async fn gather(queue: &mut mpsc::Receiver<Page>, due: Instant) -> Option<Vec<Page>> {
    let mut pages = vec![queue.recv().await?];
    let mut total = page_bytes(&pages[0]);
    while total < FILE_BYTES
        && let Ok(Some(page)) = timeout_at(due, queue.recv()).await
    {
        total += page_bytes(&page);
        pages.push(page);
    }
    Some(pages)
}
