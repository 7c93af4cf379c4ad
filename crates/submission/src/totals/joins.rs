//! What a join makes of a row of totals.

use baton_plan::{Join, JoinKind, NodeId};
use datafusion_common::ScalarValue;

use super::{
    Trace, Walk,
    values::{Constants, Row, Source, Value},
};

impl Walk<'_> {
    /// The rows that the join has, or lacks, because of the row `own` on this `side`.
    pub(super) fn joined(
        &mut self,
        sides: [NodeId; 2],
        join: &Join,
        side: usize,
        own: &Row,
        traces: &[Vec<Trace>],
    ) -> Vec<Row> {
        use JoinKind::*;
        let (left, other) = (self.graph.width(sides[0]), sides[1 - side]);
        let others = (1 - side) * left..(1 - side) * left + self.graph.width(other);
        let alone = Row::from_iter(own.iter().map(|(at, value)| (at + side * left, value.clone())));
        let (mut pair, mut may_match, mut is_asked_for) = (alone.clone(), true, false);
        for keys in join.keys.iter().map(|(left, right)| [left, right]) {
            let (key, partner) = (self.value(&[sides[side]], keys[side], own), keys[1 - side]);
            if key.is_null() {
                may_match &= join.nulls_match && (side == 0 || join.kind.gives_right_columns());
            } else if let Some(text) = key.text() {
                let constants = Constants::of(self.graph, &[other], partner);
                if constants.texts.contains(text) {
                    is_asked_for |= key.has_label(self.label);
                } else if constants.are_all {
                    may_match = false;
                } else if self.is_expected && key.has_label(self.label) {
                    may_match &=
                        traces[other].iter().any(|it| self.value(&[other], partner, &it.row).known == key.known);
                }
            }
            pair.extend(partner.as_column().filter(|_| key.known.is_some()).map(|at| (others.start + at, key)));
        }
        if let Some(condition) = &join.condition {
            let outcome = self.value(&sides, condition, &pair);
            may_match &= outcome.may_be_true();
            is_asked_for |= outcome.source == Source::Naming;
        }
        self.is_named |= is_asked_for;
        is_asked_for &= may_match;

        let with = |columns: std::ops::Range<usize>, value: Value| {
            Row::from_iter(alone.clone().into_iter().chain(columns.map(|at| (at, value.clone()))))
        };
        let naming = Value { source: Source::Naming, ..Value::UNKNOWN };
        match (side, join.kind) {
            (0, Mark) if is_asked_for => vec![with(left..left + 1, naming)],
            (0, Left | Full) | (1, Right | Full) if is_asked_for => vec![with(others, naming)],
            _ if is_asked_for => vec![],
            (0, Mark) if !may_match => vec![with(left..left + 1, Value::constant(false.into()))],
            (0, Anti | Mark) => vec![alone],
            (0, Left | Full) | (1, Right | Full) => {
                let unmatched = with(others, Value::field(ScalarValue::Null, self.label));
                may_match.then_some(pair).into_iter().chain([unmatched]).collect()
            }
            _ if !may_match => vec![],
            (_, Semi | Anti | Mark) => vec![pair.into_iter().filter(|(at, _)| *at < left).collect()],
            _ => vec![pair],
        }
    }
}
