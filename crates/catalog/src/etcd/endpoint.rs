//! Calls to one member of etcd.

use std::{
    error::Error,
    sync::{Arc, atomic::AtomicBool},
};

use axum::http::Response;
use etcd_client::{
    Channel, Client, Compare, ConnectOptions, GetOptions, KeyValue, KvClient, StatusResponse, Txn, TxnOp,
    TxnOpResponse, TxnResponse, WatchClient, WatchOptions, WatchStream,
};
use tokio::{sync::OnceCell, time::timeout};
use tonic::ConnectError;
use tower::{ServiceExt, util::BoxCloneSyncService};

use super::{channel, record::STAMP, stamp::ObservedStamp};
use crate::http::{self, Address, Http, READ_WITHIN};

/// What etcd says to a write once it has reached its quota.
pub(super) const FULL: &str = "database space exceeded";
/// A key that nobody reads. etcd holds no nested write to its quota, so those go together with a write of this.
const GROUP: &str = "baton-group";

pub(crate) struct Endpoint {
    pub http: Http,
    pub address: Address,
    /// Whether the last answer was believed on the launcher's word, as the next one then probably must be.
    pub(super) was_full: AtomicBool,
    clients: OnceCell<Clients>,
    /// Each answer to a transaction holds a reference, from its first byte to its last.
    arriving: Arc<()>,
}

/// All on one connection.
struct Clients {
    any: Client,
    transactions: KvClient,
    watches: WatchClient,
}

/// The answer to a transaction.
pub(crate) struct Reply {
    pub has_succeeded: bool,
    /// What each of its reads has found.
    pub found: Vec<Vec<KeyValue>>,
    /// etcd's own revision, which counts the writes that the member has carried out.
    pub writes: i64,
    pub stamp: ObservedStamp,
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

impl Endpoint {
    pub fn new(http: Http, address: Address) -> Self {
        Self { http, address, was_full: false.into(), clients: OnceCell::new(), arriving: Arc::default() }
    }

    async fn clients(&self) -> &Clients {
        let connect = async || {
            let (channel, arriving) =
                (channel::open(self.address.clone(), self.http.tls.clone()), Arc::downgrade(&self.arriving));
            let counted = channel.clone().map_err(Into::into).map_response(move |mut response: Response<_>| {
                response.extensions_mut().insert(arriving.upgrade());
                response
            });
            let over = async |channel, options| {
                Client::from_channel(channel, options).await.expect("without a user it calls no one")
            };
            let transactions = over(Channel::Custom(BoxCloneSyncService::new(counted)), None).await.kv_client();
            // A member that is cut off from the others then ends its watches, where it would stay silent.
            let with_leader = ConnectOptions::new().with_require_leader(true);
            let watches = over(Channel::Tonic(channel.clone()), Some(with_leader)).await.watch_client();
            Clients {
                any: over(Channel::Tonic(channel), None).await,
                transactions: transactions.max_decoding_message_size(usize::MAX),
                watches: watches.max_decoding_message_size(usize::MAX),
            }
        };
        self.clients.get_or_init(connect).await
    }

    pub(super) fn is_answer_arriving(&self) -> bool {
        Arc::strong_count(&self.arriving) > 1
    }

    /// Makes any call of etcd's API.
    pub async fn call<T, F>(&self, call: impl FnOnce(Client) -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        self.finish(call(self.clients().await.any.clone())).await
    }

    async fn finish<T>(&self, call: impl Future<Output = Result<T, etcd_client::Error>>) -> Result<T, Failure> {
        let outcome = timeout(READ_WITHIN, call).await.map_err(|_| self.failure("operation timed out", true))?;
        outcome.map_err(|error| self.explain(&error))
    }

    pub(super) fn explain(&self, error: &etcd_client::Error) -> Failure {
        let etcd_client::Error::GRpcStatus(status) = error else { return self.failure(&error.to_string(), true) };
        let Some(cause) = status.source() else { return self.failure(status.message(), true) };
        self.failure(&http::explain(cause), !http::causes(cause).any(|cause| cause.is::<ConnectError>()))
    }

