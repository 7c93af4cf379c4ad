//! An entry of `inputs`: a path, or a mapping with a source and options.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};
use baton_protocol::delivery::is_valid_connection;
use baton_types::{ConnectedTable, CsvOptions, DeclaredColumn, InputSpec, Service};
use chrono::{
    NaiveDate,
    format::{Item, StrftimeItems},
};
use encoding_rs::{Encoding, UTF_8};

use super::{
    Definition, Kind, Sections, Text,
    sections::MAX_COUNTED_ITERATIONS,
    yaml::{Shape, Yaml},
};
use crate::InputPath;

pub(super) const CONNECTION_RULE: &str = "a connection's name is 1 to 24 lower-case letters, digits and underscores";
const MAX_TABLE_NAME_BYTES: usize = 256;
const MAX_SKIPPED_LINES: u64 = 1000;
/// Each field is compared with all of them.
const MAX_NULLS: usize = 100;
/// As many as a file may have columns.
const MAX_NAMES: usize = 10_000;

impl Sections {
    pub(super) fn read_input(&mut self, name: &Text, input: &Yaml) {
        let earlier_errors = self.diagnostics.len();
        let keys = [
            "path", "version", "columns", "optional", "csv", "iceberg", "postgres", "run", "table", "kafka", "rejects",
            "refresh",
        ];
        let [path, version, columns, optional, csv, iceberg, postgres, run, table, kafka, rejects, refresh] =
            match input.shape {
                Shape::Mapping(_) => self.fields(Some(input), "an input", keys),
                _ => keys.map(|key| (key == "path").then_some(input)),
            };
        let service = match (iceberg, postgres, run.or(table)) {
            (Some(it), ..) => self.read_connected_table(it, "`iceberg`").map(Service::Iceberg),
            (_, Some(it), _) => self.read_connected_table(it, "`postgres`").map(Service::Postgres),
            (.., Some(_)) => self.read_run_table(name, run, table),
            _ => kafka.and_then(|it| self.read_topic(it, rejects.is_some())),
        };
        if let Some(option) = version.or(csv).filter(|_| kafka.is_some()) {
            self.diagnostics.push(option.text.diagnostic("a topic has no `version` or `csv`", "remove it"));
        } else if let Some(rejects) = rejects.filter(|_| kafka.is_none()) {
            self.diagnostics.push(rejects.text.diagnostic("only an input with `kafka` has `rejects`", "remove it"));
        }
        if let Some(version) = version.filter(|_| postgres.is_some()) {
            self.diagnostics.push(version.text.diagnostic("a table in PostgreSQL has no versions", "remove `version`"));
        }
        let path = match Vec::from_iter([iceberg, postgres, run.or(table), kafka, path].into_iter().flatten())[..] {
            [_, second, ..] => {
                let hint = "keep one of `path`, `iceberg`, `postgres`, `kafka`, and `run` with `table`";
                self.diagnostics.push(second.text.diagnostic("an input has only one source", hint));
                None
            }
            [only] if path.is_none() => Some(only.text.clone()),
            _ => self.required(name, "path", path).and_then(|path| self.scalar(path, "a path")),
        };
        let own_types = columns.filter(|_| postgres.is_none()).or(csv);
        if let Some(option) = own_types.filter(|_| service.is_some() && kafka.is_none()) {
            let hint = "remove `columns` and `csv`, and use CAST in a step";
            self.diagnostics.push(option.text.diagnostic("this table has types of its own", hint));
        }
        if let Some(optional) = optional.filter(|_| service.is_some()) {
            self.diagnostics.push(optional.text.diagnostic("only an input with a `path` has `optional`", "remove it"));
        }
        let written = || path.as_ref().map_or("", |path| path.value.trim()).into();
        let spec = InputSpec {
            path: service.as_ref().map_or_else(written, Service::to_string),
            service,
            version: self.number(version, "version", 0..=i64::MAX as u64),
            columns: self.read_columns(columns),
            csv: self.read_csv(csv),
            optional: self.read_texts(optional, "optional", MAX_NAMES, "[discount]"),
            is_refreshed: refresh.is_some(),
            ..InputSpec::default()
        };
        if spec.topic().is_some() && spec.columns.is_empty() && self.diagnostics.len() == earlier_errors {
            let hint = "declare the fields of its records, as in `columns: {claim_id: BIGINT}`";
            self.diagnostics.push(name.diagnostic(format!("`{}` has no `columns`", name.value), hint));
        }
        // Files that are read without one of their options would only give misleading errors.
        let source = path.filter(|_| self.diagnostics.len() == earlier_errors);
        self.define_input(name, spec.clone(), source.clone());
        if let Some(refresh) = refresh {
            self.read_refresh(name, refresh);
        }
        if let Some(rejects) = rejects {
            self.define_rejects(rejects, name, spec, source);
        }
    }

