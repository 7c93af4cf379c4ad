//! How the numbers of one part of the state have moved, and so how much room each needs in a box.

use std::{collections::VecDeque, ops::Range};

use baton_columns::LARGEST_EXACT_INT;

/// Stands for NULL among the numbers. It is a NaN that no arithmetic gives.
pub(super) const NULL: f64 = f64::from_bits(0x7ff8_0000_0000_0bad);

/// No more versions are remembered.
const MOST_VERSIONS: usize = 32;
/// The largest step is looked for in at least so many versions.
const STEP_VERSIONS: u64 = 8;
/// In a column of more cells, one that has been still is likely to move as the others do.
const FEW_CELLS: usize = 16;

/// An interval for each of some numbers.
///
/// If both ends have the same bits, the number has those bits. It may then be [`NULL`], NaN or infinite. An interval
/// from minus to plus infinity holds anything, also NULL and NaN. The ends of any other are finite.
pub(super) struct Intervals {
    pub low: Vec<f64>,
    pub high: Vec<f64>,
}

#[derive(Default)]
pub(super) struct History {
    /// The newest first. They are not always of consecutive versions.
    past: VecDeque<(u64, Vec<f64>)>,
}

impl Intervals {
    pub fn contain(&self, numbers: &[f64]) -> bool {
        let holds = |((&low, &high), &number): ((&f64, &f64), &f64)| match low.to_bits() == high.to_bits() {
            true => number.to_bits() == low.to_bits(),
            false => is_unbounded(low, high) || (low <= number && number <= high),
        };
        self.low.iter().zip(&self.high).zip(numbers).all(holds)
    }

    /// Drops what is outside `outer`. Both contain the present numbers.
    pub fn narrow_to(&mut self, outer: &Self) {
        for (at, (low, high)) in self.low.iter_mut().zip(&mut self.high).enumerate() {
            let (least, most) = (outer.low[at], outer.high[at]);
            if least.to_bits() == most.to_bits() || is_unbounded(*low, *high) {
                (*low, *high) = (least, most);
            } else if *low < *high && low.max(least) < high.min(most) {
                (*low, *high) = (low.max(least), high.min(most));
            }
        }
    }
}

pub(super) fn is_unbounded(low: f64, high: f64) -> bool {
    low == f64::NEG_INFINITY && high == f64::INFINITY
}

impl History {
    /// Adds a version that is newer than all others, and keeps about `most_numbers` in all.
    pub fn push(&mut self, version: u64, numbers: Vec<f64>, most_numbers: usize) {
        self.past.truncate((most_numbers / numbers.len().max(1)).clamp(3, MOST_VERSIONS) - 1);
        self.past.push_front((version, numbers));
    }

    /// The history of other numbers, which are `present` now, and of which some are at these `positions` here.
    ///
    /// A new one is taken to have stood still. But the first `alike` are of one kind, so a new one among those is taken
    /// to have moved as the one that has ranged furthest.
    pub fn carried_over(&self, positions: &[Option<usize>], present: &[f64], alike: usize) -> Self {
        let Some((_, newest)) = self.past.front() else { return Self::default() };
        let range = |at: usize| self.past.iter().fold(0f64, |most, (_, then)| most.max((then[at] - newest[at]).abs()));
        let model = positions[..alike].iter().flatten().map(|&at| (range(at), at)).max_by(|a, b| a.0.total_cmp(&b.0));
        let carry = |then: &[f64]| {
            let number = |(at, position): (usize, &Option<usize>)| match (*position, model) {
                (Some(position), _) => then[position],
                (None, Some((_, model))) if at < alike => present[at] + (then[model] - newest[model]),
                (None, _) => present[at],
            };
            positions.iter().enumerate().map(number).collect()
        };
        Self { past: self.past.iter().map(|(version, then)| (*version, carry(then))).collect() }
    }

