//! A run must not go on without a column that it uses. The workflow may well compile without it: the name then means a
//! column of an outer query, or a `NATURAL` join has one key less.

use std::{collections::BTreeSet, time::Duration};

use baton_plan::Graph;
use baton_protocol::{Version, record::RunRecord, view::Refusal};
use baton_submission::{Submission, lost_column};
use tokio::time::timeout;

use crate::{Worker, forks::Wanted};

/// How long one attempt at a refresh waits for the version before it.
const MOST_WAIT: Duration = Duration::from_secs(10);

/// Both graphs are of the same workflow.
pub(crate) fn check_queries(accepted: &Graph, new: &Graph) -> Result<(), Refusal> {
    let Some((input, column)) = lost_column(accepted, new) else { return Ok(()) };
    Err(Refusal::Invalid(format!(
        "`{input}` no longer has the column `{column}`, which the workflow uses. Mend the input, or fork the run with \
         another workflow and `--refresh {input}`"
    )))
}

impl Worker {
    /// Refuses a `new` submission that lacks a column which the rules of this `version` name.
    pub(crate) async fn check_rules(
        &self,
        record: &RunRecord,
        (old, new): (&Submission, &Submission),
        graph: &Graph,
        version: Version,
    ) -> Result<(), Refusal> {
        let calls = graph.nodes.iter().flat_map(|node| node.relation.rule_calls());
        let rule_sets = BTreeSet::from_iter(calls.map(|call| call.state));
        let mut lost = Vec::new();
        for (input, (old, new)) in graph.inputs.iter().zip(old.definition.inputs.iter().zip(&new.definition.inputs)) {
            let (before, after) = (old.visible_columns(), new.visible_columns());
            lost.extend(before.difference(&after).map(|column| format!("`{column}` of `{}`", input.name)));
        }
        if rule_sets.is_empty() || lost.is_empty() {
            return Ok(());
        }
        let (plans, mut uid) = (&self.parts.plans, Some(record.facts.submission.to_string()));
        let saved = async {
            loop {
                let run = self.load_run(&record.run.id, &mut uid).await?;
                if run.record.saved_version().max(run.record.base_version()) + 1 >= version {
                    return Ok(run);
                }
                self.await_change(&run.record).await;
            }
        };
        let unsaved = Refusal::Unavailable("an input has lost a column, and the rules are not yet saved".into());
        let run = timeout(MOST_WAIT, saved).await.unwrap_or(Err(unsaved))?;
        let wanted = Wanted { states: graph.in_flight, carried: false };
        for state in self.checkpoint_at(&run, version - 1, wanted, &record.facts.owner).await?.head.pending {
            for &table in &rule_sets {
                let rules = (table, &state[table]);
                if new.objection_to_state(plans, self.turn(), rules).await?.is_some()
                    && old.objection_to_state(plans, self.turn(), rules).await?.is_none()
                {
                    return Err(Refusal::Invalid(format!(
                        "a rule of `{}` names a column that is gone: {:.300}. Mend the input, or amend the rules",
                        graph.state[table].name,
                        lost.join(" or ")
                    )));
                }
            }
        }
        Ok(())
    }
}
