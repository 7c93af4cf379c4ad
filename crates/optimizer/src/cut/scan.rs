//! Where rows enter: from files, and from the work before the loop.

use baton_plan::{Columns, Expr, NodeId, Placement, Relation, Source, Subject, fields_of, schema_of};

use super::{
    Cutter, Home,
    flow::{Flow, Stored},
    row_counters::Spot,
};
use crate::{layout::Move, rewrite::errors::null};

impl Cutter<'_> {
    /// A stage that reads the needed columns of `node` from these inputs, which all have its columns.
    pub(super) fn scan(&mut self, node: NodeId, inputs: Vec<usize>) -> Flow {
        self.scan_columns(node, inputs, self.facts.needs.outputs[node].clone())
    }

    /// A rewrite may have made a key of a column that reaches no result. That is not pinned, so NULL stands in for it.
    fn scan_columns(&mut self, node: NodeId, inputs: Vec<usize>, mut wanted: Columns) -> Flow {
        let checked = self.graph.inputs[inputs[0]].checked_columns.clone();
        wanted.extend(&checked);
        let (columns, blanks): (Vec<_>, Vec<_>) = wanted.iter().partition(|it| self.readable[inputs[0]].contains(it));
        let fields = fields_of(&self.graph.inputs[inputs[0]].schema);
        let schema = schema_of(columns.iter().map(|column: &usize| fields[*column].clone()));
        let source = Source::Inputs { inputs, columns: columns.clone(), checked };
        let tap = self.draft.add_stage(self.scope(node), Placement::Scattered, source, schema);
        let read = columns.iter().enumerate().map(|(at, &column)| Expr::column(at, fields[column].1.clone()));
        let exprs = read.chain(blanks.iter().map(|&column| null(&fields[column].1))).collect();
        let tap = self.draft.select(tap, exprs, &self.owner(node));
        Flow::having(tap, fields.len(), columns.into_iter().chain(blanks))
    }

    /// One stage for a whole union, if its branches pick the same columns of different inputs.
    pub(super) fn scan_together(&mut self, union: NodeId, branches: &[NodeId]) -> Option<Flow> {
        let (_, picked) = self.picked_input(*branches.first()?)?;
        let mut inputs = Vec::new();
        for branch in branches {
            let (input, _) =
                self.picked_input(*branch).filter(|(input, columns)| *columns == picked && !inputs.contains(input))?;
            inputs.push(input);
        }
        // One stage reads the same columns of all its inputs, and only the picked ones are known to be alike.
        let checked = |input: &usize| &self.graph.inputs[*input].checked_columns;
        let first = checked(&inputs[0]);
        if inputs.iter().any(|input| checked(input) != first) || first.iter().any(|column| !picked.contains(column)) {
            return None;
        }
        let columns: Columns = self.facts.needs.outputs[union].iter().map(|column| picked[*column]).collect();
        let readable = |input: &usize| &self.readable[*input] & &columns;
        inputs.iter().all(|input| readable(input) == readable(&inputs[0])).then_some(())?;
        Some(self.scan_columns(union, inputs, columns).picking(&picked))
    }

    /// The input whose columns a node picks, in its own scope, and which they are.
    fn picked_input(&self, mut node: NodeId) -> Option<(usize, Vec<usize>)> {
        let mut columns: Vec<usize> = (0..self.graph.width(node)).collect();
        while self.facts.scoped.handed_over(node).is_none() {
            if let Relation::Input(input) = self.graph.nodes[node].relation {
                return Some((input, columns));
            }
            let (input, picked) = self.graph.nodes[node].relation.as_renaming()?;
            columns.iter_mut().for_each(|column| *column = picked[*column]);
            node = input;
        }
        None
    }

    /// The prepared table that a handover reads.
    pub(super) fn prepare(&mut self, handover: NodeId) -> Stored {
        let prepared = self.facts.scoped.handed_over(handover).expect("it is a handover");
        let flow = self.flow(prepared, Home::EachWorker);
        let how = &self.layout[handover].method.moves[0];
        let stored = self.draft.store(&flow, &self.facts.needs.outputs[handover], how, &self.owner(handover));
        self.draft.spots.push((Subject::Output(handover), Spot::Table(stored.table)));
        self.count_keys(handover, stored.table, |column| stored.columns[column]);
        stored
    }

    /// Makes the move of a join's input before the loop, if its rows are prepared and are not to stay.
    pub(super) fn prepare_moved(&mut self, join: NodeId, side: usize) -> Option<Stored> {
        let input = self.graph.nodes[join].relation.inputs()[side];
        let (handover, picked) = self.facts.scoped.prepared(input)?;
        let prepared = self.facts.scoped.handed_over(handover)?;
        let flow = self.flow(prepared, Home::Coordinator).picking(&picked);
        let how = match &self.layout[join].method.moves[side] {
            Move::Stay => return None,
            // Another epoch may have another coordinator, and only what every worker has is sure to be there.
            Move::Coordinator => &Move::Broadcast,
            how => how,
        };
        let stored = self.draft.store(&flow, &self.facts.needs.inputs[join][side], how, &self.owner(handover));
        self.count_arrival(join, side, Spot::Table(stored.table));
        self.draft.spots.push((Subject::Prepared(handover), Spot::Table(stored.table)));
        self.count_keys(handover, stored.table, |column| stored.columns[picked.iter().position(|at| *at == column)?]);
        Some(stored)
    }
}
