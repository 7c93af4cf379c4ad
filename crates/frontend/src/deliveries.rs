//! What every worker knows of sinks that go to a database: which connections exist, and what their sink writers report.
//! The sink writers themselves are in `baton-delivery`, and read a run as any client does.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_catalog::Unavailable;
use baton_cluster::{Reply, Request};
use baton_digest::Digest;
use baton_protocol::{
    codec,
    copies::Member,
    delivery::{Destination, REPORTS, Report, variable},
    record::RunRecord,
    view::{Diagnostic, Refusal, RunStatus},
};
use futures::future::try_join_all;
use tokio::time::timeout;

use crate::{Parts, ProgressReply, ProgressRequest, unavailable};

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

/// The same for one run. "It has ended, and all is delivered" ends a follower's wait, so that is confirmed first.
pub(crate) async fn describe_one(parts: &Parts, record: &RunRecord, run: &mut RunStatus) {
    describe(parts, std::slice::from_mut(run)).await;
    if !run.is_settled() {
        return;
    }
    match confirmed_reports(parts, record).await {
        Ok(reports) => reports.iter().for_each(|(connection, report)| report.describe(connection, run)),
        Err(reason) => run.deliveries.iter_mut().for_each(|delivery| delivery.reason = Some(reason.to_string())),
    }
}

/// The reports on the connections that a run's sinks go to. Any progress that they show of it, with no reason, is what the
/// database has said to a session that was opened after this call. It fails if a sink writer cannot be asked.
pub(crate) async fn confirmed_reports(
    parts: &Parts,
    record: &RunRecord,
) -> Result<BTreeMap<String, Report>, Unavailable> {
    if record.saved_version() == 0 {
        return Ok(BTreeMap::new());
    }
    let connections = BTreeSet::from_iter(record.facts.destinations.iter().map(|it| it.connection.clone()));
    let confirm = async |connection: String| {
        let report = confirmed_report(parts, &connection, record.facts.submission).await?;
        Ok((connection, report))
    };
    try_join_all(connections.into_iter().map(confirm)).await.map(BTreeMap::from_iter)
}

async fn confirmed_report(parts: &Parts, connection: &str, uid: Digest) -> Result<Report, Unavailable> {
    let mut report = report(parts, connection).await?.unwrap_or_default();
    let sink_writer = match live_writer(parts, &report).await {
        Ok(sink_writer) if report.retry_status.is_none() => sink_writer,
        Err(silence) if report.delivered.contains_key(&uid.to_string()) => return Err(Unavailable(silence)),
        // It claims nothing that would need to be confirmed.
        _ => return Ok(report),
    };
    let reply = parts.fleet.call(&sink_writer, &ProgressRequest { connection: connection.into(), uid }).await;
    match reply.unwrap_or_else(|error| ProgressReply::Unasked(error.to_string())) {
        ProgressReply::Asked(Ok(version)) => _ = report.delivered.insert(uid.to_string(), version),
        ProgressReply::Asked(Err(reason)) => report.retry_status = Some(reason.into()),
        ProgressReply::Unasked(cause) => {
            return Err(Unavailable(format!("{} has not asked the database: {cause}", sink_writer.name)));
        }
    }
    Ok(report)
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
    match live_writer(parts, &report).await {
        Ok(_) => report,
        Err(silence) => failing(silence, report),
    }
}

/// A dead sink writer cannot say that it is, so it is called. One that has been started again may have no connection.
async fn live_writer(parts: &Parts, report: &Report) -> Result<Member, String> {
    let mut members = parts.fleet.known();
    let has_written = |member: &&Member| member.name == report.sink_writer && member.life == report.life;
    if !members.iter().any(|member| has_written(&member)) {
        members = parts.fleet.refresh().await.unwrap_or(members);
    }
    let Some(sink_writer) = members.iter().find(has_written) else {
        return Err(format!("{} has restarted; any worker with the connection takes over", report.sink_writer));
    };
    match timeout(SINK_WRITER_TIMEOUT, parts.fleet.call(sink_writer, &Request::Ping)).await {
        Ok(Ok(Reply::Alive { .. })) => Ok(sink_writer.clone()),
        _ => Err(format!("{} does not answer; any worker with the connection takes over", sink_writer.name)),
    }
}

async fn report(parts: &Parts, connection: &str) -> Result<Option<Report>, Unavailable> {
    let entry = parts.catalog.get(&format!("{REPORTS}{connection}")).await?;
    Ok(entry.and_then(|entry| codec::decode(&entry.value).ok()))
}
