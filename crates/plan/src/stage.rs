//! Where, and how often, a workflow's operators run.
//!
//! A **stage** is a tree of fused operators. It has one source, may look rows up in complete **tables**, and sends
//! its rows down **edges**. An edge ends in another stage's source or in a table. A stage runs in **lanes**: each
//! lane takes its own part of the source, on one thread at a time, and shares nothing with the others.
//!
//! No plan can deadlock. An edge that ends in a table never stops its sender, and an edge ends in a stage only if
//! stopping its sender cannot hold up a table that the stage waits for.

use std::{fmt::Debug, str::FromStr, sync::Arc};

use arrow::datatypes::SchemaRef;
use datafusion_common::ScalarValue;

use crate::{Aggregation, Expr, Graph, Join, Replan, Reuse, RowCounter, SortKey, Top, Window};

/// A position in [`Plan::stages`].
pub type StageId = usize;
/// A position in [`Plan::edges`].
pub type EdgeId = usize;
/// A position in [`Plan::tables`].
pub type TableId = usize;

/// In a grid, a channel of a broadcast or to the coordinator stays quiet with so many times the bytes of any other.
/// There a relay always saves the busiest worker some work, and the limit only keeps large tables flowing while they
/// are made.
pub const FUNNEL_FACTOR: usize = 16;

/// What the planner is told about the run. All its workers use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Sizing {
    /// How many workers it is planned for. After a failure a few less may run it.
    pub workers: usize,
    /// How many shards its keys are hashed into; at least one for each worker.
    pub shards: usize,
    /// How many compute threads each worker has, or has rows for.
    pub threads: usize,
    /// Whether they reach each other over loopback, where a byte costs little more than a copy.
    pub is_loopback: bool,
    /// If they are wired as a grid: the most bytes that a channel sends through a relay, in one version.
    pub quiet_bytes: Option<usize>,
    /// Keeps every column that a rule could name or that could break a tie, and not only those that are likely to.
    pub all_rule_columns: bool,
    /// Keeps every column that could break a window's ties, and not only those that are likely to.
    pub all_tie_breakers: bool,
    /// Carries errors as values, and fails only if one reaches a result. Without this a plan is faster, but stops at
    /// any expression that fails, which says nothing yet about the run.
    pub tracks_errors: bool,
    /// The memory that each worker has for its tables.
    pub table_bytes: u64,
    /// How it chooses where rows go.
    pub strategy: Strategy,
    /// The rewrite rules that are switched off, as `baton_optimizer::DisabledRules` encodes them. Zero is none.
    pub disabled_rules: u64,
    /// With how many others a worker usually shares its machine.
    #[serde(default)]
    pub neighbours: usize,
}

impl Sizing {
    /// How much the quiet channels of one edge may bring one worker in one version, where so many `edges` cross the
    /// network in each of so many unfinished `versions`. Their rows need no credit, so all that can be on their way to a
    /// worker must fit in a quarter of its memory for tables. As much again can wait in it as a relay.
    pub fn quiet_room_bytes(&self, edges: usize, versions: u64) -> usize {
        self.table_bytes as usize / 4 / edges / versions as usize
    }
}

/// How the planner chooses among the ways to move rows. All give the same answer, so tests try each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Strategy {
    /// By estimated time.
    #[default]
    Cheapest,
    /// Hashes wherever it can, as if no table were small.
    Shuffle,
    /// Fetches by key wherever it can.
    Fetch,
    /// By chance, from this seed.
    Random(u64),
    /// Goes by machine wherever it can.
    Machines,
}

impl FromStr for Strategy {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "cheapest" => Ok(Self::Cheapest),
            "shuffle" => Ok(Self::Shuffle),
            "fetch" => Ok(Self::Fetch),
            "machines" => Ok(Self::Machines),
            seed => seed
                .parse()
                .map(Self::Random)
                .map_err(|_| format!("`{text}` is not `machines`, `cheapest`, `fetch`, `shuffle` or a seed")),
        }
    }
}

/// A workflow, ready to run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// What it was made from.
    pub graph: Arc<Graph>,
    /// What it was made for.
    pub sizing: Sizing,
    /// Every stage, each after those that feed it.
    pub stages: Vec<Stage>,
    /// Every edge.
    pub edges: Vec<Edge>,
    /// Every table.
    pub tables: Vec<Table>,
    /// Where the loop's rows can be counted.
    pub row_counters: Vec<RowCounter>,
    /// What was known beyond the graph.
    pub replan: Replan,
}

