//! Why a column of an input cannot be read. That refuses a workflow which reads the column, and no other.

use std::hash::{Hash, Hasher};

use arrow::datatypes::{DataType, TimeUnit};
use baton_types::{CsvOptions, DeclaredColumn, stands_for};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::InputSpec;

/// One reason not to read a column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Objection {
    /// Of which kind it is.
    pub ground: Ground,
    /// What is wrong, with the file, and the cell and its line if there is one.
    pub message: String,
    pub(crate) remedy: Remedy,
    /// Whether those have values of rows.
    pub(crate) quotes_cells: bool,
}

/// Fingerprints depend neither on which cell it quotes, nor on whether it still does.
impl Hash for Objection {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.ground.hash(state);
    }
}

/// The kinds of objection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ground {
    /// The input will have other CSV files, and does not declare the column's type.
    Undeclared,
    /// A file lacks the column, and the input does not list it under `optional`.
    Missing,
    /// Its cells could be read in more than one way.
    Ambiguous,
    /// The files' values, types or names cannot be read as they are.
    Unreadable,
}

/// What an input is to be given so that a column can be read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Remedy {
    pub column: Option<DeclaredColumn>,
    pub is_optional: bool,
    pub decimal: Option<u8>,
    pub date_format: Option<String>,
    /// Of its column alone.
    pub nulls: Vec<String>,
    /// To take the place of a header, which is on this line.
    pub names: Option<(Vec<String>, u64)>,
    pub skip_last: Option<u64>,
    /// Whether the release before read the column as text, which `check --fix` must keep.
    pub was_text: bool,
    /// Another reading that the user may have meant, as a sentence.
    pub otherwise: Option<String>,
}

impl Objection {
    /// To a column that this `file` lacks.
    pub(crate) fn missing(file: &str, column: &str) -> Self {
        let otherwise = Some(format!("`{column}` is then NULL in such files"));
        let remedy = Remedy { is_optional: true, otherwise, ..Remedy::default() };
        Self { ground: Ground::Missing, message: format!("{file} lacks `{column}`"), remedy, quotes_cells: false }
    }

    pub(crate) fn unreadable(message: String, remedy: Remedy) -> Self {
        Self { ground: Ground::Unreadable, message, remedy, quotes_cells: false }
    }

    /// With the remedy that keeps the answer of the release before, if that read the `column` as text.
    pub fn keeping_text(&self, column: &str) -> Option<Self> {
        self.remedy.was_text.then(|| Self { remedy: Remedy::declaring(column, DataType::Utf8), ..self.clone() })
    }

    /// With the remedy that keeps that release's answer in any case. There a later batch's `01234` was no number.
    pub fn keeping_answer(&self, column: &str) -> Self {
        self.keeping_text(column).unwrap_or_else(|| {
            let mut strict = self.clone();
            strict.remedy.column.iter_mut().for_each(|column| column.is_strict = true);
            strict
        })
    }

    /// Leaves no value of a row in it, as it is to be stored. Only a fork that reads the `column` meets it then.
    pub(crate) fn forget_cells(&mut self, column: &str) {
        if std::mem::take(&mut self.quotes_cells) {
            self.message = format!("`{column}` has cells that are ambiguous, or do not fit its type");
            let otherwise =
                Some("With `--refresh` for this input, a fork is told the cell and the lines to paste".into());
            self.remedy = Remedy { otherwise, ..Remedy::default() };
        }
    }
}

impl Remedy {
    pub fn declaring(name: &str, data_type: DataType) -> Self {
        Self { column: Some(DeclaredColumn::new(name, data_type)), ..Self::default() }
    }

    fn apply(&self, name: &str, spec: &mut InputSpec) {
        let (csv, mut column) = (&mut spec.csv, self.column.clone());
        if differ(&self.decimal, &csv.decimal) || differ(&self.date_format, &csv.date_format) {
            // An input has only one of each, which another column needs.
            column.iter_mut().for_each(|column| column.data_type = DataType::Utf8);
        } else {
            csv.decimal = csv.decimal.or(self.decimal);
            csv.date_format = csv.date_format.take().or(self.date_format.clone());
            match csv.column_nulls.iter_mut().find(|(own, _)| stands_for(own, name)) {
                Some((_, texts)) => texts.extend(self.nulls.clone()),
                None if self.nulls.is_empty() => {}
                None => csv.column_nulls.push((name.into(), self.nulls.clone())),
            }
        }
        csv.skip_last = self.skip_last.unwrap_or(csv.skip_last);
        if let Some((names, line)) = &self.names {
            (csv.names, csv.skip) = (names.clone(), *line);
        }
        if let Some(column) = column {
            match spec.columns.iter_mut().find(|it| it.names(&column.name)) {
                Some(declared) => declared.data_type = column.data_type,
                None => spec.columns.push(column),
            }
        }
    }
}

fn differ<T: PartialEq>(one: &Option<T>, other: &Option<T>) -> bool {
    one.is_some() && other.is_some() && one != other
}

/// The keys of an input that must change to meet these objections to its columns, each with its whole new value in YAML.
pub fn mended_keys(spec: &InputSpec, objections: &[(&str, &Objection)]) -> Vec<(&'static str, String)> {
    let mut mended = spec.clone();
    for (column, Objection { remedy, .. }) in objections {
        remedy.apply(column, &mut mended);
        mended.optional.extend(remedy.is_optional.then(|| column.to_string()));
    }
    let keys = [
        (mended.columns != spec.columns).then(|| ("columns", format!("{{{}}}", listed(&mended.columns, declaration)))),
        (mended.optional != spec.optional).then(|| ("optional", names(&mended.optional))),
        (mended.csv != spec.csv).then(|| ("csv", written(&mended.csv))),
    ];
    keys.into_iter().flatten().collect()
}

