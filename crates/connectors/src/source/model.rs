//! The file of a model. In a data root it is listed and pinned like any input, and its survey reads all of it.

use std::io::Read;

use arrow::datatypes::Schema;
use baton_digest::Digest;
use baton_models::{Forest, MAX_MODEL_BYTES};
use flate2::read::MultiGzDecoder;

use super::{Survey, open};
use crate::{
    File, InputError, InputSpec, Snapshot,
    error::Result,
    file::{Layout, Revision},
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
    read(&file.path, &OpenFile::open(store, file)?.read(0, file.bytes)?)
}

/// A model whose file has come with a request, and may be compressed with gzip. It is taken off the `room`, which is in
/// bytes, and at first [`MAX_MODEL_BYTES`].
pub fn sent_model(spec: &InputSpec, mut contents: Vec<u8>, room: &mut u64) -> Result<Snapshot, InputError> {
    if contents.starts_with(&[0x1f, 0x8b]) {
        let packed = std::mem::take(&mut contents);
        let unpacked = MultiGzDecoder::new(&packed[..]).take(*room + 1).read_to_end(&mut contents);
        unpacked.map_err(|error| InputError::unsupported(&spec.path, format!("is damaged or cut off: {error}")))?;
    }
    let (bytes, most) = (contents.len() as u64, MAX_MODEL_BYTES >> 20);
    let too_large =
        || InputError::unsupported(&spec.path, format!("brings the models that are sent to over {most} MiB"));
    let fits = bytes <= *room;
    *room = room.saturating_sub(bytes);
    fits.then_some(()).ok_or_else(too_large)?;
    let revision = Revision::Captured(Digest::of(&contents).0);
    let file = File::new(spec.path.clone(), bytes, revision, Layout::Records { cuts: Vec::new() });
    Ok(crate::snapshot::assemble("", spec, Vec::new(), read(&spec.path, &contents)?).with_files(vec![file]))
}

fn read(path: &str, contents: &[u8]) -> Result<Survey> {
    let forest = Forest::read(contents).map_err(|problem| InputError::unsupported(path, problem))?;
    Ok(Survey { model: Some(forest.into()), ..Survey::new(Schema::empty(), 0) })
}