/// How often a stage runs, or a table is filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Scope {
    /// Before the loop, and only if a table that it leads to is needed and missing. Such a table is **prepared**.
    Once,
    /// In each iteration.
    EachVersion,
    /// Inside Loop End, before a version opens. These stages read only the state and each other's tables.
    Until,
}

/// Where a stage's lanes are, or where a table's rows are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Placement {
    /// Each row is on one worker, no matter which. A stage has a lane for each thread.
    Scattered,
    /// Each row is in the shard that its key hashes to. A stage has a lane for each shard.
    Sharded,
    /// Every worker has all rows. A stage has one lane on each, and they all do the same work.
    Replicated,
    /// The worker that holds Loop End has all rows. A stage has one lane there, and its rows keep their order.
    Coordinator,
}

/// Fused operators, between two exchanges.
#[derive(Clone, Debug)]
pub struct Stage {
    /// How often it runs.
    pub scope: Scope,
    /// Where it runs.
    pub placement: Placement,
    /// Where its rows come from.
    pub source: Source,
    /// Each of these gets every row of the source.
    pub pipes: Vec<Pipe>,
    /// Whether an iteration may leave out the rows that are settled. See [`crate::Settling`].
    pub skips_settled_rows: bool,
}

/// Where a stage's rows come from.
#[derive(Clone, Debug)]
pub enum Source {
    /// These columns of all of these inputs, which have them at the same positions. The stage is scattered.
    Inputs {
        /// Positions in [`Graph::inputs`].
        inputs: Vec<usize>,
        /// Positions in their schema, ascending.
        columns: Vec<usize>,
        /// Those of them that must be decoded even if no operator reads them. See [`crate::Input::checked_columns`].
        checked: Vec<usize>,
    },
    /// A complete table. It is placed as the stage is; but a scattered stage may also read a sharded table, and a
    /// stage at the coordinator a replicated one.
    Table(TableId),
    /// The edges that end in this stage, as their rows arrive. They have the same scope as the stage.
    Edges,
    /// Constant rows. The stage is replicated, or at the coordinator.
    Values(SchemaRef, Vec<Vec<ScalarValue>>),
    /// The saved rows of one of [`Graph::carried`], each followed by the version that wrote it, as an `Int64`. The
    /// stage is scattered.
    Checkpoint(usize),
}

/// An operator, and those that read it.
#[derive(Clone, Debug)]
pub struct Pipe {
    /// What it does.
    pub operator: Operator,
    /// The columns that it gives.
    pub schema: SchemaRef,
    /// The query that it came from; see [`crate::Node::origin`].
    pub origin: Arc<str>,
    /// What it need not do again in each version.
    pub reuse: Reuse,
    /// Each of these gets every row that it gives.
    pub readers: Vec<Pipe>,
}

/// What a lane does to its rows. Each is its [`crate::Relation`], applied to the lane's rows alone.
#[derive(Clone, Debug, PartialEq)]
pub enum Operator {
    /// One column for each expression.
    Project(Vec<Expr>),
    /// The rows of which the condition is true.
    Filter(Expr),
    /// The lane's rows are the left side, and the table is the right: the lane's shard of it if it is sharded, and
    /// else all that this worker has. A right or full join is used only where no other lane sees the same right rows
    /// with other left rows.
    Join(TableId, Join),
    /// The same, but the right side is the whole table, of which each worker has a part. The lane sends its keys to
    /// the workers that hold them, and gets their matches back. It runs only before the loop, in a stage that is on all
    /// workers, and is never a right or a full join.
    Fetch(TableId, Join, Partitioning),
    /// All rows of a group are in this lane.
    Aggregate(Aggregation),
    /// Gives the keys, then one column for each call that only [`Operator::MergeAggregate`] can read, and whose type
    /// in [`Pipe::schema`] means nothing. It may give a group more than once. No call is `DISTINCT`.
    PartialAggregate(Aggregation),
    /// Merges some of the groups of the [`Operator::PartialAggregate`] that has the same aggregation, and gives what that does.
    PartialMerge(Aggregation),
    /// Completes the [`Operator::PartialAggregate`] that has the same aggregation.
    MergeAggregate(Aggregation),
    /// All rows of a partition are in this lane.
    Window(Window),
    /// Drops rows that cannot be among the first so many of their group, in the given order. It keeps those that tie
    /// with the last of them, and may keep more.
    PartialTopK {
        /// What the rows are grouped by.
        keys: Vec<Expr>,
        /// The order within a group.
        order_by: Vec<SortKey>,
        /// How many of each group matter.
        limit: Limit,
        /// If there is one, it keeps only so many, until a [reserve](crate::Pipe::ends_reserve) has had rows. It then gives one
        /// more column, which is true of the last row of each group that it may have cut short of the limit, and else NULL.
        share: Option<usize>,
    },
    /// The list columns at these positions are replaced by their items.
    Unnest(Vec<usize>),
    /// Sorts, and gives a stretch of the rows, in order.
    Top(Top),
    /// One row, or an error.
    Single,
    /// Passes everything on, except in the last iteration, in which its readers do not run at all.
    UnlessLast,
    /// Sends the rows down an edge. It has no readers, and each edge has one.
    Send(EdgeId),
}

