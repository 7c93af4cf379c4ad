//! One shard of a carried table, from one version to the next.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use baton_columns::{Batch, Column, Kernels, Selection, simd};
use baton_plan::{CarriedTable, EvalError, Expr, has_floats};
use baton_types::{Style, formatter};

use crate::{
    Part, Result,
    join::{Index, Keys},
    keys::{Id, KeyTable, MISSING},
    part::IndexName,
};

/// Patching a row costs as much as copying so many.
const ROWS_PER_PATCHED: usize = 8;
/// A column that an update changes mostly shows that within so many rows.
const SAMPLE_ROWS: usize = 64;

/// The table before the first iteration. A NULL key, or one that repeats, is an error.
pub fn start(table: &CarriedTable, rows: &Part) -> Result<Part> {
    let part = Part::new(table.schema.clone(), vec![rows.whole()]);
    let checked = check_keys(part.whole().project(&table.key).columns(), || Ok(index(table, &part)?.keys.count()));
    checked.map_err(|error| error.within(&format!("start of `{}`", table.name)))?;
    if table.delete.is_some() || part.rows() == 0 {
        return Ok(part);
    }
    // Unless an update adds a row, later versions have these very keys, so what the first learns of them lasts.
    let index = index(table, &part)?;
    table.key.iter().for_each(|&at| index.rows.column(at).fix());
    indexed(table, index.rows.clone(), Some(index.keys.clone()), None)
}

/// `old`, with the rows of `update` inserted or replaced by key. A NULL key, or one that repeats, is an error.
pub fn update(table: &CarriedTable, old: &Part, update: &Part) -> Result<Part> {
    apply(table, old, update).map_err(|error| error.within(&format!("update of `{}`", table.name)))
}

/// The rows of `old` that have none of these `keys`, and those that have one; or `None` if no row has. Keys may repeat, or be NULL.
pub fn delete(table: &CarriedTable, old: &Part, keys: &Part) -> Result<Option<(Part, Part)>> {
    if old.rows() == 0 || keys.rows() == 0 {
        return Ok(None);
    }
    let (index, keys) = (index(table, old)?, keys.whole());
    let is_deleted = marked(&index.keys.find(keys.columns(), keys.rows(), false)?, old.rows());
    if !is_deleted.has_true() {
        return Ok(None);
    }
    let is_kept = !&is_deleted;
    let [kept, deleted] = [&is_kept, &is_deleted].map(|rows| index.rows.filter(rows).materialise());
    let kept = indexed(table, kept, index.keys.among(&is_kept), None)?;
    Ok(Some((kept, Part::new(table.schema.clone(), vec![deleted]))))
}

/// Which of so many `rows` are among the `places`.
fn marked(places: &[Id], rows: usize) -> BooleanBuffer {
    let mut words = vec![0u64; rows / 64 + 1];
    for &place in places.iter().filter(|&&place| place != MISSING) {
        words[place as usize / 64] |= 1 << (place % 64);
    }
    BooleanBuffer::new(words.into(), 0, rows)
}

/// Orders the saved rows of one key: by version, and a deletion before the update of the same version.
pub fn sequence_number(version: u64, is_deleted: bool) -> i64 {
    2 * version as i64 + i64::from(!is_deleted)
}

/// The table that the saved rows so far describe. Each is followed by its [`sequence_number`], and a key's newest
/// wins. So they may come in any order.
pub struct Restored<'a> {
    table: &'a CarriedTable,
    /// The newest row of each key, with its number.
    rows: Option<Batch>,
}

impl<'a> Restored<'a> {
    /// Before any row has come.
    pub fn new(table: &'a CarriedTable) -> Self {
        Self { table, rows: None }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.rows.as_ref().map_or(0, Batch::bytes)
    }

    /// Takes in more rows, of which there is at least one batch. The table is copied one column at a time.
    pub fn add(&mut self, saved: Vec<Batch>) {
        let mut columns = vec![Vec::new(); self.table.schema.fields().len() + 1];
        for batch in self.rows.take().into_iter().chain(saved) {
            columns.iter_mut().zip(batch.columns()).for_each(|(parts, column)| parts.push(column.clone()));
        }
        let key = Vec::from_iter(self.table.key.iter().map(|&at| Column::concat(&columns[at])));
        let newest = newest_rows(&key, &Column::concat(&columns[columns.len() - 1]));
        drop(key);
        let keep = |parts: Vec<Column>| Column::concat(&parts).take(&newest).materialise();
        self.rows = Some(Batch::new(columns.into_iter().map(keep).collect(), newest.rows()));
    }

    /// The table, without the numbers and the deleted rows.
    pub fn finish(self) -> Part {
        let columns = Vec::from_iter(0..self.table.schema.fields().len());
        let without_deleted = |rows: Batch| {
            let numbers = rows.columns()[columns.len()].ints().expect("a sequence number is an integer");
            let live = Selection::new(Vec::from_iter(
                (0..rows.rows() as u32).filter(|&row| numbers.get(row as usize) % 2 == 1),
            ));
            if live.rows() == rows.rows() {
                return rows.project(&columns);
            }
            Batch::new(columns.iter().map(|&at| rows.columns()[at].take(&live).materialise()).collect(), live.rows())
        };
        Part::new(self.table.schema.clone(), Vec::from_iter(self.rows.map(without_deleted)))
    }
}

