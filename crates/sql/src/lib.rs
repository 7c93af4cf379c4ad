//! Reads a workflow's YAML and SQL, and points at the line of each error.
//!
//! [`Workflow::parse`] reads the file (`file`), and [`Workflow::compile`] makes the [`Graph`] once the inputs' columns
//! are known (`compile`). Each query goes from text to DataFusion's logical plan (`query`), from there to our own
//! algebra (`lower`), in which subqueries become joins and conditions find their place (`algebra`), and into the graph.
//! A graph that compiles can be run: whatever the engine cannot do is refused here.

mod algebra;
mod compile;
mod dialects;
mod file;
mod kernels;
mod lower;
mod params;
mod paths;
mod predicate;
mod query;
mod sql_error;
mod types;
mod unique;

use arrow::datatypes::SchemaRef;
use baton_plan::Graph;
use baton_protocol::{
    delivery::{Destination, delta_connection, iceberg_connection, kafka_connection},
    params::Params,
    view::Diagnostic,
};
use baton_types::InputSpec;
use serde::{Deserialize, Serialize};

use crate::file::Sections;
pub use crate::{
    compile::{Outline, TableOutline, mended_rules},
    file::{Assembled, MAX_FILE_BYTES, ONLY_STARTS, Question, additions_to_input},
    params::with_settings,
    paths::fill_path,
    predicate::Predicates,
    query::{FunctionText, scalar_function},
    types::type_name,
};

/// A workflow file, read far enough to know its inputs. Only [`Self::compile`] says that it is free of errors.
#[derive(Clone, Debug)]
pub struct Workflow {
    sections: Sections,
    bytes: usize,
}

/// An input as the file gives it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputPath {
    /// Its name.
    pub name: String,
    /// Its path and options.
    pub spec: InputSpec,
    /// What its path is relative to, if that is not the data root. Only a query has such inputs.
    pub root: Option<String>,
    /// Whether the path has `{iteration}`, or it is a topic.
    pub is_stream: bool,
    /// After how many iterations it is fixed anew.
    pub refresh: Option<u64>,
    /// The line of the path in the file, from 1.
    pub line: usize,
    /// Its column, from 1.
    pub column: usize,
}

impl InputPath {
    /// Puts these parameters into its path. See [`fill_path`].
    pub fn fill(&mut self, params: &Params) -> Result<(), String> {
        if self.spec.service.is_none() {
            self.spec.path = fill_path(&self.spec.path, params)?;
        }
        Ok(())
    }
}

/// A query, and where in the file it begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Location {
    /// From 1.
    pub line: usize,
    /// From 1.
    pub column: usize,
    /// The query's name, such as ``step `scored` ``.
    pub origin: String,
}

/// What the files of an input, or of a stream's first batch, turned out to hold.
#[derive(Clone, Debug)]
pub struct InputFacts {
    /// Their columns, in the plan's types.
    pub schema: SchemaRef,
    /// The positions of those that queries see, unless they see all, and in that order.
    pub projection: Option<Vec<usize>>,
    /// About how many rows they have.
    pub rows: u64,
    /// For each column, about the most different values that it has, if that is known. It may be empty.
    pub variety: Vec<Option<u64>>,
    /// For each column of integers, decimals, dates or times, two numbers that its stored values seem to lie between.
    /// Either may be far from any value. The list may be empty.
    pub ranges: Vec<Option<(i64, i64)>>,
    /// The columns of integers that its files seem to be sorted by.
    pub sorted_columns: Vec<usize>,
    /// Tells these files from any others.
    pub fingerprint: u128,
    /// For each column, tells its contents from any others, as far as `fingerprint` does not. It may be empty.
    pub column_fingerprints: Vec<u128>,
    /// If it is an entry of `models`.
    pub model: Option<std::sync::Arc<baton_models::Forest>>,
}

