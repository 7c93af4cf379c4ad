//! Follows a CSV file's row of totals through the graph, to see whether a result counts it.
//!
//! On every way to a result, the row must be dropped, skipped, or asked for by its label. `values` works out what the
//! expressions make of it, and `joins` what it matches. Whatever is not known lets it pass.

mod joins;
mod values;

use arrow::array::ArrayRef;
use baton_plan::{AggregateCall, Expr, ExprKind, Graph, NodeId, Relation, Window, WindowFunction};
use baton_types::{Doubt, Suspicion, TotalsRow};
use datafusion_common::ScalarValue;

use self::values::{Row, Source, Value};
use crate::{Definition, filters::Calculator};

/// So many forms of the row are told apart at one node.
const MOST_TRACES: usize = 64;

/// An input's position, and that of one of its columns.
type InputColumn = (usize, usize);

impl Definition {
    /// The first row of totals in the surveyed files that a result counts, with the position of its input.
    pub(crate) fn counted_totals(&self, graph: &Graph) -> Option<(usize, &Doubt)> {
        let labelled = self.labelled_columns();
        self.totals().find(|&(input, doubt)| {
            baton_connectors::totals_row(doubt, &graph.inputs[input].schema)
                .is_some_and(|row| is_counted(graph, &labelled, input, &row))
        })
    }

    /// The columns in which a survey has found the label of a row of totals.
    pub(crate) fn labelled_columns(&self) -> Vec<InputColumn> {
        let column = |(at, it): (usize, &Doubt)| Some((at, self.inputs[at].schema().index_of(&it.column).ok()?));
        self.totals().filter_map(column).collect()
    }

    fn totals(&self) -> impl Iterator<Item = (usize, &Doubt)> {
        let doubts = self.inputs.iter().enumerate().flat_map(|(at, input)| input.doubts.iter().map(move |it| (at, it)));
        doubts.filter(|(_, doubt)| doubt.suspicion == Suspicion::Totals)
    }
}

/// Whether a result counts this `row` of the `input`.
pub(crate) fn is_counted(graph: &Graph, labelled: &[InputColumn], input: usize, row: &TotalsRow) -> bool {
    let label = &*row.label;
    let field =
        |(at, value): &(usize, ArrayRef)| Some((*at, Value::field(ScalarValue::try_from_array(value, 0).ok()?, label)));
    let mut starts = vec![(input, Trace { row: row.values.iter().filter_map(field).collect(), is_own: true })];
    starts.extend(labelled.iter().map(|&(input, column)| {
        (input, Trace { row: Row::from([(column, Value::field(label.into(), label))]), is_own: false })
    }));
    starts.retain(|(at, trace)| trace.is_own || *at != input);
    let mut walk = Walk { graph, label, calculator: Calculator::of(graph), is_named: false, is_expected: false };
    walk.reaches_result(&starts) && (!walk.is_named || Walk { is_expected: true, ..walk }.reaches_result(&starts))
}

/// A row of a node that would not be there, or not be the same, without the totals.
#[derive(Clone, PartialEq)]
struct Trace {
    row: Row,
    /// Otherwise it comes from another input's totals, and matters only as a match in a join.
    is_own: bool,
}

struct Walk<'a> {
    graph: &'a Graph,
    /// Empty if the row has none.
    label: &'a str,
    calculator: Calculator,
    /// Whether some test has named the label so far.
    is_named: bool,
    /// Whether the workflow is known to name the label. Its author then knows of the row, so a result may list it under
    /// its label, and a table without totals is trusted not to have the label as a key.
    is_expected: bool,
}

