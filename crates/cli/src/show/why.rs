//! Why a row is in a sink: its history, and then the state that judged it. Or why it is not.

use std::collections::BTreeMap;

use anyhow::Result;
use baton_protocol::{
    Version,
    review::{Appearance, InForce, Rows, Why, WhyNot},
};
use serde_json::value::RawValue;

use super::{Lines, count, reasons, table};

/// Such as `region = 3, place = 1`.
pub fn key(key: &[(String, String)]) -> String {
    key.iter().map(|(column, value)| format!("{column} = {value}")).collect::<Vec<_>>().join(", ")
}

pub fn why(sink: &str, why: &Why, shown: &Appearance) -> Result<Lines> {
    let appearances = &why.appearances;
    let stretches = appearances.chunk_by(|a, b| a.version + 1 == b.version).map(versions).collect::<Vec<_>>();
    let mut parts = vec![Lines::from(format!(
        "{} is in {sink} in {} of {}: {}",
        key(&why.key),
        appearances.len(),
        count(why.next - why.first, "saved version"),
        stretches.join(", ")
    ))];

    let (mut history, mut cut_off) = (Vec::new(), Vec::new());
    let is_same = |a: &Rows, b: &Rows| a.total == b.total && a.rows.get() == b.rows.get();
    for same in appearances.chunk_by(|a, b| a.version + 1 == b.version && is_same(&a.found, &b.found)) {
        let (rows, total) = (cells(&same[0].found)?, same[0].found.total);
        if rows.len() < total {
            cut_off.push(format!("the first {} of {total} in version {}", rows.len(), versions(same)));
        }
        history.extend(rows.into_iter().map(|row| [vec![versions(same)], row].concat()));
    }
    parts.push(with_first_column("versions", &shown.found, history));
    if !cut_off.is_empty() {
        parts.push(format!("Not all rows with this key are shown, but {}.", cut_off.join(", ")).into());
    }
    parts.extend(reasons_of(shown)?);

    with_state(parts, &shown.in_force, &shown.carried, shown.version, &shown.found)
}

/// A table for each column of a model's reasons, if there is only one row. A feature that is a column too has its value there.
fn reasons_of(Appearance { version, found, .. }: &Appearance) -> Result<Vec<Lines>> {
    let rows = serde_json::from_str::<Vec<&RawValue>>(found.rows.get())?;
    let [row] = rows[..] else { return Ok(Vec::new()) };
    let row = Vec::from_iter(found.columns.iter().zip(cells_of(row, &found.columns)?));
    let line = |reason: &reasons::Reason| {
        let own =
            row.iter().find(|(name, _)| name.replace(' ', "_").eq_ignore_ascii_case(&reason.feature.replace(' ', "_")));
        vec![reason.feature.clone(), reason.rounded(), own.map(|(_, value)| value.clone()).unwrap_or_default()]
    };
    let part = |(name, cell): &(&String, String)| {
        let lines = Vec::from_iter(reasons::parse(cell)?.iter().map(line));
        let value = if lines.iter().all(|line| line[2].is_empty()) { "" } else { "value" };
        Some(
            Lines::from(format!("{name}, in version {version}:"))
                .and(table(&["feature", "contribution", value], lines)),
        )
    };
    Ok(row.iter().filter_map(part).collect())
}

pub fn why_not(sink: &str, why_not: &WhyNot) -> Result<Lines> {
    let WhyNot { version, step, found, path, .. } = why_not;
    let verdict = format!("{} is not in {sink} in version {version}", key(&why_not.key));
    let Some(from) = &why_not.from else {
        return Ok(format!("{verdict}, nor in {step}, which is the first table that has this key.").into());
    };
    let passed = Vec::from_iter(path.iter().filter(|(_, has_row)| *has_row).map(|(name, _)| name.as_str()));
    let rows = table(&Vec::from_iter(found.columns.iter().map(String::as_str)), cells(found)?);
    let parts = vec![
        format!("{verdict}: it dropped out at the step {step}. It is in {}.", passed.join(", ")).into(),
        Lines::from(format!("As {step} got it from {from}:")).and(rows),
    ];
    with_state(parts, &why_not.in_force, &why_not.carried, *version, found)
}

fn with_state(
    mut parts: Vec<Lines>,
    state: &[InForce],
    carried: &[String],
    version: Version,
    found: &Rows,
) -> Result<Lines> {
    for table in state {
        parts.push(in_force(table, version, found)?);
    }
    if !carried.is_empty() {
        let names = carried.join(" and ");
        parts.push(
            format!("The row also depends on the carried {names}, which `baton preview --at {version}` shows.").into(),
        );
    }
    Ok(parts.into_iter().reduce(|above, part| above.and("").and(part)).unwrap_or_default())
}

fn in_force(
    InForce { name, matched_by, hits, table: state }: &InForce,
    version: Version,
    found: &Rows,
) -> Result<Lines> {
    let rows = cells(state)?;
    let mut title = format!("{name}, in force in version {version}");
    if !matched_by.is_empty() {
        title += &format!(", for the row's {}", matched_by.join(" and "));
    }
    if let Some(hits) = hits {
        let what = if found.total > 1 { "at least one of the rows shown" } else { "the row" };
        title += &format!("; {hits} of {} hit {what}", count(state.total, "rule"));
    }
    if rows.len() < state.total {
        title += &format!(" (the first {} rows of {})", rows.len(), state.total);
    }
    let rows = match hits {
        None => table(&Vec::from_iter(state.columns.iter().map(String::as_str)), rows),
        Some(hits) => {
            let marked = |(rule, row)| [vec![if rule < *hits { "yes" } else { "" }.to_owned()], row].concat();
            with_first_column("hit", state, rows.into_iter().enumerate().map(marked).collect())
        }
    };
    Ok(Lines::from(title + ":").and(rows))
}

fn with_first_column(first: &str, others: &Rows, rows: Vec<Vec<String>>) -> Lines {
    table(&Vec::from_iter([first].into_iter().chain(others.columns.iter().map(String::as_str))), rows)
}

/// Such as `7` or `7-12`.
fn versions(stretch: &[Appearance]) -> String {
    match stretch {
        [first, .., last] => format!("{}-{}", first.version, last.version),
        _ => stretch[0].version.to_string(),
    }
}

fn cells(rows: &Rows) -> Result<Vec<Vec<String>>> {
    let shown = |cell: String| reasons::parse(&cell).map_or(cell, |reasons| reasons::in_brief(&reasons));
    serde_json::from_str::<Vec<&RawValue>>(rows.rows.get())?
        .into_iter()
        .map(|row| Ok(cells_of(row, &rows.columns)?.into_iter().map(shown).collect()))
        .collect()
}

/// Some values of a row in JSON, as a table shows them.
pub fn cells_of(row: &RawValue, columns: &[String]) -> Result<Vec<String>> {
    let object: BTreeMap<String, &RawValue> = serde_json::from_str(row.get())?;
    let cell = |column| match object.get(column).map(|value| value.get()) {
        None | Some("null") => "NULL".to_owned(),
        Some(json) => serde_json::from_str::<String>(json).unwrap_or(json.into()),
    };
    Ok(columns.iter().map(cell).collect())
}
