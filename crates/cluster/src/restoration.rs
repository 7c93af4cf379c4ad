//! What the catalog says of a cluster whose runs have come from another, by a backup or in copied folders.

use baton_catalog::{Condition, Revision, Unavailable, Write};
use baton_protocol::backup::{Handover, Restoration};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    mirrors::layout::{HANDOVERS, RESTORED},
    registry::{Registry, parse},
};

impl Registry {
    /// `None` unless this cluster is restored or copied.
    pub async fn restoration(&self) -> Result<Option<(Restoration, Revision)>, Unavailable> {
        self.get_json(RESTORED).await
    }

    /// Gives `false` if it has changed since it was read.
    pub async fn swap_restoration(&self, read: Option<Revision>, new: &Restoration) -> Result<bool, Unavailable> {
        Ok(self.catalog.swap(RESTORED, read, to_json(new)).await?.is_some())
    }

    /// That of the last run which was taken over under this id.
    pub async fn handover(&self, id: &str) -> Result<Option<Handover>, Unavailable> {
        Ok(self.get_json(&format!("{HANDOVERS}{id}")).await?.map(|(handover, _)| handover))
    }

    /// Notes that the runs with these ids are taken over from the original, if the conditions hold.
    pub async fn note_handovers(&self, runs: &[(&str, Handover)], conditions: &[Condition]) -> Result<(), Unavailable> {
        let note = |(id, handover): &(&str, Handover)| {
            Write::put(format!("{HANDOVERS}{id}"), to_json(handover), self.catalog.new_revision())
        };
        self.catalog.transact(conditions, &Vec::from_iter(runs.iter().map(note))).await.map(drop)
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(&self, key: &str) -> Result<Option<(T, Revision)>, Unavailable> {
        self.catalog.get(key).await?.map(|entry| Ok((parse(key, &entry.value)?, entry.revision))).transpose()
    }
}

pub(crate) fn to_json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("it is plain data").into()
}
