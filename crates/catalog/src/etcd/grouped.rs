//! Which reads and transactions [share a request](super::groups).

use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;

use super::{
    Client,
    groups::{Group, Groups},
};
use crate::{Catalog, Change, Condition, Entry, Era, Range, Unavailable, Write};

/// A call with more ranges, conditions or writes always goes alone, and so does a transaction with more bytes.
const FEW_OPERATIONS: usize = 8;
const FEW_BYTES: usize = 32 << 10;

type Found = Result<Vec<Vec<Entry>>, Unavailable>;
type Transaction = (Vec<Condition>, Vec<Write>);

pub(crate) struct Grouped {
    client: Arc<Client>,
    reads: Groups<Vec<Range>, Found>,
    transactions: Groups<Transaction, Result<bool, Unavailable>>,
}

impl Grouped {
    pub fn new(client: Client) -> Self {
        Self { client: Arc::new(client), reads: Groups::new(), transactions: Groups::new() }
    }
}

#[async_trait]
impl Catalog for Grouped {
    async fn read(&self, ranges: &[Range]) -> Found {
        let alone = self.reads.try_alone();
        if alone.is_some() || ranges.len() > FEW_OPERATIONS {
            return self.client.read(ranges).await;
        }
        // The answer for any other range may be large, and must hold up only those who want it too.
        let agrees = |one: &Vec<Range>, other: &Vec<Range>| one == other || one.iter().chain(other).all(Range::is_key);
        let client = self.client.clone();
        self.reads.join(ranges.to_vec(), agrees, |group| read_all(client, group)).await.unwrap_or_else(given_up)
    }

    async fn transact(&self, conditions: &[Condition], writes: &[Write]) -> Result<bool, Unavailable> {
        let (alone, puts) = (self.transactions.try_alone(), writes.iter().filter_map(Write::entry));
        let is_small = conditions.len().max(writes.len()) <= FEW_OPERATIONS
            && puts.clone().map(|put| put.value.len()).sum::<usize>() <= FEW_BYTES;
        // A full etcd still takes one that only removes.
        if alone.is_some() || !is_small || puts.count() == 0 {
            return self.client.transact(conditions, writes).await;
        }
        let agrees = |one: &Transaction, other: &Transaction| !disturbs(one, other) && !disturbs(other, one);
        let (client, transaction) = (self.client.clone(), (conditions.to_vec(), writes.to_vec()));
        self.transactions.join(transaction, agrees, |group| write_all(client, group)).await.unwrap_or_else(given_up)
    }

    fn watch(self: Arc<Self>, range: Range) -> BoxStream<'static, Result<Vec<Change>, Unavailable>> {
        self.client.clone().watch(range)
    }

    async fn used_bytes(&self) -> Result<u64, Unavailable> {
        self.client.used_bytes().await
    }

    fn era(&self) -> Era {
        self.client.era()
    }
}

/// Whether one writes a key that the other compares or writes.
fn disturbs((_, own): &Transaction, (conditions, writes): &Transaction) -> bool {
    let mut keys = conditions.iter().map(|(key, _)| key.as_str()).chain(writes.iter().map(Write::key));
    keys.any(|key| own.iter().any(|write| write.key() == key))
}

async fn read_all(client: Arc<Client>, group: Group<Vec<Range>, Found>) {
    let mut all = Vec::new();
    let mut place = |range: &Range| {
        all.iter().position(|known| known == range).unwrap_or_else(|| {
            all.push(range.clone());
            all.len() - 1
        })
    };
    let places = Vec::from_iter(group.iter().map(|(ranges, _)| Vec::from_iter(ranges.iter().map(&mut place))));
    let found = client.read(&all).await;
    for ((_, caller), places) in group.into_iter().zip(places) {
        let own = found.as_ref().map(|found| places.iter().map(|&place| found[place].clone()).collect());
        let _ = caller.send(own.map_err(Clone::clone));
    }
}

async fn write_all(client: Arc<Client>, group: Group<Transaction, Result<bool, Unavailable>>) {
    let (transactions, callers): (Vec<_>, Vec<_>) = group.into_iter().unzip();
    let outcomes = match &transactions[..] {
        [(conditions, writes)] => vec![client.write(conditions, writes).await],
        all => client.write_each(all).await.unwrap_or_else(|error| vec![Err(error); all.len()]),
    };
    callers.into_iter().zip(outcomes).for_each(|(caller, outcome)| _ = caller.send(outcome));
}

fn given_up<T>() -> Result<T, Unavailable> {
    Err(Unavailable::Other("a call of the catalog was given up".into()))
}
