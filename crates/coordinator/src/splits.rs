//! Cuts the inputs of one stage into splits before the loop, and decides which worker reads which: as far as an even
//! share allows, the one that has kept the split's prepared rows, or else its columns.
//!
//! What is lost with a machine is a few splits, and most workers of a wide run would have none of them to read. So such
//! splits are halved until there are about as many as threads. Later epochs and runs find the halves.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use baton_connectors::{Cut, File, Split, split_like};
use baton_plan::{Operator, Pipe, Plan, Route, Scope, Source, Stage, StageId, TableId, Target};
use baton_protocol::{Digest, Rank};
use baton_runtime::{Executor, Holding, Holdings, Key, SplitKey, Start, Waves, is_resumable, is_split_wise};
use baton_submission::Submission;

use crate::{
    balance::{Job, Slack, across_machines, balance},
    handover::Transfer,
    keepers::Keepers,
};

/// An input is cut into at least this many splits, and into so many for each worker; if its size allows. One split more
/// then slows a worker by a sixteenth, so a dead worker's splits can be spread without holding every iteration up.
const SPLITS: u64 = 128;
const SPLITS_EACH: u64 = 16;
/// Whoever reads a split of a table that is fetched from also answers for its keys, and some ranges of keys are hot.
const FETCHED_SPLITS: u64 = 4096;
/// A split whose rows fetch their matches costs two messages to every worker, so it has at least this much for each.
const FETCHING_BYTES_EACH: u64 = 128 << 10;
pub(crate) const MAX_SPLIT_BYTES: u64 = 64 << 20;
/// The coordinator lists the splits of all inputs at once. Rather than be more than about so many, they grow.
pub(crate) const MOST_SPLITS: u64 = 128 << 10;
/// A worker gets more than is even of one stage's rows only while they take at most this part of its memory for tables.
const TABLE_PART: f64 = 0.75;
/// A split is halved at most so many times.
const MOST_HALVINGS: u32 = 3;
/// A wave is about three of the largest splits for each thread.
const WAVE_BYTES: u64 = 3 * MAX_SPLIT_BYTES;
/// Once the run or one of its machines has had a failure, a shuffle that is too short for those has waves that are so many times smaller.
const RECOVERY_WAVE_DIVISOR: u64 = 8;

/// How an epoch that is not its run's first shares out the splits. A first one makes the shares even, for later runs too.
#[derive(Clone, Copy)]
pub(crate) struct Recovery<'a> {
    /// Of several workers that have a split, this one goes on with it.
    pub keepers: &'a Keepers,
    /// Whether rows are read again to make the shares even. Otherwise that is left to a standby.
    pub evens_out: bool,
    /// The last two epochs have saved nothing. Only whole splits outlast an epoch, so they should be small.
    pub is_hurried: bool,
    /// The splits that are on their way to a standby's workers. Those count as their holders, and yet read what has not arrived.
    pub awaited: &'a BTreeSet<(Key, Rank)>,
}

/// One stage that reads inputs, and what the worker group has kept.
pub(crate) struct Scan<'a> {
    pub executor: &'a Executor,
    pub plan: &'a Plan,
    pub start: &'a Start,
    pub submission: &'a Submission,
    pub holdings: &'a [Holdings],
    pub stage: StageId,
    pub inputs: &'a [usize],
    /// The ends of its edges that want rows.
    pub wanted: &'a [Target],
    /// For those that are sharded, the shards that do.
    pub shards: &'a BTreeMap<Target, BTreeSet<usize>>,
    pub recovery: Option<Recovery<'a>>,
}

/// Who has what of one stage's splits.
#[derive(Default)]
struct Holders {
    /// See [`Scan::leading`].
    leading: Vec<TableId>,
    /// The workers that have a split's rows in one of those.
    rows: BTreeMap<(TableId, SplitKey), Vec<Rank>>,
    /// Those that have its partial groups in another.
    groups: BTreeMap<(TableId, SplitKey), Vec<Rank>>,
    /// Those that have so many of its columns.
    columns: BTreeMap<SplitKey, BTreeMap<Rank, usize>>,
}

