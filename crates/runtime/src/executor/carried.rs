//! Carried tables: each version hands them to the next, and puts what changed in its checkpoint.

use std::sync::Arc;

use baton_columns::{Batch, Column};
use baton_host::in_place;
use baton_operators::{Part, carried};
use baton_plan::{CarriedTable, EvalError, Role, TableId};
use baton_protocol::{
    BEFORE_LOOP, Version,
    checkpoint::{CarriedBatch, CarriedRows, Checkpoints, FileName, is_snapshot, pack},
    codec,
    origin::Kind,
    stored,
};
use datafusion_common::ScalarValue;
use futures::future::{join_all, try_join_all};

use super::{
    Executor,
    lane::Feed,
    topology::{check_savable, slices},
    version::Opened,
};
use crate::{
    memory::{Parts, Stored},
    message::Fault,
};

/// A worker saves this part of its budget at a time. On their way to three machines, the bytes are there six times.
const ROUND_DIVISOR: u64 = 64;
/// About what a row of an update takes beside its values: its place in the table, and its key in two hash tables.
const UPDATE_ROW_BYTES: usize = 48;
/// However unevenly long values are spread, a saved batch takes no more than this many times the usual size.
const READING_FACTOR: usize = 8;
/// A restore takes in saved rows of this part of the table's size at a time. Each step copies the table.
const RESTORE_DIVISOR: usize = 4;

/// What this version's checkpoint needs of this worker's carried rows, for each table.
pub(super) struct Unsaved {
    tables: Vec<Parts>,
    /// A snapshot needs these too. Unless all workers take one in this version, it replaces no earlier rows.
    deleted: Vec<Parts>,
    /// Whether that is all rows, and not only those that changed.
    is_snapshot: bool,
}

/// Sets the carried tables of the next version.
pub(super) async fn run(opened: &Opened) -> Result<Unsaved, Fault> {
    let tables = if opened.last { 0 } else { opened.executor.plan.graph.carried.len() };
    let handed_on = try_join_all((0..tables).map(|table| hand_on(opened, table))).await?;
    let (whole, changes, deleted): (Vec<_>, Vec<_>, Vec<_>) = handed_on.into_iter().collect();
    let rows = |tables: &[Parts]| tables.iter().flatten().map(|part| part.rows() as u64).sum::<u64>();
    // No checkpoint has the first rows of a table that is new in a fork.
    let start = &opened.executor.start;
    let is_first = opened.version == start.first && !start.new_tables.carried.is_empty();
    let is_snapshot = is_first
        || (opened.version != BEFORE_LOOP
            && is_snapshot(opened.version, rows(&whole), rows(&changes) + rows(&deleted)));
    Ok(Unsaved { tables: if is_snapshot { whole } else { changes }, deleted, is_snapshot })
}

/// Gives the table of the next version, the rows that were written to it, and those that were deleted.
async fn hand_on(opened: &Opened, table: usize) -> Result<(Parts, Parts, Parts), Fault> {
    let (executor, version) = (&opened.executor, opened.version);
    let get = |role| executor.tables.get_role(role, version);
    let (mut changes, mut deleted, first) = (Parts::new(), Parts::new(), executor.start.first);
    let id = executor.tables.with_role(Role::Carried(table)).expect("every carried table is in the plan");
    let described = &executor.plan.graph.carried[table];
    let mut next = if version == BEFORE_LOOP && executor.start.begins_with(Role::StartCarried(table)) {
        let start =
            |executor: &_, table: &_, _, rows: &_| with_loaded(executor, rows, |rows| carried::start(table, rows));
        for_each_shard(opened, table, id, executor.tables.joined(&get(Role::StartCarried(table)).await), start).await?
    } else if version == BEFORE_LOOP {
        let restore = |executor: &_, table: &_, _, saved: &_| restore(executor, table, saved);
        for_each_shard(opened, table, id, executor.tables.joined(&get(Role::SavedCarried(table)).await), restore)
            .await?
    } else {
        get(Role::Carried(table)).await
    };
    if version != BEFORE_LOOP && described.delete.is_some() {
        (next, deleted) = delete(opened, table, id, next, get(Role::Delete(table)).await).await?;
    }
    if version != BEFORE_LOOP && described.update.is_some() {
        changes = get(Role::Update(table)).await;
        let changes = changes.clone();
        let update = move |executor: &Arc<Executor>, table: &_, part: usize, old: &_| {
            let _claim = executor.claim(changes[part].bytes() + UPDATE_ROW_BYTES * changes[part].rows())?;
            let changes = changes[part].load()?;
            with_loaded(executor, old, |old| carried::update(table, old, &changes))
        };
        next = for_each_shard(opened, table, id, next, update).await?;
    }
    executor.tables.set(id, first.max(version + 1), next.clone());
    Ok((next, changes, deleted))
}

