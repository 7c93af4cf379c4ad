//! Nodes joined by pipes in memory, whose bytes a test can slow down, hold and count.

use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use baton_host::{Host, Network, Runtime, Socket, Turn};
use baton_net::{Peers, Service};
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf, duplex, split},
    sync::mpsc,
    task::JoinSet,
    time::sleep,
};

#[derive(Default)]
pub struct Conditions {
    /// Nothing gets from the dialling end to the other, and no datagram gets anywhere.
    pub hold_forward: bool,
    /// The same for the first so many sockets that were dialled, while datagrams pass.
    pub stuck_sockets: usize,
    pub sockets: usize,
    /// Only small packets get back to the end that has dialled.
    pub drops_large_replies: bool,
    /// A socket is closed in the middle of each packet with a number that this divides.
    pub close_every: Option<usize>,
    /// The dialling end then reads an error of this kind, and not the end of the stream.
    pub closing_error: Option<io::ErrorKind>,
    /// The time for each packet of up to 64 KiB.
    pub packet_time: Duration,
    pub packets: usize,
}

impl Conditions {
    fn holds(&self, socket: usize) -> bool {
        self.hold_forward || socket <= self.stuck_sockets
    }

    /// Tells whether it is its socket's last.
    fn count_packet(&mut self) -> bool {
        self.packets += 1;
        self.close_every.is_some_and(|every| self.packets.is_multiple_of(every))
    }
}

#[derive(Clone, Default)]
pub struct Wires {
    pub conditions: Arc<Mutex<Conditions>>,
    listeners: Arc<Mutex<BTreeMap<String, mpsc::UnboundedSender<Socket>>>>,
    mailboxes: Arc<Mutex<BTreeMap<String, mpsc::UnboundedSender<Bytes>>>>,
}

/// Keeps the messages that it gets. Echoes a request, after as many seconds as its first byte says. The number is its
/// cluster.
#[derive(Default)]
pub struct Echo(pub Mutex<Vec<Bytes>>, pub AtomicU64);

#[async_trait]
impl Service for Echo {
    fn tag(&self) -> Option<u64> {
        Some(self.1.load(Relaxed))
    }

    fn message(&self, message: Bytes) {
        self.0.lock().push(message);
    }

    async fn request(&self, request: Bytes) -> Bytes {
        if request[0] > 0 {
            sleep(Duration::from_secs(request[0].into())).await;
        }
        request
    }
}

pub struct Node {
    pub peers: Peers,
    pub echo: Arc<Echo>,
    pub machine: Arc<Machine>,
}

pub struct Machine {
    wires: Wires,
    incoming: tokio::sync::Mutex<mpsc::UnboundedReceiver<Socket>>,
    datagrams: tokio::sync::Mutex<mpsc::UnboundedReceiver<Bytes>>,
    tasks: Mutex<JoinSet<()>>,
    random: AtomicU64,
}

impl Machine {
    pub fn stop_tasks(&self) {
        self.tasks.lock().abort_all();
    }
}

impl Wires {
    pub fn node(&self, address: &str) -> Node {
        self.node_known_as(address, address)
    }

    pub fn node_known_as(&self, address: &str, own_id: &str) -> Node {
        let (sender, incoming) = mpsc::unbounded_channel();
        self.listeners.lock().insert(address.into(), sender);
        let (sender, datagrams) = mpsc::unbounded_channel();
        self.mailboxes.lock().insert(address.into(), sender);
        let (incoming, datagrams, (tasks, random)) = (incoming.into(), datagrams.into(), Default::default());
        let machine = Arc::new(Machine { wires: self.clone(), incoming, datagrams, tasks, random });
        let host = Host {
            runtime: machine.clone(),
            network: machine.clone(),
            disk: Arc::new(NoDisk),
            cipher: Default::default(),
        };
        let echo = Arc::new(Echo::default());
        let peers = Peers::start(host, own_id.into(), echo.clone());
        peers.set_members(["a", "b"].into_iter().map(|name| (name.into(), name)));
        Node { peers, echo, machine }
    }

