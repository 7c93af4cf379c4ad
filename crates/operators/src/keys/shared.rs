//! One dictionary for all batches of a prepared text column.
//!
//! A batch's own dictionary saves little once there are thousands of texts, since most occur in it only once or twice.
//! With one dictionary for all, whatever is computed from a text is computed once, and not once for each batch.

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_columns::{Column, Dictionary, Ints, Values, simd};
use baton_sandbox::{Supervisor, ensure_memory};
use parking_lot::Mutex;

use super::{MISSING, text::TextIds};

/// The texts may take this part of a thread's memory, or this much if that is more. Each edition copies them twice, and
/// they cannot be spilled.
const MEMORY_DIVISOR: usize = 8;
const LEAST_FULL_BYTES: usize = 16 << 20;

/// The texts that lanes have met so far. It soon stops growing, and from then on all batches get the same dictionary.
pub(crate) struct SharedDictionary {
    /// `None` once there have been too many, or too long ones.
    latest: Mutex<Option<Arc<Edition>>>,
    most_texts: usize,
}

#[derive(Default)]
struct Edition {
    ids: TextIds,
    dictionary: Option<Arc<Dictionary>>,
}

impl SharedDictionary {
    pub fn new(most_texts: usize) -> Self {
        Self { latest: Mutex::new(Some(Arc::default())), most_texts }
    }

    /// How many it has, unless there have been too many.
    pub fn texts(&self) -> Option<usize> {
        Some(self.latest.lock().as_ref()?.ids.texts.len())
    }

    /// The same rows, fit to be kept: as codes into this dictionary if they are texts that suit it.
    pub fn compact(&self, column: &Column) -> Column {
        if column.data_type() != &DataType::Utf8 || column.as_constant().is_some() {
            return column.compact();
        }
        self.encode(column).as_ref().unwrap_or(column).materialise()
    }

    /// The rows of a text column as codes, unless there are too many texts.
    pub fn encode(&self, column: &Column) -> Option<Column> {
        let mut edition = self.latest.lock().clone()?;
        let mut ids = vec![MISSING; column.rows()];
        if edition.dictionary.is_some() {
            edition.ids.find(column, &mut ids);
        }
        if ids.contains(&MISSING) {
            edition = self.extend(column, &mut ids)?;
        }
        let codes = Ints::new(simd::map(&ids, |id| id as i32)).narrowed();
        let values = Values::Dictionary(codes, edition.dictionary.clone()?);
        Some(Column::new(DataType::Utf8, values, column.nulls().cloned()))
    }

    /// Makes a new edition, in which the old texts keep their codes.
    fn extend(&self, column: &Column, ids: &mut [u32]) -> Option<Arc<Edition>> {
        const STEP_ROWS: usize = 4096;
        let mut latest = self.latest.lock();
        let known = latest.take()?;
        let most_bytes = LEAST_FULL_BYTES.max(Supervisor::memory_bytes() / MEMORY_DIVISOR);
        ensure_memory(known.ids.texts.bytes());
        let mut texts = known.ids.clone_texts();
        for (ids, start) in ids.chunks_mut(STEP_ROWS).zip((0..).step_by(STEP_ROWS)) {
            texts.insert(&column.slice(start, ids.len()), ids);
            let looks_unique =
                known.dictionary.is_none() && start == 0 && texts.texts.len() > STEP_ROWS - STEP_ROWS / 32;
            if looks_unique || texts.texts.len() > self.most_texts || texts.texts.bytes() > most_bytes {
                return None;
            }
        }
        let edition = match texts.texts.len() == known.ids.texts.len() {
            true => known,
            false => Arc::new(Edition { dictionary: Some(Dictionary::new(texts.values())), ids: texts }),
        };
        Some(latest.insert(edition).clone())
    }
}
