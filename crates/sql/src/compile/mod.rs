//! Compiles every query of a workflow, each after those that it reads, and links them into one graph.
//!
//! A query that reads a broken table is passed over in silence: that table's own error has been reported.

mod access;
mod answer;
mod assemble;
mod checks;
mod column_names;
mod descriptions;
mod digests;
mod outline;
mod saved_rules;
mod slashes;
mod start_params;
mod tables;
mod zones;

use std::{collections::HashMap, rc::Rc, sync::Arc};

use arrow::datatypes::{DataType, SchemaRef};
use baton_models::{Forest, Unsettled};
use baton_plan::{Expr, Graph, Node, NodeId, Relation};
use baton_protocol::view::Diagnostic;
use baton_types::in_plan;

use self::access::Role;
pub use self::{
    column_names::carried_columns,
    outline::{Outline, TableOutline},
    saved_rules::mended_rules,
};
use crate::{
    InputFacts, Location,
    algebra::{Emitter, Rel, expr::stored},
    file::{Definition, Kind, Sections, Text},
    lower::{self, TableNode},
    query::{Binder, Declarations, Mention, Query, Slash, Survey},
    sql_error::{SqlError, suggest},
    types::storable,
    unique::distinct_names,
};

pub fn compile(
    sections: &Sections,
    facts: &[Option<&InputFacts>],
    progress: &dyn Fn(&Location),
) -> Result<Graph, Vec<Diagnostic>> {
    compile_to(sections, facts, progress, |_, graph| graph)
}

pub fn outline(sections: &Sections, facts: &[Option<&InputFacts>]) -> Result<Outline, Vec<Diagnostic>> {
    compile_to(sections, facts, &|_| (), |compiler, graph| compiler.outline(&graph))
}

fn compile_to<T>(
    sections: &Sections,
    facts: &[Option<&InputFacts>],
    progress: &dyn Fn(&Location),
    result: fn(&Compiler, Graph) -> T,
) -> Result<T, Vec<Diagnostic>> {
    let mut taken = zones::Taken::new();
    let (mut compiler, graph) = loop {
        let mut compiler = Compiler { zones: taken.clone(), ..Compiler::new(sections, facts, progress) };
        let graph = compiler.graph();
        if compiler.zones == taken {
            break (compiler, graph);
        }
        taken = compiler.zones;
    };
    let graph = graph.inspect(|graph| compiler.check_size(graph));
    let nodes = std::mem::take(&mut compiler.nodes);
    let nodes = graph.as_ref().map_or(&nodes, |graph| &graph.nodes);
    compiler.refuse_slashes(nodes, graph.as_ref());
    compiler.refuse_encoded_digests(nodes);
    compiler.refuse_unused_models();
    let mut diagnostics = std::mem::take(&mut compiler.diagnostics);
    diagnostics.sort_by_key(|diagnostic| (diagnostic.line, diagnostic.column));
    diagnostics.dedup();
    graph.filter(|_| diagnostics.is_empty()).map(|graph| result(&compiler, graph)).ok_or(diagnostics)
}

/// Tables go by their position in [`Sections::tables`].
struct Compiler<'a> {
    sections: &'a Sections,
    declared: Declarations,
    facts: &'a [Option<&'a InputFacts>],
    progress: &'a dyn Fn(&Location),
    /// The text of each query and each input, by its origin.
    sources: HashMap<String, Text>,
    /// What each query names, by its origin.
    surveys: HashMap<String, Survey>,
    positions: HashMap<&'a str, usize>,
    /// The query of each step and each `start`, until it is compiled.
    queries: Vec<Option<Query>>,
    /// For each step, something in the loop that it depends on.
    varies_with: Vec<Option<String>>,
    /// The tables that have been compiled, with `None` for a broken one.
    tables: HashMap<usize, Option<Rc<Table>>>,
    /// The models that have been called.
    models: HashMap<usize, Arc<Forest>>,
    /// The tables that are being compiled, each waiting for the next.
    waiting: Vec<usize>,
    nodes: Vec<Node>,
    /// Each `/` of two integers, with the origin of its query.
    slashes: Vec<(Slash, String)>,
    zones: zones::Taken,
    diagnostics: Vec<Diagnostic>,
}

