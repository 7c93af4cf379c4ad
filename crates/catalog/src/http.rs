//! What the clients and servers of this crate share.

use std::{error::Error, fmt, sync::Arc, time::Duration};

use anyhow::Context;
use axum::{
    Extension, Router,
    extract::{DefaultBodyLimit, Request},
    middleware,
};
use baton_host::{PortLimits, Slot, owner::check_listener};
use baton_http::{Server, Sites, check_dialled};
use baton_security::Credentials;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio_rustls::TlsConnector;
use tower::util::MapResultLayer;

use crate::{MAX_TRANSACTION_BYTES, Options};

/// Every worker keeps a few connections.
const LIMITS: PortLimits = PortLimits { signed_in: 8192, unfinished_bytes: 32 << 20 };

/// No call to a catalog lasts longer, but for a large read that is on its way. It leaves room for an election and a slow disk.
pub(crate) const CALL_WITHIN: Duration = Duration::from_secs(5);
/// Not even such a read lasts longer, or a server that trickles could hold it for ever.
pub(crate) const READ_WITHIN: Duration = Duration::from_secs(20);
/// Where the launcher of a member of etcd reports on it.
pub(crate) const REPORT_PATH: &str = "/member";
pub(crate) const REPORT_WITHIN: Duration = Duration::from_millis(500);

/// The ports of a member of etcd, counted from the one that it was given.
#[derive(Clone, Copy)]
pub(crate) enum Port {
    Clients,
    Peers,
    Launchers,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Address {
    pub host: String,
    pub port: u16,
}

impl Address {
    pub fn parse(text: &str) -> Option<Address> {
        let (host, port) = text.rsplit_once(':')?;
        let is_plain = !host.is_empty() && !host.contains(['/', '@', '?', '#']);
        reqwest::Url::parse(&format!("http://{text}")).ok().filter(|_| is_plain)?;
        Some(Address { host: host.into(), port: port.parse().ok()? })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

/// A client of this crate's servers, and of etcd.
#[derive(Clone)]
pub(crate) struct Http {
    pub client: reqwest::Client,
    /// For etcd's gRPC.
    pub tls: Option<TlsConnector>,
}

impl Http {
    pub fn new(credentials: Option<&Credentials>) -> Http {
        // A proxy in the environment is meant for the internet, and might also resend a write.
        let builder = reqwest::Client::builder().no_proxy().tcp_nodelay(true).read_timeout(CALL_WITHIN);
        let builder = builder.pool_idle_timeout(baton_http::CLIENT_IDLE_TIMEOUT);
        let builder = builder.connector_layer(MapResultLayer::new(|dialled| check_dialled(dialled, check_listener)));
        let config = credentials.map(Credentials::catalog_config);
        let builder = config.iter().cloned().fold(builder, |builder, config| builder.use_preconfigured_tls(config));
        let tls = config.map(|mut config| {
            config.alpn_protocols = vec![b"h2".into()];
            Arc::new(config).into()
        });
        Http { client: builder.build().expect("all that TLS needs has been loaded"), tls }
    }

    pub fn url(&self, address: impl fmt::Display, path: &str) -> String {
        format!("{}://{address}{path}", if self.tls.is_some() { "https" } else { "http" })
    }

    /// What the launcher of this member of etcd was given, and its report.
    pub async fn report<T: DeserializeOwned>(&self, member: &Address) -> Option<(String, T)> {
        let launcher = Address { port: member.port.checked_add(Port::Launchers as u16)?, ..member.clone() };
        self.client.get(self.url(launcher, REPORT_PATH)).timeout(REPORT_WITHIN).send().await.ok()?.json().await.ok()
    }
}

pub(crate) fn causes<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

/// The root cause, which is the only part of an HTTP error that tells an operator anything.
pub(crate) fn explain(error: &(dyn Error + 'static)) -> String {
    baton_security::explain(error).or_else(|| causes(error).last().map(ToString::to_string)).unwrap_or_default()
}

pub(crate) async fn listen(address: &str) -> anyhow::Result<TcpListener> {
    baton_host::listen(address).await.with_context(|| format!("cannot listen on {address}"))
}

/// Serves `routes` for ever. With credentials it lets in only machines of the fleet, and it never lets in a web page.
pub(crate) async fn serve(listener: TcpListener, options: &Options, routes: Router) -> anyhow::Result<()> {
    // Beyond loopback, workers may know this machine by names that it does not know itself.
    let is_local = options.credentials.is_none() && listener.local_addr()?.ip().is_loopback();
    let name = Address::parse(&options.listen).map(|address| address.host).filter(|_| is_local);
    // There are no tokens here, so a whole request is all that a connection has to show.
    let sign_in = async |Extension(slot): Extension<Arc<Slot>>, request: Request| {
        slot.sign_in(&slot.caller().ip().to_string());
        request
    };
    let routes = routes.layer(middleware::map_request(sign_in)).layer(DefaultBodyLimit::disable());
    let server = Server::with_limit(routes, Sites::programs(name), 2 * MAX_TRANSACTION_BYTES);
    let credentials = options.credentials.clone();
    baton_host::accept_all(listener, LIMITS, move |stream, slot| {
        let (server, credentials) = (server.clone(), credentials.clone());
        async move {
            let _ = stream.set_nodelay(true);
            let Some(credentials) = credentials else { return server.serve(Box::new(stream), slot).await };
            match credentials.accept_node(stream).await {
                Ok(stream) => server.serve(Box::new(stream), slot).await,
                Err(error) => slot.report(&error),
            }
        }
    })
    .await;
    Ok(())
}
