//! Numbers texts. A column of codes costs one look-up for each text, and not for each row.

use std::{collections::VecDeque, sync::Arc};

use arrow::array::{Array, StringViewArray};
use baton_columns::{Column, Dictionary, Int, Ints, Values, with_ints};
use baton_sandbox::ensure_memory;
use parking_lot::Mutex;

use super::{
    Id, MISSING,
    bytes::{BytesIds, Strings},
};

/// A dictionary is worth translating if it has at most this many texts for each row.
const TEXTS_PER_ROW: usize = 8;
/// A dictionary with more texts than this is translated once for all lanes.
const FEW_TEXTS: usize = 256;
const REMEMBERED_DICTIONARIES: usize = 4;

#[derive(Default)]
pub(super) struct TextIds {
    pub texts: BytesIds,
    /// The last dictionary, and the id of each of its texts that a row has used.
    translation: Option<(Arc<Dictionary>, Vec<Id>)>,
    /// What [`Self::find`] has made of the latest large dictionaries, by their ids.
    found: Mutex<VecDeque<(u128, Arc<[Id]>)>>,
}

impl TextIds {
    pub fn insert(&mut self, column: &Column, ids: &mut [Id]) {
        self.found.get_mut().clear();
        let (codes, dictionary) = match column.values() {
            Values::Dictionary(codes, dictionary) if dictionary.values().len() <= TEXTS_PER_ROW * ids.len() => {
                (codes, dictionary)
            }
            _ => return self.texts.insert(&strings(&texts_of(column)), ids),
        };
        self.translation.take_if(|(known, _)| !Arc::ptr_eq(known, dictionary) && known.id() != dictionary.id());
        let fresh = || (dictionary.clone(), vec![MISSING; dictionary.values().len()]);
        let (_, translated) = self.translation.get_or_insert_with(fresh);
        if !look_up(translated, codes, ids).contains(&MISSING) {
            return;
        }
        // Only the codes that rows use get an id, and in the order of those rows.
        let mut new = Vec::new();
        for code in (0..ids.len()).filter(|&row| ids[row] == MISSING).map(|row| codes.get(row) as u32) {
            if std::mem::replace(&mut translated[code as usize], 0) == MISSING {
                new.push(code);
            }
        }
        let (mut new_ids, entries) = (vec![0; new.len()], dictionary.values());
        let views: Vec<u128> = new.iter().map(|&code| entries.views()[code as usize]).collect();
        self.texts
            .insert(&Strings { views: &views, bytes: |at| entries.value(new[at] as usize).as_bytes() }, &mut new_ids);
        new.iter().zip(new_ids).for_each(|(&code, id)| translated[code as usize] = id);
        look_up(translated, codes, ids);
    }

    pub fn find(&self, column: &Column, ids: &mut [Id]) {
        match column.values() {
            Values::Dictionary(codes, dictionary) if dictionary.values().len() <= ids.len() => {
                look_up(&self.translate(dictionary), codes, ids);
            }
            _ => self.texts.find(&strings(&texts_of(column)), ids),
        }
    }

    fn translate(&self, dictionary: &Dictionary) -> Arc<[Id]> {
        let texts = dictionary.values();
        let translate = || {
            let mut ids = vec![0; texts.len()];
            self.texts.find(&strings(texts), &mut ids);
            Arc::from(ids)
        };
        if texts.len() <= FEW_TEXTS {
            return translate();
        }
        let id = dictionary.id();
        if let Some((_, known)) = self.found.lock().iter().find(|(known, _)| *known == id) {
            return known.clone();
        }
        let (translated, mut found): (Arc<[Id]>, _) = (translate(), self.found.lock());
        found.truncate(REMEMBERED_DICTIONARIES - 1);
        found.push_front((id, translated.clone()));
        translated
    }

    /// The same texts under the same ids.
    pub fn clone_texts(&self) -> Self {
        Self { texts: self.texts.clone(), ..Self::default() }
    }

    pub fn values(&self) -> StringViewArray {
        if let Some(views) = self.texts.short_views() {
            // SAFETY: only texts are inserted, and each of these is all in its view.
            return unsafe { StringViewArray::new_unchecked(views.into(), [].into(), None) };
        }
        ensure_memory(self.texts.bytes());
        let text = |id| std::str::from_utf8(self.texts.value(id as Id)).expect("only texts are inserted");
        StringViewArray::from_iter_values((0..self.texts.len()).map(text))
    }
}

fn look_up<'a>(translated: &[Id], codes: &Ints, ids: &'a mut [Id]) -> &'a [Id] {
    with_ints!(codes, |codes| ids.iter_mut().zip(codes).for_each(|(id, code)| *id = translated[code.wide() as usize]));
    ids
}

fn texts_of(column: &Column) -> StringViewArray {
    column.text().expect("a column of Utf8 has texts")
}

fn strings<'a>(texts: &'a StringViewArray) -> Strings<'a, impl Fn(usize) -> &'a [u8]> {
    Strings { views: texts.views(), bytes: |row| texts.value(row).as_bytes() }
}
