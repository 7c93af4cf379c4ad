//! Where the key has few possible values and the order begins with an integer, a row that has no chance costs one look-up
//! and one comparison, both in vector instructions. Its group is never found, and a filter before is never applied to it.

use arrow::buffer::BooleanBuffer;
use baton_columns::{Batch, Column, Kernels};

use super::{PartialTopK, histograms::MOST_GROUPS, piece::Piece};
use crate::{Result, keys::Codes};

/// To test the rows that a filter has dropped too is cheaper than to copy the others, if those are one in so many.
const FILTER_GAP: usize = 8;

impl PartialTopK {
    /// The candidates among `rows`, whose leading `values` these are, if they can be found so.
    pub(super) fn coded_piece(&mut self, rows: &Batch, values: &[Column]) -> Result<Option<Piece>> {
        let keys = self.spec.key_types.len();
        let has_thresholds = self.kept_rows > 0 || self.thresholds.has_counted();
        if !has_thresholds || keys == 0 || values.len() == keys || self.spec.kernels != Kernels::Fast {
            return Ok(None);
        }
        let all = [&values[..=keys], rows.columns()].concat();
        let (all, kept) = unfiltered(&all).map_or((all.clone(), None), |(all, kept)| (all, Some(kept)));
        let (key, first) = (&all[..keys], &all[keys]);
        let (Some(ints), None) = (first.ints(), first.nulls()) else { return Ok(None) };
        let Some(codes) = Codes::of(key, first.rows()).filter(|codes| codes.count <= MOST_GROUPS) else {
            return Ok(None);
        };
        let possible = Vec::from_iter((0..codes.count as u32).map(|code| code.max(codes.codes.min() as u32)));
        let group_of_code = self.groups.insert(&codes.keys(&possible), codes.count)?;
        self.thresholds.resize(self.groups.len());

        let has_chance = self.thresholds.chances_by_code(&group_of_code, &codes.selection(), ints);
        let has_chance = kept.map_or(has_chance.clone(), |kept| &has_chance & &kept);
        let positions = Vec::from_iter(has_chance.set_indices_u32());
        let groups = positions.iter().map(|&row| group_of_code[codes.codes.get(row as usize) as usize]).collect();
        let flip = -i64::from(self.spec.directions[0].descending);
        let standings = positions.iter().map(|&row| ints.get(row as usize) ^ flip).collect();
        let mut piece = Piece::new(Batch::new(all[keys + 1..].to_vec(), first.rows()), Some(positions), groups);
        piece.standings = Some(standings);
        Ok(Some(piece))
    }
}

/// The columns as they were before a filter, and its mask; if it has kept many rows, and nobody has read those.
fn unfiltered(columns: &[Column]) -> Option<(Vec<Column>, BooleanBuffer)> {
    let (_, filter) = columns[0].as_unread_take()?;
    let mask = filter.mask().filter(|mask| mask.len() <= FILTER_GAP * filter.rows())?;
    let before =
        |column: &Column| column.as_unread_take().filter(|(_, own)| own.ptr_eq(filter)).map(|(from, _)| from.clone());
    Some((columns.iter().map(before).collect::<Option<_>>()?, mask.clone()))
}
