//! The catalog of a laptop: one process with one file, reached over HTTP.

mod file;
mod server;
mod table;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub(crate) use self::server::serve;
use crate::{
    Catalog, Entry, Era, Revision, Unavailable,
    http::{self, Address, CALL_WITHIN, Http, READ_WITHIN},
};

const PATH: &str = "/catalog/v2";

/// Answered with the incarnation, and what the method of `Catalog` of the same name gives.
#[derive(Serialize, Deserialize)]
enum Request {
    Get { key: String },
    List { prefix: String },
    Swap { key: String, expected: Option<Revision>, value: Bytes },
    Remove { key: String },
    RemoveIf { key: String, expected: Vec<(String, Revision)> },
}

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
        let unavailable = |cause: &str| Unavailable::no_quorum(format!("{}: {cause:.200}", self.address));
        let body = postcard::to_stdvec(&request).expect("a request is plain data");
        let limit =
            if matches!(request, Request::Get { .. } | Request::List { .. }) { READ_WITHIN } else { CALL_WITHIN };
        let post = self.http.client.post(self.http.url(&self.address, PATH)).body(body);
        let (status, body) =
            http::exchange(post, limit, CALL_WITHIN, || ()).await.map_err(|it| unavailable(&it.cause))?;
        if !status.is_success() {
            return Err(unavailable(&format!("{status} {}", String::from_utf8_lossy(&body))));
        }
        let (life, answer) = postcard::from_bytes(&body).map_err(|_| unavailable("this is not an embedded catalog"))?;
        self.era.lock().note(life);
        Ok(answer)
    }
}

#[async_trait]
impl Catalog for Client {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Unavailable> {
        self.ask(Request::Get { key: key.into() }).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Entry>, Unavailable> {
        self.ask(Request::List { prefix: prefix.into() }).await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Bytes) -> Result<Option<Revision>, Unavailable> {
        self.ask(Request::Swap { key: key.into(), expected, value }).await
    }

    async fn remove(&self, key: &str) -> Result<(), Unavailable> {
        self.ask(Request::Remove { key: key.into() }).await
    }

    async fn remove_if(&self, key: &str, expected: &[(&str, Revision)]) -> Result<(), Unavailable> {
        let expected = expected.iter().map(|&(key, revision)| (key.into(), revision)).collect();
        self.ask(Request::RemoveIf { key: key.into(), expected }).await
    }

    fn era(&self) -> Era {
        *self.era.lock()
    }
}
