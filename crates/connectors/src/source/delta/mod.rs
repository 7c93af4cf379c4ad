//! Delta tables. `delta_kernel` replays the log, and that gives a manifest. The data files are read like any others.

mod engine;
mod replay;
mod statistics;

use arrow::{array::ArrayRef, datatypes::DataType};
use baton_sandbox::Task;
use delta_kernel::engine::arrow_conversion::TryFromArrow;

use self::replay::Request;
use super::{Survey, join, table};
use crate::{File, InputError, InputSpec, error::Result, store::Store};

/// For a program's list of the tasks that a sandbox can do.
pub const DELTA_LOG_TASK: Task = Task { name: "delta-log", run: |request| table::serve(replay::replay, &request) };

/// The folder in a table that holds its log.
pub(crate) const LOG: &str = "_delta_log";

/// Whether a table can be seen at `path`. This does not list its data files, of which there may be very many.
pub(crate) fn is_at(store: &dyn Store, path: &str) -> bool {
    let has_names = || Ok(!store.some_names_at(path, &join(&store.locations(path)?[0], LOG))?.is_empty());
    Ok(true) == if store.is_remote() { has_names() } else { store.exists(&join(path, LOG)) }
}

/// The manifest and the columns of the table at `path`.
pub(super) fn survey(store: &dyn Store, path: &str, spec: &InputSpec) -> Result<(Vec<File>, Survey)> {
    if !spec.columns.is_empty() || spec.csv != Default::default() {
        let advice = "remove `columns` and `csv`, and use CAST in a step";
        return Err(InputError::path(path, format!("is a Delta table, whose log gives the types; {advice}")));
    }
    let log = store.sizes(&join(path, LOG))?;
    let request = Request {
        path: path.into(),
        version: spec.version,
        is_remote: store.is_remote(),
        filter: spec.filter.clone(),
        log,
    };
    let mut replayed = table::replay(store, path, DELTA_LOG_TASK, replay::replay, request)?;
    let real_place = store.real_place(path)?;
    replayed.files.iter_mut().for_each(|file| file.real_place.clone_from(&real_place));
    replayed.survey(store, path)
}

/// A partition value, as a log writes it.
pub(super) fn parse_partition(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    let data_type = delta_kernel::schema::DataType::try_from_arrow(data_type).ok()?;
    data_type.as_primitive_opt()?.parse_scalar(text).ok()?.to_array(1).ok()
}
