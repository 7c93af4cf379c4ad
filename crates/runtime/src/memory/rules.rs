//! What a run's rules have learned of its prepared rows. That is handed from one epoch to the next, as the rows are.

use std::sync::Arc;

use baton_columns::RuleCache;
use baton_plan::Graph;
use baton_protocol::{Digest, checkpoint::RunKey};

use super::Memory;
use crate::message::Start;

/// A run's rules remember their rows in at most this part of a worker's memory.
const RULE_MEMORY_PART: u64 = 16;

/// Whose rules they are. The key of a run is not enough: a catalog that was emptied can give it to another workflow.
#[derive(PartialEq)]
pub(super) struct Owner {
    run: RunKey,
    definition: Digest,
}

impl Owner {
    fn of(start: &Start) -> Self {
        Self { run: start.run.clone(), definition: start.definition.digest() }
    }
}

impl Memory {
    /// For an epoch that the worker joins.
    pub(crate) fn rules_for(&self, start: &Start, graph: &Graph) -> Arc<RuleCache> {
        let left = self.left_rules.lock().take_if(|(owner, _)| !start.is_standby && *owner == Owner::of(start));
        match left {
            Some((_, rules)) if !start.is_tight => rules,
            _ => {
                let room = if start.is_tight { 0 } else { self.budget_bytes / RULE_MEMORY_PART };
                Arc::new(RuleCache::new(graph.predicates.clone(), graph.state_names()).with_room(room as usize))
            }
        }
    }

    /// An epoch has ended. If its run has another, that is likely to be the next that this worker joins.
    pub(crate) fn leave_rules(&self, start: &Start, rules: &Arc<RuleCache>) {
        if !start.is_tight {
            let _before = self.left_rules.lock().replace((Owner::of(start), rules.clone()));
        }
    }
}
