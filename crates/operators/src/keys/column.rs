//! Numbers the values of one column, of any type.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, UInt64Array},
    buffer::{BooleanBuffer, NullBuffer, ScalarBuffer},
    datatypes::{DataType, UInt64Type},
    row::{RowConverter, Rows, SortField},
};
use baton_columns::{
    Batch, Column, Int, Ints, Kernels, Selection, Values, canonical_bits, is_stored_as_ints, with_ints,
};
use baton_functions::ordering::{bools_as_ints, canonical};
use baton_sandbox::ensure_memory;

use super::{
    Id, MISSING,
    bytes::{BytesIds, Strings, views_of},
    ints::IntIds,
    text::TextIds,
};
use crate::Result;

/// Arrow's row format first makes a row of each item of a list, with an offset, and then copies those with padding.
const NESTED_ENCODING_FACTOR: usize = 4;

pub(crate) struct ColumnIds {
    data_type: DataType,
    table: Table,
    null: Option<Id>,
}

enum Table {
    /// For every type that [`words`] takes.
    Words(IntIds),
    Text(TextIds),
    /// Any type, in Arrow's row format.
    Encoded(BytesIds),
}

impl ColumnIds {
    pub fn new(data_type: &DataType, kernels: Kernels) -> Self {
        let table = match data_type {
            _ if kernels == Kernels::Plain => Table::Encoded(BytesIds::default()),
            DataType::Utf8 => Table::Text(TextIds::default()),
            DataType::Boolean | DataType::Float64 | DataType::UInt64 => Table::Words(IntIds::default()),
            other if is_stored_as_ints(other) => Table::Words(IntIds::default()),
            _ => Table::Encoded(BytesIds::default()),
        };
        Self { data_type: data_type.clone(), table, null: None }
    }

    pub fn len(&self) -> usize {
        match &self.table {
            Table::Words(words) => words.len(),
            Table::Text(TextIds { texts: bytes, .. }) | Table::Encoded(bytes) => bytes.len(),
        }
    }

    /// Whether the values have ascended.
    pub fn is_in_order(&self) -> bool {
        matches!(&self.table, Table::Words(words) if words.has_no_table())
    }

    pub fn expect(&mut self, values: usize) {
        match &mut self.table {
            Table::Words(words) => words.expect(values),
            Table::Text(TextIds { texts: bytes, .. }) | Table::Encoded(bytes) => bytes.expect(values),
        }
    }

    pub fn insert(&mut self, column: &Column) -> Result<Vec<Id>> {
        let Some(nulls) = column.nulls() else { return self.insert_valid(column) };
        let rows = Selection::from_mask(nulls.inner());
        let valid = column.take(&rows);
        // NULL must get its id in turn, like any value, so the rows before the first one go first.
        let before = if self.null.is_some() { 0 } else { nulls.iter().take_while(|&is_valid| is_valid).count() };
        let early = self.insert_valid(&valid.slice(0, before))?;
        let null = *self.null.get_or_insert_with(|| match &mut self.table {
            Table::Words(words) => words.insert_blank(),
            Table::Text(TextIds { texts: bytes, .. }) | Table::Encoded(bytes) => bytes.insert_blank(),
        });
        let late = self.insert_valid(&valid.slice(before, valid.rows() - before))?;
        let mut ids = vec![null; column.rows()];
        ids[..before].copy_from_slice(&early);
        rows.positions().to_buffer::<i32>()[before..].iter().zip(late).for_each(|(&row, id)| ids[row as usize] = id);
        Ok(ids)
    }

    /// As [`Self::insert`], with the ids as a column.
    pub fn insert_as_column(&mut self, column: &Column) -> Result<Column> {
        Ok(Column::from_ints(DataType::Int32, Selection::new(self.insert(column)?).positions().narrowed(), None))
    }

    fn insert_valid(&mut self, column: &Column) -> Result<Vec<Id>> {
        ensure_memory(column.rows() * size_of::<Id>());
        let mut ids = vec![0; column.rows()];
        match &mut self.table {
            _ if ids.is_empty() => {}
            Table::Words(table) => with_ints!(words(column), |slots| table.insert(slots, Int::wide, &mut ids)),
            Table::Text(table) => table.insert(column, &mut ids),
            Table::Encoded(table) => {
                let rows = encode(column)?;
                let views = views_of(rows.iter().map(|row| row.data()));
                table.insert(&Strings { views: &views, bytes: |row| rows.row(row).data() }, &mut ids);
            }
        }
        Ok(ids)
    }

