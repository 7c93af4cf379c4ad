//! The dialling end's account of one connection: what it has sent, what it waits for, and whether it has broken.

use std::{
    collections::BTreeMap,
    mem,
    pin::pin,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot, watch},
    time::Instant,
};

use crate::{
    Cause, NetError,
    failure_detector::FailureDetector,
    frame::{Frame, Kind},
    identity::address_of,
    outbox::Outbox,
};

/// A socket that is stuck for so many of the failure detector's ticks, on a path that is clear, is replaced. TCP would
/// wait twice as long after each packet that is lost in a row. The next socket gets twice as long as this.
const REDIAL_TICKS: u32 = 12;
/// After so many, the connection is given up although its peer answers probes: a firewall may let only those through.
const STUCK_TICKS: u32 = 160;
/// Takes the place of that once a connection to the peer has been given up, until an echo has come back from it.
const STUCK_AGAIN_TICKS: u32 = 16;
/// After so many, users may be told. A peer that does not even answer probes has been given up by then.
const NOTABLE_TICKS: u32 = 36;
/// An echo fills a packet on any network, even one with jumbo frames.
static ECHO: [u8; 9000] = [0; 9000];
const ECHO_GAP: Duration = Duration::from_secs(2);
/// What has been read is acknowledged in the packet of the next frame once it is this much.
const ACK_IN_PASSING_BYTES: u64 = 256;
/// From this much on, it gets a packet of its own. So a small reply costs none.
const ACK_ALONE_BYTES: u64 = 16 << 10;

pub(crate) struct Connection {
    /// Its id.
    pub peer: Arc<str>,
    pub outbox: Outbox,
    /// Each [`Link`](crate::Link) over it has a receiver.
    pub holders: watch::Sender<()>,
    /// None for a node's connection to itself, which is neither watched nor paced.
    detector: Option<Arc<FailureDetector>>,
    this: Weak<Connection>,
    owed: Mutex<Owed>,
    redial: Notify,
    error: OnceLock<NetError>,
    broke: Notify,
}

/// What the peer owes this end, besides acknowledgements.
#[derive(Default)]
struct Owed {
    replies: BTreeMap<u64, Awaited>,
    calls_made: u64,
    /// The number of the newest echo, and when it was sent.
    echo: Option<(u64, Instant)>,
    /// Whether a socket is being dialled.
    welcome: bool,
    read_bytes: u64,
    is_watched: bool,
    /// Whether something that was owed has come since the last tick.
    has_progress: bool,
    stuck_ticks: u32,
    /// At how many of those the socket was last replaced.
    redialled_at: u32,
}

/// A call that has no reply yet.
struct Awaited {
    /// None for an echo.
    caller: Option<oneshot::Sender<Bytes>>,
    /// The offset by which its request has ended.
    request_end: u64,
}

impl Connection {
    pub fn new(peer: &str, detector: Option<Arc<FailureDetector>>) -> Arc<Connection> {
        Arc::new_cyclic(|this| Connection {
            peer: peer.into(),
            outbox: Outbox::default(),
            holders: watch::Sender::new(()),
            detector,
            this: this.clone(),
            owed: Mutex::default(),
            redial: Notify::new(),
            error: OnceLock::new(),
            broke: Notify::new(),
        })
    }

    pub fn send(&self, stream: u64, backlog: Duration, parts: &[Bytes]) {
        let frame = Frame { kind: Kind::Message, number: 0, parts: parts.to_vec() };
        self.push(
            |outbox| {
                if self.detector.is_some() { outbox.push_paced(stream, backlog, frame) } else { outbox.push(frame) }
            },
        );
    }

    pub async fn call(&self, request: Bytes) -> Result<Bytes, NetError> {
        let (sender, reply) = oneshot::channel();
        let call = Call { connection: self, number: self.owed.lock().expect_reply(Some(sender)) };
        self.request(Frame { kind: Kind::Request, number: call.number, parts: vec![request] });
        tokio::select! {
            biased;
            Ok(reply) = reply => Ok(reply),
            error = self.broken() => Err(error),
        }
    }

    /// Has a full packet go to the peer and back, ahead of whatever is sent next, unless one has done so just now. With
    /// a wrong MTU only small packets get through, and a peer that can do nothing useful would pass every health check.
    pub fn send_echo(&self) {
        let mut owed = self.owed.lock();
        let is_recent = |(number, at): (u64, Instant)| at.elapsed() < ECHO_GAP || owed.replies.contains_key(&number);
        if self.detector.is_none() || owed.echo.is_some_and(is_recent) {
            return;
        }
        let number = owed.expect_reply(None);
        owed.echo = Some((number, Instant::now()));
        drop(owed);
        self.request(Frame { kind: Kind::Echo, number, parts: vec![Bytes::from_static(&ECHO)] });
    }

    fn request(&self, frame: Frame) {
        let number = frame.number;
        self.push(|outbox| outbox.push(frame));
        let request_end = self.outbox.unacknowledged().end;
        self.owed.lock().replies.entry(number).and_modify(|awaited| awaited.request_end = request_end);
    }

    fn push(&self, push: impl FnOnce(&Outbox) -> Result<(), Cause>) {
        let read_bytes = self.owed.lock().read_bytes;
        self.outbox.acknowledge(read_bytes, ACK_IN_PASSING_BYTES);
        match push(&self.outbox) {
            Ok(()) => self.begin_waiting(),
            Err(cause) => self.fail(cause),
        }
    }

