//! Adds options to an entry of `inputs`, and leaves the file's comments and layout as they are.

use baton_protocol::view::Edit;

use super::{
    location_of,
    yaml::{self, Shape, Yaml},
};

/// The edits of the `workflow` that give this input each key, whose value is a mapping in YAML. Where the input has the
/// key already, it gains the entries that it lacks.
pub fn additions_to_input(workflow: &str, input: &str, keys: &[(&str, String)]) -> Option<Vec<Edit>> {
    let source = workflow.trim_start_matches('\u{feff}');
    let root = yaml::parse(source).ok()?;
    let [name, entry] = item(&item(&root, "inputs")?[1], input)?;
    let gap = own_gap(source, name, entry)?;
    let written = |(key, value): &(&str, String)| format!("{key}: {value}");
    if let Shape::Scalar = entry.shape {
        let options = Vec::from_iter(keys.iter().map(written)).join(", ");
        let path = entry.text.value.trim().replace('\\', r"\\").replace('"', "\\\"");
        let new = format!("{{path: \"{path}\", {options}}}");
        return (gap.trim() == ":").then(|| vec![edit(source, entry.bytes.start, &source[entry.bytes.clone()], new)]);
    }
    let (mut edits, mut new_keys) = (Vec::new(), Vec::new());
    for option @ (key, value) in keys {
        let Some([name, own]) = item(entry, key) else {
            new_keys.push(written(option));
            continue;
        };
        own_gap(source, name, own)?;
        edits.push(if items(own).is_empty() {
            let old = Some(&source[own.bytes.clone()]).filter(|old| !old.is_empty())?;
            edit(source, own.bytes.start, old, value.clone())
        } else {
            let all = yaml::parse(value).ok()?;
            let new = items(&all).iter().filter(|[key, _]| item(own, &key.text.value).is_none());
            append(source, own, new.map(|[key, it]| value[key.bytes.start..it.bytes.end].into()).collect())?
        });
    }
    if !new_keys.is_empty() {
        let last = append(source, entry, new_keys)?;
        // A nested mapping may end where this one does, and its entries must come first.
        match edits.iter_mut().find(|it| (it.line, it.column) == (last.line, last.column)) {
            Some(nested) => nested.new += &last.new,
            None => edits.push(last),
        }
    }
    Some(edits)
}

/// Puts the entries after the last of a mapping that has one.
fn append(source: &str, mapping: &Yaml, entries: Vec<String>) -> Option<Edit> {
    let ([first, _], [key, last]) = (items(mapping).first()?, items(mapping).last()?);
    // An alias has the place of its anchor.
    (last.bytes.start >= key.bytes.end && !entries.is_empty()).then_some(())?;
    let end = last.bytes.end;
    if source[mapping.bytes.start..].starts_with('{') {
        return Some(edit(source, end, "", format!(", {}", entries.join(", "))));
    }
    let line_end = source[end..].find(['\r', '\n']).map_or(source.len(), |length| end + length);
    let line_break = if source.contains("\r\n") { "\r\n" } else { "\n" };
    let margin = format!("{line_break}{}", " ".repeat(first.text.column - 1));
    Some(edit(source, line_end, "", format!("{margin}{}", entries.join(&margin))))
}

fn edit(source: &str, offset: usize, old: &str, new: String) -> Edit {
    let place = location_of(source, offset);
    Edit { line: place.line as usize, column: place.column as usize, old: old.into(), new }
}

fn items(mapping: &Yaml) -> &[[Yaml; 2]] {
    if let Shape::Mapping(items) = &mapping.shape { items.as_chunks().0 } else { &[] }
}

fn item<'a>(mapping: &'a Yaml, key: &str) -> Option<&'a [Yaml; 2]> {
    items(mapping).iter().find(|[own, _]| *own.text.value == *key)
}

/// What stands between a key and its value, unless that is an alias or has an anchor: an edit would reach others too.
fn own_gap<'a>(source: &'a str, key: &Yaml, value: &Yaml) -> Option<&'a str> {
    let has_anchor = |line: &str| line.split('#').next().is_some_and(|code| code.contains('&'));
    source.get(key.bytes.end..value.bytes.start).filter(|gap| !gap.lines().any(has_anchor))
}
