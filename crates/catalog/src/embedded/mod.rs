//! The catalog of a laptop: one process with one file, reached over HTTP.

mod file;
mod server;
mod table;
mod wire;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::BytesMut;
use futures::{
    StreamExt, TryFutureExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use reqwest::{RequestBuilder, Response};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) use self::server::serve;
use self::wire::{PATH, Request, WATCH_PATH, next_frame};
use crate::{
    Catalog, Change, Condition, Entry, Era, Range, Unavailable, Write,
    http::{self, Address, Http, READ_WITHIN},
};

pub(crate) struct Client {
    http: Http,
    address: Address,
    era: Mutex<Era>,
}

impl Client {
    pub fn new(http: Http, address: Address) -> Client {
        Client { http, address, era: Mutex::default() }
    }

    async fn ask<T: DeserializeOwned>(&self, request: Request) -> Result<T, Unavailable> {
        let response = self.send(self.post(PATH, &request).timeout(READ_WITHIN)).await?;
        self.decode(&response.bytes().await.map_err(|error| self.unanswered(&error))?)
    }

    fn post(&self, path: &str, request: &impl Serialize) -> RequestBuilder {
        let body = postcard::to_stdvec(request).expect("a request is plain data");
        self.http.client.post(self.http.url(&self.address, path)).body(body)
    }

    async fn send(&self, request: RequestBuilder) -> Result<Response, Unavailable> {
        let response = request.send().await.map_err(|error| self.unanswered(&error))?;
        match response.status() {
            status if status.is_success() => Ok(response),
            status => Err(self.unavailable(&format!("{status} {}", response.text().await.unwrap_or_default()))),
        }
    }

    fn decode<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T, Unavailable> {
        let (incarnation, answer) =
            postcard::from_bytes(body).map_err(|_| self.unavailable("this is not an embedded catalog"))?;
        self.era.lock().note(incarnation);
        Ok(answer)
    }

    /// The next changes that a watch brings. `pending` has what has come of them.
    async fn next_changes(&self, response: &mut Response, pending: &mut BytesMut) -> Result<Vec<Change>, Unavailable> {
        loop {
            match next_frame(pending) {
                Some(heartbeat) if heartbeat.is_empty() => {}
                Some(frame) => return self.decode(&frame),
                None => {
                    let chunk = response.chunk().await.map_err(|error| self.unanswered(&error))?;
                    pending.extend_from_slice(&chunk.ok_or_else(|| self.unavailable("it has ended a watch"))?);
                }
            }
        }
    }

    fn unanswered(&self, error: &reqwest::Error) -> Unavailable {
        self.unavailable(&http::explain(error))
    }

    fn unavailable(&self, cause: &str) -> Unavailable {
        Unavailable::NoQuorum(format!("{}: {cause:.200}", self.address))
    }
}

#[async_trait]
impl Catalog for Client {
    async fn read(&self, ranges: &[Range]) -> Result<Vec<Vec<Entry>>, Unavailable> {
        self.ask(Request::Read(ranges.into())).await
    }

    async fn transact(&self, conditions: &[Condition], writes: &[Write]) -> Result<bool, Unavailable> {
        self.ask(Request::Transact(conditions.into(), writes.into())).await
    }

    fn watch(self: Arc<Self>, range: Range) -> BoxStream<'static, Result<Vec<Change>, Unavailable>> {
        let begin = async move {
            let response = self.send(self.post(WATCH_PATH, &range)).await?;
            Ok(stream::try_unfold((self, response, BytesMut::new()), |(this, mut response, mut pending)| async move {
                Ok(Some((this.next_changes(&mut response, &mut pending).await?, (this, response, pending))))
            }))
        };
        begin.try_flatten_stream().boxed()
    }

    fn era(&self) -> Era {
        *self.era.lock()
    }
}
