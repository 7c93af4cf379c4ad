//! Reads a run's inputs: Parquet and CSV files and Delta and Iceberg tables in a folder or in S3, streams of files, Kafka
//! topics, and synthetic claims.
//!
//! An input is first *pinned*, which fixes its files and their contents. That has four steps: [`list`] and [`survey`] come before
//! the workflow is compiled, and then [`prune`] and [`digest`], which a fleet can share. The pinned files are cut into splits
//! ([`split`]), and any worker can [`read`] any split. It gets the pinned bytes or an error, never other rows.
//!
//! Everything here blocks, so it belongs on a compute thread.
//!
//! # How to add a source
//!
//! There are three traits. Each kind is one folder beside its trait, with a `mod` line and an entry in a list.
//!
//! | to add | implement | list it in | examples |
//! | --- | --- | --- | --- |
//! | a kind of file | `format::Format` | `format::FORMATS` | `format/csv/`, `format/parquet/` |
//! | a place that keeps files | `store::Store` | `source::SOURCES` | `store/folder/`, `store/s3/` |
//! | rows that are not in files | `source::Source` | `source::SOURCES` | `source/synthetic/` |
//!
//! Most new sources are formats, and `CONTRIBUTING.md` has the steps for adding one. A format works in every store and
//! in streams. Its files are pinned by content, a folder that also holds other data is refused, and it runs in a
//! sandbox, all without code of its own. Tests of this crate have no sandbox, so try it on a cluster too.
//!
//! Which of a folder's files count is decided in one place, `source/files/`. For a table with a log it leaves that to
//! the format's own library, as in `source/delta/`. Either way the result is a *manifest*: a list of [`File`]s, each with its
//! identity, its partition values, and what is known of its rows.

mod accepted_columns;
pub mod by_column;
mod confine;
mod declarations;
mod error;
mod file;
mod first_rows;
mod format;
mod listing;
mod mapping;
mod metadata_cache;
mod objection;
mod parallel;
mod pinned_columns;
mod probe;
mod prune;
mod reader;
mod root;
mod snapshot;
mod source;
mod split;
mod store;

pub use baton_models::MAX_MODEL_BYTES;
pub use baton_types::InputSpec;
pub use confine::{AllowedRoots, guard_links_into, is_allowed};
pub use error::InputError;
pub use file::{File, identity, identity_of_writes};
pub use first_rows::keep_rows;
pub use format::{DECODE_TASK, csv_cells, parquet_rows};
pub use listing::{ListedBytes, limit_listings};
pub use mapping::ColumnMapping;
pub use objection::{Ground, Objection, advice, mended_keys};
pub use probe::Probe;
pub use prune::{prune, prune_and_pin};
pub use reader::{Reader, read};
pub use root::{answers, is_bucket, is_folder, needs_confirmation, places_of_table, poll_gap, resolve_root};
pub use snapshot::{
    Snapshot, TableVersion, batch_stamp, digest, folder_id, has_stream, list, list_batch, list_batches, look_at,
    omissible_columns, pin, preview, shown_digest, survey,
};
pub use source::{
    captured::Capture,
    delta::{DELTA_HEAD_TASK, DELTA_LOG_TASK, DeltaHead, LogAccess, delta_head},
    iceberg::{
        CatalogError, ICEBERG_TASK, ICEBERG_VARIABLES, IcebergCatalog, iceberg_path, places_in_catalog,
        use_iceberg_catalogs,
    },
    kafka::{
        Cutter, Cutting, End, GroupOffset, GroupReader, KAFKA_VARIABLES, Message, PinnedTopic, Producer, ProducerError,
        TopicEnds, files_of_cut, hear_of_brokers, kafka_connections, known_brokers, resume, use_kafka_clusters,
    },
    model::sent_model,
    table::pins::{files_stamp, list_logged, log_stamp},
};
pub use split::{Cut, Split, split, split_like};
pub use store::{
    copy::{InputCopy, read_pinned},
    folder::{block_bytes, watch_mounts},
    s3::{
        Answers, FRESH_READ_TIME, LateRead, READ_PATIENCE, ReadRetries, S3Traffic, ScanReads, bucket_silence,
        limit_bucket_reads, limit_second_reads, object_key, s3_client, s3_traffic, share_buckets, spare_the_network,
    },
};

/// The most rows in a batch. Prepared tables have batches of this size, so they can keep those that are read as they are.
pub const BATCH_ROWS: usize = 31 * 1024;
