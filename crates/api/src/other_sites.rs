//! Keeps web pages out of a worker that is protected only by listening on loopback.
//!
//! Any page that the analyst opens can send it a request, and can read the answer too, by having its own site's name
//! resolve to 127.0.0.1. The browser then names that site in `Origin` or in `Host`, which a page cannot change.

use std::net::IpAddr;

use axum::http::{HeaderMap, header};
use baton_protocol::view::Refusal;

/// `own_address` is the one by which other workers dial this one.
pub(crate) fn refuse(headers: &HeaderMap, own_address: &str) -> Result<(), Refusal> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let address = text(header::HOST).unwrap_or(own_address);
    let host = address.trim_end_matches(|c: char| c.is_ascii_digit()).strip_suffix(':').unwrap_or(address);
    let is_here =
        address == own_address || host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    if is_here && text(header::ORIGIN).is_none_or(|origin| origin.strip_prefix("http://") == Some(address)) {
        return Ok(());
    }
    Err(Refusal::Forbidden(format!(
        "without --tls or --insecure, this worker answers no other site than {own_address}"
    )))
}
