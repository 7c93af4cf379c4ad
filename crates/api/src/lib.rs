//! The HTTP API. Every worker serves all of it, so a client may ask any of them.
//!
//! `docs/openapi.yaml` describes each request, and a test holds it to these routes. Most bodies are the types of
//! [`baton_protocol::view`], as JSON. A failure's body is a `Refusal`; only after 503 is it worth asking again.

mod answer;
mod console;
mod guard;
mod metrics;
mod other_sites;
mod render;
mod review;
mod revoked;
mod routes;
mod state_json;

use std::io;

use baton_host::Socket;
use baton_worker::Worker;
pub use guard::{Audience, Guard};
pub use render::RENDER_TASK;
pub use state_json::state_json;
use tokio::sync::mpsc;

/// Answers requests on `connections`, for ever.
pub async fn serve(worker: Worker, audience: Audience, connections: mpsc::Receiver<Socket>) -> io::Result<()> {
    axum::serve(Connections(connections), routes::router(worker, audience)).await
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
