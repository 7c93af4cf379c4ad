//! A lookup join against a table that is partitioned over all workers. The lane's rows stay where they are.
//!
//! ```text
//! rows ──► window ──► distinct keys ══► holders ══► their matches, in the order asked ──► joined rows
//! ```
//!
//! The lane collects a window of rows, and then has a [`Question`]: for each worker, the keys that it may hold. Whoever
//! drives the lane takes those to each worker's [`Holder`], and brings back its [`Answer`]. A window is large, as sorted
//! keys take fewer bits the more there are of them, and each window costs a message to every worker.
//!
//! | file | what it holds |
//! | --- | --- |
//! | `distinct` | a window's keys, each once |
//! | `directory` | which worker to ask for a key |
//! | `holder` | one worker's rows of the table, and its answers |
//! | `matches` | the answers, put together by key |
//! | `reuse` | the matches that an earlier fetch has got for the same keys |

mod directory;
mod distinct;
mod holder;
mod matches;
mod reuse;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use arrow::datatypes::SchemaRef;
use baton_columns::{Batch, Column, Kernels, is_stored_as_ints};
use baton_plan::{JoinKind, Partitioning, Pipe, has_floats};
use parking_lot::Mutex;

use self::{directory::Asked, distinct::KeyIds, matches::Matches, reuse::Cached};
pub use self::{
    directory::{Directory, Summary},
    holder::{Answer, Holder},
    reuse::MatchCache,
};
use super::{JoinSpec, Matcher};
use crate::{
    Result,
    coalesce::{Read, read_by},
    lane::{Downstream, Operation},
};

/// Twice as many rows would save one more bit of each key, and their matches would no longer fit the caches.
const MOST_WINDOW_ROWS: usize = 2 << 20;
/// What a row takes beside its columns while its key is sorted and its match is found.
const WORKING_BYTES: usize = 32;

/// The keys that a lane needs matches for before it can go on.
pub struct Question {
    /// Which of [`baton_plan::Stage::fetches`] asks.
    pub fetch: usize,
    /// Each worker that is asked, in ascending order, with what to give its [`Holder::answer`].
    pub requests: Vec<(usize, Batch)>,
    answers: Arc<Mutex<Option<Vec<Answer>>>>,
}

impl Question {
    /// Gives the lane the answers, in the order of the requests. It cannot be used again before.
    pub fn answer(self, answers: Vec<Answer>) {
        *self.answers.lock() = Some(answers);
    }
}

pub(crate) struct FetchSpec {
    join: Arc<JoinSpec>,
    partitioning: Partitioning,
    /// Of the table.
    schema: SchemaRef,
    /// Whether the key is one integer, which is then sent as an `Int64`, in ascending order.
    has_sorted_key: bool,
    /// Whether it only matters if a key has a match at all.
    asks_for_existence: bool,
    /// The left's columns that are read here or later.
    left_read: Read,
    /// By column of the table.
    origins: Vec<Origin>,
}

/// Where the asking lane gets a column of the table from.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// No operator reads it.
    Nowhere,
    /// It is this part of the key, so the lane has it already.
    Key(usize),
    Answer,
}

