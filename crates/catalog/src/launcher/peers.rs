//! The members, their ports, and requests for their launchers' reports.

use std::{fmt::Display, sync::Arc};

use anyhow::{Context, ensure};
use axum::{Json, Router, routing::get};
use baton_security::{Credentials, Files};
use futures::future::join_all;
use parking_lot::Mutex;

use super::{presence::Presence, report::Report};
use crate::{
    Options,
    etcd::endpoint::Endpoint,
    http::{Address, Http, Port, REPORT_PATH, REPORT_WITHIN},
};

#[derive(Clone)]
pub(super) struct Peers {
    /// Sorted, so that all launchers number the members alike.
    members: Vec<Address>,
    endpoints: Vec<Arc<Endpoint>>,
    pub me: usize,
    /// Of etcd.
    pub release: &'static str,
    pub http: Http,
    pub credentials: Option<Arc<Credentials>>,
    /// Whether web pages must be kept out. With credentials etcd lets in no browser anyway.
    pub refuses_browsers: bool,
    /// Whether that is done by the `Host`, which locks out most other clients too, and not by a relay.
    pub requires_own_host: bool,
    /// See [`Options::peer_files`].
    pub peer_files: Option<Arc<Files>>,
}

impl Peers {
    pub fn new(options: &Options, release: &'static str) -> anyhow::Result<Peers> {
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
        let (refuses_browsers, requires_own_host) = (credentials.is_none(), options.requires_own_host);
        let http = Http::new(credentials.as_deref());
        Ok(Peers {
            endpoints: members.iter().map(|member| Arc::new(Endpoint::new(http.clone(), member.clone()))).collect(),
            members,
            me,
            release,
            http,
            credentials,
            refuses_browsers,
            requires_own_host,
            peer_files: options.peer_files.clone(),
        })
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

    pub fn endpoint(&self, member: usize) -> Arc<Endpoint> {
        self.endpoints[member].clone()
    }

    /// Answers the other launchers. The list of members goes along, as counting majorities of two lists is unsound.
    /// While it is absent, they get no report.
    pub fn router(&self, report: Arc<Mutex<Report>>, presence: Arc<Presence>) -> Router {
        let members = self.description();
        let answer = async move || match presence.is_absent() {
            true => Err(axum::http::StatusCode::SERVICE_UNAVAILABLE),
            false => Ok(Json((members, *report.lock()))),
        };
        Router::new().route(REPORT_PATH, get(answer))
    }

    pub async fn report(&self, member: usize) -> Option<Report> {
        let address = self.address(member, Port::Launchers);
        let (members, report) = self.http.report(&self.members[member]).await?;
        if members != self.description() {
            tracing::warn!("{address} was given other members or another etcd ({members}); give every member the same");
            tokio::time::sleep(REPORT_WITHIN).await;
            return None;
        }
        Some(report)
    }

    /// Of all members, by their numbers.
    pub async fn reports(&self, own: Report) -> Vec<Option<Report>> {
        let mut reports = self.reports_of_others().await;
        reports.insert(self.me, Some(own));
        reports
    }

    pub async fn reports_of_others(&self) -> Vec<Option<Report>> {
        join_all(self.others().map(|other| self.report(other))).await
    }

    fn description(&self) -> String {
        let names = Vec::from_iter(self.members.iter().map(Address::to_string));
        format!("{} with etcd {}", names.join(","), self.release)
    }
}
