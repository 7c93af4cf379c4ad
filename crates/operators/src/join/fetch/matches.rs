//! The answers to a window's question, put together so that a row finds its matches by the number of its key.

use baton_columns::{Batch, Column, Int, Selection, simd, with_ints};

use super::{Answer, FetchSpec, Origin, distinct::ints_of};
use crate::{
    Result,
    join::Matcher,
    keys::{Id, MISSING},
    lane::Downstream,
    order::Buckets,
};

pub(super) struct Matches {
    /// With all columns of the table.
    rows: Batch,
    places: Places,
}

/// Both are by the number of a key.
enum Places {
    /// Its one row, or [`MISSING`].
    Unique(Vec<Id>),
    /// Where its rows start; and then where the last end.
    Repeated(Vec<u32>),
}

impl Matches {
    /// `asked` has the position in `keys` of each key that the answers are to.
    pub fn new(spec: &FetchSpec, keys: &Batch, asked: Vec<Id>, answers: &[Answer]) -> Self {
        let key_of_row = key_of_each_row(asked, answers);
        if key_of_row.is_empty() {
            return Self { rows: Batch::empty(&spec.schema), places: Places::Unique(Vec::new()) };
        }
        let (mut row_of_key, mut has_repeats) = (vec![MISSING; keys.rows()], false);
        for (&key, row) in key_of_row.iter().zip(0..) {
            has_repeats |= std::mem::replace(&mut row_of_key[key as usize], row) != MISSING;
        }
        let by_key = has_repeats.then(|| Buckets::new(&key_of_row, keys.rows()));

        let answered = Batch::concat(&Vec::from_iter(answers.iter().map(|answer| answer.rows.clone())));
        let (mut answered_columns, keys) = (answered.columns().iter(), keys.take(&Selection::new(key_of_row)));
        let column = |(origin, field): (&Origin, &arrow::datatypes::FieldRef)| match origin {
            Origin::Nowhere => Column::null(field.data_type(), answered.rows()),
            Origin::Key(part) => keys.column(*part).clone(),
            Origin::Answer => answered_columns.next().expect("both ends go by one plan").clone(),
        };
        let rows = Batch::new(spec.origins.iter().zip(spec.schema.fields()).map(column).collect(), answered.rows());
        match by_key {
            None => Self { rows, places: Places::Unique(row_of_key) },
            Some(Buckets { rows: order, starts }) => {
                Self { rows: rows.take(&Selection::new(order)).materialise(), places: Places::Repeated(starts) }
            }
        }
    }

    /// Joins rows whose keys have these numbers.
    pub fn join(&self, matcher: &mut Matcher, left: Batch, key_ids: &[Id], next: &mut Downstream) -> Result<()> {
        match &self.places {
            Places::Unique(rows) => {
                let ids = simd::map(key_ids, |key| rows.get(key as usize).copied().unwrap_or(MISSING));
                let rows_of = |id: Id| if id == MISSING { 0..0 } else { id..id + 1 };
                matcher.push_found(left, &self.rows, ids, true, rows_of, next)
            }
            Places::Repeated(starts) => {
                let rows_of = |id: Id| if id == MISSING { 0..0 } else { starts[id as usize]..starts[id as usize + 1] };
                let ids = simd::map(key_ids, |key| if rows_of(key).is_empty() { MISSING } else { key });
                matcher.push_found(left, &self.rows, ids, false, rows_of, next)
            }
        }
    }
}

fn key_of_each_row(asked: Vec<Id>, answers: &[Answer]) -> Vec<Id> {
    let all_counts = || answers.iter().map(|answer| ints_of(answer.counts.column(0)));
    if all_counts().all(|counts| (counts.min(), counts.max()) == (1, 1)) {
        return asked;
    }
    let (mut asked, mut keys) = (asked.into_iter(), Vec::new());
    for counts in all_counts() {
        with_ints!(counts, |counts| for (count, key) in counts.iter().zip(&mut asked) {
            keys.extend(std::iter::repeat_n(key, count.wide() as usize));
        });
    }
    keys
}
