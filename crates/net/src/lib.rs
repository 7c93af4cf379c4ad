//! Calls and ordered links between nodes.
//!
//! A node dials up to three connections to a peer, each when it is first needed: one for the link, and one for each
//! class of calls, so that neither a checkpoint nor a shuffle holds up a vote. Messages and requests go from the end
//! that dialled (`outbound`) to the end that accepted (`inbound`), and replies go back. An idle connection has no timer.
//!
//! A connection outlives its socket. Each end keeps what it has sent until that is acknowledged (`retransmit`), so a
//! socket that breaks or sticks is replaced, and the bytes go on from where the other end has read to. A connection ends
//! only if the peer's process is gone, or if the `failure_detector` finds that the peer has failed or is cut off.
//!
//! A path that carries only small packets counts as cut. Calls take a large echo with them now and then, so they stick
//! as rows would; and once a connection has stuck for good, nothing more reaches that peer until an echo has come back.
//!
//! | files | what they hold |
//! | --- | --- |
//! | `identity`, `tagged` | who a node is, and the refusal of strangers |
//! | `hello`, `frame`, `reader`, `writer` | the bytes on a socket |
//! | `outbox`, `retransmit`, `pacer` | what one end has yet to send or may have to send again, and when bulk may leave |
//! | `connection`, `outbound` | the end that dials |
//! | `inbound`, `caller` | the end that accepts |
//! | `failure_detector/` | probes by datagram, and the verdict on a quiet peer |

mod caller;
mod connection;
mod error;
mod failure_detector;
mod frame;
mod hello;
mod identity;
mod inbound;
mod outbound;
mod outbox;
mod pacer;
mod reader;
mod retransmit;
mod tagged;
mod writer;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use async_trait::async_trait;
use baton_host::Host;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;

pub use crate::hello::{ONE_STOP, PROTOCOL_VERSION};
use crate::{connection::Connection, failure_detector::FailureDetector, identity::Identity, pacer::Pacer};
pub use crate::{
    error::{Cause, NetError},
    frame::MAX_MESSAGE_BYTES,
    identity::peer_id,
};

/// A random number that only the nodes of one cluster have.
pub type Tag = u64;

/// What a node does with what it is sent.
#[async_trait]
pub trait Service: Send + Sync {
    /// Two nodes talk only while they have the same. It may change, and a node without one talks only to itself.
    fn tag(&self) -> Option<Tag>;
    /// Brings the tag up to date, as a peer has shown this other one. It must soon return.
    async fn renew_tag(&self, _other: Tag) {}
    /// Takes the next message of a link. It must not block.
    fn message(&self, message: Bytes);
    /// Answers a call. It runs in a task of its own, and to its end even if the caller has gone.
    async fn request(&self, request: Bytes) -> Bytes;
}

/// Which connection a call takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// Small, and in a hurry.
    Control,
    /// The request or the reply may be large.
    Bulk,
}

/// A node's way to the other nodes, and to itself.
#[derive(Clone)]
pub struct Peers(Arc<Node>);

struct Node {
    host: Host,
    identity: Identity,
    /// By peer: one table for each class of `Traffic`, and then the links.
    connections: [Mutex<BTreeMap<String, Arc<Connection>>>; 3],
    detector: Arc<FailureDetector>,
    pacer: Arc<Pacer>,
}

const LINKS: usize = 2;

impl Peers {
    /// Starts serving. Peers must ask for `own_id`, letter for letter. See [`peer_id`].
    pub fn start(host: Host, own_id: String, service: Arc<dyn Service>) -> Peers {
        let identity = Identity { id: own_id.into(), service: Arc::downgrade(&service) };
        let node = Arc::new(Node {
            detector: FailureDetector::start(&host, identity.clone()),
            pacer: Pacer::new(host.runtime.threads()),
            connections: Default::default(),
            identity,
            host,
        });
        node.host.spawn(inbound::accept_all(node.clone(), service));
        Peers(node)
    }

