//! The catalog of a fleet: a client of etcd. Its reads are linearizable, which is etcd's default.

mod answers;
mod breaker;
mod confirm;
mod failover;
pub(crate) mod gateway;
pub(crate) mod incarnation;
mod patience;
pub(crate) mod record;
mod strangers;

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use self::{
    confirm::{Claim, Seen, writes},
    failover::Members,
    gateway::{FULL, Failure, Gateway, encode, number, prefix_end},
    incarnation::{ObservedStamp, read_stamp},
    patience::{ListTimes, Patience},
    record::{REVISIONS, VALUES, seal},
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
    /// The newest that an answer has shown.
    seen: Mutex<Seen>,
    list_times: ListTimes,
}

/// A transaction that writes `revision` if the key is at `expected`.
struct Swap {
    transaction: Value,
    revision_key: String,
    expected: Option<Revision>,
    revision: Revision,
}

impl Swap {
    async fn send<'a>(&self, member: &'a Gateway) -> Result<Claim<'a>, Failure> {
        let answer = member.call("kv/txn", &self.transaction).await?;
        let revision =
            answers::after_swap(&answer, self.expected, self.revision).ok_or_else(|| member.damaged(true))?;
        Ok(Claim { from: member, answer, revision })
    }
}

impl Client {
    pub fn new(http: &Http, addresses: &[Address]) -> Client {
        let gateways = addresses.iter().map(|address| Gateway::new(http.clone(), address.clone()));
        let (era, seen, list_times) = Default::default();
        Client { members: Members::new(gateways.collect()), era, seen, list_times }
    }

    fn note(&self, seen: &Seen) {
        self.era.lock().note(seen.incarnation);
        let mut newest = self.seen.lock();
        if newest.incarnation != seen.incarnation || newest.writes < seen.writes {
            *newest = *seen;
        }
    }

    /// For a write that could take effect twice if it were sent twice: a late copy of a removal would remove the
    /// key's next life, and a late copy of a creation would bring it back. It goes to a member that has just answered,
    /// and has shown that it is one of ours, as such a write would succeed in any catalog.
    async fn send_once<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        deadline: Instant,
        write: impl FnOnce(&'a Gateway) -> F,
    ) -> Result<T, Unavailable> {
        let probe = &json!({ "success": [read_stamp()] });
        let (member, _) = self.ask_own(deadline.into(), |member| member.call("kv/txn", probe)).await?;
        let answer = timeout_at(deadline, write(member)).await;
        let answer =
            answer.map_err(|_| Unavailable::no_quorum(format!("{} did not answer in time", member.address)))?;
        answer.map_err(|failure| Unavailable::no_quorum(failure.reason))
    }

    /// For a swap from one revision to another. The old one never returns, so at most one copy takes effect. Gives the
    /// answer that says so, or else those of all copies.
    async fn replace<'a>(&'a self, deadline: Instant, swap: &'a Swap) -> Result<Vec<Claim<'a>>, Unavailable> {
        let mut answer = self.members.ask(deadline, |member| swap.send(member)).await?;
        let mut claims = vec![answer.value];
        // One copy may have succeeded, and have been overwritten since. So it is a refusal only if all were refused.
        let deadline = deadline.min(Instant::now() + LATE_ANSWERS_WITHIN);
        let in_doubt = || Unavailable::no_quorum("a member stopped answering in the middle of a write".into());
        loop {
            if let Some(success) = claims.pop_if(|claim| claim.revision == Some(swap.revision)) {
                return Ok(vec![success]);
            }
            match timeout_at(deadline, answer.others.next()).await.map_err(|_| in_doubt())? {
                Some(Ok(claim)) => claims.push(claim),
                Some(Err(failure)) => answer.any_lost |= failure.in_doubt,
                None if answer.any_lost => return Err(in_doubt()),
                None => return Ok(claims),
            }
        }
    }

    /// Notes which incarnation has taken a write. Just after an election only a later read can tell.
    async fn note_writer(&self, answer: &Value) -> Result<(), Unavailable> {
        match ObservedStamp::of(answer).current() {
            Some(stamp) => self.note(&Seen { incarnation: stamp.incarnation, writes: writes(answer) }),
            None => drop(self.get("").await?),
        }
        Ok(())
    }
}

fn full() -> Unavailable {
    Unavailable::refused("etcd's database is full")
}

