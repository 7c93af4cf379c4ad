//! How a node is tied to the command that started it.
//!
//! It inherits a socket that is already listening, so everyone can connect at once and nobody polls. Its standard
//! input is a pipe that the parent never writes to, and whose end tells that the parent is gone, even by SIGKILL.
//! A node that is to outlive its parent waits instead until that has written down its pid.

use std::{
    io,
    net::TcpListener,
    os::{
        fd::{AsRawFd, FromRawFd, RawFd},
        unix::process::CommandExt,
    },
    path::{Path, PathBuf},
    process::Command,
};

#[derive(clap::Args)]
pub struct Parent {
    /// The listening socket
    #[arg(long, hide = true, requires = "scratch")]
    listen_fd: Option<RawFd>,
    /// The cluster's temporary folder, to be removed if the parent cannot
    #[arg(long, hide = true, requires = "listen_fd")]
    scratch: Option<PathBuf>,
    /// Begin only once there is something to read on standard input
    #[arg(long, hide = true)]
    held: bool,
}

impl Parent {
    /// The parent's side: adds to a node's command.
    pub fn offer(command: &mut Command, listener: &TcpListener, lifeline: io::PipeReader, scratch: &Path) {
        let fd = listener.as_raw_fd();
        command.args(["--listen-fd", &fd.to_string(), "--scratch"]).arg(scratch).stdin(lifeline);
        // Ctrl-C then reaches the parent alone. And should it die, the kernel ends any node that is frozen.
        command.process_group(0);
        // SAFETY: `fcntl` is safe between fork and exec. It lets this one socket survive the exec.
        unsafe {
            command.pre_exec(move || match libc::fcntl(fd, libc::F_SETFD, 0) {
                -1 => Err(io::Error::last_os_error()),
                _ => Ok(()),
            });
        }
    }

    /// The parent's side: the node does nothing until a byte is written to `gate`, and ends if none ever is.
    pub fn hold(command: &mut Command, gate: io::PipeReader) {
        command.arg("--held").stdin(gate);
    }

    /// The node's side: from now on it ends with its parent, if it has one. Gives the inherited socket.
    pub fn attach(&self) -> io::Result<Option<TcpListener>> {
        if self.held {
            wait_at_gate()?;
        }
        let (Some(fd), Some(scratch)) = (self.listen_fd, self.scratch.clone()) else { return Ok(None) };
        // The kernel ends only a node that is already frozen when its parent dies. This wakes one that is just
        // freezing.
        // SAFETY: no memory is involved.
        #[cfg(target_os = "linux")]
        unsafe {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGCONT);
        }
        std::thread::Builder::new().name("baton-lifeline".into()).spawn(move || {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            // Every node tries, so the last one clears up what the others wrote meanwhile.
            let _ = (0..10).find(|_| std::fs::remove_dir_all(&scratch).is_ok());
            // Its own other threads may have made folders again. Executing a program ends them before that begins.
            let _ = Command::new("/bin/rm").args(["-rf", "--"]).arg(&scratch).exec();
            // SAFETY: ends the process without running anything that another thread could be in the middle of.
            unsafe { libc::_exit(1) }
        })?;
        // SAFETY: the parent left this descriptor open for us, and nothing else here knows of it.
        let listener = unsafe { TcpListener::from_raw_fd(fd) };
        listener.set_nonblocking(true)?;
        Ok(Some(listener))
    }
}

/// It leaves the byte where it is, for the other nodes.
fn wait_at_gate() -> io::Result<()> {
    let mut gate = libc::pollfd { fd: libc::STDIN_FILENO, events: libc::POLLIN, revents: 0 };
    // SAFETY: it is given one entry, and is told so.
    while unsafe { libc::poll(&mut gate, 1, -1) } == -1 {
        let error = io::Error::last_os_error();
        if error.kind() != io::ErrorKind::Interrupted {
            return Err(error);
        }
    }
    match gate.revents & libc::POLLIN {
        0 => Err(io::Error::other("`baton up` ended before it had written down this node")),
        _ => Ok(()),
    }
}