/// A split, and the worker that it goes to.
pub(crate) struct Assigned {
    pub input: usize,
    pub split: Split,
    pub key: SplitKey,
    /// Its key in each of the wanted tables that are kept split by split.
    pub in_tables: Vec<(TableId, SplitKey)>,
    pub wave: usize,
    pub rank: Rank,
    /// The tables for which that worker has its rows.
    pub kept_in: Vec<(TableId, SplitKey)>,
    /// Those of its rows that the worker is to get from others before the work begins. It reads the split if that fails.
    pub to_copy: Vec<Transfer>,
    /// Whether the worker has anything of it, so that no other should read it.
    pub is_cached: bool,
    halvings: u32,
}

/// See [`Scan::assign`].
pub(crate) struct Assignment {
    pub splits: Vec<Assigned>,
    /// For each shuffle that can be resumed, if the splits are divided into waves.
    pub waves: BTreeMap<Target, Waves>,
    /// Whether some rows stay where they are read. Those are the reader's for the whole run, so shares must be even.
    pub stays: bool,
}

impl Scan<'_> {
    /// Leaves out the splits whose rows have all arrived in an earlier epoch.
    pub fn assign(&self) -> Assignment {
        let as_split_wise = |target: &Target| match *target {
            Target::Table(table) if is_split_wise(self.plan, table) => Some(table),
            _ => None,
        };
        let tables = Vec::from_iter(self.wanted.iter().filter_map(as_split_wise));
        let mut edges = self.plan.edges.iter().filter(|edge| edge.from == self.stage);
        let stays = edges.any(|edge| edge.route == Route::Local && self.wanted.contains(&edge.to));

        let (mut splits, least_bytes) = (Vec::new(), self.all_scanned_bytes() / MOST_SPLITS);
        for &input in self.inputs {
            let files = &self.submission.inputs[input].files;
            let split_bytes = self.ideal_split_bytes(files.iter().map(File::read_bytes).sum(), !tables.is_empty());
            for split in
                split_like(files, split_bytes.max(least_bytes), &self.known_cuts(input, &self.leading(&tables)))
            {
                splits.push(self.unassigned(input, split, &tables, 0));
            }
        }
        let holders = self.holders(&tables);
        if stays {
            splits = self.with_kept_halves(splits, &tables, &holders);
            splits = self.with_unread_halved(splits, &tables, &holders);
        }
        let waves = if stays { BTreeMap::new() } else { self.divide_into_waves(&mut splits) };
        let wanted_waves = Vec::from_iter((0..Waves::MOST).map(|wave| self.wants_wave(&waves, wave)));
        splits.retain(|split| wanted_waves[split.wave]);
        self.place(&mut splits, &holders, stays);
        Assignment { splits, waves, stays }
    }

    /// The tables by which splits are cut and placed. Partial groups are small and outlast the rows beside them, so having only
    /// those must not win a worker the split.
    fn leading(&self, tables: &[TableId]) -> Vec<TableId> {
        let pipes = self.plan.stages[self.stage].operators();
        let partials = pipes.into_iter().filter(|pipe| matches!(pipe.operator, Operator::PartialAggregate(_)));
        let target = |reader: &Pipe| match reader.operator {
            Operator::Send(edge) => Some(self.plan.edges[edge].to),
            _ => None,
        };
        let groups = Vec::from_iter(partials.flat_map(|pipe| &pipe.readers).filter_map(target));
        let rows = Vec::from_iter(tables.iter().copied().filter(|&table| !groups.contains(&Target::Table(table))));
        if rows.is_empty() { tables.into() } else { rows }
    }

    fn unassigned(&self, input: usize, split: Split, tables: &[TableId], halvings: u32) -> Assigned {
        let (key, kept_in) = (SplitKey::of(&split), Vec::new());
        let in_table = |&table: &TableId| Some((table, key.in_table(self.plan, table, input, &split)?));
        let in_tables = tables.iter().filter_map(in_table).collect();
        Assigned {
            input,
            split,
            key,
            in_tables,
            wave: 0,
            rank: 0,
            kept_in,
            to_copy: Vec::new(),
            is_cached: false,
            halvings,
        }
    }

    fn halves(&self, whole: &Assigned, tables: &[TableId]) -> Option<[Assigned; 2]> {
        let halves = (whole.halvings < MOST_HALVINGS).then(|| whole.split.halves())??;
        Some(halves.map(|half| self.unassigned(whole.input, half, tables, whole.halvings + 1)))
    }

    /// Halves are looked for only in the cuts of which something is held that is none of these splits.
    fn with_kept_halves(&self, splits: Vec<Assigned>, tables: &[TableId], holders: &Holders) -> Vec<Assigned> {
        let mut others = BTreeSet::from_iter(holders.rows.keys().map(|(_, key)| key).chain(holders.columns.keys()));
        for split in &splits {
            split.in_tables.iter().map(|(_, key)| key).chain([&split.key]).for_each(|key| _ = others.remove(key));
        }
        let (cuts, mut found) = (BTreeSet::from_iter(others.iter().map(|key| key.cut)), Vec::new());
        for split in splits {
            if cuts.contains(&split.key.cut) && self.may_lose_to_parts(&split, tables, holders) {
                found.extend(self.best_kept(split, tables, holders));
            } else {
                found.push(split);
            }
        }
        found
    }

    /// Where its rows are kept, so must those of all its parts be. To look for the first of those is quick.
    fn may_lose_to_parts(&self, whole: &Assigned, tables: &[TableId], holders: &Holders) -> bool {
        let first_half = |split: &Split| split.halves().map(|[first, _]| first);
        let has_first_part = || {
            let mut parts = successors(first_half(&whole.split), first_half).take(MOST_HALVINGS as usize);
            parts.any(|part| holders.have_rows(&self.unassigned(whole.input, part, tables, 0)))
        };
        !holders.have_rows(whole) || (self.recovery.is_some() && has_first_part())
    }

    /// The split, or its parts if more is kept of those. A worker that returns may have on its disk what its heirs have in
    /// parts. It gets that back in a first epoch, and holds up no recovery.
    fn best_kept(&self, whole: Assigned, tables: &[TableId], holders: &Holders) -> Vec<Assigned> {
        let halves = self.halves(&whole, tables).into_iter().flatten();
        let parts = Vec::from_iter(halves.flat_map(|half| self.best_kept(half, tables, holders)));
        let (of_parts, of_whole) = (parts.iter().map(|part| holders.worth(part)).sum::<u64>(), holders.worth(&whole));
        let is_recovery = self.recovery.is_some();
        if of_parts > of_whole || (of_parts == of_whole && of_parts > 0 && is_recovery) { parts } else { vec![whole] }
    }

    fn with_unread_halved(&self, splits: Vec<Assigned>, tables: &[TableId], holders: &Holders) -> Vec<Assigned> {
        let (mut done, mut unread): (Vec<_>, Vec<_>) = splits.into_iter().partition(|split| holders.worth(split) > 0);
        let is_hurried = self.recovery.is_some_and(|it| it.is_hurried) && !tables.is_empty();
        if done.is_empty() && !is_hurried {
            return unread;
        }
        let threads: usize = self.start.worker_group.iter().map(|member| member.threads).sum();
        let bytes_each = unread.iter().map(|split| split.split.bytes()).sum::<u64>() / threads.max(1) as u64;
        let most_bytes =
            if is_hurried { 0 } else { bytes_each + bytes_each / 2 }.max(2 * self.start.tuning.min_split_bytes);
        unread.reverse();
        while let Some(split) = unread.pop() {
            match (split.split.bytes() > most_bytes).then(|| self.halves(&split, tables)).flatten() {
                Some(halves) => unread.extend(halves.into_iter().rev()),
                None => done.push(split),
            }
        }
        done
    }

    /// What all stages read before the loop.
    fn all_scanned_bytes(&self) -> u64 {
        let stages = self.plan.stages.iter().filter(|stage| stage.scope == Scope::Once);
        let inputs = stages.flat_map(|stage| match &stage.source {
            Source::Inputs { inputs, .. } => &inputs[..],
            _ => &[],
        });
        inputs
            .flat_map(|&input| &self.submission.inputs[input].files)
            .fold(0, |all, file| all.saturating_add(file.read_bytes()))
    }

    fn holders(&self, tables: &[TableId]) -> Holders {
        let (Holders { mut rows, mut groups, mut columns, .. }, leading) = (Holders::default(), self.leading(tables));
        for (rank, holdings) in self.holdings.iter().enumerate() {
            for (table, &key) in kept_splits(holdings, tables) {
                let holders = if leading.contains(&table) { &mut rows } else { &mut groups };
                holders.entry((table, key)).or_default().push(rank);
            }
            for (&key, &count) in self.inputs.iter().filter_map(|input| holdings.columns.get(input)).flatten() {
                columns.entry(key).or_default().insert(rank, count);
            }
        }
        Holders { leading, rows, groups, columns }
    }

    fn place(&self, splits: &mut [Assigned], Holders { leading, rows, groups, columns }: &Holders, stays: bool) {
        let worth_of_holders = |split: &Assigned| {
            let of_columns = columns.get(&split.key).into_iter().flatten();
            let mut worth = BTreeMap::from_iter(of_columns.map(|(&rank, &count)| (rank, (0, count))));
            for &rank in split.in_tables.iter().filter_map(|key| rows.get(key)).flatten() {
                worth.entry(rank).and_modify(|worth| *worth = (worth.0 + 1, 0)).or_insert((1, 0));
            }
            worth
        };
        let worths = Vec::from_iter(splits.iter().map(worth_of_holders));
        let job = |(split, worth): (&Assigned, &BTreeMap<Rank, (usize, usize)>)| {
            let best = worth.values().max();
            let mut holders = Vec::from_iter(worth.iter().filter(|it| Some(it.1) == best).map(|(&rank, _)| rank));
            if let Some(Recovery { keepers, .. }) = self.recovery.filter(|_| holders.len() > 1)
                && let Some(name) = split.in_tables.iter().find_map(|it| keepers.of(Key::split(self.plan, it.0, it.1)))
                && let Some(&keeper) = holders.iter().find(|&&rank| self.start.worker_group[rank].name == name)
            {
                holders = vec![keeper];
            }
            Job { weight: split.split.bytes(), holders }
        };
        let (jobs, capacities) = (Vec::from_iter(splits.iter().zip(&worths).map(job)), &self.start.capacities);
        let slack = match self.recovery {
            _ if !stays => Slack::LARGE,
            Some(Recovery { evens_out: false, .. }) => Slack::fitting(self.shares_that_fit(splits, leading)),
            _ => Slack::SMALL,
        };
        let order = across_machines(self.start.worker_group.iter().map(|member| &*member.machine));
        let chosen = balance(&jobs, (capacities, &order), slack);
        for ((split, worth), rank) in splits.iter_mut().zip(worths).zip(chosen) {
            split.rank = rank;
            let is_kept = |key: &(TableId, SplitKey)| {
                let is_awaited = |it: Recovery| it.awaited.contains(&(Key::split(self.plan, key.0, key.1), rank));
                let holders = rows.get(key).or(groups.get(key));
                holders.is_some_and(|holders| holders.contains(&rank)) && !self.recovery.is_some_and(is_awaited)
            };
            split.kept_in = split.in_tables.iter().copied().filter(is_kept).collect();
            let transfer = |key: &(TableId, SplitKey)| {
                let from = *rows.get(key).or(groups.get(key)).filter(|holders| !holders.contains(&rank))?.first()?;
                Some(Transfer { part: Key::split(self.plan, key.0, key.1), from, to: rank })
            };
            if self.recovery.is_some() && !self.start.is_standby {
                split.to_copy = split.in_tables.iter().filter_map(transfer).collect();
            }
            let gets_rows = !split.to_copy.is_empty() && split.in_tables.iter().any(|key| rows.contains_key(key));
            split.is_cached = gets_rows || worth.get(&rank).is_some_and(|&worth| worth > (0, 0));
        }
    }

    /// How many fair shares of these splits a worker has memory for, going by those that the coordinator has kept.
    fn shares_that_fit(&self, splits: &[Assigned], leading: &[TableId]) -> f64 {
        let (mut all_bytes, mut read_bytes, mut kept_bytes) = (0.0, 0.0, 0.0);
        for split in splits {
            all_bytes += split.split.bytes() as f64;
            let in_leading = split.in_tables.iter().filter(|(table, _)| leading.contains(table));
            let kept = in_leading.map(|&(table, key)| self.executor.kept_bytes(table, key));
            if let Some(bytes @ 1..) = kept.sum::<Option<u64>>() {
                (read_bytes, kept_bytes) = (read_bytes + split.split.bytes() as f64, kept_bytes + bytes as f64);
            }
        }
        let bytes = if read_bytes > 0.0 { all_bytes * kept_bytes / read_bytes } else { self.start.demand.bytes as f64 };
        TABLE_PART * self.plan.sizing.table_bytes as f64 * self.holdings.len() as f64 / bytes
    }

    /// Those of the splits whose prepared rows are kept, and of those whose columns are.
    fn known_cuts(&self, input: usize, tables: &[TableId]) -> [Vec<Cut>; 2] {
        let prepared = self.holdings.iter().flat_map(|holdings| kept_splits(holdings, tables));
        let read = self.holdings.iter().filter_map(|holdings| holdings.columns.get(&input)).flat_map(BTreeMap::keys);
        [prepared.map(|(_, key)| key.cut).collect(), read.map(|key| key.cut).collect()]
    }

    /// It goes by the workers that the run was planned for, so that all its epochs have the same splits.
    fn ideal_split_bytes(&self, input_bytes: u64, is_kept: bool) -> u64 {
        let (least, workers) = (self.start.tuning.min_split_bytes, self.plan.sizing.workers as u64);
        let mut fetched = self.plan.stages.iter().flat_map(Stage::fetches);
        let splits =
            if fetched.any(|(_, table)| self.wanted.contains(&Target::Table(table))) { FETCHED_SPLITS } else { SPLITS };
        let mut splits_each = splits.div_ceil(workers).max(SPLITS_EACH);
        if !self.plan.stages[self.stage].fetches().is_empty() {
            splits_each = splits_each
                .min(input_bytes / workers / (workers * FETCHING_BYTES_EACH))
                .max(self.plan.sizing.threads as u64);
        }
        let splits_each = splits_each.max(input_bytes.div_ceil(MAX_SPLIT_BYTES * workers));
        let usual = input_bytes.div_ceil(splits_each * workers).max(least);
        // Whoever reads a split that goes to every worker sends it as many times. So all workers get a piece of such an
        // input, unless its splits are kept: twenty senders would each have gigabytes for a worker group of hundreds.
        let is_broadcast = self.plan.edges.iter().any(|edge| edge.from == self.stage && edge.route == Route::Broadcast);
        if is_broadcast && !is_kept { usual.min(input_bytes.max(least).div_ceil(workers)) } else { usual }
    }

    /// The waves depend on the splits and the plan alone. They are in the order in which splits are dealt out, so every
    /// worker has its share of each.
    fn divide_into_waves(&self, splits: &mut [Assigned]) -> BTreeMap<Target, Waves> {
        let (plan, sizing) = (self.plan, self.plan.sizing);
        // Building a few lost shards again is quick, and waves would only add markers to it.
        let is_long = |target: &Target| is_resumable(plan, *target) && 2 * self.shards[target].len() > sizing.shards;
        let targets = Vec::from_iter(self.wanted.iter().copied().filter(is_long));
        let wave_bytes = self.start.tuning.wave_bytes.unwrap_or(if sizing.is_loopback { u64::MAX } else { WAVE_BYTES });
        let bytes: u64 = splits.iter().map(|split| split.split.bytes()).sum();
        let expects_faults =
            self.recovery.is_some() || self.start.worker_group.iter().any(|it| it.failures.in_a_row() > 0);
        let count = wave_count(bytes / (sizing.workers * sizing.threads) as u64, wave_bytes, expects_faults);
        let (count, all) = (count.min(Waves::MOST).min(splits.len()), splits.len());
        if count < 2 || targets.is_empty() {
            return BTreeMap::new();
        }
        splits.sort_by_key(|split| Reverse(split.split.bytes()));
        splits.iter_mut().enumerate().for_each(|(position, split)| split.wave = position * count / all);
        let names = splits.iter().map(|split| split.key.digest.0.to_le_bytes());
        let digest = Digest::of_parts(names.chain([(count as u128).to_le_bytes()]));
        let waves = |target: Target| {
            let mut kept = vec![0; sizing.shards];
            for (rank, holdings) in self.holdings.iter().enumerate() {
                let held = holdings.waves.get(&(target, digest)).into_iter().flatten();
                held.filter(|(shard, _)| self.start.owners[*shard] == rank)
                    .for_each(|&(shard, wave)| kept[shard] |= 1 << wave);
            }
            (target, Waves { digest, count, kept })
        };
        targets.into_iter().map(waves).collect()
    }

    fn wants_wave(&self, waves: &BTreeMap<Target, Waves>, wave: usize) -> bool {
        let lacks = |target, waves: &Waves| self.shards[target].iter().any(|&shard| !waves.is_kept(shard, wave));
        self.wanted.iter().any(|target| waves.get(target).is_none_or(|waves| lacks(target, waves)))
    }
}

