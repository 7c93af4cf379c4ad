//! The names of what a worker keeps. A name holds all that the rows depend on, so equal names mean equal rows.

use baton_connectors::{Cut, Split};
use baton_plan::{Placement, Plan, Role, Route, Scope, Source, Table, TableId, Target};
use baton_protocol::{Digest, codec, copies::Member};
use serde::{Deserialize, Serialize};

use crate::message::Start;

/// Names one entry of the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// Of a prepared table, an input's lineage, a fetch or a shuffle.
    pub fingerprint: u128,
    /// Which part of that it is.
    pub extent: Extent,
}

/// Which part of that it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "a variant's comment says what its fields are")]
pub enum Extent {
    /// All of a table that is not spread over the workers.
    Whole,
    /// This worker's part of a scattered table, in the worker group with this digest.
    Share(Digest),
    /// The rows of a table that come from one split.
    Split(SplitKey),
    /// Of so many shards of a table, this one.
    Shard(usize, usize),
    /// Of a split of an input, the column with this position and these contents.
    Column(SplitKey, usize, Digest),
    /// What a join has fetched for the batch of keys with the first digest. The second is of the columns.
    Matches(Digest, Digest),
    /// What one wave of splits has brought to one shard. `waves` says which splits each wave has.
    Wave { waves: Digest, shard: usize, wave: usize },
    /// What a stage has worked out about the rows of one of its parts. The digest is of its operators.
    Skipper(Digest, usize),
    /// Some of another worker's rows, each batch under its own name. The digest says whose, and which lot.
    Copy(Digest),
}

/// Names a split of an input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SplitKey {
    /// A later run cuts its files in the same way, so as to find the same splits.
    pub cut: Cut,
    /// Of its files' contents, and of which rows of them it has.
    pub digest: Digest,
}

impl SplitKey {
    /// As its columns are named.
    pub fn of(split: &Split) -> Self {
        Self { cut: split.cut, digest: split.digest() }
    }

    /// As its rows in a [split-wise](is_split_wise) table are named, if this is the key [of](Self::of) that split. A union may
    /// read one file through two inputs, and the table then has the split's rows twice.
    pub fn in_table(self, plan: &Plan, table: TableId, input: usize, split: &Split) -> Option<Self> {
        let (by_split, schema) = (plan.tables[table].by_split.as_ref()?, &plan.graph.inputs[input].schema);
        let columns = by_split.columns.iter().flat_map(|&column| split.column_digests(schema.field(column).name()));
        let branch = by_split.inputs.iter().position(|&other| other == input);
        Some(Self { digest: Digest::of_value((self.digest, branch, Vec::from_iter(columns))), ..self })
    }
}

impl Key {
    /// The least key with this fingerprint.
    pub fn first(fingerprint: u128) -> Self {
        Self { fingerprint, extent: Extent::Whole }
    }

    /// All that one worker of this group has of a table that is kept in one piece.
    pub fn whole(plan: &Plan, table: TableId, worker_group: &[Member]) -> Self {
        let extent = match plan.tables[table].placement {
            Placement::Scattered => Extent::Share(Digest::of_parts(worker_group.iter().map(|member| &member.name))),
            _ => Extent::Whole,
        };
        Self { fingerprint: plan.tables[table].fingerprint, extent }
    }

    /// One split's rows in a table that is kept split by split.
    pub fn split(plan: &Plan, table: TableId, split: SplitKey) -> Self {
        Self { fingerprint: fingerprint_of_parts(&plan.tables[table]), extent: Extent::Split(split) }
    }

    /// One shard of a sharded table.
    pub fn shard(plan: &Plan, table: TableId, shard: usize) -> Self {
        Self { fingerprint: plan.tables[table].fingerprint, extent: Extent::Shard(plan.sizing.shards, shard) }
    }

    /// `key` is that [of](SplitKey::of) the `split`.
    pub fn column(plan: &Plan, input: usize, (key, split): (SplitKey, &Split), column: usize) -> Self {
        let (input, field) = (&plan.graph.inputs[input], plan.graph.inputs[input].schema.field(column));
        // A run that finds the column does not compare it with its statistics, so it also stands for that check.
        let is_checked = input.pruned_by.contains(&column);
        let contents = Digest::of_value((field, is_checked, Vec::from_iter(split.column_digests(field.name()))));
        Self { fingerprint: input.lineage, extent: Extent::Column(key, column, contents) }
    }

