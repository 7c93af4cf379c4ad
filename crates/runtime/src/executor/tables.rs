//! The complete tables on one worker, by version.

use std::{collections::BTreeMap, sync::Arc};

use baton_columns::Batch;
use baton_host::Shared;
use baton_operators::TextCodes;
use baton_plan::{Placement, Role, Scope, TableId};
use baton_protocol::{BEFORE_LOOP, Version};
use parking_lot::Mutex;

use super::topology::Topology;
use crate::memory::{Keeping, Memory, Parts, SpillBuffer, Stored};

/// Stands for every version of the loop, which all see a prepared table alike.
const IN_LOOP: Version = Version::MAX;

pub(super) struct Tables {
    tables: Vec<Versions>,
    /// How many parts a sharded table has in the loop.
    loop_parts: usize,
}

struct Versions {
    role: Role,
    keeping: Keeping,
    is_prepared: bool,
    is_sharded: bool,
    parts: Shared<BTreeMap<Version, Parts>>,
    /// While a prepared table is filled from other workers.
    codes: Mutex<Option<Arc<TextCodes>>>,
}

impl Tables {
    pub fn new(topology: &Topology) -> Self {
        let plan = &topology.plan;
        let versions = |(id, table): (TableId, &baton_plan::Table)| Versions {
            keeping: Keeping::of(plan, id),
            role: table.role,
            is_prepared: table.scope == Scope::Once,
            is_sharded: table.placement == Placement::Sharded,
            parts: Shared::default(),
            codes: TextCodes::new(&table.schema)
                .filter(|_| (table.scope, table.placement) == (Scope::Once, Placement::Sharded))
                .map(Arc::new)
                .into(),
        };
        Self { tables: plan.tables.iter().enumerate().map(versions).collect(), loop_parts: topology.loop_parts }
    }

    pub fn keeping(&self, table: TableId) -> Keeping {
        self.tables[table].keeping
    }

    /// Puts rows of a table to rest. See [`Memory::buffer`].
    pub fn buffer(&self, table: TableId, batch: Batch, memory: &Memory) -> Arc<SpillBuffer> {
        let Versions { keeping, codes, .. } = &self.tables[table];
        // Rows that go to disk would each take the dictionary with them.
        let codes = codes.lock().clone().filter(|_| memory.has_room(batch.bytes(), *keeping));
        let Some((coded, bytes)) = codes.map(|codes| codes.encode(&batch)) else {
            return memory.buffer(batch, *keeping);
        };
        memory.buffer_of(coded, bytes, *keeping)
    }

    /// What they would take if all were in memory.
    pub fn bytes(&self) -> u64 {
        let bytes = |table: &Versions| {
            let of_parts = |parts: &Parts| parts.iter().map(|part| part.bytes() as u64).sum::<u64>();
            table.parts.peek(|versions| versions.values().map(of_parts).sum::<u64>()) * table.keeping.weight
        };
        self.tables.iter().map(bytes).sum()
    }

    pub fn with_role(&self, role: Role) -> Option<TableId> {
        self.tables.iter().position(|table| table.role == role)
    }

    pub fn set(&self, table: TableId, version: Version, parts: Parts) {
        let Versions { is_prepared, is_sharded, .. } = self.tables[table];
        self.tables[table].codes.lock().take();
        let in_loop = is_prepared.then(|| if is_sharded { self.joined(&parts) } else { parts.clone() });
        let earlier = self.tables[table].parts.update(|versions| {
            versions.extend(in_loop.map(|parts| (IN_LOOP, parts)));
            versions.insert(version, parts)
        });
        assert!(earlier.is_none(), "table {table} was completed twice in version {version}");
    }

    /// The table as `version` sees it, once it is complete.
    pub async fn get(&self, table: TableId, version: Version) -> Parts {
        let version = self.seen_as(table, version);
        self.tables[table].parts.wait(|versions| versions.get(&version).cloned()).await
    }

    /// The same without waiting: no parts, if it is not complete or is not on this worker.
    pub fn peek(&self, table: TableId, version: Version) -> Parts {
        self.try_get(table, self.seen_as(table, version)).unwrap_or_default()
    }

    fn seen_as(&self, table: TableId, version: Version) -> Version {
        if self.tables[table].is_prepared && version != BEFORE_LOOP { IN_LOOP } else { version }
    }

    pub fn try_get(&self, table: TableId, version: Version) -> Option<Parts> {
        self.tables[table].parts.peek(|versions| versions.get(&version).cloned())
    }

    /// Joins this worker's shards into the parts that the loop works on. A key is still in one part only, and the same
    /// in every table.
    pub fn joined(&self, shards: &Parts) -> Parts {
        let join = |part: usize| Stored::join(&Vec::from_iter(shards.iter().skip(part).step_by(self.loop_parts)));
        (0..self.loop_parts).map(join).collect()
    }

    /// The same, for a table that every plan has.
    pub async fn get_role(&self, role: Role, version: Version) -> Parts {
        self.get(self.with_role(role).unwrap_or_else(|| panic!("the plan has no table for {role:?}")), version).await
    }

    /// Drops a finished version's tables, but for those that are to be kept.
    pub fn release(&self, version: Version, is_kept: impl Fn(TableId) -> bool) {
        for (_, table) in self.tables.iter().enumerate().filter(|(id, _)| !is_kept(*id)) {
            let is_prepared_for_nothing = table.is_prepared && version == BEFORE_LOOP;
            table.parts.update(|versions| versions.retain(|&of, _| of != version && !is_prepared_for_nothing));
        }
    }
}
