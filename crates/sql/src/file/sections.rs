//! The sections of a workflow file. Reading goes on after an error, to find the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use arrow::datatypes::SchemaRef;
use baton_plan::Graph;
use baton_protocol::{ENDLESS, params::Params, text::Name, view::Diagnostic};

use super::{
    Text,
    assembled::Inclusion,
    client::ClientTable,
    delta::DeltaSection,
    destination::DestinationSection,
    iceberg_sink::IcebergSection,
    topic_sink::TopicSection,
    yaml::{self, Shape, Yaml},
};
use crate::{InputPath, query::FunctionText, sql_error::suggest};

/// Of a workflow, with the queries of its files.
pub const MAX_FILE_BYTES: usize = 4 << 20;
const MAX_TABLES: usize = 2000;
pub(super) const MAX_COUNTED_ITERATIONS: u64 = 1_000_000_000;
const _: () = assert!(ENDLESS == Graph::MAX_ITERATIONS);
const MAX_IN_FLIGHT: u64 = 1024;
const DEFAULT_STATE_BYTES: u64 = 16 << 20;
const MAX_STATE_BYTES: u64 = 1 << 30;

/// What the file says. Where it has a diagnostic, something harmless stands in.
#[derive(Clone, Debug, Default)]
pub struct Sections {
    pub name: String,
    /// With their defaults, until a run's values take their place.
    pub params: Params,
    /// Those that some path names.
    pub params_in_paths: Vec<String>,
    /// Each with the place of its expression.
    pub functions: Vec<(FunctionText, Text)>,
    pub(super) inclusions: Vec<Inclusion>,
    pub iterations: u64,
    pub in_flight: u64,
    pub max_state_bytes: u64,
    pub retained_versions: Option<u64>,
    pub until: Option<Text>,
    /// See [`crate::Workflow::with_kept_types`]. The file does not say so.
    pub kept_types: BTreeMap<String, SchemaRef>,
    /// See [`crate::Workflow::with_kept_zones`].
    pub keeps_zones: bool,
    /// Everything that SQL can name, each kind in the order of the file.
    pub tables: Vec<Definition>,
    /// The inputs among those that have a `source`.
    pub inputs: Vec<InputPath>,
    /// For each model, by its name.
    pub choices: BTreeMap<String, baton_models::Choices>,
    /// Those that are sent, and not under `models`.
    pub unlisted_models: Vec<Text>,
    pub sinks: Vec<SinkSection>,
    pub client_tables: Vec<ClientTable>,
    /// The query whose rows take the place of the sinks.
    pub question: Option<Text>,
    /// The names of the steps that must give no row.
    pub checks: Vec<Text>,
    pub diagnostics: Vec<Diagnostic>,
}

/// An input, state table, carried table or step.
#[derive(Clone, Debug)]
pub struct Definition {
    pub name: Text,
    pub kind: Kind,
    /// An input's path, a step's query, or a `start`. `None` after an error.
    pub source: Option<Text>,
    /// A `next` or an `update`.
    pub feedback: Option<Text>,
    pub delete: Option<Text>,
    pub key: Vec<Text>,
    /// Whether it is asked of a run, as for a preview, and is no table of the file.
    pub is_question: bool,
}

impl Definition {
    pub(super) fn new(name: &Text, kind: Kind, source: Option<Text>) -> Self {
        Self { name: name.clone(), kind, source, feedback: None, delete: None, key: vec![], is_question: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    FixedInput,
    Stream,
    Model,
    State,
    Carried,
    Step,
}

impl Kind {
    pub fn is_input(self) -> bool {
        matches!(self, Self::FixedInput | Self::Stream | Self::Model)
    }

    pub fn noun(self) -> &'static str {
        match self {
            Self::FixedInput => "input",
            Self::Stream => "stream",
            Self::Model => "model",
            Self::State => "state table",
            Self::Carried => "carried table",
            Self::Step => "step",
        }
    }
}

#[derive(Clone, Debug)]
pub struct SinkSection {
    pub name: Text,
    pub from: Text,
    pub order_by: Vec<Text>,
    pub destination: Option<DestinationSection>,
    pub delta: Option<DeltaSection>,
    pub iceberg: Option<IcebergSection>,
    pub kafka: Option<TopicSection>,
}

impl SinkSection {
    /// One with the name of its table.
    pub(super) fn plain(table: Text) -> Self {
        Self {
            name: table.clone(),
            from: table,
            order_by: Vec::new(),
            destination: None,
            delta: None,
            iceberg: None,
            kafka: None,
        }
    }

