//! Keeps workflows within the data roots that the operator allows.
//!
//! A root is judged by its name. A file is judged by where it really is, after it has been opened, and is then used
//! only through that handle. So a symbolic link gains nothing by appearing late or by changing between two looks.
//! Who may read a restricted folder is judged elsewhere, by the names of a run's inputs. So a file that is really in such
//! a folder is opened only under a name that is in it too.
//! Like a sandbox, the limit is set once and holds for the whole process: no caller can forget to pass it on.

use std::{
    fs, io,
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    path::{Path, PathBuf},
    sync::OnceLock,
};

use parking_lot::RwLock;

use crate::{InputError, error::Result};

const SYNTHETIC: &str = "synthetic:";

/// Finds a file without opening it, which for a pipe or a device would have effects of its own.
#[cfg(target_os = "linux")]
const ONLY_FIND: i32 = libc::O_PATH;
#[cfg(not(target_os = "linux"))]
const ONLY_FIND: i32 = libc::O_NONBLOCK;

static ALLOWED: OnceLock<AllowedRoots> = OnceLock::new();
/// The folders that only some may read: as the operator wrote them, and where they really are.
static RESTRICTED: RwLock<Vec<(PathBuf, PathBuf)>> = RwLock::new(Vec::new());

/// The data roots that workflows may read, with all that is below them.
#[derive(Debug)]
pub struct AllowedRoots {
    /// As the operator wrote them, but absolute.
    names: Vec<String>,
    /// Where the folders among them really are.
    folders: Vec<PathBuf>,
}

impl AllowedRoots {
    /// Each is a folder that exists, `s3://bucket` with or without a prefix, or `synthetic:`.
    pub fn new(roots: &[String]) -> Result<Self> {
        let mut allowed = Self { names: Vec::new(), folders: Vec::new() };
        for root in roots {
            if root.starts_with(SYNTHETIC) || root.contains("://") {
                let is_plain = root == SYNTHETIC || root.split_once("://").is_some_and(|(_, rest)| is_plain(rest));
                if !is_plain {
                    return Err(InputError::path(root, "is not a folder, `s3://bucket/prefix`, or just `synthetic:`"));
                }
                allowed.names.push(root.trim_end_matches('/').into());
            } else {
                let io = |error| InputError::io(root, error);
                allowed.folders.push(fs::canonicalize(root).map_err(io)?);
                allowed.names.push(std::path::absolute(root).map_err(io)?.to_string_lossy().into());
            }
        }
        Ok(allowed)
    }

    /// The name of `root` as [`Self::names`] would give it, and where it really is. It must be at or below one of the roots.
    pub fn locate(&self, root: &str) -> Result<(String, String)> {
        let Self { mut names, mut folders, .. } = Self::new(&[root.into()])?;
        let (name, folder) = (names.remove(0), folders.pop());
        if !folder.as_ref().map_or_else(|| self.has_root(&name), |folder| self.holds(folder)) {
            return Err(InputError::path(root, "is not under a data root that the operator allows"));
        }
        let Some(folder) = folder else { return Ok((name.clone(), name)) };
        let real_name =
            folder.to_str().ok_or_else(|| InputError::path(root, "has a real name that is not UTF-8"))?.into();
        Ok((name, real_name))
    }

    /// The roots, in a form that means the same from any working folder.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Whether what is really at `path` may be read.
    pub fn holds(&self, path: &Path) -> bool {
        self.folders.iter().any(|folder| path.starts_with(folder))
    }

    /// From now on, this process reads no input anywhere else.
    pub fn enforce(self) {
        ALLOWED.set(self).expect("a process is confined once");
    }

