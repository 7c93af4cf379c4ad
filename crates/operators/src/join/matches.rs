//! The matches of a batch, for a [program](crate::fused) that computes the pairs itself.

use arrow::buffer::NullBuffer;
use baton_columns::{Batch, Selection};
use baton_plan::JoinKind;

use super::{Found, Join, has_match, rows_at};
use crate::{Result, fused::Matches, keys::MISSING, lane::Downstream};

impl Join {
    /// `None` unless each row gives exactly one pair, or one with every right row.
    pub(super) fn even_matches(&mut self, left: &Batch, next: &Downstream) -> Result<Option<Matches>> {
        if self.packed_rows(next.iteration).is_some() {
            return Ok(None);
        }
        let (index, spec) = (self.index(next)?, &self.spec);
        if !index.keys.is_unique() {
            return Ok((spec.right_exprs.is_empty() && index.rows.rows() > 1).then(|| Matches::All(index.rows.clone())));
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
        Ok(Some(Matches::Beside(match found {
            Found::One(positions, right) => right.take(&positions),
            Found::Ids(ids) if !ids.contains(&MISSING) => rows_at(&index.rows, ids),
            Found::Ids(ids) if spec.kind == JoinKind::Left => {
                let valid = NullBuffer::new(has_match(&ids));
                index.rows.take(&Selection::with_nulls(ids, Some(valid)))
            }
            Found::Ids(_) => return Ok(None),
        })))
    }
}
