//! How large the entries of the catalog can be.
//!
//! Free text is a [`Text`](crate::text::Text), which cuts itself to fit. A name that identifies something cannot be
//! cut, so it is refused where it enters the system. Every list has a bound. The tests here build the largest entries
//! that these rules allow. They name every field, so whoever adds one must say how large it can be.

/// The most bytes in one value of the catalog.
pub const MAX_ENTRY_BYTES: usize = 1 << 20;
/// The most workers that one run is spread over.
pub const MAX_RUN_WORKERS: usize = 2048;
/// The most sinks of one workflow that go to a database or a lake.
pub const MAX_DESTINATIONS: usize = 64;
/// The most of those that go to Delta or Iceberg tables.
pub const MAX_LAKE_TABLES: usize = 16;
/// The longest path of such a table. It has nothing that JSON would escape.
pub const MAX_TABLE_PATH_BYTES: usize = 800;
/// The most that the names in such a sink's key, or its `partition_by`, take as JSON.
pub const MAX_KEY_BYTES: usize = 256;
/// The most shards of one run that have left slow workers.
pub const MAX_MOVED_SHARDS: usize = 8192;
/// A run keeps its plan if the statistics for a better one take more than this.
pub const MAX_REVISION_BYTES: usize = 64 << 10;
/// The most runs whose progress one connection's report has.
pub const MAX_REPORTED_RUNS: usize = 16_000;
/// The most that it tells of the way to the destination.
pub const MAX_DIRECTIONS_BYTES: usize = 1000;
/// The most runs for which that report says why delivery waits.
pub const MAX_REPORTED_RETRYABLE_FAILURES: usize = 500;
/// The most runs for which it says what cannot be read.
pub const MAX_REPORTED_UNREAD: usize = 16;
/// The longest name or machine label of a worker. The default name is a host's name, of up to 64 bytes, and a port.
pub const MAX_LABEL_BYTES: usize = 80;
/// The longest `host:port`.
pub const MAX_ADDRESS_BYTES: usize = 260;
/// The longest data root.
pub const MAX_PATH_BYTES: usize = 4096;
/// If the paths of a run's inputs take more than this as JSON, the run counts as reading all of its data root. The
/// places that links have led to take no more either.
pub const MAX_SOURCE_BYTES: usize = 2048;
/// The most that the names of the restrictions on one run's inputs take as JSON.
pub const MAX_RESTRICTED_BY_BYTES: usize = 16 << 10;

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::{
        Digest,
        access::Sources,
        amendments::{Amendment, Amendments, MAX_RECENT_AMENDMENTS},
        checkpoint::{FileName, RunKey},
        crashes::Suspicion,
        delivery::{Destination, Report},
        halt::Halt,
        layout::Layout,
        pause::{Condition, Shortfall},
        provenance::Parent,
        quota::{Resource, Usage},
        real_places::RealPlaces,
        reasons::{Code, Reason},
        record::{Coordinator, Facts, RunRecord, Saved},
        replans::{Fallback, Lack, Replans},
        retry_status::RetryStatus,
        stored,
        text::Text,
        turns::{Answers, MAX_RECENT_ANSWERS, RecordedAnswer},
        view::Phase,
    };
    use crate::{
        checkpoint::{Place, SinkBatch},
        delivery::Wanted,
    };

    const MOST: u64 = u64::MAX;
    const DIGEST: Digest = Digest(u128::MAX);

    fn full<const BYTES: usize>() -> Text<BYTES> {
        long(BYTES).into()
    }

    fn long(bytes: usize) -> String {
        "x".repeat(bytes)
    }

    #[test]
    fn the_largest_record_fits_in_the_catalog() {
        let file = FileName { group: usize::MAX, epoch: MOST, version: MOST, digest: DIGEST };
        let workers = vec![long(MAX_LABEL_BYTES); MAX_RUN_WORKERS];
        let (mut retry_status, mut replans) = (RetryStatus::default(), Replans::default());
        for number in 0..100 {
            retry_status.note_unable(&format!("{number:MAX_LABEL_BYTES$}"), &long(MAX_ENTRY_BYTES));
            retry_status.note_tried(DIGEST);
            if replans.has_room() {
                replans.add(MOST - number, MOST, &long(MAX_ENTRY_BYTES), &Bytes::from(vec![255; MAX_REVISION_BYTES]));
            }
        }
        let revision = replans.revision().cloned().unwrap();
        replans.fall_back(Fallback::AsWritten, MOST, MOST, Lack::Halted(full()));
        replans.add(MOST, MOST, &long(MAX_ENTRY_BYTES), &revision);
        let full_disks = [retry_status.unable.clone(), vec![long(MAX_LABEL_BYTES)]].concat();
        let crowded = Some((long(MAX_LABEL_BYTES), MOST));
        let shortfall = Shortfall { table_bytes: MOST, wanted_workers: usize::MAX, full_disks, crowded };
        let key = vec![long(MAX_KEY_BYTES)];
        let destination = Destination {
            sink: long(128),
            connection: crate::delivery::kafka_connection(&long(24)),
            table: long(249),
            key,
            rank: MOST,
            partition_by: vec![],
        };
        let (table, partition_by) = (long(MAX_TABLE_PATH_BYTES), destination.key.clone());
        let in_lake = Destination { table, partition_by, key: vec![], ..destination.clone() };
        let destinations =
            [vec![destination; MAX_DESTINATIONS - MAX_LAKE_TABLES], vec![in_lake; MAX_LAKE_TABLES]].concat();
        let amendment =
            Amendment { id: long(128), version: MOST, table: usize::MAX, rows: DIGEST, by: full(), at_ms: MOST };
        let record = RunRecord {
            run: RunKey { id: long(128), generation: MOST },
            facts: Facts {
                edition: crate::edition::EDITION,
                name: full(),
                owner: full(),
                iterations: MOST,
                submitted_at_ms: MOST,
                submission: DIGEST,
                request: DIGEST,
                destinations,
                sources: Sources {
                    root: "\u{1}".repeat(MAX_PATH_BYTES),
                    paths: vec![long(MAX_SOURCE_BYTES)],
                    are_merged: false,
                    last_lift_ms: Some(MOST),
                    restricted_by: [long(MAX_RESTRICTED_BY_BYTES)].into(),
                    connections: (0..crate::access::MAX_READ_CONNECTIONS)
                        .map(|number| format!("{number:024}"))
                        .collect(),
                    inherited: crate::real_places::RealPlaces([long(MAX_SOURCE_BYTES).into()].into()),
                },
                revocation: Some(MOST),
                settings: full(),
                parent: Some(Parent { run: long(128), version: MOST }),
                stops_after: Some(MOST),
                timetable: Some(crate::cuts::Timetable { every_ms: MOST, from_ms: i64::MIN }),
            },
            real_places: RealPlaces([long(MAX_SOURCE_BYTES).into()].into()),
            read_as: Default::default(),
            sequence: MOST,
            orders: MOST,
            notes: MOST,
            first_order: MOST,
            commands: vec![Some(MOST); 1 + crate::orders::RECENT_COMMANDS],
            phase: Phase::Cancelled,
            reason: Some(Reason::new(Code::SubmissionOutOfReach, long(MAX_ENTRY_BYTES))),
            error_file: Some(file),
            retry_status,
            epoch: MOST,
            coordinator: Some(Coordinator {
                name: long(MAX_LABEL_BYTES),
                address: long(MAX_ADDRESS_BYTES),
                fence: MOST,
            }),
            workers: workers.clone(),
            has_reservation: false,
            layout: Layout {
                homes: workers,
                shards: usize::MAX,
                moved: (0..MAX_MOVED_SHARDS).map(|shard| (usize::MAX - shard, MAX_RUN_WORKERS)).collect(),
            },
            saved: Some(Saved { head: file, history: DIGEST }),
            oldest: Some(Saved { head: file, history: DIGEST }),
            replayed: Some(Saved { head: file, history: DIGEST }),
            // The most versions in flight, and those that are pinned ahead of them.
            batches: (0..1024 + 16).map(|version| (MOST - version, DIGEST)).collect(),
            amendments: Amendments { earlier: Some(DIGEST), recent: vec![amendment; MAX_RECENT_AMENDMENTS] },
            answers: Answers {
                earlier: Some(file),
                recent: vec![RecordedAnswer { iteration: MOST, asked: DIGEST, rows: DIGEST }; MAX_RECENT_ANSWERS],
            },
            refreshes: Some(file),
            held: false,
            has_priority: true,
            narrowed_to: Some(usize::MAX),
            halt: Some(Halt::Quarantine(full())),
            usage: Usage {
                time: std::time::Duration::MAX,
                output_bytes: MOST,
                lifted: vec![Resource::Time, Resource::Output],
            },
            suspicion: Suspicion { newest_crash: Some(MOST), probation: Some(long(MAX_LABEL_BYTES)) },
            pause: Some(Condition::Room(shortfall)),
            needed_bytes: Some(MOST),
            may_be_slow: false,
            missing: Some(file),
            replay_error: Some(full()),
            replay_reason: Some(Reason::new(Code::SubmissionOutOfReach, long(MAX_ENTRY_BYTES))),
            all_rule_columns: false,
            all_tie_breakers: false,
            must_not_fetch: false,
            tracks_errors: false,
            replans,
            began_at_ms: Some(MOST),
            expected_end_ms: Some(MOST),
            ended_at_ms: Some(MOST),
            finish: Some(crate::ledger::Finish::Unconverged),
            marked_in: (0..MAX_DESTINATIONS).map(|number| format!("{number:024}")).collect(),
            marks_known_to: Some(DIGEST),
            restored_at: Some(MOST),
            deleted_at_ms: Some(MOST),
        };
        let bytes = serde_json::to_vec(&record).unwrap().len();
        assert!(bytes <= MAX_ENTRY_BYTES, "it has {bytes} bytes");
    }

    #[test]
    fn the_largest_report_of_deliveries_fits_in_the_catalog() {
        let uid = |number: usize| Digest(u128::MAX - number as u128).to_string();
        let file = FileName { group: usize::MAX, epoch: MOST, version: MOST, digest: Digest(u128::MAX) };
        let batch = SinkBatch { offset: MOST, rows: MOST, place: Place::Stored(file, MOST) };
        let report = Report {
            life: u64::MAX,
            sink_writer: long(MAX_LABEL_BYTES),
            retry_status: Some(full()),
            delivered: (0..MAX_REPORTED_RUNS).map(|run| (uid(run), MOST)).collect(),
            retryable_failures: (0..MAX_REPORTED_RETRYABLE_FAILURES).map(|run| (uid(run), full())).collect(),
            unread: (0..MAX_REPORTED_UNREAD).map(|run| (uid(run), Wanted::Rows(usize::MAX, batch.clone()))).collect(),
            is_writing: true,
            directions: Some(full()),
        };
        assert!(stored::encode(&report).len() <= MAX_ENTRY_BYTES);
    }
}
