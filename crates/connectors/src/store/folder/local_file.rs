//! Reads a pinned file in a folder. No byte is handed on before its block has matched the pinned digest, so a reader
//! gets the pinned contents or an error, whatever the file's times say and whichever machine's copy it is.
//! A table's files have no digests while it is surveyed, nor in a run that was submitted below feature level 12.

use std::{
    collections::VecDeque,
    fs,
    io::ErrorKind,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{Digests, mount};
use crate::{File, InputError, confine, error::Result, file::Revision, store::Handle};

/// A large row group is read a page at a time, at one place for each column.
const KEPT_BLOCKS: usize = 16;
/// To copy so many blocks costs about as much as to read and digest one.
const MOST_COPIED_BLOCKS: u64 = 6;

/// A pinned file, open for reading.
pub(crate) struct LocalFile {
    root: PathBuf,
    path: String,
    bytes: u64,
    digests: Option<Digests>,
    handle: Arc<fs::File>,
    /// The last block of each of the latest reads, with its offset, as another read is likely to begin there.
    kept: Mutex<VecDeque<(u64, Bytes)>>,
}

impl LocalFile {
    /// Opens a file, if it has the pinned size.
    pub fn open(root: &Path, file: &File) -> Result<Self> {
        let path = &file.path;
        let digests = match &file.revision {
            Revision::Contents(digests) | Revision::LoggedContents { digests, .. } => Some(digests.clone()),
            Revision::Logged { .. } => None,
            _ => return Err(InputError::path(path, "was not pinned in a folder")),
        };
        // Nothing has looked at a file that a log names, and opening a pipe would block.
        let is_known = digests.is_some();
        let open = move |file: PathBuf| match is_known || fs::metadata(&file)?.is_file() {
            true => fs::File::open(file),
            false => Err(std::io::Error::other("it is not a regular file")),
        };
        let (handle, bytes) = mount::call(root, path, 0, move |root, path| {
            let handle = confine::with(root.join(path), open).map_err(|error| match error.kind() {
                ErrorKind::NotFound => {
                    InputError::missing(path, format!("is not in {}; is it mounted?", root.display()))
                }
                _ => InputError::io(path, error),
            })?;
            let bytes = handle.metadata().map_err(|error| InputError::io(path, error))?.len();
            Ok((handle, bytes))
        })?;
        if bytes != file.bytes {
            return Err(InputError::changed(path, 0, format!("it had {} bytes, and now has {bytes}", file.bytes)));
        }
        Ok(Self {
            root: root.into(),
            path: path.clone(),
            bytes,
            digests,
            handle: handle.into(),
            kept: Mutex::default(),
        })
    }

    /// The file from `offset` on, which must be where its tail begins.
    pub fn read_tail(&self, offset: u64) -> Result<Bytes> {
        let tail = self.read_unchecked(offset..self.bytes)?;
        if self.digests.as_ref().is_none_or(|digests| digests.has_tail(&tail)) {
            Ok(tail)
        } else {
            Err(self.differs(offset))
        }
    }

    /// The whole blocks that cover `range`, and where they begin.
    fn read_blocks(&self, range: Range<u64>) -> Result<(u64, Bytes)> {
        let size = self.gap_bytes();
        let start = range.start / size * size;
        let bytes = self.read_unchecked(start..range.end.next_multiple_of(size).min(self.bytes))?;
        let Some(digests) = &self.digests else { return Ok((start, bytes)) };
        let mut blocks = (start..).step_by(size as usize).zip(bytes.chunks(size as usize));
        match blocks.find(|(offset, block)| !digests.has_block(*offset, block)) {
            Some((offset, _)) if digests.omits_block(offset) => Err(InputError::left_out(&self.path)),
            Some((offset, _)) => Err(self.differs(offset)),
            None => Ok((start, bytes)),
        }
    }

    fn read_unchecked(&self, range: Range<u64>) -> Result<Bytes> {
        let read = mount::read(&self.root, &self.path, &self.handle, range.start, (range.end - range.start) as usize)?;
        read.map(Bytes::from).ok_or_else(|| InputError::changed(&self.path, range.start, "it has been cut short"))
    }

    fn differs(&self, offset: u64) -> InputError {
        InputError::changed(&self.path, offset, "its contents differ")
    }
}

impl Handle for LocalFile {
    fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let (size, mut kept) = (self.gap_bytes(), self.kept.lock());
        let part = |(start, bytes): &(u64, Bytes)| {
            bytes.slice(range.start.saturating_sub(*start) as usize..bytes.len().min((range.end - start) as usize))
        };
        let first = kept.iter().position(|(start, _)| *start == range.start / size * size);
        let first =
            first.and_then(|at| kept.remove(at)).filter(|(start, _)| range.end <= start + MOST_COPIED_BLOCKS * size);
        if let Some(block) = first.as_ref().filter(|(start, _)| range.end <= start + size) {
            kept.push_front(block.clone());
            return Ok(part(block));
        }
        let rest = self.read_blocks(first.as_ref().map_or(range.start, |(start, _)| start + size)..range.end)?;
        if let Some(last) = rest.1.chunks(size as usize).last() {
            // A slice would hold on to all the others.
            let block = if last.len() == rest.1.len() { rest.1.clone() } else { Bytes::copy_from_slice(last) };
            kept.truncate(KEPT_BLOCKS - 1);
            kept.push_front((rest.0 + (rest.1.len() - last.len()) as u64, block));
        }
        Ok(first.map_or_else(|| part(&rest), |first| [part(&first), part(&rest)].concat().into()))
    }

    fn gap_bytes(&self) -> u64 {
        self.digests.as_ref().map_or_else(|| super::block_bytes(&[]), Digests::block_bytes)
    }
}
