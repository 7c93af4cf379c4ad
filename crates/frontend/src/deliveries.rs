//! What every worker knows of sinks that go to a database: which connections exist, and what their sink writers report.
//! The sink writers themselves are in `baton-delivery`, and read a run as any client does.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_catalog::Unavailable;
use baton_cluster::{Reply, Request};
use baton_connectors::{ICEBERG_VARIABLES, IcebergCatalog};
use baton_coordinator::DeliveredRequest;
use baton_digest::Digest;
use baton_protocol::{
    Version,
    access::Sources,
    bounds::MAX_REPORTED_RUNS,
    copies::Member,
    delivery::{
        Destination, Progress, REPORTS, Report, in_catalog, is_delta, is_iceberg, is_kafka, operators_name,
        topic_place, variable,
    },
    record::RunRecord,
    stored,
    view::{Diagnostic, Refusal, RunStatus},
};
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;

use crate::{
    Parts, ProgressReply, ProgressRequest, Scrutiny, Worker,
    delivery_rights::{on_name, require_closed},
    unavailable,
};

const SINK_WRITER_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a status waits for the database to confirm a number. Then it says that the number is in doubt.
const CONFIRMING_TIME: Duration = Duration::from_secs(2);

/// Where a workflow's sinks go, given each with its line and column. A connection that no worker has ever had is an
/// error, and so is a path at which the rows of these `sources` may not be written.
pub(crate) async fn destinations(
    worker: &Worker,
    named: Vec<(Destination, usize, usize)>,
    sources: &Sources,
) -> Result<Vec<Destination>, Refusal> {
    let (parts, mut diagnostics) = (&*worker.parts, Vec::new());
    let (client, all) = (&worker.clearance, &*worker.clearance.restrictions);
    let on_sources = all.over(sources, &Default::default());
    for (destination @ Destination { connection, table, .. }, line, column) in &named {
        client.require_all(&on_name(all, destination))?;
        let mut refuse =
            |cause, hint| diagnostics.push(Diagnostic { line: *line, column: *column, cause, hint, mend: None });
        if is_delta(connection) {
            match worker.deliverer().map_err(Refusal::Unavailable)?.locate(table).await {
                Ok(place) => {
                    client.require_all(&all.on_place(&place))?;
                    require_closed(all, &on_sources, &place)?;
                }
                Err(cause) => refuse(cause, "an operator names the roots of tables with --allow-write".into()),
            }
        } else if is_iceberg(connection) {
            // Only the catalog knows where the table is, so that is checked when it is written.
            let (catalog, _) = in_catalog(table);
            if !IcebergCatalog::is_known(catalog) {
                let hint = format!(
                    "an operator sets {ICEBERG_VARIABLES}{} to its URL, for the workers",
                    catalog.to_uppercase()
                );
                refuse(format!("this worker has no catalog called `{catalog}`"), hint);
            }
        } else if !parts.connections.contains(connection)
            && report(parts, connection).await.map_err(unavailable)?.is_none()
        {
            let value = if is_kafka(connection) { "the brokers" } else { "the database's URL" };
            let hint = format!("an operator sets {} to {value}, for the workers", variable(connection));
            refuse(format!("no worker has a connection called `{}`", operators_name(connection)), hint);
        } else if is_kafka(connection) {
            require_closed(all, &on_sources, &topic_place(connection, table))?;
            if let Err(cause) = worker.deliverer().map_err(Refusal::Unavailable)?.check_topic(connection, table) {
                refuse(cause, "an operator names a topic, or a whole connection, with --allow-write".into());
            }
        }
    }
    if !diagnostics.is_empty() {
        return Err(Refusal::Diagnostics(diagnostics));
    }
    let mut destinations = Vec::from_iter(named.into_iter().map(|(destination, ..)| destination));
    worker.rank(&mut destinations).await.map_err(unavailable)?;
    Ok(destinations)
}

/// Says how far the sinks of these runs have been delivered. It costs nothing if none goes to a database.
pub(crate) async fn describe(parts: &Parts, runs: &mut [RunStatus]) {
    let reports = describe_as_reported(parts, runs).await;
    confirm(parts, reports, runs, CONFIRMING_TIME, Scrutiny::Mark).await;
}

