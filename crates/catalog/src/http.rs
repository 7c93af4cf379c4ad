//! What the clients and servers of this crate share.

use std::{error::Error, fmt, time::Duration};

use anyhow::Context;
use axum::{Router, serve::ListenerExt};

/// No call to a catalog lasts longer. It leaves room for an election and a slow disk.
pub(crate) const CALL_WITHIN: Duration = Duration::from_secs(5);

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

pub(crate) fn client() -> reqwest::Client {
    // A proxy in the environment is meant for the internet, and might also resend a write.
    let builder = reqwest::Client::builder().no_proxy().tcp_nodelay(true).timeout(CALL_WITHIN);
    builder.build().expect("a client without TLS needs nothing that could be missing")
}

/// The root cause, which is the only part of an HTTP error that tells an operator anything.
pub(crate) fn explain(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    causes.last().map(ToString::to_string).unwrap_or_default()
}

pub(crate) async fn listen(address: &str) -> anyhow::Result<tokio::net::TcpListener> {
    baton_host::listen(address).await.with_context(|| format!("cannot listen on {address}"))
}

pub(crate) async fn serve(listener: tokio::net::TcpListener, router: Router) -> anyhow::Result<()> {
    Ok(axum::serve(listener.tap_io(|stream| drop(stream.set_nodelay(true))), router).await?)
}
