//! Notes of the names that are being made durable, so that the next process can take them back if this one dies.
//!
//! It may die just as a folder's fsync fails, and the kernel tells nobody else of that. A note holds only until the machine
//! restarts, as whatever is found after that has really been written. But a disk can also crash and be mounted again under
//! the same kernel. So a note's removal is fsynced before its write is acknowledged.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::LazyLock,
};

use crate::naming::Naming;

const NOTE: &str = "note";
const FORMER: &str = "former";

/// Changes whenever the kernel starts.
static BOOT: LazyLock<Option<String>> =
    LazyLock::new(|| Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().into()));

pub(crate) struct PendingName {
    pub path: PathBuf,
    /// A second name of the file that is being replaced, if there is one.
    pub former: Option<PathBuf>,
    note: PathBuf,
}

impl PendingName {
    /// Notes that `temporary` is about to become `path`, which is in `root`.
    pub fn note(temporary: &Path, path: &Path, root: &Path) -> io::Result<Self> {
        let former = temporary.with_extension(FORMER);
        // Where links cannot be made, a file that is replaced stays replaced.
        let replaces = !fs::hard_link(path, &former).is_err_and(|error| error.kind() == ErrorKind::NotFound);
        let name = Self { path: path.into(), former: replaces.then_some(former), note: temporary.with_extension(NOTE) };
        let (boot, within) = (BOOT.as_deref().unwrap_or_default(), path.strip_prefix(root).map_err(io::Error::other)?);
        let written = fs::write(&name.note, format!("{boot} {replaces} {}\n", within.display()));
        written.inspect_err(|_| drop(name.close()))?;
        Ok(name)
    }

    /// Once this has succeeded, no later process takes the name back. Until then, this one still can.
    pub fn settle(&self, naming: &Naming) -> io::Result<()> {
        fs::remove_file(&self.note)?;
        naming.sync(self.note.parent())?;
        let _ = self.former.as_ref().map(fs::remove_file);
        Ok(())
    }

    /// Removes the note of a write that has failed. The next write that succeeds makes that durable.
    pub fn close(&self) -> io::Result<()> {
        let outcome = fs::remove_file(&self.note);
        if outcome.as_ref().err().is_none_or(|error| error.kind() == ErrorKind::NotFound) {
            let _ = self.former.as_ref().map(fs::remove_file);
        }
        outcome
    }
}

/// The names whose notes earlier processes have left in `folder`, since the machine started.
pub(crate) fn left_in(folder: &Path, root: &Path) -> io::Result<Vec<PendingName>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        let note = entry?.path();
        if note.extension().is_some_and(|extension| extension == NOTE) {
            names.extend(parse(&fs::read(&note)?, note, root));
        }
    }
    Ok(names)
}

/// If a note is not whole, its name has not been changed yet.
fn parse(contents: &[u8], note: PathBuf, root: &Path) -> Option<PendingName> {
    let line = str::from_utf8(contents).ok()?.strip_suffix('\n')?;
    let (replaces, path) = line.strip_prefix(BOOT.as_ref()?)?.strip_prefix(' ')?.split_once(' ')?;
    let former = replaces.parse::<bool>().ok()?.then(|| note.with_extension(FORMER));
    Some(PendingName { path: root.join(path), former, note })
}
