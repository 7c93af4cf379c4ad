//! Replaces some rows of a column of texts. The other rows keep their codes or their views, and no text of theirs is copied.

use std::sync::Arc;

use arrow::array::{Array, ByteView, MAX_INLINE_VIEW_LEN, StringViewArray};

use super::{
    Column, Dictionary, Ints, Values,
    dictionary::DictionaryBuilder,
    overwrite::{Earlier, overwritten, overwritten_ints},
};
use crate::hash::hash_text_at;

/// Texts that no row has any more stay until a column is copied. That is once a dictionary has a text for every so many rows,
const ROWS_PER_TEXT: usize = 8;
/// or once the texts are in so many pieces.
const MOST_BUFFERS: usize = 64;

/// See [`Column::overwritten`]. `None` if the column had better be copied.
pub(super) fn overwritten_texts(
    old: &Values,
    rows: usize,
    places: &[u32],
    new: &Column,
    earlier: Option<Earlier>,
) -> Option<Values> {
    let new = new.materialise().text().filter(|_| places.len() * ROWS_PER_TEXT <= rows)?;
    // The column before is of use only if its codes or views still mean the same.
    let earlier = earlier.filter(|(before, _)| match (before.values(), old) {
        (Values::Dictionary(_, before), Values::Dictionary(_, now)) => {
            let (texts, now_texts) = (before.values(), now.values());
            Arc::ptr_eq(before, now) || (texts.len() <= now_texts.len() && *texts == now_texts.slice(0, texts.len()))
        }
        (Values::Text(before), Values::Text(now)) => {
            let (before, now) = (before.data_buffers(), now.data_buffers());
            before.len() <= now.len() && before.iter().zip(now.iter()).all(|(a, b)| a.ptr_eq(b))
        }
        _ => false,
    });
    match old {
        Values::Dictionary(codes, dictionary) if dictionary.values().len() * ROWS_PER_TEXT <= rows => {
            let (new, dictionary) = encoded(&new, dictionary);
            Some(Values::Dictionary(overwritten_ints(codes, rows, places, &new, earlier), dictionary))
        }
        Values::Text(texts) if texts.data_buffers().len() < MOST_BUFFERS => {
            let moved = |&view: &u128| match ByteView::from(view) {
                long if long.length > MAX_INLINE_VIEW_LEN => {
                    ByteView { buffer_index: long.buffer_index + texts.data_buffers().len() as u32, ..long }.as_u128()
                }
                _ => view,
            };
            let new_views = Vec::from_iter(new.views().iter().map(moved));
            let views = overwritten(texts.views(), |view| view, rows, places, &new_views, earlier);
            let buffers = texts.data_buffers().iter().chain(new.data_buffers().iter()).cloned().collect();
            // SAFETY: each view is one of `texts`, whose buffers come first, or one of `new`, and has been moved as its buffers have.
            Some(Values::Text(unsafe { StringViewArray::new_unchecked(views.into(), buffers, None) }))
        }
        _ => None,
    }
}

/// The codes of `texts`, in a dictionary that begins with the `known` one.
fn encoded(texts: &StringViewArray, known: &Arc<Dictionary>) -> (Ints, Arc<Dictionary>) {
    // A dictionary may repeat a text, so the builder's codes are not positions.
    let (mut builder, mut positions, mut added) = (DictionaryBuilder::default(), Vec::new(), Vec::new());
    for (position, &hash) in known.hashes().iter().enumerate() {
        if builder.code(known.values().value(position), hash) as usize == positions.len() {
            positions.push(position as i32);
        }
    }
    let codes = Vec::from_iter((0..texts.len()).map(|row| {
        let code = builder.code(texts.value(row), hash_text_at(texts, row)) as usize;
        if code == positions.len() {
            positions.push((known.values().len() + added.len()) as i32);
            added.push(texts.value(row));
        }
        positions[code]
    }));
    let codes = Ints::bounded(codes, 0, (known.values().len() + added.len()) as i64 - 1);
    if added.is_empty() {
        return (codes, known.clone());
    }
    let all = StringViewArray::from_iter_values(known.values().iter().flatten().chain(added));
    (codes, Dictionary::new(super::compact::detached_text(&all)))
}
