//! Chooses a connection's sink writer. Whoever wrote its report last holds the lease, and renews it by writing
//! again. Being alive does not keep it: the report says what its writer cannot do, and a worker that can takes over.
//!
//! A writer may be held up by its own rows, as they fill a slow link. Any idle worker then does better, until it has the
//! job itself, and each takeover ends the transaction. So a worker that has twice been cut short like that holds back
//! while the writer has a transaction open.

use std::{sync::Arc, time::Duration};

use baton_catalog::{Catalog, Entry, Revision, Unavailable};
use baton_frontend::Worker;
use baton_protocol::{
    codec,
    delivery::{REPORTS, Report},
};
use tokio::time::{Instant, sleep, timeout};

use crate::{Connection, hindrances::is_hindered, sink_writer::SinkWriter};

/// A report that has stood still for this long is a dead sink writer's.
const LEASE: Duration = Duration::from_secs(3);
const HEARTBEAT: Duration = Duration::from_secs(1);
/// The least time between two reports.
const REPORT_GAP: Duration = Duration::from_millis(100);
/// Each member lengthens the pause between looks by this, so that the catalog's load does not grow with the fleet.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(100);
/// For how long a worker holds back. It doubles each time, so that a transaction of any length gets through in the end.
const FIRST_RESTRAINT: Duration = Duration::from_secs(30);

/// Has the worker stand by as the sink writer of each connection, and be that whenever no other is.
pub fn start(worker: &Worker, catalog: &Arc<dyn Catalog>, connections: Vec<Connection>) {
    for connection in connections {
        let serving = tokio::spawn(serve(worker.clone(), catalog.clone(), connection));
        // It ends only by a panic, which is a broken invariant.
        tokio::spawn(async { serving.await.unwrap_or_else(|_| std::process::abort()) });
    }
}

async fn serve(worker: Worker, catalog: Arc<dyn Catalog>, connection: Connection) {
    let (name, key) = (worker.name().to_owned(), format!("{REPORTS}{}", connection.name));
    let mut lease =
        Lease { worker, name, catalog, key, connection: Arc::new(connection), restraint: Restraint::default() };
    lease.worker.ready().await;
    loop {
        let _ = lease.campaign().await;
        sleep(REPORT_GAP + (PAUSE_PER_MEMBER * lease.worker.members() as u32).mul_f64(rand::random())).await;
    }
}

struct Lease {
    worker: Worker,
    name: String,
    catalog: Arc<dyn Catalog>,
    key: String,
    connection: Arc<Connection>,
    restraint: Restraint,
}

/// Keeps a worker from taking the lease from one that is alive and in mid-transaction.
#[derive(Default)]
struct Restraint {
    /// How many of its terms in a row have sent rows, and committed none.
    fruitless_terms: u32,
    until: Option<Instant>,
}

impl Restraint {
    fn note_term(&mut self, was_fruitless: bool) {
        self.fruitless_terms = if was_fruitless { self.fruitless_terms + 1 } else { 0 };
        let doublings = self.fruitless_terms.checked_sub(2);
        self.until = doublings.map(|doublings| Instant::now() + FIRST_RESTRAINT * 2u32.saturating_pow(doublings));
    }

    fn holds(&self) -> bool {
        self.until.is_some_and(|until| Instant::now() < until)
    }
}

impl Lease {
    /// Takes the lease if it is free, and then returns only on losing it.
    async fn campaign(&mut self) -> Result<(), Unavailable> {
        let mut entry = self.catalog.get(&self.key).await?;
        if let Some(first) = entry.as_ref().filter(|entry| !self.is_mine(entry)).map(|entry| entry.revision) {
            sleep(LEASE).await;
            entry = self.catalog.get(&self.key).await?;
            if let Some(tried) = entry.as_ref().filter(|entry| entry.revision != first).map(report) {
                let candidate = SinkWriter::new(self.worker.clone(), self.connection.clone(), Report::default());
                if (tried.is_writing && self.restraint.holds()) || !candidate.does_better_than(&tried).await {
                    return Ok(());
                }
                // The trial may have taken longer than the holder does from one report to the next.
                entry = self.catalog.get(&self.key).await?;
                if !entry
                    .as_ref()
                    .map(report)
                    .is_some_and(|now| now.sink_writer == tried.sink_writer && is_hindered(&now))
                {
                    return Ok(());
                }
            }
        }
        let found = entry.as_ref().map(report).unwrap_or_default();
        let mine =
            Report { sink_writer: self.name.clone(), life: self.worker.life(), unread: Default::default(), ..found };
        let sink_writer = SinkWriter::new(self.worker.clone(), self.connection.clone(), mine.clone());
        self.worker.sink_writers().add(&self.connection.name, &sink_writer);
        let expected = entry.map(|entry| entry.revision);
        let Some(revision) = self.catalog.swap(&self.key, expected, codec::encode(&mine)).await? else { return Ok(()) };
        tracing::info!(connection = self.connection.name, "this worker delivers");
        tokio::select! {
            () = sink_writer.clone().work() => {}
            () = self.renew(&sink_writer, revision) => {}
        }
        self.restraint.note_term(sink_writer.has_written_in_vain());
        Ok(())
    }

    /// Writes the sink writer's reports until another worker holds the lease.
    async fn renew(&self, sink_writer: &SinkWriter, revision: Revision) {
        let (mut reports, mut expected) = (sink_writer.report.subscribe(), Some(revision));
        loop {
            sleep(REPORT_GAP).await;
            let _ = timeout(HEARTBEAT, reports.changed()).await;
            let report = Report { is_writing: sink_writer.is_writing(), ..reports.borrow_and_update().clone() };
            if let Ok(Some(revision)) = self.catalog.swap(&self.key, expected, codec::encode(&report)).await {
                expected = Some(revision);
                continue;
            }
            match self.catalog.get(&self.key).await {
                Ok(Some(entry)) if !self.is_mine(&entry) => return,
                Ok(entry) => expected = entry.map(|entry| entry.revision),
                Err(_) => {}
            }
        }
    }

    fn is_mine(&self, entry: &Entry) -> bool {
        report(entry).sink_writer == self.name
    }
}

fn report(entry: &Entry) -> Report {
    codec::decode(&entry.value).unwrap_or_default()
}

#[tokio::test(start_paused = true)]
async fn a_worker_holds_back_from_its_second_fruitless_term_on_and_ever_longer() {
    let mut restraint = Restraint::default();
    let seconds = [true, true, true, false, true].map(|was_fruitless| {
        restraint.note_term(was_fruitless);
        restraint.until.map(|until| (until - Instant::now()).as_secs())
    });
    assert_eq!(seconds, [None, Some(30), Some(60), None, None]);
}
