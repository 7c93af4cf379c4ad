//! Where the partitions, and the groups of peers, lie among a window's sorted rows.
//!
//! It is told row by row, so that each function is a flat loop in vector instructions. A loop for each partition would
//! mispredict its end, which costs more than the work on ten rows.

use std::cell::OnceCell;

use baton_columns::simd;
pub(super) use baton_functions::{look_up, zip};

/// Stretches of at least this many rows on average are filled one by one.
const LONG_ROWS: usize = 32;

pub(super) struct Layout {
    /// Each row's own number.
    pub rows: Vec<u32>,
    pub partitions: Stretches,
    pub peers: Stretches,
}

/// A cut of all rows into stretches.
pub(super) struct Stretches {
    /// The first row of each, and then the number of rows.
    pub bounds: Vec<u32>,
    numbers: OnceCell<Vec<u32>>,
    starts: OnceCell<Vec<u32>>,
    ends: OnceCell<Vec<u32>>,
}

impl Layout {
    /// Both lists are [`Stretches::bounds`].
    pub fn new(partitions: Vec<u32>, peers: Vec<u32>) -> Self {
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
    fn new(bounds: Vec<u32>) -> Self {
        Self { bounds, numbers: OnceCell::new(), starts: OnceCell::new(), ends: OnceCell::new() }
    }

    /// For each row, how many stretches come before its own.
    pub fn numbers(&self) -> &[u32] {
        self.numbers.get_or_init(|| {
            let mut numbers = vec![0; self.rows()];
            self.bounds[1..self.count()].iter().for_each(|&start| numbers[start as usize] = 1);
            let mut number = 0;
            for slot in &mut numbers {
                number += *slot;
                *slot = number;
            }
            numbers
        })
    }

    /// For each row, the first of its stretch.
    pub fn starts(&self) -> &[u32] {
        self.starts.get_or_init(|| self.spread(&self.bounds[..self.count()]))
    }

    /// For each row, the first after its stretch.
    pub fn ends(&self) -> &[u32] {
        self.ends.get_or_init(|| self.spread(&self.bounds[1..]))
    }

    fn count(&self) -> usize {
        self.bounds.len() - 1
    }

    fn rows(&self) -> usize {
        self.bounds[self.count()] as usize
    }

    /// Gives each row the value of its stretch.
    fn spread(&self, values: &[u32]) -> Vec<u32> {
        if self.count() == self.rows() {
            return values.to_vec();
        }
        if self.count() * LONG_ROWS > self.rows() {
            return look_up(values, self.numbers());
        }
        let mut spread = Vec::with_capacity(self.rows());
        values.iter().zip(&self.bounds[1..]).for_each(|(&value, &end)| spread.resize(end as usize, value));
        spread
    }
}
