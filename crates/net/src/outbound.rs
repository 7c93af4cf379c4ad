//! Carries a connection from the end that dials.

use std::sync::Arc;

use baton_host::{Host, Socket};
use tokio::io::{AsyncRead, AsyncWriteExt};

use crate::{Cause, Service, connection::Connection, frame::Kind, hello, reader::Reader};

/// Connects, and carries frames until something goes wrong.
pub(crate) async fn dial(host: &Host, connection: &Connection) -> Cause {
    let socket = tokio::select! {
        biased;
        socket = greet(host, &connection.address) => socket,
        () = connection.time_limit().run_out() => Err(Cause::Silent),
    };
    let (mut reading, mut writing) = match socket {
        Ok(socket) => tokio::io::split(socket),
        Err(cause) => return cause,
    };
    // Silence is judged last, when all that has arrived has been read.
    tokio::select! {
        biased;
        outcome = connection.outbox.write_to(&mut writing) => outcome.map_or_else(Cause::from, |()| Cause::Overflow),
        cause = listen(&mut reading, connection) => cause,
        () = connection.fall_silent() => Cause::Silent,
    }
}

async fn greet(host: &Host, address: &str) -> Result<Socket, Cause> {
    let mut socket = host.network.connect(address).await?;
    socket.write_all(&hello::encode(address)).await?;
    socket.flush().await?;
    Ok(socket)
}

async fn listen(socket: &mut (impl AsyncRead + Unpin), connection: &Connection) -> Cause {
    let mut reader = Reader::default();
    loop {
        let read = reader.read(socket, |header, body| match header.kind {
            Kind::Reply => {
                connection.take_reply(header.number, body);
                Ok(())
            }
            Kind::Ack => connection.take_ack(header.number),
            Kind::GoAway => Err(Cause::Rejected(String::from_utf8_lossy(&body).into())),
            Kind::Message | Kind::Request => Err(Cause::Garbled("a frame in the wrong direction")),
        });
        if let Err(cause) = read.await {
            return cause;
        }
        // Acknowledgements queue behind a large reply, so its progress stands in for them.
        if reader.missing_bytes() > 0 {
            connection.hear();
        }
    }
}

/// Carries a node's frames to itself. It is a task like any other connection's, so a sender never finds the service
/// called from inside `send`.
pub(crate) async fn loop_back(host: &Host, service: Arc<dyn Service>, connection: &Arc<Connection>) -> Cause {
    while let Some(frames) = connection.outbox.take().await {
        for frame in frames {
            if frame.kind == Kind::Message {
                service.message(frame.into_body());
            } else {
                let (service, connection, number) = (service.clone(), connection.clone(), frame.number);
                host.spawn(async move { connection.take_reply(number, service.request(frame.into_body()).await) });
            }
        }
        tokio::task::consume_budget().await;
    }
    Cause::Overflow
}
