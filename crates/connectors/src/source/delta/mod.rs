//! Delta tables. `delta_kernel` replays the log, and that gives a manifest. The data files are read like any others.

mod engine;
mod replay;
mod sandboxed;
mod statistics;

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, Field, Schema},
};
use bytes::Bytes;
use delta_kernel::engine::arrow_conversion::TryFromArrow;

pub use self::sandboxed::DELTA_LOG_TASK;
use self::{
    engine::Needed,
    replay::{Replayed, Request},
};
use super::{Survey, join};
use crate::{
    File, InputError, InputSpec, ListedBytes,
    error::Result,
    file::{Layout, Revision},
    format, parallel,
    store::{Found, Store},
};

/// The folder in a table that holds its log.
pub(crate) const LOG: &str = "_delta_log";
/// A file of the log is read whole.
const MOST_LOG_FILE_BYTES: u64 = 256 << 20;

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
    let read_all = |needed: &[Needed]| {
        let threads = if store.is_remote() { needed.len() } else { 1 };
        parallel::map_on(threads, needed, |needed| read(store, path, needed)).into_iter().collect()
    };
    let Replayed { table, schema, mapping, mut files } = sandboxed::replay(request, &read_all)?;
    ListedBytes::default().add(path, &files)?;
    let real_place = store.real_place(path)?;
    files.iter_mut().for_each(|file| file.real_place.clone_from(&real_place));

    let stored = schema.fields().iter().zip(mapping.stored.iter().flatten());
    let stored = Vec::from_iter(stored.map(|(field, it)| Field::new(&it.name, field.data_type().clone(), true)));
    let survey = Survey::new(Schema::new(stored), estimate_rows(&files));
    // The names of the files say nothing of their order, but the oldest and the newest often span a column.
    let (oldest, newest) = (files.iter().min_by_key(|it| &it.revision), files.iter().max_by_key(|it| &it.revision));
    let mut ends = Vec::from_iter(oldest.into_iter().chain(newest).cloned());
    ends.dedup();
    let survey = format::parquet::with_guesses(survey, &format::Opener::Store(store), &ends);
    Ok((files, Survey { schema: schema.as_ref().clone(), mapping, table: Some(table), ..survey }))
}

/// All of a file that the log consists of, or refers to.
fn read(store: &dyn Store, table: &str, needed: &Needed) -> Result<Bytes> {
    let path = join(table, &needed.path);
    let bytes = match needed.bytes {
        Some(bytes) => bytes,
        None => match store.find(&path)? {
            Found::File(stat) => stat.bytes,
            Found::Folder(_) => return Err(InputError::path(&path, "is not a regular file")),
        },
    };
    if bytes > MOST_LOG_FILE_BYTES {
        let most = MOST_LOG_FILE_BYTES >> 20;
        return Err(InputError::unsupported(&path, format!("is over {most} MiB; write checkpoints in several parts")));
    }
    let revision = Revision::Logged { modified_ms: 0, is_object: store.is_remote() };
    let was_listed = needed.path.rsplit_once('/').is_some_and(|(folder, _)| folder == LOG);
    match store.open(&File::new(path, bytes, revision, Layout::Rows), 0..bytes) {
        // Only the log speaks for it, so another try would not help.
        Err(InputError::Changed { path, how, .. }) if !was_listed => Err(InputError::damaged(&path, how)),
        opened => Ok(opened?.1),
    }
}

/// A log need not have a file's count of rows. Such a file is taken to be like the others.
fn estimate_rows(files: &[File]) -> u64 {
    const USUAL_ROW_BYTES: f64 = 50.0;
    let counted = files.iter().filter_map(|file| Some((file.part.rows? as f64, file.bytes as f64)));
    let (rows, bytes) = counted.fold((1.0, USUAL_ROW_BYTES), |all, one| (all.0 + one.0, all.1 + one.1));
    let live = |file: &File| file.part.live(file.part.rows.unwrap_or((file.bytes as f64 * rows / bytes) as u64));
    files.iter().map(live).fold(0, u64::saturating_add)
}

/// A partition value, as a log writes it.
pub(super) fn parse_partition(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    let data_type = delta_kernel::schema::DataType::try_from_arrow(data_type).ok()?;
    data_type.as_primitive_opt()?.parse_scalar(text).ok()?.to_array(1).ok()
}
