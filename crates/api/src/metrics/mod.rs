//! Metrics for Prometheus.
//!
//! `/metrics` is this worker alone, and costs the others nothing, so every worker of a large fleet can be scraped.
//! `/metrics/cluster` reads the catalog and calls every worker, so it is for one scrape, of any of them.

mod page;
mod process;

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Extension, Router,
    extract::{Request, State},
    middleware::Next,
    response::Response,
    routing::get,
};
use baton_protocol::view::{Phase, RunStatus, WorkerStatus};
use baton_worker::Worker;
use parking_lot::Mutex;

use self::page::Page;
use crate::Guard;

/// What the metrics are drawn from.
pub(crate) struct Metrics {
    guard: Option<Arc<Guard>>,
    /// How many answers have had each HTTP status.
    answers: Mutex<BTreeMap<u16, u64>>,
}

impl Metrics {
    pub fn new(guard: Option<Arc<Guard>>) -> Arc<Self> {
        Arc::new(Self { guard, answers: Mutex::default() })
    }

    pub fn routes(self: Arc<Self>) -> Router {
        Router::new().route("/metrics", get(own)).route("/metrics/cluster", get(cluster)).with_state(self)
    }
}

pub(crate) async fn count(State(metrics): State<Arc<Metrics>>, request: Request, next: Next) -> Response {
    let response = next.run(request).await;
    *metrics.answers.lock().entry(response.status().as_u16()).or_default() += 1;
    response
}

async fn own(State(metrics): State<Arc<Metrics>>, Extension(worker): Extension<Worker>) -> Page {
    let (mut page, it) = (Page::default(), worker.vitals());
    page.family("baton_worker_info", "Always 1.");
    page.sample(&[("worker", &it.name), ("machine", &it.machine), ("version", env!("CARGO_PKG_VERSION"))], 1);
    page.single("baton_worker_joined", "Whether the catalog has listed this worker.", u8::from(it.has_joined));
    page.single("baton_worker_draining", "Whether it has been asked to hand over.", u8::from(it.is_draining));
    page.single("baton_worker_runs", "The runs that it works on.", it.executors);
    page.single("baton_memory_budget_bytes", "Its --memory.", it.memory_bytes);
    page.single("baton_table_budget_bytes", "The part of that which is for rows at rest.", it.table_bytes);
    page.single("baton_table_held_bytes", "How much of that part is taken.", it.held_bytes);
    page.single("baton_spilled_bytes_total", "Rows that went to disk for lack of room.", it.spilled_bytes);
    page.single("baton_saved_versions_total", "Versions that it has saved, as a coordinator.", it.saved_versions);
    page.single("baton_restarts_total", "Epochs that it has begun, other than a run's first.", it.later_epochs);
    page.family("baton_http_responses_total", "Answers to clients, by status.");
    for (status, count) in metrics.answers.lock().iter() {
        page.sample(&[("code", &status.to_string())], count);
    }
    if let Some(guard) = &metrics.guard {
        let help = "When this worker's certificate stops being accepted.";
        page.single("baton_certificate_expiry_timestamp_seconds", help, guard.credentials.expires_at_s());
    }
    process::add_to(&mut page);
    page
}

async fn cluster(Extension(worker): Extension<Worker>) -> Page {
    let mut page = Page::default();
    let answers = tokio::try_join!(worker.runs(), worker.phases(), worker.workers());
    let help = "Whether the worker that was asked reaches a quorum. Without one, this is the only metric.";
    page.single("baton_catalog_quorum", help, u8::from(answers.is_ok()));
    if let Ok((runs, phases, workers)) = answers {
        add_workers(&mut page, &workers);
        add_runs(&mut page, &runs, &phases);
    }
    page
}

fn add_workers(page: &mut Page, workers: &[WorkerStatus]) {
    page.family("baton_workers", "Workers, by their state in `baton status`.");
    for state in WorkerStatus::STATES {
        page.sample(&[("state", state)], workers.iter().filter(|worker| worker.state() == state).count());
    }
}

/// `phases` are those of all runs, and `runs` only those that the caller may read.
fn add_runs(page: &mut Page, runs: &[RunStatus], phases: &[Phase]) {
    page.family("baton_runs", "Runs that have not been deleted, by phase.");
    for phase in Phase::ALL {
        page.sample(&[("phase", phase.name())], phases.iter().filter(|&&other| other == phase).count());
    }
    // A series for every run that there has ever been would swamp Prometheus.
    page.family("baton_run_saved_version", "The newest saved version of each run that has not ended.");
    for run in runs.iter().filter(|run| !run.phase.has_ended()) {
        page.sample(&[("run", &run.id), ("owner", &run.owner), ("phase", run.phase.name())], run.saved_version);
    }
}
