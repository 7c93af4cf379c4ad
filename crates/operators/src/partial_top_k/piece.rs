//! Some candidates of a partial top-k.

use arrow::buffer::BooleanBuffer;
use baton_columns::Batch;

use crate::keys::Id;

/// Candidates from one batch. Most will be dropped, so their columns are left unread for a while.
pub(super) struct Piece {
    pub rows: Batch,
    pub groups: Vec<Id>,
    /// By the order's first column, if the rows were counted.
    pub standings: Option<Vec<i64>>,
    pub is_materialised: bool,
    /// About what a row takes together with its values, or zero if that is little.
    pub wide_row_bytes: usize,
}

impl Piece {
    pub fn new(rows: Batch, groups: Vec<Id>) -> Self {
        Self { rows, groups, standings: None, is_materialised: false, wide_row_bytes: 0 }
    }

    /// Without `groups` there is only one.
    pub fn of(rows: &Batch, groups: Option<&[Id]>, mask: &BooleanBuffer) -> Self {
        let rows = rows.filter(mask);
        let groups = groups.map_or_else(|| vec![0; rows.rows()], |groups| filtered(groups, mask, rows.rows()));
        Self::new(rows, groups)
    }

    pub fn filter(&self, mask: &BooleanBuffer) -> Self {
        let kept = Self::of(&self.rows, Some(&self.groups), mask);
        let standings = self.standings.as_ref().map(|own| filtered(own, mask, kept.groups.len()));
        Self { standings, wide_row_bytes: self.wide_row_bytes, ..kept }
    }

    pub fn wide_bytes(&self) -> usize {
        self.wide_row_bytes * self.groups.len()
    }

    /// A copy of all their rows. There is at least one piece.
    pub fn concat(pieces: &[Self]) -> Self {
        let standings: Option<Vec<&[i64]>> = pieces.iter().map(|piece| piece.standings.as_deref()).collect();
        let rows: usize = pieces.iter().map(|piece| piece.groups.len()).sum();
        Self {
            rows: Batch::concat(&Vec::from_iter(pieces.iter().map(|piece| piece.rows.clone()))),
            groups: pieces.iter().flat_map(|piece| &piece.groups).copied().collect(),
            standings: standings.map(|all| all.concat()),
            is_materialised: true,
            wide_row_bytes: pieces.iter().map(Self::wide_bytes).sum::<usize>() / rows.max(1),
        }
    }
}

/// `mask` has `count` bits set.
fn filtered<T: Copy>(values: &[T], mask: &BooleanBuffer, count: usize) -> Vec<T> {
    let mut kept = Vec::with_capacity(count);
    kept.extend(mask.set_indices().map(|row| values[row]));
    kept
}