    pub fn is_delivered(&self) -> bool {
        self.destination.is_some() || self.is_in_lake() || self.kafka.is_some()
    }

    pub fn is_in_lake(&self) -> bool {
        self.delta.is_some() || self.iceberg.is_some()
    }
}

impl Sections {
    pub fn read(source: &str, sent_models: &BTreeSet<String>) -> Result<Self, Diagnostic> {
        if source.len() > MAX_FILE_BYTES {
            let (cause, hint) =
                ("the file is larger than 4 MiB".into(), "put large tables of values in an input".into());
            return Err(Diagnostic { line: 1, column: 1, cause, hint, mend: None });
        }
        let root = yaml::parse(source.trim_start_matches('\u{feff}'))?;
        if !matches!(root.shape, Shape::Mapping(_)) {
            return Err(root.text.diagnostic("this is not a workflow", "start from one of the workflows in examples/"));
        }
        let mut sections = Self { name: "workflow".into(), ..Self::default() };
        let keys = [
            "name",
            "params",
            "functions",
            "inputs",
            "models",
            "loop",
            "retain",
            "state",
            "carry",
            "steps",
            "sinks",
            "checks",
        ];
        let [name, params, functions, inputs, models, settings, retain, state, carry, steps, sinks, checks] =
            sections.fields(Some(&root), "a workflow", keys);
        if let Some(name) = name.and_then(|name| sections.scalar(name, "the workflow's name")) {
            sections.name = Name::from(&*name.value).to_string();
        }
        sections.read_loop(settings);
        sections.retained_versions = retain.and_then(|retain| sections.read_retain(retain));
        sections.each(params, "`params`", Self::read_param);
        sections.each(functions, "`functions`", Self::read_function);
        sections.each(inputs, "`inputs`", Self::read_input);
        sections.read_models(models, sent_models);
        sections.each(state, "`state`", Self::read_state);
        sections.each(carry, "`carry`", Self::read_carried);
        sections.each(steps, "`steps`", Self::read_step);
        sections.each(checks, "`checks`", |sections, name, query| {
            sections.read_step(name, query);
            sections.checks.push(name.clone());
        });
        sections.each(sinks, "`sinks`", Self::read_sink);
        sections.add_sinks_for_client();
        Ok(sections)
    }

    fn read_loop(&mut self, settings: Option<&Yaml>) {
        let keys = ["iterations", "in_flight", "until", "max_state_bytes"];
        let [iterations, in_flight, until, state_bytes] = self.fields(settings, "`loop`", keys);
        if let Some(Yaml { text: place, .. }) = settings.filter(|_| iterations.is_none()) {
            self.diagnostics.push(
                place.diagnostic(
                    "`loop.iterations` is missing",
                    "add `loop: {iterations: 10}`, or however many may run",
                ),
            );
        }
        self.iterations = match iterations.map(|it| (&it.text, it.text.value.parse())) {
            Some((text, _)) if &*text.value == "endless" => ENDLESS,
            Some((_, Ok(number @ 1..=MAX_COUNTED_ITERATIONS))) => number,
            Some((text, _)) => {
                let hint = format!("give a whole number from 1 to {MAX_COUNTED_ITERATIONS}, or `endless`");
                self.diagnostics.push(text.diagnostic(format!("`iterations` cannot be `{}`", text.value), hint));
                1
            }
            None => 1,
        };
        self.in_flight = self.number(in_flight, "in_flight", 1..=MAX_IN_FLIGHT).unwrap_or(1);
        self.max_state_bytes =
            self.number(state_bytes, "max_state_bytes", 1..=MAX_STATE_BYTES).unwrap_or(DEFAULT_STATE_BYTES);
        self.until = until.and_then(|until| self.query(until));
    }

    fn read_retain(&mut self, retain: &Yaml) -> Option<u64> {
        let [versions] = self.fields(Some(retain), "`retain`", ["versions"]);
        let versions = self.required(&Text { value: "retain".into(), ..retain.text.clone() }, "versions", versions);
        self.number(versions, "versions", 1..=MAX_COUNTED_ITERATIONS)
    }

    fn read_state(&mut self, name: &Text, table: &Yaml) {
        let [start, next] = self.fields(Some(table), "a state table", ["start", "next"]);
        let source = self.required(name, "start", start).and_then(|start| self.query(start));
        let feedback = next.and_then(|next| self.read_next(name, next));
        self.define(Definition { feedback, ..Definition::new(name, Kind::State, source) });
    }

