//! Where the partitions, and the groups of peers, lie among a window's sorted rows.
//!
//! It is told row by row, so that each function is a flat loop in vector instructions. A loop for each partition would
//! mispredict its end, which costs more than the work on ten rows.

use std::cell::OnceCell;

use arrow::{array::BooleanBufferBuilder, buffer::BooleanBuffer};
use baton_columns::simd;
pub(super) use baton_functions::{look_up, zip};

pub(super) struct Layout {
    /// Each row's own number.
    pub rows: Vec<u32>,
    pub partitions: Stretches,
    pub peers: Stretches,
}

/// A cut of all rows into stretches.
pub(super) struct Stretches {
    /// For each row but the last, whether it ends one.
    changes: BooleanBuffer,
    bounds: OnceCell<Vec<u32>>,
    numbers: OnceCell<Vec<u32>>,
    starts: OnceCell<Vec<u32>>,
    ends: OnceCell<Vec<u32>>,
}

impl Layout {
    /// Both are [`Stretches::changes`].
    pub fn new(partitions: BooleanBuffer, peers: BooleanBuffer) -> Self {
        let (partitions, peers) = (Stretches::new(partitions), Stretches::new(peers));
        Self { rows: (0..partitions.rows() as u32).collect(), partitions, peers }
    }

    /// For each row, the number of its partition's first group of peers.
    pub fn first_groups(&self) -> Vec<u32> {
        look_up(self.peers.numbers(), self.partitions.starts())
    }

    /// For each row, the number after that of its partition's last group of peers.
    pub fn end_groups(&self) -> Vec<u32> {
        let numbers = self.peers.numbers();
        simd::map(self.partitions.ends(), |end| numbers[end as usize - 1] + 1)
    }
}

impl Stretches {
    fn new(changes: BooleanBuffer) -> Self {
        let (bounds, numbers, starts, ends) = Default::default();
        Self { changes, bounds, numbers, starts, ends }
    }

    /// The first row of each, and then the number of rows.
    pub fn bounds(&self) -> &[u32] {
        self.bounds.get_or_init(|| simd::run_bounds(&self.changes))
    }

    /// For each row, how many stretches come before its own.
    pub fn numbers(&self) -> &[u32] {
        self.numbers.get_or_init(|| simd::run_numbers(&self.changes))
    }

    /// For each row, the first of its stretch.
    pub fn starts(&self) -> &[u32] {
        self.starts.get_or_init(|| simd::run_firsts(&self.changes))
    }

    /// For each row, the first after its stretch.
    pub fn ends(&self) -> &[u32] {
        self.ends.get_or_init(|| match self.changes.has_false() {
            true => look_up(&self.bounds()[1..], self.numbers()),
            false => (1..self.rows() as u32 + 1).collect(),
        })
    }

    /// For each row, whether the one `offset` further on is in its stretch. That is fewer than all rows, and takes a pass
    /// over a bitmap for each.
    pub fn reaches(&self, offset: i64) -> BooleanBuffer {
        let distance = offset.unsigned_abs() as usize;
        let pairs = self.rows() - distance;
        let crosses =
            (0..distance).fold(BooleanBuffer::new_unset(pairs), |any, at| &any | &self.changes.slice(at, pairs));
        let mut reaches = BooleanBufferBuilder::new(self.rows());
        reaches.append_n(if offset < 0 { distance } else { 0 }, false);
        reaches.append_buffer(&!&crosses);
        reaches.append_n(self.rows() - reaches.len(), false);
        reaches.finish()
    }

    fn rows(&self) -> usize {
        self.changes.len() + 1
    }
}
