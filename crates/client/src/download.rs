//! Fetching and writing, side by side.

use std::time::Duration;

use baton_protocol::{
    checkpoint::SinkBatch,
    provenance::Provenance,
    view::{Page, Refusal, RunStatus},
};
use futures::StreamExt;
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot},
    task::{JoinError, JoinHandle, spawn_blocking},
    time::{Instant, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{Client, Error, Event, Output, SinkRows, Until, output::Fetched};

/// The most pages that wait for the disk.
const QUEUED_PAGES: usize = 16;

/// Each file costs an fsync, so a table gets one no more often than this, unless the pages stand for this many bytes.
/// The last rows of a run never wait.
const FILE_EVERY: Duration = Duration::from_millis(100);
const FILE_BYTES: u64 = 64 << 20;

/// All of a run's output has arrived, and the last of it is being written.
pub struct Download {
    /// The run, as of its last page.
    pub status: RunStatus,
    writer: JoinHandle<Result<u64, Error>>,
}

impl Client {
    /// Whether `output` may have been written from another cluster than the one that has answered so far.
    pub fn is_foreign(&self, output: &mut Output) -> bool {
        output.cluster = self.transport.cluster();
        output.may_be_from_another_cluster()
    }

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
        let (sender, provenance) = oneshot::channel();
        let mut writer = tokio::spawn(write(self.clone(), until, output, queue, provenance));
        let ask = |sender| AbortOnDropHandle::new(tokio::spawn(ask_provenance(self.clone(), id.into(), until, sender)));
        let (mut status, mut needs_workers, mut sender, mut has_catalog) = (None, false, Some(sender), false);
        // A short run's first page is also its last.
        let mut asking = sender.take_if(|_| until == Until::End).map(ask);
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
                needs_workers |= batches(&page).any(|batch| batch.file().is_some());
                has_catalog |= !page.status.unconfirmed;
                asking = asking.or(sender.take_if(|_| has_catalog).map(ask));
                // If the writer has failed, the next turn notices.
                let _ = pages.send(*page).await;
            }
        };
        // The writer waits for both, also if no page has come.
        drop((pages, sender));
        let fetched = match (fetched, asking.filter(|_| has_catalog)) {
            (Ok(()), Some(asking)) => join(asking).await,
            (fetched, _) => fetched,
        };
        if needs_workers {
            // The writer fetches the rows of large sinks itself, and the caller may be about to stop the workers.
            writer = tokio::spawn(std::future::ready(join(writer).await));
        }
        match (fetched, status) {
            (Ok(()), Some(status)) => Ok(Download { status, writer }),
            (fetched, _) => {
                join(writer).await?;
                Err(match fetched.expect_err("a reader gives a page before it ends") {
                    Error::Refused(Refusal::Invalid(loss)) => Error::Output(format!("{loss}; go on in another --out")),
                    error => error,
                })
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

/// It is asked for beside the pages, so that no row waits for it.
async fn ask_provenance(
    client: Client,
    id: String,
    until: Until,
    mut writer: oneshot::Sender<Provenance>,
) -> Result<(), Error> {
    tokio::select! {
        provenance = client.provenance(&id, until) => provenance.map(|it| drop(writer.send(it))),
        () = writer.closed() => Ok(()),
    }
}

async fn join<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

async fn write(
    client: Client,
    until: Until,
    mut output: Output,
    mut queue: mpsc::Receiver<Page>,
    mut provenance: oneshot::Receiver<Provenance>,
) -> Result<u64, Error> {
    let mut rows = 0;
    let mut due = Instant::now();
    while let Some(pages) = gather(&mut queue, due).await {
        if pages.iter().any(|page| !page.versions.is_empty()) {
            due = Instant::now() + FILE_EVERY;
        }
        output.cluster = client.transport.cluster();
        let (client, runtime, provenance) = (client.clone(), Handle::current(), provenance.try_recv().ok());
        let write = move || {
            let fetch = |sink, batches: &[(&Page, &SinkBatch)]| {
                fetched(&runtime, client.sink_rows(sink, batches.iter().copied(), until))
            };
            let rows = output.write(&pages, &fetch)?;
            provenance.iter().try_for_each(|it| output.keep(it)).map(|()| (output, rows))
        };
        let written;
        (output, written) = join(spawn_blocking(write)).await?;
        rows += written;
    }
    let provenance = if provenance.is_terminated() { None } else { provenance.await.ok() };
    join(spawn_blocking(move || provenance.iter().try_for_each(|it| output.keep(it)).and_then(|()| output.finish())))
        .await?;
    Ok(rows)
}

/// The rows, for a thread that may block. They end early if the runtime is shut down.
fn fetched(runtime: &Handle, mut rows: SinkRows) -> Fetched {
    let (sender, mut receiver) = mpsc::channel(1);
    let forward = AbortOnDropHandle::new(runtime.spawn(async move {
        while let Some(next) = rows.next().await
            && sender.send(next).await.is_ok()
        {}
    }));
    Box::new(std::iter::from_fn(move || {
        let _ends_with_the_iterator = &forward;
        receiver.blocking_recv()
    }))
}

fn batches(page: &Page) -> impl Iterator<Item = &SinkBatch> {
    page.versions.iter().flat_map(|saved| saved.sinks.iter().flatten())
}

/// The size of a page's rows, wherever they are.
fn page_bytes(page: &Page) -> u64 {
    let state = page.versions.iter().flat_map(|saved| &saved.state).map(|table| table.arrow.len() as u64);
    state.chain(batches(page).map(SinkBatch::stored_bytes)).sum()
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