/// Gives the shards without the rows that have these `keys`, and those rows.
async fn delete(
    opened: &Opened,
    table: usize,
    id: TableId,
    parts: Parts,
    keys: Parts,
) -> Result<(Parts, Parts), Fault> {
    let shard = |(old, keys): (Arc<Stored>, Arc<Stored>)| {
        let executor = opened.executor.clone();
        opened.executor.compute(opened.version, None, move || {
            if keys.rows() == 0 {
                return Ok((old, None));
            }
            let _claim = executor.claim(old.loading_bytes() + keys.bytes() + UPDATE_ROW_BYTES * keys.rows())?;
            let divided = carried::delete(&executor.plan.graph.carried[table], &*old.load()?, &*keys.load()?)?;
            let store = |rows| executor.memory.store(rows, executor.tables.keeping(id));
            Ok::<_, Fault>(divided.map_or((old, None), |(kept, deleted)| (store(kept), Some(store(deleted)))))
        })
    };
    let shards = try_join_all(parts.into_iter().zip(keys).map(shard).collect::<Vec<_>>()).await?;
    let (kept, deleted): (Parts, Vec<_>) = shards.into_iter().unzip();
    Ok((kept, deleted.into_iter().flatten().collect()))
}

async fn for_each_shard(
    opened: &Opened,
    table: usize,
    id: TableId,
    parts: Parts,
    change: impl Fn(&Arc<Executor>, &CarriedTable, usize, &Stored) -> Result<Part, Fault> + Clone + Send + 'static,
) -> Result<Parts, Fault> {
    let shard = |(part, rows): (usize, Arc<Stored>)| {
        let (executor, change) = (opened.executor.clone(), change.clone());
        opened.executor.compute(opened.version, None, move || {
            let changed = change(&executor, &executor.plan.graph.carried[table], part, &rows)?;
            Ok(executor.memory.store(changed, executor.tables.keeping(id)))
        })
    };
    try_join_all(parts.into_iter().enumerate().map(shard).collect::<Vec<_>>()).await
}

fn with_loaded(
    executor: &Arc<Executor>,
    rows: &Stored,
    change: impl FnOnce(&Part) -> Result<Part, EvalError>,
) -> Result<Part, Fault> {
    let _claim = executor.claim(rows.loading_bytes())?;
    Ok(change(&*rows.load()?)?)
}

/// The saved rows of a shard are a snapshot and all changes since, which may be five times the shard. So they are taken
/// in a few at a time, as they were when the run made them, and a restore needs no more memory than an update does.
fn restore(executor: &Arc<Executor>, table: &CarriedTable, saved: &Stored) -> Result<Part, Fault> {
    let (mut restored, mut unread) = (carried::Restored::new(table), saved.spill_buffers.iter().peekable());
    let mut claim = executor.claim(0)?;
    while unread.peek().is_some() {
        let step_bytes = (restored.bytes() / RESTORE_DIVISOR).max(executor.start.tuning.file_bytes);
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while let Some(buffer) = unread.next_if(|_| bytes < step_bytes) {
            bytes += buffer.bytes + UPDATE_ROW_BYTES * buffer.rows;
            claim.resize(restored.bytes() + bytes)?;
            batches.push(buffer.load()?);
        }
        restored.add(batches);
    }
    Ok(restored.finish())
}

/// This worker's share of the version's checkpoint.
pub(super) async fn save(opened: &Opened, unsaved: Unsaved) -> Result<Checkpoints, Fault> {
    Ok(Checkpoints { workers: 1, snapshots: unsaved.is_snapshot.into(), carried: save_rows(opened, unsaved).await? })
}

