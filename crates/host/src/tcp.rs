//! Real sockets, and the sorting of one port's connections into peers and clients.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use baton_security::{Accepted, Credentials};
use bytes::Bytes;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{Mutex, mpsc},
    time::{sleep, timeout},
};

use crate::{
    Network, PEER_BYTE, PortLimits, Slot, Socket, accept_all,
    port::{owner, turn_away},
    udp::Udp,
};

/// Every worker of a large cluster may dial at the same moment, and a dropped SYN costs a second.
const BACKLOG: u32 = 4096;
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// How long a connection may stay open without saying anything.
const FIRST_BYTE_WITHIN: Duration = Duration::from_secs(30);
/// Only frees the sockets of machines that vanished. Failures are noticed by other means, long before.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(600);

/// For clients. Peers are not counted once they are known to be such, as the fleet's size bounds them.
const LIMITS: PortLimits = PortLimits { signed_in: 2048, unfinished_bytes: 16 << 20 };

/// The first byte of a TLS handshake.
const TLS_BYTE: u8 = 0x16;
/// The answer to plain HTTP on a secured port, in the form of the API's refusals.
const ONLY_TLS: &[u8] = b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-type: application/json\r\n\r\n\
    {\"invalid\": \"this worker speaks only TLS; use https, or set BATON_CA to the fleet's ca.pem\"}";

/// Listens on `host:port`, also if a process that has just died did so.
pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let mut addresses: Vec<_> = tokio::net::lookup_host(address).await?.collect();
    addresses.sort_by_key(|address| address.is_ipv6());
    let address = *addresses.first().ok_or_else(|| io::Error::other("the name has no address"))?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(crate) struct Tcp {
    peers: Mutex<mpsc::Receiver<Socket>>,
    /// None if another process has the port for datagrams.
    udp: Option<Arc<Udp>>,
    credentials: Option<Arc<Credentials>>,
}

/// Where accepted connections go.
struct Demultiplexer {
    peers: mpsc::Sender<Socket>,
    clients: mpsc::Sender<(Socket, Slot)>,
    credentials: Option<Arc<Credentials>>,
}

impl Tcp {
    /// Starts accepting. The receiver gets the connections that are not from peers.
    pub fn start(
        listener: TcpListener,
        credentials: Option<Arc<Credentials>>,
    ) -> (Tcp, mpsc::Receiver<(Socket, Slot)>) {
        let udp = listener.local_addr().and_then(|address| Udp::bind(address, credentials.clone()));
        let udp = udp.inspect_err(|error| tracing::warn!(%error, "without its UDP port, this worker may be taken for dead when it is only slow")).ok();
        let (to_peers, peers) = mpsc::channel(BACKLOG as usize);
        let (to_clients, clients) = mpsc::channel(BACKLOG as usize);
        let demultiplexer =
            Arc::new(Demultiplexer { peers: to_peers, clients: to_clients, credentials: credentials.clone() });
        let taker = demultiplexer.clone();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = async { tokio::join!(demultiplexer.peers.closed(), demultiplexer.clients.closed()) } => {}
                _ = accept_all(listener, LIMITS, move |stream, slot| taker.clone().take(stream, slot)) => {}
            }
        });
        (Tcp { peers: Mutex::new(peers), udp, credentials }, clients)
    }
}

#[async_trait]
impl Network for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        let stream = connect_with_hedge(address).await?;
        // The kernel may pick the very port that is being dialled as the source, if nobody listens on it.
        if stream.local_addr()? == stream.peer_addr()? {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        owner::check_listener(stream.peer_addr()?)?;
        tune(&stream)?;
        Ok(match &self.credentials {
            Some(credentials) => Box::new(credentials.dial(address, stream).await?),
            None => Box::new(stream),
        })
    }

    async fn accept(&self) -> Socket {
        match self.peers.lock().await.recv().await {
            Some(socket) => socket,
            None => std::future::pending().await,
        }
    }

    fn send_datagram(&self, address: &str, contents: Bytes) {
        if let Some(udp) = &self.udp {
            udp.send(address, contents);
        }
    }

    async fn receive_datagram(&self) -> Bytes {
        match &self.udp {
            Some(udp) => udp.receive().await,
            None => std::future::pending().await,
        }
    }
}

