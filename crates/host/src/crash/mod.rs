//! Evidence of whose work a process was doing when it died.
//!
//! Work is marked with a tag (`attribution`). If a marked thread aborts or faults, a signal handler writes its tag to a
//! file, and turns the process into a reporter (`signals`). The kernel's out-of-memory killer gives no warning, so while
//! memory is short the tags of all threads are written down in advance (`memory`). Any other death leaves no [`Note`].

mod attribution;
mod memory;
mod signals;

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::Arc,
};

pub(crate) use attribution::all_tags;
pub use attribution::{attribute, attribute_future, current_tag};
pub use signals::die_by;

const FILE: &str = ".crash";
/// The file has a place for a note about a signal, and then one for a note about memory.
const SIGNAL_NOTE: u64 = 0;
const MEMORY_NOTE: u64 = size_of::<Words>() as u64;
const MAX_TAGS: usize = 29;

/// A note as it is on disk: the process's id, two numbers whose meaning depends on the place, and tags. All zeros is none.
type Words = [[u8; 8]; 3 + MAX_TAGS];

/// What a process has left about its death.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Note {
    /// A random number that stands for the process.
    pub id: u64,
    /// The signal that it died by. `SIGKILL` is for lack of memory.
    pub signal: i32,
    /// Whose work it was doing.
    pub tags: Vec<u64>,
}

impl Note {
    /// The note of the last process that used `dir`, if it died in marked work.
    pub fn read(dir: &Path) -> Option<Self> {
        let file = File::open(dir.join(FILE)).ok()?;
        let read = |place| {
            let mut words = Words::default();
            file.read_exact_at(words.as_flattened_mut(), place).ok()?;
            let [id, first, second, tags @ ..] = words.map(u64::from_le_bytes);
            let tags = Vec::from_iter(tags.into_iter().filter(|&tag| tag != 0));
            (id != 0).then_some((id, first, second, tags))
        };
        let note = match read(SIGNAL_NOTE) {
            Some((id, signal, _, tags)) => Self { id, signal: signal as i32, tags },
            None => {
                let (id, oom_kills, is_far_over_budget, tags) = read(MEMORY_NOTE)?;
                let has_run_out = is_far_over_budget != 0 || memory::oom_kills() > oom_kills;
                has_run_out.then_some(Self { id, signal: libc::SIGKILL, tags })?
            }
        };
        (!note.tags.is_empty()).then_some(note)
    }

    /// How the process died, in a few words.
    pub fn cause(&self) -> &'static str {
        match self.signal {
            libc::SIGKILL => "out of memory",
            libc::SIGSEGV => "a stack overflow or a bad memory access",
            libc::SIGILL => "an illegal instruction",
            _ => "aborted",
        }
    }
}

/// Discards the last note in `dir`, and has this process leave one if it dies in marked work. After a fatal signal it
/// also runs its own command line again with `reporter_option` added, which must end with [`die_by`].
pub fn leave_notes(dir: &Path, budget_bytes: u64, reporter_option: &str) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(dir.join(FILE))?;
    // The space is taken now, as the disk may be full by the time it is needed.
    file.write_all_at(&[0; 2 * size_of::<Words>()], 0)?;
    let note_file = Arc::new(NoteFile { file, id: rand::random::<u64>() | 1 });
    signals::install(note_file.clone(), reporter_option);
    memory::watch(note_file, budget_bytes)
}

/// The open file. It is never synced: what a process has written outlives it, and a power cut is no run's fault.
struct NoteFile {
    file: File,
    id: u64,
}

impl NoteFile {
    /// This does not allocate, so a signal handler may call it.
    fn write(&self, place: u64, numbers: [u64; 2], tags: &[u64]) {
        let mut words = Words::default();
        let values = [self.id].into_iter().chain(numbers).chain(tags.iter().copied());
        words.iter_mut().zip(values).for_each(|(word, value)| *word = value.to_le_bytes());
        let _ = self.file.write_all_at(words.as_flattened(), place);
    }
}
