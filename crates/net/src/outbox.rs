//! All that one end of a connection has yet to get across.
//!
//! ```text
//! large messages ──► bulk ──(the pacer)──► ready ──(a socket)──► sent ──(an acknowledgement)──► forgotten
//! all other frames ──────────────────────────┘
//! ```

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{io::AsyncWrite, sync::Notify, time::Instant};

use crate::{
    Cause, MAX_MESSAGE_BYTES,
    frame::{Frame, HEADER_BYTES, Kind},
    pacer::{Pacer, Permit, deadline},
    retransmit::RetransmitBuffer,
    writer::{lay_out, write},
};

/// For all three queues together. Credit keeps honest senders far below this.
const MAX_BACKLOG_BYTES: usize = 2 * (MAX_MESSAGE_BYTES + HEADER_BYTES);
/// Frames are taken for one write, or for one turn at the pacer, until they come to this much.
const WRITE_BYTES: usize = 256 << 10;
/// A message of this size waits for the pacer.
const BULK_BYTES: usize = 8 << 10;
/// A link that has held a permit for so many of the failure detector's ticks gives all its permits back, and gets no
/// more until those bytes have arrived. So a peer that is stuck or dead does not hold up the links to others.
const PERMIT_TICKS: u32 = 4;

#[derive(Default)]
pub(crate) struct Outbox {
    backlog: Mutex<Backlog>,
    has_ready: Notify,
    has_bulk: Notify,
}

#[derive(Default)]
struct Backlog {
    /// Each with its stream, by its [`deadline`] and then in the order of arrival.
    bulk: BTreeMap<(Instant, u64), (u64, Frame)>,
    arrivals: u64,
    /// The key of each stream's last frame there.
    bulk_streams: BTreeMap<u64, (Instant, u64)>,
    bulk_bytes: usize,
    ready: VecDeque<Frame>,
    /// The offset at which the last of those ends.
    ready_end: u64,
    sent: RetransmitBuffer,
    /// Each with the offset at which its bytes end, and its age in ticks.
    permits: VecDeque<(u64, u32, Permit)>,
    /// Where the bytes end whose permits were given back early.
    overdue_end: u64,
    /// How much of the other direction this end has acknowledged.
    reported: u64,
    closed: bool,
}

impl Backlog {
    /// Once one frame has been turned away all later ones are, so there is never a gap.
    fn admit(&mut self, frame: &Frame) -> Result<(), Cause> {
        self.closed |= frame.body_bytes() > MAX_MESSAGE_BYTES || self.bytes() + frame.wire_bytes() > MAX_BACKLOG_BYTES;
        if self.closed { Err(Cause::Overflow) } else { Ok(()) }
    }

    fn bytes(&self) -> usize {
        self.bulk_bytes + (self.ready_end - self.sent.start()) as usize
    }

    fn make_ready(&mut self, frame: Frame) {
        self.ready_end += frame.wire_bytes() as u64;
        self.ready.push_back(frame);
    }

    fn take_ready(&mut self) -> Vec<Frame> {
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while let Some(frame) = self.ready.pop_front_if(|_| bytes < WRITE_BYTES) {
            bytes += frame.wire_bytes();
            frames.push(frame);
        }
        if self.ready.is_empty() {
            self.ready.shrink_to(8);
        }
        frames
    }

    /// The deadline of the next frame, if the link may have a turn.
    fn next_deadline(&self) -> Option<Instant> {
        self.bulk.keys().next().filter(|_| self.sent.start() >= self.overdue_end).map(|(deadline, _)| *deadline)
    }
}

impl Outbox {
    /// Queues a frame that does not wait for the pacer.
    pub fn push(&self, frame: Frame) -> Result<(), Cause> {
        let mut backlog = self.backlog.lock();
        let outcome = backlog.admit(&frame).map(|()| backlog.make_ready(frame));
        drop(backlog);
        self.has_ready.notify_one();
        outcome
    }

    /// Queues a message behind all earlier ones of its stream.
    pub fn push_paced(&self, stream: u64, run_backlog: Duration, frame: Frame) -> Result<(), Cause> {
        let mut backlog = self.backlog.lock();
        if frame.body_bytes() < BULK_BYTES && !backlog.bulk_streams.contains_key(&stream) {
            drop(backlog);
            return self.push(frame);
        }
        backlog.admit(&frame)?;
        backlog.bulk_bytes += frame.wire_bytes();
        backlog.arrivals += 1;
        let own = deadline(run_backlog);
        let key = (backlog.bulk_streams.get(&stream).map_or(own, |(last, _)| own.max(*last)), backlog.arrivals);
        backlog.bulk_streams.insert(stream, key);
        backlog.bulk.insert(key, (stream, frame));
        drop(backlog);
        self.has_bulk.notify_one();
        Ok(())
    }

