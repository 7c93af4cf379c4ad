//! Where a run counts its rows, and what it finds there.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{EdgeId, NodeId, Operator, Placement, Plan, StageId, TableId};

/// A value may be in a sample so often, and be no more common than any other.
const CHANCE_REPEATS: f64 = 5.0;
/// No way to move so few rows is much slower than another.
const FEW_ROWS: f64 = 20_000.0;
/// A count must change by this factor to be news.
const LEAST_CHANGE: f64 = 1.5;

/// A place where the rows of one node can be counted, in each version.
#[derive(Clone, Debug)]
pub struct RowCounter {
    /// Where.
    pub site: Site,
    /// Of that stage or table. If it is replicated, only one worker may count.
    pub placement: Placement,
    /// How many the plan was made for.
    pub expected_rows: u64,
    /// Whether it is in a [reserve](crate::Pipe::ends_reserve), and so expects those only in a rare version.
    pub is_in_reserve: bool,
    /// The query that they come from; see [`crate::Node::origin`].
    pub origin: Arc<str>,
    /// Which rows it counts.
    pub subject: Subject,
}

/// Where a [`RowCounter`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Site {
    /// The rows that a stage's lanes take.
    Source(StageId),
    /// The rows that come out of a stage's operator, by its position in [`crate::Stage::operators`].
    Operator(StageId, usize),
    /// The rows that are sent down an edge, and their bytes.
    Edge(EdgeId),
    /// The rows of a table.
    Table(TableId),
    /// A sample of a column of a prepared table. Each worker is a part, whose `most_rows` have its most common value.
    Sample(TableId, usize),
}

/// Which rows those are, in the graph that the plan was cut from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// A node's own.
    Output(NodeId),
    /// A handover's, in a table that is not placed as the handover is.
    Prepared(NodeId),
    /// Those of a node's input at this position, once they have been hashed.
    Hashed(NodeId, usize),
    /// What is sent to a node for its input at this position: the rows, or an aggregate's partial groups.
    Sent(NodeId, usize),
    /// A column of a handover, by which its rows could be sharded.
    Key(NodeId, usize),
}

/// What a row counter shows, in one version or in the mean of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Count {
    /// All its rows.
    pub rows: f64,
    /// Those of the fullest lane, or part of a table.
    pub most_rows: f64,
    /// How many lanes or parts there are.
    pub parts: f64,
    /// Of an edge: the encoded bytes that went to other workers.
    pub bytes: f64,
}

impl Count {
    /// Of one lane or part.
    pub fn of_part(rows: u64) -> Self {
        Self { rows: rows as f64, most_rows: rows as f64, parts: 1.0, bytes: 0.0 }
    }

    /// Adds that of other lanes, in the same versions.
    pub fn merge(&mut self, other: Self) {
        self.rows += other.rows;
        self.most_rows = self.most_rows.max(other.most_rows);
        self.parts += other.parts;
        self.bytes += other.bytes;
    }

    /// This mean, with one more version of the same lanes, which is the `nth`.
    pub fn average_in(&mut self, version: Self, nth: u64) {
        let step = |mean: &mut f64, value: f64| *mean += (value - *mean) / nth as f64;
        step(&mut self.rows, version.rows);
        step(&mut self.most_rows, version.most_rows);
        step(&mut self.parts, version.parts);
        step(&mut self.bytes, version.bytes);
    }

    /// Of a sample: the share of the most common value, on the worker where that is greatest.
    pub fn commonest(self) -> Option<f64> {
        let share = if self.most_rows > CHANCE_REPEATS { self.most_rows * self.parts / self.rows } else { 0.0 };
        (self.rows > 0.0).then(|| share.min(1.0))
    }

    /// The share of the rows that one key would have, if it alone made the fullest part so full.
    pub fn hottest(self) -> Option<f64> {
        let share = (self.most_rows * self.parts - self.rows) / (self.rows * (self.parts - 1.0));
        (self.rows > 0.0 && self.parts > 1.0).then(|| share.clamp(0.0, 1.0))
    }
}

impl Plan {
    /// Whether a reserve has had rows, perhaps only because lanes had not yet given up their [shares](crate::Window::lane_share).
    pub fn may_have_missed(&self, shown: &[Count]) -> bool {
        let mut pipes = self.stages.iter().flat_map(|stage| stage.operators());
        let is_miss = |(row_counter, count): (&RowCounter, &Count)| match row_counter.site {
            Site::Operator(stage, at) => count.rows > 0.0 && self.stages[stage].operators()[at].ends_reserve(),
            _ => false,
        };
        pipes.any(|pipe| matches!(pipe.operator, Operator::PartialTopK { share: Some(_), .. }))
            && self.row_counters.iter().zip(shown).any(is_miss)
    }

    /// Whether what the row counters show is worth replanning, which takes some milliseconds. `before` is
    /// what they showed at the last attempt with this plan, which found nothing better for more iterations than are left now.
    pub fn is_news(&self, shown: &[Count], before: Option<&[Count]>) -> bool {
        let has_moved = |now: f64, then: f64| now.max(then) > LEAST_CHANGE * now.min(then).max(FEW_ROWS);
        match before {
            None => self
                .row_counters
                .iter()
                .zip(shown)
                .any(|(row_counter, now)| now.rows.max(row_counter.expected_rows as f64) > FEW_ROWS),
            // Where no rows were counted the guess still stood, so the first few are news too.
            Some(before) => shown.iter().zip(before).any(|(now, then)| {
                has_moved(now.rows, then.rows)
                    || has_moved(now.most_rows, then.most_rows)
                    || (then.rows == 0.0 && now.rows > 0.0)
            }),
        }
    }
}
