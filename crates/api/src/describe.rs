//! What the audit log is told of a request.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use axum::{
    extract::{MatchedPath, Query},
    http::{Method, Uri, request::Parts},
};
use baton_protocol::{
    Digest,
    experiments::{Fork, Sweep},
    view::Submit,
};
use percent_encoding::percent_decode_str;

use crate::audit::{Details, Event, Kind};

/// The routes that show no rows and no state. Any other read counts as one of results, and so does a new route's.
const POLLED: [&str; 9] = [
    "/metrics",
    "/metrics/cluster",
    "/v1/runs",
    "/v1/runs/{id}",
    "/v1/runs/{id}/role",
    "/v1/addresses",
    "/v1/restrictions",
    "/v1/whoami",
    "/v1/workers",
];

/// The parameters that hold no claim data, unlike the `key` of `why`.
const SHOWN: [&str; 12] = [
    "file",
    "force",
    "from",
    "limit",
    "offset",
    "orders",
    "other_version",
    "rows",
    "sink",
    "sinks",
    "table",
    "version",
];

/// The event of a request, as far as its head tells, and with nobody's name yet.
pub(crate) fn event(head: &Parts, from: SocketAddr) -> Event {
    let kind = match head.method {
        Method::GET | Method::HEAD if POLLED.contains(&route(head)) => Kind::Poll,
        Method::GET | Method::HEAD => Kind::Read,
        _ => Kind::Change,
    };
    let details = Details { query: shown_query(&head.uri), ..Details::default() };
    let path = percent_decode_str(head.uri.path()).decode_utf8_lossy().into();
    Event { kind, by: None, from, method: head.method.to_string(), path, details }
}

/// Decoded by the very code that decodes it for the routes, so that no spelling is served and not shown.
fn shown_query(uri: &Uri) -> Option<String> {
    let Query(pairs) = Query::<Vec<(String, String)>>::try_from_uri(uri).ok()?;
    let shown = pairs.iter().filter(|(name, _)| SHOWN.contains(&name.as_str()));
    let query = Vec::from_iter(shown.map(|(name, value)| format!("{name}={value}"))).join("&");
    Some(query).filter(|query| !query.is_empty())
}

/// Adds what a submission's body tells. The workflow's text may quote claims, so only its digest is given.
pub(crate) fn add_body(details: &mut Details, head: &Parts, body: &[u8]) {
    let measure = |text: &str| format!("{} bytes, {}", text.len(), Digest::of(text.as_bytes()));
    if route(head) == "/v1/queries"
        && let Ok(baton_protocol::queries::Query { sql, workflow, data, .. }) = serde_json::from_slice(body)
    {
        (details.workflow, details.data) = (Some(measure(&(workflow + &sql))), Some(without_padding(data)));
    }
    if route(head) == "/v1/checks"
        && let Ok(Submit { workflow, data, .. }) = serde_json::from_slice(body)
    {
        (details.workflow, details.data) = (Some(measure(&workflow)), Some(without_padding(data)));
    }
    let new_run = match route(head) {
        "/v1/runs" => serde_json::from_slice(body).map(|it: Submit| (it.id, Some(it.workflow), Some(it.data))),
        "/v1/sweeps" => serde_json::from_slice(body).map(|it: Sweep| (it.id, Some(it.workflow), Some(it.data))),
        "/v1/runs/{id}/fork" => serde_json::from_slice(body).map(|it: Fork| (it.id, it.workflow, None)),
        _ => return,
    };
    if let Some((id, workflow, data)) = new_run.ok().filter(|_| head.method == Method::POST) {
        details.workflow = workflow.as_deref().map(measure);
        (details.run, details.data) = (Some(id), data.map(without_padding));
    }
}

/// A field is cut short, so `/./././` must not push the name of a folder out of it.
fn without_padding(data: String) -> String {
    if data.starts_with('/') { PathBuf::from_iter(Path::new(&data)).to_string_lossy().into() } else { data }
}

/// The pattern that the request has matched.
pub(crate) fn route(head: &Parts) -> &str {
    head.extensions.get().map_or("", MatchedPath::as_str)
}
