//! Where the partitions, and the groups of peers, lie among a window's sorted rows.

use std::ops::Range;

/// Both lists hold the first row of each stretch, and then the number of rows.
pub(super) struct Layout {
    pub partition_starts: Vec<u32>,
    pub group_starts: Vec<u32>,
}

/// Where one row is.
pub(super) struct Place {
    pub row: u32,
    /// The rows of its partition.
    pub partition: Range<u32>,
    /// The rows that are its peers.
    pub peers: Range<u32>,
    /// The number of its group of peers.
    pub group: u32,
    /// The numbers of its partition's groups.
    pub groups: Range<u32>,
}

impl Layout {
    pub fn rows(&self) -> usize {
        self.group_starts.last().map_or(0, |&rows| rows as usize)
    }

    pub fn group_start(&self, group: u32) -> u32 {
        self.group_starts[group as usize]
    }

    /// One result for each row, in order.
    #[inline]
    pub fn map<T>(&self, mut result: impl FnMut(&Place) -> T) -> Vec<T> {
        let mut results = Vec::with_capacity(self.rows());
        let mut groups = 0..0;
        for partition in self.partition_starts.windows(2) {
            groups.start = groups.end;
            while self.group_start(groups.end) < partition[1] {
                groups.end += 1;
            }
            for group in groups.clone() {
                let peers = self.group_start(group)..self.group_start(group + 1);
                let partition = partition[0]..partition[1];
                let mut place = Place { row: 0, partition, peers: peers.clone(), group, groups: groups.clone() };
                for row in peers {
                    place.row = row;
                    results.push(result(&place));
                }
            }
        }
        results
    }
}
