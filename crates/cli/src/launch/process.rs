//! A process that is not our child, as Linux's `/proc` shows it.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

/// A pid, and when it was given out, for it may be given out again.
#[derive(Clone, Serialize, Deserialize)]
pub struct Process {
    pid: u32,
    /// The boot, and the clock tick since then.
    #[serde(default)]
    started: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessState {
    Running,
    /// Stopped by a signal.
    Frozen,
    /// Dead, with its files closed, but not yet collected by its parent.
    Zombie,
    Gone,
}

impl ProcessState {
    pub fn is_over(self) -> bool {
        matches!(self, Self::Zombie | Self::Gone)
    }
}

impl Process {
    /// No process. Its pid is not 0, with which a script's `kill` would end the script.
    pub const NONE: Self = Self { pid: i32::MAX as u32, started: String::new() };

    /// The process that has this pid now.
    pub fn of(pid: u32) -> Self {
        Self { pid, started: inspect(pid).map(|(_, started)| started).unwrap_or_default() }
    }

    pub fn state(&self) -> ProcessState {
        match inspect(self.pid) {
            Some((life, started)) if started == self.started => life,
            _ => ProcessState::Gone,
        }
    }

    /// As [`Self::life`], but first lets a process that is being killed finish dying.
    pub async fn settled_state(&self) -> ProcessState {
        while !self.state().is_over() && is_being_killed(self.pid) {
            tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        }
        self.state()
    }

    /// The folder that it works in, if it is alive and that is not `folder` under any name.
    pub fn folder_other_than(&self, folder: &Path) -> Option<PathBuf> {
        let link = PathBuf::from(format!("/proc/{}/cwd", self.pid));
        let identity = |path| fs::metadata(path).ok().map(|found| (found.dev(), found.ino()));
        let is_other = identity(&*link)? != identity(folder)? && !self.state().is_over();
        fs::read_link(&link).ok().filter(|_| is_other)
    }

    /// Sends a signal to it and to any process that it has started.
    pub fn signal(&self, signal: i32) {
        if self.state() != ProcessState::Gone {
            // SAFETY: no memory is involved. A node leads a process group of its own.
            unsafe { libc::killpg(self.pid as i32, signal) };
        }
    }
}

/// A fatal signal shows as pending for the process until it is gone.
fn is_being_killed(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let mask = |name| {
        let digits = status.lines().find_map(|line| line.strip_prefix(name));
        digits.and_then(|digits: &str| u64::from_str_radix(digits.trim(), 16).ok()).unwrap_or(0)
    };
    let pending = mask("SigPnd:") | mask("ShdPnd:");
    let is_frozen = status.contains("State:\tT");
    pending & 1 << (libc::SIGKILL - 1) != 0 || (pending & 1 << (libc::SIGTERM - 1) != 0 && !is_frozen)
}

fn inspect(pid: u32) -> Option<(ProcessState, String)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The program's name comes before these, in brackets, and may hold anything.
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let (state, threads, tick) = (*fields.first()?, *fields.get(17)?, fields.get(19)?);
    let life = match state {
        // The first thread can be a zombie while the others still hold the port.
        "Z" | "X" if threads == "1" || threads == "0" => ProcessState::Zombie,
        "T" | "t" => ProcessState::Frozen,
        _ => ProcessState::Running,
    };
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    Some((life, format!("{}/{tick}", boot.trim())))
}

#[test]
fn another_process_with_the_same_pid_does_not_count() {
    let this = Process::of(std::process::id());
    assert_eq!(this.state(), ProcessState::Running);
    assert_eq!(Process { started: "earlier".into(), ..this }.state(), ProcessState::Gone);
}