    fn read_carried(&mut self, name: &Text, table: &Yaml) {
        let [key, start, update, delete] =
            self.fields(Some(table), "a carried table", ["key", "start", "update", "delete"]);
        let key = key.filter(|key| !matches!(&key.shape, Shape::List(columns) if columns.is_empty()));
        let key = self.required(name, "key", key).map(|key| self.column_names(key)).unwrap_or_default();
        let source = self.required(name, "start", start).and_then(|start| self.query(start));
        let feedback = update.and_then(|update| self.query(update));
        let delete = delete.and_then(|delete| self.query(delete));
        self.define(Definition { feedback, delete, key, ..Definition::new(name, Kind::Carried, source) });
    }

    fn read_step(&mut self, name: &Text, query: &Yaml) {
        let source = self.query(query);
        self.define(Definition::new(name, Kind::Step, source));
    }

    fn read_sink(&mut self, name: &Text, sink: &Yaml) {
        let [from, order_by, postgres, delta, iceberg, kafka] =
            self.fields(Some(sink), "a sink", ["from", "order_by", "postgres", "delta", "iceberg", "kafka"]);
        if let Some(second) = [postgres, delta, iceberg, kafka].into_iter().flatten().nth(1) {
            self.diagnostics
                .push(second.text.diagnostic("a sink has one destination", "add a sink with the same `from`"));
        }
        let delta = delta.and_then(|delta| self.read_delta(delta));
        let iceberg = iceberg.and_then(|iceberg| self.read_iceberg_sink(iceberg));
        let kafka = kafka.and_then(|kafka| self.read_topic_sink(kafka));
        let destination = postgres.and_then(|postgres| self.read_destination(name, postgres));
        let order_by = order_by.map(|columns| self.column_names(columns)).unwrap_or_default();
        if let Some(from) = self.required(name, "from", from).and_then(|from| self.scalar(from, "a table's name")) {
            self.sinks.push(SinkSection { name: name.clone(), from, order_by, destination, delta, iceberg, kafka });
        }
    }

    fn read_delta(&mut self, delta: &Yaml) -> Option<DeltaSection> {
        let [path, partition_by] = self.fields(Some(delta), "`delta`", ["path", "partition_by"]);
        let owner = Text { value: "delta".into(), ..delta.text.clone() };
        let path = self.required(&owner, "path", path).and_then(|it| self.scalar(it, "a path"))?;
        self.read_params_in(&path);
        Some(DeltaSection { path, partition_by: partition_by.map(|it| self.column_names(it)).unwrap_or_default() })
    }

    fn read_destination(&mut self, sink: &Text, postgres: &Yaml) -> Option<DestinationSection> {
        let [connection, table, key] = self.fields(Some(postgres), "`postgres`", ["connection", "table", "key"]);
        let owner = Text { value: "postgres".into(), ..postgres.text.clone() };
        let connection = self.required(&owner, "connection", connection).and_then(|it| self.scalar(it, "a name"))?;
        let table = table.map_or(Some(sink.clone()), |table| self.scalar(table, "a table's name"))?;
        if let Some(key) = key.filter(|key| matches!(&key.shape, Shape::List(columns) if columns.is_empty())) {
            self.diagnostics.push(key.text.diagnostic("`key` has no column", "name some, or remove it to append rows"));
        }
        let key = key.map(|key| self.column_names(key)).unwrap_or_default();
        let destination = DestinationSection { connection, table, key };
        let diagnostics = destination.diagnostics(&self.sinks);
        let is_sound = diagnostics.is_empty();
        self.diagnostics.extend(diagnostics);
        is_sound.then_some(destination)
    }

    pub(super) fn define(&mut self, table: Definition) {
        match self.tables.iter().find(|other| other.name.value == table.name.value) {
            Some(other) => {
                let (first, second) =
                    if other.name.line <= table.name.line { (other, &table) } else { (&table, other) };
                let (name, noun, line) = (&first.name.value, first.kind.noun(), first.name.line);
                let cause = format!("`{name}` is already the name of the {noun} on line {line}");
                self.diagnostics
                    .push(second.name.diagnostic(cause, "inputs, state, carried tables and steps need distinct names"));
            }
            None => self.tables.push(table),
        }
    }

    /// Reads each entry of a section whose keys are names.
    pub(super) fn each(&mut self, section: Option<&Yaml>, what: &str, read: impl Fn(&mut Self, &Text, &Yaml)) {
        for (name, value) in self.entries(section, what) {
            let name = self.table_name(name);
            read(self, &name, value);
        }
    }

