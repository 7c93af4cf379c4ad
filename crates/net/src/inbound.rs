//! Serves a connection from the end that accepts.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use baton_host::{Host, Socket};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWriteExt},
    sync::{Notify, oneshot},
    time::{sleep, timeout},
};

use crate::{
    Cause, Service,
    failure_detector::{FailureDetector, TICK},
    frame::{Frame, Kind},
    hello,
    outbox::{self, Outbox},
    reader::Reader,
};

const HELLO_WITHIN: Duration = Duration::from_secs(60);
/// Beyond so many connections that owe their hello, the oldest is closed.
const MAX_AWAITED_HELLOS: usize = 1024;
const FAREWELL_WITHIN: Duration = Duration::from_secs(2);
const MAX_REQUESTS_IN_PROGRESS: usize = 1 << 16;

pub(crate) async fn accept_all(host: Host, own_address: Arc<str>, service: Arc<dyn Service>) {
    let mut awaited = VecDeque::<oneshot::Sender<()>>::new();
    loop {
        let socket = host.network.accept().await;
        awaited.retain(|place| !place.is_closed());
        awaited.truncate(MAX_AWAITED_HELLOS - 1);
        let (place, evicted) = oneshot::channel();
        awaited.push_front(place);
        let (host_of_task, own_address, service) = (host.clone(), own_address.clone(), service.clone());
        host.spawn(async move {
            if let Some(socket) = greet(socket, &own_address, evicted).await {
                // In a box, so that a connection that never says hello holds none of its memory.
                Box::pin(serve(host_of_task, service, socket)).await;
            }
        });
    }
}

/// The socket, once a good hello has come.
async fn greet(mut socket: Socket, own_address: &str, mut evicted: oneshot::Receiver<()>) -> Option<Socket> {
    let greeting = tokio::select! {
        biased;
        greeting = hello::expect(&mut socket, own_address) => greeting,
        () = FailureDetector::lasting(HELLO_WITHIN).run_out() => Err("no hello came".into()),
        _ = &mut evicted => return None,
    };
    let Err(reason) = greeting else { return Some(socket) };
    tokio::select! {
        biased;
        () = hang_up(socket, reason) => None,
        _ = evicted => None,
    }
}

async fn serve(host: Host, service: Arc<dyn Service>, socket: Socket) {
    let caller = Arc::new(Caller::default());
    let (mut reading, mut writing) = tokio::io::split(socket);
    // A flood of frames must not keep their acknowledgements from leaving, so reading comes last.
    let cause = tokio::select! {
        biased;
        outcome = caller.outbox.write_to(&mut writing) => outcome.map_or_else(Cause::from, |()| Cause::Overflow),
        cause = caller.show_life() => cause,
        cause = caller.listen(&mut reading, &host, &service) => cause,
    };
    caller.outbox.close();
    if matches!(cause, Cause::Garbled(_) | Cause::Overflow) {
        hang_up(reading.unsplit(writing), format!("the caller {cause}")).await;
    }
}

/// Says why, so that the other end does not take this node for dead. If a frame was half written, it sees damage
/// instead, which does as well.
async fn hang_up(mut socket: Socket, reason: String) {
    tracing::warn!("closing a connection: {reason}");
    let go_away = async {
        outbox::write(&mut socket, vec![Frame { kind: Kind::GoAway, number: 0, parts: vec![reason.into()] }]).await?;
        socket.shutdown().await?;
        // Closing with bytes unread would send a reset, which can overtake the reason.
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
    };
    let _: Result<io::Result<u64>, _> = timeout(FAREWELL_WITHIN, go_away).await;
}

/// The other end, and what it is owed.
#[derive(Default)]
struct Caller {
    outbox: Outbox,
    debt: Mutex<Debt>,
    began_owing: Notify,
}

#[derive(Default)]
struct Debt {
    read_bytes: u64,
    acknowledged_bytes: u64,
    requests: usize,
}

impl Caller {
    async fn listen(
        self: &Arc<Self>,
        socket: &mut (impl AsyncRead + Unpin),
        host: &Host,
        service: &Arc<dyn Service>,
    ) -> Cause {
        let mut reader = Reader::default();
        loop {
            let read = reader.read(socket, |header, body| match header.kind {
                Kind::Message => {
                    service.message(body);
                    Ok(())
                }
                Kind::Request => self.answer(host, service.clone(), header.number, body),
                Kind::Reply | Kind::Ack | Kind::GoAway => Err(Cause::Garbled("a frame in the wrong direction")),
            });
            let count = match read.await {
                Ok(count) => count,
                Err(cause) => return cause,
            };
            let mut debt = self.debt.lock();
            if debt.read_bytes == debt.acknowledged_bytes {
                self.began_owing.notify_one();
            }
            debt.read_bytes += count as u64;
        }
    }

    fn answer(
        self: &Arc<Self>,
        host: &Host,
        service: Arc<dyn Service>,
        number: u64,
        request: Bytes,
    ) -> Result<(), Cause> {
        let mut debt = self.debt.lock();
        if debt.requests == MAX_REQUESTS_IN_PROGRESS {
            return Err(Cause::Garbled("too many calls at once"));
        }
        debt.requests += 1;
        drop(debt);
        let caller = self.clone();
        host.spawn(async move {
            let reply = Frame { kind: Kind::Reply, number, parts: vec![service.request(request).await] };
            caller.debt.lock().requests -= 1;
            // The acknowledgement shares the reply's packet. If the outbox refuses, its writer ends the connection.
            let _ = caller.acknowledge().and_then(|()| caller.outbox.push(reply));
        });
        Ok(())
    }

    /// Sends an acknowledgement at each tick, for as long as the caller waits for anything.
    async fn show_life(&self) -> Cause {
        loop {
            while !self.is_waiting() {
                self.began_owing.notified().await;
            }
            sleep(TICK).await;
            if self.is_waiting()
                && let Err(cause) = self.acknowledge()
            {
                return cause;
            }
        }
    }

    fn is_waiting(&self) -> bool {
        let debt = self.debt.lock();
        debt.acknowledged_bytes < debt.read_bytes || debt.requests > 0
    }

    fn acknowledge(&self) -> Result<(), Cause> {
        let mut debt = self.debt.lock();
        debt.acknowledged_bytes = debt.read_bytes;
        self.outbox.push(Frame { kind: Kind::Ack, number: debt.read_bytes, parts: Vec::new() })
    }
}
