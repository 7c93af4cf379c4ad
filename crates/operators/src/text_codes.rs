//! Gives the texts of a prepared table their codes as its rows arrive.
//!
//! A sender cannot do that for thousands of texts, as its dictionary would cross the network with every batch. And until all rows have
//! come and are sorted, such a column would take ten times the memory of its codes.

use arrow::{
    array::Array,
    datatypes::{DataType, Schema},
};
use baton_columns::{BATCH_ROWS, Batch, Column, Values};

use crate::keys::SharedDictionary;

/// A batch that brings a new text gets a copy of the dictionary. So it needs a row for every so many texts.
const TEXTS_PER_ROW: usize = 8;

/// One dictionary for each column of a table, on one worker.
pub struct TextCodes(Vec<SharedDictionary>);

impl TextCodes {
    /// `None` if there is no column of texts.
    pub fn new(schema: &Schema) -> Option<Self> {
        let has_texts = schema.fields().iter().any(|field| field.data_type() == &DataType::Utf8);
        has_texts.then(|| Self(schema.fields().iter().map(|_| SharedDictionary::new(BATCH_ROWS)).collect()))
    }

    /// The same rows, and the memory that they take beside the dictionaries that earlier batches have.
    pub fn encode(&self, batch: &Batch) -> (Batch, usize) {
        let mut bytes = 0;
        let column = |(at, column): (usize, &Column)| {
            let coded = self.0.get(at).and_then(|shared| encode(shared, column));
            bytes += coded.as_ref().map_or_else(|| column.bytes(), |(_, bytes)| *bytes);
            coded.map_or_else(|| column.clone(), |(coded, _)| coded)
        };
        (Batch::new(batch.columns().iter().enumerate().map(column).collect(), batch.rows()), bytes)
    }
}

fn encode(shared: &SharedDictionary, column: &Column) -> Option<(Column, usize)> {
    let is_text = column.data_type() == &DataType::Utf8 && column.as_constant().is_none();
    let known = shared.texts().filter(|&known| is_text && known <= TEXTS_PER_ROW * column.rows())?;
    if matches!(column.values(), Values::Dictionary(_, own) if own.values().len() * TEXTS_PER_ROW <= column.rows()) {
        return None;
    }
    let coded = shared.encode(column)?;
    let bytes = match coded.values() {
        Values::Dictionary(_, dictionary) if dictionary.values().len() == known => size_of::<i16>() * coded.rows(),
        _ => coded.bytes(),
    };
    Some((coded, bytes))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{
        array::{ArrayRef, StringArray},
        datatypes::Field,
    };

    use super::*;

    #[test]
    fn batches_share_a_dictionary_which_only_the_first_is_charged_for() {
        let codes = TextCodes::new(&Schema::new(vec![Field::new("licence", DataType::Utf8, true)])).unwrap();
        let encode = |step: usize, texts: usize| {
            let text = |row: usize| {
                (!row.is_multiple_of(9)).then(|| format!("a licence with the number {}", row * step % texts))
            };
            let column = Column::from_arrow(&(Arc::new(StringArray::from_iter((0..6000).map(text))) as ArrayRef));
            let (coded, bytes) = codes.encode(&Batch::new(vec![column.clone()], 6000));
            assert_eq!(&coded.column(0).to_arrow().unwrap(), &column.to_arrow().unwrap());
            bytes
        };
        assert!(encode(1, 1000) > 40_000);
        assert_eq!(encode(7, 1000), 12_000);
        assert!(encode(1, 6000) > 100_000);
    }
}
