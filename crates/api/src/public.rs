//! The routes that need no token. They show nothing of any run, and are not audited.

use std::{sync::Arc, time::Duration};

use axum::{Json, Router, http::header, response::IntoResponse, routing::get};
use baton_frontend::Worker;
use baton_protocol::view::Refusal;
use serde_json::{Value, json};

use crate::{Guard, answer::Answer};

const NOT_READY: &str =
    "this worker has not reached the catalog yet, or that waits for other workers; see `baton status`";

pub(crate) fn routes(worker: Worker, guard: Option<Arc<Guard>>) -> Router {
    // No other handler here can get at the worker.
    let ready = async move || ready(&worker, guard.as_deref()).await;
    Router::new()
        .route("/health", get(health))
        .route("/ready", get(ready))
        .route("/openapi.yaml", get(openapi))
        .merge(crate::console::routes())
}

async fn health() -> Json<Value> {
    Json(json!({ "version": env!("CARGO_PKG_VERSION") }))
}

async fn ready(worker: &Worker, guard: Option<&Guard>) -> Answer<Json<Value>> {
    let ready = async {
        worker.ready().await;
        if let Some(guard) = guard {
            guard.restricted.until_imposed().await;
        }
    };
    tokio::time::timeout(Duration::from_secs(5), ready).await.map_err(|_| Refusal::Unavailable(NOT_READY.into()))?;
    Ok(health().await)
}

async fn openapi() -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/yaml")], include_str!("../../../docs/openapi.yaml"))
}