    fn read_refresh(&mut self, name: &Text, refresh: &Yaml) {
        let period = self.number(Some(refresh), "refresh", 1..=MAX_COUNTED_ITERATIONS);
        let Some(input) = self.inputs.last_mut().filter(|input| *input.name == *name.value) else { return };
        if input.is_stream {
            self.diagnostics.push(refresh.text.diagnostic("a stream is new in every iteration", "remove `refresh`"));
        } else if input.spec.version.is_some() {
            self.diagnostics.push(refresh.text.diagnostic("a `version` never changes", "remove it, or `refresh`"));
        } else {
            input.refresh = period;
        }
    }

    pub(super) fn define_input(&mut self, name: &Text, spec: InputSpec, source: Option<Text>) {
        source.iter().filter(|_| spec.service.is_none()).for_each(|path| self.read_params_in(path));
        let is_stream = spec.path.contains("{iteration}") || spec.topic().is_some();
        let kind = match spec.is_model {
            true => Kind::Model,
            false if is_stream => Kind::Stream,
            false => Kind::FixedInput,
        };
        if let Some(Text { line, column, .. }) = source
            && self.tables.iter().all(|other| other.name.value != name.value)
        {
            let name = name.value.to_string();
            self.inputs.push(InputPath { name, spec, root: None, is_stream, refresh: None, line, column });
        }
        self.define(Definition::new(name, kind, source));
    }

    pub(super) fn read_connected_table(&mut self, value: &Yaml, what: &str) -> Option<ConnectedTable> {
        let [connection, table] = self.fields(Some(value), what, ["connection", "table"]);
        let (connection, table) =
            (self.required(&value.text, "connection", connection), self.required(&value.text, "table", table));
        let connection =
            self.option(connection, "connection", CONNECTION_RULE, |it| is_valid_connection(it).then(|| it.into()));
        let table = self.option(table, "table", "give a name such as core.policies", |name| {
            let is_plain =
                |part: &str| !part.is_empty() && part.chars().all(|it| it.is_alphanumeric() || "_-$ ".contains(it));
            (name.len() <= MAX_TABLE_NAME_BYTES && name.split('.').all(is_plain)).then(|| name.into())
        });
        Some(ConnectedTable { connection: connection?, table: table? })
    }

    fn read_run_table(&mut self, name: &Text, run: Option<&Yaml>, table: Option<&Yaml>) -> Option<Service> {
        let (id, table) = (self.required(name, "run", run), self.required(name, "table", table));
        let short = |text: &str| (1..=MAX_TABLE_NAME_BYTES).contains(&text.len()).then(|| text.into());
        let id = self.option(id, "run", "give the id of a run", short);
        let table = self.option(table, "table", "give a name such as state/thresholds or sinks/queue", short);
        Some(Service::Run { id: id?, table: table? })
    }

    fn read_columns(&mut self, columns: Option<&Yaml>) -> Vec<DeclaredColumn> {
        let hint = "give VARCHAR, BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DATE, TIME, TIMESTAMP, \
                    TIMESTAMPTZ, or \"DECIMAL(12, 2)\" in quotes and with at most 38 digits. STRICT may follow";
        let entries = self.entries(columns, "`columns`").into_iter().filter_map(|(name, written)| {
            let (data_type, is_strict) = self.option(Some(written), &name.value, hint, |written| {
                match written.trim().rsplit_once(' ').filter(|(_, last)| last.eq_ignore_ascii_case("STRICT")) {
                    Some((written, _)) => Some((column_type(written)?, true)),
                    None => Some((column_type(written)?, false)),
                }
            })?;
            Some(DeclaredColumn { name: name.value.to_string(), data_type, is_strict })
        });
        entries.collect()
    }

