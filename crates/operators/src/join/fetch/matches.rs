//! The answers to a window's question, put together so that each of its rows finds its matches.

use std::ops::Range;

use baton_columns::{Batch, Column, Int, RowPacking, Selection, simd, with_ints};

use super::{
    Answer, FetchSpec,
    directory::Asked,
    distinct::{KeyIds, ints_of},
    reuse::Cached,
};
use crate::{
    Result,
    join::{Matcher, has_match},
    keys::{Id, MISSING},
    lane::Downstream,
    order::Buckets,
};

pub(super) enum Matches {
    /// No key has more than one row, and a key's id has become the number of that. The rows have only the columns of
    /// the answers.
    Unique(RowPacking, Batch),
    /// The rows, key by key and with all columns of the table; and where those of each key start.
    Grouped(Batch, Vec<u32>),
}

impl Matches {
    /// The answers are to those of the `keys` that were `asked`.
    pub fn new(spec: &FetchSpec, keys: &Batch, ids: &mut KeyIds, asked: Asked, answers: Vec<Answer>) -> Self {
        let asked = match asked {
            Asked::Stretches(stretches) if let Some(pieces) = in_order_of_keys(keys.rows(), &stretches, &answers) => {
                let (packing, rows) = RowPacking::pack(&pieces);
                return Self::Unique(packing, rows);
            }
            Asked::Stretches(stretches) => stretches.into_iter().flatten().collect(),
            Asked::Each(asked) => asked,
        };
        let key_of_row = key_of_each_row(asked, &answers);
        if key_of_row.is_empty() {
            return Self::Grouped(Batch::empty(&spec.schema), vec![0; keys.rows() + 1]);
        }
        let pieces = Vec::from_iter(answers.into_iter().map(|answer| answer.rows));
        let (mut row_of_key, mut has_repeats) = (vec![MISSING; keys.rows()], false);
        for (&key, row) in key_of_row.iter().zip(0..) {
            has_repeats |= std::mem::replace(&mut row_of_key[key as usize], row) != MISSING;
        }
        if !has_repeats {
            ids.translate(&row_of_key);
            drop((row_of_key, key_of_row));
            let (packing, rows) = RowPacking::pack(&pieces);
            return Self::Unique(packing, rows);
        }
        let Buckets { rows: order, starts } = Buckets::new(&key_of_row, keys.rows());
        let rows = spec.table_rows(&Batch::concat(&pieces), &keys.take(&Selection::new(key_of_row)));
        Self::Grouped(rows.take(&Selection::new(order)).materialise(), starts)
    }

    /// Joins the `left` rows, which have this `key`, and these `ids` for it.
    pub fn join(
        &self,
        (spec, matcher): (&FetchSpec, &mut Matcher),
        (left, key, mut ids): (Batch, &Batch, Vec<Id>),
        cached: Option<Cached>,
        next: &mut Downstream,
    ) -> Result<()> {
        match self {
            Self::Unique(packing, rows) => {
                // A row without a match takes any other, which is never looked at.
                let last = rows.rows() as Id - 1;
                let taken = rows.take(&Selection::new(simd::map(&ids, move |id| id.min(last))));
                let has_match = match ids.contains(&MISSING) {
                    true => Column::from_bools(has_match(&ids), None),
                    false => Column::constant(true.into(), ids.len()),
                };
                let found = match cached {
                    Some(cached) => cached.keep(&packing.unpack(&taken), has_match),
                    None => (packing.unpack(&taken), has_match),
                };
                join_row_by_row((spec, matcher), (left, key), found, next)
            }
            Self::Grouped(rows, starts) => {
                let rows_of = |id: Id| if id == MISSING { 0..0 } else { starts[id as usize]..starts[id as usize + 1] };
                ids.iter_mut().filter(|id| rows_of(**id).is_empty()).for_each(|id| *id = MISSING);
                matcher.push_found(left, rows, ids, false, rows_of, next)
            }
        }
    }
}

/// Joins each of the `left` rows to the `answered` row beside it, if it has a match.
pub(super) fn join_row_by_row(
    (spec, matcher): (&FetchSpec, &mut Matcher),
    (left, key): (Batch, &Batch),
    (answered, has_match): (Batch, Column),
    next: &mut Downstream,
) -> Result<()> {
    let beside = spec.table_rows(&answered, key);
    if has_match.as_constant() == Some(&true.into()) {
        return matcher.push_beside(left, &beside, next);
    }
    let ids =
        has_match.true_rows().iter().zip(0..).map(|(has_match, row)| if has_match { row } else { MISSING }).collect();
    let rows_of = |id: Id| if id == MISSING { 0..0 } else { id..id + 1 };
    matcher.push_found(left, &beside, ids, true, rows_of, next)
}

/// The answers' rows, if each of the `keys` was asked of one worker and has one row there, as a foreign key has. A key's id
/// is then the number of its row already.
fn in_order_of_keys(keys: usize, stretches: &[Range<Id>], answers: &[Answer]) -> Option<Vec<Batch>> {
    (keys > 0 && answers.iter().all(has_one_row_each)).then_some(())?;
    let (mut stretches, mut pieces) = (stretches.iter(), Vec::new());
    for Answer { rows, .. } in answers {
        let mut first = 0;
        while first < rows.rows() {
            let stretch = stretches.next()?;
            pieces.push((stretch, rows.slice(first, stretch.len())));
            first += stretch.len();
        }
    }
    pieces.sort_unstable_by_key(|(stretch, _)| stretch.start);
    let end = pieces.iter().try_fold(0, |end, (stretch, _)| (stretch.start == end).then_some(stretch.end))?;
    (end as usize == keys).then(|| pieces.into_iter().map(|(_, rows)| rows).collect())
}

fn has_one_row_each(answer: &Answer) -> bool {
    let counts = ints_of(answer.counts.column(0));
    (counts.min(), counts.max()) == (1, 1)
}

fn key_of_each_row(asked: Vec<Id>, answers: &[Answer]) -> Vec<Id> {
    if answers.iter().all(has_one_row_each) {
        return asked;
    }
    let (mut asked, mut keys) = (asked.into_iter(), Vec::new());
    for counts in answers.iter().map(|answer| ints_of(answer.counts.column(0))) {
        with_ints!(counts, |counts| for (count, key) in counts.iter().zip(&mut asked) {
            keys.extend(std::iter::repeat_n(key, count.wide() as usize));
        });
    }
    keys
}
