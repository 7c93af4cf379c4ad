//! How the brokers keep a run's progress: as a group's offset in the first partition of its first topic, with the receipts as its metadata.

use std::time::UNIX_EPOCH;

use baton_connectors::{End, GroupOffset};
use baton_protocol::{Version, delivery::Progress};
use serde::{Deserialize, Serialize};

use super::witnesses::Ends;
use crate::sink::{Change, Committed, Doubt, Receipt, Run};

/// Brokers forget an offset that is not committed again, by default after 7 days.
const RENEWAL_S: u64 = 3600;
/// Their default for `offset.metadata.max.bytes`.
const METADATA_BYTES: usize = 4096;

/// One that a person has set has only its version.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    #[serde(skip)]
    pub version: Version,
    /// It only says when to renew the mark.
    written_at_s: u64,
    receipt: Option<Receipt>,
    /// As many of the newest as there is room for.
    pub kept: Vec<Receipt>,
    /// For each of the run's topics, how many partitions have [witnesses](super::witnesses).
    #[serde(default)]
    pub partitions: Vec<usize>,
    /// That of the partition whose offset this is.
    #[serde(default)]
    pub end: Option<End>,
}

/// That of the group, and the transactional id.
pub fn name(uid: &str, connection: &str) -> String {
    format!("baton-{uid}-{connection}")
}

/// That of the group whose metadata has the uids of the run's heirs.
pub fn heirs_name(uid: &str, connection: &str) -> String {
    format!("{}-heirs", name(uid, connection))
}

pub fn heirs_in(found: Option<GroupOffset>) -> Vec<String> {
    found.iter().flat_map(|it| it.metadata.trim_end_matches('\0').split_whitespace()).map(Into::into).collect()
}

/// It has as many of the newest as there is room for.
pub fn heirs_with(mut heirs: Vec<String>, uid: &str) -> GroupOffset {
    heirs.retain(|it| it != uid);
    heirs.push(uid.into());
    while heirs.join(" ").len() > METADATA_BYTES {
        heirs.remove(0);
    }
    GroupOffset { offset: 0, metadata: heirs.join(" ") }
}

impl Mark {
    pub fn first(version: Version) -> Self {
        Self { version, written_at_s: now_s(), ..Self::default() }
    }

    pub fn read(found: GroupOffset) -> Self {
        // Python's client adds a NUL, as when it copies offsets to other brokers.
        Self {
            version: found.offset,
            ..serde_json::from_str(found.metadata.trim_end_matches('\0')).unwrap_or_default()
        }
    }

    pub fn to_offset(&self) -> GroupOffset {
        GroupOffset { offset: self.version, metadata: serde_json::to_string(self).expect("it is plain data") }
    }

    /// The mark after a transaction with this receipt.
    pub fn after(&self, change: &Change, new: &Receipt) -> Self {
        let before = self.receipt.as_ref().filter(|before| before.last == new.after);
        let copy = before.filter(|_| change.keeps_receipt);
        let kept = before.map_or_else(Vec::new, |_| self.kept.iter().chain(copy).cloned().collect());
        Self { receipt: Some(new.added_to(before)), kept, ..Self::first(change.to) }
    }

    /// As it is committed with these `ends` of the run's `topics`.
    pub fn with_ends(mut self, topics: &[String], ends: &Ends) -> Self {
        let count = |topic: &String| ends.keys().rfind(|it| it.0 == *topic).map_or(0, |(_, last)| last + 1);
        (self.partitions, self.end) = (topics.iter().map(count).collect(), ends.get(&(topics[0].clone(), 0)).cloned());
        while self.to_offset().metadata.len() > METADATA_BYTES {
            self.kept.remove(0);
        }
        self
    }

    pub fn committed(&self, id: &str) -> Committed {
        Committed {
            id: Some(id.into()),
            progress: Progress { version: self.version, ..Progress::default() },
            receipt: self.receipt.clone(),
            needs_renewal: now_s().abs_diff(self.written_at_s) > RENEWAL_S,
            failure: None,
        }
    }
}

pub fn advice(run: &Run, doubt: Doubt) -> String {
    let set = format!("set the offset of the group {} in {}:0 to", name(&run.uid, &run.connection), run.sinks[0].table);
    match doubt {
        Doubt::Lost | Doubt::LostAfter(_) => format!(
            "the brokers have lost this run's mark, or the run was restored without one. If the topics should get all its rows, run \
             `baton redeliver RUN`. Otherwise {set} the last version that must not come again"
        ),
        Doubt::DiffersAfter(kept) => {
            format!("To have its own rows follow those, {set} {kept}; to go on without them, to what it is")
        }
        Doubt::Incomparable => format!("{set} what it is, without metadata"),
        Doubt::Unranked(_) | Doubt::Unordered(..) => unreachable!("no message replaces another"),
    }
}

fn now_s() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())
}