fn declaration(DeclaredColumn { name, data_type, is_strict }: &DeclaredColumn) -> String {
    let mut written = type_name(data_type);
    if *is_strict && *data_type != DataType::Utf8 {
        written.insert_str(written.trim_end_matches('"').len(), " STRICT");
    }
    format!("{}: {written}", scalar(name))
}

/// The same as a sentence, with the lines to paste.
pub fn advice(spec: &InputSpec, objections: &[(&str, &Objection)]) -> String {
    let lines = Vec::from_iter(mended_keys(spec, objections).iter().map(|(key, value)| format!("`{key}: {value}`")));
    let first = match lines.is_empty() {
        true => "mend the files, or leave the column unread".into(),
        false => format!("beside the input's `path`, write {}", lines.join(" and ")),
    };
    let otherwise = |(column, Objection { remedy, .. }): &(&str, &Objection)| match &remedy.date_format {
        Some(own) if differ(&remedy.date_format, &spec.csv.date_format) => {
            Some(format!("`{column}` would fit `date_format: {own:?}`, in place of the input's"))
        }
        _ => remedy.otherwise.clone(),
    };
    let others = objections.iter().filter_map(otherwise).take(3);
    let nulls = objections.iter().map(|(_, it)| &it.remedy.nulls).find(|nulls| !nulls.is_empty());
    let reach = nulls.map(|it| format!("`nulls: {}` would hold for every column, also for those with text", texts(it)));
    let is_strict = |column: &str| spec.declaration(column).is_some_and(|it| it.is_strict);
    let strict = objections.iter().find(|(column, it)| it.ground == Ground::Unreadable && is_strict(column));
    let strict =
        strict.map(|(column, _)| format!("Without STRICT, `{column}` takes more spellings, such as `007` for 7"));
    let is_number = |it: &Objection| it.remedy.column.as_ref().is_some_and(|it| it.data_type.is_numeric());
    let is_guessed = objections.iter().any(|(_, it)| it.ground == Ground::Undeclared && is_number(it));
    let strict = strict.or(is_guessed.then(|| "A number then also takes `007`, unless STRICT follows its type".into()));
    Vec::from_iter([first].into_iter().chain(reach).chain(strict).chain(others)).join(". ")
}

/// An input's `csv`, in YAML.
pub(crate) fn written(csv: &CsvOptions) -> String {
    let CsvOptions { delimiter, decimal, encoding, date_format, nulls, column_nulls, skip, skip_last, names: header } =
        csv;
    let sign = |sign: &u8| json!(char::from(*sign)).to_string();
    let of_all = (!nulls.is_empty()).then(|| texts(nulls));
    let nulls = if column_nulls.is_empty() {
        of_all
    } else {
        let own = column_nulls.iter().map(|(column, own)| format!("{}: {}", scalar(column), texts(own)));
        let entries = Vec::from_iter(of_all.map(|all| format!("\"*\": {all}")).into_iter().chain(own));
        Some(format!("{{{}}}", entries.join(", ")))
    };
    let options = [
        ("delimiter", delimiter.as_ref().map(sign)),
        ("decimal", decimal.as_ref().map(sign)),
        ("encoding", encoding.clone()),
        ("date_format", date_format.as_ref().map(|format| json!(format).to_string())),
        ("nulls", nulls),
        ("skip", (*skip > 0).then(|| skip.to_string())),
        ("skip_last", (*skip_last > 0).then(|| skip_last.to_string())),
        ("names", (!header.is_empty()).then(|| names(header))),
    ];
    let given = Vec::from_iter(options.into_iter().filter_map(|(key, value)| Some(format!("{key}: {}", value?))));
    format!("{{{}}}", given.join(", "))
}

/// A name in YAML.
pub(crate) fn scalar(name: &str) -> String {
    let is_word = name.starts_with(|it: char| it.is_ascii_alphabetic())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
        && !["null", "true", "false", "yes", "no", "on", "off"].contains(&&*name.to_ascii_lowercase());
    if is_word { name.into() } else { json!(name).to_string() }
}

fn names(names: &[String]) -> String {
    format!("[{}]", listed(names, |name| scalar(name)))
}

fn texts(texts: &[String]) -> String {
    format!("[{}]", listed(texts, |text| json!(text).to_string()))
}

fn listed<T>(items: &[T], write: impl Fn(&T) -> String) -> String {
    Vec::from_iter(items.iter().map(write)).join(", ")
}

/// As `columns` takes it. Any type that cannot be declared can be read as text.
pub(crate) fn type_name(data_type: &DataType) -> String {
    use DataType::*;
    String::from(match data_type {
        Boolean => "BOOLEAN",
        Int8 => "TINYINT",
        Int16 => "SMALLINT",
        Int32 => "INTEGER",
        Int64 => "BIGINT",
        Float32 => "REAL",
        Float64 => "DOUBLE",
        Decimal128(digits, scale) => return format!("\"DECIMAL({digits}, {scale})\""),
        Date32 => "DATE",
        Time64(_) => "TIME",
        Timestamp(TimeUnit::Nanosecond, None) => "TIMESTAMP(9)",
        Timestamp(TimeUnit::Nanosecond, Some(_)) => "TIMESTAMPTZ(9)",
        Timestamp(_, None) => "TIMESTAMP",
        Timestamp(_, Some(_)) => "TIMESTAMPTZ",
        _ => "VARCHAR",
    })
}
