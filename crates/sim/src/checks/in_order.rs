//! Promise 4: a client sees only saved versions, in increasing order, whichever node it asks.

use baton_protocol::{
    Version,
    view::{Page, Phase, Read, RunStatus},
};

use super::{Verdict, require};

pub const RULE: &str = "promise 4, in order from any node";

/// `seen` is the newest version that any client had been shown when this request was sent.
pub fn check_status(status: &RunStatus, seen: Version) -> Verdict {
    let RunStatus { id, saved_version, .. } = status;
    require!(RULE, *saved_version >= seen, "{id} went back from version {seen} to {saved_version}: {status:?}");
    Ok(())
}

/// `seen` is how any client had been told that the run has ended.
pub fn check_ending(status: &RunStatus, seen: Option<Phase>) -> Verdict {
    require!(RULE, seen.is_none_or(|seen| seen == status.phase), "it was {seen:?}, and has become {status:?}");
    Ok(())
}

pub fn check_page(read: Read, page: &Page, seen: Version) -> Verdict {
    let (id, saved) = (&page.status.id, page.status.saved_version);
    let versions: Vec<Version> = page.versions.iter().map(|saved| saved.version).collect();
    let first = read.from.unwrap_or(saved);
    let is_consecutive = versions.iter().copied().eq((first..=saved).take(versions.len()));
    require!(RULE, is_consecutive, "{id}: asked from {:?} with {saved} saved, got {versions:?}", read.from);
    let is_newest = read.from.is_some() || versions.first().copied().unwrap_or(0) >= seen;
    require!(RULE, is_newest, "{id}: the newest version is {versions:?}, after {seen} had been seen");
    Ok(())
}
