//! Whether a lake's table can take a sink's columns. Delta and Iceberg both write a schema as JSON with a list of `fields`.

use serde_json::Value;

/// The fields of a struct, or a schema's columns.
pub fn fields(of_struct: &Value) -> impl Iterator<Item = &Value> {
    of_struct["fields"].as_array().into_iter().flatten()
}

pub fn named<'a>(of_struct: &'a Value, name: &str) -> Option<&'a Value> {
    fields(of_struct).find(|field| field["name"] == name)
}

pub fn name_of(field: &Value) -> &str {
    field["name"].as_str().unwrap_or_default()
}

/// Gives the columns of the `table` that may not be NULL, or else how its columns differ from the `sink`'s.
/// Types are compared by those keys of their JSON that say what they hold.
pub fn compare(
    table: &Value,
    sink: &Value,
    is_meaningful: fn(&str) -> bool,
    is_required: fn(&Value) -> bool,
) -> Result<Vec<String>, String> {
    for column in fields(table) {
        let name = name_of(column);
        let own = named(sink, name).ok_or(format!("the table has a column `{name:.100}`, which the sink lacks"))?;
        let [theirs, ours] = [column, own].map(|it| meaning(&it["type"], is_meaningful));
        if theirs != ours {
            let [theirs, ours] = [theirs, ours].map(|it| it.as_str().map_or_else(|| it.to_string(), Into::into));
            return Err(format!("the column `{name:.100}` is {theirs:.130} in the table, and {ours:.130} in the sink"));
        }
    }
    match fields(sink).map(name_of).find(|own| named(table, own).is_none()) {
        Some(own) => Err(format!("the table lacks the column `{own}`")),
        None => Ok(fields(table).filter(|it| is_required(it)).map(|it| name_of(it).into()).collect()),
    }
}

fn meaning(value: &Value, is_meaningful: fn(&str) -> bool) -> Value {
    match value {
        Value::Array(items) => items.iter().map(|item| meaning(item, is_meaningful)).collect(),
        Value::Object(entries) => {
            let kept = entries.iter().filter(|(key, _)| is_meaningful(key));
            Value::Object(kept.map(|(key, inner)| (key.clone(), meaning(inner, is_meaningful))).collect())
        }
        Value::String(name) if name.starts_with("decimal(") => name.replace(' ', "").into(),
        other => other.clone(),
    }
}
