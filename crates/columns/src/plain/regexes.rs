//! The groups of regular expressions.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, ListBuilder, StringBuilder},
    datatypes::DataType,
};
use baton_expr::EvalError;
use datafusion_expr::ColumnarValue;
use hashbrown::{HashMap, hash_map::Entry};
use regex::Regex;

use super::conform;

/// `regexp_match`. Arrow leaves out a group that took no part in the match, so the later ones would move up.
pub(super) fn first_match(arguments: &[ColumnarValue], rows: usize) -> Result<ArrayRef, EvalError> {
    let texts = arguments.iter().map(|argument| conform(argument.to_array(rows)?, &DataType::Utf8));
    let texts = texts.collect::<Result<Vec<_>, EvalError>>()?;
    let (mut compiled, mut lists) = (HashMap::new(), ListBuilder::new(StringBuilder::new()));
    for row in 0..rows {
        let at = |place: usize| Some(texts.get(place).filter(|it| it.is_valid(row))?.as_string::<i32>().value(row));
        let (Some(text), Some(pattern), flags) = (at(0), at(1), at(2).unwrap_or_default()) else {
            lists.append_null();
            continue;
        };
        let regex = match compiled.entry((pattern, flags)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(compile(pattern, flags)?),
        };
        let groups = regex.captures(text);
        let groups = groups.as_ref().map(|groups| groups.iter().skip(usize::from(groups.len() > 1)));
        lists.append_option(groups.map(|groups| groups.map(|group| group.map(|it| it.as_str()))));
    }
    Ok(Arc::new(lists.finish()))
}

fn compile(pattern: &str, flags: &str) -> Result<Regex, EvalError> {
    let pattern = if flags.is_empty() { pattern.into() } else { format!("(?{flags}){pattern}") };
    Regex::new(&pattern).map_err(|cause| EvalError::Invalid(format!("`regexp_match` has a bad pattern: {cause}")))
}

/// SQL's replacement as DataFusion must be given it. There `$` would name a group, and `\10` the tenth.
pub(super) fn replacement(written: &str) -> String {
    let (mut result, mut rest) = (String::new(), written.chars().peekable());
    while let Some(next) = rest.next() {
        match (next, rest.next_if(|after| next == '\\' && matches!(after, '0'..='9' | '&' | '\\'))) {
            (_, Some('&')) => result += "${0}",
            (_, Some(group @ '0'..='9')) => result.extend(['$', '{', group, '}']),
            // A group that does not exist keeps DataFusion from reading the backslash together with a digit.
            ('\\', _) => result += "\\${-}",
            ('$', _) => result += "$$",
            _ => result.push(next),
        }
    }
    result
}
