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
//! | `GET /v1/runs/{id}/tables` | | [`baton_protocol::review::Tables`] |
//! | `GET /v1/runs/{id}/sinks/{sink}?version=&offset=&limit=` | | [`baton_protocol::review::Released`] |
//! | `GET /v1/runs/{id}/sinks/{sink}/why?key=&from=` | | [`baton_protocol::review::Why`] |
//! | `GET /v1/workers` | | a list of `WorkerStatus` |
//! | `POST /v1/workers/{name}/drain` | | `null` |
//!
//! The types are those of [`baton_protocol::view`], as JSON unless the table says otherwise. A failure's body is a
//! `Refusal`, with the status 400, 401, 403, 404, 422 or 503; only after 503 is it worth asking again.

mod answer;
mod guard;
mod review;
mod revoked;
mod routes;
mod state_json;

use std::{io, sync::Arc};

use baton_host::Socket;
use baton_worker::Worker;
pub use guard::Guard;
pub use state_json::state_json;
use tokio::sync::mpsc;

/// Answers requests on `connections`, for ever. Without a `guard`, anyone may ask anything.
pub async fn serve(worker: Worker, guard: Option<Arc<Guard>>, connections: mpsc::Receiver<Socket>) -> io::Result<()> {
    axum::serve(Connections(connections), routes::router(worker, guard)).await
}

/// The connections to the worker's port that did not come from another worker.
struct Connections(mpsc::Receiver<Socket>);

impl axum::serve::Listener for Connections {
    type Io = Socket;
    type Addr = ();

    async fn accept(&mut self) -> (Socket, ()) {
        let Some(socket) = self.0.recv().await else { return std::future::pending().await };
        (socket, ())
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}
