//! The embedded catalog's process. One thread owns the file, and all the requests that wait for it share one fsync.

use std::{convert::Infallible, time::Duration};

use axum::{Router, body::Body, extract::State, http::StatusCode, routing::post};
use bytes::Bytes;
use futures::stream;
use serde::de::DeserializeOwned;
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use super::{
    table::{Table, Watcher},
    wire::{PATH, Request, WATCH_PATH, frame},
};
use crate::{Options, http};

const MAX_WAITING: usize = 4096;
/// A watcher that falls further behind must begin again.
const MAX_UNSENT_FRAMES: usize = 256;
/// Clients give up after a longer silence.
const HEARTBEAT: Duration = Duration::from_secs(3);

enum Waiting {
    Call(Request, oneshot::Sender<Result<Vec<u8>, String>>),
    Watch(Watcher),
}

type Refusal = (StatusCode, String);

pub(crate) async fn serve(mut options: Options) -> anyhow::Result<()> {
    let listener = match options.listener.take() {
        Some(listener) => tokio::net::TcpListener::from_std(listener)?,
        None => http::listen(&options.listen).await?,
    };
    let table = Table::open(&options.dir)?;
    let (queue, waiting) = mpsc::channel(MAX_WAITING);
    let owner = tokio::task::spawn_blocking(move || answer_all(table, waiting));
    tracing::info!("the embedded catalog is at {}", options.listen);
    let router = Router::new().route(PATH, post(handle)).route(WATCH_PATH, post(watch)).with_state(queue);
    tokio::select! {
        outcome = http::serve(listener, &options, router) => outcome,
        outcome = owner => Ok(outcome?),
    }
}

async fn handle(State(queue): State<mpsc::Sender<Waiting>>, body: Bytes) -> Result<Vec<u8>, Refusal> {
    let (sender, answer) = oneshot::channel();
    let _ = queue.try_send(Waiting::Call(parse(&body)?, sender));
    let answer = answer.await.unwrap_or_else(|_| Err("too many requests are waiting".into()));
    answer.map_err(|reason| (StatusCode::SERVICE_UNAVAILABLE, reason))
}

async fn watch(State(queue): State<mpsc::Sender<Waiting>>, body: Bytes) -> Result<Body, Refusal> {
    let (frames, unsent) = mpsc::channel(MAX_UNSENT_FRAMES);
    let _ = queue.try_send(Waiting::Watch(Watcher { range: parse(&body)?, frames }));
    Ok(Body::from_stream(stream::unfold(unsent, |mut unsent| async move {
        let next = timeout(HEARTBEAT, unsent.recv()).await.unwrap_or_else(|_| Some(frame(&[])))?;
        Some((Ok::<_, Infallible>(next), unsent))
    })))
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Refusal> {
    postcard::from_bytes(body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
}

fn answer_all(mut table: Table, mut waiting: mpsc::Receiver<Waiting>) {
    let mut batch = Vec::new();
    while waiting.blocking_recv_many(&mut batch, MAX_WAITING) > 0 {
        let (mut requests, mut senders) = (Vec::new(), Vec::new());
        for waiting in batch.drain(..) {
            match waiting {
                Waiting::Watch(watcher) => table.watch(watcher),
                Waiting::Call(request, sender) => {
                    requests.push(request);
                    senders.push(sender);
                }
            }
        }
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
