//! What a stage reads of the state, as numbers; and a box around those.
//!
//! Each table that the stage joins, and each rule set that it applies, is a **part**. A part has a shape and numbers.
//! A box holds the states whose parts have its shapes, and whose numbers are in its intervals. It may leave a part out.
//! Any row that meets that part is then in doubt.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use baton_columns::{BoundsContext, Iteration, RuleBounds, RuleShape};

use super::{
    SkipSpec,
    history::{History, Intervals},
    table::{TableBounds, TableShape},
};
use crate::Part;

/// A table is read in every version, so it must have at most one cell for so many rows of the source.
const ROWS_PER_CELL: usize = 8;
/// Its history may have one number for so many rows, or else this many.
const ROWS_PER_NUMBER: usize = 16;
const FEW_NUMBERS: usize = 1 << 14;
/// A part that keeps a shape for fewer versions than this is left out of boxes.
const STEADY_VERSIONS: u64 = 5;

#[derive(Clone)]
enum Shape {
    Table(Arc<TableShape>),
    Rules(Arc<RuleShape>),
}

/// One version's state. The parts are [`SkipSpec::tables`] and then the rule sets; `None` if one cannot be read.
pub(super) struct Point {
    pub version: u64,
    is_last: bool,
    parts: Vec<Option<(Shape, Vec<f64>)>>,
}

/// Follows the state from version to version.
pub(super) struct Tracker {
    spec: Arc<SkipSpec>,
    source_rows: usize,
    parts: Vec<Track>,
}

#[derive(Default)]
struct Track {
    shape: Option<Shape>,
    history: History,
    /// The version in which the shape was first seen, and for how long the one before had lasted.
    since: u64,
    lasted: Option<u64>,
}

/// A range of states.
pub(super) struct StateBox {
    versions: RangeInclusive<i64>,
    is_last: Option<bool>,
    parts: Vec<Option<(Shape, Intervals)>>,
    /// Each with its place in [`baton_plan::Stage::lookups`].
    tables: Vec<(usize, TableBounds)>,
    rules: Vec<RuleBounds>,
}

impl Shape {
    fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Table(own), Self::Table(other)) => own.is(other),
            (Self::Rules(own), Self::Rules(other)) => own == other,
            _ => false,
        }
    }

    #[expect(clippy::single_range_in_vec_init, reason = "the weights are the only column of a rule set")]
    fn columns(&self) -> Vec<Range<usize>> {
        match self {
            Self::Table(table) => table.columns(),
            Self::Rules(rules) => vec![0..rules.rules()],
        }
    }
}

impl Track {
    /// For how many more versions the shape is likely to last, if there is reason to think that it will change.
    fn life(&self, version: u64) -> Option<u64> {
        self.lasted.filter(|&lasted| version - self.since <= 2 * lasted.max(STEADY_VERSIONS))
    }

    fn is_steady(&self, version: u64) -> bool {
        self.shape.is_some() && self.lasted.is_none_or(|lasted| lasted.max(version - self.since) >= STEADY_VERSIONS)
    }
}

impl Tracker {
    pub fn new(spec: Arc<SkipSpec>, source_rows: usize) -> Self {
        let parts = (0..spec.tables.len() + spec.rule_calls.len()).map(|_| Track::default()).collect();
        Self { spec, source_rows, parts }
    }

    /// Forgets all versions. The shapes stay, as they are quickest to compare by their addresses.
    pub fn restart(&mut self) {
        self.parts.iter_mut().for_each(|track| *track = Track { shape: track.shape.take(), ..Track::default() });
    }

    pub fn read(&self, iteration: &Iteration, lookups: &[Arc<Part>]) -> Point {
        let tables = self.spec.tables.iter().zip(&self.parts).map(|(lookup, track)| {
            let part = &lookups[lookup.position];
            (part.rows() * lookup.read.len().max(1) <= self.source_rows / ROWS_PER_CELL).then_some(())?;
            let known = if let Some(Shape::Table(known)) = &track.shape { Some(known) } else { None };
            TableShape::read(lookup, part, known, iteration).map(|(shape, numbers)| (Shape::Table(shape), numbers))
        });
        let rules =
            self.spec.rule_calls.iter().map(|call| {
                iteration.rule_numbers(call).map(|(shape, numbers)| (Shape::Rules(Arc::new(shape)), numbers))
            });
        Point { version: iteration.version(), is_last: iteration.is_last(), parts: tables.chain(rules).collect() }
    }

