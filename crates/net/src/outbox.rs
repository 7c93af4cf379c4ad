//! The frames that wait for a socket, and their writing.

use std::{
    collections::VecDeque,
    io::{self, IoSlice},
};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::Notify,
};

use crate::{
    Cause, MAX_MESSAGE_BYTES,
    frame::{Frame, HEADER_BYTES},
};

/// Credit keeps honest senders far below this.
const MAX_BACKLOG_BYTES: usize = 2 * (MAX_MESSAGE_BYTES + HEADER_BYTES);
/// Frames are taken for one write until they come to this much.
const WRITE_BYTES: usize = 256 << 10;
/// A smaller part is copied next to its neighbours, and a larger one written from where it is.
const COPY_BELOW_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Outbox {
    backlog: Mutex<Backlog>,
    filled: Notify,
}

#[derive(Default)]
struct Backlog {
    frames: VecDeque<Frame>,
    bytes: usize,
    closed: bool,
}

impl Outbox {
    /// Queues a frame. Once one has been turned away all later ones are, so there is never a gap.
    pub fn push(&self, frame: Frame) -> Result<(), Cause> {
        let mut backlog = self.backlog.lock();
        backlog.closed |=
            frame.body_bytes() > MAX_MESSAGE_BYTES || backlog.bytes + frame.wire_bytes() > MAX_BACKLOG_BYTES;
        let outcome = if backlog.closed {
            Err(Cause::Overflow)
        } else {
            backlog.bytes += frame.wire_bytes();
            backlog.frames.push_back(frame);
            Ok(())
        };
        drop(backlog);
        self.filled.notify_one();
        outcome
    }

    /// Drops what waits, and takes no more.
    pub fn close(&self) {
        *self.backlog.lock() = Backlog { closed: true, ..Backlog::default() };
        self.filled.notify_one();
    }

    /// Waits for frames, and takes one write's worth. Gives none once the outbox is closed.
    pub async fn take(&self) -> Option<Vec<Frame>> {
        loop {
            {
                let mut backlog = self.backlog.lock();
                if backlog.closed {
                    return None;
                }
                let (mut frames, mut bytes) = (Vec::new(), 0);
                while bytes < WRITE_BYTES
                    && let Some(frame) = backlog.frames.pop_front()
                {
                    bytes += frame.wire_bytes();
                    frames.push(frame);
                }
                backlog.bytes -= bytes;
                if backlog.frames.is_empty() {
                    backlog.frames.shrink_to(8);
                }
                if !frames.is_empty() {
                    return Some(frames);
                }
            }
            self.filled.notified().await;
        }
    }

    /// Writes frames as they come, until the outbox is closed. Nothing is held back to fill a packet: what was queued
    /// while this task waited for its turn leaves together.
    pub async fn write_to(&self, socket: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        while let Some(frames) = self.take().await {
            write(socket, frames).await?;
        }
        Ok(())
    }
}

pub(crate) async fn write(socket: &mut (impl AsyncWrite + Unpin), frames: Vec<Frame>) -> io::Result<()> {
    let pieces = lay_out(frames);
    let mut slices: Vec<_> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match socket.write_vectored(rest).await? {
            0 => return Err(io::ErrorKind::BrokenPipe.into()),
            count => IoSlice::advance_slices(&mut rest, count),
        }
    }
    socket.flush().await
}

fn lay_out(frames: Vec<Frame>) -> Vec<Bytes> {
    let small_parts =
        frames.iter().flat_map(|frame| &frame.parts).map(Bytes::len).filter(|&len| len < COPY_BELOW_BYTES);
    let mut copied = BytesMut::with_capacity(frames.len() * HEADER_BYTES + small_parts.sum::<usize>());
    let mut pieces = Vec::new();
    for frame in frames {
        copied.extend_from_slice(&frame.header());
        for part in frame.parts {
            if part.len() < COPY_BELOW_BYTES {
                copied.extend_from_slice(&part);
            } else {
                pieces.extend([copied.split().freeze(), part]);
            }
        }
    }
    pieces.push(copied.freeze());
    pieces.retain(|piece| !piece.is_empty());
    pieces
}