    /// Has the failure detector look at this connection.
    pub fn begin_waiting(&self) {
        if let Some(detector) = &self.detector
            && !mem::replace(&mut self.owed.lock().is_watched, true)
        {
            detector.watch(self.this.clone());
        }
    }

    fn is_waiting(&self, owed: &Owed) -> bool {
        owed.welcome || !owed.replies.is_empty() || !self.outbox.is_acknowledged()
    }

    pub fn is_idle(&self) -> bool {
        !self.is_waiting(&self.owed.lock()) && !self.outbox.has_bulk()
    }

    /// A socket is about to be dialled.
    pub fn await_welcome(&self) {
        self.owed.lock().welcome = true;
        self.begin_waiting();
    }

    /// It is no progress if the peer has long had the oldest request. Its reply may be what has stuck on every socket.
    pub fn take_welcome(&self, offset: u64) -> Result<(), Cause> {
        let arrived = self.outbox.unacknowledged().start;
        let has_progress = self.outbox.take_ack(offset)?;
        let mut owed = self.owed.lock();
        owed.welcome = false;
        owed.has_progress |= has_progress && owed.replies.values().next().is_none_or(|it| it.request_end > arrived);
        Ok(())
    }

    /// A peer that talks but no longer gets what it is sent makes no progress.
    pub fn take_ack(&self, offset: u64) -> Result<(), Cause> {
        let has_progress = self.outbox.take_ack(offset)?;
        self.owed.lock().has_progress |= has_progress;
        Ok(())
    }

    pub fn take_reply(&self, number: u64, reply: Bytes) {
        let mut owed = self.owed.lock();
        owed.has_progress = true;
        let Some(Awaited { caller, .. }) = owed.replies.remove(&number) else { return };
        drop(owed);
        match caller {
            Some(caller) => drop(caller.send(reply)),
            None => self.detector.iter().for_each(|detector| detector.note_stuck(&self.peer, false)),
        }
    }

    /// This end has read up to `offset`.
    pub fn note_read(&self, offset: u64, is_inside_reply: bool) {
        let mut owed = self.owed.lock();
        owed.read_bytes = offset;
        // Acknowledgements queue behind a large reply, so its progress stands in for them.
        owed.has_progress |= is_inside_reply;
        drop(owed);
        if !is_inside_reply {
            self.outbox.acknowledge(offset, ACK_ALONE_BYTES);
        }
    }

    /// One tick of the failure detector. Gives for how many in a row the connection has waited without progress, or
    /// none if it has not waited in this one. A late tick counts as one like any other: on a busy host, a count as long as
    /// [`STUCK_TICKS`] would never end if each began it again.
    pub fn tick(&self) -> Option<u32> {
        self.outbox.age_permits();
        let mut owed = self.owed.lock();
        let (has_progress, is_waiting) = (mem::take(&mut owed.has_progress), self.is_waiting(&owed));
        if has_progress || !is_waiting {
            (owed.stuck_ticks, owed.redialled_at) = (0, 0);
        }
        owed.stuck_ticks += u32::from(is_waiting && !has_progress);
        owed.is_watched = false;
        let stuck_ticks = owed.stuck_ticks;
        drop(owed);
        if let Some(detector) = &self.detector {
            let was_stuck = detector.was_stuck(&self.peer);
            if stuck_ticks >= if was_stuck { STUCK_AGAIN_TICKS } else { STUCK_TICKS } {
                detector.note_stuck(&self.peer, true);
                self.fail(Cause::Stuck);
            } else if was_stuck && (is_waiting || has_progress) {
                // Or else a peer that is only sent messages, and never called, would keep the short limit for good.
                self.send_echo();
            }
        }
        if self.error().is_some() {
            return None;
        } else if is_waiting {
            self.begin_waiting();
        }
        (is_waiting || has_progress).then_some(stuck_ticks)
    }

    /// See [`NOTABLE_TICKS`].
    pub fn is_stuck(&self) -> bool {
        self.owed.lock().stuck_ticks >= NOTABLE_TICKS
    }

    /// See [`REDIAL_TICKS`].
    pub fn redial_if_stuck(&self) {
        let mut owed = self.owed.lock();
        if owed.stuck_ticks >= 2 * owed.redialled_at + REDIAL_TICKS {
            owed.redialled_at = owed.stuck_ticks;
            self.redial();
        }
    }

    pub fn redial(&self) {
        self.redial.notify_waiters();
    }

    pub async fn told_to_redial(&self) {
        self.redial.notified().await;
    }

    /// The peer has failed. A socket that was closed first does not show that it has died: a firewall may have done that.
    pub fn give_up(&self) {
        self.fail(Cause::Silent);
    }

    /// Breaks the connection. The first cause is the one that is kept.
    pub fn fail(&self, cause: Cause) {
        if self.error.set(NetError { address: address_of(&self.peer).into(), cause }).is_ok() {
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

impl Owed {
    /// Gives the number of a new call.
    fn expect_reply(&mut self, caller: Option<oneshot::Sender<Bytes>>) -> u64 {
        self.calls_made += 1;
        self.replies.insert(self.calls_made, Awaited { caller, request_end: u64::MAX });
        self.calls_made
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
