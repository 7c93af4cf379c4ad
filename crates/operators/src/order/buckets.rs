//! A counting sort.

/// Row numbers, bucket by bucket, and ascending within each.
pub(crate) struct Buckets {
    pub rows: Vec<u32>,
    /// Where each bucket starts in `rows`, and then where the last one ends.
    pub starts: Vec<u32>,
}

impl Buckets {
    /// Sorts the rows by `targets`, which are all less than `count`.
    pub fn new(targets: &[u32], count: usize) -> Self {
        // Counting two places up leaves, after the rows have been dealt out, each start one place down.
        let mut starts = vec![0; count + 2];
        targets.iter().for_each(|&target| starts[target as usize + 2] += 1);
        for bucket in 2..starts.len() {
            starts[bucket] += starts[bucket - 1];
        }
        let mut rows = vec![0; targets.len()];
        for (row, &target) in targets.iter().enumerate() {
            let next = &mut starts[target as usize + 1];
            rows[*next as usize] = row as u32;
            *next += 1;
        }
        starts.pop();
        Self { rows, starts }
    }

    /// All rows in one bucket.
    pub fn single(rows: usize) -> Self {
        Self { rows: (0..rows as u32).collect(), starts: vec![0, rows as u32] }
    }
}
