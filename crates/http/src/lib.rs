//! What every HTTP server of Baton shares: a worker's API, the embedded catalog, and the launchers of etcd.
//!
//! A request reaches the routes only if it is from no other site ([`Sites`]), has come whole and in time, and is not too
//! large. How many connections there may be is decided below this, by the port's [`Slot`]s. Each request carries its
//! connection's slot as the extension `Arc<Slot>`, so that the routes can sign it in.

mod dialled;
mod patience;
mod sites;

use std::{
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Json, Router,
    body::{Body, Bytes},
    extract::{Request, State},
    http::StatusCode,
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use baton_host::{Slot, Socket};
use futures::{StreamExt, TryFutureExt};
use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use serde_json::json;
use tokio::time::timeout;

use crate::patience::TimedSocket;
pub use crate::{patience::Unrepeatable, sites::Sites};
pub use dialled::check_dialled;

/// How long a client may take over a request's head, which includes any idle time before it; over its body; and to take
/// the next bytes of an answer.
const TIMEOUT: Duration = Duration::from_secs(30);
/// A client should give up an idle connection after this long, or it may send a request just as the server closes it.
pub const CLIENT_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_HEAD_BYTES: usize = 32 << 10;
const MAX_BODY_BYTES: usize = 2 << 20;
/// That of a request that may bring models, or a whole state table.
const MAX_LARGE_BODY_BYTES: usize = 12 << 20;
/// Pieces of a body are joined up to this size, or each byte of it could cost an allocation.
const SMALL_PIECE_BYTES: usize = 1024;

/// Routes, behind the limits.
#[derive(Clone)]
pub struct Server(Router);

impl Server {
    /// Serves `routes` to `sites`.
    pub fn new(routes: Router, sites: Sites) -> Self {
        Self::with_limit(routes, sites, MAX_BODY_BYTES)
    }

    /// The same, with another limit on a request's body.
    pub fn with_limit(routes: Router, sites: Sites, body_bytes: usize) -> Self {
        Self(routes.layer(middleware::from_fn_with_state((Arc::new(sites), body_bytes), check_request)))
    }

    /// Adds a header to every answer, this crate's refusals included. `value` is called once the answer is made.
    pub fn with_header(self, name: &'static str, value: impl Fn() -> String + Clone + Send + Sync + 'static) -> Self {
        Self(self.0.layer(middleware::map_response(move |response: Response| ready(([(name, value())], response)))))
    }

    /// Answers the requests of one connection, until it is closed, times out or is evicted.
    pub async fn serve(self, socket: Socket, slot: Slot) {
        let (slot, routes) = (Arc::new(slot), TowerToHyperService::new(self.0));
        let is_unrepeatable = Arc::new(AtomicBool::new(false));
        let service = service_fn(|mut request: hyper::Request<_>| {
            request.extensions_mut().insert(slot.clone());
            let is_unrepeatable = is_unrepeatable.clone();
            routes.call(request).inspect_ok(move |response| {
                is_unrepeatable.store(response.extensions().get::<Unrepeatable>().is_some(), Relaxed)
            })
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(TIMEOUT)
            .max_buf_size(MAX_HEAD_BYTES)
            .max_header_size(MAX_HEAD_BYTES)
            .serve_connection(TokioIo::new(TimedSocket::new(socket, is_unrepeatable.clone())), service);
        tokio::select! {
            biased;
            () = slot.evicted() => {}
            _ = connection => {}
        }
    }
}

/// Its refusals have the form of the API's.
async fn check_request(
    State((sites, most_bytes)): State<(Arc<Sites>, usize)>,
    request: Request,
    next: Next,
) -> Response {
    let (head, body) = request.into_parts();
    if let Err(reason) = sites.check(&head.headers) {
        return (StatusCode::FORBIDDEN, Json(json!({ "forbidden": reason }))).into_response();
    }
    let slot: &Arc<Slot> = head.extensions.get().expect("`serve` has added it");
    let is_large = matches!(
        head.uri.path().rsplit('/').next(),
        Some("runs" | "sweeps" | "fork" | "amend" | "answer" | "queries" | "checks")
    );
    let most_bytes = if is_large { MAX_LARGE_BODY_BYTES } else { most_bytes };
    let body = timeout(TIMEOUT, read_whole(body, slot, most_bytes)).await;
    slot.hold(0);
    match body {
        Ok(Ok(Some(body))) => next.run(Request::from_parts(head, body.into())).await,
        Ok(Ok(None)) => {
            let reason = format!("a request's body may have at most {most_bytes} bytes");
            (StatusCode::BAD_REQUEST, Json(json!({ "invalid": reason }))).into_response()
        }
        Ok(Err(_)) | Err(_) => {
            let reason = "the request's body did not arrive whole and in time";
            (StatusCode::SERVICE_UNAVAILABLE, Json(json!({ "unavailable": reason }))).into_response()
        }
    }
}

/// `None` if it is too large. It is still read to its end then, or the client might get a reset in place of the reason.
async fn read_whole(body: Body, slot: &Slot, most_bytes: usize) -> Result<Option<Bytes>, axum::Error> {
    // In blocks, so that what is held is what has come, with no spare capacity.
    let (mut pieces, mut blocks, mut bytes) = (body.into_data_stream(), Vec::<Vec<u8>>::new(), 0);
    while let Some(piece) = pieces.next().await.transpose()? {
        bytes += piece.len();
        match blocks.last_mut() {
            _ if bytes > most_bytes => blocks.clear(),
            Some(block) if block.len() + piece.len() <= SMALL_PIECE_BYTES => block.extend_from_slice(&piece),
            _ => blocks.push(piece.to_vec()),
        }
        slot.hold(if blocks.is_empty() { 0 } else { bytes });
    }
    Ok((bytes <= most_bytes).then(|| blocks.concat().into()))
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use baton_host::PortLimits;
    use tokio::{
        io::{AsyncWriteExt, duplex},
        net::TcpStream,
        sync::mpsc,
        time::Instant,
    };

    use super::*;

    /// How long the server keeps a client that sends this, and then neither sends nor reads.
    async fn time_until_closed(sent: &str) -> Duration {
        let listener = baton_host::listen("127.0.0.1:0").await.unwrap();
        let _dialled = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (sender, mut slots) = mpsc::unbounded_channel();
        let limits = PortLimits { signed_in: 1, unfinished_bytes: 1 << 20 };
        tokio::spawn(baton_host::accept_all(listener, limits, move |_, slot| {
            drop(sender.send(slot));
            async {}
        }));
        let (slot, (mut client, socket)) = (slots.recv().await.unwrap(), duplex(4096));
        let routes = Router::new().route("/large", get(async || vec![0; 1 << 20]));
        client.write_all(sent.as_bytes()).await.unwrap();
        let began = Instant::now();
        Server::new(routes, Sites::programs(None)).serve(Box::new(socket), slot).await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_stalls_at_any_step_is_dropped() {
        let half_a_body = "POST / HTTP/1.1\r\ncontent-length: 9\r\n\r\nhalf";
        for sent in ["", "GET / HT", half_a_body, "GET / HTTP/1.1\r\n\r\n", "GET /large HTTP/1.1\r\n\r\n"] {
            assert_eq!(time_until_closed(sent).await.as_secs(), TIMEOUT.as_secs(), "{sent}");
        }
    }
}
