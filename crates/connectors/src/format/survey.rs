//! What the formats' surveys have in common: opening files side by side, and finding their common columns.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use serde::{Deserialize, Serialize};

use super::{
    columns::{Union, names},
    widening::common_type,
};
use crate::{
    ColumnMapping, File, InputError,
    error::Result,
    file::{Layout, Selection, fingerprint},
    metadata_cache,
    objection::{Objection, Remedy},
    parallel,
    snapshot::as_flatbuffer,
    source::Survey,
    store::{OpenFile, REQUESTS_AT_ONCE, Store},
};

/// Bounds the schemas that are in memory at once.
const FILES_AT_ONCE: usize = 2048;
/// By one thread, in a folder.
const OPENED_AT_ONCE: usize = 8;

/// A survey's way to its files.
pub(crate) enum Opener<'a> {
    Store(&'a dyn Store),
    /// A sandbox surveys one file, on one thread.
    Sandbox(Arc<OpenFile>),
}

impl Opener<'_> {
    pub fn open(&self, file: &File) -> Result<Arc<OpenFile>> {
        Ok(self.open_all(std::slice::from_ref(file))?.remove(0))
    }

    /// The tail may be that of an earlier object of the same name, size and age. So only a guess may depend on it.
    pub fn open_to_guess(&self, file: &File) -> Result<Arc<OpenFile>> {
        let (Self::Store(store), true) = (self, self.is_remote()) else { return self.open(file) };
        let key = fingerprint(("tail", store.top(), store.locations(&file.path)?, file.bytes, &file.revision));
        let tail = metadata_cache::get_or_make(key, || Ok(OpenFile::open(*store, file)?.tail))?;
        Ok(OpenFile::new(file.path.clone(), file.bytes, tail, store.open(file, 0..0)?.0).into())
    }

    fn open_all(&self, files: &[File]) -> Result<Vec<Arc<OpenFile>>> {
        match self {
            Self::Store(store) if files.iter().all(File::needs_digest) => {
                Ok(store.open_listed(files)?.into_iter().map(Arc::new).collect())
            }
            Self::Store(store) => files.iter().map(|file| OpenFile::open(*store, file).map(Arc::new)).collect(),
            Self::Sandbox(file) => Ok(vec![file.clone(); files.len()]),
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
    /// The columns of types that no plan has, each with what is said of it.
    pub unsupported: Vec<(String, String)>,
}

/// Surveys each file by itself, and finds the type that holds each column's values in all. For `grain`, see [`Opener::map`].
pub(super) fn survey_each(
    opener: &Opener,
    files: &mut [File],
    grain: usize,
    survey: impl Fn(&File, &OpenFile) -> Result<FileSurvey> + Sync,
) -> Result<Survey> {
    let (mut common, mut union) = (Schema::empty(), Union::default());
    let (mut rows, mut damage, mut is_any_sound) = (0_u64, None, false);
    for files in files.chunks_mut(FILES_AT_ONCE) {
        let groups = Vec::from_iter(files.chunks(if files[0].needs_digest() { OPENED_AT_ONCE } else { 1 }));
        let of_group = |group: &&[File]| {
            Ok(Vec::from_iter(group.iter().zip(opener.open_all(group)?).map(|(file, open)| survey(file, &open))))
        };
        let surveys = opener.map(&groups, grain.div_ceil(groups[0].len()), of_group);
        let surveys = surveys.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten();
        for (file, survey) in files.iter_mut().zip(surveys) {
            if let (Err(error @ InputError::Damaged { cause, .. }), false) = (&survey, file.part.partition.is_empty()) {
                file.part.selection = Selection::Unreadable(cause.clone());
                damage.get_or_insert_with(|| error.clone());
                continue;
            }
            let survey = survey?;
            (file.layout, file.part.rows, is_any_sound) = (survey.layout, Some(survey.rows), true);
            rows = rows.saturating_add(survey.rows);
            for (column, message) in survey.unsupported {
                union.mapping.object(&column, Objection::unreadable(message, Remedy::default()));
            }
            if common == *survey.schema {
                union.add_alike(&file.path, survey.rows > 0);
            } else {
                let order = union.add(&file.path, &names(&survey.schema), survey.rows > 0, None)?;
                common = merge(&file.path, &common, &survey.schema, &order, &mut union.mapping);
            }
        }
    }
    let survey = Survey { mapping: union.mapping, ..Survey::new(common, rows) };
    damage.filter(|_| !is_any_sound).map_or(Ok(survey), Err)
}

/// `order` has the position in `found` of each known column, and then of each new one.
fn merge(path: &str, known: &Schema, found: &Schema, order: &[Option<usize>], mapping: &mut ColumnMapping) -> Schema {
    let merged = order.iter().enumerate().map(|(column, position)| {
        let Some(stored) = position.map(|position| found.field(position)) else { return known.field(column).clone() };
        let (name, own) = (stored.name(), stored.data_type());
        let before = known.fields().get(column).map_or(own, |field| field.data_type());
        let data_type = common_type(before, own).unwrap_or_else(|| {
            let message =
                format!("`{path}` has other columns than the rest of its input: `{name}` is {own}, not {before}");
            let remedy = match own.is_nested() || before.is_nested() {
                true => Remedy::default(),
                false => Remedy {
                    otherwise: Some(format!("Any other type will do that all values of `{name}` fit")),
                    ..Remedy::declaring(name, DataType::Utf8)
                },
            };
            mapping.object(name, Objection::unreadable(message, remedy));
            before.clone()
        });
        Field::new(name, data_type, true)
    });
    Schema::new(Vec::from_iter(merged))
}