fn note_if_full(error: Unavailable) -> Unavailable {
    if error.0.contains(FULL) { full() } else { error }
}

#[async_trait]
impl Catalog for Client {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Unavailable> {
        Ok(self.read(Patience::for_read(), |family| json!({ "key": encode([family, key].concat()) })).await?.pop())
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Entry>, Unavailable> {
        let read = |patience| self.read(patience, |family| range(family, prefix));
        self.list_times.time(range(VALUES, prefix), read).await
    }

    async fn revisions(&self, prefix: &str) -> Result<Vec<(String, Revision)>, Unavailable> {
        let transaction = &json!({ "success": [{ "request_range": range(REVISIONS, prefix) }, read_stamp()] });
        let read = |patience: Patience| async move {
            let answer = self.ask_own(patience.clone(), |member| member.call_with(&patience, "kv/txn", transaction));
            answer.await.map(|(_, answer)| answers::revisions(&answer, 0).unwrap_or_default())
        };
        let entries = self.list_times.time(range(REVISIONS, prefix), read).await?;
        Ok(entries.into_iter().map(|entry| (entry.key, entry.revision)).collect())
    }

    async fn used_bytes(&self) -> Result<u64, Unavailable> {
        let nothing = json!({});
        let status = self
            .members
            .ask(Instant::now() + CALL_WITHIN, |member| member.call("maintenance/status", &nothing))
            .await?;
        Ok(number(&status.value["dbSizeInUse"]))
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Bytes) -> Result<Option<Revision>, Unavailable> {
        let revision = rand::random();
        let (value_key, revision_key) = ([VALUES, key].concat(), [REVISIONS, key].concat());
        let put = |key: &str, value: &[u8]| json!({ "request_put": { "key": encode(key), "value": encode(seal(key, revision, value)) } });
        let transaction = json!({
            "compare": is_at(key, expected),
            "success": [put(&value_key, &value), put(&revision_key, &[]), read_stamp()],
            "failure": [{ "request_range": { "key": encode(&revision_key) } }, read_stamp()],
        });
        let swap = Swap { transaction, revision_key, expected, revision };
        let (deadline, before) = (Instant::now() + CALL_WITHIN, *self.seen.lock());
        let claims = match expected {
            Some(_) => self.replace(deadline, &swap).await,
            None => self.send_once(deadline, |member| swap.send(member)).await.map(|claim| vec![claim]),
        };
        for claim in claims.map_err(note_if_full)? {
            if self.confirm(&swap, &claim, before, deadline).await? {
                self.note_writer(&claim.answer).await?;
                return Ok(Some(revision));
            }
        }
        Ok(None)
    }

    async fn remove(&self, key: &str) -> Result<(), Unavailable> {
        let transaction = json!({ "success": removal(key) });
        self.send_once(Instant::now() + CALL_WITHIN, |member| member.call("kv/txn", &transaction)).await.map(drop)
    }

    async fn remove_if(&self, key: &str, expected: &[(&str, Revision)]) -> Result<(), Unavailable> {
        let conditions = Vec::from_iter(expected.iter().flat_map(|&(key, revision)| is_at(key, Some(revision))));
        let transaction = json!({ "compare": conditions, "success": removal(key) });
        self.send_once(Instant::now() + CALL_WITHIN, |member| member.call("kv/txn", &transaction)).await.map(drop)
    }

    fn era(&self) -> Era {
        *self.era.lock()
    }
}

/// The keys of a family that begin with `prefix`.
fn range(family: &str, prefix: &str) -> Value {
    let start = [family, prefix].concat();
    json!({ "key": encode(&start), "range_end": encode(prefix_end(&start)) })
}

/// The conditions that `key` is at this revision, or is absent.
fn is_at(key: &str, revision: Option<Revision>) -> Vec<Value> {
    let keys @ [_, key] = &[VALUES, REVISIONS].map(|family| [family, key].concat());
    match revision {
        Some(revision) => {
            vec![json!({ "key": encode(key), "target": "VALUE", "value": encode(seal(key, revision, &[])) })]
        }
        // Both, as a version has no checksum, and one bad bit can make it 0.
        None => keys.iter().map(|key| json!({ "key": encode(key), "target": "VERSION", "version": 0 })).collect(),
    }
}

fn removal(key: &str) -> [Value; 2] {
    [VALUES, REVISIONS].map(|family| json!({ "request_delete_range": { "key": encode([family, key].concat()) } }))
}