    pub fn kill(&self, address: &str, node: &Node) {
        self.listeners.lock().remove(address);
        node.machine.stop_tasks();
    }

    async fn carry(self, mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, forward: Option<usize>) {
        let mut packet = vec![0; 64 << 10];
        while let Ok(count @ 1..) = from.read(&mut packet).await {
            while forward.is_some_and(|socket| self.conditions.lock().holds(socket)) {
                sleep(Duration::from_millis(10)).await;
            }
            while forward.is_none() && count > 1300 && self.conditions.lock().drops_large_replies {
                sleep(Duration::from_millis(10)).await;
            }
            let packet_time = self.conditions.lock().packet_time;
            sleep(packet_time).await;
            let is_last = self.conditions.lock().count_packet();
            if to.write_all(&packet[..if is_last { count / 2 } else { count }]).await.is_err() || is_last {
                break;
            }
        }
        let _ = to.shutdown().await;
    }
}

struct Failing(io::ErrorKind);

impl AsyncRead for Failing {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, _: &mut ReadBuf) -> Poll<io::Result<()>> {
        Poll::Ready(Err(self.0.into()))
    }
}

#[async_trait]
impl Network for Machine {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        if address == "black hole" {
            std::future::pending::<()>().await;
        }
        let listener = self.wires.listeners.lock().get(address).cloned().ok_or(io::ErrorKind::ConnectionRefused)?;
        let ((near, near_wire), (far, far_wire)) = (duplex(64 << 10), duplex(64 << 10));
        let ((from_near, to_near), (from_far, to_far)) = (split(near_wire), split(far_wire));
        self.wires.conditions.lock().sockets += 1;
        let number = self.wires.conditions.lock().sockets;
        tokio::spawn(self.wires.clone().carry(from_near, to_far, Some(number)));
        tokio::spawn(self.wires.clone().carry(from_far, to_near, None));
        let _ = listener.send(Box::new(far));
        let Some(kind) = self.wires.conditions.lock().closing_error else { return Ok(Box::new(near)) };
        let (reading, writing) = split(near);
        Ok(Box::new(tokio::io::join(reading.chain(Failing(kind)), writing)))
    }

    async fn accept(&self) -> Socket {
        match self.incoming.lock().await.recv().await {
            Some(socket) => socket,
            None => std::future::pending().await,
        }
    }

    fn send_datagram(&self, address: &str, contents: Bytes) {
        let mut conditions = self.wires.conditions.lock();
        conditions.packets += 1;
        if let Some(mailbox) = self.wires.mailboxes.lock().get(address).filter(|_| !conditions.hold_forward) {
            let _ = mailbox.send(contents);
        }
    }

    async fn receive_datagram(&self) -> Bytes {
        match self.datagrams.lock().await.recv().await {
            Some(contents) => contents,
            None => std::future::pending().await,
        }
    }
}

impl Runtime for Machine {
    fn is_at_work(&self, _: u64) -> bool {
        false
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.tasks.lock().spawn(task);
    }

    fn compute(&self, _: Turn, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn give_way(&self) {}

    fn speed_probe(&self) -> std::time::Duration {
        unreachable!("the network computes nothing")
    }

    fn job_time(&self) -> std::time::Duration {
        unreachable!("the network computes nothing")
    }

    fn threads(&self) -> usize {
        1
    }

    fn resident_bytes(&self) -> Option<u64> {
        None
    }

    fn random(&self) -> u64 {
        self.random.fetch_add(1, Relaxed)
    }

    fn wall_clock(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH
    }
}

struct NoDisk;

#[async_trait]
impl baton_host::Disk for NoDisk {
    fn spill(&self, _: Bytes) -> io::Result<Box<dyn baton_host::Spilled>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn write(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn write_durably(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn sync(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn read(&self, _: &str) -> io::Result<Bytes> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn remove(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn sync_removals(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn list(&self, _: &str) -> io::Result<Vec<String>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