    /// Takes the id and the machine of each node of the cluster, this one too. These are asked to check a
    /// suspicion, and only their probes are answered.
    pub fn set_members<'a>(&self, members: impl Iterator<Item = (String, &'a str)>) {
        self.0.detector.set_members(members);
    }

    /// Sends a request, and waits for the reply for as long as the peer shows signs of life. After an error, or if
    /// the future is dropped, the peer may or may not act on the request, and never twice.
    pub async fn call(&self, peer: &str, traffic: Traffic, request: Bytes) -> Result<Bytes, NetError> {
        let connection = self.connection(traffic as usize, peer);
        if traffic == Traffic::Control || self.0.detector.was_stuck(peer) {
            connection.send_echo();
        }
        connection.call(request).await
    }

    /// Whether something has waited for seconds to get to `peer` or back, although that answers probes.
    pub fn is_stuck(&self, peer: &str) -> bool {
        self.0.connections.iter().any(|table| table.lock().get(peer).is_some_and(|connection| connection.is_stuck()))
    }

    /// The link to `peer`. It is dialled now, unless there is one that has not broken.
    pub fn link(&self, peer: &str) -> Link {
        let connection = self.connection(LINKS, peer);
        Link { _holder: connection.holders.subscribe(), connection, backlog: Arc::default() }
    }

    /// The process of `peer` has been replaced. After a power cut, the connections to it would look sound until they
    /// are used. Those that wait for an answer will find out for themselves. The news may be late, and a link that is held
    /// may already lead to the new process. So that is dialled again, which breaks it only if it led to the old one.
    pub fn hang_up(&self, peer: &str) {
        for table in &self.0.connections {
            let Some(connection) = table.lock().get(peer).filter(|it| it.is_idle()).cloned() else { continue };
            remove(table, &connection);
            self.0.host.spawn(async move {
                if !connection.holders.is_closed() {
                    connection.redial();
                    connection.holders.closed().await;
                }
                connection.fail(Cause::Gone);
            });
        }
    }

    fn connection(&self, table: usize, peer: &str) -> Arc<Connection> {
        let mut connections = self.0.connections[table].lock();
        if let Some(connection) = connections.get(peer).filter(|connection| connection.error().is_none()) {
            return connection.clone();
        }
        let is_remote = *peer != *self.0.identity.id;
        let connection = Connection::new(peer, is_remote.then(|| self.0.detector.clone()));
        connections.insert(peer.into(), connection.clone());
        drop(connections);
        self.0.host.spawn(self.0.clone().drive(table, connection.clone()));
        connection
    }
}

impl Node {
    async fn drive(self: Arc<Self>, table: usize, connection: Arc<Connection>) {
        let carry = async {
            match self.identity.service.upgrade().filter(|_| connection.peer == self.identity.id) {
                Some(service) => outbound::loop_back(&self.host, service, &connection).await,
                None => outbound::carry(&self, &connection).await,
            }
        };
        tokio::select! {
            biased;
            _ = connection.broken() => {}
            cause = carry => connection.fail(cause),
        }
        remove(&self.connections[table], &connection);
    }
}

/// Unless another has taken its place.
fn remove(table: &Mutex<BTreeMap<String, Arc<Connection>>>, connection: &Arc<Connection>) {
    let mut connections = table.lock();
    if connections.get(&*connection.peer).is_some_and(|current| Arc::ptr_eq(current, connection)) {
        connections.remove(&*connection.peer);
    }
}

/// Messages to one peer, over one connection. Those of one stream arrive in order and without a gap, up to where the
/// link breaks. A message may overtake the large ones of other streams.
#[derive(Clone)]
pub struct Link {
    connection: Arc<Connection>,
    backlog: Arc<Mutex<Duration>>,
    _holder: watch::Receiver<()>,
}

impl Link {
    /// The same link, for a run with this [backlog](baton_host::Turn::backlog). Its large messages let those of runs
    /// with less go first.
    pub fn ranked_by(self, backlog: Arc<Mutex<Duration>>) -> Self {
        Self { backlog, ..self }
    }

    /// Queues one message of `stream`, made of `parts`. If the link has broken, or breaks now because its backlog is
    /// beyond all reason, the message is dropped.
    pub fn send(&self, stream: u64, parts: &[Bytes]) {
        let backlog = *self.backlog.lock();
        self.connection.send(stream, backlog, parts);
    }

    /// Whether the backlog would stay within half of its bound with so many bytes more.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.connection.outbox.bytes() + bytes <= MAX_MESSAGE_BYTES
    }

    /// Waits until the link breaks, which is for good.
    pub async fn broken(&self) -> NetError {
        self.connection.broken().await
    }
}
