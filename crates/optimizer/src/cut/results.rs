//! Takes each result to the table where the run expects it.

use arrow::datatypes::DataType;
use baton_plan::{
    CarriedTable, Columns, Expr, NodeId, Operator, Placement, Relation, Role, Scope, SortKey, Source, Top, fields_of,
    schema_of,
};

use super::{
    Cutter, Home,
    draft::Owner,
    flow::{Flow, Stored},
};
use crate::layout::{Move, Spread};

impl Cutter<'_> {
    /// Adds the tables that Loop End and the workers take, and the edges that fill them.
    pub(super) fn add_results(&mut self) {
        let graph = self.graph;
        for (state, table) in graph.state.iter().enumerate() {
            let (start, next) = (owner("start of", &table.name, false), owner("next of", &table.name, true));
            let first = self.draft.add_table(
                Role::StartState(state),
                Scope::Once,
                Placement::Coordinator,
                table.schema.clone(),
            );
            let flow = self.kept_start(table.start, &start);
            self.deliver_sorted(&flow, first, &start);

            let role = Role::NextState(state);
            let later = self.draft.add_table(role, Scope::EachVersion, Placement::Coordinator, table.schema.clone());
            let flow = self.at_coordinator(table.next, &next);
            self.deliver_sorted(&flow, later, &next);
        }
        for (carried, table) in graph.carried.iter().enumerate() {
            self.add_carried_start(carried, table);
            self.add_carried_restore(carried, table);
            self.add_carried_update(carried, table);
            self.add_carried_delete(carried, table);
        }
        for (index, sink) in graph.sinks.iter().enumerate() {
            let flow = self.flow(sink.from, Home::Coordinator);
            let placement = match self.draft.stage(flow.tap).placement {
                Placement::Coordinator => Placement::Coordinator,
                _ => Placement::Scattered,
            };
            let table = self.draft.add_table(Role::Sink(index), Scope::EachVersion, placement, sink.schema.clone());
            self.draft.deliver(&flow, &Move::Stay, table, &owner(sink.noun(), &sink.name, false));
        }
        if let Some(until) = graph.until {
            let table = self.draft.add_table(
                Role::Until,
                Scope::Until,
                Placement::Coordinator,
                graph.nodes[until].schema.clone(),
            );
            let flow = self.flow(until, Home::Coordinator);
            self.draft.deliver(&flow, &Move::Stay, table, &self.owner(until));
        }
    }

    fn all_columns(&self, node: NodeId) -> Columns {
        (0..self.graph.width(node)).collect()
    }

    fn at_coordinator(&mut self, node: NodeId, owner: &Owner) -> Flow {
        let flow = self.flow(node, Home::Coordinator);
        match self.layout[node].spread.is_one_lane() {
            true => flow,
            false => self.draft.stream(&flow, &self.all_columns(node), &Move::Coordinator, owner),
        }
    }

    /// A state table's `start`, at the coordinator. If it reads files it goes by way of a replicated table, which
    /// workers keep for the next run. That may begin with other constants, so those are added afterwards.
    fn kept_start(&mut self, node: NodeId, owner: &Owner) -> Flow {
        let flow = self.flow(node, Home::Coordinator);
        if self.layout[node].spread == Spread::Everywhere {
            return flow;
        }
        if let Relation::Project(input, exprs) = &self.graph.nodes[node].relation
            && self.layout[node].spread == Spread::Coordinator
        {
            let kept = self.kept_start(*input, owner);
            return self.project(node, &kept, exprs);
        }
        let Stored { table, columns } =
            self.draft.store(&flow, &self.facts.needs.outputs[node], &Move::Broadcast, owner);
        Flow { tap: self.draft.read(table, Scope::Once, Placement::Coordinator), columns }
    }

    /// Orders rows at the coordinator by all their columns, and puts them in `table`.
    fn deliver_sorted(&mut self, flow: &Flow, table: usize, owner: &Owner) {
        let all: Columns = (0..flow.columns.len()).collect();
        let flow = self.draft.narrow(flow, &all, owner);
        let schema = &self.draft.tables[table].schema;
        let key = |column: &usize| {
            let value = Expr::column(*column, schema.field(*column).data_type().clone());
            SortKey { value, descending: false, nulls_first: false }
        };
        let order_by = all.iter().map(key).collect();
        let sorted = self.pass(&flow, Operator::Top(Top { order_by, written_keys: 0, skip: 0, limit: None }), owner);
        self.draft.deliver(&sorted, &Move::Stay, table, owner);
    }

    /// The move that puts a node's rows in the shards of a carried table, whose `key` is in these of its columns.
    fn move_to_shards(&self, node: NodeId, key: &[usize]) -> Move {
        let key: Vec<Expr> = key.iter().map(|column| self.graph.column(node, *column)).collect();
        if self.layout[node].spread.is_hashed_by(&key) { Move::Stay } else { Move::Hash(key) }
    }

    /// The rows go by way of a sharded table, which workers keep for the next run.
    fn add_carried_start(&mut self, carried: usize, table: &CarriedTable) {
        let owner = owner("start of", &table.name, false);
        let (flow, how) = (self.flow(table.start, Home::Coordinator), self.move_to_shards(table.start, &table.key));
        let kept = self.draft.store(&flow, &self.all_columns(table.start), &how, &owner);
        let flow = Flow { tap: self.draft.read(kept.table, Scope::Once, Placement::Sharded), columns: kept.columns };
        let start =
            self.draft.add_table(Role::StartCarried(carried), Scope::Once, Placement::Sharded, table.schema.clone());
        self.draft.deliver(&flow, &Move::Stay, start, &owner);
    }

    fn add_carried_restore(&mut self, carried: usize, table: &CarriedTable) {
        let schema = schema_of(fields_of(&table.schema).into_iter().chain([("_version".into(), DataType::Int64)]));
        let tap = self.draft.add_stage(Scope::Once, Placement::Scattered, Source::Checkpoint(carried), schema.clone());
        let key = table.key.iter().map(|column| Expr::column(*column, schema.field(*column).data_type().clone()));
        let (flow, how) = (Flow::whole(tap, schema.fields().len()), Move::Hash(key.collect()));
        let saved = self.draft.add_table(Role::SavedCarried(carried), Scope::Once, Placement::Sharded, schema);
        self.draft.deliver(&flow, &how, saved, &owner("carried table", &table.name, false));
    }

    fn add_carried_update(&mut self, carried: usize, table: &CarriedTable) {
        let Some(node) = table.update else { return };
        let (flow, how) = (self.flow(node, Home::Coordinator), self.move_to_shards(node, &table.key));
        let update =
            self.draft.add_table(Role::Update(carried), Scope::EachVersion, Placement::Sharded, table.schema.clone());
        self.draft.deliver(&flow, &how, update, &owner("update of", &table.name, true));
    }

    fn add_carried_delete(&mut self, carried: usize, table: &CarriedTable) {
        let Some(node) = table.delete else { return };
        let (key, schema) = (Vec::from_iter(0..table.key.len()), self.graph.nodes[node].schema.clone());
        let (flow, how) = (self.flow(node, Home::Coordinator), self.move_to_shards(node, &key));
        let keys = self.draft.add_table(Role::Delete(carried), Scope::EachVersion, Placement::Sharded, schema);
        self.draft.deliver(&flow, &how, keys, &owner("delete of", &table.name, true));
    }
}

fn owner(what: &str, name: &str, is_feedback: bool) -> Owner {
    Owner { origin: format!("{what} `{name}`").into(), is_feedback }
}
