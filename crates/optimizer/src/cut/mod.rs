//! Cuts the graph into stages, as its layout says.
//!
//! An operator joins the stage of its input unless its rows must move. So a step with three readers is one pass over
//! its rows, with three branches.

mod ask;
mod deadlock;
mod draft;
mod finish;
mod flow;
mod grouping;
mod join;
mod lane_shares;
mod partial_groups;
mod results;
mod row_counters;
mod scan;

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use baton_plan::{
    Columns, Expr, Graph, NodeId, Operator, Placement, Plan, Relation, Role, Route, Scope, Sizing, Source, TableId,
    Target, fields_of, schema_of,
};

use self::{
    draft::{Draft, Owner, TapId},
    flow::Flow,
    row_counters::Spot,
};
use crate::{
    analysis::Facts,
    layout::{Choice, Move, Spread},
};

/// Builds the stages. `original` is the graph before any rewrite.
pub(crate) fn cut(original: Arc<Graph>, sizing: Sizing, facts: &Facts, layout: &[Choice]) -> Plan {
    let (graph, readable) = (facts.graph(), crate::readable_columns(&original));
    let mut cutter = Cutter {
        facts,
        graph,
        readable,
        layout,
        draft: Draft::default(),
        flows: HashMap::new(),
        small_partials: BTreeSet::new(),
        overlaps_versions: graph.in_flight > 1
            && crate::rules::is_enabled(crate::rules::OVERLAP_VERSIONS, graph, sizing),
    };
    cutter.add_given_tables();
    // In order, so that no chain of steps is long enough to exhaust the stack.
    for node in (0..graph.nodes.len()).filter(|node| layout[*node].spread != Spread::Everywhere) {
        cutter.flow(node, Home::Coordinator);
    }
    cutter.add_results();
    if crate::rules::is_enabled(crate::rules::KEEP_PARTIAL_GROUPS, graph, sizing) {
        partial_groups::keep_by_split(&mut cutter.draft, cutter.small_partials);
    }
    deadlock::break_cycles(&mut cutter.draft);
    finish::finish(cutter.draft, original, sizing, facts)
}

/// Where to make rows that any worker could make. No replicated stage sends to another worker, which would get
/// each row many times; so rows that are to be sent are made at the coordinator.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Home {
    Coordinator,
    EachWorker,
}

struct Cutter<'a> {
    facts: &'a Facts,
    graph: &'a Graph,
    /// See [`crate::readable_columns`].
    readable: Vec<Columns>,
    layout: &'a [Choice],
    draft: Draft,
    flows: HashMap<(NodeId, Home), Flow>,
    /// The partial aggregates that are expected to have few groups.
    small_partials: BTreeSet<TapId>,
    /// Whether a version may begin before the one before it has made its state.
    overlaps_versions: bool,
}

