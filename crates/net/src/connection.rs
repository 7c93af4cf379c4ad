//! The dialling end's account of one connection: what it has sent, what it waits for, and whether it has broken.

use std::{
    collections::BTreeMap,
    mem,
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::{
    Cause, NetError,
    failure_detector::FailureDetector,
    frame::{Frame, Kind},
    outbox::Outbox,
};

pub(crate) struct Connection {
    pub address: String,
    pub outbox: Outbox,
    /// How long the peer may be silent. The node has one such limit for all its connections.
    silence: Arc<Mutex<Duration>>,
    owed: Mutex<Owed>,
    began_waiting: Notify,
    error: OnceLock<NetError>,
    broke: Notify,
}

/// What the peer owes this end.
#[derive(Default)]
struct Owed {
    replies: BTreeMap<u64, oneshot::Sender<Bytes>>,
    calls_made: u64,
    sent_bytes: u64,
    acknowledged_bytes: u64,
    /// Whether there was a sign of life since the last look.
    heard: bool,
}

impl Owed {
    fn is_anything(&self) -> bool {
        self.acknowledged_bytes < self.sent_bytes || !self.replies.is_empty()
    }
}

impl Connection {
    pub fn new(address: &str, silence: Arc<Mutex<Duration>>) -> Connection {
        Connection {
            address: address.into(),
            outbox: Outbox::default(),
            silence,
            owed: Mutex::default(),
            began_waiting: Notify::new(),
            error: OnceLock::new(),
            broke: Notify::new(),
        }
    }

    pub fn send(&self, parts: &[Bytes]) {
        self.push(Frame { kind: Kind::Message, number: 0, parts: parts.to_vec() });
    }

    pub async fn call(&self, request: Bytes) -> Result<Bytes, NetError> {
        let (sender, reply) = oneshot::channel();
        let call = {
            let mut owed = self.owed.lock();
            owed.calls_made += 1;
            let number = owed.calls_made;
            owed.replies.insert(number, sender);
            Call { connection: self, number }
        };
        self.push(Frame { kind: Kind::Request, number: call.number, parts: vec![request] });
        tokio::select! {
            biased;
            Ok(reply) = reply => Ok(reply),
            error = self.broken() => Err(error),
        }
    }

    fn push(&self, frame: Frame) {
        let mut owed = self.owed.lock();
        let was_settled = owed.acknowledged_bytes == owed.sent_bytes;
        owed.sent_bytes += frame.wire_bytes() as u64;
        drop(owed);
        if let Err(cause) = self.outbox.push(frame) {
            self.fail(cause);
        } else if was_settled {
            self.began_waiting.notify_one();
        }
    }

    pub fn is_idle(&self) -> bool {
        !self.owed.lock().is_anything()
    }

    pub fn hear(&self) {
        self.owed.lock().heard = true;
    }

    pub fn take_reply(&self, number: u64, reply: Bytes) {
        let mut owed = self.owed.lock();
        owed.heard = true;
        if let Some(caller) = owed.replies.remove(&number) {
            let _ = caller.send(reply);
        }
    }

    pub fn take_ack(&self, bytes: u64) -> Result<(), Cause> {
        let mut owed = self.owed.lock();
        if !(owed.acknowledged_bytes..=owed.sent_bytes).contains(&bytes) {
            return Err(Cause::Garbled("an impossible acknowledgement"));
        }
        // A peer that talks but no longer gets what it is sent is as good as silent.
        owed.heard |= bytes > owed.acknowledged_bytes || bytes == owed.sent_bytes;
        owed.acknowledged_bytes = bytes;
        Ok(())
    }

    pub fn time_limit(&self) -> FailureDetector {
        FailureDetector::lasting(*self.silence.lock())
    }

    /// Ends when the peer has owed something for too long without a sign of life.
    pub async fn fall_silent(&self) {
        let mut detector = self.time_limit();
        loop {
            while !self.owed.lock().is_anything() {
                self.began_waiting.notified().await;
                detector = self.time_limit();
            }
            let patient = detector.tick().await;
            let mut owed = self.owed.lock();
            if mem::take(&mut owed.heard) || !owed.is_anything() {
                detector = self.time_limit();
            } else if !patient {
                return;
            }
        }
    }

    /// Breaks the connection. The first cause is the one that is kept.
    pub fn fail(&self, cause: Cause) {
        if self.error.set(NetError { address: self.address.clone(), cause }).is_ok() {
            self.outbox.close();
            self.broke.notify_waiters();
        }
    }

    pub fn error(&self) -> Option<&NetError> {
        self.error.get()
    }

    pub async fn broken(&self) -> NetError {
        loop {
            // Made before the look, so that it catches a break just after.
            let broke = pin!(self.broke.notified());
            match self.error() {
                Some(error) => return error.clone(),
                None => broke.await,
            }
        }
    }
}

/// Forgets a call when its caller stops waiting.
struct Call<'a> {
    connection: &'a Connection,
    number: u64,
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.connection.owed.lock().replies.remove(&self.number);
    }
}
