//! The complete tables on one worker, by version.

use std::{collections::BTreeMap, sync::Arc};

use baton_plan::{Plan, Role, Scope, TableId};
use baton_protocol::{BEFORE_LOOP, Version};

use super::memory::{Keeping, Stored};
use crate::shared::Shared;

/// What a worker has of a table: a part for each of its shards or splits, or else one.
pub(super) type Parts = Vec<Arc<Stored>>;

pub(super) struct Tables(Vec<Versions>);

struct Versions {
    role: Role,
    keeping: Keeping,
    is_prepared: bool,
    parts: Shared<BTreeMap<Version, Parts>>,
}

impl Tables {
    pub fn new(plan: &Plan) -> Self {
        let versions = |(id, table): (TableId, &baton_plan::Table)| Versions {
            keeping: Keeping::of(plan, id),
            role: table.role,
            is_prepared: table.scope == Scope::Once,
            parts: Shared::default(),
        };
        Self(plan.tables.iter().enumerate().map(versions).collect())
    }

    pub fn keeping(&self, table: TableId) -> Keeping {
        self.0[table].keeping
    }

    pub fn with_role(&self, role: Role) -> Option<TableId> {
        self.0.iter().position(|table| table.role == role)
    }

    pub fn set(&self, table: TableId, version: Version, parts: Parts) {
        let earlier = self.0[table].parts.update(|versions| versions.insert(version, parts));
        assert!(earlier.is_none(), "table {table} was completed twice in version {version}");
    }

    /// The table as `version` sees it, once it is complete.
    pub async fn get(&self, table: TableId, version: Version) -> Parts {
        let version = if self.0[table].is_prepared { BEFORE_LOOP } else { version };
        self.0[table].parts.wait(|versions| versions.get(&version).cloned()).await
    }

    /// The same, for a table that every plan has.
    pub async fn get_role(&self, role: Role, version: Version) -> Parts {
        self.get(self.with_role(role).unwrap_or_else(|| panic!("the plan has no table for {role:?}")), version).await
    }

    /// Drops a finished version's tables, but for those that are to be kept.
    pub fn release(&self, version: Version, is_kept: impl Fn(TableId) -> bool) {
        for (_, table) in self.0.iter().enumerate().filter(|(id, _)| !is_kept(*id)) {
            table.parts.update(|versions| versions.remove(&version));
        }
    }
}
