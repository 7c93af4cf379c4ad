//! The worker group as a square, through which any worker reaches any other in two hops, by about `2 * sqrt(n)` links.
//!
//! ```text
//!   0   1   2          3 reaches 8 along its row to 5, and from there down the column.
//!   3 ──4─► 5          Each row has a hub, which stands between the row and the coordinator.
//!   6   7   8
//! ```
//!
//! An exchange that takes all columns costs each worker `2 * sqrt(n)` messages. One with few rows takes a narrower
//! [`Way`]. Through the middle column alone, 3 reaches 8 by 4 and 7, and an exchange costs each worker three messages.

use crate::Rank;

/// See the module.
#[derive(Clone, Copy, Debug)]
pub struct Grid {
    workers: usize,
    coordinator: Rank,
    width: usize,
    /// Only full rows count. Each worker that is left over joins one of them, and relays nothing.
    rows: usize,
}

impl Grid {
    /// The grid of a worker group of at least two.
    pub fn new(workers: usize, coordinator: Rank) -> Self {
        assert!(workers >= 2 && coordinator < workers, "a worker group has a coordinator and another worker");
        let width = (workers - 1).isqrt() + 1;
        Self { workers, coordinator, width, rows: workers / width }
    }

    /// How many columns it has. The column of a rank is the remainder of its division by this.
    pub fn width(&self) -> usize {
        self.width
    }

    /// A way through so many columns. Those with different `number`s begin at different columns, to share the work.
    pub fn way(self, columns: usize, number: usize) -> Way {
        Way { grid: self, columns: columns.clamp(1, self.width), number }
    }

    /// Who speaks to the coordinator for the row of `rank`. It is never the coordinator, which has enough to do.
    pub fn hub(&self, rank: Rank) -> Rank {
        self.hub_of_row(self.row(rank))
    }

    /// Every row's hub.
    pub fn hubs(&self) -> impl Iterator<Item = Rank> {
        (0..self.rows).map(|row| self.hub_of_row(row))
    }

    /// The workers in the row of `rank`, in order.
    pub fn row_of(&self, rank: Rank) -> impl Iterator<Item = Rank> {
        let row = self.row(rank);
        let left_over = (self.rows * self.width..self.workers).filter(move |&other| self.row(other) == row);
        (row * self.width..(row + 1) * self.width).chain(left_over)
    }

    fn row(&self, rank: Rank) -> usize {
        if rank < self.rows * self.width { rank / self.width } else { rank % self.width % self.rows }
    }

    fn hub_of_row(&self, row: usize) -> Rank {
        let first = row * self.width;
        if first == self.coordinator { first + 1 } else { first }
    }
}

/// How many columns are worth their messages, if each worker sends so much. A column takes two, which cost about as much
/// as half of what a channel may carry and stay quiet.
pub fn columns_for(sent_bytes: usize, quiet_bytes: usize) -> usize {
    sent_bytes.div_ceil((quiet_bytes / 2).max(1)).max(1)
}

/// The columns whose workers relay one edge in one version.
#[derive(Clone, Copy, Debug)]
pub struct Way {
    grid: Grid,
    columns: usize,
    number: usize,
}

impl Way {
    /// How many they are.
    pub fn columns(&self) -> usize {
        self.columns
    }

    /// For how many of the grid's columns each of them stands, at most.
    pub fn columns_each(&self) -> usize {
        self.grid.width.div_ceil(self.columns)
    }

    /// Whether rows also pass a relay in their receiver's row.
    pub fn has_second_relay(&self) -> bool {
        self.columns < self.grid.width
    }

    /// Who, in the row of `rank`, passes on rows for `to`. A narrow way spares the coordinator's column.
    pub fn relay(&self, rank: Rank, to: Rank) -> Rank {
        let Grid { width, coordinator, .. } = self.grid;
        let column = match self.has_second_relay() {
            true => coordinator + 1 + (self.number + to % width % self.columns) % (width - 1),
            false => to,
        };
        self.grid.row(rank) * width + column % width
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_rows_hold_everyone_once_and_no_one_has_many_links() {
        for workers in (2..70).chain([399, 400, 401, 1000]) {
            let (grid, side) = (Grid::new(workers, workers / 3), workers.isqrt() + 1);
            let mut everyone: Vec<_> = grid.hubs().flat_map(|hub| grid.row_of(hub)).collect();
            everyone.sort_unstable();
            assert!(everyone.into_iter().eq(0..workers));
            for rank in 0..workers {
                let row: BTreeSet<_> = grid.row_of(rank).collect();
                assert!(row.len() <= side + 2 && row.contains(&grid.hub(rank)) && grid.hub(rank) != grid.coordinator);
                let (wide, narrow) = (grid.way(workers, rank), grid.way(rank % grid.width, rank));
                assert!((0..workers).all(|to| row.contains(&wide.relay(rank, to))));
                assert!((0..workers).filter(|&to| wide.relay(rank, to) == rank).count() <= side + 1);
                let mut relays = (0..workers).map(|to| narrow.relay(rank, to));
                assert!(relays.all(|relay| row.contains(&relay) && relay != grid.coordinator));
            }
        }
    }
}
