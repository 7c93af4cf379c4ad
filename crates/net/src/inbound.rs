//! Accepts sockets, and serves each connection over one socket after another.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

use baton_host::Socket;
use parking_lot::Mutex;
use tokio::{
    io::AsyncWriteExt,
    sync::{Semaphore, mpsc, oneshot},
    time::{sleep, timeout},
};

use crate::{
    Cause, Node, Service,
    caller::Caller,
    frame::{Frame, Kind},
    hello::{self, Hello},
    identity::{Identity, address_of},
    reader::Reader,
    tagged::Tagged,
    writer::{lay_out, write},
};

const HELLO_WITHIN_S: u32 = 60;
/// Beyond so many sockets that owe their hello, the oldest is closed.
const MAX_AWAITED_HELLOS: usize = 1024;
/// A connection whose socket has broken waits this long for another, which is longer than its caller goes on trying.
const RESUMED_WITHIN_S: u32 = 30;
/// So many connections may wait for that. Any more end with their sockets.
const MAX_SUSPENDED: usize = 8192;
const FAREWELL_WITHIN: Duration = Duration::from_secs(2);

struct Server {
    node: Arc<Node>,
    service: Arc<dyn Service>,
    /// By the caller's id and its number for the connection: where a new socket for it goes.
    connections: Mutex<BTreeMap<(String, u64), Sockets>>,
    suspended: Semaphore,
}

type Sockets = mpsc::Sender<(Socket, Hello)>;

pub(crate) async fn accept_all(node: Arc<Node>, service: Arc<dyn Service>) {
    let server =
        Arc::new(Server { node, service, connections: Mutex::default(), suspended: Semaphore::new(MAX_SUSPENDED) });
    let mut awaited = VecDeque::<oneshot::Sender<()>>::new();
    loop {
        let socket = server.node.host.network.accept().await;
        awaited.retain(|place| !place.is_closed());
        awaited.truncate(MAX_AWAITED_HELLOS - 1);
        let (place, evicted) = oneshot::channel();
        awaited.push_front(place);
        let this = server.clone();
        server.node.host.spawn(async move {
            if let Some((socket, hello)) = greet(socket, &this.node.identity, evicted).await {
                // In a box, so that a socket that never says hello holds none of its memory.
                Box::pin(this.take(socket, hello)).await;
            }
        });
    }
}

/// The socket, once a good hello has come from a node that means this one.
async fn greet(mut socket: Socket, own: &Identity, mut evicted: oneshot::Receiver<()>) -> Option<(Socket, Hello)> {
    let greeting = tokio::select! {
        biased;
        greeting = hello::expect(&mut socket, address_of(&own.id)) => greeting,
        () = stay_awake_for(HELLO_WITHIN_S) => Err("no hello came".into()),
        _ = &mut evicted => return None,
    };
    let last = match greeting {
        // This is not logged, as a dead worker's address is called for as long as that worker is listed.
        Ok(Hello { to, .. }) if *to != *own.id => {
            let reason = format!("this is {}, not {:.200}", own.id, to.escape_debug().to_string());
            Frame { kind: Kind::Unknown, number: 0, parts: vec![reason.into()] }
        }
        Ok(hello) if own.comes_to_share(hello.tag).await => return Some((socket, hello)),
        Ok(_) => {
            let parts = Vec::from_iter(own.tag().map(|tag| tag.to_le_bytes().to_vec().into()));
            Frame { kind: Kind::OtherTag, number: 0, parts }
        }
        Err(reason) => go_away(reason),
    };
    tokio::select! {
        biased;
        () = hang_up(socket, last) => None,
        _ = evicted => None,
    }
}

