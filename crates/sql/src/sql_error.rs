//! What is wrong with a piece of SQL, before it is known where in the file that SQL stands.

use std::sync::LazyLock;

pub(crate) use baton_scalars::EXPECTS;
use datafusion_common::{DataFusionError, Diagnostic, SchemaError};
use datafusion_sql::sqlparser::tokenizer::Span;
use regex::Regex;

use crate::{types::with_type_names, unique::as_written};

/// An error in one query or predicate.
#[derive(Clone, Debug)]
pub struct SqlError {
    pub place: Place,
    pub cause: String,
    pub hint: String,
}

/// Where in the SQL a [`SqlError`] is.
#[derive(Clone, Debug, PartialEq)]
pub enum Place {
    /// Nowhere in particular.
    Start,
    /// At this line and column of the SQL, both from 1.
    At(usize, usize),
    /// Where this word first appears. DataFusion's plans keep few positions.
    Near(String),
    /// At its last character.
    End,
}

impl SqlError {
    pub fn new(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self { place: Place::Start, cause: as_written(&cause.into()).into(), hint: as_written(&hint.into()).into() }
    }

    pub fn at(self, span: Span) -> Self {
        match span.start.line {
            0 => self,
            line => Self { place: Place::At(line as usize, span.start.column as usize), ..self },
        }
    }

    pub fn near(self, word: &str) -> Self {
        Self { place: Place::Near(as_written(word).into()), ..self }
    }

    pub fn unsupported(what: &str) -> Self {
        Self::new(format!("{what} is not supported"), "say it another way; docs/sql.md lists the SQL that runs")
    }

    pub fn unrepeatable(function: &str) -> Self {
        let hint = match function {
            "random" | "rand" => {
                "draw from a row's key and a seed, as in `random_uniform(id, 42)` or `random_uniform(id, $iteration)`"
            }
            _ => "a run's output may depend only on its input: use a constant, a column or `$iteration`",
        };
        Self::new(format!("`{function}` could give another value in another run"), hint)
    }

    pub fn unknown_aggregate(function: &str) -> Self {
        let hint = crate::dialects::instead_of(function).unwrap_or("docs/functions.md lists the aggregates".into());
        Self::new(format!("the aggregate `{function}` is not supported"), hint)
    }

    pub fn unordered_limit() -> Self {
        Self::new(
            "LIMIT or OFFSET without ORDER BY could give other rows in another run",
            "add an ORDER BY to this query",
        )
    }

    pub fn too_large() -> Self {
        Self::new("the SQL is too long or too deeply nested", "split it into several steps")
    }

    pub fn ambiguous_column(name: &str) -> Self {
        let hint = format!("put its table's name before it, as in `t.{name}`, or rename one with AS");
        Self::new(format!("`{name}` could mean more than one column"), hint)
    }

    pub fn repeated_column(name: &str) -> Self {
        let hint = "give each table, and each column that is selected, a name of its own with AS";
        Self::new(format!("two columns are called `{name}`"), hint)
    }

    /// `known` are the columns that could have been meant.
    pub fn unknown_column<'a>(written: &str, name: &str, known: impl Iterator<Item = &'a str> + Clone) -> Self {
        let hint = match known.clone().find(|column| column.eq_ignore_ascii_case(name)) {
            Some(column) if column != name => format!("did you mean \"{column}\"? Capitals need double quotes"),
            Some(column) => format!("there is a column `{column}`; check the table's name or alias before it"),
            None => suggest(name, "columns", known),
        };
        Self::new(format!("there is no column `{written}`"), hint)
    }
}

/// A hint for the unknown name `wrong`: the nearest of the `known` ones, or else a list of these `things`.
pub fn suggest<'a>(wrong: &str, things: &str, known: impl IntoIterator<Item = &'a str>) -> String {
    const LISTED: usize = 20;
    let mut names: Vec<&str> = vec![];
    known.into_iter().for_each(|name| names.extend((!names.contains(&name)).then_some(name)));
    match closest(wrong, &names) {
        Some(name) => format!("did you mean `{name}`?"),
        None if names.is_empty() => format!("there are no {things} here"),
        None if names.len() > LISTED => format!("the {things} are {}, and more", names[..LISTED].join(", ")),
        None => format!("the {things} are {}", names.join(", ")),
    }
}

/// The one of these `names` that `wrong` may be a misspelling or the beginning of.
pub(crate) fn closest<'a>(wrong: &str, names: &[&'a str]) -> Option<&'a str> {
    let wrong = wrong.to_lowercase();
    let distances = names.iter().map(|name| (strsim::osa_distance(&wrong, &name.to_lowercase()), name));
    let close = distances.min().filter(|(distance, _)| *distance <= wrong.len().div_ceil(3)).map(|(_, name)| name);
    close.or_else(|| names.iter().find(|name| wrong.len() >= 4 && name.starts_with(&wrong))).copied()
}

/// The function that `wrong` is one slip away from. A name that is further is more often another engine's function.
pub(crate) fn misspelt_function<'a>(wrong: &str, names: &[&'a str]) -> Option<&'a str> {
    let letters = |name: &str| Vec::from_iter(name.bytes().filter(|it| *it != b'_'));
    let is_slip = |name: &&str| {
        let is_alike = strsim::osa_distance(wrong, name) == 1 && wrong.len().max(name.len()) > 3;
        // As in `epoch_ms` and `epoch_ns`.
        let is_other_word = |(a, b): (&str, &str)| a.len() <= 3 && strsim::hamming(a, b) == Ok(1);
        let is_alike = is_alike && !wrong.split('_').zip(name.split('_')).any(is_other_word);
        let has_digit = |name: &str| name.contains(|it: char| it.is_ascii_digit());
        letters(wrong) == letters(name)
            || is_alike && wrong.get(..1) == name.get(..1) && !has_digit(wrong) && !has_digit(name)
    };
    names.iter().copied().filter(is_slip).min_by_key(|name| (name.len().abs_diff(wrong.len()), *name))
}

