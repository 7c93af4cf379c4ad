//! The parts of the graph that are about the loop: state, carried tables, sinks and `until`.

use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use baton_plan::{CarriedTable, Graph, Input, Node, NodeId, Relation, Sink, StateTable};

use super::{Compiler, Role, tables};
use crate::{
    Predicates,
    algebra::{Emitter, expr::cast},
    file::{Kind, SinkSection, Text},
    lower::refuse_as_key,
};

impl Compiler<'_> {
    /// Every part is looked at, also after one has failed.
    pub(super) fn graph(&mut self) -> Option<Graph> {
        let sections = self.sections;
        let of = |is_wanted: fn(Kind) -> bool| {
            (0..sections.tables.len()).filter(move |at| is_wanted(sections.tables[*at].kind))
        };
        let inputs: Vec<_> = of(Kind::is_input).map(|at| self.input_part(at)).collect();
        let steps: Vec<_> = of(|kind| kind == Kind::Step).map(|at| self.table(at)).collect();
        let state: Vec<_> = of(|kind| kind == Kind::State).map(|at| self.state_part(at)).collect();
        let carried: Vec<_> = of(|kind| kind == Kind::Carried).map(|at| self.carried_part(at)).collect();
        let mut sinks: Vec<_> = sections.sinks.iter().map(|sink| self.sink(sink)).collect();
        sinks.extend(sections.question.as_ref().map(|sql| self.answer(sql)));
        sinks.extend(self.checks(&sinks));
        let until = match &sections.until {
            Some(sql) => Some(self.until(sql)?),
            None => None,
        };
        steps.into_iter().collect::<Option<Vec<_>>>()?;
        Some(Graph {
            name: sections.name.clone(),
            iterations: sections.iterations,
            in_flight: sections.in_flight,
            max_state_bytes: sections.max_state_bytes,
            retained_versions: sections.retained_versions,
            inputs: inputs.into_iter().collect::<Option<_>>()?,
            state: state.into_iter().collect::<Option<_>>()?,
            carried: carried.into_iter().collect::<Option<_>>()?,
            sinks: sinks.into_iter().collect::<Option<_>>()?,
            until,
            start_params: self.start_params(),
            start_models: self.start_models(),
            nodes: std::mem::take(&mut self.nodes),
            predicates: Arc::new(Predicates(self.declared.clone())),
        })
    }

    fn input_part(&mut self, position: usize) -> Option<Input> {
        let (definition, table) = (&self.sections.tables[position], self.table(position)?);
        let facts = self.facts[self.ordinal(position)]?;
        let scan = if let Relation::Project(scan, _) = self.nodes[table.node].relation { scan } else { table.node };
        Some(Input {
            name: definition.name.value.to_string(),
            schema: self.nodes[scan].schema.clone(),
            spec: Arc::new(self.sections.inputs[self.ordinal(position)].spec.clone()),
            is_stream: definition.kind == Kind::Stream,
            is_refreshed: self.sections.inputs[self.ordinal(position)].refresh.is_some(),
            rows: facts.rows,
            variety: facts.variety.clone(),
            ranges: facts.ranges.clone(),
            sorted_columns: facts.sorted_columns.clone(),
            checked_columns: Vec::new(),
            pruned_by: Vec::new(),
            pruned: Default::default(),
            lineage: facts.fingerprint,
            fingerprint: facts.fingerprint,
            column_fingerprints: facts.column_fingerprints.clone(),
        })
    }

    fn state_part(&mut self, position: usize) -> Option<StateTable> {
        let (name, table) = (&self.sections.tables[position].name.value, self.table(position));
        let next = self.feedback(position, Role::Next, table.as_ref().map(|table| &table.schema));
        let table = table?;
        Some(StateTable {
            name: name.to_string(),
            schema: table.schema.clone(),
            start: table.start,
            next: next?.unwrap_or(table.newest),
        })
    }

    fn carried_part(&mut self, position: usize) -> Option<CarriedTable> {
        let (definition, table) = (&self.sections.tables[position], self.table(position));
        let update = self.feedback(position, Role::Update, table.as_ref().map(|table| &table.schema));
        let (name, table) = (&definition.name.value, table?);
        let key = tables::positions(&definition.key, name, &table.schema, &mut self.diagnostics);
        for (column, field) in
            definition.key.iter().filter_map(|it| Some((it, table.schema.field_with_name(&it.value).ok()?)))
        {
            let refusal = refuse_as_key(field.data_type(), "a key").err();
            self.report(column, &format!("the `key` of `{name}`"), refusal);
        }
        let is_whole = !key.is_empty() && key.len() == definition.key.len();
        let key_schema = table.schema.project(&key).ok().filter(|_| is_whole).map(Arc::new);
        let delete = self.feedback(position, Role::Delete, key_schema.as_ref());
        Some(CarriedTable {
            name: name.to_string(),
            schema: table.schema.clone(),
            key,
            start: table.start,
            update: update?,
            delete: delete?,
        })
    }

    /// The table's `next`, `update` or `delete`, if it has one. The outer `None` stands for an error.
    fn feedback(&mut self, position: usize, role: Role, schema: Option<&SchemaRef>) -> Option<Option<NodeId>> {
        let definition = &self.sections.tables[position];
        let sql = if role == Role::Delete { &definition.delete } else { &definition.feedback };
        let Some(sql) = sql else { return Some(None) };
        let origin = role.origin(&definition.name.value);
        let query = self.parse(sql, &origin)?;
        let (lowered, schema) = (self.lower(query, role, sql, &origin)?, schema?);
        let table = self.table(position).filter(|_| role != Role::Delete);
        let shared = table.map_or(Ok(()), |table| self.share_zones(position, &table, &lowered));
        let values = tables::conform(lowered.values, schema, role)
            .and_then(|values| shared.map(|()| values))
            .map_err(|sql_error| self.report(sql, &origin, [sql_error]))
            .ok()?;
        let first = self.nodes.len();
        let result = Emitter::new(&mut self.nodes, &origin, true).project(&lowered.rel, &values, schema.clone());
        if role == Role::Next && self.sections.in_flight > 1 {
            self.nodes[first..].iter_mut().for_each(Node::apply_newest_rules);
        }
        Some(Some(result))
    }

    fn until(&mut self, sql: &Text) -> Option<NodeId> {
        let origin = Role::Until.origin("");
        let query = self.parse(sql, &origin)?;
        let mut lowered = self.lower(query, Role::Until, sql, &origin)?;
        tables::check_until(&lowered.values).map_err(|sql_error| self.report(sql, &origin, [sql_error])).ok()?;
        let value = cast(lowered.values.remove(0), &DataType::Boolean);
        let schema = tables::schema([(&"until".to_owned(), DataType::Boolean)]);
        Some(Emitter::new(&mut self.nodes, &origin, false).project(&lowered.rel, &[value], schema))
    }

    fn sink(&mut self, sink: &SinkSection) -> Option<Sink> {
        let (origin, from) = (format!("sink `{}`", sink.name.value), &sink.from);
        let position = self.find(&from.value).map_err(|sql_error| self.report(from, &origin, [sql_error])).ok()?;
        let table = self.table(position)?;
        let schema = self.nodes[table.node].schema.clone();
        let order_by = tables::positions(&sink.order_by, &from.value, &schema, &mut self.diagnostics);
        tables::check_output(&table.names, &schema)
            .map_err(|sql_error| self.report(from, &origin, [sql_error]))
            .ok()?;
        self.diagnostics.extend(sink.destination.as_ref().and_then(|destination| destination.check_columns(&schema)));
        if let Some(to) = &sink.kafka {
            tables::positions(&to.key, &from.value, &schema, &mut self.diagnostics);
            self.diagnostics.extend(to.check_columns(&schema));
        }
        let (params, sinks) = (&self.sections.params, &self.sections.sinks);
        let earlier = &sinks[..sinks.iter().take_while(|other| other.name.value != sink.name.value).count()];
        self.diagnostics.extend(sink.delta.as_ref().and_then(|delta| delta.check(params, earlier, &schema).err()));
        self.diagnostics.extend(sink.iceberg.as_ref().and_then(|iceberg| iceberg.check(earlier, &schema).err()));
        Some(Sink {
            name: sink.name.value.to_string(),
            schema,
            from: table.node,
            order_by,
            refuses_nul: sink.destination.is_some(),
            answer: None,
            check: None,
        })
    }
}
