//! Lets one machine repeat a read that has failed or is late on another, to learn whether the fault lies with the data.

use std::ops::Range;

use baton_host::crash;
use serde::{Deserialize, Serialize};

use crate::{File, InputError, LateRead, READ_PATIENCE, Split, root::inside, source, store::OpenFile};

/// A place in a pinned file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    file: File,
    offset: u64,
    /// Those of a late read. Fewer would be answered sooner by a store that is only slow.
    #[serde(default)]
    late_bytes: Option<u64>,
}

impl Probe {
    /// For an error that reading `split` gave. There is none if the decoder refused the pinned bytes, as it would
    /// anywhere, or if a bucket did not answer, which takes too long to find out again.
    pub fn of(split: &Split, error: &InputError) -> Option<Self> {
        let (path, offset) = match error {
            InputError::Damaged { .. }
            | InputError::Columns { .. }
            | InputError::Misfit { .. }
            | InputError::Unsupported { .. }
            | InputError::TooCostly { .. }
            | InputError::Shadowed { .. }
            | InputError::Denied { .. } => return None,
            InputError::Changed { path, offset, .. } => (path, *offset),
            InputError::Path { path, .. } | InputError::Missing { path, .. } | InputError::Io { path, .. } => (path, 0),
        };
        let mut files = split.pieces.iter().map(|piece| &piece.file);
        // An error about the data root names none of the files.
        let file = files.clone().find(|file| file.path == *path).or(files.next())?;
        (!(file.is_captured() || file.slice().is_some() || file.is_object() && error.is_local())).then(|| Self {
            file: file.clone(),
            offset,
            late_bytes: None,
        })
    }

    /// For a read that is late.
    pub(crate) fn of_range(file: &File, range: &Range<u64>) -> Self {
        Self { file: file.clone(), offset: range.start, late_bytes: Some(range.end - range.start) }
    }

    /// For only the first byte, which even a slow store gives soon.
    pub fn shortened(self) -> Self {
        Self { late_bytes: None, ..self }
    }

    /// The file's path in the data root.
    pub fn path(&self) -> &str {
        &self.file.path
    }

    /// Succeeds if this machine has the pinned bytes at that place. A missing file is never a changed one, as a mount or a copy
    /// may yet bring it.
    pub fn check(&self, root: &str) -> Result<(), InputError> {
        inside(&self.file.path)?;
        let source = source::open(self.file.root_or(root))?;
        let Some(store) = source.store() else { return Ok(()) };
        let offset = self.offset.min(self.file.bytes);
        let read =
            |bytes: u64| OpenFile::open(store, &self.file)?.read(offset, bytes.min(self.file.bytes - offset)).map(drop);
        let Some(bytes) = self.late_bytes else { return read(1) };
        // A store that is slow for all must not get more to do. Reads that have stayed late for long are no sign of that.
        let own = LateRead::of_run(crash::current_tag());
        if !own.is_empty() && own.iter().all(|read| read.age() < READ_PATIENCE) {
            return Err(InputError::unsettled(&self.file.path, "this worker's own reads are late"));
        }
        // As the run's read, it would be repeated, and wait behind the run's others.
        crash::attribute(0, || read(bytes))
    }
}
