//! The file of a model. It is listed and pinned like any input, and its survey reads all of it.

use arrow::datatypes::Schema;
use baton_models::{Forest, MAX_MODEL_BYTES};

use super::{Survey, open};
use crate::{
    File, InputError, InputSpec,
    error::Result,
    file::Layout,
    root::inside,
    store::{Found, OpenFile, Stat},
};

pub(crate) fn list(root: &str, spec: &InputSpec) -> Result<Vec<File>> {
    let (source, path) = (open(root)?, inside(&spec.path)?);
    match source.store().map(|store| store.find(&path)).transpose()? {
        Some(Found::File(Stat { bytes, .. })) if bytes > MAX_MODEL_BYTES => {
            Err(InputError::unsupported(&path, format!("is larger than {} MiB", MAX_MODEL_BYTES >> 20)))
        }
        Some(Found::File(Stat { bytes, revision, real_place })) => {
            Ok(vec![File { real_place, ..File::new(path, bytes, revision, Layout::Records { cuts: Vec::new() }) }])
        }
        _ => Err(InputError::path(&path, "is not a file")),
    }
}

pub(super) fn survey(root: &str, spec: &InputSpec, files: &[File]) -> Result<Survey> {
    let source = open(root)?;
    let (Some(store), [file]) = (source.store(), files) else {
        return Err(InputError::path(&spec.path, "is not a file"));
    };
    let forest = Forest::read(&OpenFile::open(store, file)?.read(0, file.bytes)?);
    let forest = forest.map_err(|problem| InputError::unsupported(&file.path, problem))?;
    Ok(Survey { model: Some(forest.into()), ..Survey::new(Schema::empty(), 0) })
}
