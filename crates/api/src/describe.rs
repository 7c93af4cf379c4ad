//! What the audit log is told of a request.

use std::net::SocketAddr;

use axum::{
    extract::MatchedPath,
    http::{Method, request::Parts},
};
use baton_protocol::{Digest, view::Submit};

use crate::audit::{Details, Event, Kind};

/// The routes that show no rows and no state. Any other read counts as one of results, and so does a new route's.
const POLLED: [&str; 8] = [
    "/metrics",
    "/metrics/cluster",
    "/v1/runs",
    "/v1/runs/{id}",
    "/v1/runs/{id}/role",
    "/v1/addresses",
    "/v1/whoami",
    "/v1/workers",
];

/// The parameters that hold no claim data, unlike the `key` of `why`.
const SHOWN: [&str; 10] = ["file", "force", "from", "limit", "offset", "orders", "rows", "sink", "sinks", "version"];

/// The event of a request, as far as its head tells, and with nobody's name yet.
pub(crate) fn event(head: &Parts, from: SocketAddr) -> Event {
    let kind = match head.method {
        Method::GET | Method::HEAD if POLLED.contains(&route(head)) => Kind::Poll,
        Method::GET | Method::HEAD => Kind::Read,
        _ => Kind::Change,
    };
    let is_shown = |pair: &&str| pair.split_once('=').is_some_and(|(name, _)| SHOWN.contains(&name));
    let query = Vec::from_iter(head.uri.query().unwrap_or_default().split('&').filter(is_shown)).join("&");
    let details = Details { query: Some(query).filter(|query| !query.is_empty()), ..Details::default() };
    Event { kind, by: None, from, method: head.method.to_string(), path: head.uri.path().into(), details }
}

/// Adds what a submission's body tells. The workflow's text may quote claims, so only its digest is given.
pub(crate) fn add_body(details: &mut Details, head: &Parts, body: &[u8]) {
    if head.method == Method::POST
        && route(head) == "/v1/runs"
        && let Ok(Submit { id, data, workflow, .. }) = serde_json::from_slice(body)
    {
        details.workflow = Some(format!("{} bytes, {}", workflow.len(), Digest::of(workflow.as_bytes())));
        (details.run, details.data) = (Some(id), Some(data));
    }
}

fn route(head: &Parts) -> &str {
    head.extensions.get().map_or("", MatchedPath::as_str)
}
