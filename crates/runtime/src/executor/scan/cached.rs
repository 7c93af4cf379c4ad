//! The rows of a cached column that a scan has yet to give.

use std::collections::VecDeque;

use baton_columns::{Batch, Column};
use bytes::Bytes;

/// A batch of a file may be far smaller than its rows, so it is decoded only when they are due.
#[derive(Default)]
pub(super) struct CachedColumn {
    decoded: VecDeque<Column>,
    /// These follow. One that cannot be decoded stays, and the column then seems to lack rows.
    encoded: VecDeque<Bytes>,
}

impl CachedColumn {
    pub fn decoded(batches: impl Iterator<Item = Column>) -> Self {
        Self { decoded: batches.collect(), ..Self::default() }
    }

    pub fn encoded(batches: Vec<Bytes>) -> Self {
        Self { encoded: batches.into(), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.decoded.is_empty() && self.encoded.is_empty()
    }

    /// How many rows its next batch has.
    pub fn next_rows(&mut self) -> Option<usize> {
        self.batch(0).map(Column::rows)
    }

    /// What [`Self::take`] will give for so many rows, or else some number over `most_bytes`.
    pub fn bytes(&mut self, rows: usize, most_bytes: usize) -> usize {
        let (mut bytes, mut lacking, mut position) = (0, rows, 0);
        while lacking > 0
            && bytes <= most_bytes
            && let Some(next) = self.batch(position)
        {
            let piece = next.slice(0, next.rows().min(lacking));
            (lacking, position) = (lacking - piece.rows(), position + 1);
            // Where pieces are joined, each row may get its own copy of a text.
            bytes += match piece.rows() {
                all if all == rows => next.bytes() * rows / next.rows(),
                some => Batch::new(vec![piece], some).written_bytes(),
            };
        }
        bytes
    }

    /// The next rows, if it has so many. Mostly they are its next batch.
    pub fn take(&mut self, rows: usize) -> Option<Column> {
        let (mut pieces, mut lacking) = (Vec::new(), rows);
        while lacking > 0 {
            self.batch(0)?;
            let next = self.decoded.pop_front()?;
            let taken = next.rows().min(lacking);
            if taken < next.rows() {
                self.decoded.push_front(next.slice(taken, next.rows() - taken));
            }
            pieces.push(next.slice(0, taken));
            lacking -= taken;
        }
        if pieces.len() == 1 { pieces.pop() } else { Some(Column::concat(&pieces)) }
    }

    fn batch(&mut self, position: usize) -> Option<&Column> {
        while self.decoded.len() <= position {
            let batch = Batch::decode(self.encoded.front()?.clone()).ok()?;
            self.decoded.push_back(batch.column(0).clone());
            self.encoded.pop_front();
        }
        self.decoded.get(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch(values: &[f64]) -> Column {
        Column::from_floats(values.to_vec(), None)
    }

    #[test]
    fn columns_line_up_whatever_their_batches() {
        let mut rest = CachedColumn::decoded([batch(&[0.0, 1.0, 2.0]), batch(&[3.0]), batch(&[4.0, 5.0])].into_iter());
        let mut take = |rows| rest.take(rows).map(|column| column.floats().unwrap().to_vec());
        assert_eq!([take(2), take(3), take(2)], [Some(vec![0.0, 1.0]), Some(vec![2.0, 3.0, 4.0]), None]);
    }

    #[test]
    fn a_file_is_decoded_only_as_far_as_its_rows_may_fit() {
        let encoded = |_| Batch::new(vec![batch(&[0.5, 1.5, 2.5])], 3).encode();
        let mut rest = CachedColumn::encoded((0..100).map(encoded).collect());
        assert!(rest.bytes(300, 100) > 100 && rest.decoded.len() < 10);
        assert!(rest.take(300).is_some() && rest.is_empty());
    }
}
