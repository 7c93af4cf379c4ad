//! Lets this worker read and stage only while the catalog answers: it is open, and has confirmed a batch in its term.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_catalog::{Catalog, Condition, Entry, Era, Range, Revision, Unavailable, Write};
use baton_host::Shared;
use baton_mirror::{ClusterId, Term};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, time::timeout};

use super::{
    layout::{staged_key, staged_range, unstage},
    state::{GATE, Look},
};

/// A caller is told after this long what the catalog is waiting for.
const TIMEOUT: Duration = Duration::from_secs(1);

/// A reason to believe an answer that shows the [`GATE`] at this revision, in this era.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Pass {
    pub term: Term,
    pub cluster: Option<ClusterId>,
    gate: Option<Revision>,
    era: Era,
}

/// What a mirrored key holds.
#[derive(Default)]
pub(crate) struct Slot {
    pub confirmed: Option<Bytes>,
    /// The same, unless something is staged.
    pub newest: Option<Bytes>,
    pub last_write: LastWrite,
}

/// The last write to a key, as a compare-and-swap expects it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LastWrite {
    /// Its revision, if it may still be staged.
    pub staged: Option<Revision>,
    /// That of the key itself, once the write is confirmed.
    pub settled: Option<Revision>,
}

impl LastWrite {
    /// The conditions that nothing has followed it, if it is still staged, or else if it has been confirmed.
    fn conditions(&self, key: &str, is_confirmed: bool) -> Vec<Condition> {
        match self.staged.filter(|_| !is_confirmed) {
            Some(revision) => vec![(staged_key(key), Some(revision))],
            None => vec![(staged_key(key), None), (key.into(), self.settled)],
        }
    }
}

pub(crate) struct Gate {
    /// The catalog as it is, with no promise that it has lost nothing.
    pub raw: Arc<dyn Catalog>,
    /// What `follow` has last found, and why it was no pass if so.
    verdict: Shared<(Option<Pass>, Option<Unavailable>)>,
    /// Has `follow` look again.
    pub doubts: Notify,
}

impl Gate {
    pub fn new(raw: Arc<dyn Catalog>) -> Self {
        Self { raw, verdict: Shared::default(), doubts: Notify::new() }
    }

    pub fn admit(&self, look: &Look) {
        let pass = Pass {
            term: look.state.control.term,
            cluster: look.state.control.cluster(),
            gate: look.gate,
            era: look.era,
        };
        self.verdict.update(|verdict| *verdict = (Some(pass), None));
    }

    /// Says why there is no pass, for as long as there is none.
    pub fn explain(&self, obstacle: Unavailable) {
        self.verdict.update(|verdict| verdict.1 = Some(obstacle));
    }

    pub fn revoke(&self) {
        self.verdict.update(|verdict| verdict.0 = None);
    }

    /// The last pass, unless it is known to be void. This calls no one.
    pub fn last_pass(&self) -> Option<Pass> {
        self.verdict.peek(|verdict| verdict.0).filter(|pass| pass.era == self.raw.era())
    }

    async fn pass(&self) -> Result<Pass, Unavailable> {
        timeout(TIMEOUT, self.verdict.wait(|verdict| verdict.0)).await.map_err(|_| {
            let obstacle = self.verdict.peek(|verdict| verdict.1.clone());
            obstacle.unwrap_or_else(|| Unavailable::NoQuorum("it has not answered yet".into()))
        })
    }

    fn void(&self, pass: Pass) {
        self.verdict.update(|verdict| verdict.0.take_if(|held| *held == pass));
        self.doubts.notify_one();
    }

    /// A linearizable read.
    pub async fn read(&self, ranges: &[Range]) -> Result<(Pass, Vec<Vec<Entry>>), Unavailable> {
        let ranges = [ranges, &[Range::key(GATE)]].concat();
        loop {
            let pass = self.pass().await?;
            let mut found = self.raw.read(&ranges).await?;
            let gate = found.pop().and_then(|entries| Some(entries.first()?.revision));
            if (gate, self.raw.era()) == (pass.gate, pass.era) {
                return Ok((pass, found));
            }
            self.void(pass);
        }
    }

    /// The same, with what is staged too. The ranges have no limits.
    pub async fn read_slots(&self, ranges: &[Range]) -> Result<(Pass, BTreeMap<String, Slot>), Unavailable> {
        let (pass, mut found) = self.read(&[ranges, &Vec::from_iter(ranges.iter().map(staged_range))].concat()).await?;
        let (staged, mut slots) = (found.split_off(ranges.len()), BTreeMap::new());
        for Entry { key, value, revision } in found.into_iter().flatten() {
            let last_write = LastWrite { staged: None, settled: Some(revision) };
            slots.insert(key, Slot { confirmed: Some(value.clone()), newest: Some(value), last_write });
        }
        for entry in staged.iter().flatten() {
            let (key, value) = unstage(entry);
            let slot = slots.entry(key).or_default();
            slot.last_write =
                LastWrite { staged: Some(entry.revision), settled: value.as_ref().map(|_| entry.revision) };
            slot.newest = value;
        }
        Ok((pass, slots))
    }

    /// Makes these [staged](super::layout::stage) writes, unless the gate or an `expected` key has changed since it was read.
    pub async fn stage(
        &self,
        pass: Pass,
        expected: &[(&str, LastWrite)],
        writes: &[Write],
    ) -> Result<bool, Unavailable> {
        let may_be_staged = expected.iter().any(|(_, last)| last.staged.is_some());
        // In this order, as a write that is confirmed meanwhile is then still found.
        for is_confirmed in may_be_staged.then_some(false).into_iter().chain([true]) {
            let conditions = expected.iter().flat_map(|(key, last)| last.conditions(key, is_confirmed));
            let is_written =
                self.raw.transact(&Vec::from_iter(conditions.chain([(GATE.into(), pass.gate)])), writes).await?;
            if self.raw.era() != pass.era {
                self.void(pass);
                return if is_written { Err(Unavailable::Restarted) } else { Ok(false) };
            } else if is_written {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
