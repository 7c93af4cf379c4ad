//! What every version needs to know of a stage. It is read off the plan once for an epoch.

use baton_plan::{JoinKind, Operator, Pipe, RuleCall, Stage, TableId};

pub(super) struct Outline {
    /// See [`Stage::lookups`].
    pub lookups: Vec<TableId>,
    pub operators: usize,
    pub fetches: usize,
    /// See [`Stage::rule_calls`].
    pub rule_calls: Vec<RuleCall>,
    pub has_top_k: bool,
    pub needs_newest_rules: bool,
    /// Whether a lane that gets no rows gives none, and cannot fail. It need not run then.
    pub is_idle_without_rows: bool,
    /// If there are any, the same is true of every lane while all of these tables are empty.
    pub gates: Vec<TableId>,
}

impl Outline {
    pub fn of(stage: &Stage) -> Self {
        let (operators, rule_calls) = (stage.operators(), Vec::from_iter(stage.rule_calls().into_iter().cloned()));
        // A bad rule is an error even where no row meets it.
        let is_idle_without_rows =
            rule_calls.is_empty() && operators.iter().all(|pipe| is_idle_without_rows(&pipe.operator));
        let gates = stage.pipes.iter().map(gate).collect::<Option<_>>();
        Self {
            lookups: stage.lookups(),
            operators: operators.len(),
            fetches: stage.fetches().len(),
            rule_calls,
            has_top_k: operators.iter().any(|pipe| matches!(pipe.operator, Operator::PartialTopK { .. })),
            needs_newest_rules: stage.needs_newest_rules(),
            is_idle_without_rows,
            gates: gates.filter(|_| is_idle_without_rows && !stage.skips_settled_rows).unwrap_or_default(),
        }
    }
}

/// The table in which a row needs a match to go on. A key that is computed may fail, and so does not count.
fn gate(pipe: &Pipe) -> Option<TableId> {
    let Operator::Join(table, join) = &pipe.operator else { return None };
    let is_plain = join.keys.iter().all(|(left, _)| left.as_column().is_some());
    (is_plain && matches!(join.kind, JoinKind::Inner | JoinKind::Semi)).then_some(*table)
}

fn is_idle_without_rows(operator: &Operator) -> bool {
    use Operator::*;
    match operator {
        Aggregate(it) | PartialAggregate(it) | PartialMerge(it) | MergeAggregate(it) => !it.keys.is_empty(),
        // What is computed of the right's rows may fail.
        Join(_, join) => {
            let is_plain = join.condition.is_none() && join.keys.iter().all(|(_, right)| right.as_column().is_some());
            is_plain && !join.kind.keeps_right_rows()
        }
        _ => matches!(
            operator,
            Project(_) | Filter(_) | Window(_) | PartialTopK { .. } | Unnest(_) | Top(_) | UnlessLast | Send(_)
        ),
    }
}