    pub fn prepare_to_find(&mut self) {
        if let Table::Words(table) = &mut self.table {
            table.prepare_to_find();
        }
    }

    pub fn find(&self, column: &Column, nulls_match: bool) -> Result<Vec<Id>> {
        let mut ids = vec![0; column.rows()];
        match &self.table {
            _ if ids.is_empty() => {}
            Table::Words(table) => with_ints!(words(column), |slots| table.find(slots, Int::wide, &mut ids)),
            Table::Text(table) => table.find(column, &mut ids),
            Table::Encoded(table) => {
                let rows = encode(column)?;
                let views = views_of(rows.iter().map(|row| row.data()));
                table.find(&Strings { views: &views, bytes: |row| rows.row(row).data() }, &mut ids);
            }
        }
        if let Some(nulls) = column.nulls() {
            let null = self.null.filter(|_| nulls_match).unwrap_or(MISSING);
            (!nulls.inner()).set_indices().for_each(|row| ids[row] = null);
        }
        Ok(ids)
    }

    /// The value of each id.
    pub fn values(&self) -> Result<Column> {
        let count = self.len();
        if let Table::Encoded(strings) = &self.table {
            ensure_memory(strings.bytes());
        }
        let nulls = self.null.map(|null| NullBuffer::new(BooleanBuffer::collect_bool(count, |id| id != null as usize)));
        Ok(match &self.table {
            _ if count == usize::from(self.null.is_some()) => Column::null(&self.data_type, count),
            Table::Words(table) => from_words(&self.data_type, table.values(), nulls),
            Table::Text(table) => Column::new(DataType::Utf8, Values::Text(table.values()), nulls),
            Table::Encoded(table) => {
                let converter = converter(&self.data_type)?;
                let null = encode(&Column::null(&self.data_type, 1))?;
                let bytes = |id| if Some(id) == self.null { null.row(0).data() } else { table.value(id) };
                let parser = converter.parser();
                Column::from_arrow(&converter.convert_rows((0..count as Id).map(|id| parser.parse(bytes(id))))?[0])
            }
        })
    }
}

/// Integers that are equal exactly where the values are.
fn words(column: &Column) -> Ints {
    let any = |words: ScalarBuffer<i64>| Ints::bounded(words, i64::MIN, i64::MAX);
    match column.values() {
        Values::Int(ints) => ints.clone(),
        Values::Bool(bools) => bools_as_ints(bools),
        Values::Float(floats) => any(floats.iter().map(|&float| canonical_bits(float) as i64).collect()),
        Values::Arrow(array) => any(array.as_primitive::<UInt64Type>().values().inner().clone().into()),
        Values::Text(_) | Values::Dictionary(..) => unreachable!("text has its own table"),
    }
}

fn from_words(data_type: &DataType, words: &[i64], nulls: Option<NullBuffer>) -> Column {
    match data_type {
        DataType::Boolean => Column::from_bools(words.iter().map(|&word| word != 0).collect(), nulls),
        DataType::Float64 => {
            Column::from_floats(words.iter().map(|&word| f64::from_bits(word as u64)).collect::<Vec<_>>(), nulls)
        }
        DataType::UInt64 => {
            let array: ArrayRef = Arc::new(UInt64Array::new(words.iter().map(|&word| word as u64).collect(), nulls));
            Column::from_arrow(&array)
        }
        _ => Column::from_ints(data_type.clone(), Ints::new(words.to_vec()), nulls),
    }
}

fn converter(data_type: &DataType) -> Result<RowConverter> {
    Ok(RowConverter::new(vec![SortField::new(data_type.clone())])?)
}

fn encode(column: &Column) -> Result<Rows> {
    let values = canonical(&column.to_arrow()?);
    let arrow_bytes = || Batch::new(vec![column.clone()], column.rows()).arrow_bytes();
    ensure_memory(if column.data_type().is_nested() { NESTED_ENCODING_FACTOR * arrow_bytes() } else { column.bytes() });
    Ok(converter(column.data_type())?.convert_columns(&[values])?)
}
