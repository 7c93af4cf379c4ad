//! Cuts rows into pieces of a bounded size, however unevenly their bytes are spread over them.

use arrow::datatypes::DataType;

use crate::{
    Batch, Column, Values,
    column::width::{most_bytes, text_bytes_over},
};

/// A piece's texts may take this many times what the whole batch does. Fewer rows would not keep its dictionaries.
const REPETITION_FACTOR: usize = 4;

impl Batch {
    /// What its rows take once they are in Arrow, where numbers have their full width and each row has its own texts.
    /// That is what a reader of a saved batch needs, and it may be thousands of times the size of the file.
    pub fn arrow_bytes(&self) -> usize {
        self.columns().iter().map(arrow_bytes).sum()
    }

    /// The same, but without the values that its rows share. No cut makes those any smaller.
    pub fn unshared_bytes(&self) -> usize {
        let unshared = |column: &Column| match column.as_constant() {
            Some(_) => 0,
            None if let Values::Dictionary(codes, _) = column.values() => codes.bytes(),
            None => arrow_bytes(column),
        };
        self.columns().iter().map(unshared).sum()
    }

    /// Its rows in order, in slices whose texts are few enough to be copied for each row. Mostly that is the whole batch,
    /// but one from a large file may repeat long texts thousands of times.
    pub fn cut_repeated_texts(self) -> impl Iterator<Item = Self> {
        let text_bytes = |batch: &Self| text_bytes_over(batch.columns(), most_bytes(batch.rows())).unwrap_or(0);
        let own_bytes = if text_bytes(&self) > 0 { self.bytes() } else { 0 };
        let most_bytes = most_bytes(self.rows()).max(REPETITION_FACTOR * own_bytes);
        self.cut(most_bytes, text_bytes)
    }

    /// Its rows in order, in slices that each have one row, or take no more than `most_bytes` by this measure.
    pub fn cut(self, most_bytes: usize, bytes_of: fn(&Self) -> usize) -> impl Iterator<Item = Self> {
        let mut uncut = vec![self];
        std::iter::from_fn(move || {
            loop {
                let batch = uncut.pop()?;
                let (rows, pieces) = (batch.rows(), bytes_of(&batch).div_ceil(most_bytes.max(1)));
                if rows <= 1 || pieces <= 1 {
                    return Some(batch);
                }
                let step = (rows / pieces).max(1);
                uncut.extend((0..rows).step_by(step).rev().map(|first| batch.slice(first, step.min(rows - first))));
            }
        })
    }
}

fn arrow_bytes(column: &Column) -> usize {
    column.rows() * slot_bytes(column.data_type()) + column.written_bytes()
}

/// What each row takes whatever its value is, even if that is NULL.
fn slot_bytes(data_type: &DataType) -> usize {
    match data_type {
        DataType::FixedSizeList(item, size) => *size as usize * slot_bytes(item.data_type()),
        DataType::Struct(fields) => fields.iter().map(|field| slot_bytes(field.data_type())).sum(),
        DataType::Boolean | DataType::Null => 1,
        other => other.primitive_width().unwrap_or(size_of::<i32>()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{
        array::{ArrayRef, ListBuilder, StringArray, StringBuilder},
        datatypes::{Field, Schema},
    };

    use super::*;
    use crate::Selection;

    const LONG: usize = 100_000;

    /// Of 5,000 rows, 40 neighbours have the second of two values.
    fn skewed(values: ArrayRef) -> Batch {
        let positions = (0..5000).map(|row| (700..740).contains(&row).into()).collect();
        Batch::new(vec![Column::from_arrow(&values)], 2).take(&Selection::new(positions)).compact()
    }

    fn texts() -> ArrayRef {
        Arc::new(StringArray::from_iter_values(["short".into(), "a".repeat(LONG)]))
    }

    #[test]
    fn no_piece_takes_more_in_arrow_than_is_allowed() {
        let mut lists = ListBuilder::new(StringBuilder::new());
        lists.append_value([Some("short")]);
        lists.append_value([Some("a".repeat(LONG))]);
        let constants = Batch::new(vec![Column::constant(7i64.into(), 200_000)], 200_000);
        for batch in [skewed(texts()), skewed(Arc::new(lists.finish())), constants] {
            let schema = Arc::new(Schema::new(vec![Field::new("a", batch.column(0).data_type().clone(), true)]));
            let read = |piece: Batch| Batch::decode(piece.encode()).unwrap().to_arrow(&schema).unwrap();
            let pieces = Vec::from_iter(batch.clone().cut(3 * LONG, Batch::arrow_bytes).map(read));
            assert!(pieces.iter().all(|piece| piece.get_array_memory_size() < 4 * LONG));
            assert_eq!(arrow::compute::concat_batches(&schema, &pieces).unwrap(), batch.to_arrow(&schema).unwrap());
        }
    }

    #[test]
    fn a_piece_is_written_with_each_long_text_of_its_own_once() {
        let batch = skewed(texts());
        assert!(batch.slice(0, 700).encode().len() < LONG / 10);
        assert!(batch.slice(700, 2).encode().len() < LONG + LONG / 10);
        assert_eq!(batch.cut(LONG, Batch::unshared_bytes).count(), 1);
    }
}
