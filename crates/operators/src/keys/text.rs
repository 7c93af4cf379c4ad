//! Numbers texts. A column of codes costs one look-up for each text, and not for each row.

use std::sync::Arc;

use arrow::array::{Array, StringViewArray};
use baton_columns::{Column, Dictionary, Int, Values, with_ints};

use super::{
    Id, MISSING,
    bytes::{BytesIds, Probe},
};

/// A dictionary is worth translating if it has at most this many texts for each row.
const TEXTS_PER_ROW: usize = 8;

#[derive(Default)]
pub(super) struct TextIds {
    pub texts: BytesIds,
    /// The last dictionary, and the id of each of its texts that a row has used.
    translation: Option<(Arc<Dictionary>, Vec<Id>)>,
}

impl TextIds {
    pub fn insert(&mut self, column: &Column, ids: &mut [Id]) {
        let texts = &mut self.texts;
        let (codes, dictionary) = match column.values() {
            Values::Dictionary(codes, dictionary) if dictionary.values().len() <= TEXTS_PER_ROW * ids.len() => {
                (codes, dictionary)
            }
            _ => return each_row(column, ids, |text| texts.insert(text)),
        };
        self.translation.take_if(|(known, _)| !Arc::ptr_eq(known, dictionary) && known.id() != dictionary.id());
        let fresh = || (dictionary.clone(), vec![MISSING; dictionary.values().len()]);
        let (_, translated) = self.translation.get_or_insert_with(fresh);
        with_ints!(codes, |codes| {
            for (id, code) in ids.iter_mut().zip(codes) {
                let known = &mut translated[code.wide() as usize];
                if *known == MISSING {
                    *known = texts.insert(probe(dictionary.values(), code.wide() as usize));
                }
                *id = *known;
            }
        })
    }

    pub fn find(&self, column: &Column, ids: &mut [Id]) {
        match column.values() {
            Values::Dictionary(codes, dictionary) if dictionary.values().len() <= ids.len() => {
                let texts = dictionary.values();
                let translated: Vec<Id> = (0..texts.len()).map(|code| self.texts.find(probe(texts, code))).collect();
                with_ints!(codes, |codes| {
                    ids.iter_mut().zip(codes).for_each(|(id, code)| *id = translated[code.wide() as usize])
                })
            }
            _ => each_row(column, ids, |text| self.texts.find(text)),
        }
    }

    pub fn values(&self) -> StringViewArray {
        let text = |id| std::str::from_utf8(self.texts.value(id as Id)).expect("only texts are inserted");
        StringViewArray::from_iter_values((0..self.texts.len()).map(text))
    }
}

fn each_row(column: &Column, ids: &mut [Id], mut id_of: impl FnMut(Probe) -> Id) {
    let texts = column.text().expect("a column of Utf8 has texts");
    ids.iter_mut().enumerate().for_each(|(row, id)| *id = id_of(probe(&texts, row)));
}

#[inline(always)]
fn probe(texts: &StringViewArray, row: usize) -> Probe<'_> {
    Probe::of_view(texts.views()[row], || texts.value(row).as_bytes())
}