/// The same for one run. "It has ended, and all is delivered" ends a follower's wait, so that must come even from a
/// database whose logins are slow.
pub(crate) async fn describe_one(parts: &Parts, run: &mut RunStatus) {
    let runs = std::slice::from_mut(run);
    let reports = describe_as_reported(parts, runs).await;
    let is_unreported = reports.iter().any(|(connection, report)| is_left_out(&runs[0], connection, report));
    let may_be_settled = runs[0].is_settled() || (runs[0].phase.has_ended() && is_unreported);
    let (patience, scrutiny) =
        if may_be_settled { (Duration::MAX, Scrutiny::RecentFiles) } else { (CONFIRMING_TIME, Scrutiny::Mark) };
    confirm(parts, reports, runs, patience, scrutiny).await;
}

pub(crate) async fn describe_as_reported(parts: &Parts, runs: &mut [RunStatus]) -> Vec<(String, Report)> {
    let deliveries = runs.iter().flat_map(|run| &run.deliveries);
    let mut reports = Vec::new();
    for connection in BTreeSet::from_iter(deliveries.map(|it| it.connection.clone())) {
        let report = current_report(parts, &connection).await;
        runs.iter_mut().for_each(|run| report.describe(&connection, run));
        reports.push((connection, report));
    }
    reports
}

/// Takes back whatever the reports claim of these runs and the databases do not confirm.
async fn confirm(
    parts: &Parts,
    reports: Vec<(String, Report)>,
    runs: &mut [RunStatus],
    patience: Duration,
    scrutiny: Scrutiny,
) {
    let confirm_one = async |(connection, mut report): (String, Report)| {
        let uids = to_confirm(runs, &connection, &report);
        if report.retry_status.is_some() || uids.is_empty() {
            return (connection, report, BTreeMap::new());
        }
        let found = timeout(patience, ask_database(parts, &connection, &report, uids, scrutiny)).await;
        let found = found.unwrap_or_else(|_| Ok(Err("the database is slow to confirm what it has".into())));
        let found = found.unwrap_or_else(|unasked| Err(unasked.to_string()));
        match &found {
            Ok(found) => correct(&mut report, Progress::versions(found)),
            Err(reason) => report.retry_status = Some(reason.as_str().into()),
        }
        (connection, report, found.unwrap_or_default())
    };
    for (connection, report, found) in join_all(reports.into_iter().map(confirm_one)).await {
        for run in runs.iter_mut() {
            report.describe(&connection, run);
            let Some(progress) = found.get(&run.uid) else { continue };
            let overtaken = (run.phase.has_ended() && progress.foreign > run.saved_version).then(|| {
                let theirs = progress.foreign;
                format!("another cluster has delivered up to version {theirs}, and this run has ended before that. A fork that delivers may repeat those rows")
            });
            for delivery in run.deliveries.iter_mut().filter(|delivery| delivery.connection == connection) {
                if let Some(doubt) = progress.doubt.as_ref().or(overtaken.as_ref()) {
                    delivery.is_overtaken = delivery.reason.is_none() && progress.doubt.is_none();
                    delivery.reason.get_or_insert_with(|| doubt.clone());
                    continue;
                }
                delivery.rows_outdated = Some(progress.count(&Progress::outdated_in(&delivery.table)));
                delivery.rows_not_taken = Some(progress.count(&delivery.table));
                delivery.values_adjusted = Some(progress.count(&Progress::adjusted_in(&delivery.table)));
            }
        }
    }
}

/// The runs that the database is asked about.
fn to_confirm(runs: &[RunStatus], connection: &str, report: &Report) -> Vec<Digest> {
    let is_claimed = |run: &RunStatus| report.delivered.get(&run.uid).is_some_and(|&version| version > 0);
    let asked = runs.iter().filter(|run| is_claimed(run) || is_left_out(run, connection, report));
    asked.filter_map(|run| run.uid.parse().ok()).collect()
}

