//! The messages between a sandbox and its parent: a header of fixed size, and then a body.

use std::io::{self, Read, Write};

/// To the sandbox: the body names a task. The numbers are the limits of memory in bytes and of time in microseconds.
pub const START: u64 = 1;
/// To the sandbox: the request that follows a `START`, or the answer to a question.
pub const INPUT: u64 = 2;
/// From the sandbox.
pub const QUESTION: u64 = 3;
/// From the sandbox: the reply. The numbers are what the job took, in the units of `START`.
pub const DONE: u64 = 4;
/// From the sandbox: the message of a panic.
pub const PANIC: u64 = 5;
/// From the sandbox: how far the job has come. It is not answered.
pub const PROGRESS: u64 = 6;

pub struct Frame {
    pub kind: u64,
    pub numbers: [u64; 2],
    pub body: Vec<u8>,
}

pub fn write(socket: &mut impl Write, kind: u64, numbers: [u64; 2], body: &[u8]) -> io::Result<()> {
    let header = [kind, numbers[0], numbers[1], body.len() as u64].map(u64::to_le_bytes);
    // Each write wakes the reader, so a small message goes in one.
    let (first, rest) = body.split_at(body.len().min(16 << 10));
    socket.write_all(&[header.as_flattened(), first].concat())?;
    socket.write_all(rest)
}

pub fn read(socket: &mut impl Read) -> io::Result<Frame> {
    let mut header = [[0; 8]; 4];
    socket.read_exact(header.as_flattened_mut())?;
    let [kind, first, second, length] = header.map(u64::from_le_bytes);
    crate::ensure_memory(length as usize);
    let mut body = vec![0; length as usize];
    socket.read_exact(&mut body)?;
    Ok(Frame { kind, numbers: [first, second], body })
}
