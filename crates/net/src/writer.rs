//! Turns frames into a socket's bytes.

use std::io::{self, IoSlice};

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::frame::{Frame, HEADER_BYTES, TURN_BYTES};

/// A smaller part is copied next to its neighbours, and a larger one written from where it is.
const COPY_BELOW_BYTES: usize = 4 << 10;

pub(crate) async fn write(socket: &mut (impl AsyncWrite + Unpin), pieces: &[Bytes]) -> io::Result<()> {
    let mut slices: Vec<_> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        let count = socket.write_vectored(rest).await?;
        if count == 0 {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        IoSlice::advance_slices(&mut rest, count);
        if count >= TURN_BYTES && !rest.is_empty() {
            tokio::task::yield_now().await;
        }
    }
    socket.flush().await
}

pub(crate) fn lay_out(frames: Vec<Frame>) -> Vec<Bytes> {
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