    /// Whether `root` is named as being at or below one of them. This looks at no disk, so a refusal tells nothing of
    /// what exists elsewhere.
    pub fn has_root(&self, root: &str) -> bool {
        let is_below = |name: &String| Path::new(root).starts_with(name);
        if root.starts_with(SYNTHETIC) {
            self.names.iter().any(|name| name == SYNTHETIC)
        } else if let Some((_, rest)) = root.split_once("://") {
            is_plain(rest) && self.names.iter().filter(|name| name.contains("://")).any(is_below)
        } else {
            let is_direct = root.starts_with('/') && !root.split('/').any(|part| part == "..");
            is_direct && (self.names.iter().any(is_below) || self.holds(Path::new(root)))
        }
    }
}

/// From now on no symbolic link may lead into one of these folders from outside it. Each is as [`AllowedRoots::locate`] gives it.
pub fn guard_links_into<'a>(folders: impl Iterator<Item = (&'a str, &'a str)>) {
    *RESTRICTED.write() = folders.map(|(name, real_name)| (name.into(), real_name.into())).collect();
}

/// Whether `path`, which is really at `real`, is named as being in each restricted folder that it is in. Workers may have been
/// given several names for one.
fn is_openly_named(path: &Path, real: &Path) -> bool {
    let restricted = RESTRICTED.read();
    let is_named_in = |folder: &PathBuf| {
        path.starts_with(folder) || restricted.iter().any(|(name, same)| same == folder && path.starts_with(name))
    };
    restricted.iter().all(|(_, folder)| !real.starts_with(folder) || is_named_in(folder))
}

/// Whether no server could take `bucket/prefix` for another.
fn is_plain(location: &str) -> bool {
    let has_odd_part = location.trim_end_matches('/').split('/').any(|part| matches!(part, "" | "." | ".."));
    !has_odd_part && !location.contains(['%', '\\', '?', '#']) && !location.contains(char::is_control)
}

/// Whether the operator allows this data root.
pub fn is_allowed(root: &str) -> bool {
    check_root(root).is_ok()
}

/// Refuses a data root that the operator has not allowed.
pub(crate) fn check_root(root: &str) -> Result<()> {
    match ALLOWED.get().filter(|allowed| !allowed.has_root(root)) {
        None => Ok(()),
        Some(allowed) => {
            let names = allowed.names.join(", ");
            Err(InputError::missing(root, format!("is not under a data root that the operator allows ({names})")))
        }
    }
}

/// Does `work` with the file or folder at `path`, unless that is really outside the allowed roots.
pub(crate) fn with<T>(path: PathBuf, work: impl FnOnce(PathBuf) -> io::Result<T>) -> io::Result<T> {
    let Some(allowed) = ALLOWED.get() else { return work(path) };
    let handle = fs::File::options().read(true).custom_flags(ONLY_FIND).open(&path)?;
    let found = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
    let real = fs::read_link(&found).map_err(|_| io::Error::other("--allow-data needs Linux's /proc"))?;
    let cause = if !allowed.holds(&real) {
        "a symbolic link leads out of the data roots that the operator allows"
    } else if !is_openly_named(&path, &real) {
        "a symbolic link leads into a restricted folder; name that folder itself"
    } else {
        return work(found);
    };
    Err(io::Error::new(io::ErrorKind::PermissionDenied, cause))
}

#[test]
fn roots_are_compared_by_whole_parts() {
    let allowed = AllowedRoots::new(&["/usr/lib".into(), "s3://claims/2027/".into()]).unwrap();
    for root in ["/usr/lib", "/usr/lib/", "/usr/lib/./x", "s3://claims/2027", "s3://claims/2027/a/"] {
        assert!(allowed.has_root(root), "{root}");
    }
    let folders = ["/usr", "/usr/libexec", "/usr/lib/..", "/usr/lib/../lib", "usr/lib", "", "s3:/claims/2027"];
    let buckets =
        ["s3://claims", "s3://claims/20270", "s3://claims2/2027", "s3://claims/2027/../x", "gs://claims/2027"];
    let odd = ["s3://claims/2027/%2e%2e/x", "s3://claims/./2027", "/usr/lib/s3://x", "synthetic:claims=1"];
    for root in [&folders[..], &buckets, &odd].concat() {
        assert!(!allowed.has_root(root), "{root}");
    }
}