enum Sorted {
    Peer(Socket),
    Client(Socket),
}

impl Demultiplexer {
    async fn take(self: Arc<Self>, stream: TcpStream, slot: Slot) {
        match self.sort(stream).await {
            Ok(Sorted::Peer(socket)) => drop(self.peers.send(socket).await),
            Ok(Sorted::Client(socket)) => drop(self.clients.send((socket, slot)).await),
            Err(error) => slot.report(&error),
        }
    }

    async fn sort(&self, mut stream: TcpStream) -> io::Result<Sorted> {
        let mut first = [0];
        tune(&stream)?;
        if timeout(FIRST_BYTE_WITHIN, stream.peek(&mut first)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        match (&self.credentials, first[0]) {
            (None, PEER_BYTE) => Ok(Sorted::Peer(Box::new(stream))),
            (None, _) => Ok(Sorted::Client(Box::new(stream))),
            (Some(credentials), TLS_BYTE) => Ok(match credentials.accept(stream).await? {
                Accepted::Peer(stream) => Sorted::Peer(Box::new(stream)),
                Accepted::Client(stream) => Sorted::Client(Box::new(stream)),
            }),
            (Some(_), _) => {
                turn_away(&mut stream, ONLY_TLS).await?;
                Err(io::Error::new(io::ErrorKind::InvalidData, "it does not speak TLS"))
            }
        }
    }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    shorten_timers(stream);
    SockRef::from(stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))
}

/// Linux waits at least 200 ms before it sends a lost packet again, unless later packets show the loss. An iteration
/// waits for the slowest of thousands of lone packets, so with any loss it would pay that each time. A kernel that lacks
/// an option goes without: the first two came with Linux 6.15.
#[cfg(target_os = "linux")]
fn shorten_timers(stream: &TcpStream) {
    const TCP_RTO_MIN_US: i32 = 45;
    const TCP_DELACK_MAX_US: i32 = 46;
    let socket = std::os::fd::AsRawFd::as_raw_fd(stream);
    for (option, value) in
        [(TCP_RTO_MIN_US, 40_000), (TCP_DELACK_MAX_US, 20_000), (libc::TCP_THIN_LINEAR_TIMEOUTS, 1i32)]
    {
        // SAFETY: the pointer is to a live integer of the size that is given.
        unsafe {
            libc::setsockopt(socket, libc::IPPROTO_TCP, option, (&raw const value).cast(), size_of::<i32>() as _)
        };
    }
}

/// The kernel waits a second after a lost SYN. So a second socket is dialled beside the first, and the quicker is kept.
async fn connect_with_hedge(address: &str) -> io::Result<TcpStream> {
    let second = async {
        sleep(HEDGE_DELAY).await;
        TcpStream::connect(address).await
    };
    tokio::select! {
        biased;
        stream = TcpStream::connect(address) => stream,
        Ok(stream) = second => Ok(stream),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn one_port_serves_peers_and_clients_past_a_silent_connection() {
        let listener = listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (tcp, mut clients) = Tcp::start(listener, None);
        let _silent = tcp.connect(&address).await.unwrap();
        let (mut peer, mut client) = (tcp.connect(&address).await.unwrap(), tcp.connect(&address).await.unwrap());
        peer.write_u8(PEER_BYTE).await.unwrap();
        client.write_u8(b'G').await.unwrap();
        assert_eq!(tcp.accept().await.read_u8().await.unwrap(), PEER_BYTE);
        assert_eq!(clients.recv().await.unwrap().0.read_u8().await.unwrap(), b'G');
    }
}
