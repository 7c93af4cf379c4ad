//! The carried rows of a checkpoint: which of them this worker saves in a version, and their files.

use std::time::Duration;

use baton_columns::{Batch, Column};
use baton_host::{Shared, in_place};
use baton_operators::carried;
use baton_protocol::{
    BEFORE_LOOP, Version,
    checkpoint::{CarriedBatch, CarriedRows, Checkpoints, FileName, pack},
    codec,
    origin::Kind,
    saving::{Arrears, Saving, Share, Size},
    stored,
};
use datafusion_common::ScalarValue;
use futures::future::join_all;
use tokio::time::Instant;

use super::{
    Executor,
    lane::Feed,
    topology::{check_savable, slices},
    version::Opened,
};
use crate::{
    memory::Parts,
    message::{Fault, Start},
};

/// A worker saves this part of its budget at a time. On their way to three machines, the bytes are there six times.
const ROUND_DIVISOR: u64 = 64;
/// However unevenly long values are spread, a saved batch takes no more than this many times the usual size.
const READING_FACTOR: usize = 8;
/// What a byte of a snapshot is expected to take until one has been timed, and at most. A disk that stalls once must not put off all saving.
const FIRST_NANOSECONDS: f64 = 10.0;
const MOST_NANOSECONDS: f64 = 100.0;

/// What this worker has saved in the epoch.
pub(super) struct Saver {
    books: Shared<Books>,
    /// In a run that is short of memory, versions take turns at saving.
    turn: tokio::sync::Mutex<()>,
}

struct Books {
    /// The version whose share is chosen next.
    next: Version,
    arrears: Arrears,
    /// For each table, the rows that have been deleted and not saved.
    deleted: Vec<Parts>,
    nanoseconds_a_byte: f64,
}

/// What a version's checkpoint needs of this worker's carried rows, for each table.
#[derive(Default)]
pub(super) struct Unsaved {
    tables: Vec<Parts>,
    /// A snapshot needs these too. Unless all workers take one in this version, it replaces no earlier rows.
    deleted: Vec<Parts>,
    /// All but the rows.
    checkpoint: Checkpoints,
}

impl Saver {
    pub fn new(start: &Start) -> Self {
        // No checkpoint has the first rows of a run's tables, or of one that is new in a fork.
        let arrears = Arrears::new(start.first == 1 || !start.new_tables.carried.is_empty());
        let books = Books { next: start.first, arrears, deleted: Vec::new(), nanoseconds_a_byte: FIRST_NANOSECONDS };
        Self { books: Shared::new(books), turn: tokio::sync::Mutex::default() }
    }
}

fn bytes_of(tables: &[Parts]) -> usize {
    tables.iter().flatten().map(|part| part.bytes()).sum()
}

/// Chooses what to save of a version that has left the `whole` tables, by making these `changes`.
pub(super) async fn choose(opened: &Opened, whole: Vec<Parts>, changes: Vec<Parts>, deleted: Vec<Parts>) -> Unsaved {
    let (executor, version, order) = (&opened.executor, opened.version, opened.saving);
    if version == BEFORE_LOOP || whole.is_empty() {
        return Unsaved { checkpoint: Checkpoints { snapshots: 1, ..Checkpoints::default() }, ..Unsaved::default() };
    }
    let size = |tables: &[Parts]| Size {
        rows: tables.iter().flatten().map(|part| part.rows() as u64).sum(),
        is_small: bytes_of(tables) <= executor.start.tuning.inline_carried_bytes,
    };
    let (of_whole, of_changes) = (size(&whole), size(&[&changes[..], &deleted].concat()));
    let books = &executor.saving.books;
    books.until(|books| books.next == version).await;
    books.update(|books| {
        books.next += 1;
        let share = books.arrears.share(version, order, of_whole, of_changes);
        let cost = Duration::from_nanos((bytes_of(&whole) as f64 * books.nanoseconds_a_byte) as u64);
        let checkpoint = Checkpoints {
            snapshots: usize::from(share == Share::Snapshot),
            is_put_off: share == Share::Nothing,
            snapshot_cost: (order == Saving::IfCheap && books.arrears.wants_snapshot(of_whole)).then_some(cost),
            ..Checkpoints::default()
        };
        books.deleted.resize(deleted.len(), Parts::new());
        books.deleted.iter_mut().zip(deleted).for_each(|(unsaved, deleted)| unsaved.extend(deleted));
        let mut deleted = || std::mem::take(&mut books.deleted);
        match share {
            Share::Nothing => Unsaved { checkpoint, ..Unsaved::default() },
            Share::Changes => Unsaved { tables: changes, deleted: deleted(), checkpoint },
            Share::Snapshot => Unsaved { tables: whole, deleted: deleted(), checkpoint },
        }
    })
}

/// This worker's share of the version's checkpoint.
pub(super) async fn save(
    opened: &Opened,
    Unsaved { tables, deleted, checkpoint }: Unsaved,
) -> Result<Checkpoints, Fault> {
    let (began, bytes) = (Instant::now(), bytes_of(&tables));
    let carried = save_rows(opened, tables, deleted).await?;
    if opened.saving == Saving::Snapshot && bytes > 0 {
        let nanoseconds = (began.elapsed().as_nanos() as f64 / bytes as f64).min(MOST_NANOSECONDS);
        opened.executor.saving.books.update(|books| books.nanoseconds_a_byte = nanoseconds);
    }
    Ok(Checkpoints { workers: 1, carried, ..checkpoint })
}

/// The rows are encoded and stored in rounds, as memory allows.
async fn save_rows(opened: &Opened, tables: Vec<Parts>, deleted: Vec<Parts>) -> Result<Vec<CarriedRows>, Fault> {
    let (executor, version) = (&opened.executor, opened.version);
    if tables.iter().chain(&deleted).flatten().all(|part| part.rows() == 0) {
        return Ok(Vec::new());
    }
    let _turn = if executor.start.is_tight { Some(executor.saving.turn.lock().await) } else { None };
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
