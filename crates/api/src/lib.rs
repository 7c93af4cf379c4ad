//! The HTTP API. Every worker serves all of it, so a client may ask any of them.
//!
//! | request | body | answer |
//! | --- | --- | --- |
//! | `GET /health` | | at once, whatever the state of the cluster |
//! | `GET /ready` | | as soon as this worker has joined the cluster |
//! | `POST /v1/runs` | `Submit` | `RunStatus` |
//! | `GET /v1/runs` | | a list of `RunStatus` |
//! | `GET /v1/runs/{id}` | | `RunStatus` |
//! | `POST /v1/runs/{id}/pause?orders=`, `resume` or `cancel` | | `RunStatus` |
//! | `DELETE /v1/runs/{id}?orders=` | | `null` |
//! | `GET /v1/runs/{id}/state?from=&wait_ms=` | | `{"status", "versions": [{"version", "tables"}]}` |
//! | `GET /v1/runs/{id}/page?from=&wait_ms=&sinks=` | | `Page`, in postcard's encoding |
//! | `GET /v1/runs/{id}/explain` | | [`baton_protocol::explanation::Explanation`] |
//! | `GET /v1/workers` | | a list of `WorkerStatus` |
//! | `POST /v1/workers/{name}/drain` | | `null` |
//!
//! The types are those of [`baton_protocol::view`], as JSON unless the table says otherwise. A failure's body is a
//! `Refusal`, with the status 400, 404, 422 or 503; only after 503 is it worth asking again.

mod answer;
mod routes;
mod state_json;

use std::{io, net::SocketAddr};

use baton_worker::Worker;
pub use state_json::state_json;
use tokio::{net::TcpStream, sync::mpsc};

/// Answers requests on `connections`, for ever.
pub async fn serve(worker: Worker, connections: mpsc::Receiver<TcpStream>) -> io::Result<()> {
    axum::serve(Connections(connections), routes::router(worker)).await
}

/// The connections to the worker's port that did not come from another worker.
struct Connections(mpsc::Receiver<TcpStream>);

impl axum::serve::Listener for Connections {
    type Io = TcpStream;
    type Addr = Option<SocketAddr>;

    async fn accept(&mut self) -> (TcpStream, Self::Addr) {
        let Some(stream) = self.0.recv().await else { return std::future::pending().await };
        // This fails only on a connection that is closed already, which the first read will notice.
        let _ = stream.set_nodelay(true);
        let client = stream.peer_addr().ok();
        (stream, client)
    }

    fn local_addr(&self) -> io::Result<Self::Addr> {
        Ok(None)
    }
}
