//! What the clients and servers of this crate share.

use std::{error::Error, fmt, sync::Arc, time::Duration};

use anyhow::Context;
use axum::{Extension, Router, extract::Request, middleware};
use baton_host::{PortLimits, Slot};
use baton_http::{Server, Sites};
use baton_security::Credentials;
use reqwest::{RequestBuilder, StatusCode};
use tokio::{net::TcpListener, time::timeout};

use crate::Options;

/// Every worker keeps a few connections, and a large submission is written as several values at once.
const LIMITS: PortLimits = PortLimits { signed_in: 8192, unfinished_bytes: 32 << 20 };

/// No call to a catalog lasts longer, but for a large read that is on its way. It leaves room for an election and a slow disk.
pub(crate) const CALL_WITHIN: Duration = Duration::from_secs(5);
/// Not even such a read lasts longer, or a server that trickles could hold it for ever.
pub(crate) const READ_WITHIN: Duration = Duration::from_secs(300);
/// An answer makes progress each time that so much more of it has arrived.
const PROGRESS_BYTES: usize = 16 << 10;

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
    scheme: &'static str,
}

impl Http {
    pub fn new(credentials: Option<&Credentials>) -> Http {
        // A proxy in the environment is meant for the internet, and might also resend a write.
        let builder = reqwest::Client::builder().no_proxy().tcp_nodelay(true).timeout(CALL_WITHIN);
        let builder = builder.pool_idle_timeout(baton_http::CLIENT_IDLE_TIMEOUT);
        let (builder, scheme) = match credentials {
            Some(credentials) => (builder.use_preconfigured_tls(credentials.catalog_config()), "https"),
            None => (builder, "http"),
        };
        Http { client: builder.build().expect("all that TLS needs has been loaded"), scheme }
    }

    pub fn url(&self, address: impl fmt::Display, path: &str) -> String {
        format!("{}://{address}{path}", self.scheme)
    }
}

/// A request has got no whole answer.
pub(crate) struct Unanswered {
    pub cause: String,
    /// Whether the server may have got the request.
    pub was_sent: bool,
}

impl From<reqwest::Error> for Unanswered {
    fn from(error: reqwest::Error) -> Self {
        Self { cause: explain(&error), was_sent: !error.is_connect() }
    }
}

/// Sends a request, and reads its answer. All of that may take as long as `limit`, if the server is never silent for `silence`.
pub(crate) async fn exchange(
    request: RequestBuilder,
    limit: Duration,
    silence: Duration,
    on_progress: impl Fn(),
) -> Result<(StatusCode, Vec<u8>), Unanswered> {
    let silent = |_| Unanswered { cause: "operation timed out".into(), was_sent: true };
    let mut response = timeout(silence, request.timeout(limit).send()).await.map_err(silent)??;
    let mut body = Vec::new();
    while let Some(chunk) = timeout(silence, response.chunk()).await.map_err(silent)?? {
        if body.len() % PROGRESS_BYTES + chunk.len() >= PROGRESS_BYTES {
            on_progress();
        }
        body.extend_from_slice(&chunk);
    }
    Ok((response.status(), body))
}

/// The root cause, which is the only part of an HTTP error that tells an operator anything.
fn explain(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    baton_security::explain(error).or_else(|| causes.last().map(ToString::to_string)).unwrap_or_default()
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
    let server = Server::new(routes.layer(middleware::map_request(sign_in)), Sites::programs(name));
    baton_host::accept_all(listener, LIMITS, |stream, slot| {
        let (server, credentials) = (server.clone(), options.credentials.clone());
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
