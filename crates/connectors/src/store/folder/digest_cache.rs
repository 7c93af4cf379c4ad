//! Spares a warm run from reading a large input only to learn that it has not changed.
//!
//! This is the one place that trusts a file system: a file whose stamp is the same is taken to have the same contents.
//! After a write through a memory mapping that can be wrong, and a new run is then pinned to the old contents. So it is
//! used only if the operator asks for it.

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;

use super::mount;
use crate::{File, confine, file::Revision};

/// A worker holds the digests of its own part of each input only, so this is enough for hundreds of large inputs.
const MAX_BYTES: usize = 16 << 20;
/// What an entry takes besides its path and its digests.
const ENTRY_BYTES: usize = 256;
/// Kernels stamp files by a clock that ticks at least this often.
const TICK: Duration = Duration::from_millis(20);
/// The same for file systems that keep whole seconds, or even ones.
const COARSE_TICK: Duration = Duration::from_millis(2100);

/// The digests that a worker has made lately.
#[derive(Default)]
pub struct DigestCache(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    /// By data root, path, and the columns that were left out.
    files: BTreeMap<(String, String, Vec<String>), Entry>,
    bytes: usize,
}

struct Entry {
    listed: Revision,
    pinned: Revision,
}

impl DigestCache {
    /// How long to wait between listing these files and reading them, if their digests are to be kept. A write in the
    /// same tick as the one before it leaves the stamp as it was, so that tick must be over. Only for a file
    /// on one of this machine's own disks can this machine's clock show that it is. This blocks.
    pub fn settling_time(root: &str, listed: &[File]) -> Duration {
        let changes = listed.iter().filter_map(|file| match file.revision {
            Revision::Listed(stamp) => Some(stamp.changed),
            _ => None,
        });
        let tick = if changes.clone().any(|(_, nanoseconds)| nanoseconds == 0) { COARSE_TICK } else { TICK };
        let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let age = |(seconds, nanoseconds): (i64, i64)| {
            now.checked_sub(Duration::new(seconds.try_into().ok()?, nanoseconds as u32))
        };
        let is_over = changes.map(age).all(|age| age > Some(tick)) && are_on_own_disks(root, listed);
        if is_over { Duration::ZERO } else { tick }
    }

    /// The file pinned, if it had the same stamp when it was last read.
    pub fn get(&self, root: &str, listed: &File, block_bytes: u64, omitted: &[String]) -> Option<File> {
        let entries = self.0.lock();
        let entry = entries.files.get(&(root.into(), listed.path.clone(), omitted.into()))?;
        let fits = matches!(&entry.pinned, Revision::Contents(digests) if digests.block_bytes() == block_bytes);
        (fits && entry.listed == listed.revision).then(|| File { revision: entry.pinned.clone(), ..listed.clone() })
    }

    /// The file's pins with any columns left out, as far as it had the same stamp then. See [`crate::digest_again`].
    pub fn earlier_pins(&self, root: &str, listed: &File) -> Vec<File> {
        let entries = self.0.lock();
        let onwards = entries.files.range((root.into(), listed.path.clone(), Vec::new())..);
        let of_file = onwards.take_while(|(key, _)| key.0 == root && key.1 == listed.path).map(|(_, entry)| entry);
        let current = of_file.filter(|entry| entry.listed == listed.revision);
        current.map(|entry| File { revision: entry.pinned.clone(), ..listed.clone() }).collect()
    }

    /// Keeps what [`crate::digest`] has made of a file. A cache that is full starts afresh.
    pub fn insert(&self, root: &str, listed: &File, omitted: &[String], pinned: &File) {
        let Revision::Contents(digests) = &pinned.revision else { return };
        let names: usize = omitted.iter().map(String::len).sum();
        let bytes = ENTRY_BYTES + root.len() + listed.path.len() + names + digests.as_bytes().len();
        let mut entries = self.0.lock();
        if entries.bytes + bytes > MAX_BYTES {
            *entries = Entries::default();
        }
        entries.bytes += bytes;
        let entry = Entry { listed: listed.revision.clone(), pinned: pinned.revision.clone() };
        entries.files.insert((root.into(), listed.path.clone(), omitted.into()), entry);
    }

    /// Drops what is kept of a file that has turned out not to match its digests.
    pub fn forget(&self, root: &str, path: &str) {
        self.0.lock().files.retain(|key, _| (&*key.0, &*key.1) != (root, path));
    }
}

/// Whether this kernel made the stamps of all the files. Any of them may be a link to another file system.
fn are_on_own_disks(root: &str, files: &[File]) -> bool {
    let paths = Vec::from_iter(files.iter().map(|file| file.path.clone()));
    let look = move |root: &Path, _: &str| {
        Ok(paths.iter().all(|path| confine::with(root.join(path), is_on_own_disk).unwrap_or(false)))
    };
    mount::call(Path::new(root), root, 0, look).unwrap_or(false)
}

#[cfg(target_os = "linux")]
fn is_on_own_disk(path: std::path::PathBuf) -> std::io::Result<bool> {
    use std::{ffi::CString, os::unix::ffi::OsStrExt};

    use libc::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC};
    let path = CString::new(path.as_os_str().as_bytes())?;
    // SAFETY: the path ends in a zero, and `statfs` is plain numbers that the call fills.
    let kind = unsafe {
        let mut found: libc::statfs = std::mem::zeroed();
        (libc::statfs(path.as_ptr(), &mut found) == 0).then_some(found.f_type)
    };
    let own = [EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC];
    Ok(kind.is_some_and(|kind| own.contains(&kind)))
}

#[cfg(not(target_os = "linux"))]
fn is_on_own_disk(_: std::path::PathBuf) -> std::io::Result<bool> {
    Ok(false)
}
