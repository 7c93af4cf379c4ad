//! The members, their ports, and requests for their launchers' reports.

use std::{fmt::Display, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use axum::{Json, Router, routing::get};
use baton_security::Credentials;
use parking_lot::Mutex;

use super::report::Report;
use crate::{
    Options,
    etcd::gateway::Gateway,
    http::{Address, Http},
};

const REPORT_PATH: &str = "/member";
const REPORT_WITHIN: Duration = Duration::from_millis(500);

/// The ports of a member, counted from the one that it was given.
#[derive(Clone, Copy)]
pub(super) enum Port {
    Clients,
    Peers,
    Launchers,
}

#[derive(Clone)]
pub(super) struct Peers {
    /// Sorted, so that all launchers number the members alike.
    members: Vec<Address>,
    pub me: usize,
    pub http: Http,
    pub credentials: Option<Arc<Credentials>>,
    /// Whether etcd must be told to. With credentials it lets in no browser anyway.
    pub refuses_browsers: bool,
}

impl Peers {
    pub fn new(options: &Options) -> anyhow::Result<Peers> {
        let parse = |text: &String| {
            let address = Address::parse(text.trim()).filter(|address| (1..=u16::MAX - 2).contains(&address.port));
            address.with_context(|| format!("{text:?} is not HOST:PORT, with two more ports free after it"))
        };
        let mut members = options.members.iter().map(parse).collect::<anyhow::Result<Vec<_>>>()?;
        members.sort();
        for pair in members.windows(2) {
            let is_apart = pair[0].host != pair[1].host || pair[1].port - pair[0].port > 2;
            ensure!(is_apart, "the members {} and {} overlap: each takes three ports", pair[0], pair[1]);
        }
        let own = parse(&options.listen)?;
        let me = members.binary_search(&own).ok().with_context(|| format!("{own} must be one of the members"))?;
        let credentials = options.credentials.clone();
        let refuses_browsers = options.refuses_browsers && credentials.is_none();
        Ok(Peers { members, me, http: Http::new(credentials.as_deref()), credentials, refuses_browsers })
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn others(&self) -> impl Iterator<Item = usize> {
        (0..self.len()).filter(|&member| member != self.me)
    }

    pub fn address(&self, member: usize, port: Port) -> Address {
        Address { host: self.members[member].host.clone(), port: self.members[member].port + port as u16 }
    }

    /// What etcd knows a member by.
    pub fn peer_url(&self, member: usize) -> String {
        self.url(Port::Peers, self.address(member, Port::Peers))
    }

    /// Of an address that is such a port.
    pub fn url(&self, port: Port, address: impl Display) -> String {
        match port {
            Port::Peers if self.refuses_browsers => format!("https://{address}"),
            _ => self.http.url(address, ""),
        }
    }

    pub fn gateway(&self, member: usize) -> Gateway {
        Gateway { http: self.http.clone(), address: self.address(member, Port::Clients) }
    }

    /// Answers the other launchers. The list of members goes along, as counting majorities of two lists is unsound.
    pub fn router(&self, report: Arc<Mutex<Report>>) -> Router {
        let members = self.names();
        Router::new().route(REPORT_PATH, get(async move || Json((members, *report.lock()))))
    }

    pub async fn report(&self, member: usize) -> Option<Report> {
        let address = self.address(member, Port::Launchers);
        let response = self.http.client.get(self.http.url(&address, REPORT_PATH)).timeout(REPORT_WITHIN).send().await;
        let (members, report): (String, Report) = response.ok()?.json().await.ok()?;
        if members != self.names() {
            tracing::warn!("{address} was given other members ({members}); give every member the same list");
            tokio::time::sleep(REPORT_WITHIN).await;
            return None;
        }
        Some(report)
    }

    fn names(&self) -> String {
        self.members.iter().map(Address::to_string).collect::<Vec<_>>().join(",")
    }
}
