//! What every worker knows of sinks that go to a database: which connections exist, and what their sink writers report.
//! The sink writers themselves are in `baton-delivery`, and read a run as any client does.

use std::{collections::BTreeMap, time::Duration};

use baton_catalog::Unavailable;
use baton_cluster::{Reply, Request};
use baton_protocol::{
    codec,
    copies::Member,
    delivery::{Destination, REPORTS, Report, variable},
    record::RunRecord,
    view::{Diagnostic, Refusal, RunStatus},
};
use tokio::time::timeout;

use crate::{Parts, unavailable};

const SINK_WRITER_TIMEOUT: Duration = Duration::from_millis(500);

/// Where a workflow's sinks go, given each with its line and column. A connection that no worker has ever had is an
/// error.
pub(crate) async fn destinations(
    parts: &Parts,
    named: Vec<(Destination, usize, usize)>,
) -> Result<Vec<Destination>, Refusal> {
    let mut diagnostics = Vec::new();
    for (Destination { connection, .. }, line, column) in &named {
        if !parts.connections.contains(connection) && report(parts, connection).await.map_err(unavailable)?.is_none() {
            let cause = format!("no worker has a connection called `{connection}`");
            let hint = format!("an operator sets {} to the database's URL, for the workers", variable(connection));
            diagnostics.push(Diagnostic { line: *line, column: *column, cause, hint });
        }
    }
    let destinations = named.into_iter().map(|(destination, ..)| destination).collect();
    if diagnostics.is_empty() { Ok(destinations) } else { Err(Refusal::Diagnostics(diagnostics)) }
}

/// Says how far the sinks of these runs have been delivered. It costs nothing if none goes to a database.
pub(crate) async fn describe(parts: &Parts, runs: &mut [RunStatus]) {
    let mut connections = Vec::from_iter(runs.iter().flat_map(|run| &run.deliveries).map(|it| it.connection.clone()));
    connections.sort();
    connections.dedup();
    for connection in connections {
        let report = current_report(parts, &connection).await;
        runs.iter_mut().for_each(|run| report.describe(&connection, run));
    }
}

/// The reports on the connections that a run's sinks go to. That of a silent sink writer may be of any age, so the client
/// is told to ask again.
pub(crate) async fn reports(parts: &Parts, record: &RunRecord) -> Result<BTreeMap<String, Report>, Unavailable> {
    let mut reports = BTreeMap::new();
    for Destination { connection, .. } in &record.facts.destinations {
        let Some(report) = report(parts, connection).await? else { continue };
        parts.fleet.refresh().await?;
        if report.delivered.contains_key(&record.facts.submission.to_string())
            && let Some(silence) = silence(parts, &report).await
        {
            return Err(Unavailable(format!("{silence}; `baton delete --force` does not wait for that")));
        }
        reports.insert(connection.clone(), report);
    }
    Ok(reports)
}

/// Refuses to give up a run that has released rows which its tables are not known to have.
pub(crate) fn require_delivered(record: &RunRecord, reports: &BTreeMap<String, Report>) -> Result<(), Refusal> {
    let mut run = record.status();
    reports.iter().for_each(|(connection, report)| report.describe(connection, &mut run));
    let Some(backlog) = run.deliveries.iter().find_map(|it| it.backlog(run.saved_version)) else { return Ok(()) };
    Err(Refusal::Invalid(format!(
        "run {} has released rows that its database may never get: {backlog}. `baton status --follow` waits for them, \
         and `baton delete --force` drops them",
        run.id
    )))
}

async fn current_report(parts: &Parts, connection: &str) -> Report {
    let failing = |retry_status: String, report| Report { retry_status: Some(retry_status.into()), ..report };
    let report = match report(parts, connection).await {
        Ok(Some(report)) => report,
        Ok(None) => return failing("no worker with this connection has come forward yet".into(), Report::default()),
        Err(no_quorum) => return failing(no_quorum.to_string(), Report::default()),
    };
    match silence(parts, &report).await {
        Some(silence) => failing(silence, report),
        None => report,
    }
}

/// A dead sink writer cannot say that it is, so it is called. One that has been started again may have no connection.
async fn silence(parts: &Parts, report: &Report) -> Option<String> {
    let mut members = parts.fleet.known();
    let has_written = |member: &&Member| member.name == report.sink_writer && member.life == report.life;
    if !members.iter().any(|member| has_written(&member)) {
        members = parts.fleet.refresh().await.unwrap_or(members);
    }
    let Some(sink_writer) = members.iter().find(has_written) else {
        return Some(format!("{} has restarted; any worker with the connection takes over", report.sink_writer));
    };
    match timeout(SINK_WRITER_TIMEOUT, parts.fleet.call(sink_writer, &Request::Ping)).await {
        Ok(Ok(Reply::Alive { .. })) => None,
        _ => Some(format!("{} does not answer; any worker with the connection takes over", sink_writer.name)),
    }
}

async fn report(parts: &Parts, connection: &str) -> Result<Option<Report>, Unavailable> {
    let entry = parts.catalog.get(&format!("{REPORTS}{connection}")).await?;
    Ok(entry.and_then(|entry| codec::decode(&entry.value).ok()))
}
