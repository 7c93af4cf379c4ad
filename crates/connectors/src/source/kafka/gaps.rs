//! Tells the gaps that transactions leave between committed records from those of a compaction, which may have been switched
//! off again since. The log still has an aborted record or a marker at each offset of the first kind.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::cuts::Slice;

use super::{
    Cutting,
    connection::{Client, Isolation},
    native::{GLANCE, Offsets},
    silence::Silence,
};
use crate::{InputError, error::Result};

/// Reads a partition a second time, from its first slice with a gap on.
#[derive(Default)]
pub(super) struct Gaps {
    client: Option<Arc<Client>>,
    partitions: BTreeMap<usize, Offsets>,
}

pub(super) fn has_gap(slice: &Slice) -> bool {
    slice.records as i64 != slice.end - slice.start
}

impl Gaps {
    /// It must be given the `slices` of each cut in turn.
    pub fn check(&mut self, Cutting { topic, pinned, .. }: &Cutting, slices: &[Slice]) -> Result<()> {
        for (partition, slice) in slices.iter().enumerate().filter(|(_, slice)| has_gap(slice)) {
            // A fork that resumes goes on with what is left.
            let start = slice.start.max(pinned.first.get(partition).copied().unwrap_or(0));
            if start < slice.end && !self.partitions.contains_key(&partition) {
                let client = match &self.client {
                    Some(client) => client,
                    None => self.client.insert(Client::follower(topic, slices.len(), Isolation::Uncommitted)?.into()),
                };
                let offsets = Offsets::open(client, partition, start).map_err(|code| client.explain(code))?;
                self.partitions.insert(partition, offsets);
            }
        }
        let Some(client) = &self.client else { return Ok(()) };
        for (&partition, offsets) in &mut self.partitions {
            let (mut silence, end) =
                (Silence::new(client, partition).map_err(|code| client.explain(code))?, slices[partition].end);
            while offsets.position < end {
                let next = offsets.position;
                match offsets.next(GLANCE).map_err(|code| client.explain_fetch(code, &pinned.id, (partition, next)))? {
                    Some(found) if found > next => {
                        let how = format!(
                            "offsets {next} to {} of partition {partition} are gone, as after a compaction",
                            found - 1
                        );
                        return Err(InputError::changed(&client.path, 0, how));
                    }
                    Some(_) => {}
                    None => silence.check(next, end).map_err(|code| client.explain(code))?,
                }
            }
        }
        Ok(())
    }
}
