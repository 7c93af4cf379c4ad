//! The catalog of a fleet: etcd, through `etcd-client`.
//!
//! | files | what they hold |
//! | --- | --- |
//! | `channel`, `endpoint` | the connection to one member, and calls to it |
//! | `failover`, `breaker` | which members are asked, and when none is |
//! | `record`, `operations` | how entries are kept in etcd, read and written |
//! | `stamp`, `incarnation`, `strangers` | which start of which cluster has answered |
//! | `read`, `write`, `watch` | the three calls of a [`Catalog`] |
//! | `groups`, `grouped` | calls that share a request |

mod breaker;
mod channel;
pub(crate) mod endpoint;
mod failover;
mod grouped;
mod groups;
mod incarnation;
mod operations;
mod read;
pub(crate) mod record;
pub(crate) mod stamp;
mod strangers;
mod watch;
mod write;

use std::sync::Arc;

use async_trait::async_trait;
use futures::{
    StreamExt, TryFutureExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) use self::grouped::Grouped;
use self::{
    endpoint::{Endpoint, Failure},
    failover::Members,
};
use crate::{
    Catalog, Change, Condition, Entry, Era, Range, Unavailable, Write,
    http::{Address, CALL_WITHIN, Http},
};

/// With fewer addresses than these, a client cannot do without one of them, and so believes any.
const CONFIRMING_MEMBERS: usize = 3;

pub(crate) struct Client {
    members: Members,
    era: Mutex<Era>,
    /// The newest that an answer has shown.
    seen: Mutex<Seen>,
}

/// Which incarnation gave an answer, and after how many writes.
#[derive(Clone, Copy, Default)]
struct Seen {
    incarnation: u64,
    writes: i64,
}

impl Client {
    pub fn new(http: &Http, addresses: &[Address]) -> Client {
        let endpoints = addresses.iter().map(|address| Endpoint::new(http.clone(), address.clone()));
        Client { members: Members::new(endpoints.collect()), era: Mutex::default(), seen: Mutex::default() }
    }

    fn note(&self, seen: Seen) {
        self.era.lock().note(seen.incarnation);
        let mut newest = self.seen.lock();
        if newest.incarnation != seen.incarnation || newest.writes < seen.writes {
            *newest = seen;
        }
    }
}

#[async_trait]
impl Catalog for Client {
    async fn read(&self, ranges: &[Range]) -> Result<Vec<Vec<Entry>>, Unavailable> {
        Ok(self.snapshot(ranges).await?.entries)
    }

    async fn transact(&self, conditions: &[Condition], writes: &[Write]) -> Result<bool, Unavailable> {
        self.write(conditions, writes).await
    }

    fn watch(self: Arc<Self>, range: Range) -> BoxStream<'static, Result<Vec<Change>, Unavailable>> {
        let begin = async move {
            let (subscription, all) = self.subscribe(&range).await?;
            let later = stream::try_unfold((self, subscription), |(this, mut subscription)| async move {
                Ok(Some((this.next_changes(&mut subscription).await?, (this, subscription))))
            });
            Ok(stream::iter([Ok(all)]).chain(later))
        };
        begin.try_flatten_stream().boxed()
    }

    async fn used_bytes(&self) -> Result<u64, Unavailable> {
        Ok(self.members.ask(Instant::now() + CALL_WITHIN, Endpoint::status).await?.value.raft_used_db_size() as u64)
    }

    fn era(&self) -> Era {
        *self.era.lock()
    }
}

fn full() -> Unavailable {
    Unavailable::Refused("etcd's database is full".into())
}

/// Gives nothing if the member has not come to that many writes, or has long passed them.
async fn unless_out_of_step<T>(call: impl Future<Output = Result<T, Failure>>) -> Result<Option<T>, Failure> {
    match call.await {
        Err(failure) if failure.reason.contains("mvcc: required revision") => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn dissent(one: &Endpoint, other: &Endpoint) -> Unavailable {
    Unavailable::NoQuorum(format!("{} and {} disagree", one.address, other.address))
}
