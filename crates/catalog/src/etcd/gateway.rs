//! One etcd member's JSON gateway, which needs neither gRPC nor `protoc`.

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use reqwest::header;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{patience::Patience, record::NAMESPACE};
use crate::http::{self, Address, Http};

/// The `Host` of every request. No browser can send it, as only an IPv6 address may stand in brackets in a URL.
pub(crate) const HOST: &str = "[baton]";
/// What etcd says to a write once it has reached its quota.
pub(super) const FULL: &str = "database space exceeded";
/// etcd sends nothing of a list until it has all of it.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(crate) struct Gateway {
    pub http: Http,
    pub address: Address,
    /// Whether the last answer was believed on the launcher's word, as the next one then probably must be.
    pub(super) was_full: Arc<AtomicBool>,
}

/// A request was not answered, or was answered with an error.
#[derive(Debug, thiserror::Error)]
#[error("{reason}")]
pub(crate) struct Failure {
    pub reason: String,
    /// Unless no connection was made, a write may have happened, or may yet.
    pub in_doubt: bool,
}

impl Failure {
    /// Whether etcd has reached its quota. It then still has a quorum, and answers reads.
    pub fn is_full(&self) -> bool {
        self.reason.contains(FULL)
    }
}

impl Gateway {
    pub fn new(http: Http, address: Address) -> Self {
        Self { http, address, was_full: Arc::default() }
    }

    /// Calls a method such as `kv/range`. In the answer, fields that are zero, false or empty are left out, and
    /// 64-bit numbers are strings.
    pub async fn call(&self, method: &str, request: &Value) -> Result<Value, Failure> {
        self.call_with(&Patience::fixed(), method, request).await
    }

    /// The same, for as long as `patience` allows, which is told of its progress.
    pub(super) async fn call_with(&self, patience: &Patience, method: &str, request: &Value) -> Result<Value, Failure> {
        let failure = |cause: &str, in_doubt| Failure { reason: format!("{}: {cause}", self.address), in_doubt };
        let url = self.http.url(&self.address, &format!("/v3/{method}"));
        let post = self.http.client.post(url).header(header::HOST, HOST).json(request);
        let sent_at = Instant::now();
        let exchange = http::exchange(post, patience.limit, LONGEST_SILENCE, || patience.note_sign(sent_at));
        let (status, body) = exchange.await.map_err(|it| failure(&it.cause, it.was_sent))?;
        match serde_json::from_slice::<Value>(&body) {
            Ok(answer) if status.is_success() && answer["header"].is_object() => Ok(answer),
            Ok(answer) => Err(failure(answer["message"].as_str().unwrap_or("this is not etcd"), true)),
            Err(error) => Err(failure(&error.to_string(), true)),
        }
    }

    /// For an answer that fails its checks. The other members may have carried out what this one has refused.
    pub(super) fn damaged(&self, is_write: bool) -> Failure {
        Failure { reason: format!("{} gave a damaged record", self.address), in_doubt: is_write }
    }

    /// Succeeds only if this member votes, has caught up, and is in touch with a quorum.
    pub async fn probe(&self) -> Result<(), Failure> {
        self.revision().await.map(drop)
    }

    /// etcd's own revision, which counts the writes that this member has carried out. The read is linearizable.
    pub async fn revision(&self) -> Result<u64, Failure> {
        Ok(number(&self.call("kv/range", &json!({ "key": encode(NAMESPACE) })).await?["header"]["revision"]))
    }
}

/// The end of the range of the keys that begin with `prefix`. No text has this byte in it.
pub(crate) fn prefix_end(prefix: &str) -> Vec<u8> {
    [prefix.as_bytes(), &[0xFF]].concat()
}

pub(crate) fn encode(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}

pub(crate) fn decode(field: &Value) -> Option<Vec<u8>> {
    BASE64_STANDARD.decode(field.as_str()?).ok()
}

pub(super) fn number(field: &Value) -> u64 {
    field.as_str().and_then(|text| text.parse().ok()).unwrap_or(0)
}

/// The items of a repeated field.
pub(crate) fn items(field: &Value) -> &[Value] {
    field.as_array().map_or(&[], Vec::as_slice)
}
