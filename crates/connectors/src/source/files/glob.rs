//! A path with wildcards, matched one name at a time, so that only the folders that it can lead through are listed.

use glob::Pattern;

use crate::{InputError, error::Result, store::Entry};

/// `baton_protocol::access` must know these too, as a glob may lead into a restricted folder.
const WILDCARDS: [char; 3] = ['*', '?', '['];
const ANY_FOLDERS: &str = "**";

/// The parts of a path from its first wildcard on.
pub(super) struct Glob(Vec<Pattern>);

/// The parts that the next name may match.
pub(super) struct Progress(Vec<usize>);

impl Glob {
    /// The folder above the first wildcard, and the rest. Gives `None` for a path that has none.
    pub fn parse(path: &str) -> Result<Option<(&str, Self)>> {
        let Some(wildcard) = path.find(WILDCARDS) else { return Ok(None) };
        let (top, rest) = path[..wildcard].rfind('/').map_or(("", path), |end| (&path[..end], &path[end + 1..]));
        let mut parts = Vec::from_iter(rest.split('/'));
        if parts.last() == Some(&ANY_FOLDERS) {
            parts.push("*");
        }
        match parts.into_iter().map(Pattern::new).collect() {
            Ok(patterns) => Ok(Some((top, Self(patterns)))),
            Err(error) => {
                Err(InputError::missing(path, format!("does not exist, and is no glob either: {}", error.msg)))
            }
        }
    }

    pub fn start(&self) -> Progress {
        self.with_skips(vec![0])
    }

    /// Whether the glob ends with this entry, and how it goes on if it can lead through it.
    pub fn step(&self, progress: &Progress, entry: &Entry) -> (bool, Option<Progress>) {
        let after = |&part: &usize| match &self.0[part] {
            pattern if pattern.as_str() == ANY_FOLDERS => Some(part),
            pattern => pattern.matches(&entry.name).then_some(part + 1),
        };
        let (ends, onward): (Vec<_>, Vec<_>) = progress.0.iter().filter_map(after).partition(|&it| it == self.0.len());
        // A folder that is matched is read whole, and nothing in it may then be matched again.
        let takes_all =
            matches!(&self.0[..], [.., folders, name] if folders.as_str() == ANY_FOLDERS && name.as_str() == "*");
        let goes_on = entry.is_folder && !onward.is_empty() && (ends.is_empty() || takes_all);
        (!ends.is_empty(), goes_on.then(|| self.with_skips(onward)))
    }

    /// `**` may also stand for no folder at all.
    fn with_skips(&self, parts: Vec<usize>) -> Progress {
        let mut reached = Vec::new();
        for part in 0..self.0.len() {
            let follows_skip =
                reached.last().is_some_and(|&it: &usize| it + 1 == part && self.0[it].as_str() == ANY_FOLDERS);
            if follows_skip || parts.contains(&part) {
                reached.push(part);
            }
        }
        Progress(reached)
    }
}
