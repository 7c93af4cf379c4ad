//! Some candidates of a partial top-k.

use arrow::buffer::BooleanBuffer;
use baton_columns::{Batch, Selection};

use crate::keys::Id;

/// Candidates from one batch. Most will be dropped, so their columns are left alone for a while.
pub(super) struct Piece {
    batch: Batch,
    /// Which of its rows they are, unless all.
    positions: Option<Vec<u32>>,
    pub groups: Vec<Id>,
    /// By the order's first column, if they have been looked at.
    pub standings: Option<Vec<i64>>,
    pub is_materialised: bool,
    /// About what a row takes together with its values, or zero if that is little.
    pub wide_row_bytes: usize,
}

impl Piece {
    pub fn new(batch: Batch, positions: Option<Vec<u32>>, groups: Vec<Id>) -> Self {
        Self { batch, positions, groups, standings: None, is_materialised: false, wide_row_bytes: 0 }
    }

    /// Without `groups` there is only one.
    pub fn of(rows: &Batch, groups: Option<&[Id]>, mask: &BooleanBuffer) -> Self {
        let positions = Vec::from_iter(mask.set_indices_u32());
        let groups = groups.map_or_else(|| vec![0; positions.len()], |groups| picked(groups, &positions));
        Self::new(rows.clone(), Some(positions), groups)
    }

    pub fn filter(&self, mask: &BooleanBuffer) -> Self {
        let kept = Vec::from_iter(mask.set_indices_u32());
        Self {
            batch: self.batch.clone(),
            groups: picked(&self.groups, &kept),
            standings: self.standings.as_ref().map(|own| picked(own, &kept)),
            positions: Some(self.positions.as_ref().map(|own| picked(own, &kept)).unwrap_or(kept)),
            is_materialised: false,
            wide_row_bytes: self.wide_row_bytes,
        }
    }

    pub fn rows(&self) -> Batch {
        match &self.positions {
            Some(positions) if positions.len() < self.batch.rows() => {
                self.batch.take(&Selection::new(positions.clone()))
            }
            _ => self.batch.clone(),
        }
    }

    /// About what each takes.
    pub fn row_bytes(&self) -> usize {
        self.batch.bytes() / self.batch.rows().max(1)
    }

    pub fn wide_bytes(&self) -> usize {
        self.wide_row_bytes * self.groups.len()
    }

    /// A copy of all their rows. There is at least one piece.
    pub fn concat(pieces: &[Self]) -> Self {
        let standings: Option<Vec<&[i64]>> = pieces.iter().map(|piece| piece.standings.as_deref()).collect();
        let rows: usize = pieces.iter().map(|piece| piece.groups.len()).sum();
        Self {
            batch: Batch::concat(&Vec::from_iter(pieces.iter().map(Self::rows))),
            positions: None,
            groups: pieces.iter().flat_map(|piece| &piece.groups).copied().collect(),
            standings: standings.map(|all| all.concat()),
            is_materialised: true,
            wide_row_bytes: pieces.iter().map(Self::wide_bytes).sum::<usize>() / rows.max(1),
        }
    }
}

fn picked<T: Copy>(values: &[T], positions: &[u32]) -> Vec<T> {
    positions.iter().map(|&row| values[row as usize]).collect()
}
