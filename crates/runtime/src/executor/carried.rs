//! Carried tables: each version hands them to the next.

use std::sync::Arc;

use baton_operators::{Part, carried};
use baton_plan::{CarriedTable, EvalError, Role, TableId};
use baton_protocol::BEFORE_LOOP;
use futures::future::try_join_all;

use super::{
    Executor,
    carried_files::{self, Unsaved},
    version::Opened,
};
use crate::{
    memory::{Parts, Stored},
    message::Fault,
};

/// About what a row of an update takes beside its values: its place in the table, and its key in two hash tables.
const UPDATE_ROW_BYTES: usize = 48;
/// A restore takes in saved rows of this part of the table's size at a time. Each step copies the table.
const RESTORE_DIVISOR: usize = 4;

/// Sets the carried tables of the next version.
pub(super) async fn run(opened: &Opened) -> Result<Unsaved, Fault> {
    let tables =
        if opened.last || opened.executor.start.is_standby { 0 } else { opened.executor.plan.graph.carried.len() };
    let handed_on = try_join_all((0..tables).map(|table| hand_on(opened, table))).await?;
    let (whole, changes, deleted): (Vec<_>, Vec<_>, Vec<_>) = handed_on.into_iter().collect();
    Ok(carried_files::choose(opened, whole, changes, deleted).await)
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
