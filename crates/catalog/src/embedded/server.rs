//! The embedded catalog's process. One thread owns the file, and all the requests that wait for it share one fsync.

use axum::{Router, extract::State, http::StatusCode, routing::post};
use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};

use super::{PATH, Request, table::Table};
use crate::{Options, http};

const MAX_WAITING: usize = 1024;

type Waiting = (Request, oneshot::Sender<Result<Vec<u8>, String>>);

pub(crate) async fn serve(mut options: Options) -> anyhow::Result<()> {
    let listener = match options.listener.take() {
        Some(listener) => tokio::net::TcpListener::from_std(listener)?,
        None => http::listen(&options.listen).await?,
    };
    let table = Table::open(&options.dir)?;
    let (queue, waiting) = mpsc::channel(MAX_WAITING);
    let owner = tokio::task::spawn_blocking(move || answer_all(table, waiting));
    tracing::info!("the embedded catalog is at {}", options.listen);
    let router = Router::new().route(PATH, post(handle)).with_state(queue);
    tokio::select! {
        outcome = http::serve(listener, &options, router) => outcome,
        outcome = owner => Ok(outcome?),
    }
}

async fn handle(State(queue): State<mpsc::Sender<Waiting>>, body: Bytes) -> Result<Vec<u8>, (StatusCode, String)> {
    let request = postcard::from_bytes(&body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    let (sender, answer) = oneshot::channel();
    let _ = queue.try_send((request, sender));
    let answer = answer.await.unwrap_or_else(|_| Err("too many requests are waiting".into()));
    answer.map_err(|reason| (StatusCode::SERVICE_UNAVAILABLE, reason))
}

fn answer_all(mut table: Table, mut waiting: mpsc::Receiver<Waiting>) {
    let mut batch = Vec::new();
    while waiting.blocking_recv_many(&mut batch, MAX_WAITING) > 0 {
        let (requests, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let answers = match table.apply(&requests) {
            Ok(answers) => answers.into_iter().map(Ok).collect(),
            Err(error) => {
                tracing::warn!("the catalog's file fails: {error}");
                vec![Err(format!("the catalog's file fails: {error}")); senders.len()]
            }
        };
        for (sender, answer) in senders.into_iter().zip(answers) {
            let _ = sender.send(answer);
        }
    }
}
