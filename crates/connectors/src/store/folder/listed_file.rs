//! Reads a file that is not pinned yet, to learn its columns and which of its bytes to pin. What it gives must never become rows.

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;

use super::mount;
use crate::{
    File, InputError, confine,
    error::Result,
    file::{Revision, Stamp},
    root::inside,
    store::{Handle, OpenFile},
};

/// Its footer may be all that is ever read of a file, so little else is read with that.
const TAIL_BYTES: u64 = 1 << 10;

struct ListedFile {
    root: PathBuf,
    path: String,
    handle: Arc<fs::File>,
}

pub(super) fn open(root: &Path, file: &File) -> Result<OpenFile> {
    let revision = file.revision.clone();
    let handle = mount::call(root, &inside(&file.path)?, 0, move |root, path| {
        let io = |error| InputError::io(path, error);
        let handle = confine::with(root.join(path), fs::File::open).map_err(io)?;
        let is_as_listed = revision == Revision::Listed(Stamp::of(&handle.metadata().map_err(io)?));
        is_as_listed.then_some(handle).ok_or_else(|| InputError::unsettled(path, "it is being written"))
    })?;
    let listed = ListedFile { root: root.into(), path: file.path.clone(), handle: handle.into() };
    let tail = listed.read(file.bytes.saturating_sub(TAIL_BYTES)..file.bytes)?;
    Ok(OpenFile::new(file.path.clone(), file.bytes, tail, Box::new(listed)))
}

impl Handle for ListedFile {
    fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let read = mount::read(&self.root, &self.path, &self.handle, range.start, (range.end - range.start) as usize)?;
        read.map(Bytes::from).ok_or_else(|| InputError::unsettled(&self.path, "it is being written"))
    }
}