impl Server {
    /// Gives the socket to its connection, or serves a new one.
    async fn take(&self, socket: Socket, hello: Hello) {
        let key = (hello.from.clone(), hello.connection);
        let sockets = {
            let mut connections = self.connections.lock();
            match connections.get(&key) {
                // If this is refused, the socket is closed, and its caller dials again.
                Some(sockets) => return drop(sockets.try_send((socket, hello))),
                None if hello.resumes_at.is_some() => None,
                None => {
                    let (sender, receiver) = mpsc::channel(1);
                    connections.insert(key.clone(), sender);
                    Some(receiver)
                }
            }
        };
        let Some(sockets) = sockets else { return hang_up(socket, Frame::empty(Kind::Unknown, 0)).await };
        let caller = Caller::new(hello.from.clone());
        self.serve(&caller, (socket, hello), sockets).await;
        caller.outbox.close();
        self.connections.lock().remove(&key);
    }

    async fn serve(&self, caller: &Arc<Caller>, first: (Socket, Hello), mut sockets: mpsc::Receiver<(Socket, Hello)>) {
        let (mut reader, mut next) = (Reader::default(), Some(first));
        while let Some((mut socket, Hello { tag, attempt, resumes_at, .. })) = next.take() {
            let tagged = Tagged { socket: &mut socket, tag, own: &self.node.identity };
            let cause = tokio::select! {
                biased;
                later = later_socket(&mut sockets, attempt) => {
                    next = later;
                    continue;
                }
                cause = self.carry(caller, tagged, &mut reader, resumes_at.unwrap_or(0)) => cause,
            };
            if matches!(cause, Cause::Garbled(_) | Cause::Overflow) {
                return hang_up(socket, go_away(format!("the caller {cause}"))).await;
            }
            drop(socket);
            let Ok(_place) = self.suspended.try_acquire() else { return };
            tokio::select! {
                biased;
                later = later_socket(&mut sockets, attempt) => next = later,
                () = stay_awake_for(RESUMED_WITHIN_S) => {}
            }
        }
    }

    /// Until the socket breaks. The caller has read up to `resumes_at`.
    async fn carry(&self, caller: &Arc<Caller>, mut socket: Tagged<'_>, reader: &mut Reader, resumes_at: u64) -> Cause {
        if let Err(cause) = caller.outbox.take_ack(resumes_at) {
            return cause;
        } else if let Err(error) =
            write(&mut socket, &lay_out(vec![Frame::empty(Kind::Welcome, reader.offset())])).await
        {
            return error.into();
        }
        let (mut reading, mut writing) = tokio::io::split(socket);
        // A flood of frames must not keep their acknowledgements from leaving, so reading comes last.
        tokio::select! {
            biased;
            outcome = caller.outbox.write_to(&mut writing) => outcome.map_or_else(Cause::from, |()| Cause::Overflow),
            never = caller.show_life() => match never {},
            cause = caller.listen(&mut reading, reader, &self.node, &self.service) => cause,
        }
    }
}

async fn later_socket(sockets: &mut mpsc::Receiver<(Socket, Hello)>, attempt: u64) -> Option<(Socket, Hello)> {
    loop {
        let (socket, hello) = sockets.recv().await?;
        if hello.attempt > attempt {
            return Some((socket, hello));
        }
    }
}

/// Counts the seconds one by one, because the clock also runs while this process is paused.
async fn stay_awake_for(seconds: u32) {
    for _ in 0..seconds {
        sleep(Duration::from_secs(1)).await;
    }
}

/// Says why, so that the other end does not take this node for dead. If a frame was half written, it sees damage
/// instead, which does as well.
fn go_away(reason: String) -> Frame {
    tracing::warn!("closing a connection: {reason}");
    Frame { kind: Kind::GoAway, number: 0, parts: vec![reason.into()] }
}

async fn hang_up(mut socket: Socket, last: Frame) {
    let farewell = async {
        write(&mut socket, &lay_out(vec![last])).await?;
        socket.shutdown().await?;
        // Closing with bytes unread would send a reset, which can overtake the reason.
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
    };
    let _: Result<io::Result<u64>, _> = timeout(FAREWELL_WITHIN, farewell).await;
}
