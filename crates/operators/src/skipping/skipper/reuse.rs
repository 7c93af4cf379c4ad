//! Lets a skipper serve a later epoch, or another run with the same stage.
//!
//! A remainder holds for every state in its box, whichever run or version that state belongs to. So all that is needed
//! is to keep the boxes, and to forget what has been seen of the versions.

use std::sync::{Arc, Weak};

use baton_columns::Batch;
use parking_lot::Mutex;

use super::{Attempts, Level, MOST_LEVELS, Skipper};
use crate::skipping::{
    Remainder,
    state::{Point, StateBox},
};

/// Rows that come later are in doubt in the boxes that were made before. If more than one row in so many is, new boxes
/// are cheaper.
const ROWS_PER_GAINED_ROW: usize = 6;
/// No more boxes are retired.
const MOST_RETIRED: usize = 8;

/// The widest boxes of all skippers that have one stage and the same rows, for as long as any of them keeps a box.
#[derive(Default)]
pub struct SharedBoxes(Mutex<Vec<(Weak<StateBox>, Weak<Remainder>)>>);

impl SharedBoxes {
    pub(super) fn add(&self, level: &Level) {
        let (mut all, state) = (self.0.lock(), Arc::downgrade(&level.state));
        all.retain(|(other, remainder)| remainder.strong_count() > 0 && !other.ptr_eq(&state));
        all.push((state, Arc::downgrade(&level.remainder)));
    }

    fn levels(&self) -> Vec<Level> {
        let level = |(state, remainder): &(Weak<_>, Weak<_>)| {
            Some(Level { state: state.upgrade()?, remainder: remainder.upgrade()?, made_in: 0, is_reused: true })
        };
        self.0.lock().iter().filter_map(level).collect()
    }
}

impl Skipper {
    /// From now on it shares these, which must be for its stage and for the rows that it has now.
    pub fn share(&mut self, boxes: Arc<SharedBoxes>) {
        self.levels.first().into_iter().chain(&self.retired).for_each(|level| boxes.add(level));
        self.shared = boxes;
    }

    fn has_retired(&self, level: &Level) -> bool {
        self.retired.iter().any(|retired| Arc::ptr_eq(&retired.state, &level.state))
    }

    /// From now on it keeps the widest boxes that the state leaves, or drops those that it has.
    pub fn keep_retired(&mut self, keeps_retired: bool) {
        self.keeps_retired = keeps_retired;
        self.retired.retain(|_| keeps_retired);
    }

    /// What the retired boxes take, with their remainders.
    pub fn retired_bytes(&self) -> usize {
        self.retired.iter().map(Level::footprint).sum()
    }

    /// The same for all of its boxes.
    pub fn bytes(&self) -> usize {
        self.retired_bytes()
            + self.levels.iter().filter(|level| !self.has_retired(level)).map(Level::footprint).sum::<usize>()
    }

    /// The versions that follow are those of another run.
    pub fn restart(&mut self) {
        self.leave_boxes(0);
        self.tracker.restart();
        (self.attempts, self.newest) = ([Attempts::FIRST; MOST_LEVELS], 0);
    }

    /// The table has these rows too. `None` if they are so many that it is better to begin again.
    pub fn gain(mut self, batches: &[Batch]) -> Option<Self> {
        if batches.is_empty() {
            return Some(self);
        }
        let gained = Remainder::whole(batches, self.spec.operators);
        self.gained_rows += gained.rows;
        // The next version makes a narrow box, which settles most of the new rows.
        self.levels.truncate(1);
        self.attempts[1..].fill(Attempts::FIRST);
        let remainders = self.levels.iter_mut().chain(&mut self.retired).map(|level| &mut level.remainder);
        for remainder in remainders.chain([&mut self.table]) {
            *remainder = Arc::new(remainder.with_rows_of(&gained));
        }
        self.share(Arc::default());
        (self.gained_rows <= self.table.rows / ROWS_PER_GAINED_ROW).then_some(self)
    }

    /// Drops the levels from `depth` on. The earliest of the widest ones are kept, as every run begins with those.
    pub(super) fn leave_boxes(&mut self, depth: usize) {
        let left = self.levels.drain(depth..).next();
        if let Some(widest) = left.filter(|widest| depth == 0 && self.keeps_retired && !self.has_retired(widest))
            && self.retired.len() < MOST_RETIRED
            && self.retired_bytes() + widest.footprint() <= self.most_bytes
            && self.retired.iter().chain([&widest]).map(|level| level.remainder.footprint()).sum::<usize>()
                <= self.room_bytes
        {
            self.retired.push(widest);
        }
    }

    /// Takes up the best known box that holds the state, if it has no box. A retired one stays so, and keeps its place.
    pub(super) fn reuse_box(&mut self, point: &Point) {
        let known = if self.levels.is_empty() { self.shared.levels() } else { Vec::new() };
        let holding = known.into_iter().filter(|level| level.state.contains(point));
        if let Some(best) = holding.min_by_key(|level| level.remainder.rows) {
            self.levels.push(best);
            self.attempts[1..].fill(Attempts::FIRST);
        }
    }
}

impl Level {
    fn footprint(&self) -> usize {
        self.state.bytes() + self.remainder.footprint()
    }
}

impl Remainder {
    /// The same, with all rows of `more` in doubt too.
    fn with_rows_of(&self, more: &Self) -> Self {
        Self {
            pieces: [&self.pieces[..], &more.pieces].concat(),
            rows: self.rows + more.rows,
            bytes: self.bytes,
            groups: self.groups.clone(),
            stats: self.stats.clone(),
        }
    }

    /// The memory that it takes beyond the table.
    fn footprint(&self) -> usize {
        let masks = self.pieces.iter().filter_map(|piece| piece.mask.as_ref()).map(|mask| mask.len() / 8);
        self.bytes + masks.chain(self.groups.values().map(Batch::bytes)).sum::<usize>()
    }
}