impl InputFacts {
    /// Of a table of which no more is known.
    pub fn new(schema: SchemaRef, rows: u64) -> Self {
        let (variety, ranges, sorted_columns, fingerprint, column_fingerprints, model) = Default::default();
        Self {
            schema,
            projection: None,
            rows,
            variety,
            ranges,
            sorted_columns,
            fingerprint,
            column_fingerprints,
            model,
        }
    }
}

impl Workflow {
    /// Fails only if the text is no workflow at all. Other errors wait, to be reported together.
    pub fn parse(text: &str) -> Result<Self, Vec<Diagnostic>> {
        Self::parse_with_models(text, &Default::default())
    }

    /// The same, where the models with these names are `sent` with it.
    pub fn parse_with_models(text: &str, sent: &std::collections::BTreeSet<String>) -> Result<Self, Vec<Diagnostic>> {
        let sections = Sections::read(text, sent).map_err(|diagnostic| vec![diagnostic])?;
        let least_bytes = if sections.functions.is_empty() { 0 } else { query::EXPANDED_BYTES };
        Ok(Self { sections, bytes: text.len().max(least_bytes) })
    }

    /// The workflow whose only sink has the rows of the `question`. That may read the tables of the workflow with this `text`, if
    /// there is one, as they are in iteration 1. Its lines count on from those of the text.
    pub fn answering(
        text: &str,
        sent: &std::collections::BTreeSet<String>,
        params: &Params,
        question: &Question,
    ) -> Result<Self, Vec<Diagnostic>> {
        let mut workflow =
            Self::parse_with_models(if text.trim().is_empty() { "{}" } else { text }, sent)?.with_params(params);
        workflow.bytes += question.sql.len();
        query::with_stack_for(workflow.bytes, || workflow.sections.answer(question, text.lines().count() + 1))?;
        // The query has brought paths of its own.
        Ok(workflow.with_params(params))
    }

    /// Its parameters, with their defaults.
    pub fn params(&self) -> &Params {
        &self.sections.params
    }

    /// The same with a run's parameters, as [`with_settings`] gives them. They are put into its paths.
    pub fn with_params(mut self, params: &Params) -> Self {
        self.sections.params.extend(params.clone());
        for input in &mut self.sections.inputs {
            // No run is accepted with a value that does not fit.
            _ = input.fill(params);
        }
        self
    }

    /// The same, where the fractions in these state and carried tables have the given types, and not those of their `start`.
    pub fn with_kept_types(mut self, tables: impl Iterator<Item = (String, arrow::datatypes::SchemaRef)>) -> Self {
        self.sections.kept_types = tables.collect();
        self
    }

    /// The same, where a state or carried table `keeps` the zones of its `start`, whichever its other rows have.
    pub fn with_kept_zones(mut self, keeps: bool) -> Self {
        self.sections.keeps_zones = keeps;
        self
    }

    /// The same with these queries as its only sinks. Each may read what a step may. They are about one iteration, so if
    /// there are any, no `next` or `update` is evaluated. See also [`ONLY_STARTS`].
    pub fn asking(mut self, queries: &[String]) -> Self {
        self.sections.ask(queries);
        self.bytes += queries.iter().map(String::len).sum::<usize>();
        self
    }

    /// What reads its rules.
    pub fn predicates(&self) -> Predicates {
        Predicates::new(self.sections.params.clone(), &self.sections.function_texts())
    }

    /// The inputs, in the order of the file.
    pub fn inputs(&self) -> &[InputPath] {
        &self.sections.inputs
    }

    /// How many iterations run at once.
    pub fn in_flight(&self) -> u64 {
        self.sections.in_flight
    }

    /// The most that one version of the state may take.
    pub fn max_state_bytes(&self) -> u64 {
        self.sections.max_state_bytes
    }

    /// The name of each carried table, with those of its key's columns.
    pub fn carried_keys(&self) -> impl Iterator<Item = (String, Vec<String>)> {
        let carried = self.sections.tables.iter().filter(|table| table.kind == file::Kind::Carried);
        carried.map(|table| (table.name.value.to_string(), table.key.iter().map(|it| it.value.to_string()).collect()))
    }

