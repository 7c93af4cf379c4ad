//! One stage in one version on one worker: a slot. It waits for the tables that it reads, runs its lanes, and closes
//! its edges.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{RecordBatch, RecordBatchOptions, new_empty_array},
    datatypes::SchemaRef,
};
use baton_columns::Batch;
use baton_plan::{EvalError, Placement, Role, Scope, Source, StageId, Target};
use baton_protocol::BEFORE_LOOP;
use datafusion_common::ScalarValue;
use futures::{
    StreamExt, TryStreamExt,
    future::{join, join_all, try_join_all},
    stream,
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{
    Executor,
    allowance::contain,
    effort::Purpose,
    fetch,
    head_start::HeadStart,
    lane::{self, Feed, Intake, Slot},
    sharing, skipping, splits,
    version::Opened,
};
use crate::{
    memory::{Keeping, Parts, SpillBuffer, Stored},
    message::{Fault, Piece},
};

/// A stage works on at most this many versions at once, which bounds the memory in its slots. In a run that is
/// short of memory it works on one.
const MAX_SLOTS: u64 = 8;
/// Lanes take a table in pieces of at most so many rows, so that they all end at about the same time.
const MORSEL_ROWS: usize = 64 << 10;
/// Fewer rows are not worth a lane of their own.
const MIN_LANE_ROWS: usize = 16 << 10;
/// The same where each lane gives rows of its own however few it gets, as a partial top-k does, and as the aggregates
/// that rows in doubt go on to do.
const MIN_REDUCING_LANE_ROWS: usize = 128 << 10;

pub(super) async fn run(opened: &Arc<Opened>, id: StageId) -> Result<(), Fault> {
    let (executor, version) = (&opened.executor, opened.version);
    let (stage, outline) = (&executor.plan.stages[id], &executor.outlines[id]);
    let slots = if executor.start.is_tight { 1 } else { MAX_SLOTS };
    executor.finished[id].until(|finished| version <= finished + slots).await;
    if outline.needs_newest_rules {
        // All tables of the newest state come at once.
        executor.tables.get_role(Role::NewestState(0), version).await;
    }

    // A single lane, or its skipper, compiles the rules on its way.
    let lanes = match stage.placement {
        Placement::Scattered => lanes_at_once(executor, id),
        _ => executor.topology.parts(Target::Stage(id)),
    };
    if !outline.rule_calls.is_empty() && lanes > 1 {
        bind_rules(opened, id).await?;
    }
    let slot = slot(opened, id).await;
    if let Source::Inputs { inputs, .. } = &stage.source {
        let rows: u64 = inputs.iter().map(|&input| executor.plan.graph.inputs[input].rows).sum();
        slot.piecemeal.expect(executor, rows as usize / executor.start.worker_group.len());
    }
    let slot = Arc::new(Slot { remainders: skipping::remainders(&slot).await, ..slot });
    let is_shut = slot.skip_if_shut().await;
    if version == BEFORE_LOOP && matches!(stage.source, Source::Inputs { .. }) {
        splits::run(&slot, lanes_at_once(executor, id)).await?;
        opened.read_stages.update(|read| read.insert(id));
    } else if !is_shut {
        let intakes = intakes(&slot).await?;
        // Lanes that share an inlet must all be running: the rows for one that is not would use up the others' credit.
        let share_an_inlet = matches!(intakes.first(), Some(Intake::Inlet(_) | Intake::Waves(..)));
        let at_once = if share_an_inlet { usize::MAX } else { lanes_at_once(executor, id) };
        let lanes: Vec<_> =
            intakes.into_iter().enumerate().map(|(part, intake)| lane::run(&slot, part, intake)).collect();
        stream::iter(lanes).buffer_unordered(at_once).try_collect::<()>().await?;
    }
    slot.piecemeal.end()?;
    executor.end_fetches(id);
    if version == BEFORE_LOOP {
        slot.lookups.iter().flatten().for_each(|part| part.drop_packed_rows());
    }

    let whereabouts = opened.note_whereabouts(id, is_shut).await;
    for &edge in &slot.edges {
        executor.close(opened, edge, opened.is_silent(edge, whereabouts)).await;
    }
    if version != BEFORE_LOOP {
        executor.sharing.end_stage(id, version);
        executor.finished[id].update(|finished| *finished = version.max(*finished));
    }
    Ok(())
}

/// Waits for the tables that the stage reads.
pub(super) async fn slot(opened: &Arc<Opened>, id: StageId) -> Slot {
    let (executor, version) = (&opened.executor, opened.version);
    let (stage, outline) = (&executor.plan.stages[id], &executor.outlines[id]);
    let head_start = Arc::new(HeadStart::default());
    let awaited = async {
        let lookups = Vec::from_iter(outline.lookups.iter().map(|&table| executor.tables.get(table, version)));
        let awaited = (join_all(lookups).await, executor.directories(id, lanes_at_once(executor, id)).await);
        head_start.end();
        awaited
    };
    let ((lookups, directories), ()) = join(awaited, head_start.run(opened, id, lanes_at_once(executor, id))).await;
    let has_lasting_source = match stage.source {
        Source::Table(table) if !executor.start.is_tight => {
            executor.tables.get(table, version).await.iter().all(|part| part.loading_bytes() == 0)
        }
        _ => false,
    };
    let edges = opened.live_edges(id);
    // A lane that waits for a bucket keeps its permit, but not its thread.
    let permits_each = 1 + usize::from(awaits_bucket(executor, id));
    let threads = Arc::new(Semaphore::new(permits_each * executor.host.runtime.threads()));
    Slot {
        opened: opened.clone(),
        stage: id,
        lookups,
        directories,
        threads,
        edges,
        has_lasting_source,
        wave: 0,
        split: Default::default(),
        remainders: Vec::new(),
        piecemeal: Arc::default(),
        head_start,
    }
}

/// Otherwise each lane would compile the stage's rules. It goes ahead of the older versions' work, so that it is done
/// when the threads come free.
async fn bind_rules(opened: &Arc<Opened>, id: StageId) -> Result<(), EvalError> {
    let (executor, version) = (&opened.executor, opened.version);
    let (_turn, opened) = (opened.binding.lock().await, opened.clone());
    let bind = move || {
        opened.bind_rules(id);
        Ok(())
    };
    executor.compute_for(Purpose::Binding, version, Some(id), bind).await
}

/// Whether the stage has a spare lane for each thread, whose split is on its way from a bucket while another is decoded.
pub(super) fn awaits_bucket(Executor { plan, start, .. }: &Executor, id: StageId) -> bool {
    let is_reader = matches!(plan.stages[id].source, Source::Inputs { .. }) && plan.stages[id].scope == Scope::Once;
    is_reader && !start.is_tight && baton_connectors::is_bucket(&start.definition.data)
}

fn lanes_at_once(executor: &Executor, id: StageId) -> usize {
    let Executor { host, memory, plan, start, .. } = executor;
    let is_reader = matches!(plan.stages[id].source, Source::Inputs { .. });
    let per_thread = if start.is_tight || executor.outlines[id].fetches == 0 { 1 } else { fetch::LANES_PER_THREAD };
    let per_thread = per_thread + usize::from(awaits_bucket(executor, id));
    (host.runtime.threads() * per_thread).min(if is_reader { memory.readers() } else { usize::MAX })
}

/// Where each lane gets its rows.
async fn intakes(slot: &Slot) -> Result<Vec<Intake>, Fault> {
    let (opened, executor) = (&slot.opened, &slot.opened.executor);
    let stage = &executor.plan.stages[slot.stage];
    let threads = lanes_at_once(executor, slot.stage);
    let parts = executor.topology.parts(Target::Stage(slot.stage));
    let pieces = opened.work.stages.get(&slot.stage).map_or(&[][..], Vec::as_slice);
    Ok(match (&stage.source, stage.placement) {
        (Source::Edges, Placement::Scattered) => (0..threads).map(|_| Intake::Inlet(0)).collect(),
        (Source::Edges, Placement::Sharded) if executor.start.is_tight => {
            let gathered_bytes = 0.into();
            let gather = |queue| opened.gather(Target::Stage(slot.stage), queue, Keeping::PASSING, &gathered_bytes);
            let shards = try_join_all((0..parts).map(gather).collect::<Vec<_>>()).await?;
            slot.piecemeal.expect(executor, shards.iter().flatten().map(|(_, spill_buffer)| spill_buffer.rows).sum());
            let feed = |shard: Vec<(usize, Arc<SpillBuffer>)>| {
                Box::new(shard.into_iter().map(|(_, spill_buffer)| spill_buffer.load())) as Feed
            };
            shards.into_iter().map(feed).map(Intake::Feed).collect()
        }
        (Source::Edges, _) => {
            let intake = |part: usize| match opened.resume(Target::Stage(slot.stage), [part].into_iter())? {
                Some(resumed) => Ok(Intake::Waves(part, resumed.kept, Arc::new(Mutex::new(resumed.arrivals)))),
                None => Ok(Intake::Inlet(part)),
            };
            (0..parts).map(intake).collect::<Result<_, Fault>>()?
        }
        (Source::Table(table), placement) => {
            let parts = executor.tables.get(*table, opened.version).await;
            let rows: usize = parts.iter().map(|part| part.rows()).sum();
            slot.piecemeal.expect(executor, rows);
            let in_doubt = |part: usize| slot.remainders.get(part).cloned().flatten();
            let one_lane = |(part, rows): (usize, &[Arc<Stored>])| match in_doubt(part) {
                Some(remainder) => Intake::Feed(Box::new(remainder.batches().map(Ok))),
                None if rows.iter().all(|part| part.rows() == 0) => Intake::Feed(Box::new(std::iter::empty())),
                None => Intake::Feed(Box::new(morsels(rows).flat_map(load))),
            };
            let is_tied = placement == Placement::Scattered && in_doubt(0).is_none() && wants_same_rows(slot);
            let round = sharing::begin(slot, &parts, is_tied)?;
            let shared = |lanes| round.clone().map(|round| (0..lanes).map(|_| Intake::Shared(round.clone())).collect());
            match (placement, in_doubt(0)) {
                (Placement::Sharded, _) => parts.chunks(1).enumerate().map(one_lane).collect(),
                (Placement::Scattered, Some(remainder)) => {
                    let lanes = (remainder.rows() / MIN_REDUCING_LANE_ROWS).clamp(1, threads);
                    shared_by(lanes, remainder.batches(), |batch| Some(Ok(batch)))
                }
                (Placement::Scattered, None) if rows > 0 => {
                    let ranks = executor.outlines[slot.stage].has_top_k;
                    let lane_rows = if ranks { MIN_REDUCING_LANE_ROWS } else { MIN_LANE_ROWS };
                    let lanes = (rows / lane_rows).clamp(1, threads);
                    let own = |lane| Intake::Feed(Box::new(morsels(&parts).skip(lane).step_by(lanes).flat_map(load)));
                    if is_tied {
                        (0..lanes).map(own).collect()
                    } else {
                        shared(lanes).unwrap_or_else(|| shared_by(lanes, morsels(&parts), load))
                    }
                }
                _ => vec![one_lane((0, &parts))],
            }
        }
        (Source::Values(schema, rows), _) => {
            vec![Intake::Feed(Box::new(contain(|| values(schema, rows))?.into_iter().map(Ok)))]
        }
        (Source::Inputs { columns, .. }, _) => {
            let (reader, id, read_columns) = (opened.clone(), slot.stage, columns.clone());
            let read = move |piece| {
                reader.begun.take(id, &piece).unwrap_or_else(|| read_split(&reader.executor, piece, &read_columns))
            };
            shared_by(pieces.len().clamp(1, threads), Vec::from(pieces).into_iter(), read)
        }
        (Source::Checkpoint(table), _) => {
            let file = |piece: &Piece| if let Piece::Saved(file) = piece { Some(*file) } else { None };
            vec![Intake::Checkpoint(*table, pieces.iter().filter_map(file).collect())]
        }
    })
}

/// See [`baton_operators::Program::wants_same_rows`]. The first versions may all start before any has numbered a row.
fn wants_same_rows(slot: &Slot) -> bool {
    let Executor { program, keys, finished, start, .. } = &*slot.opened.executor;
    let is_early = finished[slot.stage].peek(|finished| *finished < start.first);
    !start.is_tight && program.wants_same_rows(slot.stage, keys, is_early)
}

/// Lanes that each take the next item as soon as they are done with their last.
fn shared_by<T, Batches>(
    lanes: usize,
    items: impl Iterator<Item = T> + Send + 'static,
    open: impl Fn(T) -> Batches + Clone + Send + 'static,
) -> Vec<Intake>
where
    Batches: IntoIterator<Item = Result<Batch, Fault>, IntoIter: Send> + 'static,
{
    let items = Arc::new(Mutex::new(items));
    let lane = |_| {
        let items = items.clone();
        Intake::Feed(Box::new(std::iter::from_fn(move || items.lock().next()).flat_map(open.clone())))
    };
    (0..lanes).map(lane).collect()
}

/// Stretches of the parts' batches. A batch on disk is taken whole, so that it is read once.
fn morsels(parts: &[Arc<Stored>]) -> impl Iterator<Item = (Arc<SpillBuffer>, Range<usize>)> + Send + use<> {
    let cut = |spill_buffer: Arc<SpillBuffer>| {
        let step = if spill_buffer.batch().is_some() { MORSEL_ROWS } else { spill_buffer.rows.max(1) };
        (0..spill_buffer.rows)
            .step_by(step)
            .map(move |first| (spill_buffer.clone(), first..spill_buffer.rows.min(first + step)))
    };
    Parts::from(parts).into_iter().flat_map(|part| part.spill_buffers.clone()).flat_map(cut)
}

fn load((spill_buffer, rows): (Arc<SpillBuffer>, Range<usize>)) -> Option<Result<Batch, Fault>> {
    Some(
        spill_buffer
            .load()
            .map(|batch| if rows.len() == spill_buffer.rows { batch } else { batch.slice(rows.start, rows.len()) }),
    )
}

pub(super) fn read_split(executor: &Executor, piece: Piece, columns: &[usize]) -> Feed {
    let Piece::Split(input, split) = piece else { return Box::new(std::iter::empty()) };
    let copy = executor.copies[input].as_ref().filter(|_| executor.host.runtime.may_jobs_wait()).map(|it| it.reader());
    let (reads, finish) = executor.scan_reads((input, &split, columns), copy.is_some());
    let (mapping, input) = (&executor.start.definition.inputs[input].mapping, &executor.plan.graph.inputs[input]);
    let name = input.name.clone();
    let types = Vec::from_iter(columns.iter().map(|&column| input.schema.field(column).data_type().clone()));
    let root = executor.host.runtime.locate(&executor.start.definition.data);
    baton_connectors::share_buckets(executor.fleet.known().len());
    let read = || baton_connectors::read(&root, &split, &input.spec, mapping, &input.schema, columns, &input.pruned_by);
    let reader = baton_connectors::ScanReads::apply(Some(reads), read);
    let fault = move |error| Fault::of_read(&name, &split, error);
    match reader {
        Ok(reader) => {
            Box::new(reader.or_from(copy).chain(std::iter::once_with(finish).flat_map(|()| None)).map(move |rows| {
                match rows {
                    Ok(rows) => Ok(Batch::from_arrow(&rows).with_types(&types)),
                    Err(error) => Err(fault(error)),
                }
            }))
        }
        Err(error) => Box::new(std::iter::once(Err(fault(error)))),
    }
}

/// Constant rows, if there are any.
pub(super) fn values(schema: &SchemaRef, rows: &[Vec<ScalarValue>]) -> Result<Option<Batch>, EvalError> {
    let column = |position: usize| match rows {
        [] => Ok(new_empty_array(schema.field(position).data_type())),
        _ => ScalarValue::iter_to_array(rows.iter().map(|row| row[position].clone())),
    };
    let columns = (0..schema.fields().len()).map(column).collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    let batch = RecordBatch::try_new_with_options(schema.clone(), columns, &options)?;
    Ok((!rows.is_empty()).then(|| Batch::from_arrow(&batch)))
}