    /// Whether anything can be said of how the numbers move.
    pub fn has_steps(&self) -> bool {
        self.past.len() > 1
    }

    /// Intervals around the newest numbers that are likely to hold them for `horizon` versions.
    ///
    /// A number gets room for as far as it has ranged in as many versions, and for one more step. So one that drifts
    /// gets more for a longer horizon, and one that swings about a fixed point does not. `columns` are the stretches of
    /// numbers that are of one kind, and `caution` multiplies all room.
    pub fn intervals(&self, horizon: u64, caution: f64, columns: &[Range<usize>]) -> Intervals {
        let (now, newest) = &self.past[0];
        let within = |versions: u64| self.past.iter().take_while(|(then, _)| now - then <= versions).count().max(2);
        let (mut least, mut most, mut step) = (newest.clone(), newest.clone(), vec![0f64; newest.len()]);
        let (ranged, mut span) = (within(horizon), 1);
        let pairs = self.past.iter().zip(self.past.iter().skip(1)).take(within(horizon.max(STEP_VERSIONS)) - 1);
        for (age, ((later, after), (earlier, before))) in (1..).zip(pairs) {
            for (at, (&after, &before)) in after.iter().zip(before).enumerate() {
                let moved = if after.to_bits() == before.to_bits() { 0.0 } else { (after - before).abs() };
                step[at] = step[at].max(if moved.is_nan() { f64::INFINITY } else { moved / (later - earlier) as f64 });
                if age < ranged {
                    (least[at], most[at], span) = (least[at].min(before), most[at].max(before), now - earlier);
                }
            }
        }
        let stretch = horizon as f64 / span as f64;
        let room =
            |at: usize| if step[at] == 0.0 { 0.0 } else { caution * ((most[at] - least[at]) * stretch + step[at]) };
        let mut rooms: Vec<f64> = (0..newest.len()).map(room).collect();
        for column in columns.iter().filter(|column| column.len() > FEW_CELLS) {
            share_room(&mut rooms[column.clone()], &newest[column.clone()]);
        }
        let (low, high) = newest.iter().zip(rooms).map(|(&number, room)| interval(number, room)).unzip();
        Intervals { low, high }
    }
}

/// Gives each cell as much room as the one that needs most, unless that is out of all proportion to its own size.
fn share_room(rooms: &mut [f64], numbers: &[f64]) {
    let finite = || rooms.iter().zip(numbers).filter(|(room, _)| room.is_finite());
    let most = finite().fold(0f64, |most, (room, _)| most.max(*room));
    let most_share = finite().fold(0f64, |most, (room, number)| most.max(room / number.abs()));
    for (room, number) in rooms.iter_mut().zip(numbers).filter(|(room, number)| room.is_finite() && number.is_finite())
    {
        *room = room.max(if *number == 0.0 { most } else { most.min(most_share * number.abs()) });
    }
}

fn interval(number: f64, room: f64) -> (f64, f64) {
    let (low, high) = (number - room, number + room);
    match room == 0.0 {
        true => (number, number),
        // Larger ends might not be integers that a float holds exactly.
        false if low.abs().max(high.abs()) <= LARGEST_EXACT_INT as f64 && !low.is_nan() => (low, high),
        false => (f64::NEG_INFINITY, f64::INFINITY),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_weight_gets_the_room_of_the_others_and_a_new_bound_gets_none() {
        let mut history = History::default();
        history.push(1, vec![10.0, 20.0, 500.0], 1000);
        history.push(2, vec![11.0, 23.0, 500.0], 1000);
        let present = vec![26.0, 70.0, 500.0, 7.0];
        let mut history = history.carried_over(&[Some(1), None, Some(2), None], &present, 2);
        history.push(3, present, 1000);
        let intervals = history.intervals(4, 1.0, &[]);
        assert!(intervals.contain(&[32.0, 64.0, 500.0, 7.0]) && !intervals.contain(&[26.0, 70.0, 500.0, 8.0]));
    }
}
