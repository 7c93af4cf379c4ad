//! Text in columns.

use anyhow::Result;
use arrow::array::RecordBatch;
use baton_protocol::text::{cut, escape};
use baton_types::{Style, formatter};
use comfy_table::{CellAlignment, Table, presets::NOTHING};

use super::Lines;

/// One long cell widens its column in every row.
const MAX_CELL_BYTES: usize = 1000;

/// A heading and rows, lined up, with one line for each. Numbers keep to the right.
pub fn table(heading: &[&str], rows: Vec<Vec<String>>) -> Lines {
    let shown = |cell: &str| escape(&cut(cell, MAX_CELL_BYTES)).into_owned();
    let mut table = Table::new();
    table.load_style(NOTHING).set_header(heading.iter().map(|name| shown(name)));
    table.add_rows(rows.iter().map(|row| row.iter().map(|cell| shown(cell))));
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((2, 0));
        if rows.iter().all(|row| row[index] == "NULL" || row[index].parse::<f64>().is_ok()) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt().lines().collect()
}

/// The rows of a batch, as a table.
pub fn rows(batch: &RecordBatch) -> Result<Lines> {
    let columns = batch.columns().iter().map(|column| formatter(column, Style::Iso));
    let columns = columns.collect::<Result<Vec<_>, _>>()?;
    let rows = (0..batch.num_rows()).map(|row| columns.iter().map(|column| column.value(row).to_string()).collect());
    let heading: Vec<&str> = batch.schema_ref().fields().iter().map(|field| field.name().as_str()).collect();
    Ok(table(&heading, rows.collect()))
}

#[test]
fn wide_characters_line_up() {
    let rows = vec![vec!["東京".into(), "7".into()], vec!["Paris".into(), "12".into()]];
    assert_eq!(table(&["CITY", "N"], rows).escaped(), "  CITY    N\n  東京    7\n  Paris  12\n");
}