/// The rows are encoded and stored in rounds, as memory allows.
async fn save_rows(opened: &Opened, Unsaved { tables, deleted, .. }: Unsaved) -> Result<Vec<CarriedRows>, Fault> {
    let (executor, version) = (&opened.executor, opened.version);
    if tables.iter().chain(&deleted).flatten().all(|part| part.rows() == 0) {
        return Ok(Vec::new());
    }
    let _turn = if executor.start.is_tight { Some(executor.saving.lock().await) } else { None };
    let tuning = executor.start.tuning;
    let round_bytes = ((executor.memory.budget_bytes / ROUND_DIVISOR) as usize).max(tuning.file_bytes / 8);
    let most_bytes = round_bytes.min(tuning.file_bytes / 4);
    let mut unsaved = encoded(&tables, version, false, most_bytes).chain(encoded(&deleted, version, true, most_bytes));
    drop((tables, deleted));
    let mut saved = Vec::new();
    loop {
        let encode = move || {
            let (mut batches, mut bytes) = (Vec::new(), 0);
            while bytes < round_bytes
                && let Some(batch) = unsaved.next().transpose()?
            {
                bytes += batch.rows.len();
                batches.push(batch);
            }
            Ok::<_, Fault>((batches, bytes, unsaved))
        };
        let (batches, bytes);
        (batches, bytes, unsaved) = executor.compute(version, None, encode).await?;
        let is_last = bytes < round_bytes;
        if is_last && saved.is_empty() && bytes <= tuning.inline_carried_bytes / executor.start.worker_group.len() {
            return Ok(batches.into_iter().map(CarriedRows::Inline).collect());
        }
        saved.extend(store(opened, batches).await);
        if is_last {
            return Ok(saved);
        }
    }
}

/// The tables' rows, in batches of about `most_bytes` at most. Each is loaded and encoded only when it is asked for.
fn encoded(
    tables: &[Parts],
    version: Version,
    are_deleted: bool,
    most_bytes: usize,
) -> Box<dyn Iterator<Item = Result<CarriedBatch, Fault>> + Send> {
    let mut spill_buffers = Vec::new();
    for (table, parts) in tables.iter().enumerate() {
        spill_buffers.extend(
            parts.iter().flat_map(|part| &part.spill_buffers).map(|spill_buffer| (table, spill_buffer.clone())),
        );
    }
    Box::new(spill_buffers.into_iter().flat_map(move |(table, spill_buffer)| {
        let (batch, fault) = spill_buffer.load().map_or_else(|fault| (None, Some(fault)), |batch| (Some(batch), None));
        let batches = batch.into_iter().flat_map(move |batch| slices(batch, most_bytes));
        let batches = batches.flat_map(move |batch| batch.cut(READING_FACTOR * most_bytes, Batch::unshared_bytes));
        let encode = move |batch: Batch| {
            let rows = batch.encode();
            check_savable("a row of a carried table", rows.len())?;
            Ok(CarriedBatch { table, version, rows, are_deleted })
        };
        batches.map(encode).chain(fault.map(Err))
    }))
}

async fn store(opened: &Opened, batches: Vec<CarriedBatch>) -> Vec<CarriedRows> {
    let Opened { executor, version, .. } = opened;
    let store = async |batches| {
        let contents = in_place(codec::size(&batches), || stored::encode(&batches));
        CarriedRows::Stored(executor.store(Kind::Carried, *version, contents).await)
    };
    let files = pack(batches, executor.start.tuning.file_bytes, |batch| batch.rows.len());
    join_all(files.into_iter().map(store).collect::<Vec<_>>()).await
}

/// One table's rows in a file of the checkpoint, each with its [`carried::sequence_number`].
pub(super) async fn read_saved(executor: &Executor, table: usize, file: FileName) -> Result<Feed, Fault> {
    let batches: Vec<CarriedBatch> = stored::decode(&executor.load(file).await?).map_err(Fault::garbled)?;
    let with_number = |saved: CarriedBatch| {
        let batch = Batch::decode(saved.rows).map_err(Fault::garbled)?;
        let number = carried::sequence_number(saved.version, saved.are_deleted);
        let number = Column::constant(ScalarValue::Int64(Some(number)), batch.rows());
        Ok(Batch::new([batch.columns(), &[number]].concat(), batch.rows()))
    };
    Ok(Box::new(batches.into_iter().filter(move |saved| saved.table == table).map(with_number)))
}
