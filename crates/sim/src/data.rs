//! The workflows' inputs. They are real files, as connectors do not go through the simulated disk.
//!
//! Paths become part of a run, and so of its history. They are therefore the same in every
//! replay: the files are kept in one place, and a seed's own folder is locked while it is in use.

use std::{
    fs, io,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use crate::world::Chance;

/// The number changes with the contents.
const HOME: &str = "/tmp/baton-sim-1";
pub const DAYS: u64 = 36;
const ACCOUNTS: usize = 40;
const EMPTY_DAY: u64 = 7;

static COMPLETE: LazyLock<PathBuf> = LazyLock::new(|| data_root("all", None));
static BAD_MOUNTS: LazyLock<[PathBuf; 3]> =
    LazyLock::new(|| BadMount::ALL.map(|mount| data_root(&format!("{mount:?}"), Some(mount))));

/// What a machine may have in place of the data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadMount {
    Empty,
    /// Some files of the fixed inputs and of the batches are missing.
    Partial,
    /// Those files have the right sizes, and other rows.
    Stale,
}

impl BadMount {
    pub const ALL: [Self; 3] = [Self::Empty, Self::Partial, Self::Stale];
}

pub fn bad_mount(mount: BadMount) -> String {
    BAD_MOUNTS[mount as usize].display().to_string()
}

fn data_root(name: &str, mount: Option<BadMount>) -> PathBuf {
    // SAFETY: `getuid` has no preconditions.
    let root = PathBuf::from(format!("{HOME}-{:010}/{name}", unsafe { libc::getuid() }));
    create(&root, mount).unwrap_or_else(|error| panic!("cannot write {}: {error}", root.display()));
    root
}

/// A data root in which every batch of the stream is there.
pub fn complete() -> String {
    COMPLETE.display().to_string()
}

/// A data root with only the `events`, two to a file, so that each worker has many splits.
pub fn in_many_files() -> String {
    static ROOT: LazyLock<PathBuf> = LazyLock::new(|| {
        let root = COMPLETE.with_file_name("many-files");
        copy_in_pairs(&root).unwrap_or_else(|error| panic!("cannot write {}: {error}", root.display()));
        root
    });
    ROOT.display().to_string()
}

fn copy_in_pairs(root: &Path) -> io::Result<()> {
    let _lock = lock(root)?;
    for (part, file) in
        (0..).map_while(|part| fs::read_to_string(COMPLETE.join(format!("events/{part}.csv"))).ok()).enumerate()
    {
        let lines = Vec::from_iter(file.lines());
        for (pair, rows) in lines[1..].chunks(2).enumerate() {
            write(&root.join(format!("events/{part}-{pair}.csv")), &format!("{}\n{}\n", lines[0], rows.join("\n")))?;
        }
    }
    Ok(())
}

/// Whether the batch of `day` has a row with these values.
pub fn has_event(day: u64, region: &str, amount: &str) -> bool {
    let mut files = (0..).map_while(|part| fs::read_to_string(COMPLETE.join(format!("days/{day}/{part}.csv"))).ok());
    files.any(|file| file.lines().any(|row| row.split(',').skip(2).step_by(2).eq([region, amount])))
}

/// A data root whose stream arrives while the simulation runs.
pub struct Arriving {
    root: PathBuf,
    _lock: fs::File,
}

impl Arriving {
    pub const VERDICTS_PER_FILE: u64 = 25;

    /// It has the first batch.
    pub fn new(seed: u64) -> io::Result<Self> {
        let root = COMPLETE.with_file_name(format!("arriving-{}", seed % 256));
        let arriving = Self { _lock: lock(&root)?, root };
        let _ = fs::remove_dir_all(&arriving.root);
        fs::create_dir_all(arriving.root.join("days"))?;
        ["events", "accounts.csv", "days/1"].into_iter().try_for_each(|path| arriving.link(path))?;
        Ok(arriving)
    }

    pub fn root(&self) -> String {
        self.root.display().to_string()
    }

    pub fn deliver(&self, day: u64) -> io::Result<()> {
        self.link(&format!("days/{day}"))
    }

    /// Delivers the batch of `day` under the number of another.
    pub fn deliver_as(&self, day: u64, other: u64) -> io::Result<()> {
        symlink(COMPLETE.join(format!("days/{day}")), self.root.join(format!("days/{other}")))
    }

    /// Adds a file to the folder `verdicts`.
    pub fn add_verdicts(&self, number: u64) -> io::Result<()> {
        fs::create_dir_all(self.root.join("verdicts"))?;
        symlink(COMPLETE.join(format!("events/{}.csv", number % 6)), self.root.join(format!("verdicts/{number}.csv")))
    }

    pub fn remove(&self, day: u64) -> io::Result<()> {
        fs::remove_file(self.root.join(format!("days/{day}")))
    }

    fn link(&self, path: &str) -> io::Result<()> {
        symlink(COMPLETE.join(path), self.root.join(path))
    }
}

impl Drop for Arriving {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.root);
    }
}

fn lock(root: &Path) -> io::Result<fs::File> {
    let file = fs::File::create(root.with_extension("lock"))?;
    file.lock().map(|()| file)
}

fn create(root: &Path, mount: Option<BadMount>) -> io::Result<()> {
    fs::create_dir_all(root)?;
    let _lock = lock(root)?;
    let write = |path: &Path, contents: &str| match (mount, path.ends_with("1.csv")) {
        (Some(BadMount::Empty), _) | (Some(BadMount::Partial), true) => Ok(()),
        (Some(BadMount::Stale), true) => write(path, &contents.replace('1', "2")),
        _ => write(path, contents),
    };
    let chance = Chance::new(0);
    let mut next_id = 0;
    let mut events = |count| {
        let rows = (0..count).map(|_| {
            next_id += 1;
            let (account, kind) = (chance.any_scale(ACCOUNTS as u64 - 1), chance.pick(&["fire", "flood", "theft"]));
            format!("{next_id},{account},{},{kind},{}\n", chance.below(4), chance.below(1000))
        });
        format!("id,account,region,kind,amount\n{}", rows.collect::<String>())
    };
    for part in 0..6 {
        write(&root.join(format!("events/{part}.csv")), &events(25))?;
    }
    for day in 1..=DAYS {
        for part in 0..if day == EMPTY_DAY { 0 } else { 1 + day % 3 } {
            write(&root.join(format!("days/{day}/{part}.csv")), &events(12))?;
        }
        write(&root.join(format!("days/{day}/_SUCCESS")), "")?;
    }
    let accounts: String = (0..ACCOUNTS).map(|account| format!("{account},{}\n", 18 + chance.below(60))).collect();
    write(&root.join("accounts.csv"), &format!("account,age\n{accounts}"))
}

/// Leaves a file alone if it is right, because another process may be reading it.
fn write(path: &Path, contents: &str) -> io::Result<()> {
    if fs::read(path).is_ok_and(|found| found == contents.as_bytes()) {
        return Ok(());
    }
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    fs::write(path, contents)
}
