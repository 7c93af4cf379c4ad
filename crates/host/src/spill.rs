//! Bytes that do not fit in memory. They are in files without a name, so nothing is left of them after a crash.

use std::{
    fs::File,
    io,
    mem::MaybeUninit,
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
    sync::{Arc, LazyLock, mpsc},
    thread,
};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Space, Spilled};

/// A file takes no more after this, and is closed when the last of its bytes are dropped.
const FILE_BYTES: u64 = 256 << 20;
/// A file takes one write at a time, so threads take turns at several.
const OPEN_FILES: usize = 4;
/// Only whole blocks can be given back to the file system.
const BLOCK_BYTES: u64 = 4 << 10;
/// This part of the disk is never spilled to, up to so many bytes, so that every run can still save.
const RESERVE_DIVISOR: u64 = 8;
const MOST_RESERVE_BYTES: u64 = 1 << 30;

pub(crate) struct SpillFiles {
    /// The name that a file has while it is being created.
    path: PathBuf,
    /// The one whose turn it is comes first.
    open: Mutex<[Option<OpenFile>; OPEN_FILES]>,
}

/// A file that is being filled, and its length.
type OpenFile = (Arc<File>, u64);

struct Extent {
    file: Arc<File>,
    offset: u64,
    bytes: usize,
}

impl SpillFiles {
    pub fn new(path: PathBuf) -> Self {
        Self { path, open: Mutex::default() }
    }

    pub fn write(&self, contents: &[u8]) -> io::Result<Box<dyn Spilled>> {
        let extent = self.allocate(contents.len())?;
        leave_free(&extent.file, contents.len(), RESERVE_DIVISOR, MOST_RESERVE_BYTES)?;
        extent.file.write_all_at(contents, extent.offset)?;
        Ok(Box::new(extent))
    }

    fn allocate(&self, bytes: usize) -> io::Result<Extent> {
        let mut open = self.open.lock();
        let (file, offset) = match open[0].take().filter(|(_, length)| *length < FILE_BYTES) {
            Some(filling) => filling,
            None => (Arc::new(unnamed_file(&self.path)?), 0),
        };
        open[0] = Some((file.clone(), offset + (bytes as u64).next_multiple_of(BLOCK_BYTES)));
        open.rotate_left(1);
        Ok(Extent { file, offset, bytes })
    }
}

/// An empty file, which has this path only while it is being created.
pub(crate) fn unnamed_file(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
    std::fs::remove_file(path).map(|()| file)
}

/// Fails unless so many more `bytes` in `file` leave one part in `divisor` of its disk free, or else `most_bytes`.
pub(crate) fn leave_free(file: &File, bytes: usize, divisor: u64, most_bytes: u64) -> io::Result<()> {
    let is_low = |disk: Space| disk.free_bytes < (disk.size_bytes / divisor).min(most_bytes) + bytes as u64;
    if space(file)?.is_some_and(is_low) { Err(io::Error::from_raw_os_error(libc::ENOSPC)) } else { Ok(()) }
}

/// Of the file system that the file is on. Some give no size.
pub(crate) fn space(file: &File) -> io::Result<Option<Space>> {
    let mut disk = MaybeUninit::<libc::statvfs>::uninit();
    // SAFETY: the descriptor is open, and the call fills `disk` if it succeeds.
    let Some(disk) =
        (unsafe { (libc::fstatvfs(file.as_raw_fd(), disk.as_mut_ptr()) == 0).then(|| disk.assume_init()) })
    else {
        return Err(io::Error::last_os_error());
    };
    Ok(space_of(&disk))
}

fn space_of(disk: &libc::statvfs) -> Option<Space> {
    // A small virtual disk can be a large file system of which most blocks are withheld.
    let withheld = disk.f_bfree.saturating_sub(disk.f_bavail);
    let bytes = |blocks| u64::try_from(u128::from(blocks) * u128::from(disk.f_frsize)).unwrap_or(u64::MAX);
    let size_bytes = bytes(disk.f_blocks.saturating_sub(withheld));
    (disk.f_blocks > 0).then(|| Space { size_bytes, free_bytes: bytes(disk.f_bavail) })
}

impl Spilled for Extent {
    fn read_into(&self, mut contents: Vec<u8>) -> io::Result<Bytes> {
        // A spilled table is read in every iteration, so the buffer is not zeroed first.
        contents.reserve_exact(self.bytes);
        while contents.len() < self.bytes {
            let done = contents.len();
            let (spare, offset) = (contents.spare_capacity_mut().as_mut_ptr(), self.offset + done as u64);
            // SAFETY: the vector has room for that many more bytes.
            match unsafe { libc::pread(self.file.as_raw_fd(), spare.cast(), self.bytes - done, offset as libc::off_t) }
            {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                ..0 => return Err(io::Error::last_os_error()),
                // SAFETY: so many have just been written.
                read => unsafe { contents.set_len(done + read as usize) },
            }
        }
        Ok(contents.into())
    }
}

#[cfg(target_os = "linux")]
impl Drop for Extent {
    /// Freeing waits for the disk, and a table has thousands of extents. So a thread that answers peers leaves it to another.
    fn drop(&mut self) {
        type Job = Box<dyn FnOnce() + Send>;
        static SWEEPER: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
            let (sender, jobs) = mpsc::channel::<Job>();
            let sweep = move || jobs.into_iter().for_each(|job| job());
            thread::Builder::new().name("spill-sweeper".into()).spawn(sweep).expect("the system has a thread to spare");
            sender
        });
        let mode = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        let (file, offset, bytes) = (self.file.clone(), self.offset, (self.bytes as u64).next_multiple_of(BLOCK_BYTES));
        let free = move || {
            // SAFETY: the descriptor is open, and no memory is passed. If this fails, the space is freed with the file.
            unsafe { libc::fallocate(file.as_raw_fd(), mode, offset as libc::off_t, bytes as libc::off_t) };
        };
        if tokio::task::try_id().is_some() { _ = SWEEPER.send(Box::new(free)) } else { free() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_that_are_withheld_are_no_part_of_a_disks_size() {
        // SAFETY: it has only integers.
        let mut disk: libc::statvfs = unsafe { std::mem::zeroed() };
        (disk.f_frsize, disk.f_blocks, disk.f_bfree, disk.f_bavail) = (10, 252, 231, 23);
        let Space { size_bytes, free_bytes } = space_of(&disk).unwrap();
        assert_eq!((size_bytes, free_bytes), (440, 230));
    }

    #[test]
    fn dropping_one_leaves_its_neighbours_whole() {
        let files = SpillFiles::new(std::env::temp_dir().join(format!("baton-spill-{}", std::process::id())));
        let mut spilled: Vec<_> = (0..=2 * OPEN_FILES as u8).map(|byte| files.write(&[byte; 5000]).unwrap()).collect();
        drop(spilled.remove(OPEN_FILES));
        let ends = [&spilled[0], &spilled[spilled.len() - 1]].map(|spilled| spilled.read().unwrap());
        assert_eq!(ends, [vec![0; 5000], vec![2 * OPEN_FILES as u8; 5000]]);
    }
}
