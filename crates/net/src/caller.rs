//! The accepting end's account of one connection: it hands over messages, answers requests, and acknowledges both.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{io::AsyncRead, sync::Notify, time::sleep};

use crate::{
    Cause, Node, Service,
    frame::{Frame, Kind},
    outbox::Outbox,
    reader::Reader,
};

/// How often a caller that waits for anything is given a sign of life.
const ACK_GAP: Duration = Duration::from_millis(250);
const MAX_REQUESTS_IN_PROGRESS: usize = 1 << 16;

/// The other end, and what it is owed.
pub(crate) struct Caller {
    pub outbox: Outbox,
    id: String,
    debt: Mutex<Debt>,
    began_owing: Notify,
}

#[derive(Default)]
struct Debt {
    read_bytes: u64,
    requests: usize,
}

impl Caller {
    pub fn new(id: String) -> Arc<Self> {
        Arc::new(Self { id, outbox: Outbox::default(), debt: Mutex::default(), began_owing: Notify::new() })
    }

    pub async fn listen(
        self: &Arc<Self>,
        socket: &mut (impl AsyncRead + Unpin),
        reader: &mut Reader,
        node: &Node,
        service: &Arc<dyn Service>,
    ) -> Cause {
        loop {
            let mut is_ack_wanted = false;
            let read = reader.read(socket, |header, body| {
                match header.kind {
                    Kind::Message => service.message(body),
                    Kind::Request => self.answer(node, service.clone(), header.number, body)?,
                    Kind::Echo => {
                        self.outbox.push(Frame { kind: Kind::Reply, number: header.number, parts: vec![body] })?
                    }
                    Kind::Ack => _ = self.outbox.take_ack(header.number)?,
                    Kind::AckRequest => is_ack_wanted = true,
                    _ => return Err(Cause::Garbled("a frame in the wrong direction")),
                }
                Ok(())
            });
            if let Err(cause) = read.await {
                return cause;
            }
            node.detector.hear(&self.id);
            let mut debt = self.debt.lock();
            let was_settled = std::mem::replace(&mut debt.read_bytes, reader.offset()) == self.outbox.reported();
            drop(debt);
            if is_ack_wanted {
                self.acknowledge();
            } else if was_settled {
                self.began_owing.notify_one();
            }
        }
    }

    fn answer(
        self: &Arc<Self>,
        node: &Node,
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
        node.host.spawn(async move {
            let reply = Frame { kind: Kind::Reply, number, parts: vec![service.request(request).await] };
            caller.debt.lock().requests -= 1;
            // The acknowledgement shares the reply's packet. If the outbox refuses, its writer ends the connection.
            caller.acknowledge();
            let _ = caller.outbox.push(reply);
        });
        Ok(())
    }

    /// Sends acknowledgements for as long as the caller waits for anything.
    pub async fn show_life(&self) -> Infallible {
        loop {
            while !self.is_waiting() {
                self.began_owing.notified().await;
            }
            sleep(ACK_GAP).await;
            if self.is_waiting() {
                self.acknowledge();
            }
        }
    }

    fn is_waiting(&self) -> bool {
        let debt = self.debt.lock();
        self.outbox.reported() < debt.read_bytes || debt.requests > 0
    }

    fn acknowledge(&self) {
        let debt = self.debt.lock();
        self.outbox.acknowledge(debt.read_bytes, 0);
    }
}
