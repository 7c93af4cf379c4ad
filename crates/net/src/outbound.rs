//! Carries a connection from the end that dials, over one socket after another.

use std::{convert::Infallible, io::ErrorKind, sync::Arc, time::Duration};

use baton_host::{Host, Socket, in_place};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    time::{Instant, sleep},
};

use crate::{
    Cause, Node, Service,
    connection::Connection,
    failure_detector::TICK,
    frame::{HEADER_BYTES, Header, Kind},
    hello::Hello,
    identity::address_of,
    reader::Reader,
    tagged::Tagged,
};

/// After so many sockets in a row that were closed at once, the next is not dialled before a tick has passed. A dying
/// process may still accept one or two.
const PROMPT_ATTEMPTS: u32 = 3;
const SHORT_LIFE: Duration = Duration::from_millis(100);

/// Why a socket is given up.
enum End {
    /// The peer's machine has closed or reset it.
    Closed,
    /// It makes no progress.
    Stuck,
    /// Another would do no better.
    Fatal(Cause),
}

impl From<Cause> for End {
    fn from(cause: Cause) -> End {
        match cause {
            Cause::Gone => End::Closed,
            Cause::Silent => End::Stuck,
            cause => End::Fatal(cause),
        }
    }
}

impl From<std::io::Error> for End {
    fn from(error: std::io::Error) -> End {
        if error.kind() == ErrorKind::ConnectionRefused { End::Fatal(Cause::Gone) } else { Cause::from(error).into() }
    }
}

/// Carries frames until something goes wrong that a new socket cannot mend.
pub(crate) async fn carry(node: &Node, connection: &Connection) -> Cause {
    let (to, from) = (connection.peer.to_string(), node.identity.id.to_string());
    let mut hello = Hello { to, from, tag: None, connection: node.host.runtime.random(), attempt: 0, resumes_at: None };
    let (mut reader, mut short_lives) = (Reader::default(), 0);
    loop {
        connection.await_welcome();
        if short_lives >= PROMPT_ATTEMPTS {
            sleep(TICK).await;
        }
        let dialled_at = Instant::now();
        let end = tokio::select! {
            biased;
            Err(end) = carry_on_one_socket(node, connection, &mut hello, &mut reader) => end,
            () = connection.told_to_redial() => End::Stuck,
        };
        match end {
            End::Fatal(cause) => return cause,
            End::Closed => {}
            End::Stuck => tracing::info!(peer = hello.to, "a connection is stuck, and is dialled again"),
        }
        short_lives = if dialled_at.elapsed() < SHORT_LIFE { short_lives + 1 } else { 0 };
        hello.attempt += 1;
        hello.resumes_at = hello.resumes_at.map(|_| reader.offset());
    }
}

async fn carry_on_one_socket(
    node: &Node,
    connection: &Connection,
    hello: &mut Hello,
    reader: &mut Reader,
) -> Result<Infallible, End> {
    let mut socket = node.host.network.connect(address_of(&connection.peer)).await?;
    hello.tag = node.identity.tag();
    socket.write_all(&hello.encode()).await?;
    socket.flush().await?;
    // No frame leaves before the welcome. So a connection that was never welcomed can be begun again with whatever
    // process answers, and no request is acted on twice.
    connection.take_welcome(expect_welcome(node, &connection.peer, &mut socket).await?)?;
    hello.resumes_at = Some(reader.offset());
    let (mut reading, mut writing) =
        tokio::io::split(Tagged { socket: &mut socket, tag: hello.tag, own: &node.identity });
    let pace = async {
        loop {
            connection.outbox.take_turn(&node.pacer).await;
            connection.begin_waiting();
        }
    };
    let end = tokio::select! {
        biased;
        never = pace => never,
        outcome = connection.outbox.write_to(&mut writing) => outcome.map_or_else(End::from, |()| Cause::Overflow.into()),
        cause = listen(node, &mut reading, connection, reader) => cause.into(),
    };
    // Whatever has gone wrong with a socket that worked, only dialling again shows whether the peer can be reached.
    Err(if matches!(end, End::Fatal(Cause::Unreachable(_))) { End::Closed } else { end })
}

/// Gives the offset up to which the peer has read.
async fn expect_welcome(node: &Node, peer: &str, socket: &mut Socket) -> Result<u64, End> {
    let mut header = [0; HEADER_BYTES];
    socket.read_exact(&mut header).await?;
    let header = Header::decode(&header)?;
    let mut body = Vec::new();
    socket.take(header.body_bytes as u64).read_to_end(&mut body).await?;
    header.check(&body)?;
    match header.kind {
        Kind::Welcome => Ok(header.number),
        Kind::Unknown if body.is_empty() => Err(End::Fatal(Cause::Gone)),
        Kind::Unknown => Err(Cause::Stranger(String::from_utf8_lossy(&body).into()).into()),
        Kind::OtherTag => {
            node.detector.take_refusal(peer);
            let theirs = body.try_into().ok().map(u64::from_le_bytes);
            Err(if node.identity.comes_to_share(theirs).await { End::Closed } else { Cause::OtherTag.into() })
        }
        Kind::GoAway => Err(Cause::Rejected(String::from_utf8_lossy(&body).into()).into()),
        _ => Err(Cause::Garbled("a frame before the welcome").into()),
    }
}

async fn listen(
    node: &Node,
    socket: &mut (impl AsyncRead + Unpin),
    connection: &Connection,
    reader: &mut Reader,
) -> Cause {
    loop {
        let read = reader.read(socket, |header, body| match header.kind {
            Kind::Reply => {
                connection.take_reply(header.number, body);
                Ok(())
            }
            Kind::Ack => connection.take_ack(header.number),
            Kind::GoAway => Err(Cause::Rejected(String::from_utf8_lossy(&body).into())),
            _ => Err(Cause::Garbled("a frame in the wrong direction")),
        });
        if let Err(cause) = read.await {
            return cause;
        }
        node.detector.hear(&connection.peer);
        connection.note_read(reader.offset(), reader.missing_bytes() > 0);
    }
}

/// Carries a node's frames to itself. It is a task like any other connection's, so a sender never finds the service
/// called from inside `send`.
pub(crate) async fn loop_back(host: &Host, service: Arc<dyn Service>, connection: &Arc<Connection>) -> Cause {
    while let Some(frames) = connection.outbox.take().await {
        for frame in frames {
            if frame.kind == Kind::Message {
                in_place(frame.body_bytes(), || service.message(frame.into_body()));
            } else {
                let (service, connection, number) = (service.clone(), connection.clone(), frame.number);
                host.spawn(async move { connection.take_reply(number, service.request(frame.into_body()).await) });
            }
        }
        tokio::task::consume_budget().await;
    }
    Cause::Overflow
}
