//! Sends rows so that their fixed columns are still fixed where they arrive.
//!
//! A batch of fixed rows is cut into one piece for each destination once. After that only its other columns are cut.
//! The pieces are never joined with other rows, because the receivers know them by their digests.

use baton_columns::{Batch, Column, IntSlice, Lineage, Selection, simd};
use baton_digest::Digest;

use super::{PIECE_ROWS, Routing};
use crate::{fixed::fixed_copy, join::ranks, keys::MISSING, lane::Downstream, order::Buckets};

/// How a batch of fixed rows is cut.
enum Cut {
    /// All rows have this destination.
    Whole(usize),
    Pieces(Vec<Piece>),
    /// The pieces would be too small to travel alone.
    Declined,
}

struct Piece {
    destination: usize,
    rows: Selection,
    /// Those rows of the fixed columns.
    fixed: Vec<Column>,
}

/// The rows for each destination, or `None` if they are better sent in the plain way.
pub(super) fn split(
    batch: &Batch,
    routing: Option<&Routing>,
    next: &Downstream,
) -> Option<Vec<(Option<usize>, Batch)>> {
    let entries = next.entries()?;
    let (positions, lineage) = Lineage::among(batch.columns())?;
    if !lineage.is_filter() || !lineage.is_dense() {
        return None;
    }
    // The rows, with these in place of the fixed columns.
    let with = |rows: &Batch, fixed: &[Column]| {
        let column = |(at, column): (usize, &Column)| {
            positions.iter().position(|&other| other == at).map_or_else(|| narrow(column), |at| fixed[at].clone())
        };
        Batch::new(rows.columns().iter().enumerate().map(column).collect(), rows.rows())
    };
    let whole = || with(batch, batch.project(&positions).columns());
    let Some(routing) = routing else { return Some(vec![(None, whole())]) };
    let key = Lineage::of(batch.project(&routing.key).columns())
        .filter(|_| routing.key.iter().all(|at| positions.contains(at)))?;
    let name = Digest::of_value((lineage.digest(), key.digest())).0;
    let cut = entries.get::<Cut>(name).or_else(|| {
        let cut = Cut::new(batch, (&positions, &lineage), routing, next);
        let pieces = if let Cut::Pieces(pieces) = &cut { &pieces[..] } else { &[] };
        let bytes =
            pieces.iter().map(|piece| 4 * piece.rows.rows() + piece.fixed.iter().map(Column::bytes).sum::<usize>());
        entries.get_or_make(name, bytes.sum(), || cut)
    })?;
    let pieces = match &*cut {
        Cut::Whole(destination) => return Some(vec![(Some(*destination), routing.sent(whole()))]),
        Cut::Pieces(pieces) => pieces,
        Cut::Declined => return None,
    };
    let row_of_base = lineage.mask().map(|mask| ranks(&mask));
    let send = |Piece { destination, rows, fixed }: &Piece| {
        let mut fixed = Batch::new(fixed.clone(), rows.rows());
        let rows = row_of_base.as_ref().map_or(rows.clone(), |row_of_base| {
            let mut rows = simd::map(&rows.positions().to_buffer::<i32>(), |base| row_of_base[base as usize]);
            fixed = fixed.filter(&simd::bits(&rows, |row| row != MISSING));
            rows.retain(|&row| row != MISSING);
            Selection::new(rows)
        });
        (rows.rows() > 0).then(|| (Some(*destination), routing.sent(with(&batch.take(&rows), fixed.columns()))))
    };
    Some(pieces.iter().filter_map(send).collect())
}

/// The same rows, materialised. Sums and other computed integers have 64 bits, and mostly need half of those.
fn narrow(column: &Column) -> Column {
    let is_wide =
        column.as_constant().is_none() && column.ints().is_some_and(|it| matches!(it.as_slice(), IntSlice::I64(_)));
    if is_wide && column.nulls().is_none() { column.compact() } else { column.materialise() }
}

impl Cut {
    /// The columns of `batch` at `positions` have `lineage`, and include the key.
    fn new(batch: &Batch, (positions, lineage): (&[usize], &Lineage), routing: &Routing, next: &Downstream) -> Self {
        let rows = lineage.base_rows();
        let base = |(at, column): (usize, &Column)| match positions.iter().position(|&other| other == at) {
            Some(at) => lineage.bases()[at].clone(),
            None => Column::null(column.data_type(), rows),
        };
        let targets = routing.targets(&Batch::new(batch.columns().iter().enumerate().map(base).collect(), rows), next);
        let suits_a_bundle = rows < PIECE_ROWS / 4 && routing.has_bundles(next);
        if !suits_a_bundle && targets.iter().all(|&target| target == targets[0]) {
            return Self::Whole(targets[0] as usize);
        }
        if rows < PIECE_ROWS * routing.destinations(next) {
            return Self::Declined;
        }
        let Buckets { rows, starts } =
            Buckets::new(&targets, targets.iter().max().map_or(0, |&last| last as usize + 1));
        let piece = |(destination, ends): (usize, &[u32])| {
            let rows = Selection::new(rows[ends[0] as usize..ends[1] as usize].to_vec());
            let fixed = lineage.bases().iter().map(|base| fixed_copy(&base.take(&rows))).collect();
            Piece { destination, rows, fixed }
        };
        Self::Pieces(starts.windows(2).enumerate().filter(|(_, ends)| ends[0] < ends[1]).map(piece).collect())
    }
}