/// Never more than the report, if that has the run, or the number would go back when the database cannot be asked.
fn correct(report: &mut Report, mut found: BTreeMap<String, Version>) {
    for (uid, version) in &mut found {
        *version = report.delivered.get(uid).map_or(*version, |&reported| reported.min(*version));
    }
    report.delivered = found;
}

/// Whether the database may have versions of the run that the connection's report has had no room for.
fn is_left_out(run: &RunStatus, connection: &str, report: &Report) -> bool {
    let has_rows = run.saved_version > 0 && run.deliveries.iter().any(|it| it.connection == connection);
    has_rows && is_full(report) && !report.delivered.contains_key(&run.uid)
}

fn is_full(report: &Report) -> bool {
    report.delivered.len() >= MAX_REPORTED_RUNS
}

/// The reports on the connections that a run's sinks go to. Any progress that they show of it, with no reason, is what the
/// database has said to a session that was opened after this call. It fails if a sink writer cannot be asked.
pub(crate) async fn confirmed_reports(
    parts: &Parts,
    record: &RunRecord,
    scrutiny: Scrutiny,
) -> Result<BTreeMap<String, Report>, Unavailable> {
    if record.saved_version() == 0 {
        return Ok(BTreeMap::new());
    }
    let connections = BTreeSet::from_iter(record.facts.destinations.iter().map(|it| it.connection.clone()));
    let confirm = async |connection: String| {
        let report = confirmed_report(parts, &connection, record.facts.submission, scrutiny).await?;
        Ok((connection, report))
    };
    try_join_all(connections.into_iter().map(confirm)).await.map(BTreeMap::from_iter)
}

async fn confirmed_report(
    parts: &Parts,
    connection: &str,
    uid: Digest,
    scrutiny: Scrutiny,
) -> Result<Report, Unavailable> {
    let mut report = report(parts, connection).await?.unwrap_or_default();
    match live_writer(parts, &report).await {
        Ok(()) if report.retry_status.is_none() => {}
        Err(silence) if report.delivered.contains_key(&uid.to_string()) || is_full(&report) => {
            return Err(Unavailable::Other(silence));
        }
        // It claims nothing that would need to be confirmed.
        _ => return Ok(report),
    }
    match ask_database(parts, connection, &report, vec![uid], scrutiny).await? {
        Ok(found) => report.delivered = Progress::versions(&found),
        Err(reason) => report.retry_status = Some(reason.into()),
    }
    Ok(report)
}

/// What the database tells a new session of the report's writer, or why it does not. It fails if that cannot be asked.
async fn ask_database(
    parts: &Parts,
    connection: &str,
    report: &Report,
    uids: Vec<Digest>,
    scrutiny: Scrutiny,
) -> Result<Result<BTreeMap<String, Progress>, String>, Unavailable> {
    let sink_writer = writer_of(parts, report).await.map_err(Unavailable::Other)?;
    let reply =
        parts.fleet.call(&sink_writer, &ProgressRequest { connection: connection.into(), uids, scrutiny }).await;
    match reply.unwrap_or_else(|error| ProgressReply::Unasked(error.to_string())) {
        ProgressReply::Asked(found) => Ok(found),
        ProgressReply::Unasked(cause) => {
            Err(Unavailable::Other(format!("{} has not asked the database: {cause}", sink_writer.name)))
        }
    }
}

impl Worker {
    /// Answers a coordinator. A database that cannot be asked may lack any version.
    pub async fn delivered(&self, DeliveredRequest(run): DeliveredRequest) -> Version {
        let ask = async {
            let entry = self.parts.registry.get(&run.id).await.ok()?;
            let record = entry.live().filter(|record| record.run == run)?;
            let (reports, uid) =
                (confirmed_reports(&self.parts, record, Scrutiny::Mark).await.ok()?, record.status().uid);
            let has = |report: &Report| report.delivered.get(&uid).copied().filter(|_| report.retry_status.is_none());
            // What has come from another cluster is needed to compare the rows that it has delivered since.
            let restored_at = self.restored_at(&run.id).await.ok()?;
            reports.values().map(has).min()?.filter(|&version| Some(version) > restored_at)
        };
        ask.await.unwrap_or(0)
    }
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
        Ok(()) => report,
        Err(silence) => failing(silence, report),
    }
}

