//! Text in columns.

use anyhow::Result;
use arrow::array::RecordBatch;
use baton_types::{Style, formatter};

/// A heading and rows, lined up. Numbers keep to the right.
pub fn table(heading: &[&str], rows: Vec<Vec<String>>) -> String {
    let layouts: Vec<(usize, bool)> = (0..heading.len())
        .map(|column| {
            let mut cells = rows.iter().map(|row| row[column].as_str());
            let width = cells.clone().chain([heading[column]]).map(|cell| cell.chars().count()).max();
            (width.unwrap_or(0), cells.all(|cell| cell == "NULL" || cell.parse::<f64>().is_ok()))
        })
        .collect();
    let heading = heading.iter().map(|&name| name.to_owned()).collect();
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
