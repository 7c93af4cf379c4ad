//! Turns a socket's bytes into checked frames.

use std::{
    future::poll_fn,
    io,
    mem::{self, MaybeUninit},
    pin::Pin,
    task::{Poll, ready},
};

use baton_host::in_place;
use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

use crate::{
    Cause,
    frame::{HEADER_BYTES, Header, TURN_BYTES},
};

/// Small frames are read many at a time, through a buffer of this size on the stack: a waiting reader owns none.
const CHUNK_BYTES: usize = 32 << 10;
/// Room is made for a body as it arrives, this much at first, so a mere claim of a length allocates little.
const FIRST_ROOM_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Reader {
    header_so_far: [u8; HEADER_BYTES],
    header_bytes: usize,
    header: Option<Header>,
    body: Vec<u8>,
    offset: u64,
    /// How many bytes the last read gave.
    last_count: usize,
}

impl Reader {
    /// Reads once, and hands over each frame that is then whole. After an error of the socket, or if the future is
    /// dropped, it can go on with another socket.
    pub async fn read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        mut take: impl FnMut(Header, Bytes) -> Result<(), Cause>,
    ) -> Result<(), Cause> {
        let count = if self.missing_bytes() >= CHUNK_BYTES {
            if self.last_count >= TURN_BYTES {
                tokio::task::yield_now().await;
            }
            self.make_room(CHUNK_BYTES);
            let count = socket.take(self.missing_bytes() as u64).read_buf(&mut self.body).await?;
            self.deliver(&mut take)?;
            count
        } else {
            poll_fn(|context| {
                let mut chunk = [MaybeUninit::uninit(); CHUNK_BYTES];
                let mut chunk = ReadBuf::uninit(&mut chunk);
                ready!(Pin::new(&mut *socket).poll_read(context, &mut chunk))?;
                Poll::Ready(self.feed(chunk.filled(), &mut take).map(|()| chunk.filled().len()))
            })
            .await?
        };
        (self.offset, self.last_count) = (self.offset + count as u64, count);
        if count == 0 { Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()) } else { Ok(()) }
    }

    /// How many bytes it has read.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// What the body that is being read still lacks.
    pub fn missing_bytes(&self) -> usize {
        self.header.map_or(0, |header| header.body_bytes - self.body.len())
    }

    fn feed(
        &mut self,
        mut bytes: &[u8],
        take: &mut impl FnMut(Header, Bytes) -> Result<(), Cause>,
    ) -> Result<(), Cause> {
        while !bytes.is_empty() {
            let wanted = if self.header.is_some() { self.missing_bytes() } else { HEADER_BYTES - self.header_bytes };
            let piece;
            (piece, bytes) = bytes.split_at(wanted.min(bytes.len()));
            if self.header.is_some() {
                self.make_room(piece.len());
                self.body.extend_from_slice(piece);
            } else {
                self.header_so_far[self.header_bytes..][..piece.len()].copy_from_slice(piece);
                self.header_bytes = (self.header_bytes + piece.len()) % HEADER_BYTES;
                if self.header_bytes == 0 {
                    self.header = Some(Header::decode(&self.header_so_far)?);
                }
            }
            self.deliver(take)?;
        }
        Ok(())
    }

    fn make_room(&mut self, bytes: usize) {
        if self.body.capacity() - self.body.len() < bytes {
            let room = self.missing_bytes().min(FIRST_ROOM_BYTES.max(3 * self.body.len()));
            in_place(self.body.len(), || self.body.reserve_exact(room));
        }
    }

    fn deliver(&mut self, take: &mut impl FnMut(Header, Bytes) -> Result<(), Cause>) -> Result<(), Cause> {
        let Some(header) = self.header.take_if(|header| header.body_bytes == self.body.len()) else { return Ok(()) };
        in_place(header.body_bytes, || {
            header.check(&self.body)?;
            take(header, mem::take(&mut self.body).into())
        })
    }
}
