//! Turns a process that crashes in marked work into the reporter of its own crash.
//!
//! The handler calls `execv`, which ends all other threads at once and discards memory that can no longer be trusted. It
//! first has the open sockets survive that. So peers see the death only once the reporter has finished, and cannot
//! move the work to another process before the report is there. The reporter then dies by the same signal.

use std::{
    ffi::{CString, c_char, c_int, c_void},
    os::unix::ffi::OsStringExt,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use super::{NoteFile, SIGNAL_NOTE, attribution::fatal_tag};

/// `SIGBUS` is not among them, as it tells of a failing disk or memory.
const FATAL_SIGNALS: [c_int; 3] = [libc::SIGABRT, libc::SIGSEGV, libc::SIGILL];
/// A reporter that hangs is killed after so many seconds.
const REPORTER_SECONDS: u32 = 4;
/// Descriptors are given out from the lowest, so there is hardly any beyond a gap of this length.
const LONGEST_DESCRIPTOR_GAP: c_int = 4096;

/// All that the handler needs, made beforehand as it may not allocate.
struct Prepared {
    note_file: Arc<NoteFile>,
    /// The addresses of the reporter's arguments, and then 0.
    arguments: Vec<usize>,
}

static PREPARED: OnceLock<Prepared> = OnceLock::new();
static IS_DYING: AtomicBool = AtomicBool::new(false);

pub(super) fn install(note_file: Arc<NoteFile>, reporter_option: &str) {
    let arguments = std::env::args_os().chain([reporter_option.into()]);
    let arguments = arguments.filter_map(|argument| CString::new(argument.into_vec()).ok());
    let arguments = arguments.map(|argument| argument.into_raw().expose_provenance()).chain([0]).collect();
    PREPARED.get_or_init(|| Prepared { note_file, arguments });
    // SAFETY: all zeros is a valid `sigaction`, and the handler has the signature that `SA_SIGINFO` calls for.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_signal as *const () as usize;
        // Rust gives each thread a spare stack, on which the handler can run after an overflow.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        for signal in FATAL_SIGNALS {
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
    }
}

extern "C" fn on_signal(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`. Every call below is async-signal-safe, and the arguments are never freed.
    unsafe {
        // Such a signal lands on any thread, and says nothing about that thread's work.
        let is_from_outside = (*info).si_code <= 0 && (*info).si_pid() != libc::getpid();
        let tag = if is_from_outside { 0 } else { fatal_tag() };
        if IS_DYING.swap(true, SeqCst) {
            // Another thread is about to end this one.
            libc::sleep(REPORTER_SECONDS);
        } else if let Some(Prepared { note_file, arguments }) = PREPARED.get() {
            note_file.write(SIGNAL_NOTE, [signal as u64, 0], &[tag]);
            if tag != 0 {
                keep_descriptors_open();
                libc::alarm(REPORTER_SECONDS);
                libc::execv(c"/proc/self/exe".as_ptr(), arguments.as_ptr().cast::<*const c_char>());
            }
        }
        if signal == libc::SIGSEGV {
            let words = b"fatal: a stack overflow or a bad memory access\n";
            libc::write(libc::STDERR_FILENO, words.as_ptr().cast(), words.len());
        }
    }
    die_by(signal)
}

fn keep_descriptors_open() {
    let (mut descriptor, mut last_open) = (0, 0);
    while descriptor < last_open + LONGEST_DESCRIPTOR_GAP {
        // SAFETY: no memory is involved, and a descriptor that is not open is an error.
        if unsafe { libc::fcntl(descriptor, libc::F_SETFD, 0) } == 0 {
            last_open = descriptor;
        }
        descriptor += 1;
    }
}

/// Ends the process as this signal does if no one handles it.
pub fn die_by(signal: i32) -> ! {
    // SAFETY: the set is initialised before it is used, and every call is async-signal-safe.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        // It is blocked in its handler, and stays so across `execv`.
        let mut blocked: libc::sigset_t = std::mem::zeroed();
        libc::sigfillset(&mut blocked);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &blocked, std::ptr::null_mut());
        libc::raise(signal);
        libc::_exit(128 + signal)
    }
}
