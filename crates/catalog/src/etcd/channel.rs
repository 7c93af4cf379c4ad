//! The one HTTP/2 connection that all calls and watches of a process share with a member of etcd.

use std::{io, time::Duration};

use baton_host::Socket;
use hyper_util::rt::TokioIo;
use socket2::{SockRef, TcpKeepalive};
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::{TlsConnector, rustls::pki_types::ServerName};
use tonic::transport::{Channel, Endpoint};

use crate::http::Address;

/// A link is dead if the other kernel acknowledges nothing for so long. A member that is only overloaded keeps its connections,
/// as their handshakes would be more load.
const LINK_SILENCE: Duration = Duration::from_secs(3);
/// A member that is silent for so long is pinged, and is frozen if that takes as long again. etcd allows no more pings.
const MEMBER_SILENCE: Duration = Duration::from_secs(5);

/// It dials when it is used, and again after it has broken.
pub(super) fn open(address: Address, tls: Option<TlsConnector>) -> Channel {
    Endpoint::from_shared(format!("http://{address}"))
        .expect("the address has been parsed")
        .connect_timeout(2 * MEMBER_SILENCE)
        .http2_keep_alive_interval(MEMBER_SILENCE)
        .keep_alive_timeout(MEMBER_SILENCE)
        .connect_with_connector_lazy(tower::service_fn(move |_| dial(address.clone(), tls.clone())))
}

async fn dial(address: Address, tls: Option<TlsConnector>) -> io::Result<TokioIo<Socket>> {
    let stream = timeout(LINK_SILENCE, TcpStream::connect(address.to_string())).await??;
    baton_host::owner::check_listener(stream.peer_addr()?)?;
    stream.set_nodelay(true)?;
    SockRef::from(&stream)
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(LINK_SILENCE).with_interval(LINK_SILENCE))?;
    #[cfg(target_os = "linux")]
    SockRef::from(&stream).set_tcp_user_timeout(Some(LINK_SILENCE))?;
    let Some(tls) = tls else { return Ok(TokioIo::new(Box::new(stream))) };
    let name = ServerName::try_from(address.host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)?;
    Ok(TokioIo::new(Box::new(tls.connect(name, stream).await?)))
}
