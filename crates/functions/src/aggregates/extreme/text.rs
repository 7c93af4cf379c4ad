//! `min` and `max` of text, without an allocation for each group.

use std::ops::Range;

use arrow::{array::StringViewArray, buffer::NullBuffer, datatypes::DataType};
use baton_columns::{Column, Values};
use baton_sandbox::{ensure_memory, ensure_memory_to_append};

use super::Extremes;
use crate::{Grouping, Result};

/// Texts that have been beaten are dropped when they take this much more than twice the room of the others.
const SLACK_BYTES: usize = 1 << 20;

pub(super) struct TextExtremes {
    is_max: bool,
    best: Vec<Option<Best>>,
    /// Every text that has been a group's best.
    texts: String,
    /// How long `texts` was after it was last tidied.
    tidy_bytes: usize,
}

#[derive(Clone)]
struct Best {
    /// The first four bytes, as a number that sorts as they do. It decides most comparisons.
    prefix: u32,
    bytes: Range<usize>,
}

impl TextExtremes {
    pub fn new(is_max: bool) -> Self {
        Self { is_max, best: Vec::new(), texts: String::new(), tidy_bytes: 0 }
    }

    fn tidy(&mut self) {
        let all = std::mem::take(&mut self.texts);
        for best in self.best.iter_mut().flatten() {
            best.bytes = append(&mut self.texts, &all[best.bytes.clone()]);
        }
        self.tidy_bytes = self.texts.len();
    }
}

/// One text that the rows share may be copied for every group.
fn append(texts: &mut String, text: &str) -> Range<usize> {
    ensure_memory_to_append(texts.len(), texts.capacity(), text.len());
    texts.push_str(text);
    texts.len() - text.len()..texts.len()
}

impl Extremes for TextExtremes {
    fn reserve(&mut self, groups: usize) {
        self.best.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.best.resize(groups, None);
    }

    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()> {
        let values = values.text().expect("a column of Utf8 has texts");
        let (texts, is_max) = (&mut self.texts, self.is_max);
        grouping.each(&mut self.best, values.views().iter().enumerate(), |best, (row, view)| {
            let prefix = ((view >> 32) as u32).swap_bytes();
            let order =
                |best: &Best| prefix.cmp(&best.prefix).then_with(|| values.value(row).cmp(&texts[best.bytes.clone()]));
            if best.as_ref().map(order).is_none_or(|order| if is_max { order.is_gt() } else { order.is_lt() }) {
                *best = Some(Best { prefix, bytes: append(texts, values.value(row)) });
            }
        });
        if self.texts.len() > 2 * self.tidy_bytes + SLACK_BYTES + self.best.len() {
            self.tidy();
        }
        Ok(())
    }

    fn forget(&mut self, group: usize) {
        self.best[group] = None;
    }

    fn into_column(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Column> {
        ensure_memory(self.best.iter().flatten().map(|best| best.bytes.len()).sum());
        let texts = self.best.iter().map(|best| best.as_ref().map_or("", |best| &self.texts[best.bytes.clone()]));
        Ok(Column::new(DataType::Utf8, Values::Text(StringViewArray::from_iter_values(texts)), nulls))
    }
}