    fn read_csv(&mut self, csv: Option<&Yaml>) -> CsvOptions {
        let keys = ["delimiter", "decimal", "encoding", "date_format", "nulls", "skip", "skip_last", "names"];
        let [delimiter, decimal, encoding, date_format, nulls, skip, skip_last, names] =
            self.fields(csv, "`csv`", keys);
        let hint = r#"give one ASCII sign in double quotes, such as ";" or "\t""#;
        let delimiter = self.option(delimiter, "delimiter", hint, |text| match *text.as_bytes() {
            [b'\\', b't'] => Some(b'\t'),
            [sign] if !sign.is_ascii_alphanumeric() && !b"\"\r\n".contains(&sign) => Some(sign),
            _ => None,
        });
        let decimal = self.option(decimal, "decimal", r#"give "." or ",", in quotes"#, |text| match *text.as_bytes() {
            [mark @ (b'.' | b',')] => Some(mark),
            _ => None,
        });
        let hint = "give a name such as utf-8, windows-1252, iso-8859-2 or utf-16";
        let encoding =
            self.option(encoding, "encoding", hint, |label| Encoding::for_label_no_replacement(label.as_bytes()));
        let hint =
            r#"give the day, the month and the year in quotes, as in "%d.%m.%Y" or "%m/%d/%y", and no time zone"#;
        let (nulls, column_nulls) = self.read_nulls(nulls);
        CsvOptions {
            delimiter,
            decimal,
            encoding: encoding.filter(|&encoding| encoding != UTF_8).map(|encoding| encoding.name().into()),
            date_format: self.option(date_format, "date_format", hint, |it| is_date_format(it).then(|| it.into())),
            nulls,
            column_nulls,
            skip_last: self.number(skip_last, "skip_last", 0..=MAX_SKIPPED_LINES).unwrap_or(0),
            names: self.read_texts(names, "names", MAX_NAMES, "[id, paid]"),
            skip: self.number(skip, "skip", 0..=MAX_SKIPPED_LINES).unwrap_or(0),
        }
    }

    /// Those of every column, and those of single ones.
    fn read_nulls(&mut self, nulls: Option<&Yaml>) -> (Vec<String>, Vec<(String, Vec<String>)>) {
        let example = r##"["#N/A", "NULL"]"##;
        if !matches!(nulls, Some(Yaml { shape: Shape::Mapping(_), .. })) {
            return (self.read_texts(nulls, "nulls", MAX_NULLS, example), Vec::new());
        }
        let (mut of_all, mut of_columns) = (Vec::new(), Vec::new());
        for (column, texts) in self.entries(nulls, "`nulls`") {
            match (&*column.value, self.read_texts(Some(texts), "nulls", MAX_NULLS, example)) {
                ("*", texts) => of_all = texts,
                (column, texts) => of_columns.push((column.into(), texts)),
            }
        }
        (of_all, of_columns)
    }

    fn read_texts(&mut self, list: Option<&Yaml>, key: &str, most: usize, example: &str) -> Vec<String> {
        let texts = match list {
            Some(Yaml { shape: Shape::List(texts), .. }) if texts.len() <= most => texts,
            other => other.map_or(&[][..], std::slice::from_ref),
        };
        let hint = format!("give at most {most} texts, as in {example}");
        texts.iter().filter_map(|text| self.option(Some(text), key, &hint, |it| Some(it.trim().into()))).collect()
    }

    /// What `parse` makes of a scalar. If that is nothing, there is a diagnostic.
    pub(super) fn option<T>(
        &mut self,
        value: Option<&Yaml>,
        key: &str,
        hint: &str,
        parse: fn(&str) -> Option<T>,
    ) -> Option<T> {
        let Yaml { text, shape, .. } = value?;
        let parsed = matches!(shape, Shape::Scalar | Shape::Null).then(|| parse(&text.value)).flatten();
        if parsed.is_none() {
            let shown = if text.value.is_empty() { "this".into() } else { format!("`{}`", text.value) };
            self.diagnostics.push(text.diagnostic(format!("`{key}` cannot be {shown}"), hint));
        }
        parsed
    }
}

/// The types that a text in a file can be read as.
fn column_type(written: &str) -> Option<DataType> {
    let written = String::from_iter(written.split_whitespace()).to_ascii_uppercase();
    let (name, sizes) = match written.split_once('(') {
        Some((name, sizes)) => {
            (name, sizes.strip_suffix(')')?.split(',').map(|size| size.parse().ok()).collect::<Option<_>>()?)
        }
        None => (&*written, Vec::<u32>::new()),
    };
    let decimal = |digits: u32, scale: u32| {
        let is_valid = (1..=DECIMAL128_MAX_PRECISION.into()).contains(&digits) && scale <= digits;
        is_valid.then_some(DataType::Decimal128(digits as u8, scale as i8))
    };
    Some(match (name, &sizes[..]) {
        ("VARCHAR", [] | [_]) | ("TEXT" | "STRING", []) => DataType::Utf8,
        ("BOOLEAN" | "BOOL", []) => DataType::Boolean,
        ("TINYINT", []) => DataType::Int8,
        ("SMALLINT", []) => DataType::Int16,
        ("INTEGER" | "INT", []) => DataType::Int32,
        ("BIGINT", []) => DataType::Int64,
        ("REAL" | "FLOAT", []) => DataType::Float32,
        ("DOUBLE" | "DOUBLEPRECISION", []) => DataType::Float64,
        ("DECIMAL" | "NUMERIC", &[digits]) => decimal(digits, 0)?,
        ("DECIMAL" | "NUMERIC", &[digits, scale]) => decimal(digits, scale)?,
        ("DATE", []) => DataType::Date32,
        ("TIME", []) => DataType::Time64(TimeUnit::Microsecond),
        ("TIMESTAMP", [] | [6]) => DataType::Timestamp(TimeUnit::Microsecond, None),
        ("TIMESTAMP", [9]) => DataType::Timestamp(TimeUnit::Nanosecond, None),
        ("TIMESTAMPTZ" | "TIMESTAMPWITHTIMEZONE", []) => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        ("TIMESTAMPTZ", [9]) => DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into())),
        _ => return None,
    })
}

/// Whether a date that is written in this way can be read back.
fn is_date_format(format: &str) -> bool {
    let date = NaiveDate::from_ymd_opt(2024, 12, 28).expect("it is a date");
    let (items, mut written) = (Vec::from_iter(StrftimeItems::new(format)), String::new());
    !items.contains(&Item::Error)
        && date.and_time(Default::default()).format_with_items(items.iter()).write_to(&mut written).is_ok()
        && NaiveDate::parse_from_str(&written, format) == Ok(date)
}
