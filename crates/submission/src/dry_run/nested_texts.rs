//! Takes apart the texts of lists, structs and maps, as [`baton_types::reversible_formatter`] writes them.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, ListBuilder, MapBuilder, StringArray, StringBuilder, StructArray},
    datatypes::{DataType, Field, Fields},
};

use super::state_rows::{Result, check_names};

/// Values of the same kind as the type `to`, whose own items or fields are still texts.
pub(super) fn take_apart(texts: &StringArray, to: &DataType) -> Result<ArrayRef> {
    let malformed = |text: &str, example| format!("`{text:.60}` is not written like `{example}`");
    let entries = |text| entries(text).ok_or_else(|| malformed(text, "{a: 1, b: 2}"));
    Ok(match to {
        DataType::Struct(fields) => {
            let mut children = vec![Vec::new(); fields.len()];
            for text in texts {
                let given = text.map(entries).transpose()?;
                if let Some(given) = &given {
                    check_names(&Vec::from_iter(given.iter().map(|(name, _)| name)), fields, "field")?;
                }
                for (field, child) in fields.iter().zip(&mut children) {
                    child.push(given.iter().flatten().find(|it| it.0 == *field.name()).and_then(|it| it.1.clone()));
                }
            }
            let fields = Fields::from_iter(fields.iter().map(|field| Field::new(field.name(), DataType::Utf8, true)));
            let children = children.into_iter().map(|child| Arc::new(StringArray::from(child)) as ArrayRef).collect();
            Arc::new(StructArray::try_new(fields, children, texts.nulls().cloned())?)
        }
        DataType::Map(..) => {
            let mut maps = MapBuilder::new(None, StringBuilder::new(), StringBuilder::new());
            for text in texts {
                for (key, value) in text.map(entries).transpose()?.unwrap_or_default() {
                    maps.keys().append_value(key);
                    maps.values().append_option(value);
                }
                maps.append(text.is_some())?;
            }
            Arc::new(maps.finish())
        }
        _ => {
            let mut lists = ListBuilder::new(StringBuilder::new());
            for text in texts {
                lists.append_option(text.map(|it| items(it).ok_or_else(|| malformed(it, "[1, 2]"))).transpose()?);
            }
            Arc::new(lists.finish())
        }
    })
}

fn items(list: &str) -> Option<Vec<Option<String>>> {
    parts(list.trim().strip_prefix('[')?.strip_suffix(']')?, ",")?.into_iter().map(value).collect()
}

fn entries(text: &str) -> Option<Vec<(String, Option<String>)>> {
    let entry = |text: &str| {
        let key = *parts(text, ": ")?.first()?;
        Some((value(key)??, value(text[key.len()..].strip_prefix(": ")?)?))
    };
    parts(text.trim().strip_prefix('{')?.strip_suffix('}')?, ",")?.into_iter().map(entry).collect()
}

/// Cuts it at each `separator` outside quotes and brackets, if those are all closed.
fn parts<'a>(text: &'a str, separator: &str) -> Option<Vec<&'a str>> {
    let (mut parts, mut start, mut depth, mut is_quoted, mut signs) = (vec![], 0, 0_usize, false, text.char_indices());
    while let Some((at, sign)) = signs.next() {
        match sign {
            '"' => is_quoted = !is_quoted,
            '\\' if is_quoted => _ = signs.next(),
            _ if is_quoted => {}
            '[' | '{' => depth += 1,
            ']' | '}' => depth = depth.checked_sub(1)?,
            _ if depth == 0 && text[at..].starts_with(separator) => {
                parts.push(&text[start..at]);
                start = at + separator.len();
            }
            _ => {}
        }
    }
    parts.extend(Some(&text[start..]).filter(|_| !text.trim().is_empty()));
    (depth == 0 && !is_quoted).then_some(parts)
}

/// `Some(None)` is a NULL.
fn value(part: &str) -> Option<Option<String>> {
    let part = Some(part.trim()).filter(|it| !it.is_empty())?;
    let Some(quoted) = part.strip_prefix('"') else {
        return Some((!part.eq_ignore_ascii_case("NULL")).then(|| part.into()));
    };
    let (mut text, mut signs) = (String::new(), quoted.chars());
    loop {
        match signs.next()? {
            '"' => return signs.next().is_none().then_some(Some(text)),
            '\\' => text.push(signs.next().filter(|it| matches!(it, '"' | '\\'))?),
            sign => text.push(sign),
        }
    }
}
