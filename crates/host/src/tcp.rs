//! Real sockets, and the sorting of one port's connections into peers and clients.

use std::{io, time::Duration};

use async_trait::async_trait;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{Mutex, mpsc},
    time::{sleep, timeout},
};

use crate::{Network, PEER_BYTE, Socket};

/// Every worker of a large cluster may dial at the same moment, and a dropped SYN costs a second.
const BACKLOG: u32 = 4096;
/// How long a connection may stay open without saying anything.
const FIRST_BYTE_WITHIN: Duration = Duration::from_secs(60);
/// Only frees the sockets of machines that vanished. Failures are noticed by other means, long before.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(600);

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
    peers: Mutex<mpsc::Receiver<TcpStream>>,
}

impl Tcp {
    /// Starts accepting. The receiver gets the connections that are not from peers.
    pub fn start(listener: TcpListener) -> (Tcp, mpsc::Receiver<TcpStream>) {
        let (to_peers, peers) = mpsc::channel(BACKLOG as usize);
        let (to_clients, clients) = mpsc::channel(BACKLOG as usize);
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = async { tokio::join!(to_peers.closed(), to_clients.closed()) } => {}
                _ = accept_all(listener, &to_peers, &to_clients) => {}
            }
        });
        (Tcp { peers: Mutex::new(peers) }, clients)
    }
}

#[async_trait]
impl Network for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        let stream = TcpStream::connect(address).await?;
        // The kernel may pick the very port that is being dialled as the source, if nobody listens on it.
        if stream.local_addr()? == stream.peer_addr()? {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        tune(&stream)?;
        Ok(Box::new(stream))
    }

    async fn accept(&self) -> Socket {
        match self.peers.lock().await.recv().await {
            Some(stream) => Box::new(stream),
            None => std::future::pending().await,
        }
    }
}

async fn accept_all(listener: TcpListener, peers: &mpsc::Sender<TcpStream>, clients: &mpsc::Sender<TcpStream>) {
    loop {
        match listener.accept().await {
            // A task for each, so that a silent one holds up nobody. The limit on open files bounds them.
            Ok((stream, _)) => drop(tokio::spawn(sort(stream, peers.clone(), clients.clone()))),
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

async fn sort(stream: TcpStream, peers: mpsc::Sender<TcpStream>, clients: mpsc::Sender<TcpStream>) {
    let mut first = [0];
    if tune(&stream).is_ok()
        && let Ok(Ok(1)) = timeout(FIRST_BYTE_WITHIN, stream.peek(&mut first)).await
    {
        let _ = if first == [PEER_BYTE] { peers } else { clients }.send(stream).await;
    }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn one_port_serves_peers_and_clients_past_a_silent_connection() {
        let listener = listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (tcp, mut clients) = Tcp::start(listener);
        let _silent = tcp.connect(&address).await.unwrap();
        let (mut peer, mut client) = (tcp.connect(&address).await.unwrap(), tcp.connect(&address).await.unwrap());
        peer.write_u8(PEER_BYTE).await.unwrap();
        client.write_u8(b'G').await.unwrap();
        assert_eq!(tcp.accept().await.read_u8().await.unwrap(), PEER_BYTE);
        assert_eq!(clients.recv().await.unwrap().read_u8().await.unwrap(), b'G');
    }
}