    pub(super) fn failure(&self, cause: &str, in_doubt: bool) -> Failure {
        Failure { reason: format!("{}: {cause}", self.address), in_doubt }
    }

    /// For an answer that fails its checks. The other members may have carried out what this one has refused.
    pub(super) fn damaged(&self, is_write: bool) -> Failure {
        Failure { reason: format!("{} gave a damaged record", self.address), in_doubt: is_write }
    }

    /// Every transaction also reads the stamp.
    pub async fn transact(&self, when: &[Compare], then: &[TxnOp], otherwise: &[TxnOp]) -> Result<Reply, Failure> {
        let stamped = |operations: &[TxnOp]| [operations, &[TxnOp::get(STAMP, None)]].concat();
        let transaction = Txn::new().when(when).and_then(stamped(then)).or_else(stamped(otherwise));
        self.reply(&self.finish(self.clients().await.transactions.clone().txn(transaction)).await?)
    }

    /// Several transactions as one write, each with an outcome of its own. None may write a key that another has.
    pub(super) async fn transact_each(&self, parts: impl Iterator<Item = Txn>) -> Result<Vec<Reply>, Failure> {
        let mut operations = Vec::from_iter(parts.map(TxnOp::txn));
        let count = operations.len();
        operations.extend([TxnOp::put(GROUP, [], None), TxnOp::get(STAMP, None)]);
        let answer =
            self.finish(self.clients().await.transactions.clone().txn(Txn::new().and_then(operations))).await?;
        let (Reply { writes, stamp, .. }, mut replies) = (self.reply(&answer)?, Vec::new());
        for part in answer.op_responses() {
            if let TxnOpResponse::Txn(part) = part {
                replies.push(Reply { has_succeeded: part.succeeded(), found: found_by(&part), writes, stamp });
            }
        }
        Some(replies).filter(|replies| replies.len() == count).ok_or_else(|| self.damaged(true))
    }

    fn reply(&self, answer: &TxnResponse) -> Result<Reply, Failure> {
        let mut found = found_by(answer);
        let (header, stamp) = answer.header().zip(found.pop()).ok_or_else(|| self.failure("this is not etcd", true))?;
        let stamp = ObservedStamp::of(header, stamp.first());
        Ok(Reply { has_succeeded: answer.succeeded(), found, writes: header.revision(), stamp })
    }

    /// A transaction that only reads. It is linearizable, so it succeeds only if this member votes, has caught up, and is in touch
    /// with a quorum.
    pub async fn read(&self, operations: &[TxnOp]) -> Result<Reply, Failure> {
        self.transact(&[], operations, &[]).await
    }

    /// What the member has carried out so far, without a word to the others. The `operations` must all be serializable reads.
    pub(super) async fn read_locally(&self, operations: &[TxnOp]) -> Result<Reply, Failure> {
        let stamp = TxnOp::get(STAMP, Some(GetOptions::new().with_serializable()));
        let transaction = Txn::new().and_then([operations, &[stamp]].concat());
        self.reply(&self.finish(self.clients().await.transactions.clone().txn(transaction)).await?)
    }

    pub(super) async fn watch(&self, start: String, options: WatchOptions) -> Result<WatchStream, Failure> {
        self.finish(self.clients().await.watches.clone().watch(start, Some(options))).await
    }

    /// What the member says of itself, with or without a quorum.
    pub async fn status(&self) -> Result<StatusResponse, Failure> {
        self.call(|mut etcd| async move { etcd.status().await }).await
    }

    /// A read of nothing. Gives [`Reply::writes`].
    pub async fn probe(&self) -> Result<i64, Failure> {
        Ok(self.read(&[]).await?.writes)
    }
}

fn found_by(answer: &TxnResponse) -> Vec<Vec<KeyValue>> {
    let pairs = |answer| if let TxnOpResponse::Get(mut found) = answer { Some(found.take_kvs()) } else { None };
    answer.op_responses().into_iter().filter_map(pairs).collect()
}