/// How the rows that an [`Operator::Fetch`] looks for are divided among the workers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Partitioning {
    /// The table is sharded by the join's keys at these positions.
    Hash(Vec<usize>),
    /// The table is scattered, and each worker tells the others which ranges of the key it has. That is right for any
    /// table, and fast for one that was read from sorted files.
    Range,
}

impl Partitioning {
    /// Whether a join's key has ranges: it is one integer, date or timestamp, and NULL matches nothing.
    pub fn may_be_by_range(join: &Join) -> bool {
        use arrow::datatypes::DataType::*;
        let [(key, _)] = &join.keys[..] else { return false };
        let is_int = matches!(key.data_type, Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32);
        !join.nulls_match && (is_int || matches!(key.data_type, Date32 | Date64 | Timestamp(..)))
    }
}

/// How many rows of a group matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Limit {
    /// So many.
    Rows(usize),
    /// The greatest value in a column of integers in the state, such as each region's quota.
    State {
        /// A position in [`Graph::state`].
        table: usize,
        /// A position in its schema.
        column: usize,
    },
}

/// A way from one stage's lanes to others.
#[derive(Clone, Debug)]
pub struct Edge {
    /// The stage that sends. The edge has its scope.
    pub from: StageId,
    /// Who gets each row.
    pub route: Route,
    /// Where it ends. Several edges may end in one place.
    pub to: Target,
}

/// Who gets a row.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Route {
    /// The worker that made it; and the same shard, if both ends are sharded.
    Local,
    /// The shard that the columns at these positions hash to. Equal values of one type hash alike.
    Hash(Vec<usize>),
    /// As [`Route::Hash`], and each row arrives with one more column, an `Int32` that stands for the worker that sent it.
    Ask(Vec<usize>),
    /// The worker that the last column stands for, which has come down a [`Route::Ask`] in the same version. The row
    /// arrives without that column, in a scattered table.
    Answer,
    /// Every worker.
    Broadcast,
    /// The worker that holds Loop End.
    Coordinator,
    /// A lane on the machine that made it, by the hash of these columns. A lane gets all rows of its shards that the
    /// machine has made, but those are not the shards of its worker. It ends in a sharded stage of the loop.
    Combine(Vec<usize>),
    /// One worker on each machine, in a scattered stage of the loop.
    Machines,
    /// Every worker on the machine that made it. Its rows have come down a [`Route::Machines`].
    Neighbours,
}

impl Route {
    /// Whether all senders have a channel to the same receivers, so that relays can merge those.
    pub fn is_all_to_all(&self) -> bool {
        !matches!(self, Self::Local | Self::Combine(_) | Self::Machines | Self::Neighbours)
    }

    /// Whether rows leave their worker, but not their machine.
    pub fn is_within_machine(&self) -> bool {
        matches!(self, Self::Combine(_) | Self::Neighbours)
    }
}

/// Where an edge ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub enum Target {
    /// In a stage whose source is [`Source::Edges`].
    Stage(StageId),
    /// In a table, which is complete once all its edges have closed the version.
    Table(TableId),
}

