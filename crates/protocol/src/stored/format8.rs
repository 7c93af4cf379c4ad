//! The layouts of disk format 8, in which values were postcard: fields by position, with no names and no version.
//!
//! **These never change, and use no type from elsewhere.** They only give the old bytes their names, after which those are
//! read like any value of version 1.

#![allow(missing_docs)]

use std::{collections::BTreeMap as Map, time::Duration};

use bytes::Bytes;

macro_rules! frozen {
    ($($layout:item)*) => { $(#[derive(serde::Serialize, serde::Deserialize)] $layout)* };
}

type Digest = [u8; 16];

// A checkpoint.
frozen! {
    pub struct Head {
        version: u64, pending: Vec<Vec<Bytes>>, pending_files: Vec<FileName>, segments: Vec<Segment>,
        carried: Vec<FileName>,
    }
    struct FileName { group: usize, epoch: u64, version: u64, digest: Digest }
    struct Segment { first: u64, last: u64, fence: u64, files: Vec<FileName>, has_sink_files: bool }
    pub struct VersionOutput { state: Vec<Bytes>, sinks: Vec<Vec<SinkBatch>> }
    struct SinkBatch { offset: u64, rows: u64, place: Place }
    enum Place { Inline(Bytes), Stored(FileName, u64) }
    pub struct CarriedBatch { table: usize, version: u64, rows: Bytes }
}

// A witness's copy of a run's record.
frozen! {
    pub struct RunRecord {
        run: RunKey, facts: Facts, real_places: Vec<String>, term: u64, sequence: u64, orders: u64, first_order: u64,
        predecessors: Vec<Digest>, commands: Vec<Option<u64>>, ordered_in: u64, phase: Phase, reason: Option<String>,
        error_file: Option<FileName>, retry_status: RetryStatus, epoch: u64, skipped_epochs: u64, displaced_epoch: u64,
        coordinator: Option<Coordinator>, workers: Vec<String>, has_reservation: bool, lean_width: Option<usize>,
        layout: Shards, saved: Option<Saved>, acknowledged: u64, batches: Map<u64, Digest>, distrusts_stores: bool,
        held: bool, halt: Option<Halt>, usage: Usage, suspicion: Suspicion, pause: Option<Condition>,
        needed_bytes: Option<u64>, may_be_slow: bool, missing: Option<FileName>, replay_error: Option<String>,
        replay_reason: Option<String>, all_rule_columns: bool, all_tie_breakers: bool, must_not_fetch: bool,
        tracks_errors: bool, replans: Replans, deleted_at_ms: Option<u64>,
    }
    struct RunKey { id: String, generation: u64 }
    struct Facts {
        name: String, owner: String, iterations: u64, submitted_at_ms: u64, submission: Digest, request: Digest,
        destinations: Vec<Destination>, sources: Sources,
    }
    struct Destination { sink: String, connection: String, table: String }
    struct Sources { root: String, paths: Vec<String>, restricted_by: Vec<String> }
    #[serde(rename_all = "lowercase")]
    enum Phase { Queued, Running, Paused, Finished, Failed, Cancelled }
    struct RetryStatus {
        cause: Option<String>, unable: Vec<String>, lacks_input: bool, fruitless_pauses: u32, tried_copies: Vec<Digest>,
        gave_way: bool,
    }
    struct Coordinator { name: String, address: String, fence: u64 }
    struct Shards { homes: Vec<String>, shards: usize, moved: Map<usize, usize> }
    struct Saved { head: FileName, history: Digest }
    enum Halt { Quarantine(String), OverQuota(Resource) }
    enum Resource { Time, Output }
    struct Usage { time: Duration, output_bytes: u64, lifted: Vec<Resource> }
    struct Suspicion { newest_crash: Option<u64>, probation: Option<String> }
    enum Condition {
        Room(Shortfall), Batch { input: usize, version: u64 }, Input, Halted, Copy, Vote { input: usize, version: u64 },
    }
    struct Shortfall { table_bytes: u64, wanted_workers: usize, full_disks: Vec<String>, crowded: Option<(String, u64)> }
    struct Replans { changes: Vec<Change>, revision: Option<Bytes>, has_given_up: bool, fallen: Option<Fallen> }
    struct Change { epoch: u64, after: u64, reason: String }
    struct Fallen { to: Fallback, epoch: u64, after: u64, lack: Lack, is_kept: bool }
    enum Fallback { Frugal, AsWritten, NoRules, Sharded, Piecemeal }
    enum Lack { Room(String), Halted(String) }
}

// What else a witness keeps.
frozen! {
    pub struct WitnessState {
        promised: u64, is_enrolled: bool, members: Vec<Member>, origins: Vec<u64>, enrolled_as: Standing,
        standings: Map<String, Standing>, revoked: Map<String, u64>,
    }
    struct Member {
        name: String, machine: String, host: String, address: String, life: u64, threads: usize, table_bytes: u64,
        draining: bool, failures: Failures, gone: bool,
    }
    struct Failures { begun: u32, ended: u32, forgiven: u32 }
    struct Standing { turn: u64, stage: Stage }
    enum Stage { Witness, Leaving, Retired, Relieved, Gone }
}

// A submission.
frozen! {
    pub struct Submission {
        definition: Definition, inputs: Vec<PinnedInput>, rows: u64, demand: Demand, footprint_bytes: u64,
        columns: EmptyTables, tables: Tables, nonce: u64,
    }
    struct Definition { workflow: String, data: String, inputs: Vec<Snapshot> }
    struct Snapshot {
        files: Vec<File>, rows: u64, variety: Vec<Option<u64>>, ranges: Vec<Option<(i64, i64)>>,
        sorted_columns: Vec<usize>, fingerprint: u128, column_fingerprints: Vec<u128>, schema: Vec<u8>,
    }
    struct PinnedInput { scope: InputScope, files: ByColumn }
    struct InputScope { path: String, omitted: Vec<String>, store: Option<Digest>, is_provisional: bool }
    struct File { path: String, bytes: u64, revision: Revision, layout: Layout, real_place: Option<String> }
    enum Revision { Listed(Stamp), Contents(Digests), Object { tag: String, version: Option<String> }, Synthetic }
    struct Stamp { inode: u64, bytes: u64, modified: (i64, i64), changed: (i64, i64) }
    struct Digests { block_bytes: u64, list: Bytes }
    enum Layout { RowGroups { count: Option<u64>, block_columns: Vec<(u16, u16)> }, Records { cuts: Vec<u64> }, Rows }
    struct Demand { analyst: String, data: Digest, tables: Digest, bytes: u64, workers: usize, lean_workers: usize }
    struct EmptyTables { state: Vec<NamedTable>, sinks: Vec<NamedTable> }
    struct NamedTable { name: String, arrow: Bytes }
    struct Tables { state: Vec<StateTable>, sinks: Vec<Sink> }
    struct StateTable { name: String, columns: Vec<String>, is_rule_set: bool }
    struct Sink { name: String, columns: Vec<String>, key: String, rules_hit: Vec<(String, String)>, carried: Vec<String> }
}

type ByColumn = (Vec<(File, usize)>, Map<(u16, u16), Bytes>);

// A sink writer's report.
frozen! {
    pub struct Report {
        sink_writer: String, life: u64, retry_status: Option<String>, delivered: Map<String, u64>,
        retryable_failures: Map<String, String>, unread: Map<String, Wanted>, is_writing: bool,
    }
    enum Wanted { Page(u64), Rows(usize, SinkBatch) }
}

// The figures of a run that has ended.
frozen! {
    pub struct Reading {
        epoch: u64, first: u64, epochs: u64, sizing: Sizing, revision: Replan, stages: Vec<StageReading>,
        tables: Vec<Progress>, edges: Vec<EdgeReading>, workers: Map<usize, WorkerReading>,
    }
    struct Sizing {
        workers: usize, shards: usize, threads: usize, is_loopback: bool, quiet_bytes: Option<usize>,
        all_rule_columns: bool, all_tie_breakers: bool, tracks_errors: bool, table_bytes: u64, strategy: Strategy,
        disabled_rules: u64,
    }
    enum Strategy { Cheapest, Shuffle, Fetch, Random(u64) }
    struct Replan { counts: Map<u64, u64>, shaping: Map<u64, u64>, traffic: Traffic, picks: Vec<usize> }
    struct Traffic {
        hot_keys: Map<u64, Map<u64, u16>>, inputs: Map<(u64, usize), (u64, u64)>, partial_groups: Map<u64, (u64, u64)>,
    }
    struct StageReading {
        rows: u64, bytes: u64, scanned: Scanned, busy_s: f64, reading_s: f64, settling_s: f64, settling_rows: u64,
        slots: u64, done_after_s: f64, slowest: Suspect, behind: Suspect, standing: Progress,
        operators: Vec<OperatorReading>,
    }
    struct Scanned { source: Amount, disk: Amount, memory: Amount }
    struct Amount { columns: u64, values: u64, bytes: u64 }
    struct Suspect { rank: [u8; 4], busy_s: f64 }
    struct Progress { unfinished: Map<u64, u64>, newest_begun: u64 }
    struct OperatorReading { rows_in: u64, rows_out: u64, network_bytes: u64, rows_in_doubt: u64, busy_s: f64 }
    struct EdgeReading { rows: u64, bytes: u64, network_bytes: u64, encoding_s: f64, blocked_s: f64, blocked_lanes: u64 }
    struct WorkerReading { name: String, versions: u64, once: Totals, in_loop: Totals }
    struct Totals { busy_s: f64, elapsed_s: f64, network_bytes: u64, sinks: SinkWork }
    struct SinkWork { rows: u64, busy_s: f64 }
}
