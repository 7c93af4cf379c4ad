//! What every version needs to know of a stage. It is read off the plan once for an epoch.

use baton_plan::{Operator, Stage, TableId};

pub(super) struct Outline {
    /// See [`Stage::lookups`].
    pub lookups: Vec<TableId>,
    pub operators: usize,
    pub fetches: usize,
    pub applies_rules: bool,
    pub needs_newest_rules: bool,
    /// Whether a lane that gets no rows gives none, and cannot fail. It need not run then.
    pub is_idle_without_rows: bool,
}

impl Outline {
    pub fn of(stage: &Stage) -> Self {
        let (operators, applies_rules) = (stage.operators(), !stage.rule_calls().is_empty());
        Self {
            lookups: stage.lookups(),
            operators: operators.len(),
            fetches: stage.fetches().len(),
            applies_rules,
            needs_newest_rules: stage.needs_newest_rules(),
            // A bad rule is an error even where no row meets it.
            is_idle_without_rows: !applies_rules && operators.iter().all(|pipe| is_idle_without_rows(&pipe.operator)),
        }
    }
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