    /// The prepared tables of this plan that it is a part of. The plan need not be the one that it was made for.
    pub fn tables_in(self, plan: &Plan) -> impl Iterator<Item = TableId> {
        (0..plan.tables.len()).filter(move |&table| {
            let has_such_parts = match (self.extent, plan.tables[table].placement) {
                (Extent::Split(_), _) => is_split_wise(plan, table),
                (Extent::Shard(of, _), Placement::Sharded) => of == plan.sizing.shards,
                (Extent::Whole, Placement::Replicated) => true,
                _ => false,
            };
            has_such_parts && is_kept(plan, table) && fingerprint_of_parts(&plan.tables[table]) == self.fingerprint
        })
    }

    pub(crate) fn is_column(&self) -> bool {
        matches!(self.extent, Extent::Column(..))
    }

    pub(crate) fn is_copy(&self) -> bool {
        matches!(self.extent, Extent::Copy(_))
    }

    /// Whether it can be of use to a later process. A share belongs to one build of its table, and a wave to one run.
    /// Matches would make too many files, a skipper has no form on disk, and a copy's names end with its owner's process.
    pub fn is_lasting(&self) -> bool {
        !matches!(
            self.extent,
            Extent::Share(_) | Extent::Wave { .. } | Extent::Matches(..) | Extent::Skipper(..) | Extent::Copy(_)
        )
    }
}

/// What the entries of a prepared table are found by.
pub(crate) fn fingerprint_of_parts(table: &Table) -> u128 {
    table.by_split.as_ref().map_or(table.fingerprint, |by_split| by_split.fingerprint)
}

/// The fingerprint of the rows that a shuffle brings to `target`. It has all that the plan is made from, and the run, so
/// they serve only a later epoch of the same run with the same plan.
pub(crate) fn shuffle_fingerprint(start: &Start, target: Target) -> u128 {
    Digest::of(&codec::encode(&(&start.run, start.definition.digest(), start.sizing, &start.revision, target))).0
}

/// Whether the table is prepared, and can serve any run.
pub(crate) fn is_kept(plan: &Plan, table: TableId) -> bool {
    plan.tables[table].scope == Scope::Once && plan.tables[table].role == Role::Rows
}

/// Whether each of the table's rows comes from one split, on the worker that read it. Such a table is kept split by
/// split, so that only those splits are built that are new, or that change hands.
pub fn is_split_wise(plan: &Plan, table: TableId) -> bool {
    plan.tables[table].by_split.is_some()
}

/// Whether each part of the table is made by one lane: that of its split, or of its shard. The part is complete, and is
/// kept, as soon as that lane ends.
pub(crate) fn is_lane_wise(plan: &Plan, table: TableId) -> bool {
    let is_shard_wise = plan.tables[table].placement == Placement::Sharded
        && local_source(plan, table).is_some_and(|stage| stage.placement == Placement::Sharded);
    is_shard_wise || is_split_wise(plan, table)
}

/// The stage that alone fills a kept table, on the worker where it runs.
fn local_source(plan: &Plan, table: TableId) -> Option<&baton_plan::Stage> {
    let mut edges = plan.edges.iter().filter(|edge| edge.to == Target::Table(table));
    let edge = edges.next().filter(|edge| is_kept(plan, table) && edge.route == Route::Local)?;
    edges.next().is_none().then(|| &plan.stages[edge.from])
}

/// Whether the target gets all its rows from one shuffle of an input. Only such a shuffle is cut into waves.
pub fn is_resumable(plan: &Plan, target: Target) -> bool {
    let edges = Vec::from_iter(plan.edges.iter().filter(|edge| edge.to == target));
    let [edge] = edges[..] else { return false };
    let (sender, is_hashed) = (&plan.stages[edge.from], matches!(edge.route, Route::Hash(_)));
    let placement = match target {
        Target::Stage(stage) => plan.stages[stage].placement,
        Target::Table(table) => plan.tables[table].placement,
    };
    is_hashed
        && placement == Placement::Sharded
        && sender.scope == Scope::Once
        && matches!(sender.source, Source::Inputs { .. })
}
