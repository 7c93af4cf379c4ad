//! The end of a version's way: the tables that Loop End takes, and those that it gives.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use baton_columns::{Batch, ipc};
use baton_host::{MANY_BYTES, Shared};
use baton_plan::{EvalError, Graph, Role, StageId};
use baton_protocol::{BEFORE_LOOP, Digest, Rank, Version, checkpoint::VersionOutput, ledger::Ledger, reasons::Reason};
use baton_sandbox::ensure_memory;
use bytes::Bytes;
use futures::future::{join_all, try_join, try_join_all};

use super::{
    allowance::contain,
    sink,
    version::{Opened, decode_state, overhead_bytes},
};
use crate::{
    memory::Parts,
    message::{Fault, Hindrance, Piece},
};

/// A state is there about so many more times while it is sent, digested and saved.
const PASSING_COPIES: u64 = 6;
/// Up to this size, those copies fit the room that a worker keeps for operators and for rows in motion.
const USUAL_STATE_BYTES: u64 = 64 << 20;
/// So much of a state is turned into Arrow at a time.
const PIECE_BYTES: usize = 32 << 20;

/// Loop End's account of the versions. A state is an Arrow IPC stream for each table. An output comes with the digest
/// of its rows.
pub type LoopLedger = Ledger<Vec<Bytes>, (VersionOutput, Digest)>;

/// Loop End, as the executor beside it sees it. This is all that the runtime knows of the coordinator.
pub trait Feedback: Send + Sync {
    /// Where outputs and checkpoints go, and where the newest state comes from.
    fn ledger(&self) -> &Shared<LoopLedger>;
    /// What the `start` queries have given. A table that comes from the checkpoint has no bytes.
    fn set_start_state(&self, state: Vec<Bytes>);
    /// What the `next` queries have given for this version.
    fn set_state(&self, version: Version, state: Vec<Bytes>);
    /// The digest of the streams' batches that an open version reads. It is asked for once.
    fn take_input_digest(&self, version: Version) -> Digest;
    /// One more split of this wave for a worker's stage to read before the loop, if any is left for it.
    fn take_split(&self, stage: StageId, wave: usize, rank: Rank) -> Option<Piece>;
    /// A worker cannot make its files durable, for this reason; or it can again.
    fn obstacle(&self, reporter: Rank, obstacle: Option<Reason>);
    /// A worker has long been waiting for this; or it no longer is.
    fn hindrance(&self, reporter: Rank, hindrance: Option<Hindrance>);
    /// A worker stops or drains. It says so again and again.
    fn notice(&self, leaver: Rank);
    /// A worker cannot finish a version.
    fn fault(&self, reporter: Rank, version: Version, fault: Fault);
}

pub(super) async fn run(opened: &Arc<Opened>) -> Result<(), Fault> {
    let executor = &opened.executor;
    match (&executor.loop_end, opened.version) {
        _ if executor.start.is_standby => Ok(()),
        (Some(loop_end), BEFORE_LOOP) if executor.start.first == 1 || !executor.start.new_tables.state.is_empty() => {
            loop_end.set_start_state(collect_state(opened, Role::StartState).await?);
            Ok(())
        }
        (_, BEFORE_LOOP) => Ok(()),
        (Some(loop_end), _) => try_join(make_next_state(opened, &**loop_end), begin_output(opened)).await.map(drop),
        (None, _) => begin_output(opened).await,
    }
}

/// Gives `next` the newest state, and puts its result on the back edge.
async fn make_next_state(opened: &Opened, loop_end: &dyn Feedback) -> Result<(), Fault> {
    let (executor, version) = (&opened.executor, opened.version);
    let newest = decode_state(executor, &loop_end.ledger().wait(|ledger| ledger.newest_state(version)).await)?;
    opened.iteration.set_newest(newest.clone());
    opened.provide_state(Role::NewestState, &newest)?;
    if !opened.last {
        let state = collect_state(opened, Role::NextState).await?;
        loop_end.set_state(version + executor.plan.graph.in_flight, state);
    }
    Ok(())
}

async fn collect_state(opened: &Opened, role: fn(usize) -> Role) -> Result<Vec<Bytes>, Fault> {
    let graph = &opened.executor.plan.graph;
    let get = async |role| match opened.version {
        BEFORE_LOOP if !opened.executor.start.begins_with(role) => None,
        version => Some(opened.executor.tables.get_role(role, version).await),
    };
    let tables = join_all(Vec::from_iter((0..graph.state.len()).map(|table| get(role(table))))).await;
    let (mut state, mut bytes) = (Vec::new(), 0);
    for (table, parts) in graph.state.iter().zip(tables) {
        let Some(parts) = parts else {
            state.push(Bytes::new());
            continue;
        };
        // Every value takes at least a bit, so a table that is far too large is refused without encoding it.
        let rows = parts.iter().map(|part| part.rows() as u64).sum::<u64>();
        if rows / 8 > graph.max_state_bytes {
            return Err(too_large(graph, &table.name));
        }
        let room = (graph.max_state_bytes - bytes) as usize;
        let encoded = encode(opened, parts, table.schema.clone(), room).await?;
        let encoded = encoded.ok_or_else(|| too_large(graph, &table.name))?;
        bytes += encoded.len() as u64;
        state.push(encoded);
    }
    // Every version in flight has its own state on every worker, both encoded and decoded.
    let in_flight_bytes = (2 * bytes).saturating_mul(graph.in_flight.min(graph.iterations));
    opened
        .executor
        .claim(in_flight_bytes.saturating_add(PASSING_COPIES * bytes.saturating_sub(USUAL_STATE_BYTES)) as usize)?;
    Ok(state)
}