impl FetchSpec {
    pub fn new(
        pipe: &Pipe,
        join: &baton_plan::Join,
        partitioning: &Partitioning,
        schema: &SchemaRef,
        kernels: Kernels,
    ) -> Self {
        let (gives_pairs, left_read) = (join.kind.gives_right_columns(), read_by(std::slice::from_ref(pipe)));
        let added = if gives_pairs { schema.fields().len() } else { usize::from(join.kind == JoinKind::Mark) };
        let left_width = pipe.schema.fields().len() - added;
        let pair_read =
            if gives_pairs { left_read.clone() } else { Some(baton_plan::columns_of(&join.condition).into()) };
        let origin = |column: usize| {
            let is_read = pair_read.as_deref().is_none_or(|read: &BTreeSet<_>| read.contains(&(left_width + column)));
            // Equal floats may differ, in the sign of a zero.
            let part =
                join.keys.iter().position(|(_, key)| key.as_column() == Some(column) && !has_floats(&key.data_type));
            if is_read { part.map_or(Origin::Answer, Origin::Key) } else { Origin::Nowhere }
        };
        let is_one_int = matches!(&join.keys[..], [(key, _)] if is_stored_as_ints(&key.data_type)) && !join.nulls_match;
        Self {
            join: Arc::new(JoinSpec::new(join, &pipe.schema, kernels)),
            partitioning: partitioning.clone(),
            schema: schema.clone(),
            has_sorted_key: is_one_int && (kernels == Kernels::Fast || *partitioning == Partitioning::Range),
            asks_for_existence: !gives_pairs && join.condition.is_none(),
            origins: (0..schema.fields().len()).map(origin).collect(),
            left_read,
        }
    }

    /// All columns of the table, from the columns of an answer and the key of each row.
    fn table_rows(&self, answered: &Batch, key: &Batch) -> Batch {
        let mut answered_columns = answered.columns().iter();
        let column = |(at, origin): (usize, &Origin)| match origin {
            Origin::Nowhere => Column::null(self.schema.field(at).data_type(), key.rows()),
            Origin::Key(part) => key.column(*part).clone(),
            Origin::Answer => answered_columns.next().expect("both ends go by one plan").clone(),
        };
        Batch::new(self.origins.iter().enumerate().map(column).collect(), key.rows())
    }

    /// The rows as they wait: without the columns that no one reads, and with narrow integers.
    fn to_keep(&self, rows: &Batch) -> Batch {
        let keep = |(at, column): (usize, &Column)| match &self.left_read {
            Some(read) if !read.contains(&at) => Column::null(column.data_type(), rows.rows()),
            _ if is_stored_as_ints(column.data_type()) => column.compact(),
            _ => column.materialise(),
        };
        Batch::new(rows.columns().iter().enumerate().map(keep).collect(), rows.rows())
    }
}

pub(crate) struct Fetch {
    spec: Arc<FetchSpec>,
    /// See [`Question::fetch`].
    number: usize,
    directory: Arc<Directory>,
    matcher: Matcher,
    /// The rows that are in no window yet, and their sums.
    waiting: VecDeque<Waiting>,
    waiting_rows: usize,
    waiting_bytes: usize,
    window: Option<Window>,
    has_ended: bool,
}

struct Waiting {
    rows: Batch,
    key: Batch,
    /// Of the keys, if their matches are to be kept.
    digest: Option<u128>,
    /// With the matches that they are likely to get.
    bytes: usize,
}

/// Rows whose keys have been asked for.
struct Window {
    batches: VecDeque<Waiting>,
    bytes: usize,
    ids: KeyIds,
    progress: Progress,
}

enum Progress {
    /// With the distinct keys.
    Asked(Batch, Asked, Arc<Mutex<Option<Vec<Answer>>>>),
    Answered(Matches),
}

impl Fetch {
    pub fn new(spec: Arc<FetchSpec>, number: usize, directory: Arc<Directory>) -> Self {
        let matcher = Matcher { spec: spec.join.clone(), right_matched: Vec::new() };
        let (waiting, waiting_rows, waiting_bytes, window, has_ended) = Default::default();
        Self { spec, number, directory, matcher, waiting, waiting_rows, waiting_bytes, window, has_ended }
    }

    fn is_full(&self, rows: usize, bytes: usize) -> bool {
        rows >= MOST_WINDOW_ROWS || bytes >= self.directory.window_bytes
    }

