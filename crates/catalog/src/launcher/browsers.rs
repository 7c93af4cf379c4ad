//! Keeps web pages out of an etcd that has no credentials.
//!
//! etcd carries out a request from any origin. A page could enrol a worker of its own, add a member, or remove every key,
//! and by DNS rebinding it could also send Raft's messages. So the peers' port shows a certificate that nobody has signed.
//! The clients' port either takes only a `Host` that no URL has, or belongs to a [`Relay`]. None of this is a secret: any
//! other program that reaches the ports can still use them.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    thread::{self, JoinHandle},
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::oneshot,
    time::sleep,
};

use super::POLL;

/// A browser puts this into every POST, and into the request for a WebSocket. etcd has no other way to its keys.
const ORIGIN: &[u8] = b"\norigin:";
/// How gRPC begins, whose bytes may be any. No browser speaks HTTP/2 without TLS.
const HTTP_2: &[u8] = b"PRI ";
const REFUSAL: &[u8] = b"HTTP/1.1 403 Forbidden\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";

/// The setting for the peers' port of an etcd that is about to start on this data directory.
pub(super) fn keep_from_peers(data: &Path) -> &'static str {
    // etcd makes these certificates if they are missing, and would not start with ones that a crash has left half written.
    let _ = fs::remove_dir_all(data.join("fixtures"));
    "--peer-auto-tls=true"
}

/// Has the clients' port for as long as etcd runs, and passes on every byte until a request names an `Origin`.
pub(super) struct Relay {
    /// Where etcd must listen: a port of a random loopback address, which no page can guess.
    pub hidden: SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Relay {
    pub async fn start(public: SocketAddr) -> io::Result<Relay> {
        let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
        let hidden = std::net::TcpListener::bind((Ipv4Addr::new(127, a, b, c), 0))?.local_addr()?;
        let listener = baton_host::listen(&public.to_string()).await?.into_std()?;
        let (stop, stopped) = oneshot::channel();
        // A thread of its own, as a busy fleet must not make the launcher look absent.
        let thread = thread::Builder::new().name("etcd-relay".into()).spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.expect("a runtime takes only a few descriptors").block_on(async {
                tokio::spawn(accept(TcpListener::from_std(listener).expect("the runtime is new"), hidden));
                let _ = stopped.await;
            });
        })?;
        Ok(Relay { hidden, running: Some((stop, thread)) })
    }
}

impl Drop for Relay {
    /// The port is free afterwards.
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

async fn accept(listener: TcpListener, hidden: SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(relay(client, hidden))),
            Err(_) => sleep(POLL).await,
        }
    }
}

async fn relay(mut client: TcpStream, hidden: SocketAddr) -> io::Result<()> {
    // etcd may be starting. If it does not, the relay ends.
    let mut etcd = loop {
        match TcpStream::connect(hidden).await {
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => sleep(POLL).await,
            connected => break connected?,
        }
    };
    [&client, &etcd].iter().try_for_each(|stream| stream.set_nodelay(true))?;
    // As etcd would, so that the connections of a machine that has vanished end.
    socket2::SockRef::from(&client).set_keepalive(true)?;
    let ((mut requests, mut to_client), (mut answers, mut to_etcd)) = (client.split(), etcd.split());
    let forward = async {
        let (mut scan, mut buffer) = (Scan::default(), vec![0; 16 << 10]);
        loop {
            match requests.read(&mut buffer).await? {
                0 => break,
                count if scan.finds_origin(&buffer[..count]) => return io::Result::Ok(()),
                count => to_etcd.write_all(&buffer[..count]).await?,
            }
        }
        to_etcd.shutdown().await?;
        std::future::pending().await
    };
    tokio::select! {
        refused = forward => refused?,
        ended = tokio::io::copy(&mut answers, &mut to_client) => return ended.map(drop),
    }
    to_client.write_all(REFUSAL).await
}

/// Looks at all that a client sends, so it need not know where a request ends. JSON has no such line.
#[derive(Default)]
struct Scan {
    beginning: Vec<u8>,
    /// How much of [`ORIGIN`] the last bytes were.
    matched: usize,
}

impl Scan {
    fn finds_origin(&mut self, bytes: &[u8]) -> bool {
        self.beginning.extend(bytes.iter().take(HTTP_2.len() - self.beginning.len()));
        self.beginning != HTTP_2
            && bytes.iter().any(|byte| {
                let goes_on = byte.to_ascii_lowercase() == ORIGIN[self.matched];
                self.matched = if goes_on { self.matched + 1 } else { usize::from(*byte == ORIGIN[0]) };
                self.matched == ORIGIN.len()
            })
    }
}

#[test]
fn an_origin_is_found_in_a_later_request_and_in_pieces() {
    let requests = b"GET /health HTTP/1.1\r\n\r\nPOST /v3/kv/put HTTP/1.1\r\nOrigin: null\r\n\r\n";
    for size in 1..requests.len() {
        let mut scan = Scan::default();
        assert!(requests.chunks(size).any(|piece| scan.finds_origin(piece)));
    }
}