fn too_large(graph: &Graph, table: &str) -> Fault {
    let limit = graph.max_state_bytes;
    Fault::from(EvalError::Invalid(format!(
        "state `{table}`: one version of the state may take {limit} bytes, and this takes more; \
         a large table belongs under `carry`"
    )))
}

/// Waits for this worker's rows of the sinks. They are sorted by a task of their own, which may have to wait for other
/// workers, and meanwhile holds none of the version's other tables.
async fn begin_output(opened: &Arc<Opened>) -> Result<(), Fault> {
    let (executor, version) = (&opened.executor, opened.version);
    let sinks = (0..executor.plan.graph.sinks.len()).map(|position| sink::Sort::begin(executor, version, position));
    let sinks: Vec<_> = join_all(sinks.collect::<Vec<_>>()).await.into_iter().flatten().collect();
    match executor.loop_end.clone() {
        Some(loop_end) => executor.spawn_for(version, collect_output(opened.clone(), loop_end, sinks)),
        None => sinks.into_iter().for_each(|(sort, rows)| executor.spawn_for(version, sort.offer(rows))),
    }
    Ok(())
}

/// Gives Loop End what clients will get of this version, and the digest of its rows.
async fn collect_output(
    opened: Arc<Opened>,
    loop_end: Arc<dyn Feedback>,
    sinks: Vec<(sink::Sort, sink::Buffers)>,
) -> Result<(), Fault> {
    let (executor, version, state) = (&opened.executor, opened.version, opened.state.clone());
    let state_bytes = opened.encoded_state.iter().map(Bytes::len).sum();
    let digest_state = move || {
        ensure_memory(state_bytes + state.iter().map(overhead_bytes).sum::<usize>());
        state.iter().try_fold(Digest::default(), |digest, table| Ok::<_, Fault>(digest.then(ipc::digest_rows(table)?)))
    };
    let sinks = try_join_all(sinks.into_iter().map(|(sort, rows)| sort.lead(rows)).collect::<Vec<_>>());
    let (digest, mut sinks) =
        try_join(executor.compute_unless_quick(version, state_bytes, digest_state), sinks).await?;
    sinks.truncate(executor.plan.graph.released_sinks().len());
    let digest = sinks.iter().fold(digest, |digest, sorted| digest.then(Digest(sorted.hash_sum)));
    let sinks = sinks.into_iter().map(|sorted| sorted.batches).collect();
    let batches = loop_end.take_input_digest(version);
    let output = VersionOutput {
        state: opened.encoded_state.clone(),
        sinks,
        batches: Some(batches),
        streams: Vec::new(),
        cuts: Vec::new(),
    };
    let (bytes, digest) = (output.bytes() - state_bytes, digest.then(batches));
    loop_end.ledger().update(|ledger| ledger.set_output(version, (output, digest), bytes));
    Ok(())
}

/// A state table as an Arrow stream, unless that takes more than `room`. A text that its rows share is written out for
/// each of them, so that is done a piece at a time, and no further than there is room.
async fn encode(opened: &Opened, parts: Parts, schema: SchemaRef, room: usize) -> Result<Option<Bytes>, Fault> {
    let buffers = Vec::from_iter(parts.iter().flat_map(|part| part.spill_buffers.iter().cloned()));
    let written_bytes = buffers.iter().map(|buffer| buffer.written_bytes()).sum::<usize>().min(room);
    // Rows are wider in Arrow than at rest, and are there once more when encoded, and again in a checkpoint's file.
    let held_bytes = parts.iter().map(|part| part.bytes() + 8 * part.rows()).sum::<usize>();
    let _claim = opened.executor.claim(3 * held_bytes.max(written_bytes))?;
    let work = move || {
        let pieces = buffers.iter().flat_map(|buffer| {
            let (batch, fault) = buffer.load().map_or_else(|fault| (None, Some(fault)), |batch| (Some(batch), None));
            let pieces = batch.into_iter().flat_map(|batch| batch.cut(PIECE_BYTES, Batch::arrow_bytes));
            pieces.map(|piece| Ok(piece.scrubbed().to_arrow(&schema)?)).chain(fault.map(Err))
        });
        ipc::encode_within(&schema, pieces, room)
    };
    // On the spot, a large one would hold up this worker's heartbeats, and could not wait for room.
    if written_bytes > MANY_BYTES { opened.executor.compute(opened.version, None, work).await } else { contain(work) }
}
