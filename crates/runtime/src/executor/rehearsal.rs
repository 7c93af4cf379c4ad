//! A worker that joins a run through a standby is shown the loop's newest states, and settles its rows for them. Otherwise every
//! other worker would wait for its passes after the switch.
//!
//! No lane runs and nothing is sent. A box holds for every state in it, so what this leaves in the cache is only ever a help.

use std::sync::Arc;

use baton_plan::{Role, Scope, Source, StageId};
use baton_protocol::{Version, saving::Saving};
use bytes::Bytes;

use super::{Executor, skipping, stage, version::Opened};
use crate::message::{Open, Work};

impl Executor {
    /// The stages that skip settled rows, and read nothing but prepared tables and the state.
    pub fn rehearsed_stages(&self) -> impl Iterator<Item = StageId> {
        let (stages, tables) = (&self.plan.stages, &self.plan.tables);
        let is_at_hand =
            |&table: &usize| tables[table].scope == Scope::Once || matches!(tables[table].role, Role::State(_));
        (0..stages.len()).filter(move |&id| {
            let (stage, outline) = (&stages[id], &self.outlines[id]);
            stage.skips_settled_rows
                && matches!(&stage.source, Source::Table(table) if is_at_hand(table))
                && outline.lookups.iter().all(is_at_hand)
                && !outline.needs_newest_rules
        })
    }

    /// The `states` are in order. All but the last only show how the numbers move.
    pub(crate) async fn rehearse(self: &Arc<Self>, states: Vec<(Version, Vec<Bytes>)>) -> Option<()> {
        let newest = states.last().filter(|_| self.start.is_standby)?.0;
        self.until_prepared().await?;
        let stages =
            Vec::from_iter(self.rehearsed_stages().filter(|&id| self.topology.hosts(self.plan.stages[id].placement)));
        for (version, state) in states {
            let opened =
                Opened::new(self, Open { version, last: false, saving: Saving::Now, state, work: Work::default() });
            let opened = opened.ok()?;
            opened.provide_state(Role::State, &opened.state).ok()?;
            for &id in &stages {
                skipping::rehearse(&stage::slot(&opened, id).await, version == newest).await;
            }
            self.tables.release(version, |_| false);
        }
        Some(())
    }
}