    /// Notes a version that is newer than any before.
    pub fn note(&mut self, point: Point) {
        for (track, part) in self.parts.iter_mut().zip(point.parts) {
            let (shape, numbers) = part.unzip();
            if !matches!((&shape, &track.shape), (Some(now), Some(then)) if now.is(then)) {
                let lasted = track.shape.as_ref().map(|_| point.version - track.since);
                // Most rules outlive a change of their set, and go on moving as they did.
                let history = match (&shape, &track.shape, &numbers) {
                    (Some(Shape::Rules(now)), Some(Shape::Rules(then)), Some(numbers)) => {
                        track.history.carried_over(&now.positions_in(then), numbers, now.rules())
                    }
                    _ => History::default(),
                };
                *track = Track { shape, history, since: point.version, lasted };
            }
            if point.version <= self.spec.in_flight {
                track.history = History::default();
            }
            if let Some(numbers) = numbers {
                track.history.push(point.version, numbers, FEW_NUMBERS.max(self.source_rows / ROWS_PER_NUMBER));
            }
        }
    }

    /// Whether the newest version, which is `version`, and those before it show how the state moves. The versions
    /// up to `in_flight` all have the first state, so among them it is known not to move at all.
    pub fn has_steps(&self, version: u64) -> bool {
        version <= self.spec.in_flight
            || self.parts.iter().all(|track| !track.is_steady(version) || track.history.has_steps())
    }

    /// For how many versions a box is likely to last, if the numbers stay in it.
    pub fn longest_life(&self, version: u64) -> u64 {
        let steady = self.parts.iter().filter(|track| track.is_steady(version));
        // The versions with the first state all open at once, and any of them may be the first to get here.
        let left =
            if version <= self.spec.in_flight { self.spec.in_flight } else { self.spec.iterations + 1 - version };
        steady.filter_map(|track| track.life(version)).fold(left, u64::min)
    }

    /// A box around the newest version that is meant to last for `horizon` versions, and is within `outer`.
    pub fn surround(&self, iteration: &Iteration, horizon: u64, caution: f64, outer: Option<&StateBox>) -> StateBox {
        let version = iteration.version();
        let (mut tables, mut rules) = (Vec::new(), Vec::new());
        let part = |(at, track): (usize, &Track)| {
            let shape = track.shape.clone().filter(|_| track.is_steady(version))?;
            let mut intervals = track.history.intervals(horizon, caution, &shape.columns());
            if let Some((_, outer)) = outer.and_then(|outer| outer.parts[at].as_ref()) {
                intervals.narrow_to(outer);
            }
            match &shape {
                Shape::Table(table) => {
                    let lookup = &self.spec.tables[at];
                    tables.push((lookup.position, TableBounds::new(lookup, table, &intervals)));
                }
                Shape::Rules(set) => {
                    let call = &self.spec.rule_calls[at - self.spec.tables.len()];
                    rules.push(RuleBounds::new(call, set, &intervals.low, &intervals.high)?);
                }
            }
            Some((shape, intervals))
        };
        let parts = self.parts.iter().enumerate().map(part).collect();
        let versions = match self.spec.reads_iteration {
            true => version.saturating_sub(self.spec.in_flight - 1).max(1) as i64..=(version + horizon) as i64,
            false => 0..=i64::MAX,
        };
        StateBox { versions, is_last: self.spec.reads_last.then(|| iteration.is_last()), parts, tables, rules }
    }
}

impl StateBox {
    pub fn contains(&self, point: &Point) -> bool {
        let holds = |at: usize| match (&self.parts[at], &point.parts[at]) {
            (None, _) => true,
            (Some((shape, intervals)), Some((its, numbers))) => shape.is(its) && intervals.contain(numbers),
            (Some(_), None) => false,
        };
        self.versions.contains(&(point.version as i64))
            && self.is_last.is_none_or(|is_last| is_last == point.is_last)
            && (0..self.parts.len()).all(holds)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let intervals = self.parts.iter().flatten().map(|(_, intervals)| 2 * size_of_val(&intervals.low[..]));
        let tables = self.tables.iter().map(|(_, table)| table.bytes());
        intervals.chain(tables).chain(self.rules.iter().map(RuleBounds::bytes)).sum()
    }

    /// `iteration` is in the box.
    pub fn context<'a>(&'a self, iteration: &'a Iteration) -> BoundsContext<'a> {
        BoundsContext { iteration, versions: &self.versions, rules: &self.rules }
    }

    pub fn table(&self, lookup: usize) -> Option<&TableBounds> {
        self.tables.iter().find(|(position, _)| *position == lookup).map(|(_, table)| table)
    }
}
