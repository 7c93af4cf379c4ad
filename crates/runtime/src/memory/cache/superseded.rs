//! Drops what a run has made of inputs that it has refreshed since. An endless run would otherwise fill the cache with it.

use std::collections::BTreeSet;

use baton_plan::Plan;
use baton_protocol::checkpoint::RunKey;

use super::{Cache, Extent, Key, key::fingerprint_of_parts};

impl Cache {
    /// For an epoch that has built nothing yet. See [`Pinned::wanted`](super::Pinned::wanted).
    pub fn drop_superseded(&self, plan: &Plan, run: &RunKey, wanted: &BTreeSet<Key>) {
        let refreshed = BTreeSet::from_iter(plan.graph.inputs.iter().filter(|it| it.is_refreshed).map(|it| it.lineage));
        if refreshed.is_empty() {
            return;
        }
        let inputs = plan.graph.inputs.iter().map(|input| input.lineage);
        let planned = BTreeSet::from_iter(plan.tables.iter().map(fingerprint_of_parts).chain(inputs));
        let read_anew = &BTreeSet::from_iter(wanted.iter().map(|key| key.fingerprint)) & &refreshed;
        let is_superseded = |key: &Key| match key.extent {
            _ if !planned.contains(&key.fingerprint) => true,
            Extent::Split(_) => !wanted.contains(key),
            Extent::Column(..) => read_anew.contains(&key.fingerprint) && !wanted.contains(key),
            _ => false,
        };
        let mut own = self.files.keys_of_run(run);
        own.extend(
            self.entries.lock().by_key.iter().filter(|(_, it)| it.run.as_ref() == Some(run)).map(|(key, _)| *key),
        );
        own.retain(is_superseded);
        own.iter().for_each(|&key| self.discard(key));
        // A skipper holds on to its table's rows.
        for &fingerprint in BTreeSet::from_iter(own.iter().map(|key| key.fingerprint)).difference(&planned) {
            self.remove(fingerprint, |extent| matches!(extent, Extent::Skipper(..)));
        }
    }
}
