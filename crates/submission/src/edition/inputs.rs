//! Since which edition each kind of input has given the rows that it gives.
//!
//! During a rolling upgrade this release submits runs of the edition before, which the release before may then compute. So
//! an input is listed only if either release reads the other's pins alike.

use baton_connectors::Snapshot;
use baton_sql::{Changed, Edition, InputPath};
use baton_types::Service;

pub(super) fn admit(edition: Edition, input: &InputPath, pinned: &Snapshot) -> Result<(), Changed> {
    let (since, kind) = match &input.spec.service {
        Some(Service::Kafka(_)) => (1, "the topic"),
        Some(Service::Postgres(_)) => (1, "the PostgreSQL table"),
        Some(Service::Run { .. }) => (1, "the run's table"),
        Some(Service::Iceberg(_)) | None if pinned.table.is_some() && !pinned.is_plain_table() => (2, "the lake table"),
        Some(Service::Iceberg(_)) => (1, "the lake table"),
        None if pinned.table.is_some() => (1, "the lake table"),
        None if let Some(model) = &pinned.model => (if model.is_plain() { 1 } else { 2 }, "the model"),
        None => (0, "the input"),
    };
    edition.admit(since, format_args!("{kind} `{}`", input.name))
}
