//! A ranking for which each lane sends only its share of the first rows. See [`Window::lane_share`].
//!
//! A lane marks the last row that it sends of a partition, if it may have more. All that it leaves out come after that
//! row. So up to the first marked row of a partition, and its peers, no row is missing, and every rank is right.

use arrow::datatypes::DataType::{Boolean, Int64};
use baton_plan::{
    AggregateFunction, Expr, Limit, NodeId, Operator, Window, WindowCall, WindowFunction, fields_of, schema_of,
};
use datafusion_common::ScalarValue;
use datafusion_expr::{
    Operator::{And, Gt, Lt},
    WindowFrame,
    WindowFrameBound::Preceding,
    WindowFrameUnits,
};

use super::{Cutter, flow::Flow, grouping::bind_order, row_counters::Spot};
use crate::rewrite::builder::{aggregate, binary, either, integer};

impl Cutter<'_> {
    /// The window `node` over `rows`, which have to move. Only the places up to `limit` are read.
    pub(super) fn rank_by_shares(
        &mut self,
        node: NodeId,
        rows: &Flow,
        window: &Window,
        (share, limit): (usize, usize),
    ) -> Flow {
        let (mut kept, owner) = (self.facts.needs.inputs[node][0].clone(), self.owner(node));
        let rows = self.draft.narrow(rows, &kept, &owner);
        let partition_by = Vec::from_iter(window.partition_by.iter().map(|key| rows.bind(key)));
        let order_by = bind_order(&rows, &window.order_by);

        // On the way, the mark stands where the place will.
        let (width, place) = (kept.len(), rows.columns.len());
        let mut fields = fields_of(&self.draft.taps[rows.tap].schema);
        fields.push(("is_cut".into(), Boolean));
        kept.insert(place);
        let first = Operator::PartialTopK {
            keys: partition_by.clone(),
            order_by: order_by.clone(),
            limit: Limit::Rows(limit),
            share: Some(share),
        };
        let marked = self.draft.attach(rows.tap, first, schema_of(fields), &owner);
        let marked = Flow::having(marked, place + 1, kept.iter().copied());
        let arrived = self.draft.stream(&marked, &kept, &self.layout[node].method.moves[0], &owner);
        self.count_arrival(node, 0, Spot::Tap(arrived.tap));
        let arrived = self.draft.narrow(&arrived, &kept, &owner);

        let [is_cut, rank, earlier_cuts] =
            [(0, Boolean), (1, Int64), (2, Int64)].map(|(at, data_type)| Expr::column(width + at, data_type));
        let (start, end) = (Preceding(ScalarValue::UInt64(None)), Preceding(1u64.into()));
        let count_cuts = WindowCall {
            function: WindowFunction::Aggregate(aggregate(AggregateFunction::COUNT, is_cut.clone(), &Int64)),
            frame: WindowFrame::new_bounds(WindowFrameUnits::Groups, start, end),
            data_type: Int64,
        };
        let calls = vec![window.calls[0].clone(), count_cuts];
        let mut fields = fields_of(&self.draft.taps[arrived.tap].schema);
        fields.extend(["rank", "earlier_cuts"].map(|name| (name.into(), Int64)));
        let ranking = Operator::Window(Window { partition_by, order_by, calls, ..Window::default() });
        let ranked = arrived.at(self.draft.attach(arrived.tap, ranking, schema_of(fields), &owner));

        let (last, none) = (integer(limit as i64), integer(i64::MAX));
        let own = either(binary(And, &is_cut, &binary(Lt, &rank, &last)), last, rank);
        let mut values = Vec::from_iter(kept.iter().take(width).map(|column| self.draft.column(&ranked, *column)));
        values.push(either(binary(Gt, &earlier_cuts, &integer(0)), none, own));
        self.produce(node, &ranked, Operator::Project(values), kept.into_iter().collect())
    }
}