impl Walk<'_> {
    fn reaches_result(&mut self, starts: &[(usize, Trace)]) -> bool {
        let graph = self.graph;
        // A row may come round the loop.
        let (mut traces, mut has_spread) = (vec![Vec::new(); graph.nodes.len()], true);
        while std::mem::take(&mut has_spread) {
            for id in 0..graph.nodes.len() {
                for mut trace in self.traces_of(id, starts, &traces) {
                    if traces[id].len() >= MOST_TRACES && !traces[id].contains(&trace) {
                        trace.row.clear();
                    }
                    if !traces[id].contains(&trace) {
                        traces[id].push(trace);
                        has_spread = true;
                    }
                }
            }
        }
        let state = graph.state.iter().flat_map(|table| [table.start, table.next]);
        let results = state.chain(graph.sinks.iter().map(|sink| sink.from)).chain(graph.until);
        let is_listed = |row: &Row| self.is_expected && row.values().any(|value| self.sets_apart(value));
        results.flat_map(|result| &traces[result]).any(|trace| trace.is_own && !is_listed(&trace.row))
    }

    fn traces_of(&mut self, node: NodeId, starts: &[(usize, Trace)], traces: &[Vec<Trace>]) -> Vec<Trace> {
        let relation = &self.graph.nodes[node].relation;
        if let Relation::Input(input) = relation {
            return starts.iter().filter(|(at, _)| at == input).map(|(_, trace)| trace.clone()).collect();
        }
        let mut made = Vec::new();
        for (side, below) in feeders(self.graph, node).into_iter().enumerate() {
            for Trace { row, is_own } in &traces[below] {
                let rows = match relation {
                    Relation::Join(left, right, join) => self.joined([*left, *right], join, side, row, traces),
                    Relation::Window(_, window) => self.windowed(below, window, row),
                    _ => Vec::from_iter(self.passed(below, relation, row)),
                };
                made.extend(rows.into_iter().map(|row| Trace { row, is_own: *is_own }));
            }
        }
        made
    }

    fn passed(&mut self, below: NodeId, relation: &Relation, row: &Row) -> Option<Row> {
        match relation {
            Relation::Project(_, exprs) => Some(self.projected(below, exprs, row)),
            // To ask the input for just such rows is the way to name one that has no label.
            Relation::Filter(_, Expr { kind: ExprKind::IsNull(tested), .. })
                if self.label.is_empty()
                    && is_input(self.graph, below)
                    && tested.as_column().and_then(|at| row.get(&at)).is_some_and(Value::is_null) =>
            {
                None
            }
            Relation::Filter(_, condition) => {
                let outcome = self.value(&[below], condition, row);
                (outcome.may_be_true() && outcome.source != Source::Naming).then(|| row.clone())
            }
            Relation::Aggregate(_, groups) => {
                let is_skipped = !groups.calls.is_empty() && groups.calls.iter().all(|it| self.skips(below, it, row));
                let group = self.projected(below, &groups.keys, row);
                (!is_skipped || !(groups.keys.is_empty() || self.is_expected)).then_some(group)
            }
            Relation::Top(_, top) if top.limit.is_some() || top.skip > 0 => Some(Row::new()),
            Relation::Unnest(_, lists) => Some(row.clone().into_iter().filter(|(at, _)| !lists.contains(at)).collect()),
            _ => Some(row.clone()),
        }
    }

    fn projected(&mut self, below: NodeId, exprs: &[Expr], row: &Row) -> Row {
        let values = exprs.iter().map(|expr| self.value(&[below], expr, row)).enumerate();
        values.filter(|(_, value)| *value != Value::UNKNOWN).collect()
    }

    /// The row itself, and the others of its partition if it changes them. It is then too late to leave it out.
    fn windowed(&mut self, below: NodeId, window: &Window, row: &Row) -> Vec<Row> {
        let keys = Vec::from_iter(window.partition_by.iter().map(|key| (key, self.value(&[below], key, row))));
        let is_apart = keys.iter().any(|(_, it)| it.is_null() || it.source == Source::Blank || self.sets_apart(it));
        let mut functions = window.calls.iter().map(|call| &call.function);
        let is_skipped = (window.order_by.is_empty() || self.may_stay_empty())
            && functions.all(|it| matches!(it, WindowFunction::Aggregate(call) if self.skips(below, call, row)));
        let others = keys.into_iter().filter_map(|(key, value)| Some((key.as_column()?, value))).collect();
        if is_apart || is_skipped { vec![row.clone()] } else { vec![row.clone(), others] }
    }

    /// Whether the aggregate is the same without the row, or asks for it.
    fn skips(&mut self, below: NodeId, call: &AggregateCall, row: &Row) -> bool {
        call.arguments.iter().any(|argument| {
            let value = self.value(&[below], argument, row);
            let is_neutral = value.sign().is_some_and(|sign| match call.function.name() {
                "sum" => sign.is_eq(),
                // A positive total is no less than the least of its parts.
                "min" => sign.is_gt() && value.source == Source::Field && self.is_expected,
                _ => false,
            });
            is_neutral || value.is_null() || value.source == Source::Naming
        })
    }

    /// Whether the row may have a place in an order, as long as it adds nothing there.
    fn may_stay_empty(&self) -> bool {
        self.is_expected || self.label.is_empty()
    }

    /// Whether the value tells the row from ordinary ones.
    fn sets_apart(&self, value: &Value) -> bool {
        value.source == Source::Naming || value.has_label(self.label)
    }
}

/// Whether it is an input as queries see it.
fn is_input(graph: &Graph, node: NodeId) -> bool {
    match graph.nodes[node].relation {
        Relation::Project(scan, _) => graph.nodes[scan].origin == graph.nodes[node].origin && is_input(graph, scan),
        ref relation => matches!(relation, Relation::Input(_)),
    }
}

/// The nodes whose rows this one reads, also from the iteration before.
fn feeders(graph: &Graph, node: NodeId) -> Vec<NodeId> {
    match &graph.nodes[node].relation {
        Relation::State(at) | Relation::NewestState(at) => vec![graph.state[*at].start, graph.state[*at].next],
        Relation::Carried(at) => graph.carried[*at].update.into_iter().chain([graph.carried[*at].start]).collect(),
        other => other.inputs(),
    }
}