impl Holders {
    fn have_rows(&self, split: &Assigned) -> bool {
        split.in_tables.iter().any(|key| self.rows.contains_key(key))
    }

    /// How much reading is spared by what they have of it. Prepared rows count twice.
    fn worth(&self, split: &Assigned) -> u64 {
        let has_columns = self.columns.get(&split.key).is_some_and(|counts| counts.values().any(|&count| count > 0));
        split.split.bytes().max(1) * if self.have_rows(split) { 2 } else { has_columns.into() }
    }
}

/// For so much input on each thread. If a first epoch has waves, all have the same ones.
fn wave_count(bytes_each: u64, wave_bytes: u64, expects_faults: bool) -> usize {
    let is_too_short = bytes_each / wave_bytes.max(1) < 2;
    let wave_bytes = if expects_faults && is_too_short { wave_bytes / RECOVERY_WAVE_DIVISOR } else { wave_bytes };
    (bytes_each / wave_bytes.max(1)) as usize
}

fn kept_splits<'a>(holdings: &'a Holdings, tables: &'a [TableId]) -> impl Iterator<Item = (TableId, &'a SplitKey)> {
    tables.iter().flat_map(|&table| {
        let splits = if let Some(Holding::Splits(splits)) = holdings.tables.get(&table) { &splits[..] } else { &[] };
        splits.iter().map(move |split| (table, split))
    })
}

#[test]
fn a_shuffle_that_was_too_short_for_waves_has_them_after_a_failure() {
    let counts = |mib: u64, wave_bytes| [false, true].map(|is_recovery| wave_count(mib << 20, wave_bytes, is_recovery));
    assert_eq!([30, 130, 600].map(|mib| counts(mib, WAVE_BYTES)), [[0, 1], [0, 5], [3, 3]]);
    assert_eq!(counts(600, u64::MAX), [0, 0]);
}
