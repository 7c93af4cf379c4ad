//! Text in columns.

use anyhow::Result;
use arrow::array::RecordBatch;
use baton_protocol::text::{cut, escape};
use baton_types::{Style, formatter};

/// One long cell widens its column in every row.
const MAX_CELL_BYTES: usize = 1000;

/// A heading and rows, lined up, with one line for each. Numbers keep to the right.
pub fn table(heading: &[&str], mut rows: Vec<Vec<String>>) -> String {
    let shown = |cell: &str| escape(&cut(cell, MAX_CELL_BYTES)).into_owned();
    rows.iter_mut().flatten().for_each(|cell| *cell = shown(cell));
    let heading = Vec::from_iter(heading.iter().map(|name| shown(name)));
    let layouts: Vec<(usize, bool)> = (0..heading.len())
        .map(|column| {
            let mut cells = rows.iter().map(|row| row[column].as_str());
            let width = cells.clone().chain([&*heading[column]]).map(|cell| cell.chars().count()).max();
            (width.unwrap_or(0), cells.all(|cell| cell == "NULL" || cell.parse::<f64>().is_ok()))
        })
        .collect();
    let lines = std::iter::once(&heading).chain(&rows).map(|row: &Vec<String>| {
        let cells = row.iter().zip(&layouts).map(|(cell, &(width, is_number))| match is_number {
            true => format!("  {cell:>width$}"),
            false => format!("  {cell:<width$}"),
        });
        cells.collect::<String>().trim_end().to_owned()
    });
    lines.collect::<Vec<_>>().join("\n")
}

/// The rows of a batch, as a table.
pub fn rows(batch: &RecordBatch) -> Result<String> {
    let columns = batch.columns().iter().map(|column| formatter(column, Style::Iso));
    let columns = columns.collect::<Result<Vec<_>, _>>()?;
    let rows = (0..batch.num_rows()).map(|row| columns.iter().map(|column| column.value(row).to_string()).collect());
    let heading: Vec<&str> = batch.schema_ref().fields().iter().map(|field| field.name().as_str()).collect();
    Ok(table(&heading, rows.collect()))
}