    /// The names of each carried table's columns, even if the workflow does not compile. They are `None` only if its `start`, or a
    /// query that this reads, cannot be parsed or has a name that cannot be bound.
    pub fn carried_columns(&self, facts: &[InputFacts]) -> Vec<Option<Vec<String>>> {
        let facts = Vec::from_iter(facts.iter().map(Some));
        query::with_stack_for(self.bytes, || compile::carried_columns(&self.sections, &facts))
    }

    /// What it makes, or every diagnostic.
    pub fn outline(&self, facts: &[InputFacts]) -> Result<Outline, Vec<Diagnostic>> {
        let facts = Vec::from_iter(facts.iter().map(Some));
        query::with_stack_for(self.bytes, || compile::outline(&self.sections, &facts))
    }

    /// If this state table's next version comes from a client: the sinks which that is shown.
    pub fn shown_to_client(&self, table: &str) -> Option<Vec<String>> {
        let table = self.sections.client_tables.iter().find(|it| *it.name.value == *table)?;
        Some(table.steps.iter().map(|step| step.value.to_string()).collect())
    }

    /// The names of its carried tables and its steps.
    pub fn steps(&self) -> Vec<String> {
        let tables =
            self.sections.tables.iter().filter(|table| matches!(table.kind, file::Kind::Carried | file::Kind::Step));
        tables.map(|table| table.name.value.to_string()).collect()
    }

    /// The sinks that are delivered, each with the line and column of its connection's name or its path. It must have compiled.
    pub fn destinations(&self) -> Vec<(Destination, usize, usize)> {
        let (names, mut delta_tables) = (|all: &[file::Text]| all.iter().map(|it| it.value.to_string()).collect(), 0);
        let mut iceberg_tables = 0;
        let named = self.sections.sinks.iter().filter_map(|section| {
            let blank = Destination { sink: section.name.value.to_string(), ..Destination::default() };
            if let Some(to) = &section.delta {
                delta_tables += 1;
                let table = to.path(&self.sections.params).expect("the path has been checked");
                let (connection, partition_by) = (delta_connection(delta_tables), names(&to.partition_by));
                return Some((Destination { connection, table, partition_by, ..blank }, to.path.line, to.path.column));
            }
            if let Some(to) = &section.iceberg {
                iceberg_tables += 1;
                let (connection, table) = (iceberg_connection(iceberg_tables), to.table.value.to_string());
                return Some((Destination { connection, table, ..blank }, to.table.line, to.table.column));
            }
            if let Some(to) = &section.kafka {
                let (connection, table) = (kafka_connection(&to.connection.value), to.topic.value.to_string());
                return Some((
                    Destination { connection, table, key: names(&to.key), ..blank },
                    to.connection.line,
                    to.connection.column,
                ));
            }
            let to = section.destination.as_ref()?;
            let [connection, table] = [&to.connection, &to.table].map(|it| it.value.to_string());
            Some((
                Destination { connection, table, key: names(&to.key), ..blank },
                to.connection.line,
                to.connection.column,
            ))
        });
        named.collect()
    }

    /// The graph, or every diagnostic, in the order of the file. `facts` has one entry for each of [`Self::inputs`].
    pub fn compile(&self, facts: &[InputFacts]) -> Result<Graph, Vec<Diagnostic>> {
        self.compile_reporting(&facts.iter().map(Some).collect::<Vec<_>>(), &|_| ())
    }

    /// The same, where an input with a `None` could not be read. There is then no graph, but its diagnostics are found.
    ///
    /// `report` is told of each query before work on it begins, so that a caller who has to stop that work knows what
    /// to blame. Last it is told of the largest query, which is the best guess if planning has to be stopped.
    pub fn compile_reporting(
        &self,
        facts: &[Option<&InputFacts>],
        report: &dyn Fn(&Location),
    ) -> Result<Graph, Vec<Diagnostic>> {
        assert_eq!(facts.len(), self.sections.inputs.len(), "there are facts for each input");
        query::with_stack_for(self.bytes, || compile::compile(&self.sections, facts, report))
    }
}
