//! A join: one side becomes a table, and the other side's stage looks its rows up there.

use baton_plan::{
    Aggregation, Expr, Join, JoinKind, NodeId, Operator, Placement, Relation, Role, Scope, Source, TableId, columns_of,
    fields_of, schema_of,
};

use super::{
    Cutter, Home,
    ask::Question,
    flow::{Flow, Stored},
    row_counters::Spot,
};
use crate::{layout::Move, rewrite::descent::descend};

impl Cutter<'_> {
    /// Adds the join to the stage of its probing side.
    pub(super) fn join(&mut self, node: NodeId, join: &Join, home: Home) -> Flow {
        let is_flipped = self.layout[node].method.is_flipped;
        let (probe_side, lookup_side) = if is_flipped { (1, 0) } else { (0, 1) };
        let placement = self.placement(node, home);
        let mut stored = self.lookup_table(node, lookup_side, placement);
        let probe = match self.prepare_moved(node, probe_side) {
            Some(Stored { table, columns }) => {
                Flow { tap: self.draft.read(table, self.scope(node), placement), columns }
            }
            None => self.arrive(node, probe_side, home),
        };
        if let Some(sharded_by) = &self.layout[node].method.asks_by {
            let sides = join.keys.iter().map(|(left, right)| if is_flipped { (right, left) } else { (left, right) });
            let (probe_keys, lookup_keys) = sides.unzip();
            let question = Question { probe_keys, lookup_keys, sharded_by, nulls_match: join.nulls_match };
            stored = self.ask(node, lookup_side, &probe, &stored, question);
        }
        let keys = join.keys.iter().map(|(left, right)| if is_flipped { left } else { right }).cloned().collect();
        let has_repeats = self.has_repeats(self.graph.nodes[node].relation.inputs()[lookup_side], keys);
        self.draft.tables[stored.table].has_repeats |= has_repeats;
        let probe = self.free_to_wait(node, probe_side, probe, stored.table);
        self.look_up(node, join, probe, stored)
    }

    /// Whether `node` seems to have several rows for each value of `keys`. The `start` of a state table shows that of it.
    fn has_repeats(&self, mut node: NodeId, mut keys: Vec<Expr>) -> bool {
        const MOST_STEPS: usize = 16;
        let repeats = |node: NodeId, keys: &[Expr]| {
            self.facts.estimates[node].rows >= 2.0 * self.facts.estimates[node].groups(keys)
        };
        let is_expected = repeats(node, &keys);
        for _ in 0..MOST_STEPS {
            match self.graph.nodes[node].relation {
                Relation::State(state) => return is_expected || repeats(self.graph.state[state].start, &keys),
                // An `ASOF` join has one.
                Relation::Window(input, _) if columns_of(&keys).last() < Some(&self.graph.width(input)) => node = input,
                _ => {
                    let Some(descent) = descend(self.graph, node, &keys, |_| false) else { break };
                    (node, keys) = (descent.input, descent.exprs);
                }
            }
        }
        is_expected
    }

    /// Adds the operator, and finds the node's columns among those that it gives.
    fn look_up(&mut self, node: NodeId, join: &Join, probe: Flow, stored: Stored) -> Flow {
        let is_flipped = self.layout[node].method.is_flipped;
        let mut fields = fields_of(&self.draft.taps[probe.tap].schema);
        let probe_width = fields.len();
        let lookup = Flow { tap: probe.tap, columns: stored.columns };
        let looked_up: Vec<_> = lookup.columns.iter().map(|column| column.map(|at| at + probe_width)).collect();
        let pair = if is_flipped { [looked_up, probe.columns.clone()] } else { [probe.columns.clone(), looked_up] };
        let pair = Flow { tap: probe.tap, columns: pair.concat() };
        let key = |(left, right): &(_, _)| match is_flipped {
            false => (probe.bind(left), lookup.bind(right)),
            true => (probe.bind(right), lookup.bind(left)),
        };
        let bound = Join {
            kind: if is_flipped { join.kind.flipped().expect("the layout flipped it") } else { join.kind },
            keys: join.keys.iter().map(key).collect(),
            nulls_match: join.nulls_match,
            is_subquery: false,
            domain: vec![],
            condition: join.condition.as_ref().map(|condition| pair.bind(condition)),
        };

        let mut columns = if join.kind.gives_right_columns() { pair.columns } else { probe.columns };
        if join.kind.gives_right_columns() {
            fields.extend(fields_of(&self.draft.tables[stored.table].schema));
        } else if join.kind == JoinKind::Mark {
            fields.extend(fields_of(&self.graph.nodes[node].schema).pop());
            columns.push(Some(probe_width));
        }
        let operator = match self.layout[node].method.fetches.clone() {
            Some(partitioning) => Operator::Fetch(stored.table, bound, partitioning),
            None => Operator::Join(stored.table, bound),
        };
        Flow { tap: self.draft.attach(probe.tap, operator, schema_of(fields), &self.owner(node)), columns }
    }

    /// The rows of the input at position `side`, in a table that a stage with this placement can look them up in.
    fn lookup_table(&mut self, node: NodeId, side: usize, placement: Placement) -> Stored {
        if let Some(prepared) = self.prepare_moved(node, side) {
            return prepared;
        }
        let how = &self.layout[node].method.moves[side];
        let home = if *how == Move::Stay && placement != Placement::Coordinator {
            Home::EachWorker
        } else {
            Home::Coordinator
        };
        let input = self.graph.nodes[node].relation.inputs()[side];
        let mut flow = self.flow(input, home);
        if *how != Move::Stay
            && matches!(&self.graph.nodes[node].relation, Relation::Join(_, _, join) if !join.kind.gives_right_columns())
        {
            flow = self.thinned(node, input, flow);
        }
        let (kept, owner) = (&self.facts.needs.inputs[node][side], self.owner(node));
        let stored = match self.layout[node].method.is_by_machine {
            true => self.draft.store_by_machine(&flow, kept, &owner),
            false => self.draft.store(&flow, kept, how, &owner),
        };
        self.count_arrival(node, side, Spot::Table(stored.table));
        stored
    }

    /// For a join that only asks whether there is a match: its right side, less the repeats that each lane sees.
    fn thinned(&mut self, node: NodeId, right: NodeId, flow: Flow) -> Flow {
        let kept = &self.facts.needs.inputs[node][1];
        let columns: Vec<Expr> = kept.iter().map(|column| self.graph.column(right, *column)).collect();
        let estimate = &self.facts.estimates[right];
        if estimate.rows < 4.0 * estimate.groups(&columns) || !columns.iter().all(Expr::groups_exactly) {
            return flow;
        }
        let keys = columns.iter().map(|column| flow.bind(column)).collect();
        let fields = fields_of(&self.graph.nodes[right].schema);
        let schema = schema_of(kept.iter().map(|column| fields[*column].clone()));
        let distinct = Operator::PartialAggregate(Aggregation { keys, calls: vec![] });
        Flow::having(
            self.draft.attach(flow.tap, distinct, schema, &self.owner(node)),
            fields.len(),
            kept.iter().copied(),
        )
    }

    /// The probing rows, in a stage that may wait for `table`.
    fn free_to_wait(&mut self, node: NodeId, side: usize, probe: Flow, table: TableId) -> Flow {
        let (kept, owner) = (&self.facts.needs.inputs[node][side], self.owner(node));
        let own_stage = self.draft.taps[probe.tap].stage;
        let stage = self.draft.stage(probe.tap);
        let (scope, placement, is_scan) = (stage.scope, stage.placement, matches!(stage.source, Source::Inputs { .. }));
        let is_prepared =
            matches!(stage.source, Source::Table(source) if self.draft.tables[source].scope == Scope::Once);
        if self.draft.any_upstream(table, |stage| stage == own_stage) {
            // A diamond: the table is complete only once the probing rows have all been made, so they must be kept.
            let Stored { table, columns } = self.draft.store(&probe, kept, &Move::Stay, &owner);
            return Flow { tap: self.draft.read(table, scope, placement), columns };
        }
        // The next day's files can be decoded while this day's update is still under way.
        let may_decode = is_scan && self.follows(table, |role| matches!(role, Role::Carried(_)));
        // A stage that waited for the newest state would run in one version at a time, however many are in flight.
        let may_overlap = self.overlaps_versions
            && (is_scan || is_prepared)
            && self.follows(table, |role| matches!(role, Role::NewestState(_)));
        if scope == Scope::EachVersion && (may_decode || may_overlap) {
            return self.draft.stream(&probe, kept, &Move::Stay, &owner);
        }
        probe
    }

    /// Whether a table has such a role, or must wait for one that has.
    fn follows(&self, table: TableId, is_role: fn(Role) -> bool) -> bool {
        let has_role = |table: TableId| is_role(self.draft.tables[table].role);
        has_role(table) || self.draft.any_upstream(table, |stage| self.draft.awaited(stage).any(has_role))
    }
}
