//! The matches of a batch, for a [program](crate::fused) that computes the pairs itself.

use arrow::buffer::NullBuffer;
use baton_columns::{Batch, Int, Ints, Selection, simd, with_ints};
use baton_plan::JoinKind;

use super::{Found, Join, has_match, rows_at};
use crate::{Result, fused::Matches, keys::MISSING, lane::Downstream};

/// So few keys are worth a copy of their rows for each batch.
const FEW_KEYS: u32 = 256;

impl Join {
    /// `None` unless each row gives exactly one pair, or all give as many.
    pub(super) fn even_matches(&mut self, left: &Batch, next: &Downstream) -> Result<Option<Matches>> {
        if self.packed_rows(next.iteration).is_some() {
            return Ok(None);
        }
        let (index, spec) = (self.index(next)?, &self.spec);
        if !index.keys.is_unique() && !spec.right_exprs.is_empty() {
            let matches = if spec.row_key.is_empty() { None } else { self.first_matches(left, &index, next)? };
            let matches = matches.filter(|(_, count)| *count <= Matches::MOST);
            return Ok(matches.map(|(firsts, count)| Matches::Beside(each_match(&index.rows, &firsts, count))));
        } else if !index.keys.is_unique() {
            return Ok((index.rows.rows() > 1).then(|| Matches::All(index.rows.clone())));
        }
        let remembered =
            || spec.fixed.as_ref()?.find(left, (&index, spec.nulls_match), &next.entries()?, next.iteration);
        let found = match remembered() {
            Some(found) => found,
            None => {
                let key = spec.left_key.evaluate_unless_wide(left, next.iteration)?;
                let own_key = |rows: &Batch| spec.right_key.evaluate(rows, next.iteration);
                index.find(&key, left.rows(), spec.nulls_match, spec.kernels, own_key)?
            }
        };
        Ok(Some(Matches::Beside(vec![match found {
            Found::One(positions, right) => right.take(&positions),
            Found::Ids(ids) if !ids.contains(&MISSING) => rows_at(&index.rows, ids),
            Found::Ids(ids) if spec.kind == JoinKind::Left => {
                let valid = NullBuffer::new(has_match(&ids));
                index.rows.take(&Selection::with_nulls(ids, Some(valid)))
            }
            Found::Ids(_) => return Ok(None),
        }])))
    }
}

/// The rows at `firsts`, then the row after each, and so on.
fn each_match(right: &Batch, firsts: &Ints, count: usize) -> Vec<Batch> {
    let (keys, count) = ((right.rows() / count) as u32, count as u32);
    // With a table of their own, the first matches of a few keys are looked up in registers, and so are the second.
    let key_of = |row: u32| if row.is_multiple_of(count) && row / count < keys { row / count } else { MISSING };
    let own_keys = (keys <= FEW_KEYS).then(|| firsts.look_up(&Vec::from_iter((0..right.rows() as u32).map(key_of))));
    if let Some(own_keys) = own_keys.filter(|own_keys| !own_keys.contains(&MISSING)) {
        let positions = Selection::from_ints(Ints::of_each(&own_keys, 0, i64::from(keys) - 1, i64::from), None);
        let table =
            |at: u32| right.take(&Selection::new((0..keys).map(|key| key * count + at).collect())).materialise();
        return (0..count).map(|at| table(at).take(&positions)).collect();
    }
    let rows = |at: u32| with_ints!(firsts, |firsts| simd::map(firsts, move |first| first.wide() as u32 + at));
    (0..count).map(|at| right.take(&Selection::new(rows(at)))).collect()
}
