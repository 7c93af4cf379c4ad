//! What the clients and servers of this crate share.

use std::{error::Error, fmt, io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
use axum::{
    Router,
    serve::{Listener, ListenerExt},
};
use baton_host::Socket;
use baton_security::Credentials;
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
};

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

/// The root cause, which is the only part of an HTTP error that tells an operator anything.
pub(crate) fn explain(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    baton_security::explain(error).or_else(|| causes.last().map(ToString::to_string)).unwrap_or_default()
}

pub(crate) async fn listen(address: &str) -> anyhow::Result<TcpListener> {
    baton_host::listen(address).await.with_context(|| format!("cannot listen on {address}"))
}

pub(crate) async fn serve(
    listener: TcpListener,
    credentials: Option<Arc<Credentials>>,
    router: Router,
) -> anyhow::Result<()> {
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    match credentials {
        Some(credentials) => axum::serve(Secured { listener, credentials, handshakes: JoinSet::new() }, router).await?,
        None => axum::serve(listener, router).await?,
    }
    Ok(())
}

/// Lets in only machines of the fleet.
struct Secured<L> {
    listener: L,
    credentials: Arc<Credentials>,
    /// A task for each, so that a silent one holds up nobody. The limit on open files bounds them.
    handshakes: JoinSet<(io::Result<Socket>, SocketAddr)>,
}

impl<L: Listener<Io = TcpStream, Addr = SocketAddr>> Listener for Secured<L> {
    type Io = Socket;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Socket, SocketAddr) {
        loop {
            tokio::select! {
                biased;
                Some(Ok((outcome, caller))) = self.handshakes.join_next() => match outcome {
                    Ok(socket) => return (socket, caller),
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        tracing::warn!(%caller, "refused a connection: {error}");
                    }
                    Err(_) => {}
                },
                (stream, caller) = self.listener.accept() => {
                    let credentials = self.credentials.clone();
                    self.handshakes.spawn(async move {
                        (credentials.accept_node(stream).await.map(|stream| Box::new(stream) as Socket), caller)
                    });
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