/// A table that queries can read.
struct Table {
    node: NodeId,
    /// The node that `next` reads.
    newest: NodeId,
    /// The node that gives its first rows.
    start: NodeId,
    /// What queries read of a step that has an `ORDER BY`.
    ordered: Option<TableNode>,
    /// Its columns as SQL sees them. Those of a step may be a bare `NULL`, which fits any type.
    schema: SchemaRef,
    /// The names of its columns as they were written, which may repeat.
    names: Vec<String>,
    /// For each column of a step or a `start`, whether it has only constant instants.
    constants: Vec<bool>,
}

/// A query that is ready to be written into the graph.
struct Lowered {
    rel: Rel,
    values: Vec<Expr>,
    names: Vec<String>,
    /// Its outermost `ORDER BY`.
    order: lower::Order,
}

impl<'a> Compiler<'a> {
    fn new(sections: &'a Sections, facts: &'a [Option<&'a InputFacts>], progress: &'a dyn Fn(&Location)) -> Self {
        let (declared, sql_errors) = Declarations::new(sections.params.clone(), &sections.function_texts());
        let mut compiler = Self {
            sections,
            declared,
            facts,
            progress,
            sources: HashMap::new(),
            surveys: HashMap::new(),
            positions: sections.tables.iter().enumerate().map(|(at, table)| (&*table.name.value, at)).collect(),
            queries: vec![],
            varies_with: vec![None; sections.tables.len()],
            tables: HashMap::new(),
            models: HashMap::new(),
            waiting: vec![],
            nodes: vec![],
            slashes: vec![],
            zones: zones::Taken::new(),
            diagnostics: sections.diagnostics.clone(),
        };
        for (position, sql_error) in sql_errors {
            let (function, sql) = &sections.functions[position];
            compiler.diagnostics.push(sql.locate(&format!("function `{}`", function.name), sql_error));
        }
        for table in &sections.tables {
            let sql = table.source.as_ref().filter(|_| !table.kind.is_input());
            let query = sql.and_then(|sql| compiler.parse(sql, &role_of(table).origin(&table.name.value)));
            compiler.queries.push(query);
        }
        compiler.find_varying_steps();
        compiler
    }

    fn parse(&mut self, sql: &Text, origin: &str) -> Option<Query> {
        self.sources.insert(origin.into(), sql.clone());
        self.begin(sql, origin.into());
        let query =
            Query::parse(&sql.value, &self.declared).map_err(|sql_errors| self.report(sql, origin, sql_errors)).ok()?;
        self.surveys.insert(origin.into(), query.survey.clone());
        Some(query)
    }

    fn begin(&self, sql: &Text, origin: String) {
        (self.progress)(&Location { line: sql.line, column: sql.column, origin });
    }

    /// Reports the first node that is too large. Those that read it would only repeat that.
    fn check_size(&mut self, graph: &Graph) {
        let source = |origin: &str| self.sources.get(origin).cloned();
        if let Some((origin, sql)) = graph.largest_origin().and_then(|origin| Some((origin, source(origin)?))) {
            self.begin(&sql, format!("the plan, whose largest part is {origin}"));
        }
        let too_large = |node: &Node| Some((node.check_size().err()?, source(&node.origin)?, node.origin.clone()));
        if let Some((error, sql, origin)) = graph.nodes.iter().find_map(too_large) {
            self.report(&sql, &origin, [error.into()]);
        }
    }

    fn report(&mut self, sql: &Text, origin: &str, sql_errors: impl IntoIterator<Item = SqlError>) {
        for sql_error in sql_errors {
            self.diagnostics.push(sql.locate(origin, sql_error));
        }
    }

    fn find_varying_steps(&mut self) {
        let tables = &self.sections.tables;
        let mut readers: HashMap<&str, Vec<usize>> = HashMap::new();
        for (at, query) in self.queries.iter().enumerate().filter(|(at, _)| tables[*at].kind == Kind::Step) {
            let surveys = query.iter().map(|query| &query.survey);
            for mention in surveys.flat_map(|it| [&it.tables, &it.rule_sets, &it.variables]).flatten() {
                readers.entry(&mention.name).or_default().push(at);
            }
        }
        let in_loop = tables.iter().filter(|table| matches!(table.kind, Kind::Stream | Kind::State | Kind::Carried));
        for cause in in_loop.map(|table| &*table.name.value).chain(["$iteration", "$last"]) {
            let mut reached = vec![cause];
            while let Some(name) = reached.pop() {
                for step in readers.remove(name).unwrap_or_default() {
                    self.varies_with[step].get_or_insert_with(|| cause.into());
                    reached.push(&tables[step].name.value);
                }
            }
        }
    }

    /// The table at `position`, compiled if it has not been.
    fn table(&mut self, position: usize) -> Option<Rc<Table>> {
        if !self.tables.contains_key(&position) {
            self.waiting.push(position);
            let is_input = self.sections.tables[position].kind.is_input();
            let table = if is_input { self.input(position) } else { self.computed(position) };
            self.waiting.pop();
            self.tables.insert(position, table.map(Rc::new));
        }
        self.tables[&position].clone()
    }

    /// The position of a table among the inputs, the state tables or the carried tables.
    fn ordinal(&self, position: usize) -> usize {
        let (before, kind) = (&self.sections.tables[..position], self.sections.tables[position].kind);
        let is_alike = |other: &&Definition| match kind.is_input() {
            true => other.kind.is_input() && other.source.is_some(),
            false => other.kind == kind,
        };
        before.iter().filter(is_alike).count()
    }

    fn leaf(&mut self, relation: Relation, position: usize, schema: &SchemaRef) -> NodeId {
        let table = &self.sections.tables[position];
        let origin = format!("{} `{}`", table.kind.noun(), table.name.value).into();
        let is_feedback = matches!(relation, Relation::NewestState(_));
        self.nodes.push(Node { relation, schema: schema.clone(), origin, is_feedback });
        self.nodes.len() - 1
    }

    fn input(&mut self, position: usize) -> Option<Table> {
        let path = self.sections.tables[position].source.as_ref()?;
        let ordinal = self.ordinal(position);
        let facts = self.facts[ordinal]?;
        let found =
            tables::schema(facts.schema.fields().iter().map(|field| (field.name(), in_plan(field.data_type()))));
        let mut node = self.leaf(Relation::Input(ordinal), position, &found);
        let seen = facts.projection.clone().unwrap_or_else(|| (0..found.fields().len()).collect());
        let names = Vec::from_iter(seen.iter().map(|&at| found.field(at).name().clone()));
        let types = || seen.iter().map(|&at| found.field(at).data_type().clone());
        if facts.projection.is_some() {
            let values = seen.iter().zip(types()).map(|(&at, data_type)| Expr::column(at, data_type)).collect();
            node = self.leaf(Relation::Project(node, values), position, &tables::schema(names.iter().zip(types())));
        }
        self.sources.insert(self.nodes[node].origin.to_string(), path.clone());
        let schema = tables::schema(distinct_names(&names).iter().zip(types()));
        Some(Table { node, newest: node, start: node, ordered: None, schema, names, constants: vec![] })
    }

    /// A step, or a table with a `start`.
    fn computed(&mut self, position: usize) -> Option<Table> {
        let table = &self.sections.tables[position];
        let (role, sql, query) = (role_of(table), table.source.as_ref()?, self.queries[position].take()?);
        let origin = role.origin(&table.name.value);
        let Lowered { rel, mut values, mut names, order } = self.lower(query, role, sql, &origin)?;
        if table.is_question {
            tables::fit_for_output(&mut names, &mut values);
        }
        if let Some(kept) = self.sections.kept_types.get(&*table.name.value) {
            tables::keep_types(&mut values, kept);
        }
        let constants = Vec::from_iter(values.iter().map(|value| self.has_constant_instants(&rel, value)));
        self.give_zones(position, &mut values, &constants);

        let distinct = distinct_names(&names);
        let types: Vec<DataType> = values.iter().map(|value| value.data_type.clone()).collect();
        let schema = tables::schema(distinct.iter().zip(types.iter().map(storable)));
        if table.kind == Kind::State {
            tables::check_output(&names, &schema).map_err(|sql_error| self.report(sql, &origin, [sql_error])).ok()?;
        }
        let mut values: Vec<_> = values.into_iter().map(stored).collect();
        let order = if table.kind == Kind::Step { order.of_table(&mut values) } else { Default::default() };
        let with_keys = tables::with_keys(&rel, &schema, &values);
        let node = Emitter::new(&mut self.nodes, &origin, false).project(&rel, &values, with_keys);
        let own = Vec::from_iter(types.iter().enumerate().map(|(at, it)| Expr::column(at, storable(it))));
        let start =
            if values.len() == own.len() { node } else { self.leaf(Relation::Project(node, own), position, &schema) };
        let ordered = (order != Default::default()).then_some(TableNode { node, order });
        let ordinal = self.ordinal(position);
        Some(match table.kind {
            Kind::State => {
                let node = self.leaf(Relation::State(ordinal), position, &schema);
                Table {
                    node,
                    newest: self.leaf(Relation::NewestState(ordinal), position, &schema),
                    start,
                    ordered,
                    schema,
                    names,
                    constants,
                }
            }
            Kind::Carried => {
                let node = self.leaf(Relation::Carried(ordinal), position, &schema);
                Table { node, newest: node, start, ordered, schema, names, constants }
            }
            _ => {
                let schema = tables::schema(distinct.iter().zip(types));
                Table { node: start, newest: start, start, ordered, schema, names, constants }
            }
        })
    }

    fn lower(&mut self, query: Query, role: Role, sql: &Text, origin: &str) -> Option<Lowered> {
        let (mut binder, mut nodes, mut is_broken) = (Binder::default(), HashMap::new(), false);
        let mut sql_errors: Vec<_> =
            query.survey.variables.iter().filter_map(|it| role.check_variable(it).err()).collect();
        for mention in &query.survey.tables {
            match self.read(mention, role) {
                Ok(Some(table)) => {
                    binder.tables.insert(mention.name.clone(), table.schema.clone());
                    let node = if role == Role::Next { table.newest } else { table.node };
                    nodes.insert(
                        mention.name.clone(),
                        table.ordered.clone().unwrap_or(TableNode { node, order: Default::default() }),
                    );
                }
                Ok(None) => is_broken = true,
                Err(sql_error) => sql_errors.push(sql_error.at(mention.span)),
            }
        }
        for mention in &query.survey.rule_sets {
            match self.rule_set(mention, role) {
                Ok(Some(rule_set)) => _ = binder.rule_sets.insert(mention.name.clone(), rule_set),
                Ok(None) => is_broken = true,
                Err(sql_error) => sql_errors.push(sql_error.at(mention.span)),
            }
        }
        for mention in &query.survey.models {
            match self.model(&mention.name) {
                Ok(Some(forest)) => _ = binder.models.insert(mention.name.clone(), forest),
                Ok(None) => is_broken = true,
                Err(sql_error) => sql_errors.push(sql_error.at(mention.span)),
            }
        }
        if is_broken || !sql_errors.is_empty() {
            self.report(sql, origin, sql_errors);
            return None;
        }
        self.begin(sql, origin.into());
        let lowered = binder.query(query).and_then(|(plan, names, slashes)| {
            // The table has its types all the same, so those that read it are checked too.
            self.slashes.extend(slashes.into_iter().map(|slash| (slash, origin.into())));
            let lowered = lower::query(&plan, origin == crate::file::QUESTION, &|name| nodes.get(name).cloned());
            let (rel, values, order) = lowered.map_err(|sql_error| vec![sql_error])?;
            Ok(Lowered { rel, values, names, order })
        });
        lowered.map_err(|sql_errors| self.report(sql, origin, sql_errors)).ok()
    }

    fn find(&self, name: &str) -> Result<usize, SqlError> {
        self.positions.get(name).copied().ok_or_else(|| {
            let known = self.sections.tables.iter().map(|table| &*table.name.value);
            SqlError::new(format!("there is no table `{name}`"), suggest(name, "tables", known))
        })
    }

    /// The table that a query names, or `None` if that is broken.
    fn read(&mut self, mention: &Mention, role: Role) -> Result<Option<Rc<Table>>, SqlError> {
        let (position, tables) = (self.find(&mention.name)?, &self.sections.tables);
        role.check_table(&tables[position], self.varies_with[position].as_deref())?;
        if let Some(first) = self.waiting.iter().position(|waiting| *waiting == position) {
            let cycle: Vec<_> =
                self.waiting[first..].iter().chain([&position]).map(|at| &*tables[*at].name.value).collect();
            let hint = "only `state` and `carry` can take a result into the next iteration";
            return Err(SqlError::new(format!("the steps form a cycle: {}", cycle.join(" -> ")), hint));
        }
        Ok(self.table(position))
    }

    fn model(&mut self, name: &str) -> Result<Option<Arc<Forest>>, SqlError> {
        let tables = &self.sections.tables;
        let Some(&position) = self.positions.get(name).filter(|&&at| tables[at].kind == Kind::Model) else {
            let known = tables.iter().filter(|table| table.kind == Kind::Model).map(|table| &*table.name.value);
            return Err(SqlError::new(format!("there is no `{name}` under `models`"), suggest(name, "models", known)));
        };
        let read = tables[position].source.as_ref().and_then(|_| self.facts[self.ordinal(position)]?.model.as_ref());
        if let Some(read) = read.filter(|_| !self.models.contains_key(&position)) {
            let refusal = |Unsettled { cause, hint }| SqlError::new(format!("the model `{name}`: {cause}"), hint);
            self.models.insert(position, read.settled(&self.sections.choices[name]).map_err(refusal)?.into());
        }
        Ok(self.models.get(&position).cloned())
    }

    /// The name of such a model is likely to be misspelt, so that the workflow's own file would be used instead.
    fn refuse_unused_models(&mut self) {
        let is_called = |name: &str| self.surveys.values().flat_map(|it| &it.models).any(|it| it.name == name);
        let unused = self.sections.unlisted_models.iter().find(|name| !is_called(&name.value));
        if let Some(name) = unused.filter(|_| self.diagnostics.is_empty()) {
            let cause = format!("the model `{}` is sent, and no query calls it", name.value);
            self.diagnostics.push(name.diagnostic(cause, "check its name, or list it under `models`"));
        }
    }

    /// A rule set's position in the state, and the type of its weights.
    fn rule_set(&mut self, mention: &Mention, role: Role) -> Result<Option<(usize, DataType)>, SqlError> {
        let (name, position) = (&mention.name, self.find(&mention.name)?);
        let definition = &self.sections.tables[position];
        if definition.kind != Kind::State {
            let cause = format!("a rule set is a state table, and `{name}` is not");
            return Err(SqlError::new(cause, "define it under `state`, with its query as `start`"));
        }
        let Some(table) = self.read(mention, role)? else { return Ok(None) };
        Ok(Some((self.ordinal(position), tables::check_rule_set(name, &table.schema)?)))
    }
}

fn role_of(table: &Definition) -> Role {
    if table.kind == Kind::Step { Role::Step } else { Role::Start }
}
