//! The bytes that have been given to a socket, and that the other end has not acknowledged.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};

/// Offsets count the bytes of one direction of a connection, across all its sockets.
#[derive(Default)]
pub(crate) struct RetransmitBuffer {
    pieces: VecDeque<Bytes>,
    start: u64,
    end: u64,
}

impl RetransmitBuffer {
    /// The offset up to which all is acknowledged.
    pub fn start(&self) -> u64 {
        self.start
    }

    pub fn pieces(&self) -> Vec<Bytes> {
        self.pieces.iter().cloned().collect()
    }

    pub fn extend(&mut self, pieces: &[Bytes]) {
        self.end += pieces.iter().map(Bytes::len).sum::<usize>() as u64;
        self.pieces.extend(pieces.iter().cloned());
    }

    /// Forgets what is before `offset`. Gives `None` if that is not an offset in the buffer.
    pub fn release(&mut self, offset: u64) -> Option<()> {
        if !(self.start..=self.end).contains(&offset) {
            return None;
        }
        let mut count = (offset - std::mem::replace(&mut self.start, offset)) as usize;
        while let Some(piece) = self.pieces.pop_front_if(|piece| piece.len() <= count) {
            count -= piece.len();
        }
        match self.pieces.front_mut() {
            Some(piece) => piece.advance(count),
            None => self.pieces.shrink_to(8),
        }
        Some(())
    }
}
