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

/// In one call to the mount, as waking its helper costs more than opening a file.
pub(super) fn open(root: &Path, files: &[File]) -> Result<Vec<OpenFile>> {
    let (own, first) = (files.to_vec(), files.first().map_or("", |file| &file.path));
    mount::call(root, first, 0, move |root, _| own.iter().map(|file| open_one(root, file)).collect())
}

fn open_one(root: &Path, File { path, bytes, revision, .. }: &File) -> Result<OpenFile> {
    let io = |error| InputError::io(path, error);
    let handle = confine::with(root.join(inside(path)?), fs::File::open).map_err(io)?;
    if *revision != Revision::Listed(Stamp::of(&handle.metadata().map_err(io)?)) {
        return Err(InputError::unsettled(path, "it is being written"));
    }
    let listed = ListedFile { root: root.into(), path: path.clone(), handle: handle.into() };
    let tail = listed.read(bytes.saturating_sub(TAIL_BYTES)..*bytes)?;
    Ok(OpenFile::new(path.clone(), *bytes, tail, Box::new(listed)))
}

impl Handle for ListedFile {
    fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let read = mount::read(&self.root, &self.path, &self.handle, range.start, (range.end - range.start) as usize)?;
        read.map(Bytes::from).ok_or_else(|| InputError::unsettled(&self.path, "it is being written"))
    }
}