    /// Acknowledges the other direction up to `offset`, if that is at least `least_bytes` further than before.
    pub fn acknowledge(&self, offset: u64, least_bytes: u64) {
        let mut backlog = self.backlog.lock();
        if offset >= backlog.reported + least_bytes && !backlog.closed {
            backlog.reported = offset;
            backlog.make_ready(Frame::empty(Kind::Ack, offset));
            drop(backlog);
            self.has_ready.notify_one();
        }
    }

    /// How much of the other direction has been acknowledged.
    pub fn reported(&self) -> u64 {
        self.backlog.lock().reported
    }

    /// The other end has read up to `offset`. Tells whether that is progress, or there is none to be made.
    pub fn take_ack(&self, offset: u64) -> Result<bool, Cause> {
        let mut backlog = self.backlog.lock();
        let before = backlog.sent.start();
        // An acknowledgement that was on its way when a socket broke is older than the next hello or welcome.
        backlog.sent.release(offset.max(before)).ok_or(Cause::Garbled("an impossible acknowledgement"))?;
        while backlog.permits.pop_front_if(|(end, ..)| *end <= offset).is_some() {}
        if before < backlog.overdue_end {
            self.has_bulk.notify_one();
        }
        Ok(offset > before || offset == backlog.ready_end)
    }

    /// The offset up to which the other end has read, and that at which the last ready frame ends.
    pub fn unacknowledged(&self) -> Range<u64> {
        let backlog = self.backlog.lock();
        backlog.sent.start()..backlog.ready_end
    }

    /// Whether all has arrived, except what waits for the pacer.
    pub fn is_acknowledged(&self) -> bool {
        self.unacknowledged().is_empty()
    }

    /// The size of all that it holds.
    pub fn bytes(&self) -> usize {
        self.backlog.lock().bytes()
    }

    pub fn has_bulk(&self) -> bool {
        !self.backlog.lock().bulk.is_empty()
    }

    /// See [`PERMIT_TICKS`].
    pub fn age_permits(&self) {
        let mut backlog = self.backlog.lock();
        backlog.permits.iter_mut().for_each(|(_, ticks, _)| *ticks += 1);
        if backlog.permits.front().is_some_and(|(_, ticks, _)| *ticks >= PERMIT_TICKS) {
            backlog.overdue_end = std::mem::take(&mut backlog.permits).back().map_or(0, |(end, ..)| *end);
        }
    }

    /// Drops all that it holds, and takes no more.
    pub fn close(&self) {
        *self.backlog.lock() = Backlog { closed: true, ..Backlog::default() };
        self.has_ready.notify_one();
    }

    /// Waits for bulk and for a turn at the pacer, and makes one turn's worth ready.
    pub async fn take_turn(&self, pacer: &Arc<Pacer>) {
        let _turn = loop {
            let Some(deadline) = self.backlog.lock().next_deadline() else {
                self.has_bulk.notified().await;
                continue;
            };
            tokio::select! {
                biased;
                turn = pacer.turn(deadline) => break turn,
                // The new frame may be more urgent.
                () = self.has_bulk.notified() => {}
            }
        };
        let backlog = &mut *self.backlog.lock();
        let mut bytes = 0;
        while bytes < WRITE_BYTES
            && let Some((key, (stream, frame))) = backlog.bulk.pop_first()
        {
            bytes += frame.wire_bytes();
            backlog.make_ready(frame);
            if backlog.bulk_streams[&stream] == key {
                backlog.bulk_streams.remove(&stream);
            }
        }
        backlog.bulk_bytes -= bytes;
        backlog.permits.push_back((backlog.ready_end, 0, pacer.charge(bytes)));
        if pacer.is_running_short() {
            backlog.make_ready(Frame::empty(Kind::AckRequest, 0));
        }
        self.has_ready.notify_one();
    }

    /// Waits for ready frames, and takes one write's worth. Gives none once the outbox is closed.
    async fn next(&self) -> Option<Vec<Frame>> {
        loop {
            {
                let mut backlog = self.backlog.lock();
                if backlog.closed {
                    return None;
                } else if !backlog.ready.is_empty() {
                    return Some(backlog.take_ready());
                }
            }
            self.has_ready.notified().await;
        }
    }

    /// The same for a node's frames to itself. They cannot be lost on the way, so they leave no trace here.
    pub async fn take(&self) -> Option<Vec<Frame>> {
        let frames = self.next().await?;
        let mut backlog = self.backlog.lock();
        if !backlog.closed {
            backlog.ready_end -= frames.iter().map(Frame::wire_bytes).sum::<usize>() as u64;
        }
        Some(frames)
    }

    /// Writes all that is not acknowledged, and then frames as they come, until the outbox is closed. Nothing is held
    /// back to fill a packet: what was queued while this task waited for its turn leaves together.
    pub async fn write_to(&self, socket: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut pieces = Some(self.backlog.lock().sent.pieces());
        while let Some(next) = pieces {
            write(socket, &next).await?;
            drop(next);
            pieces = self.next().await.map(lay_out);
            self.backlog.lock().sent.extend(pieces.as_deref().unwrap_or_default());
        }
        Ok(())
    }
}
