//! What the formats' surveys have in common: opening files side by side, and finding their common columns.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use serde::{Deserialize, Serialize};

use super::columns::{Union, check_type, completed, names};
use crate::{
    File,
    error::Result,
    file::{Layout, fingerprint},
    parallel,
    snapshot::as_flatbuffer,
    source::{Fingerprints, Survey},
    store::{OpenFile, REQUESTS_AT_ONCE, Store},
};

/// Bounds the schemas that are in memory at once.
const FILES_AT_ONCE: usize = 2048;

/// A survey's way to its files.
pub(crate) enum Opener<'a> {
    Store(&'a dyn Store),
    /// A sandbox surveys one file, on one thread.
    Sandbox(Arc<OpenFile>),
}

impl Opener<'_> {
    pub fn open(&self, file: &File) -> Result<Arc<OpenFile>> {
        match self {
            Self::Store(store) => OpenFile::open(*store, file).map(Arc::new),
            Self::Sandbox(file) => Ok(file.clone()),
        }
    }

    /// See [`Store::is_remote`].
    pub fn is_remote(&self) -> bool {
        matches!(self, Self::Store(store) if store.is_remote())
    }

    /// `work` of each item, in order. `grain` local items are worth a thread. Each remote item is, as it waits.
    pub fn map<T: Sync, R: Send>(&self, items: &[T], grain: usize, work: impl Fn(&T) -> R + Sync) -> Vec<R> {
        match self {
            Self::Store(store) if store.is_remote() => parallel::map_on(REQUESTS_AT_ONCE.min(items.len()), items, work),
            Self::Store(_) => parallel::map(items, grain, work),
            Self::Sandbox(_) => items.iter().map(work).collect(),
        }
    }
}

/// What one file holds.
#[derive(Serialize, Deserialize)]
pub(super) struct FileSurvey {
    /// With a plan's types: see [`baton_types::in_plan`].
    #[serde(with = "as_flatbuffer")]
    pub schema: SchemaRef,
    pub rows: u64,
    pub layout: Layout,
    /// See [`Survey::fingerprints`].
    pub fingerprints: Option<Fingerprints>,
}

/// Surveys each file by itself, and refuses files whose types disagree. For `grain`, see [`Opener::map`].
pub(super) fn survey_each(
    opener: &Opener,
    files: &mut [File],
    grain: usize,
    survey: impl Fn(&File) -> Result<FileSurvey> + Sync,
) -> Result<Survey> {
    let (mut common, mut union) = (Schema::empty(), Union::default());
    let (mut rows, mut fingerprints) = (0_u64, Some(Fingerprints::default()));
    for files in files.chunks_mut(FILES_AT_ONCE) {
        let surveys = opener.map(files, grain, &survey);
        for (file, survey) in files.iter_mut().zip(surveys) {
            let survey = survey?;
            (file.layout, rows) = (survey.layout, rows.saturating_add(survey.rows));
            let mut order = Vec::from_iter((0..survey.schema.fields().len()).map(Some));
            if common != *survey.schema {
                order = union.add(&file.path, &names(&survey.schema))?;
                common = merge(&file.path, &common, &survey.schema, &order)?;
            }
            fingerprints = fingerprints.zip(survey.fingerprints).map(|(all, own)| chained(&all, &own, &order));
        }
    }
    Ok(Survey { fingerprints, mapping: union.into_mapping(), ..Survey::new(common, rows) })
}

/// The fingerprints of the `earlier` files and one more, in which the input's columns have the positions in `order`.
fn chained(earlier: &Fingerprints, file: &Fingerprints, order: &[Option<usize>]) -> Fingerprints {
    let column = |(column, position): (usize, &Option<usize>)| {
        fingerprint((earlier.columns.get(column), position.map(|it| file.columns[it])))
    };
    Fingerprints {
        rows: fingerprint((earlier.rows, file.rows)),
        columns: order.iter().enumerate().map(column).collect(),
    }
}

/// `order` has the position in `found` of each known column, and then of each new one.
fn merge(path: &str, known: &Schema, found: &Schema, order: &[Option<usize>]) -> Result<Schema> {
    let merged = order.iter().enumerate().map(|(column, position)| {
        let Some(stored) = position.map(|position| found.field(position)) else {
            return Ok(known.field(column).clone());
        };
        let field = known.fields().get(column).map_or(stored, AsRef::as_ref);
        let field = Field::new(field.name(), completed(field.data_type(), stored.data_type()), true);
        check_type(path, &field, stored.data_type()).map(|()| field)
    });
    Ok(Schema::new(merged.collect::<Result<Vec<_>>>()?))
}
