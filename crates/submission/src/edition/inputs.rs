//! Since which edition each kind of input has given the rows that it gives.
//!
//! During a rolling upgrade this release submits runs of the edition before, which the release before may then compute. So
//! an input is listed only if either release reads the other's pins alike.

use arrow::datatypes::DataType;
use baton_connectors::Snapshot;
use baton_sql::{Changed, Edition, InputPath};
use baton_types::{Service, Suspicion};

pub(super) fn admit(
    edition: Edition,
    input: &InputPath,
    pinned: &Snapshot,
    is_read: impl Fn(usize) -> bool,
) -> Result<(), Changed> {
    admit_options(edition, input, pinned)?;
    // Edition 1 gave a host a mask.
    let is_database = matches!(input.spec.service, Some(Service::Postgres(_)));
    for host in pinned.doubts.iter().filter(|doubt| is_database && doubt.suspicion == Suspicion::Hosts) {
        if pinned.schema().index_of(&host.column).is_ok_and(&is_read) {
            edition.admit(2, format_args!("the `inet` column `{}` of `{}`", host.column, input.name))?;
        }
    }
    // Edition 2 gave NULLs where pandas has noted an index only in the footer. CSV files tell nothing of their variety.
    for (at, field) in pinned.schema().fields().iter().enumerate().filter(|_| !pinned.variety.is_empty()) {
        if field.data_type().is_signed_integer() && pinned.is_optional(field.name()) && is_read(at) {
            edition
                .admit(3, format_args!("the column `{}`, which some files of `{}` lack", field.name(), input.name))?;
        }
    }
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

/// Any other field of a CSV file that two editions both read has the same value in both.
fn admit_options(edition: Edition, InputPath { name, spec, .. }: &InputPath, pinned: &Snapshot) -> Result<(), Changed> {
    let mut specifiers = spec.csv.date_format.iter().flat_map(|format| format.split('%').skip(1));
    if specifiers.any(|it| it.trim_start_matches(['-', '0', '_']).starts_with('f')) {
        edition.admit(2, format_args!("`%f` in the `date_format` of `{name}`"))?;
    }
    // Large whole numbers that are converted from or to a float. Only CSV files and topics tell nothing of their variety.
    let may_convert_floats = |declared: &DataType| match declared {
        DataType::Float32 => true,
        DataType::Int8 | DataType::Int16 => false,
        _ => declared.is_numeric() && !pinned.variety.is_empty(),
    };
    let mut changed = spec.columns.iter().filter(|column| may_convert_floats(&column.data_type));
    changed.try_for_each(|column| edition.admit(2, format_args!("a declared type for `{}` of `{name}`", column.name)))
}
