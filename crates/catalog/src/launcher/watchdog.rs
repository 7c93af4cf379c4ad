//! Makes etcd die and pause with the launcher.
//!
//! The kernel can signal a child when its parent dies. But a process cannot catch its own SIGSTOP, so a third one, the
//! watchdog, watches the launcher and passes pauses on.

use std::{fs::File, io, os::fd::AsRawFd};

use libc::{c_int, pid_t};
use tokio::process::Command;

const LOOK_EVERY_MICROSECONDS: u32 = 5000;

pub(super) fn die_with_launcher(command: &mut Command) {
    let launcher = std::process::id() as pid_t;
    // SAFETY: the closure only makes system calls.
    unsafe { command.pre_exec(move || die_with(launcher)) };
}

fn die_with(parent: pid_t) -> io::Result<()> {
    // SAFETY: neither call takes a pointer. The second notices a parent that died before the first.
    let is_tied = unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) == 0 && libc::getppid() == parent };
    if is_tied { Ok(()) } else { Err(io::ErrorKind::Other.into()) }
}

pub(super) struct Watchdog(pid_t);

impl Watchdog {
    pub fn start(etcd: u32) -> io::Result<Watchdog> {
        let (launcher, status) = (std::process::id() as pid_t, File::open("/proc/self/stat")?);
        // SAFETY: the child neither allocates nor locks, and never returns.
        match unsafe { libc::fork() } {
            -1 => Err(io::Error::last_os_error()),
            0 => watch(launcher, status.as_raw_fd(), etcd as pid_t),
            watchdog => Ok(Watchdog(watchdog)),
        }
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // SAFETY: the watchdog is our child and has not been reaped, so the id is still its own.
        unsafe {
            libc::kill(self.0, libc::SIGKILL);
            libc::waitpid(self.0, std::ptr::null_mut(), 0);
        }
    }
}

fn watch(launcher: pid_t, status: c_int, etcd: pid_t) -> ! {
    let (mut line, mut was_paused) = ([0u8; 64], false);
    // SAFETY: these are plain system calls, and the only pointers are to a constant and to `line`, with its length.
    unsafe {
        libc::prctl(libc::PR_SET_NAME, c"etcd-watchdog".as_ptr());
        // The launcher's sockets and lock must close when it closes them.
        for file in (0..1024).filter(|&file| file != status) {
            libc::close(file);
        }
        if die_with(launcher).is_ok() {
            while libc::pread(status, line.as_mut_ptr().cast(), line.len(), 0) > 0 {
                // The line reads "pid (name) state ...".
                let state = line.iter().rposition(|&byte| byte == b')').and_then(|at| line.get(at + 2));
                let is_paused = state == Some(&b'T');
                if is_paused != was_paused {
                    libc::kill(etcd, if is_paused { libc::SIGSTOP } else { libc::SIGCONT });
                }
                was_paused = is_paused;
                libc::usleep(LOOK_EVERY_MICROSECONDS);
            }
        }
        libc::_exit(0)
    }
}
