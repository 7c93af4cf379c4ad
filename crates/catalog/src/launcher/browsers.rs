//! Keeps web pages out of an etcd that has no credentials.
//!
//! etcd carries out a request from any origin. A page could enrol a worker of its own, add a member, or remove every key,
//! and by DNS rebinding it could also send Raft's messages. So the peers' port shows a certificate that nobody has signed.
//! The clients' port either takes only a `Host` that no URL has, or belongs to a [`Relay`]. That keeps out no other
//! program, unless the member also has [a certificate for its peers](crate::Options::peer_files).

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr},
    os::{
        fd::AsRawFd,
        unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    thread::{self, JoinHandle},
};

use baton_host::{Socket, owner};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, UnixStream},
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

/// Where etcd listens behind a [`Relay`].
pub(super) enum Hidden {
    /// A port of a random loopback address, which no page can guess.
    Loopback(SocketAddr),
    /// [`SOCKET_FILE`] in this private folder, where etcd must be started. The handle outlasts a cleaning of temporary files.
    File(PathBuf, OnceLock<fs::File>),
}

/// etcd takes only a name that looks like an address.
const SOCKET_FILE: &str = "clients:0";

impl Hidden {
    pub fn on_loopback() -> io::Result<Self> {
        let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
        std::net::TcpListener::bind((Ipv4Addr::new(127, a, b, c), 0))?.local_addr().map(Self::Loopback)
    }

    /// It is not in the `member`'s own folder, as many tools cannot copy a socket. Its name is random, so that no other user
    /// can have it, and begins like those that the member has left before, which are removed.
    pub fn in_private(member: &Path) -> io::Result<Self> {
        let member = fs::metadata(member)?;
        let (shared, prefix) = (std::env::temp_dir(), format!(".baton-etcd-{}-{}-", member.dev(), member.ino()));
        for entry in fs::read_dir(&shared).into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with(&prefix) {
                let _ = fs::remove_dir_all(entry.path());
            }
        }
        let folder = shared.join(format!("{prefix}{:x}", rand::random::<u64>()));
        fs::DirBuilder::new().mode(0o700).create(&folder).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot make {}; check TMPDIR: {error}", folder.display()))
        })?;
        Ok(Self::File(folder, OnceLock::new()))
    }

    pub fn url(&self) -> String {
        match self {
            Self::Loopback(address) => format!("http://{address}"),
            Self::File(..) => format!("unix://{SOCKET_FILE}"),
        }
    }

    async fn connect(&self) -> io::Result<Socket> {
        match self {
            Self::Loopback(address) => {
                let stream = TcpStream::connect(address).await?;
                stream.set_nodelay(true)?;
                Ok(Box::new(stream))
            }
            Self::File(folder, handle) => {
                if handle.get().is_none() {
                    let found =
                        fs::File::options().read(true).custom_flags(libc::O_PATH).open(folder.join(SOCKET_FILE))?;
                    handle.get_or_init(|| found);
                }
                Ok(Box::new(UnixStream::connect(format!("/proc/self/fd/{}", handle.wait().as_raw_fd())).await?))
            }
        }
    }
}

/// Has the clients' port for as long as etcd runs, and passes on every byte until a request names an `Origin`.
pub(super) struct Relay {
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Relay {
    /// Unless it `scans` for an `Origin`, etcd must refuse web pages by their `Host`.
    pub async fn start(public: SocketAddr, hidden: Hidden, scans: bool) -> io::Result<Relay> {
        let listener = baton_host::listen(&public.to_string()).await?.into_std()?;
        let (stop, stopped) = oneshot::channel();
        // A thread of its own, as a busy fleet must not make the launcher look absent.
        let thread = thread::Builder::new().name("etcd-relay".into()).spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.expect("a runtime takes only a few descriptors").block_on(async {
                tokio::spawn(accept(
                    TcpListener::from_std(listener).expect("the runtime is new"),
                    hidden.into(),
                    scans,
                ));
                let _ = stopped.await;
            });
        })?;
        Ok(Relay { running: Some((stop, thread)) })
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

async fn accept(listener: TcpListener, hidden: Arc<Hidden>, scans: bool) {
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(relay(client, hidden.clone(), scans))),
            Err(_) => sleep(POLL).await,
        }
    }
}

async fn relay(mut client: TcpStream, hidden: Arc<Hidden>, scans: bool) -> io::Result<()> {
    owner::check_caller(&mut client).await?;
    // etcd may be starting. If it does not, the relay ends.
    let etcd = loop {
        match hidden.connect().await {
            Err(error) if matches!(error.kind(), io::ErrorKind::ConnectionRefused | io::ErrorKind::NotFound) => {
                sleep(POLL).await
            }
            connected => break connected?,
        }
    };
    client.set_nodelay(true)?;
    // As etcd would, so that the connections of a machine that has vanished end.
    socket2::SockRef::from(&client).set_keepalive(true)?;
    let ((mut requests, mut to_client), (mut answers, mut to_etcd)) = (client.split(), tokio::io::split(etcd));
    let forward = async {
        let (mut scan, mut buffer) = (Scan::default(), vec![0; 16 << 10]);
        loop {
            match requests.read(&mut buffer).await? {
                0 => break,
                count if scans && scan.finds_origin(&buffer[..count]) => return io::Result::Ok(()),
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