/// An error that keeps its hint on the way through DataFusion.
pub fn refusal(cause: &str, hint: &str) -> DataFusionError {
    DataFusionError::Plan(cause.into()).with_diagnostic(Diagnostic::new_error(cause, None).with_help(hint, None))
}

impl From<baton_plan::TooLarge> for SqlError {
    fn from(error: baton_plan::TooLarge) -> Self {
        Self::new(error.to_string(), "nest it less deeply, or split it into several columns or steps")
    }
}

impl From<DataFusionError> for SqlError {
    fn from(error: DataFusionError) -> Self {
        Self::from(&error)
    }
}

impl From<&DataFusionError> for SqlError {
    fn from(error: &DataFusionError) -> Self {
        let mut sql_error = match error.find_root() {
            DataFusionError::SchemaError(error, _) => from_schema_error(error),
            DataFusionError::NotImplemented(what) if what.starts_with("Unsupported interval argument") => Self::new(
                "an INTERVAL must be a constant",
                "put the number in parentheses, as in `date + INTERVAL (days) DAY`",
            )
            .near("interval"),
            DataFusionError::NotImplemented(what) if what.starts_with("Operator DIV ") => {
                Self::new("there is no operator DIV", "write `//`")
            }
            DataFusionError::NotImplemented(what) => {
                let what =
                    what.replace("Unsupported ast node in sqltorel: ", "").replace("Unsupported SQL type", "the type");
                Self {
                    cause: format!("this is not supported: {}", shorten(what.trim_start_matches("Unsupported "))),
                    ..Self::unsupported("")
                }
            }
            other => from_message(&other.message()),
        };
        if let Some(diagnostic) = error.diagnostic() {
            if let Some(span) = diagnostic.span.or_else(|| diagnostic.notes.iter().find_map(|note| note.span)) {
                sql_error.place = Place::At(span.start.line as usize, span.start.column as usize);
            }
            if let Some(help) = diagnostic.helps.first() {
                sql_error.hint = as_written(&help.message).into();
            }
        }
        sql_error
    }
}

fn from_schema_error(error: &SchemaError) -> SqlError {
    match error {
        SchemaError::FieldNotFound { field, valid_fields } => {
            let known = valid_fields.iter().map(|column| column.name.as_str());
            SqlError::unknown_column(&field.flat_name(), &field.name, known).near(&field.name)
        }
        SchemaError::AmbiguousReference { field } => SqlError::ambiguous_column(&field.name).near(&field.name),
        SchemaError::DuplicateQualifiedField { qualifier, name } => {
            SqlError::repeated_column(&format!("{qualifier}.{name}")).near(qualifier.table())
        }
        SchemaError::DuplicateUnqualifiedField { name } => SqlError::repeated_column(name).near(name),
    }
}

fn from_message(message: &str) -> SqlError {
    let (cause, candidates) = message.split_once("Candidate functions:").unwrap_or((message, ""));
    let expected = cause.split_once(EXPECTS).and_then(|(_, rest)| rest.split(';').next());
    let candidates = expected.unwrap_or(candidates);
    let cause =
        cause.rsplit_once("No function matches").map_or(cause.into(), |(_, rest)| format!("no function matches{rest}"));
    let hint = match candidates.split_whitespace().collect::<Vec<_>>().join(" ") {
        forms if !forms.is_empty() && !forms.contains("UserDefined") => format!("it takes: {}", shorten(&forms)),
        _ if cause.contains("GROUP BY clause") => {
            "add it to the GROUP BY, or put it inside an aggregate such as min".into()
        }
        _ if cause.contains("syntax for type interval") => "name each unit, as in '-1 day 2 hours 30 minutes'".into(),
        _ if cause.contains("non-boolean predicate") => "compare it with something, as in `n <> 0`".into(),
        _ if cause.contains("oerce") || cause.contains("type") => "check the types here; CAST converts a value".into(),
        _ => "correct the query; docs/sql.md describes the SQL".into(),
    };
    // Such messages quote the function first: 'abs(Utf8)'.
    let quoted = cause.split('\'').nth(1).and_then(|quoted| quoted.split('(').next());
    SqlError::new(shorten(&cause), hint).near(quoted.unwrap_or_default())
}

/// The first line, within reason, with SQL's names for types, and without the syntax tree that some messages print.
fn shorten(message: &str) -> String {
    const LONGEST: usize = 300;
    let message = as_written(message);
    let mut lines = message.trim().lines();
    let (line, last) = (lines.next().unwrap_or_default(), lines.find_map(|it| it.strip_prefix("error:")));
    let line = &format!("{line}{}", last.unwrap_or_default());
    static TREE: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(\w+\(\[?)*\w+( \{ \w+: .*)").expect("it is one"));
    let line = match TREE.captures(line).and_then(|found| Some((found.get(0)?.start(), found.get(2)?.start()))) {
        Some((start, end)) => &line[..line[start..end].find('(').map_or(end, |length| start + length)],
        None => line.as_str(),
    };
    let line = with_type_names(line).replace(". You might need to add explicit type casts", "");
    match line.char_indices().nth(LONGEST) {
        Some((cut, _)) => format!("{}...", &line[..cut]),
        None => line.trim_end_matches('.').into(),
    }
}