fn newest_rows(key: &[Column], versions: &Column) -> Selection {
    let (keys, ids) = KeyTable::of(key, versions.rows(), Kernels::configured())
        .expect("these keys were compared before they were saved");
    let (versions, mut newest) = (versions.ints().expect("a version is an integer"), vec![MISSING; keys.len()]);
    for (row, id) in ids.into_iter().enumerate() {
        let best = &mut newest[id as usize];
        if *best == MISSING || versions.get(row) > versions.get(*best as usize) {
            *best = row as u32;
        }
    }
    newest.retain(|&row| row != MISSING);
    Selection::new(newest)
}

/// Every row keeps its place. So each version inherits the index of the one before, and adds the new keys to that.
fn apply(table: &CarriedTable, old: &Part, update: &Part) -> Result<Part> {
    let index = index(table, old)?;
    let (rows, earlier) = match rewritten(table, &index.rows, update.batches()) {
        Some(rows) => (rows, None),
        None => overwritten(table, &index, &update.whole())?,
    };
    indexed(table, rows, Some(index.keys.clone()), earlier)
}

/// A part of these `rows`. It inherits the `keys` of the first of them, unless a whole new index is better.
fn indexed(table: &CarriedTable, rows: Batch, keys: Option<Arc<Keys>>, earlier: Option<Earlier>) -> Result<Part> {
    let keys = keys.map_or(Ok(None), |keys| keys.extended(&rows.project(&table.key), Kernels::configured()))?;
    let part = Part::new(table.schema.clone(), vec![rows]);
    if let Some(keys) = keys {
        *part.index(index_name(table), |rows| Ok(Index::with_keys(rows, keys)))?.earlier.lock() = earlier;
    }
    Ok(part)
}

/// The new rows, if the `update` has the `old` keys in their order, as one that is computed from the table has. No key is then looked up.
fn rewritten(table: &CarriedTable, old: &Batch, update: &[Batch]) -> Option<Batch> {
    let is_same = |at: usize| {
        let mut end = 0;
        update.iter().all(|batch| {
            end += batch.rows();
            batch.column(at).is_stored_as(&old.column(at).slice(end - batch.rows(), batch.rows()))
        })
    };
    let column = |(at, old): (usize, &Column)| match table.key.contains(&at) || is_same(at) {
        true => unchanged(old),
        false => Column::concat(&Vec::from_iter(update.iter().map(|batch| batch.column(at).clone()))),
    };
    let rows = update.iter().map(Batch::rows).sum::<usize>();
    (rows > 0 && rows == old.rows() && table.key.iter().all(|&at| is_same(at)))
        .then(|| Batch::new(old.columns().iter().enumerate().map(column).collect(), rows))
}

/// What has stayed through one update is likely to stay.
fn unchanged(column: &Column) -> Column {
    column.fix();
    column.clone()
}

/// The rows that an update was applied to, and the places that it wrote.
///
/// That version's stages and its checkpoint may still read them. They mostly no longer do when the next update comes, which is then written
/// into them. So two copies of a table take turns, and an update touches only the rows that it and the one before have changed.
pub(crate) struct Earlier {
    columns: Vec<Column>,
    places: Vec<Id>,
}

fn overwritten(table: &CarriedTable, index: &Index, update: &Batch) -> Result<(Batch, Option<Earlier>)> {
    let (key, known) = (update.project(&table.key), index.rows.rows());
    let mut places =
        if known == 0 { vec![MISSING; update.rows()] } else { index.keys.find(key.columns(), key.rows(), false)? };
    let is_new = simd::bits(&places, |place| place == MISSING);
    let (added, replaced) = (Selection::from_mask(&is_new), simd::count_set(&marked(&places, known)));
    is_new.set_indices().zip(known as u32..).for_each(|(row, place)| places[row] = place);
    // Two rows that have a key of the table meet at its place, so mostly only the new keys need to be compared.
    let suspects = if replaced + added.rows() == update.rows() { key.take(&added) } else { key };
    let count_distinct = || Ok(KeyTable::of(suspects.columns(), suspects.rows(), Kernels::configured())?.0.len());
    check_keys(suspects.columns(), count_distinct)?;

    let (rows, earlier) = (known + added.rows(), index.earlier.lock().take());
    let (spare, stale) = earlier.map(|it| (it.columns, it.places)).unwrap_or_default();
    let (mut spare, appended) = (spare.into_iter(), Vec::from_iter(known as Id..rows as Id));
    let column = |(at, (old, new)): (usize, (&Column, &Column))| {
        let earlier = spare.next().map(|column| (column, &stale[..]));
        let is_same =
            |rows: usize| old.take(&Selection::new(places[..rows].to_vec())).is_stored_as(&new.slice(0, rows));
        // Two floats can be one key, and still differ.
        match table.key.contains(&at) && !has_floats(old.data_type()) {
            true if rows == known => unchanged(old),
            true => old.overwritten(rows, &appended, &new.take(&added), earlier),
            false if rows == known && rows > 0 && is_same(places.len().min(SAMPLE_ROWS)) && is_same(places.len()) => {
                unchanged(old)
            }
            false => old.overwritten(rows, &places, new, earlier),
        }
    };
    let columns = index.rows.columns().iter().zip(update.columns()).enumerate().map(column).collect();
    let earlier =
        (places.len() * ROWS_PER_PATCHED <= rows).then(|| Earlier { columns: index.rows.columns().to_vec(), places });
    Ok((Batch::new(columns, rows), earlier))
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
        Ok(formatter(&value, Style::Iso)?.value(0).to_string())
    };
    let values = key.iter().map(show).collect::<Result<Vec<_>>>()?;
    Err(EvalError::Invalid(format!("two rows have the same key, ({})", values.join(", "))))
}