    pub(super) fn table_name(&mut self, name: &Text) -> Text {
        let is_allowed = |it: char| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '_' || it == '-';
        if name.value.is_empty() || name.value.len() > 128 || !name.value.chars().all(is_allowed) {
            let hint = "a name is lower case letters, digits and underscores, at most 128 of them";
            self.diagnostics.push(name.diagnostic(format!("`{}` is not a valid name", name.value), hint));
        }
        // Readers of a name in capitals get no second complaint.
        Text { value: name.value.to_ascii_lowercase().into(), ..name.clone() }
    }

    pub(super) fn entries<'a>(&mut self, mapping: Option<&'a Yaml>, what: &str) -> Vec<(&'a Text, &'a Yaml)> {
        let items = match mapping {
            None | Some(Yaml { shape: Shape::Null, .. }) => return vec![],
            Some(Yaml { shape: Shape::Mapping(items), .. }) if items.len() <= 2 * MAX_TABLES => items,
            Some(other) => {
                let cause = format!("{what} must be a mapping, of at most {MAX_TABLES} entries");
                self.diagnostics.push(other.text.diagnostic(cause, "write `key: value` on each line, indented"));
                return vec![];
            }
        };
        let mut entries: Vec<(&Text, &Yaml)> = vec![];
        for [key, value] in items.as_chunks().0 {
            match entries.iter().find(|(earlier, _)| earlier.value == key.text.value) {
                Some((earlier, _)) => {
                    let cause = format!("`{}` is already given on line {}", earlier.value, earlier.line);
                    self.diagnostics.push(key.text.diagnostic(cause, "remove or rename one of the two"));
                }
                None => entries.push((&key.text, value)),
            }
        }
        entries
    }

    /// The value of each of `keys`. Any other key is an error.
    pub(super) fn fields<'a, const N: usize>(
        &mut self,
        mapping: Option<&'a Yaml>,
        what: &str,
        keys: [&str; N],
    ) -> [Option<&'a Yaml>; N] {
        let mut values = [None; N];
        for (key, value) in self.entries(mapping, what) {
            let mut position = keys.iter().position(|known| **known == *key.value);
            if position.is_none() {
                let is_torn =
                    matches!(value.shape, Shape::Null) && !key.value.chars().all(|it| it.is_alphabetic() || it == '_');
                let hint = match is_torn {
                    true => {
                        "between braces, YAML ends a value at its first comma; put the whole value in quotes".into()
                    }
                    false => suggest(&key.value, "keys", keys),
                };
                // Reading on as if the hint had been taken spares a row of complaints about what then seems missing.
                let meant = crate::sql_error::closest(&key.value, &keys).filter(|_| !is_torn);
                position = keys.iter().position(|known| Some(*known) == meant).filter(|at| values[*at].is_none());
                self.diagnostics.push(key.diagnostic(format!("unknown key `{}` in {what}", key.value), hint));
            }
            if let Some(position) = position.filter(|_| !matches!(value.shape, Shape::Null)) {
                values[position] = Some(value);
            }
        }
        values
    }

    pub(super) fn required<'a>(&mut self, owner: &Text, key: &str, value: Option<&'a Yaml>) -> Option<&'a Yaml> {
        if value.is_none() {
            self.diagnostics
                .push(owner.diagnostic(format!("`{}` has no `{key}`", owner.value), format!("add `{key}: ...` to it")));
        }
        value
    }

    pub(super) fn scalar(&mut self, value: &Yaml, what: &str) -> Option<Text> {
        if matches!(value.shape, Shape::Scalar) && !value.text.value.trim().is_empty() {
            return Some(value.text.clone());
        }
        let hint = "write it as plain text, in quotes if it starts with `{` or `[`";
        self.diagnostics.push(value.text.diagnostic(format!("expected {what} here"), hint));
        None
    }

    pub(super) fn column_names(&mut self, columns: &Yaml) -> Vec<Text> {
        let columns = match &columns.shape {
            Shape::List(columns) => columns,
            _ => std::slice::from_ref(columns),
        };
        columns.iter().filter_map(|column| self.scalar(column, "a column's name")).collect()
    }

    pub(super) fn number(&mut self, value: Option<&Yaml>, key: &str, range: RangeInclusive<u64>) -> Option<u64> {
        let text = &value?.text;
        let number = text.value.parse().ok().filter(|number| range.contains(number));
        if number.is_none() {
            let hint = format!("give a whole number from {} to {}", range.start(), range.end());
            self.diagnostics.push(text.diagnostic(format!("`{key}` cannot be `{}`", text.value), hint));
        }
        number
    }
}
