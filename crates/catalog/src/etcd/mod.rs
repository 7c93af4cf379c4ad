//! The catalog of a fleet: a client of etcd. Its reads are linearizable, which is etcd's default.

mod breaker;
mod failover;
pub(crate) mod gateway;
pub(crate) mod incarnation;
pub(crate) mod record;

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use self::{
    failover::Members,
    gateway::{Gateway, decode, encode, items},
    incarnation::{ObservedStamp, read_stamp},
    record::{REVISIONS, VALUES, seal, unseal},
};
use crate::{
    Catalog, Entry, Era, Revision, Unavailable,
    http::{Address, CALL_WITHIN, Http},
};

/// How long a refused swap waits to hear what became of its other copies.
const LATE_ANSWERS_WITHIN: Duration = Duration::from_millis(500);

pub(crate) struct Client {
    members: Members,
    era: Mutex<Era>,
}

impl Client {
    pub fn new(http: &Http, addresses: &[Address]) -> Client {
        let gateways = addresses.iter().map(|address| Gateway { http: http.clone(), address: address.clone() });
        Client { members: Members::new(gateways.collect()), era: Mutex::default() }
    }

    async fn range(&self, range: Value) -> Result<Vec<Entry>, Unavailable> {
        let transaction = json!({ "success": [{ "request_range": range }, read_stamp()] });
        let read = self.members.ask(Instant::now() + CALL_WITHIN, |member| member.read_stamped(&transaction));
        let (answer, incarnation) = read.await?.value;
        self.era.lock().note(incarnation);
        items(&answer["responses"][0]["response_range"]["kvs"]).iter().map(|pair| entry(VALUES, pair)).collect()
    }

    /// For a write that could take effect twice if it were sent twice: a late copy of a removal would remove the
    /// key's next life, and a late copy of a creation would bring it back. It goes to a member that has just answered.
    async fn send_once(&self, transaction: &Value) -> Result<Value, Unavailable> {
        let deadline = Instant::now() + CALL_WITHIN;
        let member = self.members.ask(deadline, Gateway::probe).await?.from;
        let answer = timeout_at(deadline, member.call("kv/txn", transaction)).await;
        let answer =
            answer.map_err(|_| Unavailable::no_quorum(format!("{} did not answer in time", member.address)))?;
        answer.map_err(|failure| Unavailable::no_quorum(failure.reason))
    }

    /// For a swap from one revision to another. The old one never returns, so at most one copy takes effect.
    async fn replace(&self, transaction: &Value, revision: Revision) -> Result<bool, Unavailable> {
        let deadline = Instant::now() + CALL_WITHIN;
        let mut answer = self.members.ask(deadline, |member| member.call("kv/txn", transaction)).await?;
        // One copy may have succeeded, and have been overwritten since. So it is a refusal only if all were refused.
        let deadline = deadline.min(Instant::now() + LATE_ANSWERS_WITHIN);
        let in_doubt = || Unavailable::no_quorum("a member stopped answering in the middle of a write".into());
        while !has_written(&answer.value, revision)? {
            match timeout_at(deadline, answer.others.next()).await.map_err(|_| in_doubt())? {
                Some(Ok(value)) => answer.value = value,
                Some(Err(failure)) => answer.any_lost |= failure.in_doubt,
                None if answer.any_lost => return Err(in_doubt()),
                None => return Ok(false),
            }
        }
        self.note_writer(&answer.value).await?;
        Ok(true)
    }

    /// Notes which incarnation has taken a write. Just after an election only a later read can tell.
    async fn note_writer(&self, answer: &Value) -> Result<(), Unavailable> {
        match ObservedStamp::of(answer).current() {
            Some(stamp) => self.era.lock().note(stamp.incarnation),
            None => drop(self.range(json!({ "key": encode(VALUES) })).await?),
        }
        Ok(())
    }
}

/// An etcd that has reached its quota still has a quorum, and answers reads.
fn note_if_full(error: Unavailable) -> Unavailable {
    if error.0.contains("database space exceeded") { Unavailable::refused("etcd's database is full") } else { error }
}

/// Whether this copy of a swap succeeded, or found that another copy had.
fn has_written(answer: &Value, revision: Revision) -> Result<bool, Unavailable> {
    let current = items(&answer["responses"][0]["response_range"]["kvs"]).first();
    let current = current.map(|pair| entry(REVISIONS, pair)).transpose()?;
    Ok(answer["succeeded"] == true || current.is_some_and(|entry| entry.revision == revision))
}

#[async_trait]
impl Catalog for Client {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Unavailable> {
        Ok(self.range(json!({ "key": encode([VALUES, key].concat()) })).await?.pop())
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Entry>, Unavailable> {
        let start = [VALUES, prefix].concat();
        // No text has this byte in it.
        let end = [start.as_bytes(), &[0xFF]].concat();
        self.range(json!({ "key": encode(start), "range_end": encode(end) })).await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Bytes) -> Result<Option<Revision>, Unavailable> {
        let revision = rand::random();
        let (value_key, revision_key) = ([VALUES, key].concat(), [REVISIONS, key].concat());
        let put = |key: &str, value: &[u8]| json!({ "request_put": { "key": encode(key), "value": encode(seal(key, revision, value)) } });
        let transaction = json!({
            "compare": [is_at(key, expected)],
            "success": [put(&value_key, &value), put(&revision_key, &[]), read_stamp()],
            "failure": [{ "request_range": { "key": encode(&revision_key) } }, read_stamp()],
        });
        let written = match expected {
            Some(_) => self.replace(&transaction, revision).await.map_err(note_if_full)?,
            None => {
                let answer = self.send_once(&transaction).await.map_err(note_if_full)?;
                self.note_writer(&answer).await?;
                answer["succeeded"] == true
            }
        };
        Ok(written.then_some(revision))
    }

    async fn remove(&self, key: &str) -> Result<(), Unavailable> {
        self.send_once(&json!({ "success": removal(key) })).await.map(drop)
    }

    async fn remove_at(&self, key: &str, revision: Revision) -> Result<(), Unavailable> {
        self.send_once(&json!({ "compare": [is_at(key, Some(revision))], "success": removal(key) })).await.map(drop)
    }

    fn era(&self) -> Era {
        *self.era.lock()
    }
}

/// The condition that `key` is at this revision, or is absent.
fn is_at(key: &str, revision: Option<Revision>) -> Value {
    let key = [REVISIONS, key].concat();
    match revision {
        Some(revision) => json!({ "key": encode(&key), "target": "VALUE", "value": encode(seal(&key, revision, &[])) }),
        None => json!({ "key": encode(&key), "target": "VERSION", "version": 0 }),
    }
}

fn removal(key: &str) -> [Value; 2] {
    [VALUES, REVISIONS].map(|family| json!({ "request_delete_range": { "key": encode([family, key].concat()) } }))
}

fn entry(family: &str, pair: &Value) -> Result<Entry, Unavailable> {
    let entry = || {
        let key = String::from_utf8(decode(&pair["key"])?).ok()?;
        let (revision, value) = unseal(key.as_bytes(), &decode(&pair["value"])?)?;
        Some(Entry { key: key.strip_prefix(family)?.into(), value, revision })
    };
    entry().ok_or_else(|| Unavailable::no_quorum("a member gave a damaged record".into()))
}
