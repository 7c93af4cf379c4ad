//! One shard of a carried table, from one version to the next.

use std::sync::Arc;

use arrow::util::display::{ArrayFormatter, FormatOptions};
use baton_columns::{Batch, Column, Kernels, Selection};
use baton_plan::{CarriedTable, EvalError, Expr};

use crate::{
    Part, Result,
    join::Index,
    keys::{KeyTable, MISSING},
    part::IndexName,
};

/// The table before the first iteration. A NULL key, or one that repeats, is an error.
pub fn start(table: &CarriedTable, rows: &Part) -> Result<Part> {
    let part = Part::new(table.schema.clone(), vec![rows.whole()]);
    let checked = check_keys(part.whole().project(&table.key).columns(), || Ok(index(table, &part)?.keys.count()));
    checked.map_err(|error| error.within(&format!("start of `{}`", table.name)))?;
    Ok(part)
}

/// `old`, with the rows of `update` inserted or replaced by key. A NULL key, or one that repeats, is an error.
pub fn update(table: &CarriedTable, old: &Part, update: &Part) -> Result<Part> {
    apply(table, old, &update.whole()).map_err(|error| error.within(&format!("update of `{}`", table.name)))
}

/// The table that saved rows describe. Each is followed by the version that wrote it, and a key's newest wins.
pub fn restore(table: &CarriedTable, saved: &Part) -> Part {
    let saved = saved.whole();
    let (versions, columns) = saved.columns().split_last().expect("a saved row has a version");
    let versions = versions.ints().expect("a version is an integer").to_buffer::<i64>();
    let (keys, ids) = KeyTable::of(saved.project(&table.key).columns(), saved.rows(), Kernels::configured())
        .expect("these keys were compared before they were saved");
    let mut newest = vec![MISSING; keys.len()];
    for (row, id) in ids.into_iter().enumerate() {
        let best = &mut newest[id as usize];
        if *best == MISSING || versions[row] > versions[*best as usize] {
            *best = row as u32;
        }
    }
    newest.retain(|&row| row != MISSING);
    let rows = Batch::new(columns.to_vec(), saved.rows()).take(&Selection::new(newest));
    Part::new(table.schema.clone(), vec![rows.materialise()])
}

/// Every row keeps its place. So while no key is new, each version inherits the index of the one before.
fn apply(table: &CarriedTable, old: &Part, update: &Batch) -> Result<Part> {
    let (index, key) = (index(table, old)?, update.project(&table.key));
    let places = if old.rows() == 0 {
        vec![MISSING; update.rows()]
    } else {
        index.keys.find(key.columns(), key.rows(), false)?
    };
    let mut sources: Vec<u32> = (0..old.rows() as u32).collect();
    let mut replaced = 0;
    for (place, source) in places.into_iter().zip(old.rows() as u32..) {
        if place == MISSING {
            sources.push(source);
        } else if std::mem::replace(&mut sources[place as usize], source) == place {
            replaced += 1;
        }
    }
    let has_new_keys = sources.len() > old.rows();
    if replaced < update.rows() {
        check_keys(key.columns(), || Ok(KeyTable::of(key.columns(), key.rows(), Kernels::configured())?.0.len()))?;
    }
    let rows = match update.rows() {
        0 => index.rows.clone(),
        _ => Batch::concat(&[index.rows.clone(), update.clone()]).take(&Selection::new(sources)).materialise(),
    };
    let part = Part::new(table.schema.clone(), vec![rows]);
    if !has_new_keys {
        part.index(index_name(table), |rows| Ok(Index::with_keys(rows, index.keys.clone())))?;
    }
    Ok(part)
}

/// The name under which a join on the table's key finds the same index.
fn index_name(table: &CarriedTable) -> IndexName {
    let key = table.key.iter().map(|&at| Expr::column(at, table.schema.field(at).data_type().clone())).collect();
    IndexName { key, kernels: Kernels::configured() }
}

fn index(table: &CarriedTable, part: &Part) -> Result<Arc<Index>> {
    part.index(index_name(table), |rows| Index::build(rows, rows.project(&table.key).columns(), Kernels::configured()))
}

fn check_keys(key: &[Column], count_distinct: impl FnOnce() -> Result<usize>) -> Result<()> {
    let rows = key.first().map_or(0, Column::rows);
    if rows > 0 && key.iter().any(|column| column.nulls().is_some()) {
        return Err(EvalError::Invalid("a row has a NULL key".into()));
    }
    if rows == 0 || count_distinct()? == rows {
        return Ok(());
    }
    let (_, ids) = KeyTable::of(key, rows, Kernels::configured())?;
    let repeated = ids.iter().zip(0..).position(|(&id, row)| id != row).unwrap_or_default();
    let show = |column: &Column| -> Result<String> {
        let value = column.slice(repeated, 1).to_arrow()?;
        Ok(ArrayFormatter::try_new(&value, &FormatOptions::default())?.value(0).to_string())
    };
    let values = key.iter().map(show).collect::<Result<Vec<_>>>()?;
    Err(EvalError::Invalid(format!("two rows have the same key, ({})", values.join(", "))))
}
