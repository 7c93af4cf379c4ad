//! Reads a file that is not pinned yet, to learn which of its bytes to pin. What it gives must never become rows.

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
    root::inside,
    store::{Handle, OpenFile, TAIL_BYTES},
};

struct ListedFile {
    root: PathBuf,
    path: String,
    handle: Arc<fs::File>,
}

pub(super) fn open(root: &Path, file: &File) -> Result<OpenFile> {
    let handle = mount::call(root, &inside(&file.path)?, 0, |root, path| {
        confine::with(root.join(path), fs::File::open).map_err(|error| InputError::io(path, error))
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