    fn ask(&mut self, next: &mut Downstream) -> Result<Window> {
        let (mut batches, mut rows, mut bytes) = (VecDeque::new(), 0, 0);
        while (rows == 0 || !self.is_full(rows, bytes))
            && let Some(waiting) = self.waiting.pop_front()
        {
            (rows, bytes) = (rows + waiting.rows.rows(), bytes + waiting.bytes);
            batches.push_back(waiting);
        }
        (self.waiting_rows, self.waiting_bytes) = (self.waiting_rows - rows, self.waiting_bytes - bytes);
        let pieces = batches.iter().map(|waiting| &waiting.key);
        let (keys, ids) = match self.spec.has_sorted_key {
            true => KeyIds::sorted(&Vec::from_iter(pieces.map(|key| key.column(0)))),
            false => KeyIds::hashed(&Batch::concat(&Vec::from_iter(pieces.cloned())), self.spec.join.kernels)?,
        };
        let (requests, asked) = self.directory.address(&self.spec, &keys);
        let answers = Arc::<Mutex<_>>::default();
        next.ask(Question { fetch: self.number, requests, answers: answers.clone() });
        Ok(Window { batches, bytes, ids, progress: Progress::Asked(keys, asked, answers) })
    }

    /// Joins the window's next batch, and gives the window back unless that was its last.
    fn emit(&mut self, mut window: Window, next: &mut Downstream) -> Result<Option<Window>> {
        let matches = match window.progress {
            Progress::Answered(matches) => matches,
            Progress::Asked(keys, asked, answers) => {
                let answers = answers.lock().take().expect("a lane's question is answered before it goes on");
                next.reserve(2 * answers.iter().map(|answer| answer.rows.bytes()).sum::<usize>())?;
                Matches::new(&self.spec, &keys, &mut window.ids, asked, answers)
            }
        };
        let Waiting { rows, key, digest, .. } = window.batches.pop_front().expect("a window has rows");
        let cached =
            self.directory.cache.as_deref().zip(digest).map(|(cache, keys)| Cached::new(cache, &self.spec, keys));
        matches.join((&self.spec, &mut self.matcher), (rows, &key, window.ids.take(&key)), cached, next)?;
        Ok((!window.batches.is_empty()).then_some(Window { progress: Progress::Answered(matches), ..window }))
    }
}

impl Operation for Fetch {
    fn push(&mut self, rows: Batch, next: &mut Downstream) -> Result<()> {
        let rows = self.spec.to_keep(&rows);
        let key = Batch::new(self.spec.join.left_key.evaluate(&rows, next.iteration)?, rows.rows()).materialise();
        let cache = self.directory.cache.as_deref();
        let digest = cache.and_then(|_| reuse::digest(&self.spec, &key));
        if let Some(found) = cache.zip(digest).and_then(|(cache, keys)| Cached::new(cache, &self.spec, keys).get()) {
            return matches::join_row_by_row((&self.spec, &mut self.matcher), (rows, &key), found, next);
        }
        let bytes = rows.bytes() + key.bytes() + rows.rows() * (WORKING_BYTES + self.directory.bytes_per_key);
        (self.waiting_rows, self.waiting_bytes) = (self.waiting_rows + rows.rows(), self.waiting_bytes + bytes);
        self.waiting.push_back(Waiting { rows, key, digest, bytes });
        Ok(())
    }

    fn held_bytes(&self) -> usize {
        self.waiting_bytes + self.window.as_ref().map_or(0, |window| window.bytes)
    }

    fn resume(&mut self, next: &mut Downstream) -> Result<bool> {
        let is_due = self.waiting_rows > 0 && (self.has_ended || self.is_full(self.waiting_rows, self.waiting_bytes));
        self.window = match self.window.take() {
            Some(window) => self.emit(window, next)?,
            None if is_due => Some(self.ask(next)?),
            None => return Ok(false),
        };
        Ok(true)
    }

    fn finish(&mut self, _: &mut Downstream) -> Result<()> {
        self.has_ended = true;
        Ok(())
    }

    fn has_rows_to_resume(&self) -> bool {
        self.waiting_rows > 0 || self.window.is_some()
    }
}
