//! A socket serves only under the tag with which it was welcomed.
//!
//! Once this node has another, the socket seems to have been reset. Its connection then goes on over a new one, and so only if
//! the peer has that tag too.

use std::{
    io::{self, ErrorKind, IoSlice},
    pin::Pin,
    task::{Context, Poll},
};

use baton_host::Socket;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{Tag, identity::Identity};

pub(crate) struct Tagged<'a> {
    pub socket: &'a mut Socket,
    pub tag: Option<Tag>,
    pub own: &'a Identity,
}

impl Tagged<'_> {
    fn checked(&mut self) -> io::Result<Pin<&mut Socket>> {
        if self.own.shares(self.tag) { Ok(Pin::new(self.socket)) } else { Err(ErrorKind::ConnectionReset.into()) }
    }
}

impl AsyncRead for Tagged<'_> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.checked()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Tagged<'_> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.checked()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.checked()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.checked()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.checked()?.poll_shutdown(context)
    }
}
