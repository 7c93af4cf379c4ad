//! How long a client may leave an answer unread.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use baton_host::Socket;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_io_timeout::TimeoutWriter;

use crate::TIMEOUT;

/// A person who pages through an answer may have left the desk.
const UNREPEATABLE_TIMEOUT: Duration = Duration::from_secs(60 * 60);

/// The extension of a response that cannot be asked for again from where it broke off. Its client may pause for longer.
#[derive(Clone, Copy)]
pub struct Unrepeatable;

/// A socket whose writes time out.
pub(crate) struct TimedSocket {
    socket: Pin<Box<TimeoutWriter<Socket>>>,
    /// Of the response that is being written.
    is_unrepeatable: Arc<AtomicBool>,
}

impl TimedSocket {
    pub fn new(socket: Socket, is_unrepeatable: Arc<AtomicBool>) -> Self {
        Self { socket: Box::pin(TimeoutWriter::new(socket)), is_unrepeatable }
    }

    fn writer(&mut self) -> Pin<&mut TimeoutWriter<Socket>> {
        let timeout = Some(if self.is_unrepeatable.load(Relaxed) { UNREPEATABLE_TIMEOUT } else { TIMEOUT });
        // Setting it also restarts it.
        if self.socket.timeout() != timeout {
            self.socket.as_mut().set_timeout_pinned(timeout);
        }
        self.socket.as_mut()
    }
}

impl AsyncRead for TimedSocket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.socket.as_mut().poll_read(context, buffer)
    }
}

impl AsyncWrite for TimedSocket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.writer().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.writer().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.writer().poll_shutdown(context)
    }
}