impl Cutter<'_> {
    /// The rows of a node. `home` matters only if they could be anywhere.
    fn flow(&mut self, node: NodeId, home: Home) -> Flow {
        let home = if self.layout[node].spread == Spread::Everywhere { home } else { Home::Coordinator };
        if let Some(flow) = self.flows.get(&(node, home)) {
            return flow.clone();
        }
        let flow = self.build(node, home);
        self.count_rows(node, flow.tap);
        self.flows.insert((node, home), flow.clone());
        flow
    }

    fn build(&mut self, node: NodeId, home: Home) -> Flow {
        let (graph, owner) = (self.graph, self.owner(node));
        if self.facts.scoped.handed_over(node).is_some() {
            let stored = self.prepare(node);
            let tap = self.draft.read(stored.table, Scope::EachVersion, self.placement(node, home));
            return Flow { tap, columns: stored.columns };
        }
        match &graph.nodes[node].relation {
            Relation::Input(input) => self.scan(node, vec![*input]),
            Relation::State(state) => self.read_given(node, Role::State(*state), home),
            Relation::NewestState(state) => self.read_given(node, Role::NewestState(*state), home),
            Relation::Carried(carried) => self.read_given(node, Role::Carried(*carried), home),
            Relation::Values(rows) => {
                let schema = graph.nodes[node].schema.clone();
                let source = Source::Values(schema.clone(), rows.clone());
                let tap = self.draft.add_stage(self.scope(node), self.placement(node, home), source, schema);
                Flow::whole(tap, graph.width(node))
            }
            Relation::Project(_, exprs) => {
                let input = self.arrive(node, 0, home);
                self.project(node, &input, exprs)
            }
            Relation::Filter(_, condition) => {
                let input = self.arrive(node, 0, home);
                self.pass(&input, Operator::Filter(input.bind(condition)), &owner)
            }
            Relation::Unnest(input, lists) => {
                let (input, kept) = (self.flow(*input, home), &self.facts.needs.inputs[node][0]);
                let input = self.draft.narrow(&input, kept, &owner);
                let operator = Operator::Unnest(lists.iter().map(|list| input.position(*list)).collect());
                self.produce(node, &input, operator, kept.iter().copied().collect())
            }
            Relation::Join(_, _, join) => self.join(node, join, home),
            Relation::Aggregate(input, aggregation) => self.aggregate(node, *input, aggregation, home),
            Relation::Window(input, window) => self.window(node, *input, window, home),
            Relation::Top(input, top) => self.top(node, *input, top, home),
            Relation::Single(_) => {
                let input = self.arrive(node, 0, home);
                let input = self.draft.narrow(&input, &self.facts.needs.inputs[node][0], &owner);
                self.pass(&input, Operator::Single, &owner)
            }
            Relation::Union(inputs) => self.union(node, inputs, home),
        }
    }

    fn project(&mut self, node: NodeId, input: &Flow, exprs: &[Expr]) -> Flow {
        let needed = &self.facts.needs.outputs[node];
        if needed.iter().all(|column| exprs[*column].as_column().is_some()) {
            let columns = exprs.iter().map(|expr| expr.as_column().and_then(|column| input.columns[column]));
            return Flow { tap: input.tap, columns: columns.collect() };
        }
        let operator = Operator::Project(needed.iter().map(|column| input.bind(&exprs[*column])).collect());
        self.produce(node, input, operator, needed.iter().copied().collect())
    }

    /// The rows of a node's input at position `side`, in the stage where the node is to run.
    fn arrive(&mut self, node: NodeId, side: usize, home: Home) -> Flow {
        let input = self.graph.nodes[node].relation.inputs()[side];
        let flow = self.flow(input, home);
        self.moved(node, side, &flow)
    }

    /// Moves the rows of a node's input at position `side`, if its layout says so.
    fn moved(&mut self, node: NodeId, side: usize, flow: &Flow) -> Flow {
        let moved = match &self.layout[node].method.moves[side] {
            Move::Stay => flow.clone(),
            how => self.draft.stream(flow, &self.facts.needs.inputs[node][side], how, &self.owner(node)),
        };
        self.count_arrival(node, side, Spot::Tap(moved.tap));
        moved
    }

    /// Adds an operator that gives the columns that it gets.
    fn pass(&mut self, input: &Flow, operator: Operator, owner: &Owner) -> Flow {
        let schema = self.draft.taps[input.tap].schema.clone();
        input.at(self.draft.attach(input.tap, operator, schema, owner))
    }

    /// Adds an operator that gives these columns of `node`, in this order.
    fn produce(&mut self, node: NodeId, input: &Flow, operator: Operator, columns: Vec<usize>) -> Flow {
        let fields = fields_of(&self.graph.nodes[node].schema);
        let schema = schema_of(columns.iter().map(|column| fields[*column].clone()));
        Flow::having(self.draft.attach(input.tap, operator, schema, &self.owner(node)), fields.len(), columns)
    }

    fn union(&mut self, node: NodeId, inputs: &[NodeId], home: Home) -> Flow {
        if let Some(flow) = self.scan_together(node, inputs) {
            return flow;
        }
        let (needed, owner) = (&self.facts.needs.outputs[node], self.owner(node));
        let fields = fields_of(&self.graph.nodes[node].schema);
        let schema = schema_of(needed.iter().map(|column| fields[*column].clone()));
        let tap = self.draft.add_stage(self.scope(node), self.placement(node, home), Source::Edges, schema);
        for input in inputs {
            let flow = self.flow(*input, home);
            let flow = self.draft.narrow(&flow, needed, &owner);
            self.draft.send(flow.tap, Route::Local, Target::Stage(self.draft.taps[tap].stage), &owner);
        }
        Flow::having(tap, fields.len(), needed.iter().copied())
    }

    /// The tables that the run fills: the state and the carried tables.
    fn add_given_tables(&mut self) {
        let each = Scope::EachVersion;
        for (state, table) in self.graph.state.iter().enumerate() {
            self.draft.add_table(Role::State(state), each, Placement::Replicated, table.schema.clone());
            self.draft.add_table(Role::NewestState(state), each, Placement::Coordinator, table.schema.clone());
        }
        for (carried, table) in self.graph.carried.iter().enumerate() {
            self.draft.add_table(Role::Carried(carried), each, Placement::Sharded, table.schema.clone());
        }
    }

    fn read_given(&mut self, node: NodeId, role: Role, home: Home) -> Flow {
        let table: TableId = self.draft.tables.iter().position(|table| table.role == role).expect("it was added");
        Flow::whole(self.draft.read(table, self.scope(node), self.placement(node, home)), self.graph.width(node))
    }

    fn scope(&self, node: NodeId) -> Scope {
        self.facts.scoped.scopes[node]
    }

    fn placement(&self, node: NodeId, home: Home) -> Placement {
        match (&self.layout[node].spread, home) {
            (Spread::Everywhere, Home::EachWorker) => Placement::Replicated,
            (Spread::Everywhere | Spread::Coordinator, _) => Placement::Coordinator,
            (Spread::Scattered, _) => Placement::Scattered,
            (Spread::Sharded(_), _) => Placement::Sharded,
        }
    }

    fn owner(&self, node: NodeId) -> Owner {
        let node = &self.graph.nodes[node];
        Owner { origin: node.origin.clone(), is_feedback: node.is_feedback }
    }
}
