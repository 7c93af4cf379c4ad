//! Wraps a secured worker's client, so that the catalog's disks and snapshots show no value.
//!
//! A submission, a path or a reason may hold values of rows, and no rule can tell which does. So all are encrypted.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use baton_security::Cipher;
use futures::{StreamExt, stream::BoxStream};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{Catalog, Change, Condition, Entry, Era, Keyring, Range, Unavailable, Write};

/// How the keys begin whose values a worker of any release must read, to learn that it may not join. They hold no data.
const IN_THE_CLEAR: [&str; 4] = ["level", "staged/level", "mirrors/", "members/"];
/// Where the keys of former authorities are. A catalog that loses them loses the values that need them too.
const FORMER_KEYS: &str = "former-keys/";
const RETRY: Duration = Duration::from_secs(1);
/// A catalog may go back to disks from before they were put there.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct Encrypted<C> {
    client: Arc<C>,
    ring: Arc<Keyring>,
}

impl<C: Catalog + 'static> Encrypted<C> {
    /// Call it within the runtime.
    pub fn new(client: C, ring: Keyring) -> Self {
        let (client, ring) = (Arc::new(client), Arc::new(ring));
        tokio::spawn(Self { client: client.clone(), ring: ring.clone() }.keep_exchanging_keys());
        Self { client, ring }
    }

    async fn keep_exchanging_keys(self) {
        loop {
            match self.exchange_keys().await {
                Ok(()) if self.ring.former().is_empty() => return,
                Ok(()) => sleep(EXCHANGE_INTERVAL).await,
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    /// Takes the former keys that the catalog has, and gives it those that it lacks.
    async fn exchange_keys(&self) -> Result<(), Unavailable> {
        let (entries, ring) = (self.client.list(FORMER_KEYS).await?, self.ring.clone());
        let values = Vec::from_iter(entries.iter().map(|entry| entry.value.clone()));
        let learn = move || {
            let key_in = |value| Cipher::from_pem(&ring.decrypt(value).ok()?);
            // Each new key may open another.
            while values.iter().filter_map(key_in).any(|cipher| ring.add(cipher)) {}
        };
        let _ = spawn_blocking(learn).await;
        for (name, cipher) in self.ring.former() {
            let key = format!("{FORMER_KEYS}{name}");
            if entries.iter().all(|entry| entry.key != key) {
                self.put(&key, cipher.pem().to_vec().into()).await?;
            }
        }
        Ok(())
    }

    async fn decrypt(&self, entry: &mut Entry) -> Result<(), Unavailable> {
        entry.value = match self.ring.decrypt(&entry.value) {
            Ok(value) => value,
            Err(_) => {
                self.exchange_keys().await?;
                self.ring.decrypt(&entry.value)?
            }
        };
        Ok(())
    }

    async fn decrypt_changes(
        self: Arc<Self>,
        changes: Result<Vec<Change>, Unavailable>,
    ) -> Result<Vec<Change>, Unavailable> {
        let mut changes = changes?;
        for change in &mut changes {
            if let Change::Put(entry) = change {
                self.decrypt(entry).await?;
            }
        }
        Ok(changes)
    }
}

#[async_trait]
impl<C: Catalog + 'static> Catalog for Encrypted<C> {
    async fn read(&self, ranges: &[Range]) -> Result<Vec<Vec<Entry>>, Unavailable> {
        let mut found = self.client.read(ranges).await?;
        for entries in &mut found {
            for entry in entries {
                self.decrypt(entry).await?;
            }
        }
        Ok(found)
    }

    async fn transact(&self, conditions: &[Condition], writes: &[Write]) -> Result<bool, Unavailable> {
        let is_secret =
            |it: &&Entry| !it.value.is_empty() && !IN_THE_CLEAR.iter().any(|start| it.key.starts_with(start));
        let encrypt = |write: &Write| match write.entry().filter(is_secret) {
            Some(Entry { key, value, revision }) => Write::put(key, self.ring.encrypt(value), *revision),
            None => write.clone(),
        };
        self.client.transact(conditions, &Vec::from_iter(writes.iter().map(encrypt))).await
    }

    fn watch(self: Arc<Self>, range: Range) -> BoxStream<'static, Result<Vec<Change>, Unavailable>> {
        self.client.clone().watch(range).then(move |changes| self.clone().decrypt_changes(changes)).boxed()
    }

    fn era(&self) -> Era {
        self.client.era()
    }

    async fn used_bytes(&self) -> Result<u64, Unavailable> {
        self.client.used_bytes().await
    }
}
