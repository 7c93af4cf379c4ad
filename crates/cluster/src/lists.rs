//! Reading many records, by way of the [index](crate::index).

use std::{collections::BTreeMap, sync::Arc};

use baton_catalog::{MAX_OPERATIONS, Range, Revision, Unavailable, Watch};
use baton_protocol::{listing::Label, record::RunRecord};

use crate::{
    index::{ACTIVE, DELIVERED, LAKE_TABLES, LISTED, WANTED, id_in, listed_key},
    mirrors::layout::RUNS,
    registry::{Registry, parse},
};

/// Each takes two ranges of a read.
const READ_AT_ONCE: usize = MAX_OPERATIONS / 4;
const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const REMEMBERED_PAGES: usize = 64;
const ENDED_READ_AGAIN: usize = 32;

/// A run's place in the list: when it was submitted, and its id.
pub type Cursor = (u64, String);

impl Registry {
    /// The records of the runs that have not ended, or are being computed again.
    pub async fn active(&self) -> Result<Vec<RunRecord>, Unavailable> {
        let mut records = self.active_or_being_deleted().await?;
        records.retain(|record| !record.is_deleted());
        Ok(records)
    }

    /// The same, with the tombstones that are not yet confirmed.
    pub async fn active_or_being_deleted(&self) -> Result<Vec<RunRecord>, Unavailable> {
        let (_, slots) = self.gate.read_slots(&[Range::prefix(ACTIVE)]).await?;
        self.get_many(&Vec::from_iter(slots.keys().map(|key| id_in(key).to_owned()))).await
    }

    /// Waits until some run needs a coordinator, or has one.
    pub async fn until_any_goes_on(&self) -> Result<(), Unavailable> {
        Watch::new(self.catalog.clone(), Range::prefix(ACTIVE))
            .until(|runs| runs.values().any(|run| run.value == WANTED))
            .await
    }

    /// Waits until there has been a run with this name in place of the connection of a Delta or an Iceberg table.
    pub async fn until_lake_table(&self, connection: &str) {
        let mut watch = Watch::new(self.catalog.clone(), Range::prefix(LAKE_TABLES).keys_only());
        let is_it = |key: &String| id_in(key) == connection;
        while watch.until(|entries| entries.keys().any(is_it)).await.is_err() {}
    }

    /// Reads the runs again that were active when this worker last saw them. At first it reads all, if they are few, so that it can
    /// [vouch](Registry::canvass) for any.
    pub async fn catch_up(&self, active: &[RunRecord]) -> Result<(), Unavailable> {
        if self.seen.is_first_look() {
            let first = self.catalog.read_one(Range::prefix(RUNS).keys_only().limit(READ_AT_ONCE)).await?;
            let are_few = first.len() < READ_AT_ONCE;
            if are_few {
                self.list_from("").await?;
            }
            self.seen.note_first_look(are_few);
        }
        let mut ids = self.seen.active_ids();
        ids.retain(|id| active.binary_search_by_key(&id, |record| &record.run.id).is_err());
        self.get_many(&ids).await.map(drop)
    }

    /// The records of the runs that have sinks in a database. One that has ended is read again if its id has been taken anew, and
    /// otherwise only now and then, as nothing but a [rescue](crate::rescue) can give it more versions.
    pub async fn delivered(&self) -> Result<Vec<Arc<RunRecord>>, Unavailable> {
        let (_, slots) = self.gate.read_slots(&[Range::prefix(DELIVERED).keys_only()]).await?;
        let listed =
            BTreeMap::from_iter(slots.iter().map(|(key, slot)| (id_in(key).to_owned(), slot.last_write.settled)));
        let is_due = |(id, revision): &(&String, &Option<Revision>)| {
            self.last_delivered.lock().get(*id) != Some(revision)
                || self.seen.confirmed(id).is_none_or(|record| !record.phase.has_ended())
                || (self.fleet.host.runtime.random() as usize % listed.len()) < ENDED_READ_AGAIN
        };
        self.get_many(&Vec::from_iter(listed.iter().filter(is_due).map(|(id, _)| id.clone()))).await?;
        let records = listed.keys().filter_map(|id| self.seen.newest(id)).collect();
        *self.last_delivered.lock() = listed;
        Ok(records)
    }

    /// The records that these ids have, tombstones too. One of another release is left out.
    pub async fn get_many(&self, ids: &[String]) -> Result<Vec<RunRecord>, Unavailable> {
        let mut records = Vec::new();
        for ids in ids.chunks(READ_AT_ONCE) {
            let ranges = Vec::from_iter(ids.iter().map(|id| Range::key(&format!("{RUNS}{id}"))));
            records.extend(self.read_records(&ranges).await?.into_iter().flatten());
        }
        Ok(records)
    }

    /// So many of the listed runs, unless the list ends before.
    pub async fn labels(&self, after: Option<&Cursor>, count: usize) -> Result<Vec<(Cursor, Label)>, Unavailable> {
        let from_ms = after.map_or_else(|| self.fleet.host.now_ms(), |(submitted_at_ms, _)| *submitted_at_ms);
        let after = after.map(|(submitted_at_ms, id)| listed_key(*submitted_at_ms, id)).unwrap_or_default();
        // etcd walks all of a range for each page. So it is first read up to where this page last ended, or else for a day.
        let (range, page) = (Range::prefix(LISTED).after(&after), (after, count));
        let cut = self.page_ends.lock().get(&page).cloned();
        let cut = cut.unwrap_or_else(|| listed_key(from_ms.saturating_sub(DAY_MS), ""));
        let mut entries = self.catalog.read_one(range.clone().before(&format!("{cut}\0")).limit(count)).await?;
        if entries.len() < count {
            entries.extend(self.catalog.read_one(range.after(&cut).limit(count - entries.len())).await?);
        }
        if let Some(last) = entries.last().filter(|_| entries.len() == count) {
            let mut ends = self.page_ends.lock();
            ends.insert(page, last.key.clone());
            if ends.len() > REMEMBERED_PAGES {
                ends.pop_last();
            }
        }
        let cursor = |key: &str| {
            let (time, id) = key[LISTED.len()..].split_once('/').unwrap_or_default();
            (!u64::from_str_radix(time, 16).unwrap_or_default(), id.to_owned())
        };
        entries.iter().map(|entry| Ok((cursor(&entry.key), parse(&entry.key, &entry.value)?))).collect()
    }

    /// So many confirmed records whose ids come after this one, tombstones too.
    pub async fn page(&self, after: &str, count: usize) -> Result<Vec<RunRecord>, Unavailable> {
        let entries = self.catalog.read_one(Range::prefix(RUNS).after(&format!("{RUNS}{after}")).limit(count)).await?;
        entries.iter().map(|entry| parse(&entry.key, &entry.value)).collect()
    }
}