/// Rows at rest.
#[derive(Clone, Debug)]
pub struct Table {
    /// What it is for.
    pub role: Role,
    /// How often it is filled.
    pub scope: Scope,
    /// Where its rows are.
    pub placement: Placement,
    /// Its columns.
    pub schema: SchemaRef,
    /// For a prepared table: two with the same fingerprint have the same rows, in whatever run. If they are sharded,
    /// they have the same key too.
    pub fingerprint: u128,
    /// For a prepared table each of whose rows comes from one split, on the worker that has read it.
    pub by_split: Option<crate::SplitFingerprint>,
    /// Whether a join is expected to find several of its rows for a key.
    pub has_repeats: bool,
}

/// What a table is for. The numbers are positions in the lists of [`Graph`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// Filled by edges, and read by stages.
    Rows,
    /// Given by the version's marker. Replicated. Stages of [`Scope::Until`] read it too.
    State(usize),
    /// Given by Loop End: the state that `next` reads. At the coordinator.
    NewestState(usize),
    /// Given by the worker: what the version before left. Sharded by its key.
    Carried(usize),
    /// Taken by Loop End: the first versions. Once, at the coordinator, ordered by all columns.
    StartState(usize),
    /// Taken by Loop End: the next version. At the coordinator, ordered by all columns.
    NextState(usize),
    /// Taken by Loop End: the rows of `until`. At the coordinator.
    Until,
    /// Taken by the worker, for a run that has saved nothing: the rows of `start`. Once, sharded by the key.
    StartCarried(usize),
    /// Taken by the worker, for any other run: the rows of [`Source::Checkpoint`]. Once, sharded by the key.
    SavedCarried(usize),
    /// Taken by the worker: the rows of `update`, if there is one. Sharded by the key.
    Update(usize),
    /// Taken by the worker: the keys of `delete`, if there is one. Sharded by them.
    Delete(usize),
    /// Taken by the workers, which sort the rows by ranges and save them. Scattered, or at the coordinator.
    Sink(usize),
}

impl Pipe {
    /// Whether it gets the rows of a **reserve**: a branch that a rewrite keeps for a version in which its short cut fails.
    pub fn ends_reserve(&self) -> bool {
        matches!(&self.operator, Operator::Filter(condition) if condition.known_share() == Some(0.0))
    }
}

impl Stage {
    /// Every operator of the stage, each before its readers.
    pub fn operators(&self) -> Vec<&Pipe> {
        fn visit<'a>(pipes: &'a [Pipe], all: &mut Vec<&'a Pipe>) {
            for pipe in pipes {
                all.push(pipe);
                visit(&pipe.readers, all);
            }
        }
        let mut all = Vec::new();
        visit(&self.pipes, &mut all);
        all
    }

    /// The tables that its joins look rows up in. They must be complete before it starts.
    pub fn lookups(&self) -> Vec<TableId> {
        let table = |pipe: &Pipe| if let Operator::Join(table, _) = pipe.operator { Some(table) } else { None };
        self.operators().into_iter().filter_map(table).collect()
    }

    /// For each [`Operator::Fetch`]: its position in [`Self::operators`], and its table. That must be complete on every
    /// worker before the stage starts on any.
    pub fn fetches(&self) -> Vec<(usize, TableId)> {
        let fetch = |(at, pipe): (usize, &Pipe)| match pipe.operator {
            Operator::Fetch(table, ..) => Some((at, table)),
            _ => None,
        };
        self.operators().into_iter().enumerate().filter_map(fetch).collect()
    }

    /// The tables of both, and its source if that is a table.
    pub fn tables_read(&self) -> Vec<TableId> {
        let mut tables = self.lookups();
        tables.extend(self.fetches().into_iter().map(|(_, table)| table));
        if let Source::Table(table) = self.source {
            tables.push(table);
        }
        tables
    }
}

impl Plan {
    /// Whether rows come to a stage by such a route.
    pub fn is_fed_by(&self, stage: StageId, test: impl Fn(&Route) -> bool) -> bool {
        self.edges.iter().any(|edge| edge.to == Target::Stage(stage) && test(&edge.route))
    }

    /// The tables that the loop and `until` read. One may come more than once.
    pub fn tables_read_in_loop(&self) -> impl Iterator<Item = TableId> {
        self.stages.iter().filter(|stage| stage.scope != Scope::Once).flat_map(Stage::tables_read)
    }
}
