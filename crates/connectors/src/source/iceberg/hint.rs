//! Finds the newest commit of a table that has no catalog. Writers update the hint after a commit, so it may lag.

use super::is_metadata;
use crate::{InputError, InputSpec, error::Result};

/// The metadata file to read, given the `names` beside the `hint`. Spark writes a number there, and others a file's name,
/// with or without its ending.
pub(super) fn follow(hint: &str, names: &[String], InputSpec { path, version, .. }: &InputSpec) -> Result<String> {
    let refusal =
        |why: String| format!("is an Iceberg table {why}; give the metadata file of its last commit, or its catalog");
    let hinted = hint.parse::<u64>().map_or_else(|_| stem(hint).into(), |number| format!("v{number}"));
    let files = || names.iter().filter(|name| is_metadata(name));

    // To make such a file is to commit it. A writer that dies may leave the hint empty.
    if let Some(least) = committed_number(&hinted).or(hint.is_empty().then_some(0)) {
        let numbered = files().filter_map(|name| Some((committed_number(stem(name))?, name)));
        let mut later = Vec::from_iter(numbered.filter(|(number, _)| *number >= least));
        later.sort_unstable();
        let why = match (later.array_windows().find(|[one, next]| next.0 - one.0 != 1), later.last()) {
            (None, Some((_, newest))) => return Ok((*newest).clone()),
            (Some([(_, one), (_, next)]), _) => format!("in which `{next}` does not follow on `{one}`"),
            (None, None) => "whose version hint names no metadata file".into(),
        };
        return Err(InputError::path(path, refusal(why)));
    }

    let named = files().find(|name| *name == hint).or_else(|| files().find(|name| stem(name) == hinted));
    let named =
        named.ok_or_else(|| InputError::path(path, refusal("whose version hint names no metadata file".into())))?;
    let is_later = |name: &&String| proposed_number(name).zip(proposed_number(named)).is_some_and(|(it, own)| it > own);
    // A snapshot is the same in every metadata file that has it.
    match files().filter(is_later).max().filter(|_| version.is_none()) {
        None => Ok(named.clone()),
        Some(later) => {
            let why = format!("whose version hint is older than `{later}`, which may have been committed");
            Err(InputError::unsettled(path, format!("it {}", refusal(why))))
        }
    }
}

/// Whether it is a name that Iceberg's writers give a metadata file. Other programs use the same ending.
pub(super) fn is_numbered(name: &str) -> bool {
    is_metadata(name) && committed_number(stem(name)).or(proposed_number(name)).is_some()
}

fn stem(name: &str) -> &str {
    name.trim_end_matches(".gz").trim_end_matches(".metadata.json").trim_end_matches(".gz")
}

/// Of `v7`.
fn committed_number(stem: &str) -> Option<u64> {
    stem.strip_prefix('v')?.parse().ok()
}

/// Of `00007-UUID.metadata.json`, which is written before a catalog accepts or rejects it.
fn proposed_number(name: &str) -> Option<u64> {
    const UUID_LENGTH: usize = 36;
    stem(name).split_once('-').filter(|(_, uuid)| uuid.len() == UUID_LENGTH)?.0.parse().ok()
}
