//! Keeps the pages of other web sites out.
//!
//! Any page that an analyst opens can make the browser send a request to any server in reach, loopback included. It can
//! read the answer too, by having its own site's name resolve to the server's address, which is called DNS rebinding.
//! Either way the browser names that site in `Origin` or in `Host`, and a page cannot change those headers.

use std::net::IpAddr;

use axum::http::{HeaderMap, header};

/// The values of `Host` and `Origin` that a server accepts.
pub struct Sites {
    /// Its names, besides `localhost` and any IP address, which no other site can have.
    names: Vec<String>,
    takes_any_host: bool,
    has_pages: bool,
}

impl Sites {
    /// For a server that has pages of its own, under these host names. With TLS, its certificate rules out rebinding.
    pub fn own_pages(names: Vec<String>, has_tls: bool) -> Self {
        Self { names, takes_any_host: has_tls, has_pages: true }
    }

    /// For a server that no browser has any business with. Without a `name` it takes any `Host`: a browser puts `Origin`
    /// on every POST, so a page could still only GET.
    pub fn programs(name: Option<String>) -> Self {
        Self { takes_any_host: name.is_none(), names: Vec::from_iter(name), has_pages: false }
    }

    /// An error is the reason for a refusal.
    pub(crate) fn check(&self, headers: &HeaderMap) -> Result<(), &'static str> {
        let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or("?"));
        let address = text(header::HOST);
        let is_listed = |address: &str| self.names.iter().any(|name| name.eq_ignore_ascii_case(host_of(address)));
        let is_fixed = |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
        if !self.takes_any_host && address.is_some_and(|address| !is_listed(address) && !is_fixed(host_of(address))) {
            return Err("this node does not go by that host name; use its address, or give a worker --allow-host NAME");
        }
        let Some(origin) = text(header::ORIGIN) else { return Ok(()) };
        match origin.split_once("://") {
            Some((_, site)) if self.has_pages && Some(site) == address => Ok(()),
            _ => Err("this node answers no pages of other sites"),
        }
    }
}

/// `address` without its port.
fn host_of(address: &str) -> &str {
    address.trim_end_matches(|c: char| c.is_ascii_digit()).strip_suffix(':').unwrap_or(address)
}