/// A dead sink writer cannot say that it is, so it is called.
async fn live_writer(parts: &Parts, report: &Report) -> Result<(), String> {
    let sink_writer = writer_of(parts, report).await?;
    match timeout(SINK_WRITER_TIMEOUT, parts.fleet.call(&sink_writer, &Request::Ping)).await {
        Ok(Ok(Reply::Alive { .. })) => Ok(()),
        _ => Err(format!("{} does not answer; any worker with the connection takes over", sink_writer.name)),
    }
}

impl Worker {
    /// Whether the process that wrote the report is known to be dead, and not merely silent.
    pub async fn has_writer_died(&self, report: &Report) -> bool {
        let fleet = &self.parts.fleet;
        let Some(writer) = fleet.named(&report.sink_writer).filter(|it| it.life == report.life) else { return false };
        fleet.call(&writer, &Request::Ping).await.is_err_and(|error| error.is_gone())
    }
}

/// Another worker that has this connection, if one is known.
pub(crate) async fn connected_worker(parts: &Parts, connection: &str) -> Option<Member> {
    let sink_writer = writer_of(parts, &report(parts, connection).await.ok()??).await;
    sink_writer.ok().filter(|member| member.name != parts.fleet.me.name)
}

/// One that has been started again will not do, as it may have no connection.
async fn writer_of(parts: &Parts, report: &Report) -> Result<Member, String> {
    let mut members = parts.fleet.known();
    let has_written = |member: &&Member| member.name == report.sink_writer && member.life == report.life;
    if !members.iter().any(|member| has_written(&member)) {
        members = parts.fleet.refresh().await.unwrap_or(members);
    }
    let restarted = || format!("{} has restarted; any worker with the connection takes over", report.sink_writer);
    members.iter().find(has_written).cloned().ok_or_else(restarted)
}

pub(crate) async fn report(parts: &Parts, connection: &str) -> Result<Option<Report>, Unavailable> {
    let entry = parts.catalog.get(&format!("{REPORTS}{connection}")).await?;
    Ok(entry.and_then(|entry| stored::decode(&entry.value).ok()))
}

#[test]
fn a_run_that_a_full_report_leaves_out_gets_its_number_from_the_database() {
    let uid = |number: usize| Digest(number as u128).to_string();
    let destination =
        Destination { sink: "s".into(), connection: "claims".into(), table: "t".into(), ..Default::default() };
    let run = |number| RunStatus {
        id: format!("run-{number}"),
        uid: uid(number),
        name: String::new(),
        owner: String::new(),
        phase: baton_protocol::view::Phase::Finished,
        saved_version: 2,
        oldest_version: 1,
        reason: None,
        reason_code: None,
        place: None,
        iterations: Some(2),
        epoch: Some(1),
        coordinator: None,
        workers: Vec::new(),
        submitted_at_ms: 0,
        began_at_ms: None,
        expected_end_ms: None,
        lag_ms: None,
        ended_at_ms: None,
        ended_by: None,
        converged: None,
        orders: 1,
        deliveries: vec![destination.unreported()],
        unconfirmed: false,
        priority: false,
        settings: String::new(),
        parent: None,
    };
    // The database has both versions of each. The report has only one of the second, and nothing of the first.
    let shown = |reported: usize| {
        let mut report = Report { delivered: (1..=reported).map(|it| (uid(it), 1)).collect(), ..Report::default() };
        let runs = [run(0), run(1)];
        let found = to_confirm(&runs, "claims", &report).iter().map(|uid| (uid.to_string(), 2)).collect();
        correct(&mut report, found);
        runs.map(|mut run| {
            report.describe("claims", &mut run);
            run.deliveries[0].version
        })
    };
    assert_eq!([shown(MAX_REPORTED_RUNS), shown(MAX_REPORTED_RUNS - 1)], [[2, 1], [0, 1]]);
}
